//! A room in which every event states the greatest depth.

use std::time::Duration;

use serde_json::json;
use wade_graph::GREATEST_DEPTH;

use super::{
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room, scroll_back},
    model::{FOUNDER, Model, draft, member, message, topic},
    server::Server,
};
use crate::{Display, JoinBoundary};

/// Ada's server, which has joined after twenty messages at the greatest depth.
fn joined_at_the_greatest_depth() -> (Server, Model) {
    let mut model = room();
    model.add_at_depth(message(MALLORY, "Deep"), GREATEST_DEPTH);
    (0..2).for_each(|_| chatter(&mut model));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.restart();
    (server, model)
}

#[test]
fn a_message_that_crosses_our_join_does_not_bring_the_past_as_news() {
    let (mut server, mut model) = joined_at_the_greatest_depth();
    let (join, start) = (model.heads().remove(0), model.order.len());
    let crossing = model.add_after(message(FOUNDER, "Oh"), &[model.order[start - 4].clone()], &[]);
    let change = model.add(topic(FOUNDER, "Lathes"));

    follow(&mut server, &model, start);
    server.resync(&model);

    assert_eq!(server.shown(Display::Late), [join, crossing, change]);
    assert!(server.view().find(&model.order[start - 5]).unwrap().is_none());
    server.assert_agrees(&model);
}

#[test]
fn what_follows_our_join_is_news_though_its_senders_clock_is_behind_ours() {
    let (mut server, mut model) = joined_at_the_greatest_depth();
    let now = std::mem::take(&mut model.clock);
    let slow = model.add(topic(MALLORY, "Knitting"));
    model.clock = now;
    let reply = model.add(message(FOUNDER, "Fine"));

    follow(&mut server, &model, model.number(&reply));

    assert!(server.shown(Display::Live).ends_with(&[slow, reply]));
    server.assert_agrees(&model);
}

#[test]
fn a_message_that_its_senders_next_has_overtaken_stays_out_of_the_timeline() {
    let (mut server, mut model) = joined_at_the_greatest_depth();
    let [first, _, last] = ["1", "2", "3"].map(|body| model.add(message(FOUNDER, body)));
    server.push(&model, &last);
    server.supply_state(&model, &last);

    server.push(&model, &first);

    assert_eq!(server.shown(Display::Live).last(), Some(&last));
    assert!(server.shown(Display::Quiet).contains(&first));
}

#[test]
fn an_overtaken_message_stays_out_of_the_timeline_though_its_senders_clock_was_set_back() {
    for is_shown_early in [false, true] {
        let (mut server, mut model) = joined_at_the_greatest_depth();
        model.clock += 10_000;
        let first = model.add(message(FOUNDER, "1"));
        model.clock -= 10_000;
        let [_, last] = ["2", "3"].map(|body| model.add(message(FOUNDER, body)));
        let answer = model.add(message(MALLORY, "Yes"));
        [&last, &answer].into_iter().for_each(|id| server.push(&model, id));
        match is_shown_early {
            true => server.wait_for(Duration::from_secs(2)),
            false => server.supply_state(&model, &last),
        }
        server.restart();

        server.push(&model, &first);

        assert!(server.shown(Display::Live).ends_with(&[last, answer]));
        assert!(server.shown(Display::Quiet).contains(&first));
    }
}

#[test]
fn a_pushed_message_from_before_our_join_does_not_come_after_its_senders_next() {
    let mut model = room();
    let deep = model.add_at_depth(message(MALLORY, "Deep"), GREATEST_DEPTH);
    model.clock += 10_000;
    let postdated = model.add(message(FOUNDER, "1"));
    model.clock -= 10_000;
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let next = model.add(message(FOUNDER, "2"));
    server.push(&model, &next);

    server.push(&model, &postdated);
    server.fetch_all(&model);
    server.supply_state(&model, &deep);

    assert_eq!(server.shown(Display::Live).last(), Some(&next));
    assert!(server.shown(Display::Quiet).contains(&postdated));
}

