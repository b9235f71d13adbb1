//! Saving two servers that share rooms, and opening both with this build.

use std::{collections::BTreeMap, env, fs, path::Path};

use serde::{Serialize, de::DeserializeOwned};

use super::{NAME, named_server, restore_database, save_database, saved_folders};
use crate::harness::{Gate, Server, World};

pub(super) const HUB: &str = "hub.test";

/// The home server, the hub, and the gates before them.
fn servers(world: &World) -> ([Server; 2], [Gate; 2]) {
    let pem = world.issue(&format!("127.0.0.1 {NAME} {HUB}"), -1..90);
    for path in [world.certificate(), world.private_key()] {
        fs::write(path, &pem).unwrap();
    }
    let mut servers = [NAME, HUB].map(|name| named_server(world, name));
    let gates = servers.each_ref().map(|server| Gate::open(world, server.federation_address()));
    for server in &mut servers {
        let hosts = [(NAME, gates[0].address()), (HUB, gates[1].address())];
        server.set("federation.hosts", BTreeMap::from(hosts));
    }
    (servers, gates)
}

/// Has both servers `live`, saves them under `name`, and then `check`s every build's files of that name.
pub(super) async fn upgrade_pair<Memory: Serialize + DeserializeOwned>(
    name: &str,
    new_world: fn() -> World,
    live: impl AsyncFn(&World, &mut [Server; 2], &[Gate; 2]) -> Memory,
    check: impl AsyncFn(&World, &mut [Server; 2], &[Gate; 2], Memory),
) {
    let files = ["home", "hub", "json"].map(|part| format!("{name}.{part}.zst"));
    let world = new_world();
    let ours = match env::var_os("SAVE_DATABASES_AS") {
        Some(name) => saved_folders().join(name),
        None => world.folder("saved"),
    };
    let (mut old, gates) = servers(&world);
    let memory = serde_json::to_vec(&live(&world, &mut old, &gates).await).unwrap();
    fs::create_dir_all(&ours).unwrap();
    for (name, bytes) in files.iter().zip([save_database(&old[0]), save_database(&old[1]), memory])
    {
        fs::write(ours.join(name), zstd::encode_all(&*bytes, 19).unwrap()).unwrap();
    }

    let folders = fs::read_dir(saved_folders()).unwrap().map(|it| it.unwrap().path());
    let older = Vec::from_iter(folders.filter(|folder| folder.join(&files[0]).exists()));
    assert!(!older.is_empty());
    for folder in older.into_iter().chain([ours]) {
        println!("opening {}", folder.display());
        let read = |path: &Path| zstd::decode_all(&*fs::read(path).unwrap()).unwrap();
        let [home, hub, memory] = files.each_ref().map(|name| read(&folder.join(name)));
        let world = new_world();
        let (mut servers, gates) = servers(&world);
        restore_database(&servers[0], home);
        restore_database(&servers[1], hub);
        check(&world, &mut servers, &gates, serde_json::from_slice(&memory).unwrap()).await;
    }
}
