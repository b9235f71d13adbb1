//! The three meanings of "before our join", and the events on which they differ.

use ruma::{EventId, OwnedEventId};
use wade_store::rooms::LogIndex;

use super::{
    latecomers::{MALLORY, ada_joins, chatter, follow, room},
    model::{FOUNDER, Model, message},
    server::Server,
};
use crate::{
    Descent, Horizon,
    our_join::{
        gives_state_at_join, is_boundary_event, is_join_parent, is_since_join, is_up_to_join,
        join_descends_from, row_of_join, state_at_start_of,
    },
};

/// Whether `id` seems older than our join, may be its ancestor, and is seen to be one.
fn standing(server: &mut Server, id: &EventId) -> (bool, bool, bool) {
    let view = server.view();
    let (status, event) = (view.status(), view.find(id).unwrap().unwrap());
    let (meta, join) =
        (view.meta(event.index).unwrap(), row_of_join(status.log_end, &status.horizon));
    let seems = is_boundary_event(&status.join_boundary, status.resync.as_ref(), &event);
    let descent = join_descends_from(&view, 1, &event).unwrap();

    let writer = &mut server.engine.base;
    assert_eq!((writer.is_boundary_event(&event), writer.row_of_join()), (seems, join));
    assert_eq!(join_descends_from(&mut writer.buffer, 1, &event).unwrap(), descent);
    assert_ne!(is_up_to_join(&meta, join), is_since_join(&meta, join));
    (seems, is_up_to_join(&meta, join), descent == Descent::Yes)
}

/// A room that Ada has just joined, with an early message, and the parent of her join.
fn joined() -> (Model, Server, OwnedEventId, OwnedEventId) {
    let mut model = room();
    let early = model.add(message(FOUNDER, "early"));
    chatter(&mut model);
    let parent = model.add(message(FOUNDER, "the parent"));
    let server = ada_joins(&mut model);
    (model, server, early, parent)
}

#[test]
fn the_parent_of_our_join_is_before_it_in_every_sense_and_its_child_in_none() {
    let (mut model, mut server, _, parent) = joined();
    let child = model.add(message(FOUNDER, "the child"));
    server.push(&model, &child);
    server.resync(&model);

    assert_eq!(standing(&mut server, &parent), (true, true, true));
    assert_eq!(standing(&mut server, &child), (false, false, false));
}

#[test]
fn a_new_event_on_an_old_parent_may_be_an_ancestor_though_it_does_not_seem_old() {
    let (mut model, mut server, early, _) = joined();
    let start = model.order.len();
    let lagging = model.add_after(message(MALLORY, "from a server that lags"), &[early], &[]);
    follow(&mut server, &model, start);
    server.resync(&model);

    assert_eq!(standing(&mut server, &lagging), (false, true, false));
}

#[test]
fn a_child_of_our_join_cannot_be_its_ancestor_however_old_it_seems() {
    let (mut model, mut server, ..) = joined();
    server.resync(&model);
    model.clock = 0;
    let backdated = model.add_at_depth(message(MALLORY, "backdated"), 3);
    server.push(&model, &backdated);

    assert_eq!(standing(&mut server, &backdated), (true, false, false));
}

#[test]
fn the_state_at_our_join_comes_from_its_parent_and_not_from_what_lies_behind_that() {
    let (model, mut server, early, parent) = joined();
    let is_parent = |server: &Server| {
        is_join_parent(server.view().status().resync.as_ref(), &model[&parent].event)
    };
    assert!(is_parent(&server));
    assert!(state_at_start_of(&server.view(), 1).unwrap().unwrap().is_partial());
    server.resync(&model);
    server.store_outliers(&model, model.order.clone());
    server.run();

    let view = server.view();
    let gives = |id| gives_state_at_join(&view, 1, view.find(id).unwrap().unwrap().index).unwrap();
    assert_eq!((gives(&parent), gives(&early)), (Descent::Yes, Descent::No));
    assert_eq!(join_descends_from(&view, 1, &model[&early].event).unwrap(), Descent::Yes);
    assert!(!is_parent(&server));
    assert!(!state_at_start_of(&view, 1).unwrap().unwrap().is_partial());
    assert!(state_at_start_of(&view, 2).unwrap().is_none());
}

#[test]
fn what_has_expired_is_as_good_as_older_than_our_join() {
    let join = LogIndex::start_of(2);
    let (kept, end) = (LogIndex(join.0 + 5), LogIndex(join.0 + 9));
    let horizon = |kept_from| Horizon { kept_from, ..Horizon::default() };

    assert_eq!(row_of_join(end, &horizon(LogIndex::start_of(1))), join);
    assert_eq!(row_of_join(end, &horizon(kept)), kept);
}