#[test]
fn messages_after_a_gap_are_news_though_their_sender_spoke_before_it() {
    let (mut server, mut model) = joined_at_the_greatest_depth();
    let [before, _, after, next] = ["1", "2", "3", "4"].map(|it| model.add(message(FOUNDER, it)));
    server.push(&model, &before);

    server.push(&model, &after);
    server.supply_state(&model, &after);
    server.push(&model, &next);

    assert!(server.shown(Display::Live).ends_with(&[before, after, next]));
}

#[test]
fn a_message_from_before_our_join_stays_out_of_the_timeline_though_it_is_dated_after() {
    let mut model = room();
    let deep = model.add_at_depth(message(MALLORY, "Deep"), GREATEST_DEPTH);
    model.clock += 10_000;
    let postdated = ["1", "2"].map(|body| model.add(message(FOUNDER, body)));
    model.clock -= 10_000;
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let fork = model.add_after(message(MALLORY, "Oh"), &postdated[1..], &[]);
    let reply = model.add(message(FOUNDER, "Yes"));

    follow(&mut server, &model, model.number(&fork));
    server.supply_state(&model, &deep);

    let (live, all) = (server.shown(Display::Live), server.shown(Display::Quiet));
    assert!(postdated.iter().all(|it| all.contains(it) && !live.contains(it)));
    assert!(live.ends_with(&[fork, reply]));
    server.assert_agrees(&model);
}

#[test]
fn whoever_joined_in_a_gap_stays_in_though_the_room_was_closed_again() {
    let rule = |to| draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": to}));
    let (mut server, mut model) = joined_at_the_greatest_depth();
    let closing = model.add(rule("invite"));
    server.push(&model, &closing);
    for draft in [rule("public"), member("@bob:north", "@bob:north", "join"), rule("invite")] {
        model.add(draft);
    }
    let [lost, after] = ["Lost", "After"].map(|body| model.add(message(FOUNDER, body)));

    server.push(&model, &after);
    server.hears_and_gives_up(&model, &after, &model[&after].before, "hub");
    // The state there names the last closing, which leads back to ours.
    let gap = &model.order[model.number(&closing)..model.number(&lost)];
    for id in gap.iter().rev() {
        server.offer(model[id].event.clone(), crate::Arrival::Fetched).unwrap();
    }

    assert!(server.whole(&model, server.engine.status().state.known()) == model.current());
}

#[test]
fn events_and_the_boundary_leave_with_the_depth_that_they_state() {
    let (mut server, mut model) = joined_at_the_greatest_depth();
    let sent = server.send(&mut model, message(ADA, "Hello")).unwrap();
    scroll_back(&mut server, &model);
    server.restart();

    assert_eq!(model[&sent].event.stated_depth(), GREATEST_DEPTH);
    for id in &model.order {
        let stored = server.view().find(id).unwrap().unwrap();
        assert_eq!(stored.json().get(), model[id].event.json().get());
    }
    let boundary = server.engine.status().join_boundary;
    let sent = serde_json::to_value(&boundary).unwrap();
    assert_eq!(sent["depth"], GREATEST_DEPTH);
    assert_eq!(serde_json::from_value::<JoinBoundary>(sent).unwrap().depth, boundary.depth);
}

#[test]
#[should_panic(expected = "known issue: a postdated ancestor of our join is news")]
fn a_postdated_ancestor_of_our_join_is_no_news_though_its_parent_never_comes() {
    let mut model = room();
    model.add_at_depth(message(MALLORY, "Deep"), GREATEST_DEPTH);
    model.clock += 10_000;
    let postdated = model.add(message(FOUNDER, "1"));
    model.clock -= 10_000;
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let next = model.add(message(FOUNDER, "2"));
    server.push(&model, &next);

    server.push(&model, &postdated);
    server.supply_state(&model, &postdated);

    let live = server.shown(Display::Live);
    assert!(live.contains(&next));
    assert!(!live.contains(&postdated), "known issue: a postdated ancestor of our join is news");
}
