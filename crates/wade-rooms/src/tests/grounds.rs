//! Which states may decide who reads: derived, told and provisional ones, and no guess (ruling 16).

use ruma::{EventId, OwnedEventId};
use serde_json::json;
use wade_store::Batch;

use super::{
    cases::Case,
    latecomers::{ADA, MALLORY, ada_joins, chatter, room},
    model::{FOUNDER, Model, draft, member, message},
    oracle::WholeState,
    server::Server,
    visibility::{DEE, among_members},
};
use crate::StateBefore;

impl Server {
    /// The resident tells the true state wherever a guess begins.
    pub(super) fn ask_a_witness(&mut self, model: &Model) {
        for id in self.view().guessed().unwrap() {
            self.is_told_state(model, &id, &model[&id].before, "hub");
        }
    }

    /// No witness can tell any more than it has.
    pub(super) fn settle_guesses(&mut self) {
        let status = self.engine.status();
        self.engine.told().settle_guesses(status.log_end, &status.heads).unwrap();
        self.run();
    }

    pub(super) fn state_before(&self, id: &EventId) -> StateBefore {
        let view = self.view();
        view.state_before(view.find(id).unwrap().unwrap().index).unwrap()
    }

    pub(super) fn known_before(&self, model: &Model, id: &EventId) -> Option<WholeState> {
        Some(self.whole(model, self.state_before(id).known()?.known()))
    }
}

/// A message whose parent is missing, and an answer. An older build has taken the true state before the first
/// from `source`.
pub(super) fn a_gap_told_by(source: &str) -> (Server, Model, [OwnedEventId; 2]) {
    let (mut server, mut model) = among_members();
    model.add(message(MALLORY, "Missing"));
    let events = ["Across", "Answer"].map(|body| model.add(message(MALLORY, body)));
    events.iter().for_each(|id| server.push(&model, id));
    assert_eq!(server.state_before(&events[0]), StateBefore::Unknown);
    assert!(server.has_taken_state(&model, &events[0], &model[&events[0]].before, source));
    server.restart();
    (server, model, events)
}

#[test]
fn a_witnesses_word_is_told_and_what_follows_it_is_derived() {
    let (server, _, [across, answer]) = a_gap_told_by("hub");

    assert!(matches!(server.state_before(&across), StateBefore::Told(_)));
    assert!(matches!(server.state_before(&answer), StateBefore::Derived(_)));
}

#[test]
fn a_members_word_is_unknown_with_all_that_follows_until_the_gap_is_filled() {
    let (mut server, model, events) = a_gap_told_by("far");
    assert!(events.iter().all(|id| server.state_before(id) == StateBefore::Unknown));

    server.fetch_all(&model);

    for id in &events {
        assert_eq!(server.known_before(&model, id).as_ref(), Some(&model[id].before));
    }
}

#[test]
fn a_state_across_an_open_gap_is_unknown_in_a_database_that_does_not_say_who_told_it() {
    let (mut server, _, events) = a_gap_told_by("hub");
    let (view, mut batch) = (server.view(), Batch::default());
    batch.remove_room_field(view.number(), "supplied states have grounds");
    view.store().commit_blocking(batch).unwrap();

    server.restart();

    assert!(events.iter().all(|id| server.state_before(id) == StateBefore::Unknown));
}

#[test]
fn a_witnesses_word_is_kept_unedited_on_its_branch() {
    let (mut server, mut model) = among_members();
    let fork = model.heads();
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    let ours = server.engine.status().state.known();
    let rule = draft(FOUNDER, "m.room.join_rules", Some(""), json!({ "join_rule": "public" }));
    let rule = model.add_after(rule, &fork, &[]);
    let missing = model.add_after(message(MALLORY, "Missing"), &[rule], &[]);
    let across = model.add_after(message(MALLORY, "Across"), &[missing], &[]);
    let answer = model.add_after(message(MALLORY, "Answer"), std::slice::from_ref(&across), &[]);
    let merge = model.add(message(MALLORY, "Merged"));
    [&across, &answer, &merge].iter().for_each(|id| server.push(&model, id));

    let told = server.make_state(&model, &model[&across].before);
    server
        .engine
        .told()
        .supply_believed(&across, ours, Some(told), ruma::server_name!("hub"))
        .unwrap();
    server.run();

    for id in [&across, &answer] {
        assert_eq!(server.known_before(&model, id).as_ref(), Some(&model[id].before));
    }
    assert_eq!(server.state_before(&merge), StateBefore::Unknown, "our state lacks the new rule");
}

#[test]
fn under_partial_state_only_what_follows_our_join_without_a_gap_is_provisional() {
    let mut model = room();
    let fork = model.heads();
    let beside = model.add(message(MALLORY, "Beside"));
    let parent = model.add_after(message(FOUNDER, "Before"), &fork, &[]);
    let join = model.add_after(member(ADA, ADA, "join"), &[parent], &[]);
    let merge = model.add(message(FOUNDER, "Merged"));
    let mut server = Server::new(&Case::chosen(0, &[]).store, "newcomer", &model);
    server.join(&model, &join);
    [&beside, &merge].iter().for_each(|id| server.push(&model, id));
    model.add(message(FOUNDER, "Missing"));
    let [across, answer] = ["Across", "Answer"].map(|body| model.add(message(MALLORY, body)));
    [&across, &answer].iter().for_each(|id| server.push(&model, id));
    server.supply_state(&model, &across);

    assert_eq!(server.state_before(&beside), StateBefore::Unknown);
    assert!(matches!(server.state_before(&merge), StateBefore::Provisional(_)));
    assert!(matches!(server.state_before(&across), StateBefore::Told(_)));
    assert_eq!(server.state_before(&answer), StateBefore::Unknown);
}

