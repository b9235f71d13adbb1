//! What a member finds in `/messages`: every honest message, and nothing that they must not see.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;
use wade_lab_check::{NamedState, Verdict, history::Id};

use super::{
    limits::{Limit, had_join_lost},
    record::{Entry, Fate, Record},
    saved::owed_to,
};
use crate::{
    client::{Client, escape, items, text},
    pdu::{MESSAGE, Pdu},
    story::{people::Person, world::World},
};

/// Enough pages for the longest story, unless the server keeps offering empty ones.
const MOST_PAGES: usize = 200;

/// A client's events, oldest first.
pub(super) struct Timeline(Vec<Value>);

impl Timeline {
    /// What the server has already. Going back would make it fetch what it lacks.
    pub(super) async fn as_held(world: &World, client: &Client) -> Result<Self> {
        Self::page_through(world, client, 'f', None).await.map(Self)
    }

    pub(super) async fn scrolled_back(world: &World, client: &Client) -> Result<Self> {
        Ok(Self(Self::page_through(world, client, 'b', None).await?.into_iter().rev().collect()))
    }

    async fn page_through(
        world: &World,
        client: &Client,
        direction: char,
        token: Option<&str>,
    ) -> Result<Vec<Value>> {
        let mut events = Vec::new();
        let mut from = token.map(|token| format!("&from={}", escape(token))).unwrap_or_default();
        for _ in 0..MOST_PAGES {
            let path = world.path(&format!("messages?dir={direction}&limit=100{from}"));
            let page = client.get(&path).await;
            let page = page.with_context(|| format!("saved: {} cannot read", client.id))?;
            events.extend_from_slice(items(&page["chunk"]));
            let is_at_present = direction == 'f' && page["end"] == page["start"];
            match page["end"].as_str().filter(|_| !is_at_present) {
                Some(end) => from = format!("&from={}", escape(end)),
                None => return Ok(events),
            }
        }
        bail!("saved: the pages of {} do not end", client.id)
    }

    pub(super) fn ids(&self) -> BTreeSet<Id> {
        self.0.iter().map(|event| Id::of(&text(&event["event_id"]))).collect()
    }

    fn by_id(&self) -> BTreeMap<Id, &Value> {
        self.0.iter().map(|event| (Id::of(&text(&event["event_id"])), event)).collect()
    }
}

pub(super) struct Reader<'a> {
    pub world: &'a World,
    pub record: &'a Record,
    pub person: &'a Person,
    /// From [`honest_messages`].
    pub honest: &'a BTreeSet<Id>,
}

