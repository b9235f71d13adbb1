//! Expiry changes no verdict and no state, and what has expired does not come back.

use std::collections::HashSet;

use rand::{RngExt, seq::IndexedRandom};
use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId, UInt};
use serde_json::json;
use wade_graph::{Draft, EventIndex, Prefix, RoomVersion};
use wade_store::StreamPosition;

use super::{
    cases::{Case, for_seeds},
    model::{FOUNDER, Model, draft, member, message, topic},
    random,
    server::Server,
};
use crate::{Display, LogIndex, unused_nodes::UnusedNodes};

const NOTHING_OWED: EventIndex = EventIndex(u32::MAX);

impl Server {
    /// Lets all but the last `kept` rows expire, and takes them off the disk as the room would.
    pub(super) fn expire(&mut self, kept: u64, owed_from: EventIndex) {
        let end = self.engine.status().log_end;
        let row = LogIndex(end.0 - kept).max(LogIndex::start_of(end.participation()));
        self.engine.expire_before(row, MilliSecondsSinceUnixEpoch(UInt::from(u32::MAX))).unwrap();
        self.run();
        let mut next = Some(LogIndex::MIN);
        while let Some(from) = next {
            next = self.engine.sweep_rows(from, |event| event >= owed_from).unwrap().next;
        }
        let mut events = EventIndex(0)..self.view().bounds(Default::default()).unwrap().1;
        while !events.is_empty() {
            events = self.engine.sweep_outliers(events).unwrap();
        }
        let (view, horizon) = (self.view(), self.engine.status().horizon.shown_from);
        while view.store().remove_marks_before(view.number(), horizon).unwrap() {}

        self.engine.forget_states();
        let mut search = UnusedNodes::new(&view).unwrap();
        while let Some(nodes) = search.next(&view).unwrap() {
            self.engine.remove_nodes(&nodes);
        }
        self.run();
    }

    pub(super) fn has(&self, id: &OwnedEventId) -> bool {
        self.view().find(id).unwrap().is_some()
    }

    /// The content as it is on the disk.
    fn content(&self, id: &OwnedEventId) -> String {
        self.view().find(id).unwrap().unwrap().content().get().to_owned()
    }

    fn nodes(&self) -> usize {
        let (view, mut unread, mut nodes) = (self.view(), 0..u64::MAX, 0);
        while !unread.is_empty() {
            nodes += view.store().last_state_nodes(view.number(), &mut unread).unwrap().len();
        }
        nodes
    }

    fn hears(&mut self, model: &mut Model, draft: Draft) -> OwnedEventId {
        let id = model.add(draft);
        self.push(model, &id);
        id
    }

    pub(super) fn hears_chat(&mut self, model: &mut Model, count: usize) -> Vec<OwnedEventId> {
        (0..count).map(|n| self.hears(model, message(FOUNDER, &n.to_string()))).collect()
    }
}

/// The server `name` has all of a new room.
pub(super) fn room(name: &str) -> (Model, Server) {
    let model = Model::new(RoomVersion::V12, 1);
    let mut server = Server::founding(&Case::chosen(0, &[]).store, name, &model);
    model.order.iter().for_each(|id| server.push(&model, id));
    (model, server)
}

fn redaction(target: &OwnedEventId) -> Draft {
    draft(FOUNDER, "m.room.redaction", None, json!({"redacts": target}))
}

#[test]
fn expiry_at_any_moment_leaves_every_verdict_and_state_right() {
    for_seeds(300, expire_at_random);
}

fn expire_at_random(case: &Case) {
    let mut model = random::room(case);
    let mut server = Server::founding(&case.store, "watcher", &model);
    model.order.iter().for_each(|id| server.push(&model, id));
    let (mut synced, mut token) = (HashSet::new(), LogIndex::MIN);
    for mut rng in case.steps(90) {
        let id = match rng.random_bool(0.5) {
            true => random::grow(&mut model, &mut rng, 0),
            false => {
                let last = Vec::from_iter(model.order.last().cloned());
                model.add_after(message(FOUNDER, "chat"), &last, &[])
            }
        };
        match rng.random_range(0..10) {
            0 => {}
            1 if model[&id].event.state_key().is_none() => server.push_redacted(&model, &id),
            _ => server.push(&model, &id),
        }
        if rng.random_bool(0.2) {
            server.push(&model, model.order.choose(&mut rng).unwrap());
        }
        if rng.random_bool(0.6) {
            server.resync(&model);
        }
        let view = server.view();
        let news = token..view.status().log_end;
        token = news.end;
        for entry in view.log(news, ruma::api::Direction::Forward, Display::Live, 1000).unwrap() {
            assert!(
                synced.insert(entry.event.hash()),
                "{} is shown again",
                model.number(entry.event.id())
            );
        }
        match rng.random_range(0..20) {
            0 => server.restart(),
            1..4 => server.expire(rng.random_range(0..20), NOTHING_OWED),
            4 => {
                server.engine.base.reauthorize_from(LogIndex::start_of(1));
                server.run();
            }
            _ => {}
        }
    }
    // As for any latecomer, a branch from before the horizon counts once somebody merges it.
    for round in 0.. {
        let heads = Vec::from_iter(model.heads().into_iter().take(20));
        if heads.len() == 1 && round > 0 {
            break;
        }
        let id = model.add_after(message(FOUNDER, "merge"), &heads, &[]);
        if !model[&id].accepted {
            return;
        }
        server.push(&model, &id);
        server.resync(&model);
    }
    // From here on every node is read from the disk.
    server.restart();
    server.resync(&model);
    server.assert_agrees(&model);
    let view = server.view();
    let mut states = HashSet::new();
    view.store().visit_states(view.number(), view.id(), |state| _ = states.insert(state)).unwrap();
    states
        .iter()
        .flat_map(|state| state.entries(&view, Prefix::ALL))
        .for_each(|it| _ = it.unwrap());
}

