//! Fetching the history before a participation, when a user scrolls back to it.

use std::{collections::BTreeSet, hash::Hash, mem, sync::Arc, time::Duration};

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use quick_cache::sync::Cache;
use ruma::{OwnedEventId, OwnedServerName, api::Direction};
use tokio::time::{self, Instant};
use wade_graph::EventHash;
use wade_resync::{
    failure::{Failure, RemoteError, Result},
    peer_client::{PROMPT_PAGE, PeerClient},
};
use wade_rooms::{Display, Gap, History, HistoryIndex, LogIndex, Room, Stop, SuppliedState, View};
use wade_tasks::{joined, spawn};

use super::{
    Remote,
    history_sources::SERVERS_TO_TRY,
    left_out_branches::{CheckedPage, CutPages, SLOW_PAGE, ask_for_frontier},
    stuck_gaps::Place,
    tellers::Tellers,
    told_states::learn_state,
};

/// How long a user waits. The work goes on for the next request to find.
pub(super) const DEADLINE: Duration = Duration::from_secs(10);

/// If a server's page has not come after this long, the next server is asked too.
const HEAD_START: Duration = Duration::from_secs(1);
/// How far we read on past a page whose states the server cannot tell, to work them out ourselves.
const MAX_PAGES_AHEAD: usize = 10;
/// So many pages can reach the room's creation from this depth.
const SHORT_HISTORY: u64 = 1000;
/// Of so many events above a gap, the authors are asked for it.
const AUTHORS_TO_TRY: usize = 10;
/// A page can have a hundred authors.
const MAX_ASKED_FOR_CONTENT: usize = 12;

/// A scroll that misses its room among more only waits for a peer, as any other does.
pub(super) const MOST_FED_AT_ONCE: usize = 64;

const REMEMBERED_FOR: Duration = Duration::from_mins(5);
const MOST_REMEMBERED: usize = 4096;

/// What backfill has lately tried, or failed with. Or each page would wait for it anew.
#[derive(Clone)]
pub(super) struct Recent<K>(Arc<Cache<K, Instant>>);

impl<K: Eq + Hash> Recent<K> {
    pub(super) fn new() -> Self {
        Self(Cache::new(MOST_REMEMBERED).into())
    }

    pub(super) fn insert(&self, key: K) {
        self.0.insert(key, Instant::now());
    }

    fn remove(&self, key: &K) {
        self.0.remove(key);
    }

    pub(super) fn includes(&self, key: &K) -> bool {
        self.0.get(key).is_some_and(|since| since.elapsed() < REMEMBERED_FOR)
    }
}

impl Recent<OwnedServerName> {
    pub(super) fn note(&self, failure: &Failure) {
        if let Failure::Peer(server, error) = failure
            && error.refusal().is_none()
        {
            self.insert(server.clone());
        }
    }
}

/// What has come of asking for more history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backfill {
    Grown,
    /// It is on its way, or a server that may have it is out of reach.
    NotYet,
    /// There is [no more to wait for](super::stuck_gaps). The gap stays open for another try.
    Lost,
}

/// What became of a gap's frontier.
enum Frontier {
    Moved,
    /// See [`Remote::learn_of_earlier_stays`].
    AwaitsFullState,
    Stuck {
        has_any_answered: bool,
        /// But for those that have been given up, or that could only repeat what we were given.
        have_all_answered: bool,
        /// All have answered, or the others have had their time.
        has_waited: bool,
        /// Some of it cannot be stored, and from now on its parents are asked for instead.
        has_passed: bool,
        /// If pages were cut short, the events to do without.
        left_out: Option<BTreeSet<OwnedEventId>>,
    },
}

/// What a page is fetched for.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    /// To extend the history before this participation.
    Gap(u32),
    Excerpt,
}

/// Whether a server has said that it will not help, so that asking again soon is of no use.
pub(super) fn is_denial(failure: &Failure) -> bool {
    matches!(failure.denial().map(u16::from), Some(400 | 403..=405))
}

