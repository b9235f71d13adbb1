use std::{
    env, fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose,
};
use tempfile::TempDir;

use super::{Gate, Server};

/// A temporary folder and a certificate authority, shared by the servers of one test.
///
/// With `KEEP_TEST_FILES` set, the folder is left behind with every log and database.
#[derive(Clone)]
pub(crate) struct World(Arc<TempDir>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Speaks {
    Wade,
    PlainMatrix,
}

impl World {
    pub(crate) fn new() -> Self {
        let mut folder = TempDir::with_prefix("wade-test-").unwrap();
        folder.disable_cleanup(env::var_os("KEEP_TEST_FILES").is_some());
        let world = Self(Arc::new(folder));

        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "Wade's tests");
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let authority = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
        // Servers are named by address and port, so one certificate serves them all.
        let key = KeyPair::generate().unwrap();
        let params = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        fs::write(world.authority(), authority.pem()).unwrap();
        fs::write(world.certificate(), params.signed_by(&key, &authority).unwrap().pem()).unwrap();
        fs::write(world.private_key(), key.serialize_pem()).unwrap();
        world
    }

    /// A running server, open for registration and without rate limits.
    pub(crate) async fn wade(&self) -> Server {
        Server::new(self).started().await
    }

    /// A running server whose peers reach it only through the gate.
    pub(crate) async fn gated_wade(&self) -> (Server, Gate) {
        self.gated(Speaks::Wade).await
    }

    pub(crate) async fn gated(&self, speaks: Speaks) -> (Server, Gate) {
        let (server, gate) = self.behind_a_gate(speaks);
        (server.started().await, gate)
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
        self.0.path()
    }
}
