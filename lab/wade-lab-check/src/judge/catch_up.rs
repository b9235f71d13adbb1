//! Whether a server that has been away gets level again while the load goes on, and what that costs.
//!
//! It is what remains of the `join` promise's "at once" after an outage. How long it takes is
//! reported and not judged, since that depends on the machine.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use serde::Serialize;

use super::{
    case::Case,
    findings::{Findings, Promise},
    join::AT_ONCE,
    sightings::Sightings,
};
use crate::{
    Error,
    history::{Fault, FaultKind, Push, Time, Usage},
    oracle::Ix,
};

/// How a server fared after its outages. Times count from its last return.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CatchUp {
    /// The events that were made from its first outage until then.
    pub missed: usize,
    /// Until it had shown all that was late, and showed new messages within 3 s again.
    pub level_ms: f64,
    /// If its timelines had a gap: until it signed an event that descends from what it had missed.
    pub filled_ms: Option<f64>,
    /// What it used from its first outage until it was level and had filled any gap, for each event that was made meanwhile.
    pub cpu_us_per_event: Option<f64>,
    /// The longest that it took meanwhile to acknowledge a stand-in's transaction, connecting included.
    pub slowest_answer_ms: f64,
}

/// Gives the figures of the server that took longest.
pub(super) fn judge(
    case: &Case,
    sightings: &Sightings,
    findings: &mut Findings,
) -> Result<Option<CatchUp>, Error> {
    if !case.history.run.aims.catch_up {
        return Ok(None);
    }
    let (absences, mut all) = (absences(case), Vec::new());
    if absences.is_empty() {
        findings.doubt("no server came back from an outage".into());
    }
    findings.judged(Promise::Join, absences.len(), "returns");
    for (server, away) in absences {
        let Some(level) = level_at(case, sightings, server, &away) else {
            let detail = format!("{server} was never level again while the load lasted");
            findings.violation(Promise::Join, detail);
            continue;
        };
        let filled = filled_at(case, sightings, server, &away, findings);
        all.push(CatchUp::of(case, server, away, level, filled)?);
    }
    let took = |it: &CatchUp| it.level_ms.max(it.filled_ms.unwrap_or_default());
    Ok(all.into_iter().max_by(|one, other| took(one).total_cmp(&took(other))))
}

/// For each server that has been away: from its return until its user had sent, been heard, and read
/// a message made since. If that never came about, until the end.
pub(crate) fn return_times(case: &Case, sightings: &Sightings) -> Vec<Duration> {
    let time = |(server, away): (&str, Range<Time>)| {
        let theirs = case.messages().filter(|(_, it)| it.origin != server && it.due >= away.end);
        let read = theirs.filter_map(|(ix, _)| sightings.first(server, ix)).min();
        let own = case.messages().filter(|(_, it)| it.origin == server && it.source.1 >= away.end);
        let heard = own
            .filter_map(|(ix, it)| Some(sightings.first_elsewhere(server, ix)?.max(it.source.1)));
        read.zip(heard.min()).map_or(case.end, |(read, heard)| read.max(heard)).since(away.end)
    };
    absences(case).into_iter().filter(|_| case.history.run.aims.catch_up).map(time).collect()
}

/// For each real server, from the start of its first outage to the end of its last. To be starved counts as one.
fn absences<'h>(case: &Case<'h>) -> BTreeMap<&'h str, Range<Time>> {
    let mut absences = BTreeMap::new();
    let sets_back = |it: &&Fault| it.kind.is_outage() || it.kind == FaultKind::Starve;
    for fault in case.history.faults.iter().filter(sets_back) {
        let Some(until) = fault.until else { continue };
        for server in fault.servers.iter().filter(|server| case.is_real(server)) {
            let away = absences.entry(server.as_str()).or_insert(fault.from..until);
            *away = away.start.min(fault.from)..away.end.max(until);
        }
    }
    absences
}

/// When it showed the last of the messages before the first 3 s in which none was late.
fn level_at(case: &Case, sightings: &Sightings, server: &str, away: &Range<Time>) -> Option<Time> {
    let (mut level, mut last_late) = (away.end, away.end);
    for (ix, made) in case.messages().filter(|(_, made)| made.due >= away.start) {
        if made.due > level.max(last_late) + AT_ONCE {
            return Some(level);
        }
        let shown = sightings.passed(case.oracle, server, ix, made.due);
        if shown.is_none_or(|shown| shown.since(made.due) > AT_ONCE) {
            (level, last_late) = (level.max(shown.unwrap_or(level)), made.due);
        }
    }
    None
}

/// A server can be level by passing over what it has missed. Unless its timelines have shown that, one of
/// its own events must come to descend from it. A few may be left out, such as those that soft-fail.
fn filled_at(
    case: &Case,
    sightings: &Sightings,
    server: &str,
    away: &Range<Time>,
    findings: &mut Findings,
) -> Option<Time> {
    let missed = case.messages().filter(|(_, it)| it.origin != server && away.contains(&it.due));
    let missed = Vec::from_iter(missed.map(|(ix, _)| ix));
    let is_most = |has: &dyn Fn(Ix) -> bool| {
        100 * missed.iter().filter(|&&ix| !has(ix)).count() <= missed.len()
    };
    if is_most(&|ix| sightings.first(server, ix).is_some()) {
        return None;
    }
    let own = case.messages().filter(|(_, it)| it.origin == server && it.source.1 >= away.end);
    let mut own = Vec::from_iter(own.map(|(ix, made)| (made.source.1, ix)));
    own.sort_unstable();
    let first = own.partition_point(|&(_, ix)| {
        let ancestry = case.oracle.live_ancestry(ix);
        !is_most(&|ix| ancestry.contains(&ix))
    });
    if own.is_empty() {
        findings.doubt(format!("{server} signed nothing that could show its gap to be filled"));
    } else if first == own.len() {
        let detail = format!("{server} did not fill its gap while the load lasted");
        findings.violation(Promise::Join, detail);
    }
    own.get(first).map(|&(at, _)| at)
}

impl CatchUp {
    fn of(
        case: &Case,
        server: &str,
        away: Range<Time>,
        level: Time,
        filled: Option<Time>,
    ) -> Result<Self, Error> {
        let end = level.max(filled.unwrap_or(level));
        let made_until =
            |end| case.made.iter().filter(|made| (away.start..end).contains(&made.due)).count();
        let is_since = |it: &&Usage| it.server == server && it.at >= away.start;
        let samples = Vec::from_iter(case.history.usage.iter().filter(is_since));
        let used = Usage::totals(&samples, |usage| Some(usage.cpu_us));
        let used = used.into_iter().find(|&(at, _)| at >= end);
        let mut slowest = Duration::ZERO;
        case.history.pushes(|&Push { ref to, sent, done, .. }| {
            if to == server && (away.end..end).contains(&sent) {
                slowest = slowest.max(done.since(sent));
            }
            Ok(())
        })?;
        Ok(Self {
            missed: made_until(away.end),
            level_ms: level.since(away.end).as_secs_f64() * 1e3,
            filled_ms: filled.map(|at| at.since(away.end).as_secs_f64() * 1e3),
            cpu_us_per_event: used.map(|(at, cpu_us)| cpu_us as f64 / made_until(at).max(1) as f64),
            slowest_answer_ms: slowest.as_secs_f64() * 1e3,
        })
    }
}
