//! A server that joined late shows what one that was there all along shows.

use std::collections::BTreeSet;

use ruma::{OwnedEventId, api::Direction, server_name};
use serde_json::json;
use wade_graph::RoomVersion;
use wade_store::{Limits, Sqlite, Store};

use super::{
    model::{FOUNDER, Model, draft, member, message, reissued, topic},
    server::Server,
};
use crate::{Arrival, Display, History, LogIndex};

pub(super) const ADA: &str = "@ada:newcomer";
pub(super) const MALLORY: &str = "@mallory:rogue";

/// A room in which Mallory is a moderator.
pub(super) fn room() -> Model {
    let mut model = Model::new(RoomVersion::V11, 1);
    model.add(member(MALLORY, MALLORY, "join"));
    model.add(model.levels(FOUNDER, json!({MALLORY: 50})));
    model
}

/// The same with enough servers for gossip, so that messages are relayed before the witnesses are heard.
pub(super) fn room_with_gossip() -> Model {
    let mut model = room();
    for user in (0..40).map(|n| format!("@user:other{n}")) {
        model.add(member(&user, &user, "join"));
    }
    model
}

pub(super) fn ada_joins(model: &mut Model) -> Server {
    let join = model.add(member(ADA, ADA, "join"));
    let mut server = Server::new(
        &Store::new(Sqlite::in_memory().unwrap()).unwrap().within(Limits::TINY),
        "newcomer",
        model,
    );
    server.join(model, &join);
    server
}

pub(super) fn chatter(model: &mut Model) {
    (0..10).for_each(|n| drop(model.add(message(FOUNDER, &n.to_string()))));
}

pub(super) fn follow(server: &mut Server, model: &Model, start: usize) {
    for id in &model.order[start..] {
        server.push(model, id);
        server.fetch_all(model);
    }
}

/// Gives the events whose states it had to ask for.
pub(super) fn scroll_back(server: &mut Server, model: &Model) -> Vec<OwnedEventId> {
    server.store_outliers(model, model.order.clone());
    let mut asked = Vec::new();
    while let Some((id, _)) =
        server.engine.history().backfill(1, &model.history()).unwrap().needs_state
    {
        server.supply_state(model, &id);
        asked.push(id);
    }
    server.run();
    assert!(server.view().gap(1).unwrap().is_none());
    asked
}

/// Has Mallory redact `target` on top of `parent`, citing `levels`.
fn redact(
    model: &mut Model,
    target: &OwnedEventId,
    parent: &OwnedEventId,
    levels: &[OwnedEventId],
) {
    let redaction = draft(MALLORY, "m.room.redaction", None, json!({"redacts": target}));
    model.add_after(redaction, std::slice::from_ref(parent), levels);
}

/// Mallory redacts one message as a moderator, and two once she is demoted: on top of the demotion,
/// and on a fork from before it. Gives the three messages.
fn redactions_around_a_demotion(model: &mut Model, levels: &[OwnedEventId]) -> [OwnedEventId; 3] {
    let targets = ["spam", "keep me", "and me"].map(|body| model.add(message(FOUNDER, body)));
    redact(model, &targets[0], &targets[2], levels);
    let fork = model.heads().remove(0);
    let demotion = model.add(model.levels(FOUNDER, json!({})));
    chatter(model);
    redact(model, &targets[1], &demotion, levels);
    redact(model, &targets[2], &fork, levels);
    model.add(message(FOUNDER, "nice try"));
    targets
}

pub(super) fn is_redacted(server: &Server, id: &OwnedEventId) -> bool {
    let view = server.view();
    view.shown(view.find(id).unwrap().unwrap()).unwrap().redacted_because.is_some()
}

#[test]
fn a_demoted_moderator_cannot_redact_during_partial_state() {
    let mut model = room();
    let levels = model.heads();
    let mut server = ada_joins(&mut model);
    let joined_at = model.order.len();
    let targets = redactions_around_a_demotion(&mut model, &levels);
    follow(&mut server, &model, joined_at);
    assert_eq!(targets.each_ref().map(|id| is_redacted(&server, id)), [true, false, false]);

    server.resync(&model);

    assert_eq!(targets.each_ref().map(|id| is_redacted(&server, id)), [true, false, false]);
}

#[test]
fn a_demoted_moderator_cannot_redact_by_way_of_backfill() {
    let mut model = room();
    let levels = model.heads();
    let targets = redactions_around_a_demotion(&mut model, &levels);
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    scroll_back(&mut server, &model);

    assert_eq!(targets.each_ref().map(|id| is_redacted(&server, id)), [true, false, false]);
}

