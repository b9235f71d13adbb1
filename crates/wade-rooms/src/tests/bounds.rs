//! Bounds that must not decide an answer (ruling 27; journal/beyond-the-bounds.md).

use ruma::server_name;
use serde_json::json;
use wade_graph::EventHash;

use crate::{
    Cut, Display, History, Links,
    tests::{
        latecomers::{MALLORY, ada_joins, follow, room},
        model::{FOUNDER, Model, draft, member, message},
        returns::under_full_state,
        server::Server,
        visibility::among_members,
    },
};

fn unknown_events(count: usize) -> impl Iterator<Item = ruma::OwnedEventId> {
    (0..count).map(|number| format!("${number:042}A").try_into().unwrap())
}

#[test]
fn the_witnesses_are_asked_about_every_guess() {
    let (mut server, mut model) = among_members();
    let mut guesses = Vec::new();
    for _ in 0..257 {
        model.add(message(MALLORY, "Missing"));
        let across = model.add(message(MALLORY, "Across"));
        server.push(&model, &across);
        assert!(server.has_taken_state(&model, &across, &model[&across].before, "far"));
        guesses.push(across);
    }

    let listed = server.view().guessed().unwrap();

    assert!(listed.contains(&guesses[256]));
    let has_all = guesses.iter().all(|id| listed.contains(id));
    assert!(has_all);
}

#[test]
fn every_event_that_the_state_does_without_is_sought() {
    const EVENTS: usize = 16_385;
    let (mut server, ..) = under_full_state();

    server
        .engine
        .told()
        .forgo(unknown_events(EVENTS).map(|id| EventHash::of(&id).unwrap()).collect());
    server.run();

    let sought = server.engine.status().forgone.len();
    assert!(sought > 0);
    assert_eq!(sought, EVENTS);
}

#[test]
fn every_branch_of_the_history_is_followed() {
    let mut server = ada_joins(&mut room());
    let branches = Vec::from_iter(unknown_events(501));

    server.engine.history().replace_frontier(&branches).unwrap();
    server.run();

    let frontier = server.view().gap(1).unwrap().unwrap().frontier;
    assert!(frontier.contains(&branches[500]));
    let has_all = branches.iter().all(|id| frontier.contains(id));
    assert!(has_all);
}

/// A room whose history is 600 branches wide, and the message of each. Ada joins after they were merged.
fn with_many_branches() -> (Server, Model, Vec<ruma::OwnedEventId>) {
    let mut model = room();
    let fork = model.heads();
    let say = |number: u32| model.add_after(message(FOUNDER, &number.to_string()), &fork, &[]);
    let said = Vec::from_iter((0..600).map(say));
    let mut heads = said.clone();
    while heads.len() > 1 {
        let merge = |parents| model.add_after(message(FOUNDER, "Merged"), parents, &[]);
        heads = heads.chunks(10).map(merge).collect();
    }
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    (server, model, said)
}

/// Has a peer give the events of the frontier that it `has`, and no ancestor.
fn give_frontier(server: &mut Server, model: &Model, has: impl Fn(&ruma::OwnedEventId) -> bool) {
    let Some(gap) = server.view().gap(1).unwrap() else { return };
    let history =
        History { events: gap.frontier.into_iter().filter(has).collect(), ..History::default() };
    server.store_outliers(model, history.events.clone());
    while let Some((id, _)) = server.engine.history().backfill(1, &history).unwrap().needs_state {
        server.store_outliers(model, model.order.clone());
        server.supply_state(model, &id);
    }
    if history.events.is_empty() {
        server.engine.history().pass_lost_history(1).unwrap();
    }
    server.run();
}

#[test]
fn a_history_that_is_wider_than_the_frontier_is_shown_whole() {
    let (mut server, model, said) = with_many_branches();

    for _ in 0..30 {
        give_frontier(&mut server, &model, |_| true);
        server.restart();
    }

    let shown = server.shown(Display::Quiet);
    assert_eq!(said.iter().filter(|id| shown.contains(id)).count(), said.len());
    assert!(server.view().gap(1).unwrap().is_none());
}

#[test]
fn branches_that_nobody_serves_do_not_keep_the_others_from_their_turn() {
    let (mut server, model, said) = with_many_branches();
    (0..3).for_each(|_| give_frontier(&mut server, &model, |id| !said.contains(id)));
    let lost = server.view().gap(1).unwrap().unwrap().frontier;

    (0..30).for_each(|_| give_frontier(&mut server, &model, |id| !lost.contains(id)));

    let shown = server.shown(Display::Quiet);
    let served = Vec::from_iter(said.iter().filter(|id| !lost.contains(id)));
    assert!(!served.is_empty() && served.iter().all(|id| shown.contains(id)));
}

fn tells_of_a_lost_join_so_long_after_the_closing(events: usize) -> bool {
    let (mut server, mut model, fork) = under_full_state();
    let start = model.order.len();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    (0..events).for_each(|_| drop(model.add(message(FOUNDER, "Secret"))));
    model.add_after(member("@eve:far", "@eve:far", "join"), &fork, &[]);
    follow(&mut server, &model, start);
    server.merge_any_fork(&mut model);
    server.engine.status().removed.contains(server_name!("far"))
}

#[test]
fn a_server_is_told_that_its_join_has_lost_however_long_ago_the_room_was_closed() {
    assert!(tells_of_a_lost_join_so_long_after_the_closing(3));
    let tells = tells_of_a_lost_join_so_long_after_the_closing(300);
    assert!(tells);
}

/// Pages back from the message in which `width` branches have merged.
fn branches_missing_from_an_excerpt(width: usize) -> usize {
    let (mut server, mut model, _) = under_full_state();
    let (fork, start) = (model.heads(), model.order.len());
    let mut say_after = |parents: &[_]| model.add_after(message(FOUNDER, "Hello"), parents, &[]);
    let mut missing = Vec::from_iter((0..width).map(|_| say_after(&fork)));
    let mut heads = missing.clone();
    while heads.len() > 1 {
        heads = heads.chunks(10).map(&mut say_after).collect();
    }
    follow(&mut server, &model, start);

    let mut cut = Cut(heads.into_iter().collect());
    loop {
        let page = server.view().excerpt_before(&cut, &Links::new(), 10).unwrap();
        if page.events.is_empty() {
            return missing.len();
        }
        missing.retain(|id| page.events.iter().all(|event| event.id() != id));
        cut = page.end;
    }
}

#[test]
fn the_pages_of_an_excerpt_have_every_branch_however_wide_it_is() {
    assert_eq!(branches_missing_from_an_excerpt(20), 0);
    assert_eq!(branches_missing_from_an_excerpt(520), 0);
}