/// Whether a few pages reach the room's creation.
pub fn has_a_short_history(room: &Room) -> bool {
    room.status().join_boundary.depth <= SHORT_HISTORY
}

/// Whether any of `ids` is no longer in the frontier before `participation`.
async fn has_lost_any(room: &Room, participation: u32, ids: &[OwnedEventId]) -> Result<bool> {
    let gap = room.read(move |view| view.gap(participation)).await?;
    Ok(gap.is_none_or(|gap| ids.iter().any(|id| !gap.frontier.contains(id))))
}

/// The servers that made the oldest events which `participation` has, and so had those before them.
fn authors_above_gap(view: &View, participation: u32) -> wade_rooms::Result<Vec<OwnedServerName>> {
    let rows = LogIndex::floor_of(participation).next()..LogIndex::MAX;
    let rows = view.log(rows, Direction::Forward, Display::Hidden, AUTHORS_TO_TRY)?;
    Ok(rows.iter().map(|row| row.event.sender().server_name().to_owned()).collect())
}

fn without_content(view: &View, events: &[OwnedEventId]) -> wade_rooms::Result<Vec<EventHash>> {
    let mut found = Vec::new();
    for id in events {
        if !view.has_intact(id)? {
            found.extend(EventHash::of(id));
        }
    }
    Ok(found)
}

impl Remote {
    /// Ends once a join's feed has added history to `room` since this call. A peer's page may then not be needed.
    pub fn history_from_feed(&self, room: &Room) -> impl Future<Output = ()> {
        let mut fed = self.fed.subscribe();
        async move { while !fed.recv().await.is_ok_and(|id| id == room.id()) {} }
    }

    /// Tries to extend the history before `participation`. It is no error if no server helps.
    pub async fn backfill(&self, room: &Room, participation: u32) -> Result<Backfill, RemoteError> {
        let progress = || {
            room.read(move |view| -> wade_rooms::Result<_> {
                view.gap(participation)?
                    .map(|gap| {
                        Ok((gap.oldest, view.floor_of(&gap, HistoryIndex::of(LogIndex::MAX))?))
                    })
                    .transpose()
            })
        };
        let Some((before, floor)) = progress().await? else { return Ok(Backfill::Grown) };
        if room.check_space_to_fetch().is_err() {
            return Ok(Backfill::NotYet);
        }
        let (remote, ours) = (self.clone(), room.clone());
        let work = spawn(async move {
            // Or the tries of a client that keeps asking would pile up behind a slow one.
            let turn = time::timeout(DEADLINE, remote.backfills.take(ours.id().to_owned())).await;
            match ours.read(move |view| view.gap(participation)).await? {
                Some(gap) if turn.is_ok() && gap.oldest == before => {
                    remote.fill_or_pass(&ours, participation, gap).await
                }
                // Whoever had the turn before did it for us.
                _ => Ok(false),
            }
        });
        let has_moved = time::timeout(DEADLINE, joined(work)).await.unwrap_or(Ok(false))?;
        Ok(match !has_moved && progress().await? == Some((before, floor)) {
            false => Backfill::Grown,
            true if self.stuck.is_lost(&(room.id().to_owned(), before)) => {
                // Silence ends a scroll, but opens nothing that may have been redacted there.
                if self.stuck.is_denied(&(room.id().to_owned(), before)) {
                    room.read(move |view| view.give_up_history(participation)).await?;
                }
                Backfill::Lost
            }
            true => Backfill::NotYet,
        })
    }

