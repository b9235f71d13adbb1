//! Taking a room over from another homeserver, which the model stands in for.

use std::{collections::BTreeMap, sync::Arc};

use ruma::{OwnedEventId, api::Direction, server_name};
use wade_graph::{Edits, RoomVersion, State, Unverified};
use wade_store::{Batch, Limits, Store, StreamPosition, rooms::Verdict};

use super::{
    cases::for_seeds,
    history_order::{everything, read},
    import::open,
    model::{FOUNDER, Model, identity, member, message, topic},
    random,
};
use crate::{Display, History, LogIndex, OutboxIndex, Placement, Reception, RoomCopy};

/// Copies the events for which `reception` gives one, and stores the other state events as outliers.
fn copy(store: &Store, model: &Model, reception: impl Fn(usize) -> Option<Reception>) -> RoomCopy {
    copy_overlooking(None, store, model, reception)
}

/// No gap is opened for the message with the number `overlooked`.
fn copy_overlooking(
    overlooked: Option<usize>,
    store: &Store,
    model: &Model,
    reception: impl Fn(usize) -> Option<Reception>,
) -> RoomCopy {
    let mut pretended = None;
    let (us, id) = (Arc::new(identity(server_name!("hub"))), model.room_id.as_ref().unwrap());
    let mut room = RoomCopy::begin(store, us, id, model.oracle.version).unwrap();
    for (number, it) in model.order.iter().map(|id| &model[id]).enumerate() {
        if reception(number).is_none()
            && it.event.state_key().is_none()
            && overlooked != Some(number)
        {
            continue;
        }
        let event = Unverified::of_stored(model.oracle.version, &it.event).unwrap();
        let verdict = if it.accepted { Verdict::Accepted } else { Verdict::Rejected };
        let (event, objection) = room.store(event, verdict).unwrap();
        assert!(objection.is_none());
        if overlooked == Some(number) {
            room.engine().pretend_row(event.index, Some(LogIndex::MIN));
            pretended = Some(event.index);
        }
        let Some(reception) = reception(number) else { continue };
        let entries = it.after.values().map(|id| room.find(id).unwrap().unwrap().entry().unwrap());
        let edits = Edits::from_iter(entries.map(|entry| (entry.slot, Some(entry))));
        let state_after = room.edit_state(State::EMPTY, edits).unwrap();
        let replaces = it.before.values().find(|id| model[*id].event.slot() == event.slot());
        let replaces = replaces.and_then(|id| room.find(id).unwrap()?.entry());
        room.append(&event, Placement { reception, state_after, replaces }).unwrap();
    }
    if let Some(event) = pretended {
        room.engine().pretend_row(event, None);
    }
    room
}

fn live(number: usize) -> Option<Reception> {
    Some(Reception::Live(Some(StreamPosition(10 * number as u64 + 10))))
}

fn finish(mut room: RoomCopy, model: &Model) {
    room.set_heads(&model.heads()).unwrap();
    room.finish(&[], &BTreeMap::new()).unwrap();
}

fn reserved_store(folder: &tempfile::TempDir) -> Store {
    let database = wade_store::Sqlite::open(&folder.path().join("wade.sqlite")).unwrap();
    Store::reserving(database, StreamPosition(1 << 20)).unwrap().within(Limits::TINY)
}

#[test]
fn a_copied_room_has_the_same_states_and_goes_on_as_if_it_had_received_its_events() {
    for_seeds(200, |case| {
        let folder = tempfile::tempdir().unwrap();
        let (store, mut model) = (reserved_store(&folder), random::room(case));
        let mut steps = case.steps(40);
        steps.by_ref().take(25).for_each(|mut rng| drop(random::grow(&mut model, &mut rng, 0)));

        finish(copy(&store, &model, live), &model);

        let mut server = open(&store, &model);
        server.assert_agrees(&model);
        for mut rng in steps {
            let id = random::grow(&mut model, &mut rng, 0);
            server.push(&model, &id);
            server.fetch_all(&model);
        }
        server.assert_agrees(&model);
    });
}

/// Ann's messages are the events from the given number on.
fn room_with_messages(count: usize) -> (Model, usize) {
    let mut model = Model::new(RoomVersion::V11, 1);
    model.add(member("@ann:north", "@ann:north", "join"));
    let first = model.order.len();
    (0..count).for_each(|number| drop(model.add(message("@ann:north", &number.to_string()))));
    (model, first)
}

