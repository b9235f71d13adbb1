//! Anyone may ask us for any server's keys, and so make us fetch them.

use std::net::TcpListener;

use futures_util::future::join_all;
use ruma::serde::{Base64, base64::Standard};
use serde_json::{Map, Value, json};

use super::attacker::names;
use crate::harness::{Answer, Dialler, Puppet, Victim};

async fn query(dialler: &Dialler, from: u32, servers: &[String]) -> Answer {
    let servers = Map::from_iter(servers.iter().map(|server| (server.clone(), json!({}))));
    let (mut wire, body) = (dialler.dial(from).await.unwrap(), json!({ "server_keys": servers }));
    wire.request("POST", "/_matrix/key/v2/query", "X-Nothing: 0", &body.to_string()).await;
    wire.answer().await.unwrap()
}

#[tokio::test]
async fn queries_about_silent_servers_keep_no_new_server_from_being_authenticated() {
    let victim = Victim::new().await;
    let dialler = Dialler::new(&victim.world, &victim.server);
    let silent = Vec::from_iter((0..600).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
    // One host has many spellings.
    let hosts = ["127.0.0.1", "localhost", "LOCALHOST", "Localhost"];
    let ports = Vec::from_iter(silent.iter().map(|socket| socket.local_addr().unwrap().port()));
    let silent_names =
        hosts.iter().flat_map(|host| ports.iter().map(move |port| format!("{host}:{port}")));
    let (silent_names, newcomers) = (Vec::from_iter(silent_names), names(&victim.world, 12).await);

    let attack = async {
        join_all(silent_names.chunks(200).zip(1..).map(|(some, from)| query(&dialler, from, some)))
            .await;
        for newcomer in &newcomers {
            newcomer.make_join(&victim.room, victim.server.name()).await.ok();
        }
    };
    victim.withstands(attack).await;
    assert!(victim.refusals("notary_fetches").await > 0.0);
}

#[tokio::test]
async fn the_keys_that_strangers_make_us_fetch_are_passed_on_and_not_stored() {
    let mut victim = Victim::new().await;
    let (dialler, strangers) =
        (Dialler::new(&victim.world, &victim.server), names(&victim.world, 3).await);
    let [asked_about, caller, member] = &strangers[..] else { unreachable!() };

    let attack = async {
        let keys = query(&dialler, 1, &[asked_about.name().to_owned()]).await.ok();
        assert_eq!(keys["server_keys"][0]["server_name"], Value::from(asked_about.name()));
        caller.make_join(&victim.room, victim.server.name()).await.ok();
        member.join(&victim.room, victim.server.name()).await;
    };
    victim.withstands(attack).await;

    victim.server.stop().await;
    let stored = victim.server.stored_text();
    let is_stored = |server: &Puppet| {
        stored
            .contains(&Base64::<Standard, _>::new(server.identity.verify_key().as_bytes()).encode())
    };
    assert_eq!([asked_about, caller, member].map(is_stored), [false, false, true]);
}
