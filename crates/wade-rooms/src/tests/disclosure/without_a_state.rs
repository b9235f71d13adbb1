//! Which servers are given a message whose parent is lost.

use ruma::{OwnedEventId, server_name};
use serde_json::json;

use super::is_given;
use crate::{
    Arrival::Pushed,
    tests::{
        latecomers::{MALLORY, ada_joins, room},
        model::{FOUNDER, Model, draft, member, message, topic},
        server::Server,
    },
};

#[test]
fn a_message_without_a_state_goes_whole_to_a_server_that_has_stayed_though_its_members_have_changed()
 {
    let mut model = room();
    let visibility = json!({"history_visibility": "joined"});
    model.add(draft(FOUNDER, "m.room.history_visibility", Some(""), visibility));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (first, second) = ("@bob:far", "@cleo:far");
    let heads = model.heads();
    let [_lost, before] = ["Lost", "Saved"].map(|it| model.add(message(MALLORY, it)));
    let join = model.add_after(member(first, first, "join"), &heads, &[]);
    let lost = model.add_after(message(MALLORY, "Lost"), std::slice::from_ref(&join), &[]);
    let meanwhile = model.add_after(message(MALLORY, "Saved"), &[lost.clone(), join.clone()], &[]);
    let unproven = model.add_after(message(MALLORY, "Saved"), &[lost], &[]);
    let mut last = join;
    for draft in [message(FOUNDER, "One"), message(FOUNDER, "Two"), member(second, second, "join")]
    {
        last = model.add_after(draft, &[last], &[]);
    }
    last = model.add_after(member(FOUNDER, first, "ban"), &[last], &[]);

    [&last, &before, &meanwhile, &unproven].iter().for_each(|id| server.push(&model, id));
    let is_lost = |id: &OwnedEventId| model[id].event.content().get().contains("Lost");
    while let Some(id) = server.engine.status().missing.keys().find(|id| !is_lost(id)) {
        server.push(&model, id);
    }
    assert!(!server.serves("far", &before));
    server.despair_of_states();

    assert!(server.serves("far", &meanwhile));
    assert!(!is_given(&server, "far", &unproven), "it would keep a redacted copy");
    assert!(!server.serves("far", &before));
}

#[test]
fn a_postdated_leave_opens_nothing_that_was_said_while_its_server_was_out() {
    let mut model = room();
    let visibility = json!({"history_visibility": "joined"});
    model.add(draft(FOUNDER, "m.room.history_visibility", Some(""), visibility));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let hears = |server: &mut Server, model: &mut Model, id: &OwnedEventId| {
        server.engine.receive(vec![model[id].event.clone()], server_name!("far"), Pushed).unwrap();
        server.engine.advance_while(|| true).unwrap();
        server.run();
    };
    let (first, second) = ("@bob:far", "@cleo:far");
    let join = model.add(member(first, first, "join"));
    hears(&mut server, &mut model, &join);
    model.clock += 100_000;
    let leave = model.add_at_depth(member(first, first, "leave"), 1_000_000);
    model.clock -= 100_000;
    hears(&mut server, &mut model, &leave);
    let lost = model.add_after(message(MALLORY, "Lost"), &[join], &[]);
    let secret = model.add_after(message(MALLORY, "Secret"), &[lost], &[]);
    server.push(&model, &secret);
    assert!(!server.serves("far", &secret));
    server.despair_of_states();
    assert!(!server.serves("far", &secret));

    let back = model.add_after(member(second, second, "join"), &[leave], &[]);
    hears(&mut server, &mut model, &back);

    assert!(server.view().is_open_to(server_name!("far")).unwrap());
    assert!(!server.serves("far", &secret));
}

/// The merge has Mallory's branch only through that message, so a server without it resolves another state.
#[test]
#[should_panic(expected = "known issue: a member never gets an event that our heads cite")]
fn a_member_whose_join_has_crossed_a_message_without_a_state_gets_at_least_a_stripped_copy() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (fork, start) = (model.heads(), model.order.len());
    let join = model.add(member("@bob:far", "@bob:far", "join"));
    let topic = model.add_after(topic(MALLORY, "Lathes"), &fork, &[]);
    let lost = model.add_after(message(MALLORY, "Lost"), &fork, &[]);
    let crossing = model.add_after(message(MALLORY, "Saved"), &[lost.clone(), topic], &[]);
    let merge = model.add_after(message(FOUNDER, "Both"), &[crossing.clone(), join], &[]);
    model.order[start..].iter().filter(|id| **id != lost).for_each(|id| server.push(&model, id));

    server.despair_of_states();

    assert!(is_given(&server, "far", &merge));
    assert!(
        is_given(&server, "far", &crossing),
        "known issue: a member never gets an event that our heads cite"
    );
}
