//! Taking events from peers, and hearing what has become of those that are missing.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedServerName};
use tokio::time;
use wade_graph::{EventHash, EventIndex, Listed, Verified};

use super::Room;
use crate::{
    Arrival, Authenticity, Backfilled, ContentSearch, Giver, Glimpse, History, KeySearch, Result,
    Unstorable,
    engine::{Demand, Engine},
    writer::Urgency,
};

/// So many events cost more than the commit that they would wait to share.
const WORTH_A_COMMIT: usize = 20;

impl Room {
    /// Takes events from a peer. Those that must wait for others show up in [`crate::Status::missing`].
    /// A rejected event is not an error.
    pub async fn receive(
        &self,
        events: Vec<Verified>,
        origin: OwnedServerName,
        arrival: Arrival,
    ) -> Result<()> {
        self.spend_disk(&origin, events.iter().map(|event| event.size()).sum())?;
        let events = self.read_ahead(events).await?;
        let (events, refused) = self.screen(events).await?;
        let receive = move |engine: &mut Engine| engine.receive(events, &origin, arrival);
        self.writer.call(|engine| engine.receive_screened(refused, receive)).await
    }

    /// Shows the messages of `glimpse` though their ancestors are still being pulled, and gives how many it
    /// has shown. A policy server is asked about their `copies`. They are not added to the graph.
    pub async fn show_ahead(&self, glimpse: Glimpse, copies: Vec<Verified>) -> Result<usize> {
        let (_, refused) = self.screen(copies).await?;
        let show = move |engine: &mut Engine| {
            let mut shown = 0;
            engine.receive_screened(refused, |engine| {
                shown = engine.timeline().show_ahead(glimpse, MilliSecondsSinceUnixEpoch::now())?;
                Ok(())
            })?;
            Ok(shown)
        };
        self.writer.call_favoured(show).await
    }

    /// Takes a witness's word that some of our users are out. It holds them until it has its verdict, or no
    /// event waits any more.
    pub async fn report_removals(&self, removals: Vec<crate::ReportedRemoval>) -> Result<()> {
        self.writer
            .call_favoured(move |engine| Ok(_ = engine.timeline().report_removals(&removals)))
            .await
    }

    /// Says that no more will be [shown ahead](Self::show_ahead) for now.
    pub async fn end_reading(&self) -> Result<()> {
        self.update(|engine| engine.timeline().end_reading()).await
    }

    /// [`Self::receive`] for a peer's [tips](crate::Tips). Those from before our join are only stored.
    pub async fn receive_tips(&self, tips: Vec<Verified>, origin: OwnedServerName) -> Result<()> {
        self.spend_disk(&origin, tips.iter().map(|tip| tip.size()).sum())?;
        let (tips, refused) = self.screen(tips).await?;
        let receive = move |engine: &mut Engine| engine.receive_tips(tips, &origin);
        self.writer.call(|engine| engine.receive_screened(refused, receive)).await
    }

    /// Has the state before a stored `event` worked out, since a peer lacks it and [cannot be given it
    /// without](crate::View::lacks_state_for).
    pub async fn seek_state_before(&self, event: EventIndex) -> Result<()> {
        self.writer.call(move |engine| engine.history().seek_state_before(event)).await
    }

    /// Takes those of the events `ids` that are stored, but not in the graph, as if `origin` had pushed them.
    pub async fn receive_held(
        &self,
        ids: Vec<OwnedEventId>,
        origin: OwnedServerName,
    ) -> Result<()> {
        if ids.is_empty() {
            return Ok(());
        }
        self.writer.call(move |engine| engine.receive_held(&ids, &origin)).await
    }

    /// [`Self::receive`] for a transaction. While several servers are pushing small ones, it waits
    /// a moment in order to share a commit with the others. Gives the events that are too old to keep.
    pub async fn receive_transaction(
        &self,
        events: Vec<Verified>,
        origin: OwnedServerName,
    ) -> Result<Vec<OwnedEventId>> {
        self.receive_if_first(Arc::default(), events, origin).await
    }

    /// The same, unless the writer has not come to them by `deadline`. It then never will, and this gives `None`.
    pub async fn receive_transaction_by(
        &self,
        deadline: time::Instant,
        events: Vec<Verified>,
        origin: OwnedServerName,
    ) -> Result<Option<Vec<OwnedEventId>>> {
        let is_claimed = Arc::<AtomicBool>::default();
        let mut taking = pin!(self.receive_if_first(is_claimed.clone(), events, origin));
        match time::timeout_at(deadline, &mut taking).await {
            Ok(outcome) => outcome.map(Some),
            Err(_) if is_claimed.swap(true, Ordering::SeqCst) => taking.await.map(Some),
            Err(_) => Ok(None),
        }
    }

