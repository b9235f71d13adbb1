//! Time to speak, the design's number: joining, sending, reading and being heard, all within 3 s.
//!
//! The last two wait for third parties, so each is excused while its third party is down or cut off.

use std::time::Duration;

use super::{
    case::{Case, Made},
    findings::{Findings, Promise},
    join::{AT_ONCE, Arrival},
    sightings::Sightings,
};
use crate::{
    history::{Join, Time},
    oracle::Ix,
};

/// If no non-resident speaks for this long after a join, the 3 s for reading count from when one does.
const QUIET: Duration = Duration::from_secs(1);

/// When each of the four conditions came true: at the end of the run if it never did, and `None` if
/// the run gave it no chance to.
#[derive(Clone, Copy)]
pub(crate) struct Speech {
    pub returned: Option<Time>,
    pub sent: Option<Time>,
    pub read: Option<Time>,
    pub heard: Option<Time>,
}

impl Speech {
    pub(crate) fn of(case: &Case, sightings: &Sightings, arrival: &Arrival) -> Self {
        let (Arrival { join, returned, first_send, .. }, never) = (*arrival, Some(case.end));
        if returned.is_none() {
            return Self { returned: never, sent: never, read: never, heard: never };
        }
        let heard = first_send.zip(join.witness.as_ref()).and_then(|(send, witness)| {
            let own = send.outcome.as_ref().ok().and_then(|&id| case.oracle.graph.find(id));
            own.and_then(|ix| sightings.passed(case.oracle, witness, ix, send.due)).or(never)
        });
        let shown = |(ix, _)| sightings.first(&join.server, ix).unwrap_or(case.end);
        let read = news_from_afar(case, join).map(shown).min();
        Self { returned, sent: first_send.map(|send| send.done), read, heard }
    }

    /// When the last of them did.
    pub(crate) fn spoke(self) -> Option<Time> {
        Some(self.returned?.max(self.sent?).max(self.read?).max(self.heard?))
    }
}

/// The messages that non-residents sent once the join was due.
fn news_from_afar<'c>(case: &'c Case, join: &Join) -> impl Iterator<Item = (Ix, &'c Made<'c>)> {
    let is_afar = |origin: &str| origin != join.server && !join.via.iter().any(|it| it == origin);
    case.messages().filter(move |(_, made)| made.due >= join.due && is_afar(made.origin))
}

/// Joining and sending are judged with the promise.
pub(super) fn judge(
    case: &Case,
    sightings: &Sightings,
    arrivals: &[Arrival],
    findings: &mut Findings,
) {
    for arrival in arrivals {
        let (join, speech) = (arrival.join, Speech::of(case, sightings, arrival));
        let (Join { user, server, due, .. }, deadline) = (join, join.due + AT_ONCE);
        if arrival.returned.is_none() || !case.has_resident(join, *due, deadline) {
            continue;
        }
        let is_there = |other: &str, until| case.outages.connected(server, other, *due, until);
        let mut hold = |at: Option<Time>, deadline: Time, what: &str| {
            let Some(at) = at.filter(|&at| at > deadline) else { return };
            let took = at.since(*due);
            findings
                .violation(Promise::Join, format!("{user}, joining at {due}, {what} {took:.2?}"));
        };

        let read_by =
            |made: &Made| if made.due <= *due + QUIET { deadline } else { made.due + AT_ONCE };
        let participation_ends = case
            .participation_at(server, *due)
            .map_or(Time::NEVER, |participation| participation.until);
        let read_by = news_from_afar(case, join)
            .map(|(_, made)| (made.origin, read_by(made)))
            .find(|&(origin, by)| {
                by < participation_ends && is_there(origin, by) && case.has_resident(join, *due, by)
            });
        if let Some((_, by)) = read_by {
            hold(speech.read, by, "read a non-resident only after");
        }
        let limit = case.history.run.aims.heard_within_ms.map_or(AT_ONCE, Duration::from_millis);
        let deadline = *due + limit;
        let witness = join.witness.as_ref().filter(|witness| is_there(witness, deadline));
        // A first message that was refused is either a broken promise already, or a banned user's.
        let was_sent = arrival.first_send.is_some_and(|send| send.outcome.is_ok());
        if let Some(witness) = witness.filter(|_| was_sent) {
            hold(speech.heard, deadline, &format!("reached {witness} only after"));
        }
        match (read_by, witness) {
            _ if join.witness.is_none() => findings.doubt(format!("nobody was to hear {user}")),
            (Some(_), Some(_)) => findings.judged(Promise::Join, 1, "times to speak held to 3 s"),
            (None, _) => findings.excused(Promise::Join, "first readings with nobody to read"),
            (_, None) => findings.excused(Promise::Join, "first messages to an absent witness"),
        }
    }
}
