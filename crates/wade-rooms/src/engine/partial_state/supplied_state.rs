//! The states that peers tell us, and putting them right when another peer proves them wrong.

use std::{collections::BTreeSet, sync::Arc};

use ruma::{EventId, ServerName, events::StateEventType};
use wade_graph::{EventIndex, Graph, Slot, State};
use wade_store::rooms::LogIndex;

use super::Engine;
use crate::{Error, Result};

pub(crate) const ANCHORS_NOTE: &str = "anchors";

/// The events of this stay whose state is a peer's word. All else is derived from them.
pub(crate) type Anchors = BTreeSet<EventIndex>;

impl Engine {
    pub(crate) fn tell(&mut self, id: &EventId, state: State, teller: &ServerName) -> Result<()> {
        let index = self.ledger.find(id)?.ok_or_else(|| Error::Lacks(id.to_owned()))?;
        self.check_create(state)?;
        let state = self.without_forgeries(state)?;
        let standing = self.ledger.standing(index)?;
        // What we have worked out ourselves, or been told before, changes only by `retell`.
        if standing.told.is_none() && standing.settled.is_none() {
            self.ledger.amend(index, |standing| standing.told = Some(state))?;
            self.anchors.insert(index);
            // The rest are told for backfill, and no verdict rests on them.
            if self.is_guessed(index) || self.pending.get(id).is_some() || self.is_at_join(index)? {
                Arc::make_mut(&mut self.unchecked).insert(index, teller.to_owned());
            }
        }
        self.pending.stop_waiting(&self.ledger.event(index)?.pdu);
        self.pending.look_again(id);
        if let Some(partial) = &mut *self.partial {
            partial.last_told = state;
        }
        self.close_edge(index, id);
        Ok(())
    }

    fn is_at_join(&self, event: EventIndex) -> Result<bool> {
        let is_join = self.partial.as_ref().is_some_and(|partial| partial.join == event);
        Ok(is_join || self.is_join_parent(&self.ledger.event(event)?.pdu))
    }

    pub(crate) fn mark_checked(&mut self, anchor: EventIndex) {
        Arc::make_mut(&mut self.unchecked).remove(&anchor);
    }

    /// Replaces the state that we were told, unless it is no longer `old`.
    pub(crate) fn retell(&mut self, anchor: EventIndex, old: State, new: State) -> Result<bool> {
        let standing = self.ledger.standing(anchor)?;
        if standing.told != Some(old) {
            return Ok(false);
        }
        self.check_create(new)?;
        let new = self.without_forgeries(new)?;
        self.ledger.amend(anchor, |standing| standing.told = Some(new))?;
        if standing.settled.is_some() {
            self.progress.is_retold = true;
            // A parent of the join counts from the join's row, which is before its own.
            let is_old = self.is_edge(&self.ledger.event(anchor)?.pdu);
            self.review_from(standing.place.filter(|_| !is_old).unwrap_or(LogIndex::MIN));
        }
        Ok(true)
    }

    /// At the end of a review: the servers that a lie hid are owed what our users sent meanwhile.
    pub(super) fn make_amends(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.progress.is_retold) {
            return Ok(());
        }
        let join = self.ledger.log_row(LogIndex::start_of(self.progress.log_end.stay()))?;
        let join = join.map(|row| self.ledger.standing(row.event)).transpose()?;
        let at_join = join.and_then(|standing| standing.settled).map_or(State::EMPTY, |j| j.after);
        self.complete_audience(at_join, self.progress.outbox_floor)
    }

    /// Drops a peer's word where the event's parents have turned up after all.
    pub(super) fn forget_told(&mut self, event: EventIndex) -> Result<()> {
        if self.anchors.contains(&event) {
            self.anchors.remove(&event);
            self.mark_checked(event);
            self.ledger.amend(event, |standing| standing.told = None)?;
        }
        Ok(())
    }

    /// A state without the room's create event is not a state of this room.
    pub(super) fn check_create(&self, state: State) -> Result<()> {
        let create = |state: State| state.get(&self.ledger, Slot::of(StateEventType::RoomCreate));
        match (create(state)?, create(self.progress.state)?) {
            (Some(told), known) if known.is_none_or(|known| known == told) => Ok(()),
            _ => Err(Error::invalid("that state lacks the room's create event")),
        }
    }
}
