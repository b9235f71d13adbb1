//! What a member pushes stays within a bound, even once it has left memory.

use ruma::OwnedEventId;
use wade_limits::members;

use super::{
    latecomers::MALLORY,
    model::{Model, message},
    returns::under_full_state,
    server::Server,
};
use crate::Arrival;

const BYTES: usize = 60_000;

/// Pushes a chain that fits in the quota, and has its last event bridged. Gives the parent that is
/// withheld, and the events that wait for it.
fn push_and_bridge(server: &mut Server, model: &mut Model) -> (OwnedEventId, Vec<OwnedEventId>) {
    let withheld = model.add(message(MALLORY, "Withheld"));
    let mut chain =
        Vec::from_iter((0..125).map(|_| model.add(message(MALLORY, &"x".repeat(BYTES)))));
    chain.retain(|id| server.offer(model[id].event.clone(), Arrival::Pushed).is_ok());
    chain.pop().inspect(|bridge| server.supply_state(model, bridge));
    (0..8).for_each(|_| server.engine.told().review_waiting().unwrap());
    server.run();
    (withheld, chain)
}

#[test]
fn what_a_member_pushes_behind_parents_that_never_come_stays_within_its_quota() {
    for restarts in [false, true] {
        let (mut server, mut model, _) = under_full_state();
        let mut waiting = Vec::new();
        for _ in 0..4 {
            waiting.extend(push_and_bridge(&mut server, &mut model).1);
            if restarts {
                server.restart();
            }
        }

        let view = server.view();
        waiting.retain(|id| view.find(id).unwrap().is_some());
        assert!(waiting.iter().all(|id| !view.is_in_graph(model[id].event.hash()).unwrap()));
        assert!(waiting.len() * BYTES / 1024 <= members::PENDING.each, "{}", waiting.len());
    }
}

#[test]
fn a_backlog_of_few_but_large_events_gives_its_senders_quota_back() {
    let (mut server, mut model, _) = under_full_state();
    model.add(message(MALLORY, "Expired"));
    let backlog = [(); 6].map(|()| model.add(message(MALLORY, &"x".repeat(BYTES))));
    backlog.iter().for_each(|id| server.push(&model, id));
    server.supply_state(&model, &backlog[5]);

    (0..2).for_each(|_| server.engine.told().review_waiting().unwrap());
    server.run();

    assert_eq!(server.engine.status().pending, 1, "only the first is still being asked about");
}

#[test]
fn shelved_events_give_their_share_back_once_they_are_in_the_graph() {
    let (mut server, mut model, _) = under_full_state();
    for _ in 0..2 {
        let (withheld, _) = push_and_bridge(&mut server, &mut model);
        assert!(server.engine.status().pending <= 3);
        server.restart();
        server.push(&model, &withheld);
    }
    server.assert_agrees(&model);
}
