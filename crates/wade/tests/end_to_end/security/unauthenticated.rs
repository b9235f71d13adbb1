//! What a caller can make us do, or keep, before it has shown who it is.

use std::time::Duration;

use futures_util::{StreamExt, future::join_all, stream};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use tokio::time::timeout;
use wade_limits::{sizes, strangers};

use super::attacker::{Member, push};
use crate::harness::{Dialler, Puppet, Victim, Wire, x_matrix};

const SEND: &str = "/_matrix/federation/v1/send/1";

/// Leaves a hundred bodies of the largest size one byte short.
async fn unfinished_bodies(victim: &Victim, address_of: impl Fn(u32) -> u32) -> Vec<Wire> {
    let dialler = Dialler::new(&victim.world, &victim.server);
    let (body, length) = (vec![b' '; sizes::TRANSACTION - 1], sizes::TRANSACTION);
    let upload = async |n| {
        let mut wire = dialler.dial(address_of(n)).await.unwrap();
        wire.send_head("PUT", SEND, &[&format!("Content-Length: {length}")]).await;
        wire.send(&body).await;
        wire
    };
    stream::iter(0..100).map(upload).buffered(20).collect().await
}

#[tokio::test]
async fn unfinished_bodies_from_the_honest_servers_own_address_are_refused() {
    let victim = Victim::new().await;
    let mut wires = victim.withstands(unfinished_bodies(&victim, |_| 0)).await;
    wires[0].answer().await.unwrap().refused(429, "M_LIMIT_EXCEEDED");
}

#[tokio::test]
async fn unfinished_bodies_from_many_addresses_share_one_budget() {
    let victim = Victim::new().await;
    victim.withstands(unfinished_bodies(&victim, |n| n + 1)).await;
    assert!(victim.refusals("unauthenticated_bytes").await >= 97.0);
}

#[tokio::test]
async fn a_client_without_a_token_has_no_body_kept() {
    let victim = Victim::new().await;
    let (body, length) = (vec![b' '; sizes::USER_REQUEST - 1], sizes::USER_REQUEST);
    let upload = async |_| {
        let mut wire = Wire::plain(victim.ada.address()).await;
        let headers = [&*format!("Content-Length: {length}"), "Authorization: Bearer guess"];
        wire.send_head("POST", "/_matrix/client/v3/createRoom", &headers).await;
        wire.send(&body).await;
        wire
    };
    let mut wires = victim.withstands(join_all((0..400).map(upload))).await;
    wires[0].answer().await.unwrap().refused(401, "M_UNKNOWN_TOKEN");
}

