//! A state that lists an event which nobody serves (ruling 20), or rests on one that comes redacted.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use serde_json::json;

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