    /// Fills some of `gap`, or goes on beyond its frontier if that is lost. Says whether the first try moved it.
    async fn fill_or_pass(&self, room: &Room, participation: u32, gap: Gap) -> Result<bool> {
        let (place, began) = ((room.id().to_owned(), gap.oldest), Instant::now());
        let frontier = self.fill(room, participation, gap.frontier, &place).await?;
        let Frontier::Stuck {
            has_any_answered,
            have_all_answered,
            has_waited,
            has_passed,
            left_out,
        } = frontier
        else {
            return Ok(matches!(frontier, Frontier::Moved));
        };
        let has_passed = has_passed || has_waited && left_out.is_some();
        for id in left_out.into_iter().flatten().filter(|_| has_waited) {
            self.left_out.insert((room.id().to_owned(), id));
        }
        // What lies beyond the events that were passed has yet to be asked for.
        let is_lost = !has_passed && has_waited;
        if (has_passed
            || is_lost && has_any_answered && room.pass_lost_history(participation).await?)
            && let Some(gap) = room.read(move |view| view.gap(participation)).await?
        {
            room.order_cut_off_history(participation).await?;
            self.fill(room, participation, gap.frontier, &place).await?;
        }
        if is_lost {
            room.pass_unsettled_history(participation).await?;
        }
        self.stuck.record(place, (!have_all_answered).then_some(began), is_lost);
        Ok(false)
    }

