//! Reading a room. Everything here blocks, and sees only what is on disk.

mod ancestry;
mod chains;
mod disclosure;
mod erased;
mod excerpts;
mod heads;
mod history;
mod imported_scrolls;
mod join_parents;
mod join_state;
mod latest_rows;
mod lost_settings;
mod made_up;
mod needs_the_present;
mod our_join;
mod places;
mod policy;
pub(crate) mod precheck;
mod present;
mod readers;
mod redaction;
mod removal;
mod signers;
mod since_a_loss;
mod sticky;
mod told_states;
mod unproven;
mod visibility;

use std::{ops::Range, sync::Arc};

use ruma::{EventId, OwnedEventId, RoomId, api::Direction};
use wade_graph::{
    Body, Entry, Event, EventHash, EventIndex, Graph, LateAuth, Lookup, Node, NodeId, RoomState,
    RoomVersion, Slot,
};
use wade_store::{
    Store, StreamPosition,
    rooms::{
        ClientTransaction, Display, EventMeta, LogIndex, LogRow, Mark, OutboxIndex, RoomNumber,
    },
};

pub(crate) use self::told_states::peer_state::Reconciled;
pub use self::{
    disclosure::{Access, Disclosed, Outgoing, StateAccess},
    excerpts::{Cut, Excerpt, Links},
    heads::compare::{HeadStatus, LaggingPeer, Missed},
    history::{GapReach, HistoryPage, Order, Scroll},
    imported_scrolls::SynapseScroll,
    made_up::MadeUp,
    present::Present,
    readers::{Absence, HistorySince},
    redaction::Shown,
    told_states::{
        disputed_past::WalkBack,
        from_a_cut::FromCut,
        peer_state::{Lacking, StateIds},
        standing::MAX_MODERATORS,
        supplied::CommonDescendant,
    },
};
use crate::{
    CatchingUp, CaughtUp, Error, Gap, Result, Status, cache::ReadCache, history_gap::gap_field,
};

/// More events than this would push each other out of the cache before they were used.
const MAX_PRELOADED: usize = 128;

/// It is a [`Graph`], so any state of the room can be read through it.
#[derive(Clone)]
pub struct View {
    cache: Arc<ReadCache>,
    status: Status,
    /// No commit up to here has left a mark that is later than the status's.
    current_until: StreamPosition,
}

/// An event that clients are shown.
#[derive(Clone, Debug)]
pub struct LogEntry {
    pub log_index: LogIndex,
    /// As it was sent: [`View::shown`] applies redactions.
    pub event: Arc<Event>,
    /// The room's current state just before this entry. For a backfilled event it is the state
    /// before the event if it is full, and otherwise only its history visibility is right.
    pub state: RoomState,
}

impl LogEntry {
    pub fn is_backfilled(&self) -> bool {
        self.log_index < LogIndex::start_of(self.log_index.participation())
    }
}

impl View {
    pub(crate) fn new(
        cache: Arc<ReadCache>,
        status: Status,
        current_until: StreamPosition,
    ) -> Self {
        Self { cache, status, current_until }
    }

    pub fn id(&self) -> &RoomId {
        &self.cache.id
    }

    pub fn number(&self) -> RoomNumber {
        self.cache.number
    }

    /// For what a reader needs beside the room, on the thread that it is already on.
    pub fn store(&self) -> &Store {
        &self.cache.store
    }

    pub fn version(&self) -> RoomVersion {
        self.cache.version.get()
    }

    /// The status when the view was taken. What is on disk may be ahead of it.
    pub fn status(&self) -> &Status {
        &self.status
    }

    /// What `state` has in `slot`. Beside the members, a partial state may lack what could not be
    /// verified at the join, or what the resident left out for being too much.
    pub fn lookup(&self, state: RoomState, slot: Slot) -> Result<Lookup> {
        let may_be_omitted = self.status.resync.as_ref().is_some_and(|resync| {
            resync.unverified.contains(&slot)
                || resync.has_only_settings && !join_state::is_a_setting(slot)
        });
        Ok(match state.lookup(self, slot)? {
            Lookup::Absent if state.is_partial() && may_be_omitted => Lookup::Unknown,
            known => known,
        })
    }

    /// What the current state has in `slot`, if another server put it there under partial state.
    pub fn provisional_in(&self, slot: Slot) -> Result<Option<Entry>> {
        let confirmed = self.confirmed_in(slot)?;
        Ok(self.status.state.known().get(self, slot)?.filter(|&entry| Some(entry) != confirmed))
    }

