//! A server that obtains its own certificate, from a real ACME authority.

use std::fs;

use rustix::process::Signal;

use super::pebble::Pebble;
use crate::harness::{Port, Server, World, eventually};

/// `matrix.test` has one port, for peers and for clients, who know it as `chat.test`.
fn set_up(server: &mut Server, pebble: &Pebble) {
    let port = server.federation_address().port();
    pebble
        .introduce_to(server)
        .unset("federation.tls_cert")
        .unset("federation.tls_key")
        .set("server_name", format!("matrix.test:{port}"))
        .set("client.public_url", format!("https://chat.test:{port}"))
        .set("federation.serve_clients", true)
        .set("acme.enabled", true)
        .set("acme.contact", "operator@example.org")
        .set("acme.directory", pebble.directory_url());
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn one_port_serves_clients_and_peers_with_a_certificate_that_is_obtained_kept_and_renewed() {
    let world = World::new();
    let (mut home, mut hub) = (Server::new(&world), Server::new(&world));
    let port = home.federation_address().port();
    let pebble = Pebble::start(&world, port).await;
    set_up(&mut home, &pebble);
    pebble.introduce_to(&mut hub);
    tokio::join!(home.start(), hub.start());
    home.logs("is ready").await;

    let versions = format!("https://chat.test:{port}/_matrix/client/versions");
    assert_eq!(pebble.get(&versions).await.unwrap().status(), 200);
    let (ada, bob) = tokio::join!(hub.user("ada"), home.user("bob"));
    let room = ada.create_public_room().await;
    bob.join(&room, hub.name()).await;
    ada.sees(&room, &bob.say(&room, "Hello").await).await;
    bob.sees(&room, &ada.say(&room, "Welcome").await).await;

    let file = home.data_dir().join("acme-127.0.0.1.pem");
    let first = fs::read_to_string(&file).unwrap();
    home.crash_and_restart().await;
    home.client().get("/_wade/ready").await.ok();
    assert_eq!(fs::read_to_string(&file).unwrap(), first);

    // Seventy of its ninety days have passed.
    home.kill();
    let old = world.issue("chat.test matrix.test", -70..20);
    fs::write(&file, &old).unwrap();
    home.start().await;
    home.client().get("/_wade/ready").await.ok();
    let renewed = async || fs::read_to_string(&file).ok().filter(|pem| *pem != old);
    assert_ne!(eventually("it is renewed", renewed).await, first);
    assert_eq!(pebble.get(&versions).await.unwrap().status(), 200);
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_server_that_the_authority_cannot_reach_says_so_and_tries_again_on_sighup() {
    let (world, closed) = (World::new(), Port::reserve());
    let (mut home, pebble) =
        (Server::new(&world), Pebble::start(&world, closed.address().port()).await);
    set_up(&mut home, &pebble);
    home.start().await;

    home.logs("will try again in 2 minutes").await;
    assert!(home.log().contains("the authority could not confirm"), "{}", home.log());
    let refusal = home.client().get("/_wade/ready").await.refused(503, "M_UNKNOWN");
    assert_eq!(refusal["error"], "there is no certificate yet");

    home.signal(Signal::HUP);
    home.logs("will try again in 4 minutes").await;
}
