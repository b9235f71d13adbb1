//! Anyone may ask us for any server's keys, and so make us fetch them.

use std::{net::TcpListener, slice};

use axum::{Json, Router, routing::get};
use futures_util::future::join_all;
use http::{HeaderMap, Uri, header::HOST};
use ruma::serde::{Base64, base64::Standard};
use serde_json::{Map, Value, json, value::to_raw_value};
use wade_graph::Identity;
use wade_limits::members::KEPT_KEYS;

use super::attacker::{Member, event, names, push};
use crate::harness::{Answer, Dialler, Puppet, Victim, World, key_document};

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

/// Servers that each publish as many keys as we hold for one, under names that cost nothing.
async fn servers_with_many_keys(world: &World, count: usize) -> Vec<String> {
    let publish = async |headers: HeaderMap, uri: Uri| {
        let name =
            uri.authority().map_or_else(|| headers[HOST].to_str().unwrap(), |it| it.as_str());
        let identity = Identity::from_seed(name.parse().unwrap(), "1".into(), &[1; 32]);
        let mut document = key_document(&identity);
        let mut key = document["verify_keys"]["ed25519:1"].clone();
        key["expired_ts"] = json!(1);
        let old_keys = (0..31).map(|n| (format!("ed25519:{n:0150}"), key.clone()));
        document["old_verify_keys"] = Map::from_iter(old_keys).into();
        let mut document = serde_json::from_value(document).unwrap();
        identity.sign_json(&mut document);
        Json(document)
    };
    let mut names = Vec::new();
    while names.len() < count {
        let site = world.site(Router::new().fallback(get(publish))).await;
        names.extend((0..512).map(|case: u32| {
            let spell = |(at, letter): (usize, char)| match case >> at & 1 {
                0 => letter,
                _ => letter.to_ascii_uppercase(),
            };
            site.replace("127.0.0.1", &String::from_iter("localhost".char_indices().map(spell)))
        }));
    }
    names
}

/// The events need no true signature, since the key is fetched before that can be known.
#[tokio::test]
async fn a_member_that_names_thousands_of_signers_does_not_fill_the_key_store() {
    let victim = Victim::new().await;
    let member = Member::join(&victim).await;
    let signers = servers_with_many_keys(&victim.world, KEPT_KEYS.quota.each + 500).await;
    let (_, pdu) = event(&member.server, &victim.room, json!({}));
    let signed_by = |signer: &String| {
        let mut pdu = json!(pdu);
        pdu["sender"] = json!(format!("@nobody:{signer}"));
        pdu["signatures"] = json!({ signer: { "ed25519:1": "A".repeat(86) } });
        (String::new(), to_raw_value(&pdu).unwrap())
    };

    let attack = async {
        for some in signers.chunks(50) {
            push(&member.server, victim.server.name(), some.iter().map(signed_by)).await.ok();
        }
    };
    victim.withstands(attack).await;
    assert!(victim.refusals("kept_keys").await > 0.0);

    let newcomer = Member::join(&victim).await;
    let message = newcomer.message(&victim.room, slice::from_ref(&newcomer.join), "Hello");
    push(&newcomer.server, victim.server.name(), [message.clone()]).await.ok();
    victim.ada.sees(&victim.room, &message.0).await;
}