#[test]
fn a_witness_makes_known_all_that_followed_a_members_word() {
    let (mut server, model, events) = a_gap_told_by("far");
    assert_eq!(server.view().guessed().unwrap(), events[..1]);

    server.ask_a_witness(&model);

    assert!(server.engine.status().guesses.is_empty());
    for id in &events {
        assert_eq!(server.known_before(&model, id).as_ref(), Some(&model[id].before));
    }
}

#[test]
fn a_witnesses_word_at_a_descendant_ends_a_guess_from_there_on() {
    let (mut server, mut model, [across, answer]) = a_gap_told_by("far");

    assert!(!server.is_told_state(&model, &answer, &model[&answer].before, "hub"));
    let next = model.add(message(MALLORY, "Next"));
    server.push(&model, &next);

    assert_eq!(server.state_before(&across), StateBefore::Unknown);
    assert!(matches!(server.state_before(&next), StateBefore::Derived(_)));
}

#[test]
fn a_members_word_on_a_parent_does_not_overrule_a_witnesses_on_its_child() {
    let (mut server, mut model) = among_members();
    let fork = model.heads();
    let [_, parent, child] = ["Lost", "Parent", "Child"].map(|it| model.add(message(MALLORY, it)));
    model.clock -= 100;
    let unsent = model.add_after(member("@eve:far", "@eve:far", "join"), &fork, &[]);
    server.push(&model, &child);
    server.supply_state(&model, &child);
    server.push(&model, &parent);

    assert!(server.has_taken_state(&model, &parent, &model[&unsent].after, "far"));

    assert_eq!(server.known_before(&model, &child).as_ref(), Some(&model[&child].before));
    assert_eq!(server.whole(&model, server.engine.status().state.known()), model[&child].after);
}

#[test]
fn a_guess_that_no_witness_can_replace_ends_only_for_what_descends_from_all_our_heads() {
    let (mut server, mut model, [across, answer]) = a_gap_told_by("far");
    let fork = model[&model[&across].event.prev_events()[0]].event.prev_events().to_vec();
    let join = model.add_after(member(DEE, DEE, "join"), &fork, &[]);
    server.push(&model, &join);
    let index = server.view().find(&answer).unwrap().unwrap().index;
    assert!(!server.view().no_witness_can_tell(index).unwrap());

    server.settle_guesses();
    server.restart();
    let merge = model.add(message(FOUNDER, "Welcome"));
    let late = model.add_after(message(MALLORY, "Late"), std::slice::from_ref(&answer), &[]);
    let both = model.add(message(FOUNDER, "All together"));
    [&merge, &late, &both].iter().for_each(|id| server.push(&model, id));

    assert!(server.view().no_witness_can_tell(index).unwrap());
    assert!([&answer, &late].iter().all(|id| server.state_before(id) == StateBefore::Unknown));
    for id in [&merge, &both] {
        assert_eq!(server.known_before(&model, id).as_ref(), Some(&model[id].before));
    }
}

#[test]
fn even_the_residents_guess_at_an_old_state_does_not_escape_the_guard() {
    let mut model = room();
    let fork = model.heads();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({ "join_rule": "invite" })));
    let old = model.add(member(FOUNDER, ADA, "invite"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let forged = model.add_after(member("@eve:far", "@eve:far", "join"), &fork, &[]);
    let lie = server.make_state(&model, &model[&forged].after);
    server.run();

    let view = server.view();
    let old = view.find(&old).unwrap().unwrap();
    let resident = Some(ruma::server_name!("hub"));
    assert_eq!(view.edits_to_believe(&old, lie, resident).unwrap(), Some([].into()));
    assert_eq!(view.edits_to_believe(&old, lie, None).unwrap(), None);
    assert!(!view.is_word_of_a_witness(&old, lie, None).unwrap());
}

#[test]
fn a_soft_failed_head_that_nobody_cites_does_not_keep_a_guess_from_ending() {
    let (mut server, mut model, [across, answer]) = a_gap_told_by("far");
    let before_the_gap =
        model[&model[&across].event.prev_events()[0]].event.prev_events()[0].clone();
    let fork = model.add_after(message(FOUNDER, "Quiet, please"), &[before_the_gap, answer], &[]);
    let mut levels = model.levels(FOUNDER, json!({MALLORY: 50}));
    levels.content.insert("events_default".into(), ruma::Int::from(60).into());
    let mute = [model.add_after(levels, std::slice::from_ref(&fork), &[])];
    let hidden = model.add_after(message(MALLORY, "But"), std::slice::from_ref(&fork), &[]);
    [&fork, &mute[0], &hidden].iter().for_each(|id| server.push(&model, id));
    assert_eq!(server.engine.status().heads.len(), 2);

    server.settle_guesses();
    let next = model.add_after(message(FOUNDER, "Better"), &mute, &[]);
    server.push(&model, &next);

    assert_eq!(server.known_before(&model, &next).as_ref(), Some(&model[&next].before));
}