    /// Asks one server after another. A slow one may still answer while the next is asked.
    async fn fill(
        &self,
        room: &Room,
        participation: u32,
        whole_frontier: Vec<OwnedEventId>,
        place: &Place,
    ) -> Result<Frontier> {
        // Or they and their ancestors, which we have, would fill every answer.
        let (passed, ahead): (Vec<_>, _) =
            whole_frontier.iter().cloned().partition(|id| self.stuck.is_passed(id));
        let frontier = &if ahead.is_empty() { passed } else { ahead };
        if !has_a_short_history(room) {
            self.ask_ahead_about_earlier_stays(room);
        }
        let authors = room.read(move |view| authors_above_gap(view, participation)).await?;
        let mut servers = self.history_sources(room, authors).await?;
        // In a large room the lot would seldom fall on them again.
        let mut debtors = self.stuck.debtors(room.id());
        debtors.retain(|server| !servers.contains(server));
        servers.extend(debtors.into_iter().take(SERVERS_TO_TRY));
        servers.sort_by_cached_key(|server| self.silent.includes(server));
        let (has_others, mut cut_pages) = (servers.len() > 1, CutPages::default());
        let ask = |server: &OwnedServerName| {
            let source = self.peer_clients.source(room, server.clone());
            async move { (self.fetch_frontier(&source, frontier, has_others).await, source) }
        };
        let (mut unasked, mut asking) = (servers.iter(), FuturesUnordered::new());
        let (mut unheard, mut unusable) = (servers.clone(), BTreeSet::new());
        let (began, mut has_tried_store) = (Instant::now(), false);
        let is_given_up = |server: &OwnedServerName| self.stuck.is_given_up(room.id(), server);
        let is_awaited = |server: &OwnedServerName| {
            self.stuck.owes_a_state(room.id(), server)
                && !is_given_up(server)
                && !self.stuck.has_had_its_time(place)
        };
        // Another server may have a better copy, but one that is out of reach is not waited for.
        let lacks_only_keys =
            |unusable: &BTreeSet<_>| frontier.iter().all(|id| unusable.contains(id));
        loop {
            let latest = unasked.next().inspect(|server| asking.push(ask(server)));
            // Once the gap has had its time, what others have told us need not wait for the silent.
            let is_impatient = unheard.len() < servers.len()
                && (self.stuck.has_had_its_time(place) || unheard.iter().all(is_given_up))
                || lacks_only_keys(&unusable);
            if lacks_only_keys(&unusable) && unheard.iter().all(|it| self.silent.includes(it)) {
                break;
            }
            let mut next = time::timeout(HEAD_START, asking.next()).await;
            // A page that has come awaits keys, as any other server's would.
            if next.is_err() && latest.is_none_or(|server| !self.slow.includes(server)) {
                next = time::timeout(PROMPT_PAGE - HEAD_START, asking.next()).await;
                let asked = &servers[..servers.len() - unasked.len()];
                let silent = asked.iter().filter(|it| next.is_err() && self.slow.includes(it));
                silent.for_each(|server| self.silent.insert(server.clone()));
            }
            match next {
                Ok(None) => break,
                Err(_) if latest.is_none() && is_impatient => break,
                Err(_) => {}
                Ok(Some((page, source))) => {
                    let asked_for = Some(whole_frontier.clone());
                    let page = page.inspect_err(|failure| self.silent.note(failure));
                    let page = page.map(|page| History { asked_for, ..cut_pages.cut(page) });
                    unusable.extend(page.iter().flat_map(|page| page.unusable.keys().cloned()));
                    let has_page = page.is_ok();
                    let given = Vec::from_iter(page.iter().flat_map(|page| page.events.clone()));
                    let add = async {
                        let (purpose, mut page) = (Purpose::Gap(participation), page?);
                        let added = self.fill_from(&source, purpose, &mut page).await?;
                        if page.states.values().any(Option::is_none) || page.events != given {
                            cut_pages.note_unknown_state(page);
                        }
                        Ok(added)
                    };
                    let outcome = add.await;
                    // No server is at fault, and none could do better.
                    if matches!(outcome, Err(Failure::Room(wade_rooms::Error::PartialState))) {
                        return Ok(Frontier::AwaitsFullState);
                    }
                    if has_page && let Err(failure) = &outcome {
                        self.silent.note(failure);
                        // Its minutes run only while history stands still.
                        if has_lost_any(room, participation, frontier).await? {
                            self.stuck.record_answer(room.id(), &source.server);
                        }
                        self.stuck.record_unchecked_page(room.id(), &source.server, began);
                    }
                    if outcome.as_ref().err().is_none_or(is_denial) {
                        self.stuck.record_answer(room.id(), &source.server);
                        unheard.retain(|server| *server != source.server);
                    }
                    match outcome {
                        // An event that is shown already leaves the frontier without adding a row.
                        Ok(None) if has_lost_any(room, participation, frontier).await? => {
                            return Ok(Frontier::Moved);
                        }
                        Ok(None) => {}
                        Ok(Some(events)) => {
                            // One that was merely late is still a better choice than a member drawn by lot.
                            self.silent.remove(&source.server);
                            drop(asking);
                            self.fetch_content(&source, events, unasked.as_slice()).await?;
                            return Ok(Frontier::Moved);
                        }
                        Err(failure @ Failure::Room(wade_rooms::Error::Store(_))) => {
                            return Err(failure);
                        }
                        Err(failure) => {
                            tracing::debug!(room = %room.id(), "no backfill: {failure}");
                            // Part of the page may have been added before that.
                            self.fetch_content(&source, given, unasked.as_slice()).await?;
                        }
                    }
                }
            }
            // A page that is stored, and whose readers are not known yet, is the last resort.
            let is_overdue = |server: &_| unasked.as_slice().is_empty() && !is_awaited(server);
            // A server's answer comes first, since it also says which events it has rejected.
            if servers.iter().filter(|it| self.stuck.owes_a_state(room.id(), it)).all(is_overdue)
                && (asking.is_empty() || began.elapsed() >= PROMPT_PAGE)
                && cut_pages.is_empty()
                && !mem::replace(&mut has_tried_store, true)
                && let Some(outcome) =
                    self.fill_from_store(room, participation, &servers, true).await?
            {
                return Ok(outcome);
            }
        }
        unheard.iter().for_each(|server| self.stuck.record_silence(room.id(), server, began));
        let has_any_answered = unheard.len() < servers.len();
        let have_all_answered = unheard.is_empty()
            || has_any_answered && (unheard.iter().all(is_given_up) || lacks_only_keys(&unusable));
        // A dead server has had its minutes at a loss that was passed before.
        let has_waited = have_all_answered
            || self.stuck.has_had_its_time(place)
            || room.read(move |view| view.has_passed_a_loss(participation)).await?;
        // One that has given the page is alive, and its states may only be waiting for a key.
        let has_waited = has_waited && !servers.iter().any(is_awaited);
        if has_waited
            && has_tried_store
            && cut_pages.is_empty()
            && let Some(outcome) =
                self.fill_from_store(room, participation, &servers, false).await?
        {
            return Ok(outcome);
        }
        let has_passed = unusable.iter().any(|id| !self.stuck.is_passed(id));
        unusable.into_iter().for_each(|id| self.stuck.record_passed(id));
        let left_out = (!cut_pages.is_empty()).then(|| cut_pages.obstacles());
        Ok(Frontier::Stuck {
            has_any_answered,
            have_all_answered,
            has_waited,
            has_passed,
            left_out,
        })
    }

