//! A boundary event whose state no peer supplies, as with Synapse for an event that it has rejected.

use ruma::OwnedEventId;

use super::{
    latecomers::{MALLORY, ada_joins, chatter, follow, room},
    model::{FOUNDER, Model, member, message, topic},
    server::Server,
};
use crate::Display;

const ADA: &str = "@ada:newcomer";

/// Ada's server has just joined, and has yet to hear of the boundary event.
fn a_join_beside_a_boundary_event(model: &mut Model) -> (Server, OwnedEventId) {
    let beside = model.add(message(MALLORY, "beside the join"));
    let boundary_event = model.add_after(topic(MALLORY, "old"), &[beside], &[]);
    let branch = model.order.split_off(model.order.len() - 2);
    chatter(model);
    let server = ada_joins(model);
    model.order.extend(branch);
    (server, boundary_event)
}

#[test]
fn a_room_that_has_built_on_it_goes_on_from_the_state_at_its_child() {
    let mut model = room();
    let (mut server, boundary_event) = a_join_beside_a_boundary_event(&mut model);
    server.resync(&model);
    let start = model.order.len();
    chatter(&mut model);
    follow(&mut server, &model, start);

    server.resync_without(&model, &boundary_event);

    assert!(server.shown(Display::Live).ends_with(&model.order[start..]));
    server.supply_state(&model, &boundary_event);
    server.assert_agrees(&model);
}

#[test]
fn our_users_message_stays_though_the_resident_built_on_it_and_nobody_supplies_any_state_since() {
    let mut model = room();
    let (mut server, boundary_event) = a_join_beside_a_boundary_event(&mut model);
    let start = model.order.len();
    (0..4).for_each(|_| chatter(&mut model));
    follow(&mut server, &model, start);
    let vouching = model.order.last().unwrap().clone();
    let hello = server.send(&mut model, message(ADA, "hello")).unwrap();
    assert!(model[&hello].event.prev_events().contains(&vouching));

    server.supply_state(&model, &server.engine.status().resync.unwrap().join_parents[0]);
    server.engine.set_aside(&boundary_event).unwrap();
    server.run();

    assert!(!server.engine.status().state.is_partial());
    assert!(server.shown(Display::Live).contains(&hello));
    let again = server.send(&mut model, message(ADA, "still here")).unwrap();
    assert!(model[&again].event.prev_events().contains(&hello));

    model.add(message(FOUNDER, "I am back"));
    follow(&mut server, &model, start);
    server.resync(&model);
    server.assert_agrees(&model);
}

#[test]
fn the_child_of_a_boundary_event_whose_state_nobody_tells_is_a_head_and_both_go_whole_once_an_older_state_is_told()
 {
    let mut model = room();
    let boundary_event = model.add(message(MALLORY, "lost with a disk"));
    let branch = model.order.split_off(model.order.len() - 1);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    model.order.extend(branch);
    let child = model.add(message(MALLORY, "lost with it"));

    server.push(&model, &boundary_event);
    server.push(&model, &child);

    assert!(server.engine.status().boundary_events.contains_key(&boundary_event));
    server.despair_of_states();
    assert!(server.view().head_ids(10).unwrap().contains(&child));
    assert!(server.engine.status().is_interim());
    assert!(server.serves("hub", &boundary_event), "it is seen to follow the founder's join");
    server.resync_without(&model, &boundary_event);
    assert!(server.serves("hub", &boundary_event) && server.serves("hub", &child));
}

#[test]
fn a_kick_that_was_set_aside_with_it_and_comes_back_is_not_for_a_second_sync() {
    let mut model = room();
    let (mut server, boundary_event) = a_join_beside_a_boundary_event(&mut model);
    let start = model.order.len();
    let kick = model.add(member(FOUNDER, ADA, "leave"));
    follow(&mut server, &model, start);
    let index = server.view().find(&kick).unwrap().unwrap().index;
    assert!(server.view().live_entry(index).unwrap().is_some());
    server.supply_state(&model, &server.engine.status().resync.unwrap().join_parents[0]);
    server.engine.set_aside(&boundary_event).unwrap();
    server.run();

    server.resync(&model);

    assert!(server.view().log_entry(index).unwrap().is_some());
    assert!(server.view().live_entry(index).unwrap().is_none());
}

#[test]
fn the_state_before_it_is_worked_out_from_a_short_history() {
    let mut model = room();
    let (mut server, boundary_event) = a_join_beside_a_boundary_event(&mut model);
    server.resync(&model);
    let start = model.order.len();
    chatter(&mut model);
    follow(&mut server, &model, start);
    assert!(server.engine.status().boundary_events.contains_key(&boundary_event));

    while let lacking @ [_, ..] = &server.engine.told().history_to_fetch().unwrap().unwrap()[..] {
        server.store_outliers(&model, lacking.to_vec());
    }
    server.engine.told().derive_supplied_states().unwrap();
    server.run();

    assert!(server.engine.status().unchecked.is_empty());
    server.assert_agrees(&model);
}
