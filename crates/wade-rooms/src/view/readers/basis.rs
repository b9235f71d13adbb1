//! What decides who reads one event, whoever asks.

use ruma::events::TimelineEventType;
use wade_graph::{Event, HistoryVisibility, RoomState};
use wade_store::rooms::{EventMeta, LogIndex};

use crate::{LogEntry, Result, View};

#[derive(Clone, Copy)]
pub(in crate::view) struct Basis {
    pub(super) meta: EventMeta,
    pub(super) before: Before,
    /// One of our clients sent it. That is not so of an event of ours that has come back after a lost disk.
    /// It is looked up only while the state is in doubt, since otherwise it changes nothing.
    pub(super) was_signed_here: bool,
}

impl Basis {
    /// The state that gave the event its verdict, where [nobody can tell](Before::NeverTold) the true one.
    pub(super) fn guess(&self) -> Option<RoomState> {
        self.meta.state_before().filter(|it| !it.is_partial())
    }
}

/// What we know of the state before an event.
#[derive(Clone, Copy)]
pub(super) enum Before {
    /// If it is full it is derived or told, and otherwise provisional.
    Known(RoomState),
    /// It is unknown, but the event is our own, and we signed it on this one.
    SignedOn(RoomState),
    /// It is slow to come, and no ancestor is missing. This is the state after the latest that has one.
    Slow(Option<RoomState>),
    /// No witness can tell it. This too is the state after the latest ancestor that has one.
    NeverTold(Option<RoomState>),
    Unknown,
}

impl Before {
    pub(super) fn state(self) -> Option<RoomState> {
        match self {
            Self::Known(state) | Self::SignedOn(state) => Some(state),
            Self::Slow(_) | Self::NeverTold(_) | Self::Unknown => None,
        }
    }
}

impl View {
    /// For another server.
    pub(in crate::view) fn basis(&self, event: &Event) -> Result<Basis> {
        let meta = self.meta(event.index)?;
        let backfilled = meta.log_index.filter(|&at| at < LogIndex::start_of(at.participation()));
        let row = backfilled.map(|at| self.store().log_row(self.number(), at)).transpose()?;
        let mut basis = self.basis_from(event, meta, row.flatten().map(|row| row.state))?;
        let known = basis.before.state();
        let is_settled = known.is_some_and(|it| !it.is_partial())
            && !self.status.state.is_partial()
            && !self.status.awaits_witnesses;
        basis.was_signed_here = !is_settled
            && event.sender().server_name() == self.status.us
            && self.transaction_of(event.index)?.is_some();
        if let Some(state) =
            meta.state_before().filter(|_| basis.was_signed_here && known.is_none())
        {
            basis.before = Before::SignedOn(state);
        }
        Ok(basis)
    }

    /// For one of our users. A server checks again before it shows an event, but nobody does after us.
    /// So the state that we [signed one on](Before::SignedOn) counts for no more than any other guess.
    pub(super) fn basis_of_entry(&self, entry: &LogEntry) -> Result<Basis> {
        let meta = self.meta(entry.event.index)?;
        self.basis_from(&entry.event, meta, entry.is_backfilled().then_some(entry.state))
    }

    /// A row that is `backfilled` has the state before its event, or else a partial one as an estimate.
    fn basis_from(
        &self,
        event: &Event,
        meta: EventMeta,
        backfilled: Option<RoomState>,
    ) -> Result<Basis> {
        let (own, exact) =
            (meta.state_for_reading().known(), backfilled.filter(|it| !it.is_partial()));
        let known = own.filter(|it| !it.is_partial() || backfilled.is_none()).or(exact);
        let before = if let Some(state) = known {
            Before::Known(state)
        } else if let Some(ancestor) = meta.grounds.known_ancestor
            && (meta.under_full_state.is_none() || self.no_witness_can_tell(event.index)?)
        {
            let state = self.meta(ancestor)?.state_after_for_reading();
            let is_slow = meta.grounds.lacks_no_ancestor && meta.under_full_state.is_none();
            if is_slow { Before::Slow(state) } else { Before::NeverTold(state) }
        } else {
            Before::Unknown
        };
        Ok(Basis { meta, before, was_signed_here: false })
    }

    /// A change of visibility is itself visible under the more open of its two sides.
    pub(super) fn visibility_at(
        &self,
        event: &Event,
        before: RoomState,
    ) -> Result<HistoryVisibility> {
        let old = HistoryVisibility::in_state(self, before)?;
        let old = self.attested_setting(event, before)?.map_or(old, |it| it.min(old));
        let is_change = *event.kind() == TimelineEventType::RoomHistoryVisibility
            && event.state_key() == Some("");
        Ok(if is_change { old.max(HistoryVisibility::set_by(event)) } else { old })
    }
}
