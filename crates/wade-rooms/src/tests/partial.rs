//! `converge` and `order` across a partial join, on random graphs.

use std::{collections::HashSet, slice};

use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::RoomVersion;
use wade_store::{Sqlite, Store, StreamPosition};

use super::{
    cases::{Case, for_seeds},
    model::{FOUNDER, Model, draft, member, message},
    random,
    server::{Server, Urgency},
};
use crate::Display;

const ADA: &str = "@ada:newcomer";

#[test]
fn a_partial_join_and_a_resync_equal_having_been_there_all_along() {
    for_seeds(1500, |case| join_late(case, 80, Peers::Supply));
}

#[test]
fn a_partial_join_ends_right_though_some_states_are_unavailable_for_a_while() {
    for_seeds(300, |case| join_late(case, 240, Peers::SupplyOrDeny));
}

#[test]
fn a_partial_join_ends_right_though_messages_are_shown_while_their_states_are_awaited() {
    for_seeds(300, |case| join_late(case, 200, Peers::AreSlow));
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Peers {
    Supply,
    SupplyOrDeny,
    /// They supply or deny, and meanwhile messages are shown early.
    AreSlow,
}

pub(super) fn join_late(case: &Case, steps: u32, peers: Peers) {
    let (store, rng) = (&case.store, &mut case.rng());
    let mut model = random::room(case);
    let Some(join) = ragged_join(&mut model, rng) else { return };
    let mut server = Server::new(store, "newcomer", &model);
    server.join(&model, &join);

    server.urgency = [Urgency::UntilIdle, Urgency::OneTurn][rng.random_range(0..2)];
    let (mut in_flight, mut own, mut synced) = (Vec::new(), Vec::new(), Vec::new());
    for (step, mut rng) in case.steps(steps).enumerate() {
        let rng = &mut rng;
        let status = server.engine.status();
        match rng.random_range(0..12) {
            0..5 => in_flight.push(random::grow(&mut model, rng, 0)),
            5..8 if !in_flight.is_empty() => {
                server.push(&model, &in_flight.swap_remove(rng.random_range(0..in_flight.len())));
            }
            8 => server.fetch_all(&model),
            9 => own.extend(server.send(&mut model, message(ADA, &step.to_string())).ok()),
            10 if step > steps as usize * 3 / 8 && !status.boundary_events.is_empty() => {
                let boundary_event =
                    *Vec::from_iter(status.boundary_events.keys()).choose(rng).unwrap();
                if peers != Peers::Supply && rng.random_bool(0.5) {
                    server.engine.set_aside(boundary_event).unwrap();
                    server.run();
                } else {
                    server.supply_state(&model, boundary_event);
                }
            }
            11 if rng.random_bool(0.3) => server.restart(),
            _ => {}
        }
        if rng.random_bool(0.3) {
            server.take_a_turn();
        }
        if peers == Peers::AreSlow && rng.random_bool(0.5) {
            server.wait_a_moment();
        }
        let new = server.shown(Display::Live).into_iter().filter(|id| !synced.contains(id));
        synced.extend(Vec::from_iter(new));
    }
    in_flight.iter().for_each(|id| server.push(&model, id));
    // Something must cite the heads from before the join, or we would never hear of them.
    while model.heads().len() > 20 {
        let merge = model.add_after(message(FOUNDER, "all at once"), &model.heads()[..20], &[]);
        server.push(&model, &merge);
        if !model[&merge].accepted {
            return;
        }
    }
    let last = model.add(message(FOUNDER, "the end"));
    server.push(&model, &last);
    server.resync(&model);
    if !model[&last].accepted {
        return;
    }
    server.assert_agrees(&model);

    let shown = server.shown(Display::Quiet);
    assert_eq!(shown.len(), HashSet::<_>::from_iter(&shown).len(), "an event is shown twice");
    assert!(shown.iter().all(|id| model[id].accepted));
    let withdrawn = server.view().withdrawn(StreamPosition(0), store.position()).unwrap();
    assert!(synced.iter().all(|id| shown.contains(id) || withdrawn.contains(id)));
    // What was set aside or has soft-failed comes back, but our own never goes.
    let mut back = synced.iter().filter(|id| shown.contains(id) && withdrawn.contains(id));
    let has_soft_failed = |id: &OwnedEventId| {
        let view = server.view();
        let entry = view.log_entry(view.find(id).unwrap().unwrap().index).unwrap().unwrap();
        let at_arrival = entry.state.full().map(|it| server.whole(&model, it.state()));
        at_arrival.is_some_and(|state| !model.oracle.ruma_allows(&model[id], &state))
    };
    assert!(back.all(|id| (peers != Peers::Supply || has_soft_failed(id)) && !own.contains(id)));
    // Nobody bans Ada, so nothing that she was told is saved may be lost.
    assert!(own.iter().all(|id| shown.contains(id) || !is_in(&model, id)));
}

/// Whether Ada's join counts in the state before her event: it can lose to a new join rule.
fn is_in(model: &Model, id: &OwnedEventId) -> bool {
    model[id].before.contains_key(&("m.room.member".into(), ADA.to_owned()))
}

/// A join that cites only some of the heads, if the room lets Ada in.
pub(super) fn ragged_join(model: &mut Model, rng: &mut StdRng) -> Option<OwnedEventId> {
    let heads = model.heads();
    let count = rng.random_range(1..=heads.len());
    let mut parents: Vec<_> = heads.sample(rng, count).cloned().collect();
    if rng.random_bool(0.5) {
        let open = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "public"}));
        parents = vec![model.add_after(open, &parents, &[])];
    }
    Some(model.add_after(member(ADA, ADA, "join"), &parents, &[])).filter(|id| model[id].accepted)
}

#[test]
fn a_leave_is_shown_after_a_kick_by_somebody_who_may_not_be_a_member() {
    const MOD: &str = "@mod:hub";
    const EVE: &str = "@eve:east";
    let mut model = Model::new(RoomVersion::V11, 1);
    let old_join = model.add(member(MOD, MOD, "join"));
    model.add(model.levels(FOUNDER, json!({ MOD: 50 })));
    model.add(member(MOD, MOD, "leave"));
    let join = model.add(member(ADA, ADA, "join"));
    let mut server =
        Server::new(&Store::new(Sqlite::in_memory().unwrap()).unwrap(), "newcomer", &model);
    server.join(&model, &join);

    let entry = model.add(member(EVE, EVE, "join"));
    let kick = model.add_after(member(MOD, EVE, "leave"), slice::from_ref(&entry), &[old_join]);
    let leave = model.add_after(member(EVE, EVE, "leave"), slice::from_ref(&kick), &[]);
    for event in [&entry, &kick, &leave] {
        server.push(&model, event);
        server.fetch_all(&model);
    }
    assert!(server.shown(Display::Live).ends_with(&[kick, leave]));
    server.resync(&model);
    server.assert_agrees(&model);
}
