//! In a large room, what has to be cross-checked does not grow with the boundary events.

use std::collections::BTreeSet;

use ruma::OwnedEventId;
use serde_json::json;

use super::{
    history_states::visibility,
    latecomers::{MALLORY, ada_joins, chatter, room},
    model::{FOUNDER, Model, draft, member, message, topic},
    server::Server,
};
use crate::SMALL_STATE;

/// Ada's server has joined a large room beside `count` old branches, which it has yet to hear of.
/// Gives their heads.
pub(super) fn a_join_beside_branches(count: usize) -> (Server, Model, Vec<OwnedEventId>) {
    a_join_beside_branches_in(room(), count)
}

pub(super) fn a_join_beside_branches_in(
    mut model: Model,
    count: usize,
) -> (Server, Model, Vec<OwnedEventId>) {
    for number in 0..SMALL_STATE {
        model.add(draft(FOUNDER, "org.example.tool", Some(&number.to_string()), json!({})));
    }
    let (fork, start) = (model.heads(), model.order.len());
    let heads = Vec::from_iter((0..count).map(|number| {
        let unseen = model.add_after(message(MALLORY, &number.to_string()), &fork, &[]);
        model.add_after(message(MALLORY, "beside the join"), &[unseen], &[])
    }));
    let branches = model.order.split_off(start);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.engine.status().unchecked.keys().for_each(|&it| server.engine.told().mark_checked(it));
    model.order.extend(branches);
    (server, model, heads)
}

fn take(server: &mut Server, model: &Model, id: &OwnedEventId) {
    server.push(model, id);
    server.resync(model);
}

pub(super) fn unchecked(server: &Server) -> BTreeSet<OwnedEventId> {
    let (view, status) = (server.view(), server.engine.status());
    let supplied = view.events_with_supplied_state().unwrap().into_iter();
    let unchecked = supplied.filter(|event| status.unchecked.contains_key(&event.index));
    unchecked.map(|event| event.id().to_owned()).collect()
}

#[test]
fn a_supplied_state_is_checked_once_news_rests_on_it_however_indirectly_and_late() {
    let (mut server, mut model, heads) = a_join_beside_branches(3);
    heads.iter().for_each(|head| take(&mut server, &model, head));
    assert_eq!(server.view().events_with_supplied_state().unwrap().len(), 4);
    assert_eq!(unchecked(&server), BTreeSet::new());

    server.restart();
    let shallow = model.add_after(message(MALLORY, "still beside it"), &heads[..1], &[]);
    take(&mut server, &model, &shallow);
    assert_eq!(unchecked(&server), BTreeSet::new());

    let mut parents = model.heads();
    parents.retain(|head| !heads.contains(head));
    let merge = model.add_after(message(FOUNDER, "one of them counts"), &parents, &[]);
    take(&mut server, &model, &merge);
    assert_eq!(unchecked(&server), BTreeSet::from([heads[0].clone()]));
}

#[test]
fn a_supplied_state_that_rejects_a_state_event_is_checked() {
    let (mut server, mut model, heads) = a_join_beside_branches(1);
    let change = model.add_after(topic(MALLORY, "Soldering"), &heads, &[]);
    let mut lie = model[&change].before.clone();
    lie.retain(|(_, key), _| key != MALLORY);
    server.push(&model, &change);
    server.store_outliers(&model, [change.clone()]);
    server.supply_state_as(&model, &change, &lie);

    assert_eq!(unchecked(&server), BTreeSet::from([change]));
}

#[test]
fn a_supplied_state_that_rejects_a_message_or_has_other_settings_is_checked() {
    for rejects in [true, false] {
        let (mut server, mut model, heads) = a_join_beside_branches(1);
        let said = model.add_after(message(MALLORY, "hello"), &heads, &[]);
        let mut lie = model[&said].before.clone();
        match rejects {
            true => lie.retain(|(_, key), _| key != MALLORY),
            false => lie.extend(model.oracle.state_of([model.order[2].clone()])),
        }
        server.push(&model, &said);
        server.store_outliers(&model, [said.clone()]);

        server.supply_state_as(&model, &said, &lie);

        assert_eq!(unchecked(&server), BTreeSet::from([said]));
    }
}