    async fn receive_if_first(
        &self,
        is_claimed: Arc<AtomicBool>,
        events: Vec<Verified>,
        origin: OwnedServerName,
    ) -> Result<Vec<OwnedEventId>> {
        let urgency = match events.len() {
            ..WORTH_A_COMMIT => Urgency::Batched(origin.clone()),
            _ => Urgency::AtOnce,
        };
        self.spend_disk(&origin, events.iter().map(|event| event.size()).sum())?;
        let events = self.read_ahead(events).await?;
        let (events, refused) = self.screen(events).await?;
        let take = move |engine: &mut Engine| {
            if is_claimed.swap(true, Ordering::SeqCst) {
                return Ok(Vec::new());
            }
            let too_old = engine.too_old_among(&events)?;
            engine.receive_screened(refused, |it| it.receive(events, &origin, Arrival::Pushed))?;
            Ok(too_old)
        };
        self.writer.call_with(urgency, take).await
    }

    /// Stores events as outliers, in any order, and gives back those whose auth events are neither
    /// stored nor among them. Live events wait meanwhile, so give about a thousand at most.
    pub async fn store_outliers(&self, events: Vec<Verified>) -> Result<Vec<Verified>> {
        self.writer
            .call_favoured(move |engine| engine.judge().store_outliers(events, Demand::Soon))
            .await
    }

    /// A witness's state, or its auth chain, has these stored `events` without their content.
    pub async fn hear_of_stripped_state(&self, events: Vec<EventHash>) -> Result<()> {
        self.writer
            .call_favoured(move |engine| engine.judge().hear_of_stripped_state(&events))
            .await
    }

    /// Shows a state `event` stripped, as a witness has it, until the search for its content says otherwise.
    pub async fn withhold(&self, event: EventIndex) -> Result<()> {
        self.writer.call_favoured(move |engine| engine.judge().withhold(event)).await
    }

    /// Ends the search for a stripped `event`, which was not redacted. We have it whole, or it is among `copies`.
    pub async fn take_content(&self, event: EventIndex, copies: Vec<Verified>) -> Result<()> {
        let take = move |engine: &mut Engine| {
            engine.judge().store_outliers(copies, Demand::Soon)?;
            engine.judge().release(event)
        };
        self.writer.call_favoured(take).await
    }

    /// Takes `branch` off [`crate::Status::expired_branches`].
    pub async fn mark_branch_searched(
        &self,
        branch: (OwnedEventId, OwnedServerName),
    ) -> Result<()> {
        self.update(move |engine| engine.mark_branch_searched(&branch)).await
    }

    /// Records how far the searches for some [stripped](crate::Status::stripped) events have come.
    pub async fn record_content_searches(
        &self,
        searches: Vec<(EventIndex, ContentSearch)>,
    ) -> Result<()> {
        self.update(move |engine| engine.judge().record_content_searches(searches)).await
    }

    /// Takes a finding on a stored event whose key was contradicted. A later one may overturn it.
    pub async fn authenticate(&self, event: EventIndex, finding: Authenticity) -> Result<()> {
        self.writer.call(move |engine| engine.judge().authenticate(event, finding)).await
    }

    /// Lets the room turn full without a boundary event whose state nobody will supply. It and its
    /// descendants are withdrawn and become pending. A parent of our join cannot be set aside.
    pub async fn set_aside(&self, boundary_event: OwnedEventId) -> Result<()> {
        self.writer.call(move |engine| engine.set_aside(&boundary_event)).await
    }

    /// Says that the peers deny the state before `event`. If the verdict on an unconfirmed auth event depends
    /// on that, its parents are followed while they go on being asked.
    pub async fn look_behind(&self, event: OwnedEventId) -> Result<()> {
        self.writer.call(move |engine| engine.judge().look_behind_denied(&event)).await
    }

    /// The stored events that wait for those of the `missing` ones which are yet to be reported lost.
    pub async fn waiting_for(&self, missing: Vec<OwnedEventId>) -> Result<Vec<OwnedEventId>> {
        self.writer.call(move |engine| engine.told().waiting_for(&missing)).await
    }

    /// Says that nobody serves these missing events. They are still sought, and have no say in any state until they come.
    pub async fn report_lost(&self, events: Vec<OwnedEventId>) -> Result<()> {
        self.update(move |engine| engine.report_lost(&events)).await
    }

    /// Whether there are any `events`, and all of them are [cut off](crate::Status::cut_off).
    pub async fn are_cut_off(&self, events: Vec<OwnedEventId>) -> Result<bool> {
        self.writer.call(move |engine| Ok(engine.are_cut_off(&events))).await
    }

    /// The changes of state among the events that are cut off.
    pub async fn cut_off_changes(&self) -> Result<Vec<EventHash>> {
        self.writer.call(|engine| Ok(engine.cut_off_changes())).await
    }

    /// Records that a peer does not know the state before `event`, so that messages do not wait for it.
    pub async fn report_denied(&self, event: OwnedEventId) -> Result<()> {
        self.writer.call(move |engine| engine.told().report_denied(&event)).await
    }

    /// Has some pushed events that have waited for too long go ahead, or asked about. Call it about once
    /// a minute, while peers answer and events are still missing.
    pub async fn review_waiting(&self) -> Result<()> {
        self.writer.call(|engine| engine.told().review_waiting()).await
    }

