//! Learning the state before an event, and whichever of its events the room lacks.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use ruma::{EventId, OwnedEventId, OwnedRoomId, api::federation::event::get_room_state};
use tokio::time::Instant;
use wade_graph::{Event, EventHash, EventIndex, FullState, Graph, Trust};
use wade_keys::{Route, verify::Awaited};
use wade_rooms::{Arrival, Comparison, Dispute, Error, Lacking, Resync, Room, StateIds, View};
use wade_tasks::Turns;

use super::PeerClient;
use crate::failure::{Failure, Result};

/// When one in this many of a state's events is lacking, they are all asked for at once.
const WORTH_THE_WHOLE: usize = 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Heard {
    InFull,
    /// Some of the witness's events cannot be had or verified yet.
    InPart,
}

/// The state that was last learned in a room, with its list. A busy room has dozens of boundary
/// events, for each of which a plain server lists nearly the same events
/// (journal/the-join-boundary.md). Clones share it.
#[derive(Clone, Default)]
pub struct Precedent(Arc<Mutex<Option<Learned>>>);

type Learned = (Arc<StateIds>, FullState);

impl Precedent {
    /// A large room's list takes megabytes.
    pub fn forget(&self) {
        self.0.lock().take();
    }

    async fn shorten(&self, room: &Room, ids: Arc<StateIds>) -> wade_rooms::Result<Arc<StateIds>> {
        let Some((earlier, base)) = self.0.lock().clone() else { return Ok(ids) };
        room.read(move |view| Ok(view.restate(&ids, &earlier, base)?.map_or(ids, Arc::new))).await
    }
}

impl PeerClient {
    /// Gives the room those parents of `event` that it wants and the server has, and says whether
    /// there were any. Asking for the state instead would leave them unfetched for good.
    pub(crate) async fn offer_parents(&self, event: &EventId) -> Result<bool> {
        let id = event.to_owned();
        let wanted = self.room.read(move |view| -> Result<_> {
            let event = view.find(&id)?.ok_or(Error::Lacks(id))?;
            let parents = event.prev_events().iter().cloned();
            Ok(parents.filter(|parent| view.status().missing.contains_key(parent)).collect())
        });
        let parents = self.fetch(wanted.await?).await?;
        if parents.is_empty() {
            return Ok(false);
        }
        self.room.receive(parents, self.server.clone(), Arrival::Fetched).await?;
        Ok(true)
    }

    /// The server's word on the state before `event`, all of whose events the room then holds. It
    /// has `timeout` to begin listing the state, and twice that for the events.
    pub async fn learn_state(
        &self,
        event: &EventId,
        precedent: &Precedent,
        timeout: Duration,
    ) -> Result<Result<FullState, Lacking>> {
        let ids = self.list_state(event, timeout).await?;
        self.learn_listed_state(event, ids, precedent, timeout).await
    }

    /// The first half of [`Self::learn_state`].
    pub(crate) async fn list_state(
        &self,
        event: &EventId,
        timeout: Duration,
    ) -> Result<Arc<StateIds>> {
        self.for_state_before(event).await?.state_ids(event, timeout).await
    }

    /// [`Self::learn_state`], once the server has listed the state as `ids`.
    pub(crate) async fn learn_listed_state(
        &self,
        event: &EventId,
        ids: Arc<StateIds>,
        precedent: &Precedent,
        timeout: Duration,
    ) -> Result<Result<FullState, Lacking>> {
        let (is_at_join, source) = (self.is_at_join(event), self.for_state_before(event).await?);
        let short = precedent.shorten(&self.room, ids.clone()).await?;
        // It has nothing from after our join, and a member whose server stalls must not keep the room partial.
        let supplier = match self.is_beside_our_join(event).await? {
            true => source.before_our_join(),
            false => source.clone(),
        };
        let is_downloaded = AtomicBool::new(false);
        let assemble = || async {
            let outcome = self.room.assemble(short.clone()).await?;
            is_downloaded.fetch_or(lacks_much(&outcome, &ids), Relaxed);
            Ok(outcome)
        };
        let mut state = supplier.supply(event, &ids, timeout, assemble).await?;
        let is_first = precedent.0.lock().is_none();
        if source.route == Route::StateAtJoin && is_first && !is_downloaded.into_inner() {
            source.learn_of_redactions_in_absence(event, &ids).await?;
        }
        if is_at_join && self.by(Route::StateAtJoin).check_unproven_again().await? {
            // Another server may do better. If none does, the next attempt leaves that event out.
            return Err(Failure::bad_answer(
                &self.server,
                "it lists an event that it signed wrongly",
            ));
        }
        let is_whole = state.is_ok();
        if let Err(lacking) = state {
            state = source.assemble_without(short, lacking).await?;
        }
        if let (&Ok(state), true) = (&state, is_whole) {
            *precedent.0.lock() = Some((ids, state));
        }
        Ok(state)
    }

