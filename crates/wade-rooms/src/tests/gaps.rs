//! `order` and `converge` across a gap that was closed by a peer-supplied state, and filled later.

use std::collections::BTreeSet;

use rand::{RngExt, seq::SliceRandom};
use ruma::OwnedEventId;
use wade_graph::{Graph, RoomVersion};
use wade_store::{Limits, Store};

use super::{
    cases::for_seeds,
    latecomers::{ADA, ada_joins, room},
    model::{FOUNDER, Model, member, message, topic},
    random,
    server::Server,
};
use crate::{Arrival, Display, NeededAs};

struct Story {
    model: Model,
    server: Server,
    _folder: tempfile::TempDir,
}

fn user(number: usize) -> String {
    format!("@user{number}:far")
}

impl Story {
    fn with_users(count: usize) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut model = Model::new(RoomVersion::V12, 1);
        (0..count).for_each(|n| _ = model.add(member(&user(n), &user(n), "join")));
        let store = Store::open_in(folder.path()).unwrap().within(Limits::TINY);
        let mut server = Server::founding(&store, "watcher", &model);
        model.order.iter().for_each(|id| server.push(&model, id));
        Self { model, server, _folder: folder }
    }

    fn push(&mut self, ids: &[OwnedEventId]) {
        ids.iter().for_each(|id| self.server.push(&self.model, id));
    }

    /// The founder speaks after `parent`, which nobody serves, so a peer supplies the state.
    fn skip_over(&mut self, parent: &OwnedEventId) {
        let parents = std::slice::from_ref(parent);
        let skip = self.model.add_after(message(FOUNDER, "across"), parents, &[]);
        self.server.push(&self.model, &skip);
        self.server.supply_state(&self.model, &skip);
    }

    fn all_say(&mut self, users: std::ops::Range<usize>) -> Vec<OwnedEventId> {
        users.map(|n| self.model.add(message(&user(n), "hello"))).collect()
    }
}

#[test]
fn a_message_in_a_gap_is_not_hidden_by_its_senders_leave_that_came_after_it() {
    let mut story = Story::with_users(2);
    let fork = story.model.heads();
    let ban = story.model.add(member(FOUNDER, &user(1), "ban"));
    let spam = story.model.add_after(message(&user(1), "spam"), &fork, &[]);
    let goodbye = story.model.add(message(&user(0), "goodbye"));
    let leave = story.model.add(member(&user(0), &user(0), "leave"));
    story.push(&[ban]);
    story.skip_over(&leave);

    story.server.fetch_all(&story.model);

    story.server.assert_agrees(&story.model);
    let shown = story.server.shown(Display::Quiet);
    assert!(shown.contains(&goodbye) && !shown.contains(&spam));
}

#[test]
fn only_the_events_that_their_own_senders_overtook_stay_out_of_sync_whenever_we_restart() {
    for restart_after in [0, 1, 7, 20, 39] {
        let mut story = Story::with_users(45);
        let missed = story.all_say(0..45);
        story.skip_over(&missed[44]);
        let later = story.all_say(0..40);
        story.push(&later[..=restart_after]);
        story.server.restart();
        story.push(&later);
        story.push(&missed);

        let live = story.server.shown(Display::Live);
        let shown = Vec::from_iter((0..44).filter(|&n| live.contains(&missed[n])));
        assert_eq!(shown, [40, 41, 42, 43], "restarted after {restart_after}");
        let history = story.server.shown(Display::Quiet);
        assert!(missed.iter().all(|id| history.contains(id)));
        story.server.assert_agrees(&story.model);
    }
}

#[test]
fn a_second_gap_is_guarded_like_the_first() {
    let mut story = Story::with_users(21);
    for _ in 0..2 {
        let missed = story.all_say(0..21);
        story.skip_over(&missed[20]);
        let later = story.all_say(0..20);
        story.push(&later);
        story.server.restart();
        story.push(&missed);
        assert!(!story.server.shown(Display::Live).iter().any(|id| missed.contains(id)));
    }
}

#[test]
fn an_event_in_a_gap_is_no_head_though_only_a_rejected_event_leads_on_from_it() {
    let mut story = Story::with_users(1);
    let missed = story.model.add(topic(FOUNDER, "Soldering"));
    let rejected = story.model.add(topic(&user(0), "Spam"));
    story.skip_over(&rejected);
    story.push(&[missed, rejected]);

    assert_eq!(story.server.engine.status().heads.len(), 1);
    story.server.assert_agrees(&story.model);
}

