//! Backfill: showing what came before a stay, newest first, when a user scrolls back to it.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
};

use ruma::{OwnedEventId, events::TimelineEventType};
use serde::{Deserialize, Serialize};
use wade_graph::{AuthEvents, Edits, Event, Graph, PartialState, RoomState, State};
use wade_store::rooms::{Display, LogIndex, LogRow};

use super::{Engine, note::Note};
use crate::Result;

/// Parents that nobody serves would otherwise pile up.
const FRONTIER_LIMIT: usize = 200;

/// The history before a stay that has not been fetched.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Gap {
    /// The events to backfill from, the most promising last. Empty once the gap is closed.
    pub frontier: Vec<OwnedEventId>,
    /// The place of the oldest event of the stay that is in the log so far.
    pub oldest: LogIndex,
    /// The state before that event, as far as visibility for our own users goes.
    state: State,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Backfilled {
    pub added: usize,
    /// A change of history visibility that stopped it. Nothing says what it changed from, so
    /// [tell](crate::Room::tell) the state before it and give the same events again.
    pub needs_state: Option<OwnedEventId>,
}

pub(crate) fn gap_note(stay: u32) -> String {
    format!("gap {stay}")
}

impl Engine {
    pub(super) fn open_gap(&mut self, stay: u32, first: &Event, state: State) -> Result<()> {
        let (frontier, oldest) = (first.prev_events().to_vec(), LogIndex::start_of(stay));
        **self.gap(stay)? = Gap { frontier, oldest, state };
        Ok(())
    }

    fn gap(&mut self, stay: u32) -> Result<&mut Note<Gap>> {
        Ok(match self.gaps.entry(stay) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(Note::load(&self.ledger.archive, &gap_note(stay))?),
        })
    }

    pub(crate) fn backfill(&mut self, stay: u32, ids: &[OwnedEventId]) -> Result<Backfilled> {
        let mut events: HashMap<&OwnedEventId, Arc<Event>> = HashMap::new();
        for id in ids {
            if let Some(index) = self.ledger.find(id)? {
                events.insert(id, self.ledger.event(index)?);
            }
        }
        let mut gap = Gap::clone(self.gap(stay)?);
        let mut outcome = Backfilled { added: 0, needs_state: None };
        let newest = |gap: &Gap, events: &HashMap<_, Arc<Event>>| {
            let given = gap.frontier.iter().filter_map(|id| events.get(id));
            given.max_by_key(|event| (event.depth(), event.origin_server_ts())).cloned()
        };
        while let Some(event) = newest(&gap, &events) {
            let row = self.row_of(event.index)?.filter(|row| row.display != Display::Hidden);
            // Either an earlier stay or an earlier backfill has shown it, and all before it.
            let is_done = row.is_some_and(|row| row.place < LogIndex::start_of(stay));
            if !is_done {
                let Some(state) = self.rewind(gap.state, &event)? else {
                    outcome.needs_state = Some(event.id().to_owned());
                    break;
                };
                gap.state = state;
                if row.is_none() && !self.ledger.standing(event.index)?.is_rejected() {
                    self.prepend(&mut gap, &event)?;
                    outcome.added += 1;
                }
                gap.frontier.retain(|id| !event.prev_events().contains(id));
                gap.frontier.extend_from_slice(event.prev_events());
            }
            gap.frontier.retain(|id| id != event.id());
        }
        gap.frontier.drain(..gap.frontier.len().saturating_sub(FRONTIER_LIMIT));
        **self.gap(stay)? = gap;
        Ok(outcome)
    }

    fn prepend(&mut self, gap: &mut Gap, event: &Event) -> Result<()> {
        gap.oldest = gap.oldest.previous();
        let (place, state) = (gap.oldest, RoomState::Partial(PartialState(gap.state)));
        self.ledger.set_log_row(LogRow {
            place,
            event: event.index,
            display: Display::Quiet,
            state,
        });
        self.ledger.amend(event.index, |standing| standing.place = Some(place))
    }

    /// The state before `event`, given the state after it, in the two respects that decide what
    /// our users may see. Asking a peer for every state would cost tens of megabytes each.
    fn rewind(&mut self, after: State, event: &Event) -> Result<Option<State>> {
        let standing = self.ledger.standing(event.index)?;
        if let Some(known) = standing.state_before().and_then(RoomState::full) {
            return Ok(Some(known.0));
        }
        let Some(slot) = event.slot().filter(|_| !standing.is_rejected()) else {
            return Ok(Some(after));
        };
        if *event.kind() == TimelineEventType::RoomHistoryVisibility
            && event.state_key() == Some("")
        {
            return Ok(None);
        }
        if !self.local_prefix().contains(&slot) {
            return Ok(Some(after));
        }
        // A member event cites the one that it replaces.
        let replaced =
            AuthEvents::load(&self.ledger, &event.auth)?.in_slot(slot).and_then(|e| e.entry());
        after.edited(&mut self.ledger, Edits::from([(slot, replaced)])).map(Some)
    }
}