    /// The `state` that this server has listed before `event`, all of whose events the room then holds.
    pub(crate) async fn assemble(
        &self,
        event: &EventId,
        state: &Arc<StateIds>,
        timeout: Duration,
    ) -> Result<Result<FullState, Lacking>> {
        let source = self.by(Route::State);
        let assemble = || self.room.assemble(state.clone());
        let state = match source.supply(event, state, timeout, assemble).await? {
            Err(lacking) => source.assemble_without(state.clone(), lacking).await?,
            state => state,
        };
        Ok(state)
    }

    /// Only a witness can bring events without proof, and only in the state at our join.
    async fn for_state_before(&self, event: &EventId) -> Result<Self> {
        let is_on_its_word = self.is_at_join(event) && self.is_witness().await?;
        Ok(self.by(if is_on_its_word { Route::StateAtJoin } else { Route::State }))
    }

    /// Whether `event` is a boundary event of a resync that is under way.
    async fn is_beside_our_join(&self, event: &EventId) -> Result<bool> {
        let (id, status) = (event.to_owned(), self.room.status());
        if status.resync.is_none() || self.is_at_join(event) {
            return Ok(false);
        }
        let event = self.room.read(move |view| view.find(&id)).await?;
        Ok(event.is_some_and(|event| status.join_boundary.is_after(&event)))
    }

    /// Whether the state before `event` is the one that a resync is after.
    pub(crate) fn is_at_join(&self, event: &EventId) -> bool {
        let status = self.room.watch();
        status.borrow().resync.iter().flat_map(events_at_join).any(|it| it == event)
    }

    /// `second_hand` on the state before `event`, with what this server's word proves it to lack.
    pub(crate) async fn improve_state(
        &self,
        event: &EventId,
        second_hand: FullState,
        state: Arc<StateIds>,
        timeout: Duration,
    ) -> Result<FullState> {
        let id = event.to_owned();
        let index =
            self.room.read(move |view| view.find(&id)?.ok_or(Error::Lacks(id))).await?.index;
        let improve = async |ours, trust| {
            let improve = |state| self.room.improve(index, ours, state, self.server.clone(), trust);
            self.supply_some(event, state.clone(), timeout, improve).await.map(|(state, _)| state)
        };
        let mut improved = second_hand;
        // It may have a member to show that the state's source left out.
        if self.trust(index, improved).await? == Trust::Stranger {
            improved = improve(improved, Trust::Stranger).await?;
        }
        if self.trust(index, improved).await? == Trust::Vouched {
            improved = improve(improved, Trust::Vouched).await?;
            if self.reject_unproven_outside(index, second_hand, state.clone()).await? {
                let purged = self.room.without_forgeries(second_hand).await?;
                improved = improve(purged, Trust::Vouched).await?;
            }
        }
        if improved != second_hand {
            let (room, witness) = (self.room.id(), &self.server);
            tracing::warn!(%room, %witness, %event, "a witness has corrected the state that a peer supplied");
        }
        Ok(improved)
    }

    /// Has the room compare the server's word on the state before `event` with the one that was
    /// supplied. What a witness cannot prove there is a dispute.
    pub(crate) async fn compare_state(
        &self,
        event: &Event,
        state: Arc<StateIds>,
        timeout: Duration,
    ) -> Result<(Comparison, Heard)> {
        let (comparison, heard) = self.correct_state(event, state, timeout).await?;
        self.note_dispute(event.index, &comparison, heard).await?;
        Ok((comparison, heard))
    }

