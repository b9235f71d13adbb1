//! Time to speak, the design's number: joining, sending, reading and being heard, all within 3 s.
//!
//! It asks more than the `join` promise, since the last two wait for third parties. So it is judged
//! only where a scenario aims at it, and each of those two only while its third party could play its part.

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

/// A room in which no non-resident speaks for this long after a join has nothing to read at once.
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

/// Joining and sending are judged with the promise, in every run.
pub(super) fn judge(
    case: &Case,
    sightings: &Sightings,
    arrivals: &[Arrival],
    findings: &mut Findings,
) {
    for arrival in arrivals.iter().filter(|_| case.history.run.aims.speak_at_once) {
        let (join, speech) = (arrival.join, Speech::of(case, sightings, arrival));
        let (Join { user, server, due, .. }, deadline) = (join, join.due + AT_ONCE);
        if arrival.returned.is_none() || !case.has_resident(join, *due, deadline) {
            continue;
        }
        let is_there = |other: &str| case.outages.connected(server, other, *due, deadline);
        let has_news = news_from_afar(case, join)
            .any(|(_, made)| made.due <= *due + QUIET && is_there(made.origin));
        let Some(witness) = &join.witness else {
            findings.doubt(format!("nobody was to hear {user}"));
            continue;
        };

        let mut hold = |at: Option<Time>, what: String| {
            let Some(at) = at.filter(|&at| at > deadline) else { return };
            let took = at.since(*due);
            findings
                .violation(Promise::Join, format!("{user}, joining at {due}, {what} {took:.2?}"));
        };
        hold(speech.read.filter(|_| has_news), "read a non-resident only after".into());
        hold(speech.heard.filter(|_| is_there(witness)), format!("reached {witness} only after"));
        match (has_news, is_there(witness)) {
            (true, true) => findings.judged(Promise::Join, 1, "times to speak held to 3 s"),
            (false, _) => findings.excused(Promise::Join, "first readings in a quiet room"),
            (_, false) => findings.excused(Promise::Join, "first messages to an absent witness"),
        }
    }
}
