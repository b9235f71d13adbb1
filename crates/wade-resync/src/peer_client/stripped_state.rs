//! Seeking whole the state events that a room holds [stripped](wade_rooms::Status::stripped) (ruling 26).
//!
//! The witnesses and the event's own server are asked for it. Most servers apply history visibility to
//! `/event` and not to `/state`, so where that may be the reason, only their state settles it.
//!
//! A server that has missed a redaction from before our join gives the event whole. So if a witness has old
//! state stripped, another's copy is taken only once the history since then has shown no redaction.
//! The same goes for content that we hold and [withhold](wade_rooms::Status::withheld_state).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rand::seq::IteratorRandom;
use ruma::{OwnedEventId, OwnedServerName, api::federation::event::get_event};
use tokio::time::{self, Instant};
use wade_graph::{Body, Event, EventIndex, Graph, Prefix, Unverified, Verified};
use wade_keys::Route;
use wade_protocol::Extension;
use wade_rooms::{ContentSearch, HistorySince, MAX_MODERATORS, Room, Rooms, Status, View};
use wade_tasks::{Backoff, spawn_worker};

use super::{Copies, PeerClient, PeerClients, Question};
use crate::failure::{Failure, Result};

const ROUNDS: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_hours(1));
/// A member can cause any number of rounds, so each is followed by a rest of so many times its downloads.
const REST: u32 = 4;
const STATE_TIMEOUT: Duration = Duration::from_mins(2);
/// A state with more entries is downloaded from one witness only.
pub(super) const LARGE_STATE: u32 = 10_000;
/// With fewer witnesses than this, other members are asked too.
const FEWEST_ASKED: usize = 3;
/// In each round, until all have been heard.
const ASKED_FOR_AN_ACL: usize = 32;

struct Sought {
    event: Arc<Event>,
    holders: BTreeSet<OwnedServerName>,
    /// Whether some are left for later rounds.
    has_further_holders: bool,
    proof: Proof,
    /// Its own server, if [that one's word settles it](is_settled_by_its_author).
    decider: Option<OwnedServerName>,
    /// Whether we would know of its redaction. What the rules read is taken whole in any case.
    history: HistorySince,
    /// Those of the holders whose stripped copy counts against another's whole one.
    witnesses: BTreeSet<OwnedServerName>,
}

/// What shows that a server has no more than a stripped copy.
#[derive(PartialEq)]
enum Proof {
    Event,
    StateBefore(OwnedEventId),
    /// No event follows it yet, so no state that can be asked for has it.
    NoneYet,
}

/// Where the content is, of an event that may have been redacted.
enum Whole {
    /// A holder serves it.
    Given(Vec<Verified>),
    /// We have it, and a witness's state had it stripped. No holder's copy proves anything, so the history decides.
    Withheld,
}

/// The servers that have shown it, for each event.
type Heard = BTreeSet<(EventIndex, OwnedServerName)>;

impl PeerClients {
    pub async fn seek_stripped_state(self, rooms: Rooms) {
        let mut attended = BTreeSet::new();
        loop {
            for room in rooms.awaiting_content().await {
                if attended.insert(room.view().number()) {
                    spawn_worker("stripped state", self.clone().keep_seeking(room));
                }
            }
        }
    }

    async fn keep_seeking(self, room: Room) {
        let (mut watch, mut heard, mut pause) = (room.watch(), Heard::new(), ROUNDS.first);
        while watch.wait_for(|it| !it.state.is_partial() && !it.stripped.is_empty()).await.is_ok() {
            let before = room.status();
            pause = if before.awaits_content() { ROUNDS.first } else { ROUNDS.after(pause) };
            heard.retain(|(event, _)| before.stripped.contains_key(event));
            let awaits_a_child = self.ask_holders(&room, &mut heard).await.unwrap_or_else(|why| {
                tracing::warn!(room = %room.id(), "stripped state will be sought again: {why}");
                false
            });
            time::sleep(ROUNDS.first).await;
            let has_news = |now: &Status| {
                now.awaits_content()
                    || now.is_comparable() && !before.is_comparable()
                    || awaits_a_child && now.heads != before.heads
            };
            tokio::select! {
                _ = room.until(has_news) => pause = Duration::ZERO,
                () = until_a_dispute_ends(&room) => {}
                () = time::sleep(pause) => {}
            }
        }
    }

