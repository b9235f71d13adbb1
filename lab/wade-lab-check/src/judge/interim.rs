//! Part of `join`: a full state that is flagged as interim is not yet the promised one.
//!
//! A joiner's state may be flagged, as partial or as interim, for ten minutes of connectivity in all.
//! With the aim `unflagged_within_ms`, the flag must have fallen for the last time by then.
//! Only a moderator's key that no notary has excuses a flag that stays (ruling 32).

use std::{ops::Range, time::Duration};

use super::{
    case::{Case, Participation},
    findings::{Findings, Promise},
    join::{Arrival, FULL_STATE},
};
use crate::history::{Join, Time};

/// When one client was shown the interim flag.
#[derive(Default)]
pub(crate) struct InterimSpans(Vec<Range<Time>>);

impl InterimSpans {
    pub(super) fn take(&mut self, at: Time, is_interim: bool) {
        match self.0.last_mut().filter(|span| span.end == Time::NEVER) {
            Some(open) if !is_interim => open.end = at,
            None if is_interim => self.0.push(at..Time::NEVER),
            _ => {}
        }
    }

    pub(super) fn during(&self, participation: &Participation) -> Vec<Range<Time>> {
        let began = self.0.iter().filter(|span| participation.spans(span.start));
        began.cloned().collect()
    }
}

/// What became of a joiner's interim flag.
#[derive(Clone, Copy, Default)]
pub(crate) struct Flag {
    /// When it last fell or, if it never rose, when the state turned full.
    pub ended: Option<Time>,
    pub rises: usize,
}

impl Flag {
    pub(super) fn of(spans: &[Range<Time>], full: Option<Time>) -> Self {
        let ended = spans.last().map(|span| span.end).or(full);
        Self { ended: ended.filter(|&at| at != Time::NEVER), rises: spans.len() }
    }
}

pub(super) fn judge(
    case: &Case,
    arrival: &Arrival,
    participation: &Participation,
    spans: &[Range<Time>],
    findings: &mut Findings,
) {
    let Arrival { join, full, flag, .. } = arrival;
    let Join { server, user, due, .. } = join;
    // A state that stays partial is judged as that.
    let Some(full) = *full else { return };
    let run = &case.history.run;
    if flag.ended.is_none() && run.key_lost_at.is_some_and(|lost| lost <= full) {
        return findings.excused(Promise::Join, "interim flags where no notary has a key");
    }
    let end = case.end.min(participation.until);
    let connected = |from, until: Time| case.connectivity_of(join, from, until.min(end));
    let interim: Duration = spans.iter().map(|span| connected(span.start, span.end)).sum();
    let flagged = connected(participation.from, full) + interim;
    let until_it_ended = connected(*due, flag.ended.unwrap_or(end));
    let aim = run.aims.unflagged_within_ms.map_or(Duration::MAX, Duration::from_millis);

    let wrong = if flagged > FULL_STATE && !spans.is_empty() {
        Some(format!("had a flagged state for {flagged:.0?} of connectivity"))
    } else {
        (until_it_ended > aim).then(|| {
            format!("still had a flagged state after {until_it_ended:.0?} of connectivity")
        })
    };
    if wrong.is_some() || flag.ended.is_some() {
        findings.judged(Promise::Join, 1, "interim flags held to an end");
    } else if participation.until == Time::NEVER && case.last_participation(server).is_some() {
        findings.doubt(format!(
            "the run ended with {server} still interim, after {flagged:.0?} of its 10 minutes"
        ));
    }
    if let Some(wrong) = wrong {
        findings.violation(Promise::Join, format!("{user}, joining at {due}, {wrong}"));
    }
}
