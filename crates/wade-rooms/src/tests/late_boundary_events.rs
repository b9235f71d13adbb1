//! Boundary events that turn up after the state at the join is known, while witnesses are slow about
//! others.

use ruma::{OwnedEventId, server_name};
use serde_json::json;
use wade_graph::RoomVersion;

use super::{
    latecomers::{MALLORY, ada_joins, chatter, follow, room, scroll_back},
    model::{FOUNDER, Model, member, message, reissued, topic},
    server::Server,
    stale_states::{BO, Scene},
};
use crate::Display;

/// Ada's server has just joined, and has yet to hear of the boundary events.
fn a_join_beside_boundary_events(model: &mut Model, count: usize) -> (Server, Vec<OwnedEventId>) {
    let (last, start) = (model.add(message(FOUNDER, "the last in common")), model.order.len());
    let boundary_events = Vec::from_iter((0..count).map(|n| {
        let beside = message(MALLORY, &format!("beside {n}"));
        let beside = model.add_after(beside, std::slice::from_ref(&last), &[]);
        model.add_after(topic(MALLORY, &format!("old {n}")), &[beside], &[])
    }));
    let branches = model.order.split_off(start);
    chatter(model);
    let server = ada_joins(model);
    model.order.extend(branches);
    (server, boundary_events)
}

/// Pushes `boundary_event`, and supplies the state at every other.
fn supply_all_but(server: &mut Server, model: &Model, boundary_event: &OwnedEventId) {
    server.push(model, boundary_event);
    server.fetch_all(model);
    let open = server.view().status().boundary_events.clone();
    open.keys()
        .filter(|&other| other != boundary_event)
        .for_each(|other| server.supply_state(model, other));
}

#[test]
fn users_read_on_behind_a_new_boundary_event_while_a_witness_is_silent_about_an_earlier_one() {
    let mut model = room();
    let (mut server, boundary_events) = a_join_beside_boundary_events(&mut model, 2);
    supply_all_but(&mut server, &model, &boundary_events[0]);

    let start = model.order.len();
    chatter(&mut model);
    follow(&mut server, &model, start);
    server.wait_a_moment();

    assert!(server.shown(Display::Live).ends_with(&model.order[start..]));
    server.supply_state(&model, &boundary_events[0]);
    let state = server.whole(&model, server.view().status().state.known());
    assert!(!state.values().any(|id| *id == boundary_events[1]), "nobody has spoken for it");
    server.resync(&model);
    server.assert_agrees(&model);
}

#[test]
fn a_stream_of_new_boundary_events_does_not_keep_the_room_partial() {
    let mut model = room();
    let (mut server, boundary_events) = a_join_beside_boundary_events(&mut model, 4);

    boundary_events
        .iter()
        .for_each(|boundary_event| supply_all_but(&mut server, &model, boundary_event));

    assert!(!server.view().status().state.is_partial());
    let start = model.order.len();
    chatter(&mut model);
    follow(&mut server, &model, start);
    server.resync(&model);
    server.assert_agrees(&model);
}

#[test]
fn an_assumed_state_is_still_asked_for_after_a_peer_has_offered_its_event_again() {
    let mut model = room();
    let (mut server, boundary_events) = a_join_beside_boundary_events(&mut model, 1);
    let event = &boundary_events[0];
    server.push(&model, event);
    server.fetch_all(&model);

    server.engine.receive_tips(vec![model[event].event.clone()], server_name!("rogue")).unwrap();
    server.run();

    assert!(server.engine.status().boundary_events.contains_key(event));
}

/// Its sender's clock is ahead, so it does not seem older than our join.
#[test]
fn an_ancestor_of_our_join_that_came_under_partial_state_is_not_hidden_for_its_senders_later_exit()
{
    let (mut model, bo) = (room(), "@bo:fast");
    model.add(member(bo, bo, "join"));
    model.clock += 1_000_000;
    let said = model.add(message(bo, "Goodbye"));
    model.clock -= 1_000_000;
    model.add(member(bo, bo, "leave"));
    model.add(member(FOUNDER, bo, "invite"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.push(&model, &said);
    server.fetch_all(&model);
    scroll_back(&mut server, &model);
    assert!(server.shown(Display::Quiet).contains(&said));

    server.resync(&model);

    assert!(server.shown(Display::Quiet).contains(&said));
}

#[test]
fn a_lagging_servers_branch_below_our_join_is_walked_once_however_many_events_cite_it() {
    let mut model = room();
    let mut tip = model.add(message(FOUNDER, "the last in common"));
    for _ in 0..100 {
        model.add(message(FOUNDER, "ahead"));
    }
    let mut server = ada_joins(&mut model);
    let join = model.heads();
    for _ in 0..50 {
        tip = model.add_after(message(MALLORY, "lagging"), &[tip], &[]);
        server.push(&model, &tip);
        server.fetch_all(&model);
    }
    let parents = [join, vec![tip]].concat();
    let citers = ["one", "two"].map(|text| model.add_after(message(FOUNDER, text), &parents, &[]));
    citers.iter().for_each(|id| server.push(&model, id));
    server.resync(&model);

    let citer = server.view().find(&citers[1]).unwrap().unwrap();
    assert_eq!(server.engine.heads().count_predecessors(&citer).unwrap(), parents.len());
    server.assert_agrees(&model);
    server.restart();
    assert!(
        server.engine.heads().count_predecessors(&citer).unwrap() > 50,
        "the branch is below the join"
    );
}

/// Its server had yet to hear of our join, and so did not push it.
#[test]
fn a_message_that_crosses_our_join_reaches_a_sync_though_its_servers_clock_is_slow() {
    use super::latecomers::{MALLORY, ada_joins, chatter, room};
    let mut model = room();
    let (fork, then) = (model.heads(), model.clock);
    model.clock += 70_000;
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    model.clock = then;
    let first = model.add_after(message(MALLORY, "Hello"), &fork, &[]);
    let second = model.add(message(MALLORY, "Anybody there?"));

    server.push(&model, &second);
    server.resync(&model);

    assert!(server.shown(Display::Live).ends_with(&[first, second]));
}

/// At the greatest depth, a clock that was ahead at our join makes honest events seem this old.
#[test]
fn an_event_that_seemed_older_than_our_join_counts_once_its_late_parent_shows_otherwise() {
    for topics in [&["Lathes"][..], &["Lathes", "Mills", "Drills"]] {
        let mut scene = Scene::new(RoomVersion::V11);
        let Scene { server, model } = &mut scene;
        let parent = model.add(message(BO, "Slow"));
        let mut last = parent.clone();
        for (nth, text) in topics.iter().enumerate() {
            let change = model.sign_after(topic(BO, text), &[last], &[]);
            last = model.adopt(reissued(RoomVersion::V11, &change, "depth", json!(3)));
            server.push(model, &last);
            if nth == 0 {
                server.supply_state(model, &last);
            }
        }

        server.push(model, &parent);

        assert!(scene.state().values().any(|id| *id == last));
    }
}
