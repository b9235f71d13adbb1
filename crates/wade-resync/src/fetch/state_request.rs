//! Carrying out one request for a state, and giving the room what comes of it.
//!
//! The state at our join is [shown to the witnesses](JoinCheck) first, since clients take it for
//! complete. Any other is used on the first answer, and [checked](crate::cross_check) afterwards.

use std::{sync::Arc, time::Duration};

use futures_util::{FutureExt, StreamExt, TryStreamExt, future, stream};
use http::StatusCode;
use ruma::OwnedEventId;
use tokio::{sync::mpsc, time};
use wade_graph::{FullState, Membership};
use wade_protocol::states;
use wade_rooms::{Lacking, Room, StateIds, SuppliedState, View};

use super::{
    shortcut::Shortcut,
    state::{Lane, Outcome, Request},
};
use crate::{
    cross_check::at_join::JoinCheck,
    failure::{Failure, Result},
    peer_client::{Accounts, PeerClient, Precedent},
    report::ResyncReports,
};

/// A join has ten parents as a rule, and each check asks every Wade witness.
const CHECKED_AT_ONCE: usize = 10;
/// Each state takes a few turns of the room's writer, which those that are assembled together share.
const ASSEMBLED_AT_ONCE: usize = 32;
/// Once the requested state is assembled, the rest of its batch is given up after this long without
/// progress. One of them may be waiting for a key, and each has a search of its own.
const PATIENCE_WITH_THE_REST: Duration = Duration::from_secs(2);

/// The state that a server has told before each of some events.
type Told = Vec<(OwnedEventId, FullState)>;

#[derive(Clone)]
pub(super) struct StateRequest {
    pub(super) room: Room,
    pub(super) request: Request,
    /// The other events that need a state, the most urgent first.
    pub(super) companions: Vec<OwnedEventId>,
    pub(super) peer: PeerClient,
    pub(super) reports: ResyncReports,
    pub(super) precedent: Precedent,
    pub(super) shortcut: Shortcut,
    pub(super) join_check: JoinCheck,
    /// Whether the room has no full state yet. All others are put together from the first.
    pub(super) is_first: bool,
}

impl StateRequest {
    pub(super) async fn outcome(&self) -> Outcome {
        let _asking = self.reports.asking(self.room.id(), &self.request.server);
        let mut learned = self.learn().await;
        if learned.as_ref().is_err_and(|it| it.status() == Some(StatusCode::FORBIDDEN))
            && self.obey_if_removal().await.is_ok_and(|is_removal| is_removal)
        {
            learned = Ok(Outcome::Supplied);
        }
        let outcome = learned.unwrap_or_else(|failure| {
            let event = &self.request.event;
            tracing::warn!(%event, "the state before it is still unknown: {failure}");
            self.reports.failed(self.room.id(), &failure);
            match failure {
                Failure::Peer(_, wade_net::Error::TimedOut) => Outcome::TimedOut,
                _ if failure.denial() == Some(StatusCode::NOT_FOUND) => Outcome::Denied,
                // It does not count us in. If it is right, only full state will show us that.
                _ if failure.denial() == Some(StatusCode::FORBIDDEN) => Outcome::Denied,
                _ => Outcome::Failed,
            }
        });
        if outcome == Outcome::Denied && self.is_allowed().await.is_ok_and(|is_allowed| is_allowed)
        {
            return Outcome::DeniedThoughAllowed;
        }
        outcome
    }

    async fn is_allowed(&self) -> wade_rooms::Result<bool> {
        let event = self.request.event.clone();
        self.room.read(move |view| view.allows_across_a_gap(&event)).await
    }