    /// What our own events would cite for `slot`. Under partial state that is only what the resident has
    /// confirmed, or what our own users have put there.
    pub fn confirmed_in(&self, slot: Slot) -> Result<Option<Entry>> {
        self.status.confirmed_state.get(self, slot)
    }

    /// How far the room had come at `position`. `None` if it was not here yet.
    pub fn mark(&self, position: StreamPosition) -> Result<Option<Mark>> {
        let marked = self.status.position;
        if marked > StreamPosition::default() && (marked..=self.current_until).contains(&position) {
            return Ok(Some(self.status.mark));
        }
        Ok(self.cache.store.mark(self.cache.number, position)?.map(|(_, mark)| mark))
    }

    /// It is read from the disk, so it is no older than any mark, as the status may be.
    pub fn caught_up(&self) -> Result<CaughtUp> {
        let (store, room) = (self.store(), self.number());
        let now = store.room_field_or_earlier(room, CatchingUp::FIELD, CatchingUp::upgrade)?;
        Ok(match now.flatten() {
            Some(_) => CaughtUp::NOT_YET,
            None => store.room_field(room, CaughtUp::FIELD)?.unwrap_or_default(),
        })
    }

    /// The events that a correction took back after `since` and up to `until`.
    pub fn withdrawn(
        &self,
        since: StreamPosition,
        until: StreamPosition,
    ) -> Result<Vec<OwnedEventId>> {
        Ok(self.cache.store.withdrawals(self.cache.number, since, until)?)
    }

    /// The earliest row that a gap notice after `since` is about, if there has been any.
    pub fn noticed_from(&self, since: StreamPosition) -> Result<Option<LogIndex>> {
        Ok(self.cache.store.noticed_from(self.cache.number, since)?)
    }

    /// The rows that a correction brought back after `since` and up to `until`.
    pub fn reinstated(
        &self,
        since: StreamPosition,
        until: StreamPosition,
    ) -> Result<Vec<LogIndex>> {
        Ok(self.cache.store.reinstatements(self.cache.number, since, until)?)
    }

    /// Up to `limit` entries from one end of `range`: [`Display::Live`] ones for a sync, and
    /// with [`Display::Quiet`] all that `/messages` has. What has expired is left out.
    pub fn log(
        &self,
        range: Range<LogIndex>,
        direction: Direction,
        display: Display,
        limit: usize,
    ) -> Result<Vec<LogEntry>> {
        self.entries(&self.shown_rows(range, direction, display, limit)?)
    }

    /// [`Self::log`] without the events.
    pub fn shown_rows(
        &self,
        range: Range<LogIndex>,
        direction: Direction,
        display: Display,
        limit: usize,
    ) -> Result<Vec<LogRow>> {
        let range = range.start.max(self.status.horizon.shown_from)..range.end;
        Ok(self.cache.store.log(self.cache.number, range, direction, display, limit)?)
    }

    pub fn entries(&self, rows: &[LogRow]) -> Result<Vec<LogEntry>> {
        self.preload(rows.iter().map(|row| row.event))?;
        rows.iter().map(|&row| self.entry(row)).collect()
    }

    /// Reads a few events together, so that asking for them one by one costs no further query.
    pub fn preload(&self, events: impl Iterator<Item = EventIndex>) -> Result<()> {
        self.cache.preload(events.take(MAX_PRELOADED))
    }

    /// The event if it is in the cache. Asking does not make it stay there any longer.
    pub fn cached_event(&self, event: EventIndex) -> Option<Arc<Event>> {
        self.cache.at_hand(event)
    }

    /// `None` for an event that clients are not shown: an outlier, or one that is rejected,
    /// soft-failed or withdrawn.
    pub fn log_entry(&self, event: EventIndex) -> Result<Option<LogEntry>> {
        self.entry_shown(event, Display::Quiet)
    }

    /// The same for an event that belongs in a sync timeline. One that was withdrawn and has come
    /// back does not.
    pub fn live_entry(&self, event: EventIndex) -> Result<Option<LogEntry>> {
        self.entry_shown(event, Display::Live)
    }

    /// The same for an event that is news, in a timeline or too late for one.
    pub fn news_entry(&self, event: EventIndex) -> Result<Option<LogEntry>> {
        self.entry_shown(event, Display::Late)
    }

    fn entry_shown(&self, event: EventIndex, at_least: Display) -> Result<Option<LogEntry>> {
        let meta = self.meta(event)?;
        let entry =
            |at: LogIndex| Ok(self.log(at..at.next(), Direction::Forward, at_least, 1)?.pop());
        [meta.shown_early, meta.log_index]
            .into_iter()
            .find_map(|at| entry(at?).transpose())
            .transpose()
    }