#[test]
fn history_that_the_other_server_never_fetched_is_backfilled_into_its_place() {
    let folder = tempfile::tempdir().unwrap();
    let (store, (mut model, first)) = (reserved_store(&folder), room_with_messages(9));
    model.add(topic(FOUNDER, "Soldering"));
    let (missing, backfilled) = (first + 2..first + 5, first + 5..first + 7);
    let reception = |number| match backfilled.contains(&number) {
        true => Some(Reception::Backfilled),
        false => live(number).filter(|_| !missing.contains(&number)),
    };

    finish(copy(&store, &model, reception), &model);

    let mut server = open(&store, &model);
    let status = server.engine.status();
    assert!(status.to_backfill.is_empty() && status.tips.iter().next().is_none());
    assert!(server.view().gap(1).unwrap().is_none() && server.view().gap(3).unwrap().is_none());
    assert_eq!(server.view().gap(2).unwrap().unwrap().frontier, [model.order[first + 4].clone()]);
    let events: Vec<OwnedEventId> = model.order[..missing.end].to_vec();
    server.store_outliers(&model, events.clone());
    server.engine.history().backfill(2, &History { events, ..History::default() }).unwrap();
    server.run();
    assert_eq!(server.shown(Display::Quiet), model.order);
    assert!(server.view().gap(2).unwrap().is_none());
}

/// Ann says six things beside the founder's ten. The other server has her last three, the first as `first_known`.
fn assert_a_side_branch_is_backfilled(
    first_known: fn(usize) -> Option<Reception>,
    has_old_gap: bool,
) {
    let folder = tempfile::tempdir().unwrap();
    let (store, (mut model, first)) = (reserved_store(&folder), room_with_messages(5));
    let fork = model.heads();
    for (sender, count) in [(FOUNDER, 10), ("@ann:north", 6)] {
        let mut last = fork.clone();
        for number in 0..count {
            last = vec![model.add_after(message(sender, &format!("Apart {number}")), &last, &[])];
        }
    }
    let (old_gap, hole) = (first + 1..first + 3, first + 15..first + 18);
    let reception = |number| match number == hole.end {
        true => first_known(number),
        false if has_old_gap && old_gap.contains(&number) => None,
        false => live(number).filter(|_| !hole.contains(&number)),
    };

    finish(copy(&store, &model, reception), &model);

    let mut server = open(&store, &model);
    server.store_outliers(&model, model.order.clone());
    for participation in (1..=3).rev() {
        if server.view().gap(participation).unwrap().is_some() {
            let history = History { events: model.order.clone(), ..History::default() };
            server.engine.history().backfill(participation, &history).unwrap();
            server.run();
        }
    }
    let without_first_known = |mut ids: Vec<OwnedEventId>| {
        ids.retain(|id| *id != model.order[hole.end]);
        ids
    };
    assert_eq!(
        without_first_known(server.shown(Display::Quiet)),
        without_first_known(model.order.clone())
    );
    let merge = model.add(topic(FOUNDER, "Together again"));
    server.push(&model, &merge);
    assert_eq!(server.shown(Display::Live).last(), Some(&merge));
}

#[test]
fn a_hole_in_a_shallow_branch_is_backfilled_into_its_place() {
    assert_a_side_branch_is_backfilled(live, false);
}

#[test]
fn a_hole_soon_after_a_gap_is_backfilled_after_its_ancestors() {
    assert_a_side_branch_is_backfilled(live, true);
}

#[test]
fn a_hole_behind_a_soft_failed_event_is_backfilled() {
    assert_a_side_branch_is_backfilled(|_| Some(Reception::SoftFailed), false);
}

#[test]
fn a_hole_that_the_other_server_had_begun_to_fill_is_backfilled() {
    assert_a_side_branch_is_backfilled(|_| Some(Reception::Backfilled), false);
}

#[test]
fn a_hole_for_which_an_earlier_import_opened_no_gap_is_sought() {
    let folder = tempfile::tempdir().unwrap();
    let (store, (model, first)) = (reserved_store(&folder), room_with_messages(200));
    let hole = first + 190..first + 193;
    let reception = |number| live(number).filter(|_| !hole.contains(&number));
    finish(copy_overlooking(Some(hole.end - 1), &store, &model, reception), &model);

    let mut batch = Batch::default();
    batch.remove_room_field(store.rooms().unwrap()[0].number, "scanned for holes until");
    store.commit_blocking(batch).unwrap();

    let mut server = open(&store, &model);
    let timeline = server.shown(Display::Live);
    server.run();
    server.restart();
    server.fetch_all(&model);

    let history = read(&server, everything(&server), Direction::Forward);
    assert_eq!(
        Vec::from_iter(history.iter().map(|id| model.number(id))),
        Vec::from_iter(0..model.order.len())
    );
    assert_eq!(server.shown(Display::Live), timeline);
    server.assert_agrees(&model);
}

