//! A state that lists an event which nobody serves (ruling 20).

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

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