#[test]
fn the_events_of_a_gap_overrule_a_peer_supplied_state() {
    let mut story = Story::with_users(1);
    let ban = story.model.add(member(FOUNDER, &user(0), "ban"));
    let skip = story.model.add(message(FOUNDER, "across"));
    story.server.push(&story.model, &skip);
    story.server.supply_state_as(&story.model, &skip, &story.model[&ban].before);
    story.server.restart();
    story.push(&[ban]);

    story.server.assert_agrees(&story.model);
}

#[test]
fn the_events_of_a_gap_are_still_sought_once_a_peer_has_supplied_the_state_and_after_a_restart() {
    for restarts in [false, true] {
        let mut story = Story::with_users(3);
        let missed = story.all_say(0..3);
        story.skip_over(&missed[2]);
        if restarts {
            story.server.restart();
        }
        let missing = story.server.engine.status().missing;
        assert_eq!(missing.get(&missed[2]).map(|request| request.needed_as), Some(NeededAs::Hole));

        story.server.fetch_all(&story.model);

        assert!(story.server.shown(Display::Quiet).ends_with(&missed));
        story.server.assert_agrees(&story.model);
    }
}

#[test]
fn an_event_with_lost_ancestors_is_passed_on_until_they_turn_up() {
    let mut story = Story::with_users(2);
    let (early, parent) =
        ("@ada:early", story.model.add(member("@ada:early", "@ada:early", "join")));
    let lost = story.model.add(message(&user(0), "lost with a disk"));
    let mut limb = story.all_say(0..2);
    limb.push(story.model.add_after(message(&user(1), "beside"), std::slice::from_ref(&lost), &[]));
    story.push(std::slice::from_ref(&parent));
    let mut trunk = vec![parent];
    let since = (0..5).map(|_| message(FOUNDER, "meanwhile"));
    for draft in
        since.chain([member("@bob:late", "@bob:late", "join"), member(early, early, "join")])
    {
        trunk = vec![story.model.add_after(draft, &trunk, &[])];
        story.push(&trunk);
    }
    story.push(&limb);
    let owed_to = |story: &Story, server: &str| story.server.tips_for(server);
    story.server.restart();
    story.server.despair_of_states();
    assert_eq!(owed_to(&story, "hub"), limb[1..]);
    assert!(limb.iter().all(|id| story.server.serves("hub", id)));
    let is_given = |id| super::disclosure::is_given(&story.server, "early", id);
    assert!(!limb.iter().any(is_given), "it may be owed them, and would keep redacted copies");
    assert_eq!(owed_to(&story, "late"), limb[1..], "they are no ancestors of its join");

    story.push(&[lost]);
    assert!(owed_to(&story, "early").is_empty() && owed_to(&story, "late").is_empty());
    assert!(limb.iter().all(|id| story.server.serves("early", id)));
}

#[test]
fn messages_from_before_a_join_that_was_made_again_stay_out_of_sync_if_they_turn_up_after_all() {
    let (mut story, ada) = (Story::with_users(1), "@ada:home");
    let trunk = story.model.heads();
    let lost = story.model.add(message(&user(0), "thought to be lost"));
    let limb =
        [lost, story.model.add(member(ada, ada, "join")), story.model.add(message(ada, "first"))];
    let join = story.model.add_after(member(ada, ada, "join"), &trunk, &[]);
    let later = story.model.add_after(message(ada, "second"), std::slice::from_ref(&join), &[]);
    story.push(&[join, later.clone()]);

    story.push(&limb);

    assert!(story.server.shown(Display::Live).ends_with(&[later, limb[0].clone()]));
    assert!(story.server.shown(Display::Quiet).ends_with(&limb));
    story.server.assert_agrees(&story.model);
}

#[test]
fn one_server_cannot_have_much_passed_on_for_it_nor_push_out_anothers_tips() {
    let mut story = Story::with_users(1);
    let withheld = [story.model.add(message(&user(0), "withheld"))];
    let honest = [story.model.add(message(FOUNDER, "honest"))];
    story.push(&honest);
    for parents in [&honest, &withheld] {
        let flood =
            (0..100).map(|_| story.model.add_after(message(&user(0), "spam"), parents, &[]));
        let flood = Vec::from_iter(flood);
        story.push(&flood);
    }

    let tips = Vec::from_iter(story.server.engine.status().tips.iter().map(|tip| tip.event_id()));
    assert!(tips.len() <= 33 && tips.contains(&honest[0]), "{}", tips.len());
}

