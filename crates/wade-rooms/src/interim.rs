//! Why a full state may yet differ from that of a server with the same events (ruling 31).
//!
//! Every reason is listed here, and clients are told only whether there is one.

use crate::{ContentSearch, Status};

/// A reason to flag a room's state as interim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interim {
    /// Events may be waiting for the heads to become fewer.
    Crowded,
    /// Events are being authorized again, or a deep fork is being resolved.
    Unsteady,
    /// Some event counts that cites an old one, which may yet prove forged.
    UncheckedAuthEvent,
    /// An event from outside the room would change it, and the servers on its side may count that.
    Contested,
    /// A change of state is held up until an earlier state has been told or resolved.
    ChangeWaiting,
    /// An event counts without a parent that we hold, and that may yet get a state.
    UnplacedParent,
    /// Nobody serves an event that a witness lists.
    ForgoneEvent,
    /// A state event is held without its content, which is yet to be sought.
    StrippedEvent,
    /// Servers differ on whether an old state event has been redacted, and history is being fetched to tell.
    DisputedRedaction,
    /// Some witness has yet to be heard on the state at our join.
    AwaitedWitness,
    /// A witness differs from us on a told state.
    Disputed,
    /// Some event uses power under a key that neither its owner nor a notary has given.
    UnprovenPower,
    /// A witness has a change of state since our join that uses power, and that no key verifies.
    KeylessChange,
    /// One witness says that some power levels were redacted, and the others have yet to be asked.
    ClaimedRedaction,
}

impl Status {
    /// The reasons that hold now. Partial state has none, since it has a flag of its own.
    pub fn why_interim(&self) -> impl Iterator<Item = Interim> {
        let reasons = [
            (Interim::Crowded, self.is_crowded()),
            (Interim::Unsteady, !self.is_steady),
            (Interim::UncheckedAuthEvent, self.checks_auth_events),
            (Interim::Contested, self.is_contested),
            (Interim::ChangeWaiting, self.has_changes_waiting),
            (Interim::UnplacedParent, self.has_unplaced_parent),
            (Interim::ForgoneEvent, !self.forgone.is_empty()),
            (Interim::StrippedEvent, self.awaits_content()),
            (
                Interim::DisputedRedaction,
                self.stripped.values().any(|it| *it == ContentSearch::Disputed),
            ),
            (Interim::AwaitedWitness, self.awaits_witnesses),
            (Interim::Disputed, !self.disputes.is_empty()),
            (Interim::UnprovenPower, self.unproven_power().next().is_some()),
            (Interim::KeylessChange, self.attested.flags_the_state()),
            (Interim::ClaimedRedaction, self.has_unweighed_claim()),
        ];
        let is_full = !self.state.is_partial();
        reasons.into_iter().filter_map(move |(reason, holds)| (is_full && holds).then_some(reason))
    }

    /// Whether the state is full, and yet may differ from that of a server with the same events.
    pub fn is_interim(&self) -> bool {
        self.why_interim().next().is_some()
    }
}