    /// The server counts as slow until it answers or fails, and so stays if another's page is used first.
    async fn fetch_frontier(
        &self,
        source: &PeerClient,
        frontier: &[OwnedEventId],
        has_other_servers: bool,
    ) -> Result<CheckedPage> {
        self.slow.insert(source.server.clone());
        let page = ask_for_frontier(source, frontier).await;
        self.slow.remove(&source.server);
        self.check_page(source, frontier, page?, has_other_servers).await
    }

    /// `None` if what we hold adds nothing. See [`History::awaits_peers`].
    async fn fill_from_store(
        &self,
        room: &Room,
        participation: u32,
        servers: &[OwnedServerName],
        awaits_peers: bool,
    ) -> Result<Option<Frontier>> {
        if self.learn_of_earlier_stays(room).await.is_err() {
            return Ok(Some(Frontier::AwaitsFullState));
        }
        let added = room.backfill_from_store(participation, awaits_peers).await?;
        let Some(events) = added else { return Ok(None) };
        self.fetch_content(&self.peer_clients.source(room, room.status().us), events, servers)
            .await?;
        Ok(Some(Frontier::Moved))
    }

    /// Gives the events of the server's answer, if any of them has been added.
    pub(super) async fn fill_from(
        &self,
        source: &PeerClient,
        purpose: Purpose,
        history: &mut History,
    ) -> Result<Option<Vec<OwnedEventId>>> {
        let (room, server) = (&source.room, &source.server);
        let participation = match purpose {
            Purpose::Gap(participation) => participation,
            Purpose::Excerpt => room.status().log_end.participation(),
        };
        let (mut added, mut asked, mut read_from, mut pages_ahead) = (0, None, None, 0);
        let is_short = has_a_short_history(room);
        let mut tellers = Tellers::default();
        history.avoids_estimates = true;
        loop {
            let outcome = match purpose {
                Purpose::Gap(_) => room.backfill(participation, history.clone()).await?,
                Purpose::Excerpt => room.add_excerpt(history.clone()).await?,
            };
            added += outcome.added;
            let needed = outcome.needs_state.filter(|needed| asked.as_ref() != Some(needed));
            let Some((event, stop)) = needed else {
                return Ok((added > 0).then(|| history.events.clone()));
            };
            // A short history is better than one server's word, which nobody would check (ruling 9).
            if matches!(stop, Stop::Visibility | Stop::Ancestors)
                && is_short
                && pages_ahead < MAX_PAGES_AHEAD
                && read_from.replace(event.clone()).as_ref() != Some(&event)
            {
                pages_ahead += 1;
                if stop == Stop::Visibility {
                    self.fetch_history(source, vec![event], SLOW_PAGE).await?;
                    continue;
                } else if source.fetch_history(vec![event.clone()], PROMPT_PAGE).await.is_ok() {
                    continue;
                }
            }
            if stop == Stop::Disputed {
                tracing::debug!(room = %room.id(), %server, %event, "a page's states reject its event");
                history.doubts_states = self.retell(room, &mut tellers, history).await?;
                asked = None;
                continue;
            } else if stop == Stop::Ancestors {
                self.look_for_lost_settings(source, participation, history).await?;
                history.avoids_estimates = false;
                continue;
            }
            asked = Some((event.clone(), stop));
            let state = match stop {
                // The room will record it, and go by it from then on.
                Stop::UnconfirmedAuth => learn_state(source, &event).await,
                Stop::Verdict => {
                    let witnesses = room.read(View::tellers_of_verdicts).await?;
                    self.told_state(room, &mut tellers, witnesses, &event).await
                }
                Stop::Visibility | Stop::Ancestors | Stop::Disputed => {
                    let giver = server.clone();
                    let servers = room.read(move |view| view.tellers_for(participation, giver));
                    match self.told_state(room, &mut tellers, servers.await?, &event).await {
                        Ok(Some(told)) => {
                            self.with_second_word(room, &mut tellers, &event, told).await.map(Some)
                        }
                        untold => untold,
                    }
                }
            };
            let state = match state {
                Ok(state) => state,
                // Synapse tells no state at an event that it has rejected, and no server does at
                // one from before its own join.
                Err(failure) if failure.denial().is_some() => None,
                Err(failure) => return Err(failure),
            };
            match (stop, state) {
                (Stop::UnconfirmedAuth, Some(state)) => {
                    let told = SuppliedState { before: event, state, source: server.clone() };
                    if !room.supply_states(vec![told]).await?.is_empty() {
                        return Err(Failure::bad_answer(
                            server,
                            "that state takes a witness's word",
                        ));
                    }
                }
                (Stop::UnconfirmedAuth, None) => history.disowned.push(event),
                (Stop::Verdict, state) => _ = history.states.insert(event, state),
                (Stop::Visibility | Stop::Ancestors | Stop::Disputed, state) => {
                    history.doubts_states |= state.is_some();
                    if state.is_none() && pages_ahead < MAX_PAGES_AHEAD {
                        pages_ahead += 1;
                        self.fetch_history(source, vec![event.clone()], SLOW_PAGE).await?;
                    }
                    history.states.insert(event, state);
                }
            }
        }
    }

