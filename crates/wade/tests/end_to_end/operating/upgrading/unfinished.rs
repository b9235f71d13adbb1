//! Work that an older build left unfinished is finished by this one: a room in partial state, events
//! that wait for a parent, and events and EDUs that wait for a peer. Both servers were saved.

use ruma::MilliSecondsSinceUnixEpoch;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    NAME, login_of,
    pair::{HUB, upgrade_pair},
    user_of,
};
use crate::{
    harness::{Dialler, Gate, Puppet, Server, User, World, eventually, texts, x_matrix},
    joining::is_partial,
};

#[derive(Serialize, Deserialize)]
struct Memory {
    ada: Value,
    bob: Value,
    full_room: String,
    partial_room: String,
    /// The message for which the pending events wait. No server has it.
    missing_parent: Value,
}

/// Pushes events in the hub's name, past the gate.
async fn push(world: &World, [home, hub]: &[Server; 2], id: &str, pdus: &[Value]) {
    let body = json!({ "origin": HUB, "origin_server_ts": 1, "pdus": pdus });
    let target = format!("/_matrix/federation/v1/send/{id}");
    let header = x_matrix(&hub.identity(), NAME, "PUT", &target, Some(&body));
    let mut wire = Dialler::new(world, home).dial(0).await.unwrap();
    wire.request("PUT", &target, &header, &body.to_string()).await;
    let answer = wire.answer().await.unwrap().ok();
    assert!(!answer.to_string().contains("error"), "{answer}");
}

async fn live(world: &World, servers: &mut [Server; 2], gates: &[Gate; 2]) -> Memory {
    let [home, hub] = &mut *servers;
    tokio::join!(home.start(), hub.start());
    let (ada, bob) = tokio::join!(home.user("ada"), hub.user("bob"));
    let (full_room, partial_room) =
        tokio::join!(bob.create_public_room(), bob.create_public_room());
    ada.join(&full_room, HUB).await;
    let state = ada.state(&full_room).await;
    hub.user("cy").await.join(&partial_room, HUB).await;
    for pattern in ["/state", "/snapshot", "/chunk"] {
        gates[1].hold(pattern);
    }
    ada.join(&partial_room, HUB).await;
    ada.sees(&partial_room, &bob.say(&partial_room, "Provisional").await).await;

    gates.iter().for_each(|gate| gate.hold("/"));
    for room in [&full_room, &partial_room] {
        ada.say(room, "Undelivered").await;
    }
    for (from, to) in [(&ada, &bob), (&bob, &ada)] {
        for number in 0..3 {
            let body =
                json!({ "messages": { &to.id: { &to.device_id: { "n": number.to_string() } } } });
            from.put(&format!("/sendToDevice/org.example.note/{number}"), body).await.ok();
        }
    }

    let slot = |kind: &str, key: &str| state[&(kind.to_owned(), key.to_owned())].clone();
    let auth = [slot("m.room.power_levels", ""), slot("m.room.member", &bob.id)];
    let (signer, mut parent) = (Puppet::in_place_of(world, hub), slot("m.room.member", &ada.id));
    let mut chain = Vec::new();
    for mut event in [
        json!({ "type": "m.room.message", "content": { "body": "Missing" } }),
        json!({ "type": "m.room.topic", "state_key": "", "content": { "topic": "Pending" } }),
        json!({ "type": "m.room.message", "content": { "body": "Pending" } }),
    ] {
        let rest = json!({
            "room_id": full_room, "sender": bob.id, "auth_events": auth, "prev_events": [parent],
            "depth": 20 + chain.len(), "origin_server_ts": MilliSecondsSinceUnixEpoch::now(),
        });
        event.as_object_mut().unwrap().extend(rest.as_object().unwrap().clone());
        let (id, pdu) = signer.sign(&json!({ "room_version": "12", "event": event }));
        parent = id.to_string();
        chain.push(json!(pdu));
    }
    push(world, servers, "children", &chain[1..]).await;
    ada.content(&full_room, "m.room.topic").await.refused(404, "M_NOT_FOUND");
    assert!(is_partial(&ada, &partial_room).await);
    servers.iter_mut().for_each(Server::kill);

    let [ada, bob] = [&ada, &bob].map(login_of);
    Memory { ada, bob, full_room, partial_room, missing_parent: chain.remove(0) }
}

async fn check(world: &World, servers: &mut [Server; 2], gates: &[Gate; 2], memory: Memory) {
    let Memory { ada, bob, full_room, partial_room, missing_parent } = memory;
    // The saved copy of the hub's key lasts a week. So the hub serves its key, and at first nothing else.
    gates.iter().for_each(|gate| gate.hold("/_matrix/federation/"));
    servers[1].start().await;
    servers[0].start().await;
    push(world, servers, "parent", &[missing_parent]).await;
    gates.iter().for_each(Gate::release);
    let (ada, bob) = (user_of(&servers[0], ada), user_of(&servers[1], bob));

    // A client that had no answer before the upgrade asks again.
    for (from, to) in [(&ada, &bob), (&bob, &ada)] {
        for number in ["2", "3"] {
            let body = json!({ "messages": { &to.id: { &to.device_id: { "n": number } } } });
            from.put(&format!("/sendToDevice/org.example.note/{number}"), body).await.ok();
        }
    }

    let has_said = async |user: &User, room, all: &[&str]| {
        let is_there = async || {
            let mut history = user.history(room).await;
            history.sort();
            (history == all).then_some(())
        };
        eventually(&format!("{} has {all:?}", user.id), is_there).await;
    };
    has_said(&ada, &full_room, &["Missing", "Pending", "Undelivered"]).await;
    assert_eq!(ada.content(&full_room, "m.room.topic").await.text("topic"), "Pending");
    let is_delivered =
        async || bob.history(&full_room).await.iter().any(|it| it == "Undelivered").then_some(());
    eventually("the hub has what was undelivered", is_delivered).await;

    assert_eq!(ada.state(&partial_room).await, bob.state(&partial_room).await);
    for user in [&ada, &bob] {
        has_said(user, &partial_room, &["Provisional", "Undelivered"]).await;
        let has_notes = async || {
            let notes = texts(&user.sync(None).await["to_device"]["events"], "/content/n");
            (notes.len() >= 4).then_some(notes)
        };
        assert_eq!(eventually("the EDUs have come", has_notes).await, ["0", "1", "2", "3"]);
    }
}

#[tokio::test]
async fn what_an_older_build_left_unfinished_on_sqlite_is_finished() {
    upgrade_pair("sqlite-unfinished", World::on_sqlite, live, check).await;
}

#[tokio::test]
async fn what_an_older_build_left_unfinished_on_postgresql_is_finished() {
    upgrade_pair("postgresql-unfinished", World::on_postgres, live, check).await;
}
