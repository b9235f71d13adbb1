//! What becomes of a stranger's event that is refused while the strangers' pool is full.

use ruma::{OwnedEventId, server_name};
use serde_json::json;
use wade_graph::{RoomVersion, Verified};
use wade_limits::strangers;

use super::{
    latecomers::{MALLORY, ada_joins, chatter, room},
    model::{FOUNDER, Model, draft, member, message, reissued},
    returns::under_full_state,
    server::{Server, Urgency},
};
use crate::{Arrival, Error};

fn fill_the_pool(server: &mut Server, model: &mut Model) {
    let junk = model.sign_after(message("@eve:outside", "Junk"), &model.heads(), &[]);
    // They wait for the same event, and so all but the first weigh one.
    let junk = reissued(RoomVersion::V11, &junk, "auth_events", json!([format!("${:042}A", 0)]));
    for depth in 0..strangers::PENDING.each {
        let junk = reissued(RoomVersion::V11, &junk, "depth", json!(1000 + depth));
        server.engine.receive(vec![junk], server_name!("outside"), Arrival::Pushed).ok();
    }
    server.run();
}

/// It outweighs the little that is left of the pool.
fn join_after(model: &mut Model, user: &str, parents: &[OwnedEventId]) -> Verified {
    let content = json!({ "membership": "join", "displayname": "x".repeat(3000) });
    model.sign_after(draft(user, "m.room.member", Some(user), content), parents, &[])
}

/// Any of the last of these is costly to merge with the first.
fn a_long_history(model: &mut Model) -> Vec<OwnedEventId> {
    let mut history = Vec::new();
    for number in 0..60 {
        let user = format!("@user{number}:far");
        history.push(model.add(model.levels(FOUNDER, json!({ MALLORY: number }))));
        history.push(model.add(member(&user, &user, "join")));
    }
    history
}

#[test]
fn refused_joins_are_not_stored_and_queue_one_merge_among_them() {
    let (mut server, mut model, _) = under_full_state();
    let history = a_long_history(&mut model);
    history.iter().for_each(|id| server.push(&model, id));
    fill_the_pool(&mut server, &mut model);
    let before = server.merges_worked_out;

    server.urgency = Urgency::OneTurn;
    let joins = Vec::from_iter(history[110..].iter().enumerate().map(|(number, late)| {
        let parents = [history[0].clone(), late.clone()];
        join_after(&mut model, &format!("@eve:s{number}.outside"), &parents)
    }));
    for join in &joins {
        let outcome = server.offer(join.clone(), Arrival::Pushed);
        assert!(matches!(outcome, Err(Error::Busy)));
    }
    server.urgency = Urgency::UntilIdle;
    server.run();

    assert_eq!(server.merges_worked_out - before, 1);
    assert!(joins.iter().all(|join| server.view().find(join.id()).unwrap().is_none()));
    server.offer(joins[0].clone(), Arrival::Pushed).unwrap();
}

#[test]
fn a_join_from_beside_ours_that_was_refused_is_added_to_the_graph_at_its_next_try() {
    let mut model = room();
    let fork = a_long_history(&mut model).remove(0);
    let long = model.add(message(FOUNDER, "Over here"));
    let parents = [long, model.add_after(message(FOUNDER, "Over there"), &[fork], &[])];
    let join = join_after(&mut model, "@nina:new", &parents);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    parents.iter().for_each(|id| server.push(&model, id));
    server.resync(&model);
    fill_the_pool(&mut server, &mut model);

    assert!(server.offer(join.clone(), Arrival::Pushed).is_err());
    server.offer(join.clone(), Arrival::Pushed).unwrap();

    assert!(server.view().is_in_graph(join.hash()).unwrap());
}