    async fn fetch_history(
        &self,
        source: &PeerClient,
        from: Vec<OwnedEventId>,
        timeout: Duration,
    ) -> Result<History> {
        source.fetch_history(from, timeout).await.inspect_err(|failure| self.silent.note(failure))
    }

    /// A server may lack the content of `events` that our users may read, because its own may not.
    /// So their authors are asked for it, and then the `others`.
    pub(super) async fn fetch_content(
        &self,
        source: &PeerClient,
        events: Vec<OwnedEventId>,
        others: &[OwnedServerName],
    ) -> Result<()> {
        let (room, events) = (&source.room, Arc::new(events));
        let (us, page) = (room.status().us, events.clone());
        let mut noted = room.read(move |view| without_content(view, &page)).await?;
        let mut asked = vec![source.server.clone(), us.clone()];
        loop {
            let events = events.clone();
            let lacking = room.read(move |view| view.lacking_content(&events)).await?;
            let authors = lacking.iter().map(|event| event.sender().server_name().to_owned());
            let will_do = |server: &_| !asked.contains(server) && !self.silent.includes(server);
            let next = authors.chain(others.iter().cloned()).find(will_do);
            let Some(server) =
                next.filter(|_| !lacking.is_empty() && asked.len() < MAX_ASKED_FOR_CONTENT)
            else {
                join_all(lacking.iter().map(|event| source.note_redacted_copy(event.hash()))).await;
                // For what came from the store, the room's note is the very one that is needed.
                if source.server == us {
                    noted.retain(|hash| lacking.iter().all(|event| event.hash() != *hash));
                }
                source.forget_rooms_notes(noted).await;
                return Ok(());
            };
            let from = lacking.iter().map(|event| event.id().to_owned());
            let other = self.peer_clients.source(room, server.clone());
            if let Err(failure) = self.fetch_history(&other, from.collect(), PROMPT_PAGE).await {
                tracing::debug!(room = %room.id(), "no content for the history: {failure}");
            }
            asked.push(server);
        }
    }
}
