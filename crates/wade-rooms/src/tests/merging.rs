//! A server counts only what is at least as deep as its join, and a dummy event brings in the rest.

use ruma::api::Direction;
use serde_json::json;

use super::{
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room},
    model::{FOUNDER, draft, member, message, topic},
};
use crate::{Display, LogIndex};

#[test]
fn a_shallow_branch_counts_once_it_is_merged_whatever_its_clock_says() {
    for clock in [0, 1_000_000] {
        let mut model = room();
        let fork = model.heads();
        chatter(&mut model);
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let (join, start) = (model.heads(), model.order.len());
        model.clock = clock;
        model.add_after(topic(MALLORY, "Knitting"), &fork, &[]);
        follow(&mut server, &model, start);
        server.resync(&model);
        assert_eq!(server.view().head_ids(10).unwrap(), join);

        model.add(draft(FOUNDER, "org.matrix.dummy_event", None, json!({})));
        follow(&mut server, &model, start);

        server.assert_agrees(&model);
    }
}

#[test]
fn only_heads_whose_states_differ_are_merged_and_no_client_sees_the_merge() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (fork, start) = (model.heads(), model.order.len());
    for text in ["Left", "Right"] {
        model.add_after(message(FOUNDER, text), &fork, &[]);
    }
    follow(&mut server, &model, start);
    assert_eq!(server.merge_any_fork(&mut model), None);

    model.add_after(topic(MALLORY, "Knitting"), &fork, &[]);
    follow(&mut server, &model, start);
    let merge = server.merge_any_fork(&mut model).unwrap();

    assert_eq!(model.heads(), std::slice::from_ref(&merge));
    server.assert_agrees(&model);
    assert!(!server.shown(Display::Quiet).contains(&merge));
}

#[test]
fn nor_does_a_client_see_a_dummy_event_in_history() {
    let mut model = room();
    let dummy = model.add(draft(FOUNDER, "org.matrix.dummy_event", None, json!({})));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    super::latecomers::scroll_back(&mut server, &model);

    let (view, ada) = (server.view(), ADA.try_into().unwrap());
    let log = view.log(LogIndex::MIN..LogIndex::MAX, Direction::Forward, Display::Quiet, 100);
    let seen =
        log.unwrap().into_iter().filter(|e| view.user_may_see(ada, LogIndex::MAX, e).unwrap());
    let seen = Vec::from_iter(seen.map(|entry| entry.event.id().to_owned()));

    assert!(!seen.contains(&dummy));
    assert_eq!(seen.len(), model.order.len() - 1);
}

#[test]
fn where_only_moderators_may_send_a_moderator_merges_and_nobody_else_signs_anything() {
    const MODERATOR: &str = "@moderator:newcomer";
    for has_moderator in [false, true] {
        let mut model = room();
        let mut levels = model.levels(FOUNDER, json!({MALLORY: 50, MODERATOR: 50}));
        levels.content.insert("events_default".into(), ruma::int!(50).into());
        model.add(levels);
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let others = (0..20).map(|n| format!("@user{n}:newcomer"));
        for user in others.chain(has_moderator.then(|| MODERATOR.to_owned())) {
            server.send(&mut model, member(&user, &user, "join")).unwrap();
        }
        let (fork, start) = (model.heads(), model.order.len());
        for text in ["Knitting", "Soldering"] {
            model.add_after(topic(MALLORY, text), &fork, &[]);
        }
        follow(&mut server, &model, start);

        let merge = server.merge_any_fork(&mut model);

        let sender = merge.map(|merge| model[&merge].event.sender().to_string());
        assert_eq!(sender.as_deref(), has_moderator.then_some(MODERATOR));
        server.assert_agrees(&model);
    }
}

/// Only moderators may send, so Ada's server cannot merge the branch, and nobody else speaks.
#[test]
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

    assert!(server.whole(&model, server.engine.status().state.known()) == model.current());
    server.restart();
    assert!(server.whole(&model, server.engine.status().state.known()) == model.current());
}