    /// Nobody gives a state to a server whose last user is out. So the kick or ban of one of our
    /// users is judged by our own state, just as it would be if its sender had cited our heads.
    async fn obey_if_removal(&self) -> Result<bool> {
        let (event, status) = (self.request.event.clone(), self.room.status());
        let removal = self.room.read(move |view| view.find(&event)).await?.filter(|event| {
            matches!(event.membership(), Some(Membership::Leave | Membership::Ban))
                && event.target().is_some_and(|user| user.server_name() == status.us)
        });
        let Some((removal, state)) = removal.zip(status.state.full()) else { return Ok(false) };
        // The room may refuse the closer guess, if the removal seems older than our join.
        for state in [self.room.guess_state_before(removal, state).await?, state] {
            let (before, source) = (self.request.event.clone(), status.us.clone());
            let own = SuppliedState { before, state, source };
            if self.room.supply_states(vec![own]).await?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn learn(&self) -> Result<Outcome> {
        let Request { event, server, lane, timeout } = &self.request;
        let has_left = self.peer.has_left_since_taking(event).await?;
        if !has_left && self.peer.offer_parents(event).await? {
            return Ok(Outcome::GaveParents);
        }
        let mut accounts = Accounts::new();
        if *lane == Lane::Wade
            && !self.is_first
            && let events = self.events_to_ask_about()
            && let Some(answers) = self.peer.states_before(&events).await?
        {
            if let Some(outcome) = self.learn_many(events, &answers).await? {
                return Ok(outcome);
            }
            accounts = answers;
        }
        if *lane == Lane::Plain
            && !self.is_first
            && (self.take_shortcut().await? || self.is_overtaken().await?)
        {
            return Ok(Outcome::Supplied);
        }
        let mut learned = self.learn_one().await;
        if has_left && learned.as_ref().is_err_and(|it| it.denial().is_some()) {
            match self.peer.state_by_repeating(event, *timeout).await {
                Ok(state) => learned = Ok(Ok(state)),
                Err(failure) => {
                    tracing::debug!(%event, "sending it again gave no state: {failure}")
                }
            }
        }
        match learned? {
            Ok(state) => {
                Ok(match self.supply(vec![(event.clone(), state)], &accounts).await?.is_empty() {
                    true => Outcome::Supplied,
                    false => Outcome::Unusable,
                })
            }
            Err(lacking) => {
                tracing::warn!(%event, %server, "the state before it is still unknown: {lacking}");
                self.reports.failed(self.room.id(), format_args!("{server}: {lacking}"));
                Ok(Outcome::Unusable)
            }
        }
    }

    /// Whether another request has brought this state. Ours is then cancelled, but only once the driver
    /// has seen that, and a plain server builds its whole list though we hang up.
    async fn is_overtaken(&self) -> wade_rooms::Result<bool> {
        let event = self.request.event.clone();
        if self.room.watch().borrow().boundary_events.contains_key(&event) {
            return Ok(false);
        }
        let has_it = move |view: &View| {
            let meta = view.find(&event)?.map(|it| view.meta(it.index)).transpose()?;
            Ok(meta.is_some_and(|it| it.supplied().is_some()))
        };
        self.room.read(has_it).await
    }

    async fn learn_one(&self) -> Result<Result<FullState, Lacking>> {
        let Request { event, lane, timeout, .. } = &self.request;
        let ids = self.peer.list_state(event, *timeout).await?;
        let (prepares, entries) = (*lane == Lane::Plain && self.is_first, ids.named().len());
        let preparing = self.shortcut.prepare(&self.peer, entries).then(|()| future::pending());
        tokio::select! {
            biased;
            state = self.peer.learn_listed_state(event, ids, &self.precedent, *timeout) => state,
            never = preparing, if prepares => never,
        }
    }

    /// Supplies as many states as a few of a plain server's lists give. Says whether the requested one is settled.
    async fn take_shortcut(&self) -> Result<bool> {
        let Request { event, timeout, .. } = &self.request;
        let is_needed = || self.room.watch().borrow().boundary_events.contains_key(event);
        if !is_needed() || self.room.status().resync.is_none() {
            return Ok(false);
        }
        let mut turn = self.shortcut.turn().await;
        if is_needed() {
            let all = self.room.status().boundary_events;
            let mut asking = self.clone();
            asking.peer = turn.teller().unwrap_or(asking.peer);
            asking.request.server.clone_from(&asking.peer.server);
            let events = Vec::from_iter(
                all.keys()
                    .filter(|it| asking.may_be_heard_on(it))
                    .take(states::MAX_EVENTS)
                    .cloned(),
            );
            match turn.states_before(events, &asking.peer, &self.precedent, *timeout).await {
                Ok(states) => _ = asking.supply(states, &Accounts::new()).await?,
                Err(ours @ Failure::Room(_)) => return Err(ours),
                Err(failure) => tracing::info!(%event, "each state must be asked for: {failure}"),
            }
        }
        Ok(!is_needed())
    }

    /// Takes a Wade server's word on all the events that need a state. A join in a busy room has about a
    /// hundred, and the more its members change, the more states. `None` if the state that was
    /// requested is not a short difference from one that we have.
    async fn learn_many(
        &self,
        events: Vec<OwnedEventId>,
        answers: &Accounts,
    ) -> Result<Option<Outcome>> {
        let event = &self.request.event;
        let mut alike = Vec::<(Arc<StateIds>, Vec<OwnedEventId>)>::new();
        for before in events {
            let Some(ids) = answers.get(&before).and_then(|it| it.ids.as_ref()) else { continue };
            match alike.iter_mut().find(|(same, _)| same == ids) {
                Some((_, events)) => events.push(before),
                None => alike.push((ids.clone(), vec![before])),
            }
        }
        let (assembled, mut to_supply) = mpsc::unbounded_channel::<Told>();
        let supply = async {
            let (mut is_supplied, mut some) = (false, Vec::new());
            while to_supply.recv_many(&mut some, states::MAX_EVENTS).await > 0 {
                let states = Vec::from_iter(some.drain(..).flatten());
                let is_told = states.iter().any(|(before, _)| before == event);
                let refused = self.supply(states, answers).await?;
                is_supplied |= is_told && !refused.contains(event);
            }
            Ok(is_supplied)
        };
        let (assembly, is_supplied) = tokio::join!(self.assemble_all(alike, assembled), supply);
        let is_supplied = assembly.and(is_supplied)?;
        Ok(match answers.get(event).map(|it| &it.ids) {
            _ if is_supplied => Some(Outcome::Supplied),
            Some(Some(_)) => Some(Outcome::Unusable),
            Some(None) => None,
            None => Some(Outcome::Denied),
        })
    }

    /// Passes on each of the `listed` states once it is assembled, so that none waits for another's keys.
    /// Only the requested one goes last, since this request is cancelled when the room has that.
    async fn assemble_all(
        &self,
        listed: Vec<(Arc<StateIds>, Vec<OwnedEventId>)>,
        assembled: mpsc::UnboundedSender<Told>,
    ) -> Result<()> {
        let Request { event, timeout, .. } = &self.request;
        let mut awaits_requested = listed.iter().any(|(_, events)| events.contains(event));
        let assemble = |(ids, events): (Arc<StateIds>, Vec<OwnedEventId>)| async move {
            let none = Precedent::default();
            (self.peer.learn_listed_state(&events[0], ids, &none, *timeout).await, events)
        };
        let mut states = stream::iter(listed).map(assemble).buffer_unordered(ASSEMBLED_AT_ONCE);
        let mut requested = Ok(None);
        while let Some((state, mut events)) = match awaits_requested {
            true => states.next().await,
            false => time::timeout(PATIENCE_WITH_THE_REST, states.next()).await.unwrap_or(None),
        } {
            if let Ok(Err(lacking)) = &state {
                tracing::debug!(events = events.len(), "a listed state is unusable: {lacking}");
            }
            let is_requested = events.extract_if(.., |it| it == event).count() > 0;
            if let (&Ok(Ok(state)), false) = (&state, events.is_empty()) {
                assembled.send(events.into_iter().map(|it| (it, state)).collect()).ok();
            }
            if is_requested {
                (awaits_requested, requested) = (false, state.map(Result::ok));
            }
        }
        if let Some(state) = requested? {
            assembled.send(vec![(event.clone(), state)]).ok();
        }
        Ok(())
    }

    /// The requested event, and the others on which this server's word may be taken.
    fn events_to_ask_about(&self) -> Vec<OwnedEventId> {
        let others = self.companions.iter().filter(|other| self.may_be_heard_on(other));
        [&self.request.event].into_iter().chain(others).take(states::MAX_EVENTS).cloned().collect()
    }

    /// An event's origin could make up a state to suit it, unless our user chose that server.
    fn may_be_heard_on(&self, event: &OwnedEventId) -> bool {
        let (server, status) = (&self.request.server, self.room.watch());
        let status = status.borrow();
        let origin = status.boundary_events.get(event);
        origin.is_some_and(|origin| origin != server || status.via.contains(server))
    }

    /// Gives the events for which the room needs another server's word.
    async fn supply(&self, states: Told, accounts: &Accounts) -> Result<Vec<OwnedEventId>> {
        let source = &self.request.server;
        let check = |(event, mut state): (OwnedEventId, FullState)| async move {
            let mut source = source.clone();
            let is_at_join = self.peer.is_at_join(&event);
            if is_at_join || self.is_first && event == self.request.event {
                if is_at_join
                    && !self.peer.is_witness().await?
                    && let Some(listed) =
                        self.join_check.first_list(&event, &self.precedent).await?
                {
                    (source, state) = listed;
                }
                if is_at_join {
                    self.room.list_unproven(state).await?;
                }
                let supplied = state;
                state = self.join_check.correct(&event, state, &source).await?;
                // A corrected state is no one server's word, so its source is to be heard on it too.
                if state != supplied {
                    source = self.room.status().us;
                }
            }
            Ok::<_, Failure>(SuppliedState { before: event, state, source })
        };
        let checked = stream::iter(states).map(check).buffer_unordered(CHECKED_AT_ONCE);
        let (mut guessed, mut firm) = (Vec::new(), Vec::new());
        for told in checked.try_collect::<Vec<_>>().await? {
            let is_guess = accounts.get(&told.before).is_some_and(|it| it.is_guess)
                || !self.is_first && self.peer.withholds_a_parent_of(&told.before).await?;
            if is_guess { &mut guessed } else { &mut firm }.push(told);
        }
        let mut refused = self.room.supply_states(firm).await?;
        refused.extend(self.room.supply_guessed_states(guessed).await?);
        Ok(refused)
    }
}
