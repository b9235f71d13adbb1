//! Fetching events that are only to be held, together with their auth chains.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, stream};
use ruma::{OwnedEventId, events::TimelineEventType};
use tokio::time;
use wade_graph::{Body, Verified};
use wade_keys::Route;
use wade_net::Limits;
use wade_protocol::{Extension, auth_events};
use wade_rooms::{Arrival, View};

use super::{Copies, PROMPT_PAGE, PeerClient, Question, STEPS_BEFORE_ASKING_FOR_ALL, pace::Pace};
use crate::failure::{Failure, Result};

pub(super) const REQUESTS_AT_ONCE: usize = 8;
/// How much of one server's answers waits in memory for auth events.
const MAX_HELD_BYTES: usize = 16 << 20;
/// An allowance is overdrawn by no more than so many events.
const CHARGED_AT_ONCE: usize = 64;
/// One server's key must not hold up a whole batch. Its events are then sought singly.
const KEYS_OF_A_BATCH: Duration = Duration::from_millis(100);
/// Beyond so many events, or after this long, a chain of memberships is left to the usual search.
const MAX_FOLLOWED: usize = 8;
const FOLLOWED_FOR: Duration = Duration::from_millis(700);

impl PeerClient {
    /// Those of `ids` that the server gives us a good copy of.
    pub async fn fetch(&self, ids: Vec<OwnedEventId>) -> Result<Vec<Verified>> {
        self.ask_each(ids.into_iter().map(|id| Question::Event(id, Copies::Any)).collect()).await
    }

    /// Gives the room those of the missing auth events `ids` that a Wade server has whole, with the
    /// member events that they turn out to need. Says how long the room took over them.
    pub(crate) async fn supply_auth_events(
        &self,
        ids: Vec<OwnedEventId>,
        timeout: Duration,
    ) -> Result<Duration> {
        let events = self.fetch_auth_events(ids, timeout).await?;
        let began = Instant::now();
        if !events.is_empty() {
            self.room.receive(events, self.server.clone(), Arrival::Fetched).await?;
        }
        Ok(began.elapsed())
    }

    /// Follows a member event back to one that the room can store, as far as that is quick. By way of
    /// the room, each step would wait for a turn of its writer, and all later events with it.
    pub(crate) async fn add_earlier_memberships(&self, events: &mut Vec<Verified>) {
        let walk = async {
            while events.len() < MAX_FOLLOWED {
                let last = std::slice::from_ref(events.last()?);
                let [cited] = self.missing_links(last).await.ok()?.1.try_into().ok()?;
                let answer = self.ask(Question::Event(cited, Copies::Intact)).await;
                events.push(answer.ok()?.events.pop()?);
            }
            Some(())
        };
        time::timeout(FOLLOWED_FOR, walk).await.ok();
    }

    pub(super) async fn fetch_auth_events(
        &self,
        ids: Vec<OwnedEventId>,
        timeout: Duration,
    ) -> Result<Vec<Verified>> {
        let request = auth_events::Request::new(self.room.id().into(), ids);
        let limits = Limits { timeout, max_bytes: 2 * auth_events::MAX_ANSWER_BYTES as u64 };
        let pdus = self.send_within(request, limits).await?.pdus;
        let way = self.way_in().waiting_at_most(KEYS_OF_A_BATCH);
        let mut events = self.clients.verifier.sift(&way, &self.room, pdus).await?;
        events.retain(|event| event.body() == Body::Intact);
        Ok(events)
    }

    /// [`Self::fetch`] for auth events, which a Wade server gives in one answer.
    async fn fetch_cited(&self, mut ids: Vec<OwnedEventId>) -> Result<Vec<Verified>> {
        let mut events = Vec::new();
        if ids.len() > REQUESTS_AT_ONCE
            && self.clients.keys.shares(&self.server, Extension::AuthEvents)
        {
            let some = ids.iter().take(auth_events::MAX_ASKED).cloned().collect();
            events = self.fetch_auth_events(some, PROMPT_PAGE).await.unwrap_or_default();
            ids.retain(|id| events.iter().all(|event| event.id() != id));
        }
        events.extend(self.fetch(ids).await?);
        Ok(events)
    }

    /// Has the room hold those of `events` whose auth chains it has or the server gives us.
    pub async fn hold(&self, events: Vec<Verified>) -> Result<()> {
        let mut early = self.store(events).await?;
        for _ in 0..STEPS_BEFORE_ASKING_FOR_ALL {
            let (_, cited) = self.missing_links(&early).await?;
            if cited.is_empty() {
                return Ok(());
            }
            let more = self.fetch_cited(cited).await?;
            early = self.store_with(early, more).await?;
        }
        // One at a time, since a chain can be huge, and may be that of the others too.
        for citer in self.missing_links(&early).await?.0 {
            if early.iter().any(|event| event.id() == citer) {
                let chain = self.ask_each(vec![Question::AuthChain(citer)]).await?;
                early = self.store_with(early, chain).await?;
            }
        }
        Ok(())
    }

