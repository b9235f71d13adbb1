//! Going on with the timeline when events are missing (journal/never-kept-waiting.md).
//!
//! In a busy room every new message soon descends from any event that we lack, and there is no end
//! to the reasons why one can be late: its server or its key is out of reach, it is one of a long
//! backlog, or a peer withholds it. So a message that has waited too long is [shown
//! early](super::early_messages) whatever it waits for, after those of its ancestors that we hold.
//!
//! That has a price. If its sender's earlier messages are among the missing, they go only into
//! `/messages`, with a gap in the sync. So nothing is passed while all that waits came from one server, as in a
//! conversation between two: the price would then be paid to show what it hides. Nor is anything
//! passed while the room is [behind](crate::Lag), since the timeline is then moving as fast as it can.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use ruma::OwnedEventId;
use wade_graph::{Event, Pdu};

use super::Timeline;
use crate::{Lag, Result};

/// Time to fetch a few hundred events. It leaves half of the promised 3 s for the message's journey
/// and for fetching its sender's key and membership.
const LONGEST_WAIT: Duration = Duration::from_millis(1500);

/// While other messages are being shown the gap is most likely closing, so a message waits this much
/// longer. Its sender's key and membership have been fetched meanwhile.
const WHILE_MOVING: Duration = Duration::from_millis(900);
/// The timeline counts as moving for this long after a message. A page of a gap comes within that.
const MOVES_FOR: Duration = Duration::from_millis(500);

/// A user who has asked to join has been waiting since then, so the first messages wait only until
/// this long after that.
const FIRST_MESSAGE_BY: Duration = Duration::from_millis(2200);
/// Even those give a parent that they have overtaken this long to arrive.
const SHORTEST_WAIT: Duration = Duration::from_millis(200);

/// The pushed messages that wait for a missing event, in the order in which they came.
#[derive(Default)]
pub(crate) struct StalledMessages {
    /// Those that began to wait in this turn.
    new: Vec<OwnedEventId>,
    /// The rest, each with the time until which it may wait.
    waiting: VecDeque<(Instant, OwnedEventId)>,
    asked_to_join: Option<Instant>,
    behind_until: Option<Instant>,
    /// Whether the timeline has moved in this turn.
    has_moved: bool,
    moves_until: Option<Instant>,
}

impl StalledMessages {
    pub(crate) fn next_due(&self) -> Option<Instant> {
        let &(due, _) = self.waiting.front()?;
        let put_off =
            |until: Option<Instant>, most| until.map_or(due, |it| it.clamp(due, due + most));
        Some(
            put_off(self.behind_until, Lag::LONGEST_WAIT)
                .max(put_off(self.moves_until, WHILE_MOVING)),
        )
    }

    /// Until when the room counts as behind, as of this turn.
    pub(crate) fn behind_until(&self) -> Option<Instant> {
        self.behind_until
    }

    /// When a newcomer's first message is due, unless that is long past.
    fn first_due(&self, now: Instant) -> Option<Instant> {
        let due = self.asked_to_join? + FIRST_MESSAGE_BY;
        (now < due + LONGEST_WAIT / 2).then_some(due)
    }

    fn due(&self, now: Instant) -> Instant {
        match self.first_due(now) {
            Some(due) => due.clamp(now + SHORTEST_WAIT, now + LONGEST_WAIT),
            None => now + LONGEST_WAIT,
        }
    }

    fn pop_overdue(&mut self, now: Instant) -> Option<OwnedEventId> {
        if std::mem::take(&mut self.has_moved) && self.first_due(now).is_none() {
            self.moves_until = Some(now + MOVES_FOR);
        }
        let due = self.due(now);
        self.waiting.extend(self.new.drain(..).map(|id| (due, id)));
        self.next_due().filter(|&due| due <= now)?;
        self.waiting.pop_front().map(|(_, id)| id)
    }
}

impl Timeline<'_> {
    /// Records when the user asked for the join that begins this participation.
    pub(crate) fn hurry_first_messages(&mut self, asked_to_join: Instant) {
        self.own.stalled.asked_to_join = Some(asked_to_join);
    }

    /// Ends that hurry once the user has been shown news from beyond the servers that they joined
    /// through. From then on it would only cost them the messages that are passed.
    pub(super) fn end_hurry_after(&mut self, shown: &Pdu) {
        if self.own.stalled.asked_to_join.is_some()
            && shown.state_key().is_none()
            && shown.depth() > self.base.log.join_boundary().depth
            && let server = shown.sender().server_name()
            && server != self.base.identity.server_name
            && self.base.join.via().iter().all(|via| via != server)
        {
            self.own.stalled.asked_to_join = None;
        }
    }

    /// Records that `event` has been added to the graph and shown, with nothing passed.
    pub(crate) fn record_progress(&mut self, event: &Pdu) {
        self.own.stalled.has_moved |=
            event.sender().server_name() != self.base.identity.server_name;
    }

    /// Records until when the room counts as behind.
    pub(crate) fn pass_nothing_before(&mut self, behind_until: Option<Instant>) {
        self.own.stalled.behind_until = behind_until;
    }

    /// Records that a pending event waits for an ancestor that is not here, or not stored yet.
    pub(crate) fn wait_for_missing_events(&mut self, event: &Event) {
        if event.state_key().is_none() && self.base.pending.mark_stalled(event.id()) {
            self.own.stalled.new.push(event.id().to_owned());
        }
    }

    pub(super) fn pass_missing_events(&mut self, now: Instant) -> Result<()> {
        let mut due = Vec::from_iter(std::iter::from_fn(|| self.own.stalled.pop_overdue(now)));
        due.retain(|message| self.base.pending.waits_with_other_servers(message));
        self.show_across_gaps(&due)
    }
}
