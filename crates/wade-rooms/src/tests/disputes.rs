//! A state on which a witness differs from us is flagged until the history decides (ruling 31).

use std::collections::BTreeSet;

use ruma::{EventId, OwnedEventId, server_name};
use wade_graph::{Graph, Trust, resolve};

use super::{
    latecomers::{MALLORY, ada_joins, room},
    model::{FOUNDER, Model, member, message, topic},
    oracle::WholeState,
    server::Server,
};
use crate::{Dispute, Interim, Replay, Replayed, WalkBack, engine::ReplayTurn, full_state::full};

pub(super) fn is_disputed(server: &Server) -> bool {
    server.engine.status().why_interim().any(|why| why == Interim::Disputed)
}

/// Replays the history from `depth`, where all witnesses give this `word`. Also says how many events that took.
fn replay(
    server: &mut Server,
    model: &Model,
    depth: u64,
    word: impl Fn(&EventId) -> WholeState,
) -> (Replayed, usize) {
    let events = Vec::from_iter(server.engine.status().disputes.iter().map(|(event, ..)| event));
    let mut past = server.view().past_of(&events).unwrap();
    loop {
        match server.view().walk_back(&mut past, depth, 0).unwrap() {
            WalkBack::Lacks(parents) => server.store_outliers(model, parents),
            WalkBack::Unfinished => {}
            WalkBack::FarEnough => break,
        }
    }
    let mut bases = Vec::new();
    for index in past.edge() {
        let told = word(server.view().event(index).unwrap().id());
        bases.push((index, full(server.make_state(model, &told))));
    }
    let parties = BTreeSet::from([server_name!("witness").to_owned()]);
    let mut replay = Replay::new(&past, bases, server.engine.status().state_epoch);
    loop {
        let turn = server.engine.told().replay(&mut replay, &parties).unwrap();
        server.run();
        match turn {
            ReplayTurn::Unfinished => {}
            ReplayTurn::Costly(event, states) => {
                let merged = resolve(&server.view(), model.oracle.version, &states).unwrap();
                replay.resolved(
                    event,
                    server.engine.base.edit_state(merged.base, merged.edits).unwrap(),
                );
            }
            ReplayTurn::Over(outcome) => return (outcome, past.passed()),
        }
    }
}

/// As if the witnesses told the truth about the states before the disputed events. Gives the length of the last replay.
pub(super) fn settle_disputes(server: &mut Server, model: &Model) -> usize {
    let since = |(.., dispute): (_, &_, Dispute)| {
        if let Dispute::Since(depth) = dispute { Some(depth) } else { None }
    };
    let Some(mut depth) = server.engine.status().disputes.iter().filter_map(since).min() else {
        return 0;
    };
    assert!(is_disputed(server));
    loop {
        match replay(server, model, depth, |id| model[id].before.clone()) {
            (Replayed::NeedsDepth(needed), _) => depth = needed,
            (Replayed::Undecided, _) => panic!("the history has not decided"),
            (Replayed::Settled(_), length) => return length,
        }
    }
}

/// Mallory has set the topic and left, so that event passes on no later state. `later` messages follow.
fn topic_of_a_former_moderator(later: usize) -> (Model, OwnedEventId, OwnedEventId) {
    let mut model = room();
    (0..50).for_each(|_| _ = model.add(message(FOUNDER, "Long ago")));
    let set = model.add(topic(MALLORY, "Lathes"));
    model.add(member(MALLORY, MALLORY, "leave"));
    (0..later).for_each(|_| _ = model.add(message(FOUNDER, "And so on")));
    let parent = model.add(message(FOUNDER, "Welcome"));
    (model, set, parent)
}

fn without(state: &WholeState, hidden: &EventId) -> WholeState {
    state.clone().into_iter().filter(|(_, id)| id != hidden).collect()
}

fn joins_on(model: &mut Model, parent: &OwnedEventId, told: &WholeState) -> Server {
    let mut server = ada_joins(model);
    server.fetch_all(model);
    server.supply_state_as(model, parent, told);
    server
}

#[test]
fn a_dispute_is_settled_by_the_history_since_the_disputed_event_however_long_that_is() {
    const LATER: usize = 2500;
    let (mut model, set, parent) = topic_of_a_former_moderator(LATER);
    let lie = without(&model[&parent].before, &set);
    let mut server = joins_on(&mut model, &parent, &lie);
    server.compare(&model, Trust::Vouched, |id| model[id].before.clone());
    server.restart();
    assert!(is_disputed(&server));

    assert_eq!(settle_disputes(&mut server, &model), LATER + 2);

    assert!(!is_disputed(&server));
    server.assert_agrees(&model);
}

#[test]
fn no_entry_is_taken_out_on_an_agreed_state_that_is_later_than_its_event() {
    let (mut model, set, parent) = topic_of_a_former_moderator(10);
    let truth = model[&parent].before.clone();
    let mut server = joins_on(&mut model, &parent, &truth);
    let lie = |id: &EventId| without(&model[id].before, &set);
    server.compare(&model, Trust::Vouched, lie);

    let (outcome, _) = replay(&mut server, &model, u64::MAX, lie);

    assert_eq!(outcome, Replayed::NeedsDepth(model[&set].event.depth()));
    assert!(is_disputed(&server));
    server.assert_agrees(&model);
}

#[test]
fn a_witness_cannot_dispute_again_what_follows_from_its_own_word() {
    let (mut model, set, parent) = topic_of_a_former_moderator(10);
    let truth = model[&parent].before.clone();
    let mut server = joins_on(&mut model, &parent, &truth);
    let lie = |id: &EventId| without(&model[id].before, &set);
    server.compare(&model, Trust::Vouched, lie);
    settle_disputes(&mut server, &model);
    server.restart();

    server.compare(&model, Trust::Vouched, lie);

    assert!(!is_disputed(&server));
    server.assert_agrees(&model);
}

#[test]
fn a_dispute_ends_when_its_witness_agrees_and_is_checked_again_when_it_lapses() {
    for lapses in [false, true] {
        let (mut model, set, parent) = topic_of_a_former_moderator(0);
        let truth = model[&parent].before.clone();
        let mut server = joins_on(&mut model, &parent, &truth);
        server.compare(&model, Trust::Vouched, |id| without(&model[id].before, &set));
        let index = server.view().find(&parent).unwrap().unwrap().index;
        server.engine.told().mark_checked(index);
        assert!(is_disputed(&server));

        match lapses {
            true => server.engine.told().let_disputes_lapse(server_name!("witness")),
            false => server.compare(&model, Trust::Vouched, |id| model[id].before.clone()),
        }

        assert!(!is_disputed(&server));
        assert_eq!(server.engine.status().unchecked.len(), usize::from(lapses));
    }
}
