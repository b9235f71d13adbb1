//! A state that lists an event which nobody serves (ruling 20), or rests on one that comes redacted.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use ruma::serde::{Base64, base64::UrlSafe};
use serde_json::json;
use sha2::{Digest, Sha256};

use super::{converge, public_room};
use crate::harness::{Speaks, World, eventually};

#[tokio::test]
async fn a_room_turns_full_without_a_member_event_that_nobody_serves_and_counts_it_once_it_is_served()
 {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), early, bob) =
        tokio::join!(public_room(&hub), hub.user("early"), newcomer.user("bob"));
    early.join(&room, hub.name()).await;
    for _ in 0..30 {
        ada.say(&room, "Years pass").await;
    }
    gate.forbid(&["/backfill/"]);
    let is_lost = Arc::new(AtomicBool::new(true));
    for path in ["/v1/state/", "/v1/event/"] {
        let (is_lost, early) = (is_lost.clone(), early.id.clone());
        gate.falsify(path, move |answer| {
            if let Some(pdus) = answer.get_mut("pdus").and_then(|it| it.as_array_mut()) {
                pdus.retain(|pdu| !is_lost.load(SeqCst) || pdu["sender"] != *early);
            }
        });
    }
    let mut without = ada.state(&room).await;
    without.remove(&("m.room.member".to_owned(), early.id.clone())).unwrap();

    bob.join(&room, hub.name()).await;

    newcomer.logs("so it does without them").await;
    let mut state = bob.state(&room).await;
    state.retain(|(_, key), _| *key != bob.id);
    assert_eq!(state, without);

    is_lost.store(false, SeqCst);
    let has_all = async || (bob.state(&room).await.len() > without.len() + 1).then_some(());
    eventually("the member counts", has_all).await;
    converge(&bob, &ada, &room).await;
}

#[tokio::test]
async fn replaced_power_levels_that_come_redacted_in_the_auth_chain_are_sought_whole() {
    let world = World::new();
    let ((hub, gate), (other, others_gate), newcomer) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        world.gated(Speaks::PlainMatrix),
        world.wade()
    );
    let (ada, cleo, bob) = tokio::join!(hub.user("ada"), other.user("cleo"), newcomer.user("bob"));
    let room = ada.create_room(json!({ "preset": "public_chat", "room_version": "10" })).await;
    cleo.join(&room, hub.name()).await;
    let usual = ada.content(&room, "m.room.power_levels").await.ok();
    let mut strict = usual.clone();
    strict["invite"] = 99.into();
    let replaced = ada.set_state(&room, "m.room.power_levels", strict).await;
    ada.set_state(&room, "m.room.power_levels", usual).await;
    for _ in 0..30 {
        ada.say(&room, "Time passes").await;
    }
    converge(&cleo, &ada, &room).await;
    [&gate, &others_gate].iter().for_each(|gate| gate.forbid(&["/backfill/"]));
    for route in ["/send_join/", "/v1/state/", "/v1/event/"] {
        gate.tamper(route, |answer| {
            *answer = String::from_utf8_lossy(answer).replace(r#""invite":99,"#, "").into();
        });
    }

    bob.join(&room, hub.name()).await;

    others_gate.is_asked(replaced.trim_start_matches('$')).await;
}

/// The resident lists and serves one more join, in which the fields `odd` are as given.
async fn turns_full_without_a_listed_join(odd: serde_json::Value) {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let (ada, bob) = tokio::join!(hub.user("ada"), newcomer.user("bob"));
    let room = ada.create_room(json!({ "preset": "public_chat", "room_version": "10" })).await;
    let (early, parent) = (format!("@early:{}", hub.name()), ada.say(&room, "Years ago").await);
    let mut join = json!({
        "type": "m.room.member", "room_id": room, "sender": early, "state_key": early,
        "content": { "membership": "join" }, "depth": 9, "origin_server_ts": 1,
        "prev_events": [parent], "auth_events": [], "hashes": { "sha256": "" }, "signatures": {},
    });
    join.as_object_mut().unwrap().extend(odd.as_object().unwrap().clone());
    let mut hashed = BTreeMap::from_iter(join.as_object().unwrap().clone());
    hashed.remove("signatures");
    let hash = Sha256::digest(serde_json::to_vec(&hashed).unwrap());
    let hash = Base64::<UrlSafe, _>::new(hash).encode();
    gate.invent(&hash, json!({ "origin": hub.name(), "origin_server_ts": 1, "pdus": [join] }));
    for (path, list, item) in
        [("/v1/state/", "pdus", join), ("/state_ids/", "pdu_ids", format!("${hash}").into())]
    {
        gate.falsify(path, move |answer| {
            if let Some(all) = answer.get_mut(list).and_then(|it| it.as_array_mut()) {
                all.push(item.clone());
            }
        });
    }

    bob.join(&room, hub.name()).await;

    newcomer.logs("so it does without them").await;
    converge(&bob, &ada, &room).await;
}

#[tokio::test]
async fn a_room_turns_full_without_a_member_whose_server_has_an_underscore_in_its_name() {
    let user = "@early:old_name.invalid";
    turns_full_without_a_listed_join(json!({ "sender": user, "state_key": user })).await;
}

#[tokio::test]
async fn a_room_turns_full_without_a_member_event_that_is_deeper_than_the_greatest_depth() {
    turns_full_without_a_listed_join(json!({ "depth": 1_u64 << 53 })).await;
}
