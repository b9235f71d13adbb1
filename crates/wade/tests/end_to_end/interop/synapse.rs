//! Synapse as a peer: a real one, on loopback only, behind a gate.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use ruma::serde::{Base64, base64::Standard};
use serde_json::{Value, json};

use super::installed;
use crate::harness::{Client, Gate, Port, Process, World};

/// Spelt out, because Synapse ignores its list of exceptions for a peer named by its address.
const ALL_BUT_LOOPBACK: [&str; 9] = [
    "0.0.0.0/2",
    "64.0.0.0/3",
    "96.0.0.0/4",
    "112.0.0.0/5",
    "120.0.0.0/6",
    "124.0.0.0/7",
    "126.0.0.0/8",
    "128.0.0.0/1",
    "::/0",
];

pub(super) struct Synapse {
    process: Option<Process>,
    folder: PathBuf,
    client: Client,
    /// `None` once another server has them.
    ports: Option<[Port; 2]>,
    _world: World,
}

impl Synapse {
    pub(super) async fn start(world: &World) -> (Self, Gate) {
        Self::start_with(world, json!({})).await
    }

    /// One that can be restarted. It takes longer to start.
    pub(super) async fn start_on_disk(world: &World) -> (Self, Gate) {
        let database = json!({ "name": "sqlite3", "args": { "database": "synapse.db" } });
        Self::start_with(world, json!({ "database": database })).await
    }

    /// One with `other` settings than the usual ones.
    pub(super) async fn start_with(world: &World, other: Value) -> (Self, Gate) {
        let ports = [Port::reserve(), Port::reserve()];
        let [client, federation] = ports.each_ref().map(Port::address);
        let gate = Gate::open(world, federation);
        let folder = world.folder(&format!("synapse-{}", federation.port()));

        let listener = |port, tls, resource| {
            json!({
                "type": "http", "bind_addresses": ["127.0.0.1"], "port": port, "tls": tls,
                "resources": [{ "names": [resource] }],
            })
        };
        let unlimited = json!({ "per_second": 1000, "burst_count": 1000 });
        let seed = Base64::<Standard, _>::new(rand::random::<[u8; 32]>());
        let mut settings = json!({
            "server_name": gate.address(),
            "listeners": [
                listener(client.port(), false, "client"),
                listener(federation.port(), true, "federation"),
            ],
            "tls_certificate_path": world.certificate(),
            "tls_private_key_path": world.private_key(),
            "federation_custom_ca_list": [world.authority()],
            "ip_range_blacklist": ALL_BUT_LOOPBACK,
            "trusted_key_servers": [],
            "report_stats": false,
            "database": { "name": "sqlite3", "args": { "database": ":memory:" } },
            "media_store_path": "media",
            "signing_key": format!("ed25519 test {seed}"),
            "macaroon_secret_key": "only for tests",
            "enable_registration": true,
            "enable_registration_without_verification": true,
            "bcrypt_rounds": 4,
            "rc_message": unlimited,
            "rc_registration": unlimited,
            "rc_room_creation": unlimited,
            "rc_joins_per_room": unlimited,
            "rc_joins": { "local": unlimited, "remote": unlimited },
            "rc_login": { "address": unlimited, "account": unlimited },
            "rc_invites": { "per_room": unlimited, "per_user": unlimited, "per_issuer": unlimited },
        });
        settings.as_object_mut().unwrap().extend(other.as_object().unwrap().clone());
        fs::write(folder.join("synapse.yaml"), settings.to_string()).unwrap();

        let (client, ports) = (Client::new(client), Some(ports));
        let mut synapse = Self { process: None, folder, client, ports, _world: world.clone() };
        synapse.restart().await;
        (synapse, gate)
    }

    pub(super) fn kill(&mut self) {
        self.process = None;
    }

    /// Kills it, and gives the ports of its client API and its federation API.
    pub(super) fn hand_over_ports(&mut self) -> [Port; 2] {
        self.kill();
        self.ports.take().unwrap()
    }

    /// Where its settings and its files are.
    pub(super) fn folder(&self) -> &Path {
        &self.folder
    }

    pub(super) async fn restart(&mut self) {
        let mut command = Command::new(installed("python/bin/python"));
        command.env_clear().env("PYTHONPATH", installed("psycopg")).current_dir(&self.folder);
        command.args(["-m", "synapse.app.homeserver", "--config-path", "synapse.yaml"]);
        self.process =
            Some(Process::serve(command, &self.folder.join("synapse.log"), &self.client()).await);
    }

    pub(super) fn client(&self) -> Client {
        self.client.clone()
    }
}
