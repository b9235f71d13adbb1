//! A client that follows `/sync` throughout, and checks each answer as it comes.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Result, ensure};
use rand::{RngExt, rngs::StdRng};
use serde_json::{Value, json};
use tokio::time::sleep;
use wade_lab_check::{NamedState, history::Id};

use super::{a_while, people::Person, world::World};
use crate::{
    client::{escape, items, text},
    kernel::now,
    pdu::home_of,
};

const PARTIAL: &str = "org.riverbendcommons.partial_state";
const WITHDRAWN: &str = "org.riverbendcommons.withdrawn";
const LOST_TOKEN: &str = "org.riverbendcommons.lost_token";
const MADE_UP: &str = "org.riverbendcommons.made_up";
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(3);

pub(super) fn state_of<'a>(events: impl IntoIterator<Item = &'a Value>) -> NamedState {
    let entry = |event: &Value| {
        let key = (text(&event["type"]), text(event.get("state_key")?));
        Some((key, Id::of(&text(&event["event_id"]))))
    };
    events.into_iter().filter_map(entry).collect()
}

/// The content of each state event.
pub(super) type Contents = BTreeMap<Id, Value>;

pub(super) fn contents_of<'a>(events: impl IntoIterator<Item = &'a Value>) -> Contents {
    let state = events.into_iter().filter(|event| event.get("state_key").is_some());
    state.map(|event| (Id::of(&text(&event["event_id"])), event["content"].clone())).collect()
}

/// What a client has made of its syncs.
#[derive(Default)]
pub(super) struct Picture {
    pub is_lazy: bool,
    pub is_joined: bool,
    pub is_partial: bool,
    pub state: NamedState,
    /// As each event last came into that state.
    pub contents: Contents,
    /// The last count that it was given.
    pub joined_members: Option<u64>,
    pub shown: BTreeSet<Id>,
    /// The IDs of those, as a client would name them.
    pub timeline: Vec<String>,
    pub withdrawn: BTreeSet<Id>,
    /// The token of the last sync that was `limited`, or that showed the room anew.
    pub last_gap: String,
    since: String,
    /// Also what it was shown before it lost a token.
    ever_shown: BTreeSet<Id>,
    /// Each sender's messages, by their numbers.
    messages: BTreeMap<String, BTreeSet<(u64, Id)>>,
}

/// Ends only at a broken promise.
pub(super) async fn follow(world: &World, me: &Person, mut rng: StdRng) -> Result<()> {
    let (is_lazy, limit) = (rng.random_bool(0.7), [2, 10, 100][rng.random_range(..3_usize)]);
    let field = if rng.random() { "state_after" } else { "state" };
    let filter =
        json!({ "state": { "lazy_load_members": is_lazy }, "timeline": { "limit": limit } });
    let query = format!(
        "timeout=600000&use_state_after={}&filter={}",
        field == "state_after",
        escape(&json!({ "room": filter }).to_string())
    );
    me.picture.borrow_mut().is_lazy = is_lazy;
    let server = world.home_of(me);
    let mut last_answered = now();
    while !server.is_destroyed() {
        let path = format!("/sync?{query}&since={}", me.picture.borrow().since);
        let asked = now();
        match me.client.get(&path).await {
            // Lost on the way, so the same token is used again.
            Ok(_) if rng.random_ratio(1, 20) => {}
            Ok(sync) => {
                if sync[LOST_TOKEN] == true {
                    let is_excused = server.has_lost(last_answered, now());
                    ensure!(is_excused, "order: {}'s token is taken for lost", me.client.id);
                    let Picture { ever_shown, .. } = me.picture.take();
                    me.picture.replace(Picture { is_lazy, ever_shown, ..Picture::default() });
                }
                last_answered = asked;
                me.picture.borrow_mut().add(world, me, &sync, field)?;
            }
            Err(failure) if failure.is("M_UNKNOWN_POS") || failure.is("M_UNKNOWN_TOKEN") => {
                let is_excused =
                    failure.is("M_UNKNOWN_TOKEN") && server.has_lost(Duration::ZERO, now());
                ensure!(is_excused, "order: {} cannot go on: {failure}", me.client.id);
                me.picture.replace(Picture { is_lazy, ..Picture::default() });
                let is_over = now() > world.storm_ends.get();
                sleep(if is_over { super::RESYNC / 4 } else { PAUSE_AFTER_FAILURE }).await;
            }
            Err(_) => sleep(PAUSE_AFTER_FAILURE).await,
        }
        sleep(a_while(Duration::from_secs(4), &mut rng)).await;
    }
    std::future::pending().await
}