#[tokio::test]
async fn badly_signed_nested_bodies_hold_up_nobody() {
    let victim = Victim::new().await;
    let (outsider, us) = (Puppet::new(&victim.world).await, victim.server.name());
    let dialler = Dialler::new(&victim.world, &victim.server);
    let for_another_body = x_matrix(&outsider.identity, us, "PUT", SEND, Some(&json!({})));
    let (opening, closing) = (r#"{"b":0,"a":"#.repeat(31), "}".repeat(31));
    let body = format!("{opening}[{}0]{closing}", "0,".repeat(3_000_000));
    let send = async |_| {
        let mut wire = dialler.dial(0).await.unwrap();
        wire.request("PUT", SEND, &for_another_body, &body).await;
        wire.answer().await.map(|answer| answer.status)
    };
    let statuses = victim.withstands(join_all((0..30).map(send))).await;
    assert!(statuses.contains(&Some(401)), "{statuses:?}");
    assert!(statuses.iter().flatten().all(|status| [401, 429].contains(status)), "{statuses:?}");
}

/// Large bodies are checked one at a time, and the member's has to queue with the stranger's.
#[tokio::test]
async fn a_stranger_that_keeps_sending_large_bodies_does_not_keep_out_a_members() {
    let victim = Victim::new().await;
    let Victim { world, server, room, ada, .. } = &victim;
    let (outsider, member) = tokio::join!(Puppet::new(world), Member::join(&victim));
    let for_another_body = x_matrix(&outsider.identity, server.name(), "PUT", SEND, None);
    let body = format!(r#"{{"a":"{}"}}"#, "x".repeat(1 << 20));
    let dialler = Dialler::new(world, server);
    let keep_sending = async |_| {
        loop {
            let mut wire = dialler.dial(1).await.unwrap();
            wire.request("PUT", SEND, &for_another_body, &body).await;
            wire.answer().await;
        }
    };
    let (parent, text) = ([ada.say(room, "Go on").await], "x".repeat(60_000));
    let push_large_transactions = async {
        for _ in 0..5 {
            let messages = (0..4).map(|_| member.message(room, &parent, &text));
            push(&member.server, server.name(), messages).await.ok();
        }
    };
    let attack = async {
        tokio::select! { _ = join_all((0..60).map(keep_sending)) => {}, () = push_large_transactions => {} }
    };
    victim.withstands(attack).await;
}

#[tokio::test]
async fn a_transaction_of_millions_of_tiny_items_is_refused_unparsed() {
    let victim = Victim::new().await;
    let (outsider, us) = (Puppet::new(&victim.world).await, victim.server.name());
    let pdus = "0,".repeat(6_000_000);
    let body =
        format!(r#"{{"origin":"{}","origin_server_ts":0,"pdus":[{pdus}0]}}"#, outsider.name());
    let attack = outsider.put(us, SEND, body);
    victim.withstands(attack).await.refused(413, "M_TOO_LARGE");
}

#[tokio::test]
async fn a_large_key_query_is_refused_unread() {
    let victim = Victim::new().await;
    let keys = Vec::from_iter((0..600_000).map(|n| format!(r#""ed25519:{n}":{{}}"#)));
    let query =
        format!(r#"{{"server_keys":{{"{}":{{{}}}}}}}"#, victim.server.name(), keys.join(","));
    let mut wire = Dialler::new(&victim.world, &victim.server).dial(0).await.unwrap();
    let attack = async {
        wire.request("POST", "/_matrix/key/v2/query", "Accept: */*", &query).await;
        wire.answer().await.unwrap()
    };
    victim.withstands(attack).await.refused(413, "M_TOO_LARGE");
}

#[tokio::test]
async fn connections_that_never_finish_a_request_make_way_for_new_ones() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let victim = Victim::new().await;
    let head = format!("GET /_matrix/client/versions HTTP/1.1\r\nPadding: {}", "x".repeat(16_000));
    let count = 2 * strangers::CONNECTIONS.total as u32;
    let open = async |n| {
        let mut wire = Wire::plain_from(victim.ada.address(), n % 500).await;
        wire.send(head.as_bytes()).await;
        wire
    };
    let opening = stream::iter(0..count).map(open).buffered(50).collect::<Vec<_>>();
    let mut wires = victim.withstands(opening).await;
    assert!(wires[0].answer().await.is_none(), "the oldest is closed");
    Puppet::new(&victim.world).await.join(&victim.room, victim.server.name()).await;
}

#[tokio::test]
async fn every_server_of_a_large_room_can_fetch_our_key_at_once_from_one_address() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let victim = Victim::new().await;
    let dialler = Dialler::new(&victim.world, &victim.server);
    let crowd = async {
        let dials = stream::iter(0..2400).map(|_| dialler.dial(0)).buffered(100);
        let mut wires: Vec<_> = dials.map(Option::unwrap).collect().await;
        for wire in &mut wires {
            wire.send_head("GET", "/_matrix/key/v2/server", &[]).await;
        }
        for wire in &mut wires {
            wire.answer().await.unwrap().ok();
        }
    };
    victim.withstands(crowd).await;
}

#[tokio::test]
async fn strangers_who_ask_as_fast_as_they_can_hold_up_nobody() {
    let victim = Victim::new().await;
    let Victim { world, server, ada, room, .. } = &victim;
    for _ in 0..30 {
        ada.create_room(json!({ "visibility": "public" })).await;
    }
    let (outsider, dialler) = (Puppet::new(world).await, Dialler::new(world, server));
    let targets = [
        format!("/_matrix/federation/v1/make_join/{room}/{}?ver=12", outsider.user()),
        "/_matrix/federation/v1/publicRooms".to_owned(),
        format!("/_matrix/federation/v1/hierarchy/{room}"),
        format!("/_matrix/key/v2/query/{}", victim.bobs_server.name()),
    ];
    let ask = async |n: usize| {
        let target = &targets[n % targets.len()];
        let header = x_matrix(&outsider.identity, server.name(), "GET", target, None);
        let mut wire = dialler.dial(n as u32 % 50).await.unwrap();
        loop {
            wire.send_head("GET", target, &[&header]).await;
            assert!([200, 429].contains(&wire.answer().await.unwrap().status));
        }
    };
    let flood = timeout(Duration::from_secs(4), join_all((0..800).map(ask)));
    victim.withstands(flood).await.unwrap_err();
}
