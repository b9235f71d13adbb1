//! Certificates in files: which ones make a server ready, and how they are renewed.

use std::fs;

use rustix::process::Signal;

use crate::harness::{Dialler, Server, World, eventually};

/// A server whose certificate is in one file with its key, which `renew` replaces.
struct Renewable {
    server: Server,
    file: std::path::PathBuf,
}

impl Renewable {
    async fn start(world: &World, pem: String) -> Self {
        let (mut server, file) = (Server::new(world), world.folder("tls").join("both.pem"));
        fs::write(&file, pem).unwrap();
        server.set("federation.tls_cert", &file).set("federation.tls_key", &file);
        Self { server: server.started().await, file }
    }

    fn renew(&self, pem: &str) {
        fs::write(&self.file, pem).unwrap();
    }
}

#[tokio::test]
async fn a_server_is_not_ready_until_its_certificate_is_for_its_name() {
    let world = World::new();
    let home = Renewable::start(&world, world.issue("other.test", -1..90)).await;
    let (client, dialler) = (home.server.client(), Dialler::new(&world, &home.server));
    home.server
        .logs("is not ready: the certificate is not for 127.0.0.1, but for [other.test]")
        .await;
    assert!(!home.server.log().contains("is ready"));
    client.get("/_wade/ready").await.refused(503, "M_UNKNOWN");
    client.get("/_wade/health").await.ok();
    assert!(dialler.dial(0).await.is_none());

    // Nobody tells the server.
    home.renew(&world.issue("127.0.0.1", -1..90));
    home.server.logs("is ready").await;
    client.get("/_wade/ready").await.ok();
    assert!(dialler.dial(0).await.is_some());
}

#[tokio::test]
async fn sighup_loads_a_renewed_certificate_and_never_a_worse_one() {
    let world = World::new();
    let home = Renewable::start(&world, world.issue("127.0.0.1", -90..-1)).await;
    let (client, dialler) = (home.server.client(), Dialler::new(&world, &home.server));
    let refusal = client.get("/_wade/ready").await.refused(503, "M_UNKNOWN");
    assert_eq!(refusal["error"], "the certificate has expired");

    home.renew(&world.issue("127.0.0.1", -1..90));
    home.server.signal(Signal::HUP);
    eventually("peers can connect", async || dialler.dial(0).await).await;

    let worse = [
        ("half written".to_owned(), "keeping the old certificate: cannot use"),
        (
            world.issue("other.test", -1..90),
            "keeping the old certificate: the certificate is not for",
        ),
    ];
    for (pem, complaint) in worse {
        home.renew(&pem);
        home.server.signal(Signal::HUP);
        home.server.logs(complaint).await;
        client.get("/_wade/ready").await.ok();
        assert!(Dialler::new(&world, &home.server).dial(0).await.is_some());
    }
}
