//! What an operator sees when starting and stopping a server.

use std::{fs, os::unix::fs::PermissionsExt};

use tokio::{io::AsyncWriteExt, net::TcpStream};

use crate::harness::{Port, Server, World, escape};

/// Starts a server that should refuse to, and returns its one line of complaint.
fn complaint(server: &Server) -> String {
    let output = server.command("serve").output().unwrap();
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert_eq!((output.status.code(), complaint.lines().count()), (Some(1), 1), "{complaint}");
    complaint
}

#[tokio::test]
async fn a_wrong_setting_gets_one_line_and_changes_nothing() {
    let world = World::new();
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = taken.local_addr().unwrap().to_string();
    let cases = [
        ("client.lisen", "127.0.0.1:1", "did you mean `client.listen`?"),
        ("client.listen", "everywhere", "`client.listen`"),
        ("client.listen", &taken, "cannot listen on"),
        ("federation.tls_key", "missing.pem", "missing.pem"),
        ("rooms.default_version", "99", "room version 99"),
    ];
    for (setting, value, expected) in cases {
        let mut server = Server::new(&world);
        let complaint = complaint(server.set(setting, value));
        assert!(complaint.contains(expected), "{complaint}");
        assert!(!server.data_dir().exists());
    }
}

#[tokio::test]
async fn a_data_folder_serves_one_process_at_a_time() {
    let mut server = World::new().wade().await;
    let ada = server.user("ada").await;

    assert!(complaint(&server).contains("data folder"));
    let ports = [Port::reserve(), Port::reserve()];
    server.set("client.listen", ports[0].address()).set("federation.listen", ports[1].address());
    assert!(complaint(&server).contains("already in use"));

    ada.get("/account/whoami").await.ok();
}

#[tokio::test]
async fn a_data_folder_belongs_to_one_server_name() {
    let mut server = World::new().wade().await;
    server.kill();
    let name = server.name().to_owned();
    assert!(complaint(server.set("server_name", "renamed.test")).contains(&name));
}

#[tokio::test]
async fn the_signing_key_is_private_and_never_replaced() {
    let mut server = World::on_sqlite().wade().await;
    let path = server.data_dir().join("signing.key");
    let key = fs::read_to_string(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);

    server.crash_and_restart().await;
    assert_eq!(fs::read_to_string(&path).unwrap(), key);

    server.kill();
    fs::write(&path, "ed25519 damaged").unwrap();
    assert!(complaint(&server).contains("signing.key"));
    assert_eq!(fs::read_to_string(&path).unwrap(), "ed25519 damaged");
}

#[tokio::test]
async fn sigterm_waits_for_neither_long_polls_nor_idle_connections() {
    let mut server = World::new().wade().await;
    let ada = server.user("ada").await;
    let since = escape(&ada.get("/sync").await.text("next_batch"));
    let _idle = TcpStream::connect(ada.address()).await.unwrap();
    let _handshaking = TcpStream::connect(server.federation_address()).await.unwrap();
    let mut polling = TcpStream::connect(ada.address()).await.unwrap();
    let query = format!("since={since}&timeout=600000&access_token={}", ada.token);
    let poll = format!("GET /_matrix/client/v3/sync?{query} HTTP/1.1\r\nHost: wade\r\n\r\n");
    polling.write_all(poll.as_bytes()).await.unwrap();
    ada.get("/account/whoami").await.ok();

    assert!(server.stop().await.success());
    assert!(!server.log().contains("still busy"));
}

#[tokio::test]
async fn the_client_listener_answers_other_servers_only_if_told_to() {
    let mut server = World::new().wade().await;
    let version = "/_matrix/federation/v1/version";
    server.client().get(version).await.refused(404, "M_UNRECOGNIZED");
    server.set("client.serve_federation", true).crash_and_restart().await;
    server.client().get(version).await.ok();
    server.client().delete(version).await.refused(405, "M_UNRECOGNIZED");
    server.client().get("/_matrix/unknown").await.refused(404, "M_UNRECOGNIZED");
}
