//! Why a full state may yet differ from that of a server with the same events (rulings 31 and 39).
//!
//! Every reason is listed here, and clients are told only whether there is one.

use ruma::ServerName;

use crate::{ContentSearch, Mark, Status, flagged_marks::FlaggedMarks};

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
    /// A branch from before our join would change it, and is yet to be merged.
    UncountedHead,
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
    /// The room lacks events that a witness has shown.
    Backlog,
    /// A member's change of state has been waiting for more than a moment, or has no key.
    LateChange,
    /// The state at our join was told by a server that went without a change for want of its key.
    DoubtfulTeller,
    /// A backlog or a late change has only just ended, or the reasons are being found again after a start.
    Lingering,
}

impl Status {
    /// The reasons that hold now. Partial state has none, since it has a flag of its own.
    pub fn why_interim(&self) -> impl Iterator<Item = Interim> {
        let reasons = [
            (Interim::Crowded, self.is_crowded()),
            (Interim::Unsteady, !self.is_steady),
            (Interim::UncheckedAuthEvent, self.checks_auth_events),
            (Interim::Contested, self.is_contested),
            (
                Interim::UncountedHead,
                self.has_uncounted_change || self.delays.has_change_before_our_join,
            ),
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
            (Interim::Backlog, self.backlog.is_overdue()),
            (Interim::LateChange, self.delays.has_late_change),
            (Interim::DoubtfulTeller, !self.doubtful_tellers.is_empty()),
            (Interim::Lingering, self.delays.is_lingering),
        ];
        let is_full = !self.state.is_partial();
        reasons.into_iter().filter_map(move |(reason, holds)| (is_full && holds).then_some(reason))
    }

    /// Whether the state is full, and yet may differ from that of a server with the same events.
    pub fn is_interim(&self) -> bool {
        self.why_interim().next().is_some()
    }

    /// The same for the state at `mark`, which is no newer than this status. A doubt of today may concern it too.
    pub fn is_interim_at(&self, mark: Mark) -> bool {
        let FlaggedMarks { rose_at, fell_at } = self.flagged_marks;
        !mark.state.is_partial()
            && (self.is_interim() || (rose_at..fell_at).contains(&mark.withdrawals))
    }

    /// The least depth of a change that our states go without for want of a key, as `peer` is told. What we have from
    /// `peer` itself is left out, or each would keep the other in doubt.
    pub fn keyless_from(&self, peer: &ServerName) -> Option<u64> {
        let told = self.doubtful_tellers.iter().filter(|(teller, _)| *teller != peer);
        told.map(|(_, &depth)| depth).chain(self.keyless_changes.iter().map(|it| it.depth)).min()
    }

    /// Whether the flag has risen or fallen after the mark `since`.
    pub fn has_flag_changed_since(&self, since: Mark) -> bool {
        since.withdrawals < self.flagged_marks.rose_at.max(self.flagged_marks.fell_at)
    }
}
