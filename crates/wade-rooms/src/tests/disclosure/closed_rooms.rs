//! Which messages of a room that is not open its members are given under partial state.

use ruma::{owned_server_name, server_name};
use serde_json::json;

use super::{LATE, ada_says, is_given, joined_partially, partial_room};
use crate::{
    Arrival::Pushed,
    View,
    ancestry::StoredEvents,
    tests::{
        latecomers::{ADA, follow, room},
        model::{FOUNDER, draft, member, message, topic},
        server::Server,
    },
};

#[test]
fn a_server_that_joins_later_is_not_given_what_we_said_under_partial_state() {
    for is_listed_by_a_witness in [false, true] {
        let (mut model, mut server) = partial_room();
        let secret = ada_says(&mut model, &mut server);
        let join = model.add(member(LATE, LATE, "join"));
        if is_listed_by_a_witness {
            let list = [owned_server_name!("later")];
            server.engine.outbox().add_listed_servers(server_name!("hub"), &list).unwrap();
        }
        server.push(&model, &join);
        server.run();
        server.restart();

        assert!(server.serves("rogue", &secret));
        assert!(!is_given(&server, "later", &secret));
        server.resync(&model);
        assert!(is_given(&server, "later", &secret) && !server.serves("later", &secret));
    }
}

#[test]
fn a_member_of_a_closed_room_gets_the_ancestors_of_our_message_however_far_back_and_nothing_beside()
{
    let mut model = room();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    model.add(member(FOUNDER, ADA, "invite"));
    let (mut model, mut server) = joined_partially(model);
    let (start, fork) = (model.order.len(), model.heads());
    for _ in 0..<&View>::MOST_READ + 10 {
        model.add(message(FOUNDER, "On"));
    }
    for ids in model.order[start..].chunks(50) {
        let events = ids.iter().map(|id| model[id].event.clone()).collect();
        server.engine.receive(events, server_name!("hub"), Pushed).unwrap();
        server.push(&model, &ids[0]);
    }
    let first = model.order[start].clone();
    assert!(!is_given(&server, "rogue", &first));

    ada_says(&mut model, &mut server);
    let beside = model.add_after(message(FOUNDER, "Beside"), &fork, &[]);
    server.push(&model, &beside);

    // One request reads only so much, and the next goes on from there.
    assert!((0..2).any(|_| is_given(&server, "rogue", &first)));
    assert!(server.serves("rogue", &first) && !is_given(&server, "rogue", &beside));
}

#[test]
fn no_page_of_history_passes_over_a_message_that_only_full_state_can_decide_on() {
    let mut model = room();
    model.add(draft(
        FOUNDER,
        "m.room.history_visibility",
        Some(""),
        json!({"history_visibility": "joined"}),
    ));
    let (mut model, mut server) = joined_partially(model);
    let (start, said) = (model.order.len(), model.add(message(FOUNDER, "For an omitted member")));
    follow(&mut server, &model, start);
    let must_ask_again = |server: &Server| {
        let view = server.view();
        view.is_withheld_for_now(server_name!("rogue"), &view.find(&said).unwrap().unwrap())
            .unwrap()
    };
    assert!(!is_given(&server, "rogue", &said) && must_ask_again(&server));

    server.resync(&model);

    assert!(server.serves("rogue", &said) && !must_ask_again(&server));
}

#[test]
fn under_partial_state_a_member_is_given_all_of_an_event_or_nothing() {
    let (mut model, mut server) = partial_room();
    let [said, set] = [message(FOUNDER, "For all members"), topic(FOUNDER, "Knitting")]
        .map(|draft| model.add(draft));
    server.push(&model, &said);
    server.push(&model, &set);

    assert!(!is_given(&server, "rogue", &said));
    assert!(server.serves("rogue", &set));
    server.resync(&model);
    assert!(server.serves("rogue", &said));
}

#[test]
fn a_provisional_state_passes_on_a_message_of_a_closed_room_only_once_our_user_has_answered_it() {
    let mut model = room();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    model.add(member(FOUNDER, ADA, "invite"));
    let (mut model, mut server) = joined_partially(model);
    let (start, hello) = (model.order.len(), model.add(message(FOUNDER, "Hello")));
    follow(&mut server, &model, start);
    assert!(!is_given(&server, "rogue", &hello));

    ada_says(&mut model, &mut server);
    let later = model.add(message(FOUNDER, "Later"));
    server.push(&model, &later);

    assert!(server.serves("rogue", &hello) && !is_given(&server, "rogue", &later));
}

/// Synapse tells no state to a server that has left, so ours stays partial. The resident may be dead.
#[test]
fn a_member_of_a_closed_room_is_given_what_our_user_said_before_leaving_under_partial_state() {
    let (mut model, mut server) = partial_room();
    let said = ada_says(&mut model, &mut server);

    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();

    assert!(server.serves("hub", &said));
    assert!(server.serves("rogue", &said));
}

#[test]
fn a_server_that_joins_a_private_room_under_partial_state_is_owed_what_we_said_while_it_was_in() {
    let mut model = room();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    let joined = json!({"history_visibility": "joined"});
    model.add(draft(FOUNDER, "m.room.history_visibility", Some(""), joined));
    model.add(member(FOUNDER, ADA, "invite"));
    let (mut model, mut server) = joined_partially(model);
    let mut said = Vec::new();
    for membership in ["invite", "join", "leave", "invite", "join"] {
        let start = model.order.len();
        model.add(member(if membership == "join" { LATE } else { FOUNDER }, LATE, membership));
        follow(&mut server, &model, start);
        let place = server.engine.status().outbox_end;
        let id = server.send(&mut model, message(ADA, "A secret")).unwrap();
        said.push((id, place..server.engine.status().outbox_end, membership == "join"));
    }
    assert!(server.engine.status().destinations.ever_entitled().all(|it| it != "later"));
    server.restart();

    server.resync(&model);
    server.restart();

    let destinations = server.engine.status().destinations.clone();
    for (id, place, was_in) in said {
        let is_owed = destinations.owed(server_name!("later"), place.clone()).is_some();
        assert_eq!([is_owed, server.serves("later", &id)], [was_in; 2], "{place:?}");
    }
}

#[test]
fn a_server_that_joins_and_leaves_within_our_resync_is_owed_what_we_said_during_its_stay() {
    let mut model = room();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    model.add(member(FOUNDER, ADA, "invite"));
    let (mut model, mut server) = joined_partially(model);
    let mut said = Vec::new();
    for (sender, membership) in [(FOUNDER, "invite"), (LATE, "join"), (LATE, "leave")] {
        let change = model.add(member(sender, LATE, membership));
        server.push(&model, &change);
        server.fetch_all(&model);
        said.push(server.send(&mut model, message(ADA, membership)).unwrap());
    }

    server.resync(&model);
    server.restart();

    let (view, later) = (server.view(), server_name!("later"));
    let (status, mut owed) = (view.status(), Vec::new());
    let mut from = status.outbox_floor;
    while let Some(stretch) = status.destinations.owed(later, from..status.outbox_end) {
        from = stretch.end;
        owed.extend(view.outbox(stretch).unwrap().iter().map(|event| event.id().to_owned()));
    }
    assert_eq!(owed, said[1..2]);
    assert!(super::is_sent(&server, "later", &said[1])[0]);
}