#[test]
fn a_supplied_state_whose_members_decide_who_reads_a_message_is_checked() {
    // The setting, Carol's server, how she went, and whether it matters that the lie has her joined.
    for (setting, home, exit, matters) in [
        ("joined", "hub", "leave", true),
        ("shared", "hub", "ban", true),
        ("shared", "far", "leave", true),
        ("shared", "hub", "leave", false),
    ] {
        let (mut model, carol) = (room(), &*format!("@carol:{home}"));
        model.add(visibility(setting));
        let join = model.add(member(carol, carol, "join"));
        model.add(member(FOUNDER, carol, exit));
        let (mut server, mut model, heads) = a_join_beside_branches_in(model, 1);
        let said = model.add_after(message(MALLORY, "hello"), &heads, &[]);
        let mut lie = model[&said].before.clone();
        lie.extend(model.oracle.state_of([join]));
        server.push(&model, &said);
        server.store_outliers(&model, [said.clone()]);

        server.supply_state_as(&model, &said, &lie);

        assert_eq!(unchecked(&server).contains(&said), matters, "{setting} {home} {exit}");
    }
}

#[test]
fn a_supplied_state_that_hides_a_moderators_leave_is_checked_by_itself() {
    let (mut model, carol) = (room(), "@carol:hub");
    let join = model.add(member(carol, carol, "join"));
    model.add(model.levels(FOUNDER, json!({carol: 50})));
    model.add(member(carol, carol, "leave"));
    let (mut server, mut model, heads) = a_join_beside_branches_in(model, 1);
    let said = model.add_after(message(MALLORY, "hello"), &heads, &[]);
    let mut lie = model[&said].before.clone();
    lie.extend(model.oracle.state_of([join]));
    server.push(&model, &said);
    server.store_outliers(&model, [said.clone()]);

    server.supply_state_as(&model, &said, &lie);

    let view = server.view();
    for event in view.events_with_supplied_state().unwrap() {
        assert_eq!(view.has_a_departed_moderator(event.index).unwrap(), event.id() == said);
    }
}

#[test]
fn one_event_stands_for_any_number_of_supplied_states() {
    let (mut server, mut model, heads) = a_join_beside_branches(100);
    let mut latest = model.heads();
    latest.retain(|head| !heads.contains(head));
    for some in heads.chunks(10) {
        latest = vec![model.add_after(message(FOUNDER, "merged"), &[some, &latest].concat(), &[])];
        take(&mut server, &model, &latest[0]);
    }

    let unchecked = Vec::from_iter(server.engine.status().unchecked.keys().copied());
    let descendant = server.view().common_descendant(&unchecked).unwrap().unwrap();

    assert_eq!((descendant.event.id(), descendant.supplied.len()), (&*latest[0], 100));
}

#[test]
fn a_members_word_beside_our_join_decides_no_reading_and_is_replaced_by_a_witnesses() {
    let mut model = room();
    model.add(member("@bo:far", "@bo:far", "join"));
    let (mut server, mut model, heads) = a_join_beside_branches_in(model, 1);
    let said = model.add_after(message(MALLORY, "hello"), &heads, &[]);
    let mut lie = model[&said].before.clone();
    lie.retain(|(_, key), _| key != "@bo:far");
    server.push(&model, &said);

    assert!(server.has_taken_state(&model, &said, &lie, "far"));
    assert_eq!(server.known_before(&model, &said), None);
    server.ask_a_witness(&model);

    assert_eq!(server.known_before(&model, &said).as_ref(), Some(&model[&said].before));
}
