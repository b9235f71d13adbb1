//! States and verdicts that differ from those of the other servers.

use ruma::server_name;
use serde_json::json;
use wade_graph::Trust;
use wade_store::{Sqlite, Store};

use super::{is_rejected, visibility};
use crate::{
    Arrival,
    tests::{
        latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room},
        model::{FOUNDER, member, message, topic},
        returns::{leaves, returns},
        server::Server,
    },
};

#[test]
#[should_panic(expected = "known issue: with too many heads the order of arrival decides")]
fn two_servers_with_the_same_events_agree_however_many_heads_there_are() {
    let mut model = room();
    let fork = model.heads();
    let users = (0..1030).map(|n| format!("@puppet{n}:rogue"));
    let joins = users.map(|user| model.add_after(member(&user, &user, "join"), &fork, &[]));
    let joins = Vec::from_iter(joins);
    let backwards = Vec::from_iter(joins.iter().rev().cloned());

    let [one, other] = [&joins, &backwards].map(|joins| {
        let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
        let mut server = Server::founding(&store, "watcher", &model);
        let past = &model.order[..model.order.len() - joins.len()];
        past.iter().for_each(|id| server.push(&model, id));
        let joins = joins.iter().map(|id| model[id].event.clone()).collect();
        server.engine.receive(joins, server_name!("rogue"), Arrival::Pushed).unwrap();
        server.run();
        server.whole(&model, server.engine.status().state.known())
    });

    assert!(one == other, "known issue: with too many heads the order of arrival decides");
}

/// Only moderators may send, so Ada's server cannot merge the branch, and nobody else speaks.
#[test]
#[should_panic(expected = "known issue: a change on a shallow branch counts only once it is cited")]
fn a_change_on_a_branch_that_is_shallower_than_our_join_counts() {
    let mut model = room();
    let mut levels = model.levels(FOUNDER, json!({MALLORY: 50}));
    levels.content.insert("events_default".into(), ruma::int!(50).into());
    let fork = [model.add(levels)];
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let change = model.add_after(topic(MALLORY, "Knitting"), &fork, &[]);
    assert!(model.current().values().any(|id| *id == change));

    follow(&mut server, &model, model.number(&change));
    server.resync(&model);
    server.cite_on_a_witnesses_word(&mut model, &change);

    assert!(
        server.whole(&model, server.engine.status().state.known()) == model.current(),
        "known issue: a change on a shallow branch counts only once it is cited"
    );
}

/// Ada's second join cites her first, and a liar omits the founder from the state before that one.
#[test]
#[should_panic(expected = "known issue: a correction does not reach the earlier participation")]
fn a_correction_reaches_a_participation_that_ended_under_partial_state() {
    let mut model = room();
    model.add(visibility("joined"));
    chatter(&mut model);
    let heard = [model.add(message(MALLORY, "The last thing before the join"))];
    let mut server = ada_joins(&mut model);
    let first_join = model.heads().remove(0);
    let levels = model.add(model.levels(FOUNDER, json!({MALLORY: 50, ADA: 1})));
    follow(&mut server, &model, model.number(&levels));
    let leave = leaves(&mut server, &mut model, ADA);
    let beside = model.add_after(message(MALLORY, "Beside the join"), &heard, &[]);
    returns(&mut server, &mut model, &[first_join.clone(), leave, beside]);
    server.fetch_all(&model);
    while let Some(id) =
        server.engine.status().boundary_events.keys().min_by_key(|id| model.number(id))
    {
        let mut told = model[id].before.clone();
        told.retain(|(_, key), _| key != FOUNDER || *id != first_join);
        server.supply_state_as(&model, id, &told);
        server.fetch_all(&model);
    }
    assert!(is_rejected(&server, &levels), "the lie is believed at first");

    server.compare(&model, Trust::Vouched, |id| model[id].before.clone());
    server.resync(&model);

    assert!(
        !is_rejected(&server, &levels),
        "known issue: a correction does not reach the earlier participation"
    );
}