#[test]
fn old_messages_and_their_states_go_and_the_state_stays() {
    let (mut model, mut server) = room("watcher");
    let old = server.hears_chat(&mut model, 20);
    let topics =
        Vec::from_iter((0..20).map(|n| server.hears(&mut model, topic(FOUNDER, &n.to_string()))));
    let new = server.hears_chat(&mut model, 40);
    let nodes = server.nodes();
    server.expire(5, NOTHING_OWED);
    server.restart();

    assert!(old.iter().all(|id| !server.has(id)) && topics.iter().all(|id| server.has(id)));
    assert_eq!(server.shown(Display::Quiet), new[35..]);
    assert_eq!(server.content(&new[34]), "{}", "it stays in the graph until the next checkpoint");
    assert_eq!((nodes, server.nodes()), (24, 1));
    server.assert_agrees(&model);
}

#[test]
fn what_has_expired_is_not_taken_in_or_fetched_again() {
    let (mut model, mut server) = room("watcher");
    let old = server.hears_chat(&mut model, 100);
    server.expire(5, NOTHING_OWED);
    let (before, shown) = (server.engine.status(), server.shown(Display::Quiet));
    model.order.iter().for_each(|id| server.push(&model, id));
    let after = server.engine.status();
    assert_eq!((after.log_end, after.heads, after.pending), (before.log_end, before.heads, 0));
    assert_eq!(server.content(&old[94]), "{}");
    let events = [&old[0], &old[99]].map(|id| model[id].event.clone());
    assert_eq!(server.engine.too_old_among(&events).unwrap(), old[..1]);

    // A server that was cut off for all that time has built on the fiftieth.
    let late = model.add_after(topic(FOUNDER, "From afar"), &old[50..=50], &[]);
    let merge = model.add(message(FOUNDER, "Back again"));
    server.push(&model, &late);
    server.push(&model, &merge);
    server.resync(&model);
    server.assert_agrees(&model);
    assert!(old[..50].iter().all(|id| !server.has(id)));
    assert_eq!(server.shown(Display::Quiet), [shown, vec![late, merge]].concat());
}

#[test]
fn our_message_stays_whole_until_it_has_been_delivered() {
    let (mut model, mut server) = room("home");
    server.send(&mut model, member("@ada:home", "@ada:home", "join")).unwrap();
    let [delivered, owed] = ["delivered", "owed"]
        .map(|text| server.send(&mut model, message("@ada:home", text)).unwrap());
    server.hears_chat(&mut model, 60);
    let index = server.view().find(&owed).unwrap().unwrap().index;
    server.expire(0, index);
    server.restart();
    assert!(!server.has(&delivered) && server.serves("hub", &owed));
    assert!(server.view().meta(index).unwrap().state_before().is_some());

    server.expire(0, NOTHING_OWED);
    assert!(!server.has(&owed));
}

#[test]
#[should_panic(expected = "known issue: replaced state stays beyond any budget")]
fn a_topic_that_was_replaced_long_ago_expires() {
    let (mut model, mut server) = room("watcher");
    let [old, _] = ["Old", "New"].map(|text| server.hears(&mut model, topic(FOUNDER, text)));
    server.hears_chat(&mut model, 60);
    server.expire(0, NOTHING_OWED);
    assert!(!server.has(&old), "known issue: replaced state stays beyond any budget");
}

#[test]
fn an_event_that_cites_a_message_as_an_auth_event_stays_readable() {
    let (mut model, mut server) = room("watcher");
    let cited = server.hears(&mut model, message(FOUNDER, "Not a state event"));
    let event = model.sign_after(topic(FOUNDER, "Odd"), &model.heads(), &[]);
    let odd = super::model::reissued(RoomVersion::V12, &event, "auth_events", json!([cited]));
    let id = odd.id().to_owned();
    server.offer(odd, crate::Arrival::Pushed).unwrap();
    server.hears_chat(&mut model, 60);
    server.expire(0, NOTHING_OWED);
    server.restart();
    assert!(server.has(&id));
    assert_eq!(server.content(&cited), "{}");
}

