use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use axum::Router;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use wade_lab_postgres::Cluster;
use wade_lab_room::{Form, Room, RoomSpec};
use wade_net::testing::Site;

use super::{Gate, Server, folder::Folder};

/// A temporary folder and a certificate authority, shared by the servers of one test.
#[derive(Clone)]
pub(crate) struct World {
    folder: Arc<Folder>,
    issuer: Arc<CertifiedIssuer<'static, KeyPair>>,
    /// Where its servers keep their data, unless that is SQLite.
    pub postgres: Option<&'static Cluster>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Speaks {
    Wade,
    PlainMatrix,
}

impl World {
    /// Its servers use PostgreSQL if `TEST_STORE` is `postgres`, and otherwise SQLite.
    pub(crate) fn new() -> Self {
        if wade_lab_postgres::is_chosen() { Self::on_postgres() } else { Self::on_sqlite() }
    }

    pub(crate) fn on_postgres() -> Self {
        Self { postgres: Some(Cluster::shared()), ..Self::on_sqlite() }
    }

    /// For tests of what only SQLite has, such as its file.
    pub(crate) fn on_sqlite() -> Self {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "Wade's tests");
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let authority = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
        let authority = Arc::new(authority);
        let world =
            Self { folder: Arc::new(Folder::new()), issuer: authority.clone(), postgres: None };

        // Servers are named by address and port, so one certificate serves them all.
        let key = KeyPair::generate().unwrap();
        let params = CertificateParams::new(["127.0.0.1", "localhost"].map(String::from)).unwrap();
        fs::write(world.authority(), authority.pem()).unwrap();
        fs::write(world.certificate(), params.signed_by(&key, &*authority).unwrap().pem()).unwrap();
        fs::write(world.private_key(), key.serialize_pem()).unwrap();
        world
    }

    /// A certificate for the space-separated `names` and its key, valid for `days` counted from now.
    pub(crate) fn issue(&self, names: &str, days: Range<i32>) -> String {
        let day = |day: i32| {
            let (now, offset) = (SystemTime::now(), Duration::from_hours(24) * day.unsigned_abs());
            if day < 0 { now - offset } else { now + offset }.into()
        };
        let names = Vec::from_iter(names.split(' ').map(String::from));
        let (key, mut params) =
            (KeyPair::generate().unwrap(), CertificateParams::new(names).unwrap());
        (params.not_before, params.not_after) = (day(days.start), day(days.end));
        params.signed_by(&key, &*self.issuer).unwrap().pem() + &key.serialize_pem()
    }

    /// A running server, open for registration and without rate limits.
    pub(crate) async fn wade(&self) -> Server {
        Server::new(self).started().await
    }

    /// One that takes a room's witnesses for its notaries.
    pub(crate) async fn trusting_wade(&self) -> Server {
        let mut server = Server::new(self);
        server.set("federation.trust_witnesses", true);
        server.started().await
    }

    /// A running server whose peers reach it only through the gate.
    pub(crate) async fn gated_wade(&self) -> (Server, Gate) {
        self.gated(Speaks::Wade).await
    }

    pub(crate) async fn gated(&self, speaks: Speaks) -> (Server, Gate) {
        let (server, gate) = self.behind_a_gate(speaks);
        (server.started().await, gate)
    }

    /// A gated server, and the ID of a room that has 1,200 of its users in it.
    pub(crate) async fn hub_of_a_large_room(&self) -> (Server, Gate, String) {
        let (mut hub, gate) = self.gated_wade().await;
        hub.stop().await;
        let spec = RoomSpec::riverbend_at_scale(1, vec![hub.name().parse().unwrap()], 16);
        let (room, file) = (Room::generate(spec).unwrap(), self.folder("room").join("room.jsonl"));
        room.write(Form::Whole, fs::File::create(&file).unwrap()).unwrap();
        hub.lose_everything();
        fs::create_dir(hub.data_dir()).unwrap();
        let key = room.servers()[0].key.to_file_contents();
        fs::write(hub.data_dir().join("signing.key"), key).unwrap();
        fs::write(hub.data_dir().join("key-is-unused"), "").unwrap();
        assert!(hub.command("import").arg(file).output().unwrap().status.success());

        hub.start().await;
        (hub, gate, room.id().to_string())
    }

    /// A server that has never run.
    pub(crate) fn behind_a_gate(&self, speaks: Speaks) -> (Server, Gate) {
        let mut server = Server::new(self);
        let gate = Gate::open(self, server.federation_address());
        server.set("server_name", gate.address().to_string());
        server.set("federation.extensions", speaks == Speaks::Wade);
        if speaks == Speaks::PlainMatrix {
            // Other servers ask nobody for heads, when they start or later.
            server.set("federation.catch_up_wait_ms", 0).set("federation.repair", false);
        }
        (server, gate)
    }

    /// Serves `router` over HTTPS, and gives the server name that leads there.
    pub(crate) async fn site(&self, router: Router) -> String {
        let certificate = CertificateDer::from_pem_file(self.certificate()).unwrap();
        let key = PrivateKeyDer::from_pem_file(self.private_key()).unwrap();
        Site::open(certificate, key, router).await.address.to_string()
    }

    /// A new, empty folder.
    pub(crate) fn folder(&self, name: &str) -> PathBuf {
        let folder = self.path().join(name);
        fs::create_dir(&folder).unwrap();
        folder
    }

    pub(crate) fn authority(&self) -> PathBuf {
        self.path().join("authority.pem")
    }

    pub(crate) fn certificate(&self) -> PathBuf {
        self.path().join("certificate.pem")
    }

    pub(crate) fn private_key(&self) -> PathBuf {
        self.path().join("key.pem")
    }

    fn path(&self) -> &Path {
        self.folder.path()
    }
}