    /// Says that a peer has served a missing event whose key we do not have. Later messages are shown
    /// meanwhile. Gives whether the room has yet to be told the [way past it](Self::pass_through).
    pub async fn report_keyless(&self, id: OwnedEventId, search: KeySearch) -> Result<bool> {
        self.writer.call(move |engine| Ok(engine.report_keyless(&id, search))).await
    }

    /// The greatest depth among some `events` that the room has gone on without, as their parents give it. `None`
    /// unless it has [passed through](Self::pass_through) them all.
    pub async fn greatest_depth_of_passed(&self, events: Vec<OwnedEventId>) -> Result<Option<u64>> {
        self.writer.call(move |engine| engine.base.greatest_depth_of_passed(&events)).await
    }

    /// Has the children of the keyless event `id` go on from its parents, once the search for the key has failed.
    pub async fn pass_through(&self, id: OwnedEventId, event: Unstorable) -> Result<()> {
        self.update(move |engine| engine.pass_through(&id, event)).await
    }

    /// The same for the messages among some `events` of a backlog, before their children come or are looked at again.
    pub async fn pass_keyless_messages(&self, events: Vec<wade_graph::Pdu>) -> Result<()> {
        self.update(move |engine| engine.pass_keyless_messages(&events)).await
    }

    /// Says that `witness` has a keyless `event` which [needs attesting](crate::View::needs_attesting), and which
    /// is or leads to the event `awaited`.
    pub async fn attest_keyless(
        &self,
        event: wade_graph::Pdu,
        awaited: EventHash,
        witness: OwnedServerName,
    ) -> Result<()> {
        self.update(move |engine| engine.told().attest_keyless(event, awaited, &witness)).await
    }

    /// Of the attested changes that have no key, forgets the `unfounded`, and no longer flags the state for the
    /// [`replaced`](crate::View::has_replaced).
    pub async fn review_keyless(
        &self,
        unfounded: Vec<wade_graph::Pdu>,
        replaced: Vec<wade_graph::Pdu>,
    ) -> Result<()> {
        self.update(move |engine| engine.told().review_keyless(&unfounded, &replaced)).await
    }

    /// Says that no peer has a copy of these state events that a key verifies. Under full state, our
    /// own entries then stand in for them where they are cited as auth events, as far as their credence allows.
    pub async fn go_on_without(&self, events: Vec<(Listed, crate::Credence)>) -> Result<()> {
        self.update(move |engine| engine.judge().go_on_without(events)).await
    }

    /// Extends a participation's history with those events of `history` that continue it.
    pub async fn backfill(&self, participation: u32, history: History) -> Result<Backfilled> {
        self.screen_history(history.events.clone()).await?;
        self.writer
            .call_favoured(move |engine| engine.history().backfill(participation, &history))
            .await
    }

    /// Judges the events of `history`, which need not continue any that we have, so that they can be read
    /// [by their IDs](crate::View::entry_of).
    pub async fn add_excerpt(&self, history: History) -> Result<Backfilled> {
        self.screen_history(history.events.clone()).await?;
        self.writer.call(move |engine| engine.history().add_excerpt(&history)).await
    }

    /// Extends a participation's history with events that are held already. Gives those, if it has grown.
    /// See [`History::awaits_peers`].
    pub async fn backfill_from_store(
        &self,
        participation: u32,
        awaits_peers: bool,
    ) -> Result<Option<Vec<OwnedEventId>>> {
        let mut history =
            self.writer.call(move |engine| engine.history().stored_history(participation)).await?;
        let page = history.events.clone();
        let was_attended = self.read(move |view| view.was_attended(participation, &page)).await?;
        (history.giver, history.awaits_peers) = (Giver::Store { was_attended }, awaits_peers);
        let outcome = self.backfill(participation, history.clone()).await?;
        Ok((outcome.added > 0).then_some(history.events))
    }

    /// Lets a scroll that has asked once have all the rows before `participation`, since no server gives what may belong among them.
    pub async fn pass_unsettled_history(&self, participation: u32) -> Result<()> {
        self.order_cut_off_history(participation).await?;
        self.writer.call(move |engine| engine.history().pass_unsettled(participation)).await
    }

    /// History before `participation` goes on without some of its frontier. Moves before each child of
    /// those events the shallower rows, which may be its ancestors.
    pub async fn order_cut_off_history(&self, participation: u32) -> Result<()> {
        let mut rest = None;
        loop {
            rest = self
                .writer
                .call(move |engine| engine.history().order_cut_off_rows(participation, rest))
                .await?;
            if rest.is_none() {
                return Ok(());
            }
        }
    }

    /// Has backfill show those of a witness's `heads` that are stored, and are from before our join.
    pub async fn add_old_heads(&self, heads: Vec<OwnedEventId>) -> Result<()> {
        self.writer.call(move |engine| engine.history().add_old_heads(&heads)).await
    }

    /// For a frontier that no server knows. Adds older state events to it, and says whether there were any.
    pub async fn pass_lost_history(&self, participation: u32) -> Result<bool> {
        self.writer.call(move |engine| engine.history().pass_lost_history(participation)).await
    }
}
