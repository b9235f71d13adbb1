//! One process, whose database is away, unsafe to reach, or given something hard to keep.

use std::process::{Command, Stdio};

use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;
use wade_lab_postgres::{Cluster, find_programs};

use super::{
    proxy::{Fault, Proxy},
    traffic::Traffic,
};
use crate::{
    disks::complaint,
    harness::{PASSWORD, Server, World, eventually},
};

#[tokio::test]
async fn nothing_is_acknowledged_while_the_database_is_away_and_the_server_recovers() {
    let (cluster, mut server) = (Cluster::new().unwrap(), Server::new(&World::on_sqlite()));
    server.set("storage.url", cluster.new_schema().unwrap()).start().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;

    let traffic = Traffic::new(vec![ada.address()], &ada, &room);
    let faults = async {
        tokio::task::yield_now().await;
        cluster.crash().unwrap();
        let refused = ada.try_say(&room, "Refused").await;
        assert!(refused.headers.contains_key("retry-after"), "{refused:?}");
        refused.refused(503, "M_UNKNOWN");
        server.stands_by().await;
        cluster.start().unwrap();
    };
    let shown = traffic.during(faults).await;

    assert_eq!(ada.history(&room).await, shown);
    assert!(!shown.contains(&"Refused".to_owned()));
    assert!(!server.log().contains("starts over"));
}

#[tokio::test]
async fn a_commit_whose_answer_is_lost_is_found_out() {
    let mut server = Server::new(&World::on_postgres());
    let proxy = Proxy::insert(&mut server).await;
    server.start().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    ada.say(&room, "First").await;

    // PostgreSQL's message that a `COMMIT` is complete.
    proxy.set(Fault::CloseAt(b"C\0\0\0\x0bCOMMIT\0"));
    ada.say(&room, "Committed").await;
    assert!(proxy.is_clear());

    // An event travels in the same round trip as its `COMMIT`.
    proxy.set(Fault::CloseAt(b"Never arrived"));
    ada.try_say(&room, "Never arrived").await.refused(503, "M_UNKNOWN");
    ada.say(&room, "Last").await;

    assert_eq!(ada.history(&room).await, ["First", "Committed", "Last"]);
    server.stop().await;
    server.start().await;
    assert_eq!(ada.history(&room).await, ["First", "Committed", "Last"]);
}

#[tokio::test]
async fn the_certificate_of_the_database_is_checked() {
    let (cluster, world) = (Cluster::new().unwrap(), World::on_sqlite());
    let mut server = Server::new(&world);
    server.set("storage.url", cluster.new_schema().unwrap() + "&sslmode=require");
    let refusal = complaint(&mut server.command("serve"));
    assert!(refusal.contains("does not support TLS"), "{refusal}");

    cluster.enable_tls(&world.certificate(), &world.private_key()).unwrap();
    cluster.crash().and_then(|()| cluster.start()).unwrap();
    assert!(complaint(&mut server.command("serve")).contains("UnknownIssuer"));

    server.set("storage.extra_ca", [world.authority()]).start().await;
    server.user("ada").await;
}

#[tokio::test]
async fn a_device_id_that_no_index_can_hold_is_its_senders_error() {
    let server = World::on_postgres().wade().await;
    server.user("ada").await;
    let login = json!({
        "type": "m.login.password",
        "identifier": { "type": "m.id.user", "user": "ada" },
        "password": PASSWORD,
        "device_id": Alphanumeric.sample_string(&mut rand::rng(), 8192),
    });
    server.client().post("/login", login).await.refused(400, "M_INVALID_PARAM");
}

#[tokio::test]
async fn a_process_that_starts_while_the_database_is_away_waits_for_it() {
    let (cluster, mut server) = (Cluster::new().unwrap(), Server::new(&World::on_sqlite()));
    let url = cluster.new_schema().unwrap();
    server.set("storage.url", url.replace(":password_", ":wrong_"));
    assert!(complaint(&mut server.command("serve")).contains("authentication failed"));

    cluster.crash().unwrap();
    server.set("storage.url", url).start_as_standby().await;
    cluster.start().unwrap();
    server.logs("is ready").await;
    server.user("ada").await;
}

#[tokio::test]
async fn a_server_name_that_no_index_can_hold_does_not_fail_a_rooms_commit() {
    let world = World::on_postgres();
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let (ada, bob) = (hub.user("ada").await, newcomer.user("bob").await);
    let room = ada.create_public_room().await;
    let servers = json!([hub.name(), Alphanumeric.sample_string(&mut rand::rng(), 8192)]);
    gate.falsify("/send_join/", move |answer| answer["servers_in_room"] = servers.clone());

    bob.join(&room, hub.name()).await;
    ada.sees(&room, &bob.say(&room, "Hello").await).await;
}