#[test]
fn a_forged_demotion_does_not_undo_a_moderators_redaction_for_good() {
    let mut model = room();
    let eves_join = model.add(member("@eve:far", "@eve:far", "join"));
    let users = json!({MALLORY: 50, "@eve:far": 90});
    model.add(model.levels(FOUNDER, users));
    model.add(member("@eve:far", "@eve:far", "leave"));
    let mut server = ada_joins(&mut model);
    let joined_at = model.order.len();
    let spam = model.add(message(FOUNDER, "spam"));
    let demotion = model.levels("@eve:far", json!({"@eve:far": 90}));
    model.add_after(demotion, &model.heads(), &[eves_join]);
    redact(&mut model, &spam, &spam, &[]);
    follow(&mut server, &model, joined_at);

    server.resync(&model);

    assert!(is_redacted(&server, &spam));
}

#[test]
fn a_server_cannot_make_a_head_of_its_old_event_by_sending_it_again() {
    let mut model = room();
    let old = model.add(message(MALLORY, "remember this?"));
    model.add(topic(MALLORY, "Knitting"));
    model.add(member(MALLORY, MALLORY, "leave"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    server.push(&model, &old);
    server.resync(&model);

    assert_eq!(server.view().head_ids(10).unwrap(), model.heads());
    server.assert_agrees(&model);
}

#[test]
fn what_a_lagging_server_with_a_slow_clock_says_is_found_in_history() {
    let mut model = room();
    let (mut lagging, slow_clock) = (model.heads(), model.clock);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let clock = std::mem::replace(&mut model.clock, slow_clock);
    for n in 0..3 {
        lagging.push(model.add_after(message(MALLORY, &n.to_string()), &lagging[n..], &[]));
    }
    model.clock = clock;
    let merge = model.add(message(FOUNDER, "the first to cite them"));
    server.push(&model, &merge);
    server.resync(&model);

    scroll_back(&mut server, &model);

    let mut shown = server.shown(Display::Quiet);
    assert_eq!(shown.len(), model.order.len());
    shown.retain(|id| lagging.contains(id));
    assert_eq!(shown, lagging);
}

#[test]
#[should_panic(expected = "known issue: it is taken for history")]
fn a_message_from_a_slow_clock_reaches_a_sync_though_no_offer_says_where_history_ends() {
    let mut model = room();
    let (fork, slow_clock) = (model.heads(), model.clock);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let clock = std::mem::replace(&mut model.clock, slow_clock);
    let question = model.add_after(message(MALLORY, "!help"), &fork, &[]);
    model.clock = clock;
    let answer = model.add(message(FOUNDER, "Gladly"));

    server.push(&model, &answer);
    server.resync(&model);

    let timeline = server.shown(Display::Live);
    assert!(timeline.ends_with(&[question, answer]), "known issue: it is taken for history");
}

/// Does what the server does by itself, a few events at a time.
pub(super) fn tie_loose_ends(server: &mut Server, model: &Model) {
    while server.engine.status().is_due_for_backfill() {
        let participation = server.engine.status().to_backfill[0];
        let events = server.view().gap(participation).unwrap().unwrap().frontier;
        server.store_outliers(model, events.clone());
        server
            .engine
            .history()
            .backfill(participation, &History { events, ..History::default() })
            .unwrap();
        server.run();
    }
}

#[test]
fn what_a_slow_clock_dated_before_our_join_is_fetched_unasked_even_behind_a_rejected_event() {
    let mut model = room();
    (0..3).for_each(|_| chatter(&mut model));
    let (fork, slow_clock) = (model.heads(), model.clock);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    assert!(server.engine.status().to_backfill.is_empty());
    let clock = std::mem::replace(&mut model.clock, slow_clock);
    let last_event = model.add_after(message(MALLORY, "after the join, really"), &fork, &[]);
    let coup = model.levels(MALLORY, json!({MALLORY: 100}));
    let coup = model.add_after(coup, std::slice::from_ref(&last_event), &[]);
    model.clock = clock;
    let parents = [coup, model.order[model.order.len() - 3].clone()];
    let merge = model.add_after(message(FOUNDER, "the first to cite them"), &parents, &[]);
    server.push(&model, &merge);
    server.resync(&model);

    tie_loose_ends(&mut server, &model);

    assert!(server.shown(Display::Quiet).contains(&last_event));
    assert!(server.view().gap(1).unwrap().is_some(), "the rest can wait for a user");
}

#[test]
fn a_branch_from_beside_our_first_join_is_fetched_unasked_though_we_have_joined_again() {
    let mut model = room();
    let fork = model.heads();
    let beside = model.add(message(MALLORY, "beside the join"));
    let branch = model.add(message(MALLORY, "and so on"));
    let mut trunk = fork;
    for _ in 0..3 {
        trunk = vec![model.add_after(message(FOUNDER, "meanwhile"), &trunk, &[])];
    }
    let join = model.add_after(member(ADA, ADA, "join"), &trunk, &[]);
    let mut server =
        Server::new(&Store::new(Sqlite::in_memory().unwrap()).unwrap(), "newcomer", &model);
    server.join(&model, &join);
    server.resync(&model);
    let leave = server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    let join = model.add_after(member(ADA, ADA, "join"), &[leave], &[]);
    server.join(&model, &join);
    let merge = model.add_after(message(FOUNDER, "all together"), &[join, branch], &[]);
    server.push(&model, &merge);
    server.resync(&model);

    tie_loose_ends(&mut server, &model);

    assert!(server.shown(Display::Quiet).contains(&beside));
}

#[test]
fn an_ancestor_that_was_dated_after_our_join_and_is_pushed_again_does_not_stay_a_head() {
    for is_scrolled_first in [false, true] {
        let mut model = room();
        chatter(&mut model);
        let clock = model.clock;
        model.clock += 1_000_000;
        let old = [model.add(topic(MALLORY, "Knitting")), model.add(message(MALLORY, "Purl"))];
        model.clock = clock;
        model.add(topic(FOUNDER, "Soldering"));
        chatter(&mut model);
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        if is_scrolled_first {
            scroll_back(&mut server, &model);
        }

        old.iter().for_each(|id| server.push(&model, id));
        server.resync(&model);
        tie_loose_ends(&mut server, &model);

        assert_eq!(server.view().head_ids(10).unwrap(), model.heads());
        server.assert_agrees(&model);
    }
}

#[test]
fn an_ancestor_that_was_dated_after_our_join_is_not_shown_after_what_its_sender_said_since() {
    let mut model = room();
    chatter(&mut model);
    let clock = model.clock;
    model.clock += 1_000_000;
    let old = model.add(message(MALLORY, "Knit one"));
    model.clock = clock;
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let new = model.add(message(MALLORY, "Purl one"));

    for id in [&new, &old] {
        server.push(&model, id);
        server.resync(&model);
    }

    assert_eq!(server.shown(Display::Live).last(), Some(&new));
}

#[test]
fn a_branch_with_fast_and_slow_clocks_on_it_has_one_head() {
    let mut model = room();
    let (fork, slow_clock) = (model.heads(), model.clock);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let early = model.add_after(topic(MALLORY, "Knitting"), &fork, &[]);
    model.clock = slow_clock;
    let between = model.add_after(message(FOUNDER, "no"), std::slice::from_ref(&early), &[]);
    let late = model.add_after(topic(FOUNDER, "Soldering"), &[between], &[]);
    [&early, &late].into_iter().for_each(|id| server.push(&model, id));
    server.resync(&model);

    server.cite_on_a_witnesses_word(&mut model, &late);
    tie_loose_ends(&mut server, &model);

    let heads = BTreeSet::from_iter(server.view().head_ids(10).unwrap());
    assert_eq!(heads, BTreeSet::from_iter(model.heads()));
    server.assert_agrees(&model);
}

/// The witness has taken it for a head by a wrong clock, and will soon know better.
#[test]
fn an_ancestor_of_our_join_does_not_stay_a_head_on_a_peers_word() {
    for (is_scrolled_first, distance) in [(true, 0), (true, 5), (false, 5)] {
        let mut model = room();
        chatter(&mut model);
        let old = model.add(message(MALLORY, "Purl"));
        (0..distance).for_each(|n| drop(model.add(topic(FOUNDER, &n.to_string()))));
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        server.push(&model, &old);
        server.resync(&model);
        if is_scrolled_first {
            scroll_back(&mut server, &model);
        }

        server.cite_on_a_witnesses_word(&mut model, &old);
        tie_loose_ends(&mut server, &model);

        let heads = server.view().head_ids(10).unwrap();
        assert_eq!(heads, model.heads(), "{is_scrolled_first} {distance}");
        server.assert_agrees(&model);
    }
}

#[test]
fn a_head_from_before_a_rejoin_that_the_resident_lacked_is_merged_on_a_witnesses_word() {
    let mut model = room();
    model.add(model.levels(FOUNDER, json!({ADA: 50})));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let fork = model.heads();
    server.send(&mut model, topic(ADA, "Knitting")).unwrap();
    let leave = server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    let join = model.add_after(member(ADA, ADA, "join"), &fork, &[]);
    server.join(&model, &join);
    server.resync(&model);

    server.cite_on_a_witnesses_word(&mut model, &leave);
    server.restart();

    server.assert_agrees(&model);
}

#[test]
fn an_event_from_before_a_rejoin_that_was_dated_after_our_return_is_no_head_when_pushed_again() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (start, clock) = (model.order.len(), model.clock);
    model.clock += 1_000_000;
    let old = model.add(topic(MALLORY, "Knitting"));
    model.clock = clock;
    model.add(topic(FOUNDER, "Soldering"));
    model.add(member(FOUNDER, ADA, "leave"));
    follow(&mut server, &model, start);
    chatter(&mut model);
    let join = model.add(member(ADA, ADA, "join"));
    server.join(&model, &join);

    server.push(&model, &old);
    server.resync(&model);

    assert_eq!(server.view().head_ids(10).unwrap(), model.heads());
    server.assert_agrees(&model);
}

#[test]
fn messages_from_before_a_clock_was_put_back_are_not_shown_after_later_ones() {
    let mut model = room();
    let slow_clock = model.clock;
    chatter(&mut model);
    let first = model.add(message(MALLORY, "first"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    model.clock = slow_clock;
    let second = model.add(message(MALLORY, "second"));

    [&second, &first].into_iter().for_each(|id| server.push(&model, id));
    server.resync(&model);

    assert_eq!(server.shown(Display::Live).last(), Some(&second));
}

#[test]
fn what_follows_our_join_is_news_whatever_depth_and_time_it_claims() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    model.clock = 0;
    let change = model.sign_after(topic(MALLORY, "Knitting"), &model.heads(), &[]);
    let change = reissued(RoomVersion::V11, &change, "depth", json!(1));
    model.adopt(change.clone());

    server.engine.receive(vec![change], ruma::server_name!("relay"), Arrival::Pushed).unwrap();
    server.run();

    server.assert_agrees(&model);
}

#[test]
fn clients_are_not_given_a_redaction_that_they_would_wrongly_apply() {
    let mut model = room();
    let levels = model.heads();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let joined_at = model.order.len();
    let [spam, ..] = redactions_around_a_demotion(&mut model, &levels);
    follow(&mut server, &model, joined_at);

    let (view, ada) = (server.view(), ADA.try_into().unwrap());
    let log = view.log(LogIndex::MIN..LogIndex::MAX, Direction::Forward, Display::Live, 100);
    let seen =
        log.unwrap().into_iter().filter(|e| view.user_may_see(ada, LogIndex::MAX, e).unwrap());

    assert_eq!(Vec::from_iter(seen.filter_map(|e| e.event.redacts(view.version()))), [spam]);
}

#[test]
fn a_newcomer_does_not_turn_to_itself_for_the_parents_of_its_join() {
    let mut model = room();
    chatter(&mut model);
    let missing = ada_joins(&mut model).engine.status().missing;

    assert!(!missing.is_empty() && missing.values().all(|request| request.author != "newcomer"));
}

/// Both messages are shallower than our join and dated before it. One is pushed to us, and we fetch
/// the other as a tip of its server.
#[test]
fn a_message_on_old_parents_that_we_alone_have_is_passed_on_once_its_state_is_known() {
    let mut model = room();
    let (fork, slow_clock) = (model.heads(), model.clock);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    model.clock = slow_clock;
    let [pushed, fetched] =
        ["Pushed", "Fetched"].map(|it| model.add_after(message(MALLORY, it), &fork, &[]));

    server.push(&model, &pushed);
    server.engine.receive_tips(vec![model[&fetched].event.clone()], server_name!("rogue")).unwrap();
    server.resync(&model);

    assert_eq!(BTreeSet::from_iter(server.tips_for("hub")), [pushed].into());
    assert!(!server.serves("hub", &fetched));
    server.supply_state(&model, &fetched);
    assert!(server.tips_for("hub").contains(&fetched) && server.serves("hub", &fetched));
}

#[test]
fn the_source_of_an_unchecked_state_is_the_last_to_be_asked_about_a_message_that_this_forbids() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync_on_one_peers_word(&model);

    assert_eq!(server.view().tellers_of_verdicts().unwrap(), ["rogue", "hub"]);
}