impl Reader<'_> {
    /// Before any scrolling back, the honest messages that the server is owed are shown.
    pub(super) fn check_unasked(&self, timeline: &Timeline) -> Result<()> {
        self.check_allowed(timeline)?;
        self.check_withdrawals()?;
        self.check_complete(timeline, owed_to(self.world, self.record, self.person)?, "")
    }

    /// A client scrolls back only from a `limited` sync, so each honest message after the last of
    /// those was in a timeline (ruling 15).
    pub(super) async fn check_told(&self) -> Result<()> {
        let (client, token) = (&self.person.client, self.person.picture.borrow().last_gap.clone());
        let later = Timeline::page_through(self.world, client, 'f', Some(&token)).await?;
        for id in Timeline(later).ids().intersection(self.honest) {
            let (me, pdu) = (&client.id, &self.record[*id].pdu);
            let is_told = self.person.picture.borrow().shown.contains(id);
            ensure!(is_told, "saved: {me} was given neither a timeline nor a gap for {pdu}");
            self.world.count("honest messages found in timelines");
        }
        Ok(())
    }

    /// The rest come on scrolling back (limit 2), and the room then begins at its beginning.
    pub(super) fn check_scrolled_back(&self, timeline: &Timeline) -> Result<()> {
        self.check_allowed(timeline)?;
        self.check_complete(timeline, self.record.entries(), " on scrolling back")?;
        let create = timeline.0.iter().position(|event| event["type"] == "m.room.create");
        let (me, before) = (&self.person.client.id, create.unwrap_or(0));
        ensure!(before == 0, "order: {me} finds {before} events before the room's creation");
        let ids = Vec::from_iter(timeline.0.iter().map(|it| Id::of(&text(&it["event_id"]))));
        if let Some((early, late)) = self.record.first_before_an_ancestor(&ids) {
            bail!("order: {me} finds {early} before its ancestor {late}");
        }
        Ok(())
    }

    fn check_complete<'a>(
        &self,
        timeline: &Timeline,
        entries: impl IntoIterator<Item = &'a Entry>,
        when: &str,
    ) -> Result<()> {
        let (me, shown) = (&self.person.client.id, timeline.by_id());
        for Entry { pdu, .. } in entries {
            if self.honest.contains(&pdu.id()) && self.may_see(self.record, pdu)? {
                let event = shown.get(&pdu.id());
                if event.is_none() && self.has_soft_failed_for_good(pdu)? {
                    Limit::LostJoin.count(self.world);
                    continue;
                }
                let event =
                    event.with_context(|| format!("saved: {me} is not shown {pdu}{when}"))?;
                let is_whole = event["content"] == pdu.content || self.record.is_redacted(pdu)?;
                ensure!(is_whole, "saved: {me} is shown {pdu} without its content{when}");
                self.world.count("honest messages found in /messages");
            }
        }
        Ok(())
    }

    /// Whether `message` reached our disk after its sender's join had lost, and they have not been let in since.
    fn has_soft_failed_for_good(&self, message: &Pdu) -> Result<bool> {
        let (disk, room) = (self.world.home_of(self.person).disk(), &self.world.room);
        let Some(came) = disk.first_had(room, message.id()) else { return Ok(false) };
        let held = disk.events_at(room, came.saturating_sub(Duration::from_nanos(1)))?;
        Ok(!disk.events(room)?.in_state().any(|pdu| pdu.is_join_of(&message.sender))
            && had_join_lost(self.record, &held, message)?)
    }

    fn check_allowed(&self, timeline: &Timeline) -> Result<()> {
        let (me, shown) = (&self.person.client.id, timeline.ids());
        ensure!(shown.len() == timeline.0.len(), "order: {me} finds an event twice in /messages");
        for Entry { pdu, verdict, .. } in shown.into_iter().filter_map(|id| self.record.get(id)) {
            ensure!(pdu.kind != "org.matrix.dummy_event", "order: {me} is shown {pdu}");
            let is_accepted = self.record.may_be_accepted(pdu.id());
            ensure!(is_accepted, "converge: {me} is shown {pdu}, which is {verdict:?}");
            let is_secret =
                pdu.kind == MESSAGE && !self.record.may_be(|it| self.may_see(it, pdu))?;
            ensure!(!is_secret, "privacy: {me} is shown {pdu} despite the history visibility");
        }
        Ok(())
    }

    /// A server that has shown a user's redaction of their own message gives its text no more. An earlier
    /// page may have had that, if the redaction had yet to be fetched, so it is asked for again.
    pub(super) async fn check_redactions(&self, timeline: &Timeline) -> Result<()> {
        let client = &self.person.client;
        if self.first_redaction_undone(timeline).is_some()
            && let Some(pdu) =
                self.first_redaction_undone(&Timeline::as_held(self.world, client).await?)
        {
            bail!("privacy: {} is shown {pdu}, and the text that it redacts", client.id);
        }
        Ok(())
    }

    fn first_redaction_undone(&self, timeline: &Timeline) -> Option<&Pdu> {
        let events = timeline.by_id();
        events.keys().filter_map(|&id| Some(&self.record.get(id)?.pdu)).find(|pdu| {
            let own =
                pdu.redacts.and_then(|id| events.get(&id)).filter(|it| it["sender"] == pdu.sender);
            own.is_some_and(|it| it["content"].get("body").is_some())
        })
    }

    /// Whatever a sync showed and full state then refused has been withdrawn by a notice (ruling 6).
    fn check_withdrawals(&self) -> Result<()> {
        let (me, picture) = (&self.person.client.id, self.person.picture.borrow());
        for Entry { pdu, verdict, fate, .. } in
            picture.shown.iter().filter_map(|&id| self.record.get(id))
        {
            if *verdict != Verdict::Accepted && *fate != Fate::CutOff {
                let is_withdrawn = picture.withdrawn.contains(&pdu.id());
                ensure!(is_withdrawn, "converge: {me} was never told that {pdu} is {verdict:?}");
                self.world.count("events shown under partial state and then withdrawn");
            }
        }
        Ok(())
    }

    /// The client-server API's "Room History Visibility", for a user who is joined now.
    fn may_see(&self, history: &Record, pdu: &Pdu) -> Result<bool> {
        let state = history.state_before(pdu)?;
        let membership = history.membership(&state, &self.person.client.id);
        Ok(match history.visibility(&state) {
            "joined" => membership == "join",
            "invited" => ["join", "invite"].contains(&membership),
            _ => true,
        })
    }
}

/// A message may overtake its sender's earlier one only if it does not descend from that (limit 7).
pub(super) fn check_overtaking(world: &World, record: &Record) -> Result<()> {
    for Person { client, overtakings, .. } in &world.people {
        for pair in &*overtakings.borrow() {
            if let Some((early, late)) = record.first_before_an_ancestor(pair) {
                bail!("order: {} was shown {early} before its ancestor {late}", client.id);
            }
            world.count("messages that overtook one that a disk had lost");
        }
    }
    Ok(())
}

/// The messages that must be shown: those that survive, of people whom nobody removed (limit 3).
/// It fails if the oracle rejects one, since its sender was entitled to speak (ruling 5).
pub(super) fn honest_messages(
    world: &World,
    record: &Record,
    state: &NamedState,
) -> Result<BTreeSet<Id>> {
    let mut honest = BTreeSet::new();
    for person in &world.people {
        let user = person.client.id.as_str();
        let departs = |entry: &&Entry| {
            let is_out = |(target, how)| target == user && ["leave", "ban"].contains(&how);
            entry.verdict == Verdict::Accepted && entry.pdu.membership().is_some_and(is_out)
        };
        let departures = Vec::from_iter(record.entries().filter(departs).map(|it| &it.pdu));
        if departures.iter().any(|pdu| pdu.sender != user) {
            continue;
        }
        let is_in = record.membership(state, user) == "join";
        let mut numbers = BTreeSet::new();
        for Entry { pdu, verdict, fate, has_content, .. } in record.entries() {
            if pdu.sender != user || pdu.kind != MESSAGE || *fate != Fate::Sound {
                continue;
            }
            let is_new = pdu.content["number"].as_u64().is_none_or(|it| numbers.insert(it));
            let has_forgotten = !world.home_of(person).losses.borrow().is_empty();
            ensure!(is_new || has_forgotten, "order: one transaction made {pdu} and another");
            let leaves = record.leaves_after(pdu, &departures);
            let is_while_in = leaves.as_ref().is_none_or(|leaves| is_in || !leaves.is_empty());
            if is_while_in && record.membership(&record.state_before(pdu)?, user) == "join" {
                ensure!(*verdict == Verdict::Accepted, "saved: the honest {pdu} is {verdict:?}");
                let Some(leaves) = leaves.filter(|_| *has_content) else { continue };
                if !record.was_out_before_leaving(pdu, &leaves)? {
                    honest.insert(pdu.id());
                }
            }
        }
    }
    Ok(honest)
}