    /// Asks all who have not been `heard`. Says whether some event has [no proof yet](Proof::NoneYet).
    async fn ask_holders(&self, room: &Room, heard: &mut Heard) -> Result<bool> {
        let (listed, mut sought, is_large) = room.read(plan).await?;
        // Only a Wade server gives an ACL whole that has been redacted.
        for acl in sought.iter_mut().filter(|it| it.event.is_server_acl()) {
            let members = room.status().destinations;
            let wade = members.servers().filter(|it| self.keys.shares(it, Extension::Heads));
            let mut unheard = Vec::from_iter(wade.cloned());
            unheard.retain(|it| !heard.contains(&(acl.event.index, it.clone())));
            acl.has_further_holders = unheard.len() > ASKED_FOR_AN_ACL;
            acl.holders.extend(unheard.into_iter().sample(&mut rand::rng(), ASKED_FOR_AN_ACL));
        }
        let mut searches =
            BTreeMap::from_iter(listed.into_iter().map(|it| (it, ContentSearch::Over)));
        let (servers, mut downloading) =
            (BTreeSet::from_iter(sought.iter().flat_map(|it| it.holders.clone())), Duration::ZERO);
        let mut whole = BTreeMap::new();
        let (is_member, mut loaded) = (room.status().is_comparable(), BTreeMap::new());
        // Each event's decider is asked before the others.
        let turns =
            [true, false].map(|is_first| servers.iter().map(move |it| (is_first, it.clone())));
        for (is_first, server) in Vec::from_iter(turns.into_iter().flatten().filter(|_| is_member))
        {
            let source = self.source(room, server.clone()).by(Route::BetterCopy);
            let loaded = loaded.entry(server.clone()).or_default();
            for it in &sought {
                let index = it.event.index;
                if is_first != (it.decider.as_ref() == Some(&server))
                    || !it.holders.contains(&server)
                    || heard.contains(&(index, server.clone()))
                    || whole.contains_key(&index) && !it.witnesses.contains(&server)
                {
                    continue;
                }
                match source.seek_whole(it, loaded, &mut downloading).await {
                    Ok(Some(copy)) => _ = whole.insert(index, copy),
                    Ok(None) if it.proof == Proof::NoneYet => {}
                    Ok(None) if whole.contains_key(&index) => {
                        _ = heard.insert((index, server.clone()))
                    }
                    Ok(None) if is_first || is_large && it.proof != Proof::Event => {
                        heard.extend(it.holders.iter().map(|holder| (index, holder.clone())));
                    }
                    Ok(None) => _ = heard.insert((index, server.clone())),
                    Err(why) if it.proof == Proof::Event && is_not_found(&why) => {}
                    Err(why) => {
                        tracing::debug!(room = %room.id(), "no content for the state yet: {why}");
                        break;
                    }
                }
            }
        }
        for Sought { event, holders, has_further_holders, history, witnesses, .. } in &sought {
            let is_heard = |it: &OwnedServerName| heard.contains(&(event.index, it.clone()));
            let search = match whole.remove(&event.index) {
                Some(Whole::Given(copy)) if !witnesses.iter().any(is_heard) => {
                    room.take_content(event.index, copy).await?;
                    ContentSearch::Unfinished
                }
                Some(_) if *history == HistorySince::Awaited => ContentSearch::Disputed,
                None if *has_further_holders => ContentSearch::Unfinished,
                None if !holders.is_empty() && holders.iter().all(is_heard) => ContentSearch::Over,
                _ => ContentSearch::Unfinished,
            };
            searches.insert(event.index, search);
        }
        room.record_content_searches(searches.into_iter().collect()).await?;
        time::sleep(REST * downloading).await;
        Ok(sought.iter().any(|it| it.proof == Proof::NoneYet))
    }
}

impl PeerClient {
    /// Gives the room the whole event if this server has it, or the caller if it may have been redacted.
    /// The server's states before the `loaded` events are stored.
    async fn seek_whole(
        &self,
        Sought { event, proof, history, .. }: &Sought,
        loaded: &mut BTreeSet<OwnedEventId>,
        downloading: &mut Duration,
    ) -> Result<Option<Whole>> {
        let (id, index) = (event.id().to_owned(), event.index);
        let look =
            move |view: &View| -> Result<_> { Ok((view.has_intact(&id)?, view.withholds(index))) };
        let (is_held, is_withheld) = self.room.read(look.clone()).await?;
        if is_held && !is_withheld {
            return Ok(None);
        }
        let (is_loaded, mut whole) =
            (matches!(proof, Proof::StateBefore(at) if loaded.contains(at)), None);
        if !is_loaded {
            match self.ask_for_whole(event, is_held).await {
                Ok(copy) => whole = copy.map(Whole::Given),
                Err(why) if !is_not_found(&why) || *proof == Proof::Event => return Err(why),
                Err(_) => {}
            }
        }
        if let Proof::StateBefore(at) = proof
            && !(whole.is_some() || is_loaded || is_held)
        {
            let (_turn, began) =
                (self.whole_states().take(self.room.id().to_owned()).await, Instant::now());
            self.by(Route::State).load_state(at, STATE_TIMEOUT).await?;
            *downloading += began.elapsed();
            loaded.insert(at.clone());
        }
        if whole.is_none() && *proof != Proof::Event && self.room.read(look).await? == (true, true)
        {
            whole = Some(Whole::Withheld);
        }
        match whole.take_if(|_| *history == HistorySince::Fetched) {
            Some(Whole::Given(copies)) => self.room.take_content(index, copies).await?,
            Some(Whole::Withheld) => self.room.take_content(index, Vec::new()).await?,
            None => {}
        }
        Ok(whole)
    }