    fn entry(&self, row: LogRow) -> Result<LogEntry> {
        Ok(LogEntry { log_index: row.log_index, event: self.event(row.event)?, state: row.state })
    }

    /// The history before a participation that is still to be fetched, if any is.
    pub fn gap(&self, participation: u32) -> Result<Option<Gap>> {
        let gap =
            self.cache.store.room_field::<Gap>(self.cache.number, &gap_field(participation))?;
        Ok(gap.filter(|gap| {
            !gap.frontier.is_empty() && !self.status.horizon.closes_gap(participation)
        }))
    }

    /// The rows that each participation has and that have not expired, the latest participation first.
    /// They have no gaps, since the room's creation is left out if backfill has put it far below the rest.
    pub fn stretches(&self) -> Result<Vec<Range<LogIndex>>> {
        let outermost = |range: Range<LogIndex>, direction| -> Result<_> {
            let range = range.start.max(self.status.horizon.shown_from)..range.end;
            let mut rows = self.store().log(self.number(), range, direction, Display::Hidden, 1)?;
            Ok(rows.pop().map(|row| row.log_index))
        };
        let (mut stretches, mut end) = (Vec::new(), LogIndex::MAX);
        while let Some(last) = outermost(LogIndex::MIN..end, Direction::Backward)? {
            end = LogIndex::floor_of(last.participation());
            let first = outermost(end.next()..last, Direction::Forward)?;
            stretches.push(first.unwrap_or(last)..last.next());
        }
        Ok(stretches)
    }

    /// A stored event, whatever its standing.
    pub fn find(&self, id: &EventId) -> Result<Option<Arc<Event>>> {
        self.cache.find(id)?.map(|index| self.event(index)).transpose()
    }

    /// Whether any copy is stored.
    pub fn has(&self, event: EventHash) -> Result<bool> {
        Ok(self.cache.store.index_of(self.cache.number, event)?.is_some())
    }

    /// Whether an intact and proven copy is stored, so that another need not be verified.
    pub fn has_intact(&self, id: &EventId) -> Result<bool> {
        let proven = self.cache.find(id)?.filter(|&index| !self.status.unproven.contains(index));
        proven.map_or(Ok(false), |index| Ok(self.cache.body(index)? == Body::Intact))
    }

    pub fn meta(&self, event: EventIndex) -> Result<EventMeta> {
        Ok(self.cache.store.meta(self.cache.number, event)?)
    }

    pub fn transaction_of(&self, event: EventIndex) -> Result<Option<ClientTransaction>> {
        Ok(self.cache.store.transaction_of_event(self.cache.number, event)?)
    }

    /// For those of `events` that have one.
    pub fn transactions_of(
        &self,
        events: impl IntoIterator<Item = EventIndex>,
    ) -> Result<impl Iterator<Item = (EventIndex, ClientTransaction)>> {
        Ok(self.cache.store.transactions_of_events(self.cache.number, events)?.into_iter())
    }

    pub fn outbox(&self, range: Range<OutboxIndex>) -> Result<Vec<Arc<Event>>> {
        self.cache.outbox(range)?.into_iter().map(|index| self.event(index)).collect()
    }

    /// The stored event among `ids` that fills `slot`.
    pub fn find_in_slot(&self, ids: &[OwnedEventId], slot: Slot) -> Result<Option<Arc<Event>>> {
        for id in ids {
            if let Some(event) = self.find(id)?.filter(|event| event.slot() == Some(slot)) {
                return Ok(Some(event));
            }
        }
        Ok(None)
    }

    /// A member event and those that it has replaced, up to `limit` in all, the newest first.
    pub fn member_line(&self, newest: Arc<Event>, limit: usize) -> Result<Vec<Arc<Event>>> {
        let (mut line, mut next) = (Vec::new(), Some(newest));
        while let Some(event) = next.take().filter(|_| line.len() < limit) {
            let slot = event.slot();
            next = slot.map_or(Ok(None), |slot| self.find_in_slot(event.auth_events(), slot))?;
            line.push(event);
        }
        Ok(line)
    }
}

impl Graph for View {
    type Error = Error;

    fn event(&self, index: EventIndex) -> Result<Arc<Event>> {
        self.cache.event(index)
    }

    fn node(&self, id: NodeId) -> Result<Arc<Node>> {
        self.cache.node(id)
    }

    fn late_auth(&self) -> Result<Arc<LateAuth>> {
        self.cache.late_auth()
    }

    fn citers(&self, cited: EventIndex, after: EventIndex) -> Result<Vec<EventIndex>> {
        self.cache.citers(cited, after)
    }
}