#[test]
fn any_gaps_and_any_lies_about_them_leave_no_trace_once_they_are_filled() {
    for_seeds(500, |case| {
        let (store, rng) = (&case.store, &mut case.rng());
        let mut model = random::room(case);
        let mut server = Server::founding(store, "watcher", &model);
        model.order.iter().for_each(|id| server.push(&model, id));
        let (stale, known) = (model.current(), model.order.len());
        for mut rng in case.steps(40) {
            random::grow(&mut model, &mut rng, 0);
        }
        let mut order = model.order[known..].to_vec();
        order.shuffle(rng);
        for id in &order {
            server.push(&model, id);
            if rng.random_bool(0.3) {
                server.store_outliers(&model, [id.clone()]);
                let state = if rng.random_bool(0.3) { &stale } else { &model[id].before };
                server.supply_state_as(&model, id, state);
            }
            if rng.random_bool(0.05) {
                server.restart();
            }
        }
        server.resync(&model);
        server.assert_agrees(&model);
        let (view, heads) = (server.view(), server.engine.status().heads);
        let heads = heads.iter().map(|&head| view.event(head).unwrap().id().to_owned());
        let (heads, state) = (Vec::from_iter(heads), server.engine.status().state.known());
        let expected = model.heads_with_outsiders_set_aside(&heads, &server.whole(&model, state));
        let numbers = |ids: Vec<_>| {
            BTreeSet::from_iter(ids.iter().map(|id: &ruma::OwnedEventId| model.number(id)))
        };
        assert_eq!(numbers(heads), numbers(expected));
    });
}

#[test]
fn an_event_that_comes_again_long_afterwards_is_not_kept_twice() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open_in(folder.path()).unwrap();
    let mut model = Model::new(RoomVersion::V11, 1);
    for _ in 0..1200 {
        model.add(message(FOUNDER, "Hello"));
    }
    let mut server = Server::founding(&store, "near", &model);
    model.order.iter().for_each(|id| server.push(&model, id));
    let shown = server.shown(Display::Live).len();
    model.order.iter().flat_map(|id| [id, id]).for_each(|id| server.push(&model, id));
    assert_eq!(server.shown(Display::Live).len(), shown);
}

#[test]
fn a_backlog_is_looked_at_once_however_many_parents_each_of_its_events_has() {
    const BACKLOG: usize = 200;
    let Story { model, server, .. } = &mut Story::with_users(0);
    let mut events = vec![model.add(message(FOUNDER, "held up"))];
    for _ in 0..BACKLOG {
        let parents = &events[events.len().saturating_sub(10)..];
        events.push(model.add_after(message(FOUNDER, "later"), parents, &[]));
    }
    events[1..].iter().for_each(|event| server.push(model, event));

    let first = model[&events[0]].event.clone();
    server.engine.receive(vec![first], ruma::server_name!("hub"), Arrival::Pushed).unwrap();
    // Its ten children are looked at once more, when it is stored.
    let (steps, most) = (std::cell::Cell::new(0), BACKLOG + 10);
    server.engine.advance_while(|| steps.replace(steps.get() + 1) <= most).unwrap();

    assert_eq!(server.engine.status().pending, 0);
}

#[test]
fn our_next_event_does_not_cite_our_last_one_once_a_gap_after_that_is_filled() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.send(&mut model, message(ADA, "Before the gap")).unwrap();
    let [hole, bridge] = ["Missed", "Across"].map(|it| model.add(message(FOUNDER, it)));
    server.push(&model, &bridge);
    server.supply_state(&model, &bridge);
    server.push(&model, &hole);

    let next = server.send(&mut model, message(ADA, "After it")).unwrap();

    assert_eq!(model[&next].event.prev_events(), [bridge]);
}

#[test]
fn a_backlog_shrinks_though_more_keeps_coming_and_no_turn_has_time_to_spare() {
    let Story { model, server, .. } = &mut Story::with_users(0);
    let events = Vec::from_iter((0..100).map(|_| model.add(message(FOUNDER, "hello"))));
    events[1..50].iter().for_each(|event| server.push(model, event));

    for id in events[..1].iter().chain(&events[50..]) {
        let event = model[id].event.clone();
        server.engine.receive(vec![event], ruma::server_name!("hub"), Arrival::Pushed).unwrap();
        server.engine.advance_while(|| false).unwrap();
    }

    assert_eq!(server.engine.status().pending, 0);
}