#[test]
fn erased_content_does_not_come_back_and_what_the_rules_read_is_not_erased() {
    let (mut model, mut server) = room("watcher");
    let mut levels = model.levels(FOUNDER, json!({}));
    levels.content.insert("notifications".into(), json!({"room": 7}).try_into().unwrap());
    let [said, kept, levels] = [message(FOUNDER, "Oops"), message(FOUNDER, "Fine"), levels]
        .map(|draft| server.hears(&mut model, draft));
    server.hears(&mut model, redaction(&said));
    server.hears(&mut model, redaction(&levels));
    server.hears(&mut model, member("@eve:rogue", "@eve:rogue", "join"));
    server
        .hears(&mut model, Draft { sender: "@eve:rogue".try_into().unwrap(), ..redaction(&kept) });
    assert!(server.content(&said).contains("Oops"));

    while server.engine.erase_redacted(StreamPosition(u64::MAX)).unwrap() {}
    server.push(&model, &said);
    assert_eq!(server.content(&said), "{}");
    assert!(server.content(&kept).contains("Fine"));
    assert!(server.content(&levels).contains("notifications"));
}

#[test]
fn a_state_event_stays_redacted_when_its_redaction_has_expired() {
    let (mut model, mut server) = room("watcher");
    let mut levels = model.levels(FOUNDER, json!({}));
    levels.content.insert("note".into(), "Rude".into());
    let targets = [topic(FOUNDER, "Rude"), levels].map(|draft| server.hears(&mut model, draft));
    let [of_topic, _] = targets.each_ref().map(|id| server.hears(&mut model, redaction(id)));
    server.hears_chat(&mut model, 60);
    server.expire(0, NOTHING_OWED);
    server.restart();

    assert!(!server.has(&of_topic));
    for id in &targets {
        let view = server.view();
        let shown = view.shown(view.find(id).unwrap().unwrap()).unwrap();
        assert!(!shown.event.content().get().contains("Rude"));
    }
}

#[test]
fn a_message_that_was_dated_days_ahead_does_not_come_back_after_that_date() {
    let (mut model, mut server) = room("watcher");
    let date = u64::from(u32::MAX) + 2 * 24 * 3_600_000;
    let postdated = model.sign_after(message(FOUNDER, "From the future"), &model.heads(), &[]);
    let postdated =
        super::model::reissued(RoomVersion::V12, &postdated, "origin_server_ts", json!(date));
    let postdated = model.adopt(postdated);
    server.push(&model, &postdated);
    server.hears_chat(&mut model, 60);
    server.expire(5, EventIndex(u32::MAX));
    assert!(!server.has(&postdated) || server.content(&postdated) == "{}");
    server.hears_chat(&mut model, 20);
    let (end, date) = (server.engine.status().log_end, UInt::new(date).unwrap());
    server.engine.expire_before(end, MilliSecondsSinceUnixEpoch(date)).unwrap();
    server.run();

    server.push(&model, &postdated);
    server.resync(&model);

    assert!(!server.shown(Display::Live).contains(&postdated));
}

/// The server hears the topic. Its redaction is then on a branch that comes after its like have expired.
fn redaction_on_an_expired_branch(
    later: usize,
) -> (Model, Server, OwnedEventId, Vec<OwnedEventId>) {
    let (mut model, mut server) = room("watcher");
    let rude = server.hears(&mut model, topic(FOUNDER, "Rude"));
    let fork = server.hears_chat(&mut model, 3).split_off(2);
    let late = model.sign_after(redaction(&rude), &fork, &[]);
    server.hears_chat(&mut model, 100);
    server.expire(5, NOTHING_OWED);
    let mut branch = vec![model.adopt(late)];
    for n in 0..later {
        branch.push(model.add_after(message(FOUNDER, &n.to_string()), &branch[n..], &[]));
    }
    (model, server, rude, branch)
}

fn is_redacted(server: &Server, id: &OwnedEventId) -> bool {
    let view = server.view();
    view.shown(view.find(id).unwrap().unwrap()).unwrap().event.content().get() == "{}"
}

#[test]
fn a_redaction_of_state_applies_however_late_it_comes() {
    for (later, is_pushed) in [(0, false), (0, true), (20, true)] {
        let (mut model, mut server, rude, branch) = redaction_on_an_expired_branch(later);
        branch.iter().filter(|_| is_pushed).for_each(|id| server.push(&model, id));
        server.hears(&mut model, message(FOUNDER, "Back again"));
        server.resync(&model);

        assert!(is_redacted(&server, &rude), "{later} later, pushed: {is_pushed}");
        server.hears_chat(&mut model, 100);
        server.expire(0, NOTHING_OWED);
        server.push(&model, &branch[0]);
        server.resync(&model);
        assert!(is_redacted(&server, &rude) && server.shown(Display::Quiet).is_empty());
    }
}