impl Picture {
    fn add(&mut self, world: &World, me: &Person, sync: &Value, field: &str) -> Result<()> {
        self.since = text(&sync["next_batch"]);
        let [joined, left] =
            ["join", "leave"].map(|section| sync["rooms"][section].get(&world.room));
        let Some(entry) = joined.or(left) else {
            // A user whose join lost in resolution can go from `join` straight to one of these.
            if ["invite", "knock"].iter().any(|it| sync["rooms"][it].get(&world.room).is_some()) {
                (self.is_joined, self.is_partial, self.joined_members) = (false, false, None);
            }
            return Ok(());
        };
        tracing::debug!("{} syncs {}", me.client.id, sync["rooms"]);
        if entry["timeline"]["limited"] == true || !self.is_joined {
            self.last_gap.clone_from(&self.since);
        }
        // A room that a client comes back to starts afresh, as a new one does.
        if joined.is_some() && !self.is_joined {
            self.state.clear();
        }
        (self.is_joined, self.is_partial) = (joined.is_some(), entry[PARTIAL] == true);
        if self.is_partial {
            world.count("syncs with partial state");
        }
        self.withdrawn
            .extend(items(&entry[WITHDRAWN]["events"]).iter().map(|id| Id::of(&text(id))));
        // Like a real client, it learns of an empty slot from a made-up event alone (ruling 6).
        let (emptied, state): (Vec<_>, Vec<_>) =
            items(&entry[field]["events"]).iter().partition(|it| it["unsigned"][MADE_UP] == true);
        for key in state_of(emptied).keys() {
            self.state.remove(key);
        }

        let timeline = items(&entry["timeline"]["events"]);
        me.reads(timeline);
        timeline.iter().try_for_each(|event| self.show(world, me, event))?;
        self.contents.extend(contents_of(state.iter().copied()));
        self.state.extend(state_of(state));
        if field == "state" {
            self.contents.extend(contents_of(timeline));
            self.state.extend(state_of(timeline));
        }
        if self.is_joined && !self.is_lazy {
            world.check_complete(&me.client, self.state.keys().map(|(_, key)| key.clone()))?;
        }
        self.check_count(world, me, entry["summary"]["m.joined_member_count"].as_u64())
    }

    /// A sync is flagged as partial or has counted all the members, and never both (ruling 7).
    fn check_count(&mut self, world: &World, me: &Person, count: Option<u64>) -> Result<()> {
        let me = &me.client.id;
        if self.is_partial || !self.is_joined {
            ensure!(!self.is_partial || count.is_none(), "partial: {me} was given a count");
            self.joined_members = None;
            return Ok(());
        }
        self.joined_members = count.or(self.joined_members);
        let is_whole = self.joined_members > Some(world.lurkers.len() as u64);
        ensure!(is_whole || !self.is_lazy, "partial: {me} has no flag, and a count of {count:?}");
        Ok(())
    }

    fn show(&mut self, world: &World, me: &Person, event: &Value) -> Result<()> {
        let overtakings = &me.overtakings;
        let (me, id, sender) = (&me.client.id, text(&event["event_id"]), text(&event["sender"]));
        ensure!(self.ever_shown.insert(Id::of(&id)), "order: {me} was shown {id} twice");
        self.shown.insert(Id::of(&id));
        self.timeline.push(id.clone());
        ensure!(event["type"] != "org.matrix.dummy_event", "order: {me} was shown a dummy event");
        world.count("events shown in syncs");

        let Some(number) = event["content"]["number"].as_u64() else { return Ok(()) };
        let home = home_of(&sender);
        // A server's later events need not descend from those that it lost with a disk (limit 7).
        let has_lost = home.is_some_and(|home| !world.servers[home].losses.borrow().is_empty());
        let earlier = self.messages.entry(sender.clone()).or_default();
        for &(before, overtaker) in earlier.iter().rev().take_while(|it| it.0 >= number) {
            ensure!(
                has_lost,
                "order: {me} was shown message {number} of {sender}, {id}, after {before}"
            );
            overtakings.borrow_mut().push([overtaker, Id::of(&id)]);
        }
        earlier.insert((number, Id::of(&id)));
        Ok(())
    }
}