    /// `None` if the server has `event` stripped. No copy is needed of one that `is_held` whole.
    async fn ask_for_whole(&self, event: &Event, is_held: bool) -> Result<Option<Vec<Verified>>> {
        if is_held {
            return Ok((self.body_of(event).await? == Some(Body::Intact)).then(Vec::new));
        }
        let answer = self.ask_only(Question::Event(event.id().into(), Copies::Intact)).await?;
        Ok(Some(answer.events).filter(|copies| !copies.is_empty()))
    }

    /// How the server gives an `event` that we hold. `None` if it gives something else.
    pub(super) async fn body_of(&self, event: &Event) -> Result<Option<Body>> {
        let pdu = self.send(get_event::v1::Request::new(event.id().into())).await?.pdu;
        let theirs = Unverified::parse(self.room.version(), &pdu).ok();
        Ok(theirs.filter(|it| it.id() == event.id()).map(|it| it.body()))
    }
}

/// Backfill fetches the history that settles it.
async fn until_a_dispute_ends(room: &Room) {
    let disputed = |status: &Status| {
        let all = status.stripped.iter().filter(|(_, it)| **it == ContentSearch::Disputed);
        Vec::from_iter(all.map(|(&event, _)| event))
    };
    let has_ended = move |view: &View| -> wade_rooms::Result<_> {
        for event in disputed(view.status()) {
            if view.history_since(event)? != HistorySince::Awaited
                || view.shown(view.event(event)?)?.redacted_because.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    };
    room.until(|status| !disputed(status).is_empty()).await;
    while !room.read(has_ended).await.unwrap_or(false) {
        time::sleep(ROUNDS.first).await;
    }
}

fn is_not_found(failure: &Failure) -> bool {
    failure.anybodys_refusal().is_some_and(|it| it.status == 404)
}

/// The events that the room lists, those of them that are worth asking for, and whether its state is large.
fn plan(view: &View) -> Result<(Vec<EventIndex>, Vec<Sought>, bool)> {
    let Status { stripped, destinations, state, us, .. } = view.status();
    let may_be_asked = |it: &OwnedServerName| it != us && destinations.contains(it);
    let named = view.status().via.iter().cloned().chain(view.moderators_servers(MAX_MODERATORS)?);
    let mut witnesses = BTreeSet::from_iter(named.filter(may_be_asked));
    let named = witnesses.clone();
    let others = destinations.servers().filter(|it| !witnesses.contains(*it)).cloned();
    witnesses.extend(Vec::from_iter(others.take(FEWEST_ASKED.saturating_sub(witnesses.len()))));

    let mut sought = Vec::new();
    for &index in stripped.keys() {
        let (event, meta) = (view.event(index)?, view.meta(index)?);
        let may_be_hidden = view.may_be_hidden_from_us(&event)?;
        // A large room's state has thousands of redacted members, and a peer had no other reason to strip these.
        let is_redacted_member = event.membership().is_some()
            && !may_be_hidden
            && meta.log_index.is_none()
            && !meta.is_rejected();
        let is_intact = view.has_intact(event.id())?;
        if is_redacted_member && !is_intact
            || is_intact && !view.withholds(index)
            || !event.is_server_acl() && view.shown(event.clone())?.redacted_because.is_some()
        {
            continue;
        }
        let mut holders = witnesses.clone();
        holders.extend(event.author().map(ToOwned::to_owned).filter(may_be_asked));
        let proof = if may_be_hidden { state_with(view, &event)? } else { Proof::Event };
        let author = event.author().map(ToOwned::to_owned);
        let (decider, history) = match is_settled_by_its_author(view, &event)? {
            true => (author, view.history_since(index)?),
            false => (None, HistorySince::Fetched),
        };
        sought.push(Sought {
            event,
            holders,
            has_further_holders: false,
            proof,
            decider,
            history,
            witnesses: named.clone(),
        });
    }
    let is_large = state.known().tally(view, Prefix::ALL)?.entries > LARGE_STATE;
    Ok((stripped.keys().copied().collect(), sought, is_large))
}

/// Whether `event` counts as redacted if its own server has it stripped. Its redaction may lie before our join,
/// so a copy from a server that has missed that would stay whole here. What the rules read is needed all the same.
pub(super) fn is_settled_by_its_author(view: &View, event: &Event) -> Result<bool> {
    Ok(event.state_key().is_some()
        && view.status().join_boundary.is_after(event)
        && !event.is_server_acl()
        && !event.loses_rules_when_redacted()
        && !view.meta(event.index)?.is_rejected())
}

/// A state that has `event`. If ours lacks it, a peer's latest may have it, or have it in its auth chain.
fn state_with(view: &View, event: &Event) -> Result<Proof> {
    let Some(entry) = event.entry() else { return Ok(Proof::Event) };
    let is_current = view.status().state.known().get(view, entry.slot)? == Some(entry);
    for &head in &view.status().heads {
        let Some(before) = view.meta(head)?.state_before() else { continue };
        if !is_current || before.known().get(view, entry.slot)? == Some(entry) {
            return Ok(Proof::StateBefore(view.event(head)?.id().to_owned()));
        }
    }
    Ok(Proof::NoneYet)
}
