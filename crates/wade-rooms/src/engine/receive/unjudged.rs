//! The messages whose state we expect to know soon (journal/giving-on-a-guess.md).
//!
//! A missing ancestor may be a ban or a stricter history visibility, so other servers are not given
//! such a message yet. But the ancestor may also be lost for good, and then the message must spread
//! without a state. Only time tells the two apart.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use wade_graph::EventHash;

/// A parent is given up after a minute of denials, and this leaves another for a peer to supply the state.
const PATIENCE: Duration = Duration::from_mins(2);

/// It is not saved. A restart takes up the pending events again, and with them the wait.
#[derive(Default)]
pub(crate) struct Unjudged {
    messages: imbl::OrdSet<EventHash>,
    /// Those that came in this turn.
    new: Vec<EventHash>,
    /// The rest, each with the end of its wait. Most have long been added to the graph by then.
    waiting: VecDeque<(Instant, EventHash)>,
}

impl Unjudged {
    pub(crate) fn list(&self) -> imbl::OrdSet<EventHash> {
        self.messages.clone()
    }

    pub(super) fn insert(&mut self, message: EventHash) {
        if self.messages.insert(message).is_none() {
            self.new.push(message);
        }
    }

    pub(super) fn remove(&mut self, message: EventHash) {
        self.messages.remove(&message);
    }

    pub(crate) fn next_due(&self) -> Option<Instant> {
        self.waiting.front().map(|&(due, _)| due)
    }

    pub(super) fn set_time(&mut self, now: Instant) {
        let new = self.new.drain(..).filter(|it| self.messages.contains(it));
        self.waiting.extend(new.map(|message| (now + PATIENCE, message)));
        while let Some((_, message)) =
            self.waiting.pop_front_if(|(due, it)| *due <= now || !self.messages.contains(it))
        {
            self.messages.remove(&message);
        }
    }
}