    /// Opens or ends this server's dispute of the state before `event`. Only a witness can have one.
    pub(crate) async fn note_dispute(
        &self,
        event: EventIndex,
        comparison: &Comparison,
        heard: Heard,
    ) -> Result<()> {
        let is_unusable = comparison.has_rejected || heard == Heard::InPart;
        let mut dispute = (comparison.undecided_since.map(Dispute::Since))
            .or(is_unusable.then_some(Dispute::Unusable));
        if dispute.is_some()
            && let Some(present) = self.room.until(|status| status.is_steady).await.state.full()
            && self.trust(event, present).await? == Trust::Stranger
        {
            dispute = None;
        }
        Ok(self
            .room
            .note_dispute(event, self.server.clone(), dispute, comparison.restrictions.clone())
            .await?)
    }

    async fn correct_state(
        &self,
        event: &Event,
        state: Arc<StateIds>,
        timeout: Duration,
    ) -> Result<(Comparison, Heard)> {
        let index = event.index;
        let compare = async |trust| {
            let compare = |state| self.room.compare(index, state, self.server.clone(), trust);
            self.supply_some(event.id(), state.clone(), timeout, compare).await
        };
        let trust = async || {
            let present = self.room.until(|status| status.is_steady).await.state.full();
            OptionFuture::from(present.map(|it| self.trust(index, it))).await.transpose()
        };
        // The state's source may have left out an event that we took without proof, and whose key can be had by now.
        let named = state.clone();
        if self.room.read(move |view| view.names_unlisted(&named)).await? {
            self.check_forgeries_again().await?;
        }
        if self.may_have_made_up(event, state.clone()).await? {
            return compare(Trust::Stranger).await;
        }
        let mut corrected = 0;
        if trust().await? != Some(Trust::Vouched) {
            // It may have a member to show that the state's source left out.
            let outcome = compare(Trust::Stranger).await?;
            if outcome.0.corrected == 0 || trust().await? != Some(Trust::Vouched) {
                return Ok(outcome);
            }
            corrected = outcome.0.corrected;
        }
        let (mut comparison, mut heard) = compare(Trust::Vouched).await?;
        if let Some(ours) = self.room.read(move |view| view.meta(index)).await?.supplied()
            && self.reject_unproven_outside(index, ours, state.clone()).await?
        {
            (comparison, heard) = compare(Trust::Vouched).await?;
        }
        comparison.corrected += corrected;
        comparison.differing += corrected;
        Ok((comparison, heard))
    }

    /// Whether the server wrote `event`, tells another `state` there than we have, and withholds a parent. No
    /// honest witness could take out what it adds.
    async fn may_have_made_up(&self, event: &Event, state: Arc<StateIds>) -> Result<bool> {
        let index = event.index;
        let agrees = move |view: &View| {
            view.meta(index)?.supplied().map_or(Ok(true), |ours| view.is_same(ours, &state))
        };
        Ok(event.author() == Some(&self.server)
            && !self.room.read(agrees).await?
            && self.withholds_any(event.prev_events()).await)
    }

    /// How far this server is believed where it differs from `ours` on the state before `event`.
    async fn trust(&self, event: EventIndex, ours: FullState) -> Result<Trust> {
        let server = self.server.clone();
        let trust = move |view: &View| view.trust_in(&server, &*view.event(event)?, ours.state());
        Ok(self.room.read(trust).await?)
    }

    pub(crate) async fn is_witness(&self) -> Result<bool> {
        let server = self.server.clone();
        Ok(self.room.read(move |view| view.is_witness(&server)).await?)
    }