    /// Stores what it can of the events that were `early` and of `more`, and gives back the rest.
    async fn store_with(&self, early: Vec<Verified>, more: Vec<Verified>) -> Result<Vec<Verified>> {
        let all = early.into_iter().chain(more).map(|event| (event.hash(), event));
        let early = self.store(BTreeMap::from_iter(all).into_values().collect()).await?;
        if early.iter().map(|event| event.size()).sum::<usize>() > MAX_HELD_BYTES {
            return Err(Failure::bad_answer(
                &self.server,
                "too many events lack their auth events",
            ));
        }
        Ok(early)
    }

    /// [`wade_rooms::Room::store_outliers`], at the server's expense if it has listed them in a state.
    pub(super) async fn store(&self, events: Vec<Verified>) -> Result<Vec<Verified>> {
        // A verdict may turn on what these lack.
        for levels in events.iter().filter(|it| *it.kind() == TimelineEventType::RoomPowerLevels) {
            self.recover_content_later(levels).await;
        }
        if self.route != Route::State || self.room.status().state.is_partial() {
            if matches!(self.route, Route::State | Route::StateAtJoin) {
                self.room.check_space_to_fetch()?;
            }
            return Ok(self.room.store_outliers(events).await?);
        }
        let (allowance, payer) =
            (&self.clients.listed, (self.room.id().into(), self.server.clone()));
        let (mut events, mut early) = (events, Vec::new());
        // Auth events first, so that few are given back only because they were in another slice.
        events.sort_by_key(|event| Reverse(event.depth()));
        while !events.is_empty() {
            let over = |_| Failure::bad_answer(&self.server, "it has listed too many new events");
            allowance.check(&payer, 1).map_err(over)?;
            let mut some = events.split_off(events.len().saturating_sub(CHARGED_AT_ONCE));
            self.room.spend_disk(&self.server, some.iter().map(|event| event.size()).sum())?;
            some.append(&mut early);
            let sizes = Vec::from_iter(some.iter().map(|it| (it.id().to_owned(), it.size())));
            early = self.room.store_outliers(some).await?;
            let server = self.server.clone();
            let cost = move |view: &View| -> Result<usize> {
                let (is_witness, mut bytes) = (view.is_witness(&server)?, 0);
                for (id, size) in sizes {
                    if let Some(event) = view.find(&id)?
                        && (!is_witness || view.meta(event.index)?.is_rejected())
                    {
                        bytes += size;
                    }
                }
                Ok(bytes)
            };
            allowance.charge(&payer, self.room.read(cost).await?);
        }
        Ok(early)
    }

    /// Has the room hold what our `join` cites, if the resident's answer has left any of it out. Synapse
    /// gives only the auth chain of the state that it lists, and that may lack the member who has
    /// authorized a restricted join.
    pub async fn hold_auth_chain_of(&self, join: &Verified) -> Result<()> {
        if self.missing_links(std::slice::from_ref(join)).await?.1.is_empty() {
            return Ok(());
        }
        let resident = self.by(Route::JoinAnswer);
        resident.hold(resident.ask(Question::AuthChain(join.id().to_owned())).await?.events).await
    }

    /// The events that cite one which is neither held nor among `early`, and those they cite.
    pub(super) async fn missing_links(
        &self,
        early: &[Verified],
    ) -> Result<(Vec<OwnedEventId>, Vec<OwnedEventId>)> {
        let at_hand: BTreeSet<_> = early.iter().map(|event| event.id()).collect();
        let mut links = Vec::new();
        for event in early {
            let cited = event.authorizers(self.room.version()).into_iter();
            let cited = cited.filter(|id| !at_hand.contains(&**id));
            links.extend(cited.map(|id| (event.id().to_owned(), id)));
        }
        let missing = move |view: &View| {
            let (mut citers, mut missing) = (BTreeSet::new(), BTreeSet::new());
            for (citer, cited) in links {
                if view.find(&cited)?.is_none() {
                    citers.insert(citer);
                    missing.insert(cited);
                }
            }
            Ok((Vec::from_iter(citers), Vec::from_iter(missing)))
        };
        self.room.read(missing).await
    }

    /// A server that refuses one question may still answer the others. One that is silent will not.
    async fn ask_each(&self, questions: Vec<Question>) -> Result<Vec<Verified>> {
        let pace = Pace::default();
        let answers = stream::iter(questions).map(|question| pace.ask(self, question));
        let events = answers.buffer_unordered(REQUESTS_AT_ONCE).map(|answer| match answer {
            Err(failure) if failure.status().is_some_and(|status| status != 429) => Ok(Vec::new()),
            // Synapse answers with no event for one that it no longer finds valid.
            Err(Failure::Peer(_, wade_net::Error::BadAnswer(_))) => Ok(Vec::new()),
            answer => answer.map(|answer| answer.events),
        });
        let (mut answers, mut all, mut bytes) = (pin!(events), Vec::new(), 0);
        // What is left out is asked for again if it is still needed.
        while bytes <= MAX_HELD_BYTES
            && let Some(answer) = answers.next().await
        {
            let events = match answer {
                // What it gave before it grew too busy need not be asked for again.
                Err(busy)
                    if !all.is_empty()
                        && busy.anybodys_refusal().is_some_and(|it| it.status == 429) =>
                {
                    break;
                }
                answer => answer?,
            };
            bytes += events.iter().map(|event| event.size()).sum::<usize>();
            all.extend(events);
        }
        Ok(all)
    }
}
