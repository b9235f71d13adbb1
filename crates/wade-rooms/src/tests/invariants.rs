//! Each of the engine's invariants is broken on purpose, and the next commit notices.

use std::sync::Arc;

use wade_graph::{Event, Graph, State};
use wade_store::rooms::{AuthResult, Mark, Verdict};

use super::{
    latecomers::{MALLORY, ada_joins, room},
    model::{FOUNDER, member, message, topic},
    server::Server,
};
use crate::{LogIndex, assert_invariants};

/// A room with full state, whose last events are a change of name, a topic and a message.
fn sound_room() -> (Server, [Arc<Event>; 3]) {
    assert_invariants();
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let drafts = [member(MALLORY, MALLORY, "join"), topic(FOUNDER, "New"), message(FOUNDER, "Hi")];
    let events = drafts.map(|draft| {
        let id = model.add(draft);
        server.push(&model, &id);
        let buffer = &mut server.engine.base.buffer;
        let index = buffer.find(&id).unwrap().unwrap();
        buffer.event(index).unwrap()
    });
    (server, events)
}

fn commit_with(server: &mut Server, event: &Event, change: impl FnOnce(&mut AuthResult)) {
    let buffer = &mut server.engine.base.buffer;
    let mut result = buffer.meta(event.index).unwrap().under_full_state.unwrap();
    change(&mut result);
    buffer.set_under_full_state(event.index, result).unwrap();
    server.engine.commit().unwrap();
}

#[test]
#[should_panic(expected = "a head is not accepted")]
fn a_rejected_head_is_noticed() {
    let (mut server, [.., head]) = sound_room();
    commit_with(&mut server, &head, |it| it.verdict = Verdict::Rejected);
}

#[test]
#[should_panic(expected = "which is not the state after it")]
fn a_head_with_an_outdated_state_is_noticed() {
    let (mut server, [.., head]) = sound_room();
    commit_with(&mut server, &head, |it| it.after = State::EMPTY);
}

#[test]
#[should_panic(expected = "the current state is not the resolution of the heads")]
fn a_current_state_that_has_not_followed_the_heads_is_noticed() {
    let mut model = room();
    assert_invariants();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let next = model.add(topic(FOUNDER, "New"));
    let next = server.engine.judge().store_outlier(model[&next].event.clone()).unwrap();
    server.engine.heads().supersede_predecessors(&next).unwrap();
    server.engine.base.log.count_withdrawal();
    server.engine.commit().unwrap();
}

#[test]
#[should_panic(expected = "a rejected event is shown")]
fn a_rejected_event_that_stays_shown_is_noticed() {
    let (mut server, [_, topic, _]) = sound_room();
    commit_with(&mut server, &topic, |it| it.verdict = Verdict::Rejected);
}

#[test]
#[should_panic(expected = "a state does not follow from the parents")]
fn a_state_that_the_parents_do_not_give_is_noticed() {
    let (mut server, [_, topic, _]) = sound_room();
    commit_with(&mut server, &topic, |it| it.before = it.after);
}

#[test]
#[should_panic(expected = "the destinations and the members differ about rogue")]
fn a_member_that_is_owed_nothing_is_noticed() {
    let (mut server, [name, ..]) = sound_room();
    server.engine.outbox().replace_destinations(Default::default(), |_| true);
    commit_with(&mut server, &name, |_| {});
}

#[test]
#[should_panic(expected = "the room has gone back")]
fn a_log_that_has_shrunk_is_noticed() {
    let (mut server, _) = sound_room();
    let (position, mark) = server.engine.base.log.marked();
    server.engine.base.log.set_marked(position, Mark { log_end: LogIndex::MAX, ..mark });
    server.engine.commit().unwrap();
}