    /// A witness can only add to our state, so what it proves counts though the rest is unusable.
    async fn supply_some<T, F: Future<Output = wade_rooms::Result<Result<T, Lacking>>>>(
        &self,
        event: &EventId,
        state: Arc<StateIds>,
        timeout: Duration,
        attempt: impl Fn(Arc<StateIds>) -> F + Sync,
    ) -> Result<(T, Heard)> {
        let source = self.by(Route::State).before_our_join();
        let outcome = match source.supply(event, &state, timeout, || attempt(state.clone())).await?
        {
            Ok(outcome) => return Ok((outcome, Heard::InFull)),
            Err(Lacking::Few(unusable)) => attempt(state.without(&unusable).into()).await?,
            Err(many) => Err(many),
        };
        Ok((outcome.map_err(|why| Failure::bad_answer(&self.server, why))?, Heard::InPart))
    }

    /// Repeats an `attempt` to use `state`, fetching in between what the room lacks of it.
    async fn supply<T, F: Future<Output = wade_rooms::Result<Result<T, Lacking>>>>(
        &self,
        event: &EventId,
        state: &Arc<StateIds>,
        timeout: Duration,
        attempt: impl Fn() -> F + Sync,
    ) -> Result<Result<T, Lacking>> {
        let attempt = || async {
            self.room.hear_on_levels(state.clone(), self.server.clone()).await?;
            self.weigh_claimed_levels(false).await?;
            attempt().await
        };
        let mut outcome = attempt().await?;
        if lacks_much(&outcome, state) {
            let is_second = self.whole_states().is_taken(self.room.id());
            let turn = self.whole_states().take(self.room.id().to_owned()).await;
            let asked = Instant::now();
            if (!is_second || lacks_much(&attempt().await?, state))
                && let Err(failure) = self.load_state(event, 2 * timeout).await
            {
                drop(turn);
                if is_too_much_for_it(&failure)
                    && self.fetch_some_singly(state, asked.elapsed()).await.is_ok()
                    && let whole @ Ok(_) = attempt().await?
                {
                    return Ok(whole);
                }
                return Err(failure);
            }
            outcome = attempt().await?;
        }
        if let Err(Lacking::Few(lacking)) = &outcome {
            self.hold(self.fetch(lacking.iter().map(EventHash::event_id).collect()).await?).await?;
            outcome = attempt().await?;
        }
        Ok(outcome)
    }

    pub(super) fn whole_states(&self) -> &Turns<OwnedRoomId> {
        &self.clients.whole_states[usize::from(self.has_digests())]
    }

    pub(super) async fn load_state(&self, event: &EventId, timeout: Duration) -> Result<()> {
        let (room, source, bulk) = (self.room.id(), &self.server, &self.clients.bulk);
        self.clients.keys.give_way_to_callers(Instant::now()).await;
        tracing::info!(%room, %source, "downloading the state");
        let request = get_room_state::v1::Request::new(event.to_owned(), room.to_owned());
        let mut answer =
            bulk.spool_and_store(source, request, timeout, &self.room, &self.way_in()).await?;

        let (total, way) = (answer.index.count(), self.way_in());
        tracing::info!(%room, %source, total, "finding the state's keys");
        bulk.load_usual(&self.room, &mut answer, &way).await?;
        let store = |events| self.store(events);
        bulk.load_by(store, &self.room, &answer, &way, Awaited::ByAResync).await?;
        tracing::info!(%room, %source, total, unusual = answer.index.count(), "stored the state");
        Ok(())
    }
}

/// The events whose states give the one at our join: its parents, and the join itself.
pub(crate) fn events_at_join(resync: &Resync) -> impl Iterator<Item = &OwnedEventId> {
    resync.join_parents.iter().chain([&resync.join])
}

/// Whether an attempt to use `state` calls for downloading all of it.
fn lacks_much<T>(outcome: &Result<T, Lacking>, state: &StateIds) -> bool {
    match (outcome, state) {
        (Err(Lacking::Many), _) => true,
        (Err(Lacking::Few(few)), StateIds::Whole(all)) => few.len() * WORTH_THE_WHOLE >= all.len(),
        _ => false,
    }
}

/// Whether a server, or its proxy, has given up on a whole state. It may still serve each event.
fn is_too_much_for_it(failure: &Failure) -> bool {
    matches!(failure, Failure::Peer(_, wade_net::Error::TimedOut))
        || failure.anybodys_refusal().is_some_and(|it| it.status.is_server_error())
}
