//! Why a peer is unreachable, and which of a room's servers lag or differ.

use std::fs;

use serde_json::{Value, json};
use tokio::process::Command;

use crate::harness::{Port, Server, Speaks, User, World, escape, eventually, metric};

async fn with_an_admin(mut server: Server) -> (Server, User) {
    server.set("registration.mode", "token").set("registration.token", "friends").start().await;
    let admin = server.admin("ada").await;
    (server, admin)
}

/// Whether the command has succeeded, and what it has printed.
async fn run(server: &Server, command: &str, arguments: &[&str]) -> (bool, String) {
    let output = Command::from(server.command(command)).args(arguments).output().await.unwrap();
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

async fn doctor_fails(server: &Server, peer: &str, topic: &str, words: &str) -> String {
    let (is_fine, text) = run(server, "doctor", &[peer]).await;
    let failure = text.lines().find(|it| it.starts_with("FAIL")).unwrap_or_default();
    assert!(!is_fine && failure.contains(topic) && failure.contains(words), "{text}");
    text
}

#[tokio::test]
async fn a_stopped_peer_a_wrong_certificate_and_a_peer_that_denies_us_are_told_apart() {
    let (world, port) = (World::new(), Port::reserve());
    let mut home = Server::new(&world).on_another_host();
    home.set("metrics.listen", port.address());
    let ((home, ada), mut peer) = tokio::join!(with_an_admin(home), world.wade());
    let (bob, room, name) =
        (peer.user("bob").await, ada.create_public_room().await, peer.name().to_owned());
    bob.join(&room, home.name()).await;
    bob.sees(&room, &ada.say(&room, "Hello").await).await;
    let (is_fine, text) = run(&home, "doctor", &[&name]).await;
    assert!(is_fine && text.contains("takes this server's signed requests"), "{text}");
    let is_shown = async |words: &str| {
        eventually(&format!("the status says \"{words}\""), async || {
            _ = ada.get(&format!("/profile/{}", bob.id)).await;
            let line = ada.get("/_wade/admin/v1/status").await.ok()["peers"]["listed"][0].take();
            let is_failing = line["failing_for_s"].is_number();
            (is_failing && line["last_error"].as_str()?.contains(words)).then_some(())
        })
        .await;
    };

    peer.kill();
    ada.say(&room, "Anybody there?").await;
    is_shown("Connection refused").await;
    let text = doctor_fails(&home, &name, "connection", "Connection refused").await;
    assert!(text.contains("the last error was"), "{text}");
    let backlog = format!("wade_peer_backlog_events{{server=\"{name}\"}}");
    assert!(metric(&port, &backlog).await >= 1.0);

    let file = world.folder("tls").join("both.pem");
    fs::write(&file, world.issue("other.test", -1..90)).unwrap();
    peer.set("federation.tls_cert", &file).set("federation.tls_key", &file).start().await;
    is_shown("certificate").await;
    doctor_fails(&home, &name, "connection", "certificate").await;

    peer.kill();
    peer.set("federation.tls_cert", world.certificate())
        .set("federation.tls_key", world.private_key());
    peer.set("federation.denied_servers", ["localhost"]).start().await;
    is_shown("status 403").await;
    doctor_fails(&home, &name, "signature", "status 403").await;
    assert_eq!(home.log().matches("does not take our transactions").count(), 1);
}

#[tokio::test]
async fn the_doctor_contacts_no_peer_that_the_settings_keep_the_server_from() {
    let world = World::new();
    let (mut home, (peer, gate)) = tokio::join!(world.wade(), world.gated_wade());
    home.unset("federation.allow_ips");
    doctor_fails(&home, peer.name(), "address", "private").await;
    home.set("federation.denied_servers", ["localhost"]);
    let denied = peer.name().replace("127.0.0.1", "localhost");
    doctor_fails(&home, &denied, "address", "does not federate").await;
    assert_eq!(gate.requests(), [""; 0]);
}

#[tokio::test]
async fn only_an_admin_is_told_why_a_join_has_failed() {
    let (world, closed) = (World::new(), Port::reserve());
    let (home, ada) = with_an_admin(Server::new(&world)).await;
    let (client, name) = (home.client(), closed.address().to_string());
    let bob = User::from_login(&client, User::register_by_token(&client, "bob", "friends").await);
    for room in ["!room:elsewhere.test".to_owned(), format!("#room:{name}")] {
        let told = ada.try_join(&room, &name).await.refused(502, "M_UNKNOWN");
        assert!(told["error"].as_str().unwrap().contains("Connection refused"), "{told}");
        let told = bob.try_join(&room, &name).await.refused(502, "M_UNKNOWN");
        assert_eq!(told["error"], format!("{name} could not be reached"));
    }
    let status = ada.get("/_wade/admin/v1/status").await.ok();
    assert_eq!(status["peers"]["others"][0]["server_name"], name);
}

async fn line_with(admin: &User, room: &str, server: &Server, verdict: &str) -> Value {
    let path = format!("/_wade/admin/v1/rooms/{}/servers", escape(room));
    eventually(&format!("{} is {verdict}", server.name()), async || {
        let answer = admin.get(&path).await.ok();
        let line =
            answer["servers"].as_array()?.iter().find(|it| it["server_name"] == server.name())?;
        (line["verdict"] == verdict).then(|| line.clone())
    })
    .await
}

#[tokio::test]
async fn a_moderator_sees_which_servers_lack_a_ban_have_another_state_or_are_down() {
    let world = World::new();
    let (home, ada) = with_an_admin(Server::new(&world)).await;
    let ((plain, plains_gate), (mut wade, gate)) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.gated_wade());
    let room = ada.create_public_room().await;
    for server in [&plain, &wade] {
        let user = server.user("bob").await;
        user.join(&room, home.name()).await;
        user.state(&room).await;
    }
    ada.say(&room, "Hello").await;
    assert_eq!(line_with(&ada, &room, &plain, "level").await["has_our_state"], Value::Null);
    eventually("the states are compared", async || {
        (line_with(&ada, &room, &wade, "level").await["has_our_state"] == true).then_some(())
    })
    .await;

    plains_gate.hold("/send/");
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": "@eve:spam.test" })).await.ok();
    ada.say(&room, "She is gone").await;
    let line = line_with(&ada, &room, &plain, "behind").await;
    assert_eq!((&line["lacks_events"], &line["lacks_bans"]), (&json!(2), &json!(1)));

    gate.falsify(".states/", |answer| answer["states"][0]["difference"] = Value::Null);
    line_with(&ada, &room, &wade, "differs").await;
    wade.kill();
    assert!(line_with(&ada, &room, &wade, "failed").await["error"].is_string());

    let (is_fine, text) = run(&home, "rooms", &["servers", &room]).await;
    assert!(is_fine && text.contains("behind") && text.contains("0 of 2 are level"), "{text}");
    plains_gate.release();
    line_with(&ada, &room, &plain, "level").await;
}
