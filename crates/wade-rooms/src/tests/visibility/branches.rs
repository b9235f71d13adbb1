//! A message keeps the history visibility of its own branch.

use ruma::OwnedEventId;

use super::{an_opening_beside_secrets, seen_by_ada};
use crate::{
    Display, History,
    full_state::full,
    tests::{
        latecomers::{ADA, ada_joins, chatter, room, scroll_back},
        model::{FOUNDER, Model, member, message},
        server::Server,
    },
};

#[test]
fn a_branch_beside_a_change_of_visibility_keeps_its_own() {
    let mut model = room();
    let (secrets, open) = an_opening_beside_secrets(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    assert!(scroll_back(&mut server, &model).is_empty());

    let seen = seen_by_ada(&server);
    assert!(seen.contains(&open) && !secrets.iter().any(|secret| seen.contains(secret)));
}

#[test]
fn a_branch_keeps_its_own_visibility_in_a_page_that_ends_before_the_change_is_reached() {
    let mut model = room();
    let ([_, secret], open) = an_opening_beside_secrets(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let events = vec![open.clone(), secret.clone()];
    server.store_outliers(&model, events.clone());

    let mut history = History { events, ..History::default() };
    while let Some((id, _)) = server.engine.history().backfill(1, &history).unwrap().needs_state {
        let state = server.make_state(&model, &model[&id].before);
        history.states.insert(id, Some(full(state)));
    }
    server.run();

    let seen = seen_by_ada(&server);
    assert!(server.shown(Display::Quiet).contains(&secret));
    assert!(seen.contains(&open) && !seen.contains(&secret));
}

#[test]
fn an_opening_on_another_branch_gives_a_later_server_no_secret_with_or_without_its_state() {
    let mut model = room();
    let ([_, secret], open) = an_opening_beside_secrets(&mut model);
    model.add(member("@bo:far", "@bo:far", "join"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    server.store_outliers(&model, [open.clone(), secret.clone()]);

    assert!(!server.serves("far", &secret));
    scroll_back(&mut server, &model);
    assert!(server.serves("far", &open) && server.serves("rogue", &secret));
    assert!(!server.serves("far", &secret));
}

/// Ada's server gets a secret under partial state. She leaves and joins again. Gives the secret, and a reply to it
/// that she may read.
fn a_return_after_partial_state(model: &mut Model) -> (Server, OwnedEventId, OwnedEventId) {
    let ([_, secret], _) = an_opening_beside_secrets(model);
    let mut server = ada_joins(model);
    let reply = model.add_after(
        message(FOUNDER, "as I said"),
        &[model.heads(), vec![secret.clone()]].concat(),
        &[],
    );
    server.push(model, &reply);
    server.fetch_all(model);
    assert!(server.shown(Display::Quiet).contains(&secret));
    server.send(model, member(ADA, ADA, "leave")).unwrap();
    chatter(model);
    let join = model.add(member(ADA, ADA, "join"));
    server.join(model, &join);
    (server, secret, reply)
}

#[test]
fn a_branch_keeps_its_own_visibility_in_a_participation_that_ended_before_its_state_was_known() {
    let mut model = room();
    let (mut server, secret, reply) = a_return_after_partial_state(&mut model);

    server.resync(&model);

    server.assert_agrees(&model);
    let seen = seen_by_ada(&server);
    assert!(seen.contains(&reply) && !seen.contains(&secret));
}

#[test]
fn a_branch_keeps_its_own_visibility_if_its_parent_came_later_in_an_unfinished_participation() {
    let mut model = room();
    let ([_, secret], _) = an_opening_beside_secrets(&mut model);
    let mut server = ada_joins(&mut model);
    let parent = model[&secret].event.prev_events()[0].clone();
    for old in [secret.clone(), parent] {
        let parents = [model.heads(), vec![old]].concat();
        let reply = model.add_after(message(FOUNDER, "as I said"), &parents, &[]);
        server.push(&model, &reply);
        server.fetch_all(&model);
    }
    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    chatter(&mut model);
    let join = model.add(member(ADA, ADA, "join"));

    server.join(&model, &join);
    server.resync(&model);

    let view = server.view();
    let meta = view.meta(view.find(&secret).unwrap().unwrap().index).unwrap();
    assert!(meta.under_full_state.is_some() && !seen_by_ada(&server).contains(&secret));
}

#[test]
fn a_secret_of_an_unfinished_participation_stays_hidden_and_a_restart_asks_for_its_state() {
    let mut model = room();
    let (mut server, secret, reply) = a_return_after_partial_state(&mut model);
    server.fetch_all(&model);
    let parent = server.engine.status().resync.unwrap().join_parents.remove(0);
    server.supply_state(&model, &parent);
    assert!(!server.engine.status().state.is_partial());

    server.restart();

    let seen = seen_by_ada(&server);
    assert!(seen.contains(&reply) && !seen.contains(&secret));
    assert!(server.engine.status().boundary_events.contains_key(&secret));
}
