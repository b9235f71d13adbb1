//! Whether the other servers can place our join, and beginning again if they cannot (journal/lost-disks.md).
//!
//! A join rests on events that, for a moment, only the resident may have. If they are lost, nobody
//! else can work out the state at the join, and so nobody places anything that we send after it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use wade_graph::{EventIndex, Graph, Slot, State};
use wade_store::rooms::{Mark, OutboxIndex};

use crate::Result;
use crate::engine::Engine;

/// How many of our users' events are sent again. They have had only minutes to make them.
const MOST_REPEATED: u32 = 4096;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct JoinConfirmation {
    /// An event of ours whose past others may lack, until they have shown that they do not.
    pub(crate) unconfirmed: Option<EventIndex>,
    pub(crate) is_refuted: bool,
    /// The start of what we have sent while any such event was unconfirmed.
    since: OutboxIndex,
    /// See [`crate::Status::repeated`].
    pub(crate) repeated: Range<OutboxIndex>,
    /// See [`crate::Status::abandoned`].
    pub(crate) abandoned: Option<Mark>,
}

/// What the room has made of a stay that is over.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum JoinOutcome {
    Received,
    InDoubt,
}

impl Engine {
    pub(crate) fn await_confirmation(&mut self, event: EventIndex) {
        if self.confirmation.unconfirmed.replace(event).is_none() {
            self.confirmation.since = self.progress.outbox_end;
        }
    }

    pub(crate) fn confirm_join(&mut self, event: EventIndex) {
        if self.confirmation.unconfirmed == Some(event) {
            (self.confirmation.unconfirmed, self.confirmation.is_refuted) = (None, false);
        }
    }

    pub(crate) fn refute_join(&mut self, event: EventIndex) -> Result<()> {
        if self.confirmation.unconfirmed == Some(event) && !self.confirmation.is_refuted {
            self.confirmation.is_refuted = true;
            self.repeat_outbox()?;
        }
        Ok(())
    }

    /// Before a new stay begins, for which the resident gave `state`.
    pub(crate) fn outcome_of_last_join(&mut self, state: State) -> Result<JoinOutcome> {
        self.confirmation.abandoned = self.confirmation.is_refuted.then(|| self.mark());
        let Some(last) = self.confirmation.unconfirmed else { return Ok(JoinOutcome::Received) };
        let slot = Slot::member(self.buffer.event(last)?.sender());
        let is_behind = state.get(&self.buffer, slot)?.is_none_or(|theirs| theirs.event < last);
        Ok(if is_behind || self.confirmation.is_refuted {
            JoinOutcome::InDoubt
        } else {
            JoinOutcome::Received
        })
    }

    /// Once the stay that begins with `join` has its audience.
    pub(crate) fn begin_confirmation(
        &mut self,
        join: EventIndex,
        last_participation: JoinOutcome,
    ) -> Result<()> {
        let end = self.progress.outbox_end;
        if last_participation == JoinOutcome::InDoubt {
            self.repeat_outbox()?;
        }
        if std::mem::take(&mut self.confirmation.is_refuted) {
            // Nobody counted us in, so nobody pushed us anything.
            self.request_recent_history()?;
        }
        (self.confirmation.unconfirmed, self.confirmation.since) = (Some(join), end);
        Ok(())
    }

    /// A server passes on only what it has placed, so we alone can take these to everybody.
    fn repeat_outbox(&mut self) -> Result<()> {
        let end = self.progress.outbox_end;
        let sent =
            self.confirmation.since.max(OutboxIndex(end.0.saturating_sub(MOST_REPEATED)))..end;
        let mut events = self.cache().store.outbox(self.cache().number, sent)?;
        events.sort_unstable();
        events.dedup();
        for event in events {
            let event = self.buffer.event(event)?;
            self.push_out_if_shared(&event, self.state())?;
        }
        if self.progress.outbox_end > end {
            self.confirmation.repeated = end..self.progress.outbox_end;
        }
        Ok(())
    }
}