#[test]
fn a_soft_failed_redaction_that_an_earlier_import_left_void_comes_into_force() {
    let folder = tempfile::tempdir().unwrap();
    let (store, (mut model, first)) = (reserved_store(&folder), room_with_messages(3));
    let (target, last) = (model.order[first].clone(), model.order.len());
    let redaction = super::redactions::redact(&mut model, FOUNDER, &target);
    model.add(message(FOUNDER, "Later"));
    let reception =
        |number| if number == last { Some(Reception::SoftFailed) } else { live(number) };
    finish(copy(&store, &model, reception), &model);
    let applied = || {
        let mut server = open(&store, &model);
        server.run();
        let view = server.view();
        let shown = view.shown(view.find(&target).unwrap().unwrap()).unwrap();
        shown.redacted_because.map(|it| it.id().to_owned())
    };
    assert_eq!(applied(), None);

    let mut batch = Batch::default();
    batch.remove_room_field(store.rooms().unwrap()[0].number, "scanned for hidden rows until");
    store.commit_blocking(batch).unwrap();

    assert_eq!(applied(), Some(redaction));
}

#[test]
fn each_position_of_the_other_server_marks_the_place_after_its_event() {
    let folder = tempfile::tempdir().unwrap();
    let (store, (model, _)) = (reserved_store(&folder), room_with_messages(100));

    finish(copy(&store, &model, live), &model);

    let view = open(&store, &model).view();
    assert_eq!(view.mark(StreamPosition(5)).unwrap(), None);
    for (number, id) in (0..).zip(&model.order) {
        let row = view.meta(view.find(id).unwrap().unwrap().index).unwrap().log_index.unwrap();
        for position in [10 * number + 10, 10 * number + 19].map(StreamPosition) {
            assert_eq!(view.mark(position).unwrap().unwrap().log_end, row.next());
        }
    }
}

#[test]
fn a_copy_that_was_interrupted_after_a_commit_is_erased_and_begun_again() {
    let folder = tempfile::tempdir().unwrap();
    let (store, (model, _)) = (reserved_store(&folder), room_with_messages(30));
    let mut interrupted = copy(&store, &model, live);
    interrupted.commit().unwrap();
    assert!(store.rooms().unwrap().is_empty() && store.highest_room_in_use().unwrap().is_some());

    RoomCopy::erase_unfinished(&store).unwrap();
    assert_eq!(store.highest_room_in_use().unwrap(), None);
    finish(copy(&store, &model, |number| live(number + 100)), &model);
    RoomCopy::erase_unfinished(&store).unwrap();

    let server = open(&store, &model);
    server.assert_agrees(&model);
    assert_eq!(server.shown(Display::Live), model.order);
    assert_eq!(server.view().mark(StreamPosition(1000)).unwrap(), None);
}

#[test]
fn the_other_servers_verdict_stands_and_our_objection_is_reported() {
    let folder = tempfile::tempdir().unwrap();
    let (store, (mut model, _)) = (reserved_store(&folder), room_with_messages(1));
    let mut room = copy(&store, &model, live);
    let state_after = room.set_heads(&model.heads()).unwrap();
    let (allowed, forbidden) = (message("@ann:north", "Hello"), message("@eve:west", "Hello"));

    for (draft, verdict) in [(allowed, Verdict::Rejected), (forbidden, Verdict::Accepted)] {
        let id = model.add(draft);
        let event = Unverified::of_stored(RoomVersion::V11, &model[&id].event).unwrap();
        let (event, objection) = room.store(event, verdict).unwrap();
        assert_eq!(objection.is_some(), verdict == Verdict::Accepted);
        let reception = live(model.order.len()).unwrap();
        room.append(&event, Placement { reception, state_after, replaces: None }).unwrap();
    }
    finish(room, &model);

    let mut expected = model.order.clone();
    expected.remove(expected.len() - 2);
    assert_eq!(open(&store, &model).shown(Display::Live), expected);
}

#[test]
fn a_server_is_owed_only_the_undelivered_events_at_which_it_was_in_the_room() {
    let folder = tempfile::tempdir().unwrap();
    let (store, (mut model, _)) = (reserved_store(&folder), room_with_messages(0));
    let mut ours = vec![model.add(message(FOUNDER, "Before Bea"))];
    model.add(member("@bea:south", "@bea:south", "join"));
    ours.push(model.add(member(FOUNDER, "@ann:north", "ban")));
    ours.push(model.add(message(FOUNDER, "After Ann")));
    let mut room = copy(&store, &model, live);
    room.set_heads(&model.heads()).unwrap();
    let ours = Vec::from_iter(ours.iter().map(|id| room.find(id).unwrap().unwrap().index));
    let (north, south) = (server_name!("north"), server_name!("south"));

    room.finish(&ours, &[(north.to_owned(), 0), (south.to_owned(), 0)].into()).unwrap();

    let destinations = open(&store, &model).engine.status().destinations;
    let owed = |server| destinations.owed(server, OutboxIndex(0)..OutboxIndex(9));
    assert_eq!(owed(north), Some(OutboxIndex(0)..OutboxIndex(2)));
    assert_eq!(owed(south), Some(OutboxIndex(1)..OutboxIndex(9)));
}