#[tokio::test]
async fn a_transaction_that_is_sent_many_times_at_once_makes_one_event() {
    let server = World::on_postgres().wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let path = format!("/rooms/{room}/send/m.room.message/again");
    let send = |_| ada.put(&path, serde_json::json!({ "msgtype": "m.text", "body": "Once" }));
    let answers = futures_util::future::join_all((0..20).map(send)).await;

    let ids = std::collections::HashSet::<_>::from_iter(
        answers.into_iter().map(|it| it.text("event_id")),
    );
    assert_eq!(ids.len(), 1);
    assert_eq!(ada.history(&room).await, ["Once"]);
}

/// A commit that fails stands in for a crash before it.
#[tokio::test]
async fn an_account_is_not_changed_without_the_end_of_its_sessions() {
    let server = World::on_postgres().wade().await;
    let ada = server.user("ada").await;
    let (_thief, (cluster, url)) = (ada.on_another_device().await, server.postgres().unwrap());
    let sabotage = "
        CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no''; END';
        CREATE TRIGGER fail BEFORE DELETE ON devices FOR EACH ROW EXECUTE FUNCTION fail()";
    cluster.sql(url, sabotage).unwrap();

    let operator = server.client().with_token(&server.operator_token());
    let identifier = json!({ "type": "m.id.user", "user": ada.id });
    let auth =
        json!({ "type": "m.login.password", "identifier": identifier, "password": PASSWORD });
    for (client, path) in [
        (&*ada, "/account/password".to_owned()),
        (&*ada, "/account/deactivate".to_owned()),
        (&operator, format!("/_synapse/admin/v1/reset_password/{}", ada.id)),
        (&operator, format!("/_synapse/admin/v1/deactivate/{}", ada.id)),
    ] {
        let body = json!({ "auth": auth, "new_password": "another long password" });
        assert_eq!(client.post(&path, body).await.status, 500, "{path}");
        ada.on_another_device().await;
    }
}

/// A renewal that fails makes the requests under way fail too.
#[tokio::test]
async fn a_connection_that_was_closed_between_two_renewals_fails_neither() {
    const TIMES: usize = 6;
    let (cluster, mut server) = (Cluster::new().unwrap(), Server::new(&World::on_sqlite()));
    let url = cluster.new_schema().unwrap();
    server.set("storage.url", &url).start().await;
    let close = "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity
                 WHERE state = 'idle' AND query LIKE 'UPDATE wade_lease SET renewals%'";
    for _ in 0..TIMES {
        let is_closed = async || cluster.sql(&url, close).unwrap().contains('t').then_some(());
        eventually("the lease is renewed", is_closed).await;
    }
    // Once in a while it is closed in the middle of a renewal.
    assert!(server.log().matches("cannot renew").count() < TIMES - 1);
}

/// Barman opens one without a name for each check. Wade's role may or may not see what it does.
#[tokio::test]
async fn a_replication_connection_that_streams_nothing_is_not_taken_for_a_replica() {
    let cluster = Cluster::new().unwrap();
    let url = cluster.new_schema().unwrap();
    let ordinary =
        "CREATE ROLE ordinary LOGIN PASSWORD 'secret'; CREATE SCHEMA AUTHORIZATION ordinary";
    cluster.sql(&url, ordinary).unwrap();
    let ordinary = format!("postgres://ordinary:secret@{}/postgres", cluster.address());
    let schema = || cluster.new_schema().unwrap();
    for (servers_url, name) in [(ordinary, ""), (schema(), ""), (schema(), "monitor")] {
        let mut server = Server::new(&World::on_sqlite());
        server.set("storage.url", servers_url).start().await;
        let ada = server.user("ada").await;
        let room = ada.create_public_room().await;

        let mut tool = Command::new(find_programs().unwrap().join("psql"));
        tool.arg(format!("{url}&replication=true&application_name={name}"));
        let mut tool = tool.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
        let senders = "SELECT COUNT(*) FROM pg_stat_replication";
        let has = async |count| (cluster.sql(&url, senders).unwrap().trim() == count).then_some(());
        eventually("the tool has connected", async || has("1").await).await;

        ada.say(&room, "Saved").await;
        drop(tool.stdin.take());
        assert!(tool.wait().unwrap().success());
        eventually("the tool has gone", async || has("0").await).await;
    }
}
