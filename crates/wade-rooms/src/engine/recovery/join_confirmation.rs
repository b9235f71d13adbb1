//! Whether the other servers can place our join, and beginning again if they cannot (journal/240).
//!
//! A join rests on events that, for a moment, only the resident may have. If they are lost, nobody
//! else can work out the state at the join, and so nobody places anything that we send after it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use wade_graph::{EventIndex, Graph, Slot, State};
use wade_store::rooms::{Mark, OutboxIndex};

use super::Engine;
use crate::Result;

/// How many of our users' events are sent again. They have had only minutes to make them.
const MOST_REPEATED: u32 = 4096;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Reception {
    /// An event of ours whose past others may lack, until they have shown that they do not.
    pub(super) unconfirmed: Option<EventIndex>,
    pub(super) is_denied: bool,
    /// The start of what we have sent while any such event was unconfirmed.
    since: OutboxIndex,
    /// See [`crate::Status::repeated`].
    pub(super) repeated: Range<OutboxIndex>,
    /// See [`crate::Status::forsaken`].
    pub(super) forsaken: Option<Mark>,
}

/// What the room has made of a stay that is over.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Received,
    InDoubt,
}

impl Engine {
    pub(super) fn await_reception(&mut self, event: EventIndex) {
        if self.reception.unconfirmed.replace(event).is_none() {
            self.reception.since = self.progress.outbox_end;
        }
    }

    pub(crate) fn confirm_reception(&mut self, event: EventIndex) {
        if self.reception.unconfirmed == Some(event) {
            (self.reception.unconfirmed, self.reception.is_denied) = (None, false);
        }
    }

    pub(crate) fn deny_reception(&mut self, event: EventIndex) -> Result<()> {
        if self.reception.unconfirmed == Some(event) && !self.reception.is_denied {
            self.reception.is_denied = true;
            self.repeat_outbox()?;
        }
        Ok(())
    }

    /// Before a new stay begins, for which the resident gave `state`.
    pub(super) fn fate_of_last_stay(&mut self, state: State) -> Result<Fate> {
        self.reception.forsaken = self.reception.is_denied.then(|| self.mark());
        let Some(last) = self.reception.unconfirmed else { return Ok(Fate::Received) };
        let slot = Slot::member(self.ledger.event(last)?.sender());
        let is_behind = state.get(&self.ledger, slot)?.is_none_or(|theirs| theirs.event < last);
        Ok(if is_behind || self.reception.is_denied { Fate::InDoubt } else { Fate::Received })
    }

    /// Once the stay that begins with `join` has its audience.
    pub(super) fn begin_reception(&mut self, join: EventIndex, last_stay: Fate) -> Result<()> {
        let end = self.progress.outbox_end;
        if last_stay == Fate::InDoubt {
            self.repeat_outbox()?;
        }
        if std::mem::take(&mut self.reception.is_denied) {
            // Nobody counted us in, so nobody pushed us anything.
            self.want_recent_history()?;
        }
        (self.reception.unconfirmed, self.reception.since) = (Some(join), end);
        Ok(())
    }

    /// A server passes on only what it has placed, so we alone can take these to everybody.
    fn repeat_outbox(&mut self) -> Result<()> {
        let end = self.progress.outbox_end;
        let sent = self.reception.since.max(OutboxIndex(end.0.saturating_sub(MOST_REPEATED)))..end;
        let mut events = self.archive().store.outbox(self.archive().number, sent)?;
        events.sort_unstable();
        events.dedup();
        for event in events {
            let event = self.ledger.event(event)?;
            self.push_out_if_shared(&event, self.state())?;
        }
        if self.progress.outbox_end > end {
            self.reception.repeated = end..self.progress.outbox_end;
        }
        Ok(())
    }
}
