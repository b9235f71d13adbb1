//! Whether a room that is offered more than its servers can take keeps its pace, and then recovers.
//!
//! It is what remains of the `join` promise's "at once" when the cores do not suffice. A *delivery*
//! is one message shown on one real server.

use std::{collections::HashSet, time::Duration};

use rayon::prelude::*;
use serde::Serialize;

use super::{
    case::{Case, Participation},
    findings::{Findings, Promise},
    join::AT_ONCE,
    sightings::Sightings,
};
use crate::history::{FaultKind, Stage, Time};

/// Throughput is counted over stretches of this length.
const WINDOW: Duration = Duration::from_secs(10);
const LEAST_KEPT: f64 = 0.8;
/// How long the room may take to clear its backlog.
const RECOVERY: Duration = Duration::from_mins(1);

/// How a room fared in a surge. Rates are deliveries a second.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Overload {
    pub offered_per_s: f64,
    /// For each ten seconds of the surge.
    pub delivered_per_s: Vec<f64>,
    /// The least of those, as a share of the best before it.
    pub kept: f64,
    /// From the surge's end until the last delivery that took over 3 s.
    pub level_ms: f64,
    /// What that would be at the surge's best throughput.
    pub level_at_best_ms: f64,
}

/// When a delivery was due, and when it was made.
type Delivery = (Time, Time);

pub(super) fn judge(
    case: &Case,
    sightings: &Sightings,
    findings: &mut Findings,
) -> Option<Overload> {
    if !case.history.run.aims.overload {
        return None;
    }
    let surge = case.history.faults.iter().find(|fault| fault.kind == FaultKind::Surge);
    let span = surge.and_then(|surge| Some((surge.from, surge.until?)));
    let Some((from, until)) = span.filter(|&(from, until)| until.since(from) >= 2 * WINDOW) else {
        findings.doubt("there was no surge that was long enough to measure".into());
        return None;
    };
    if case.history.start_of(Stage::Settle).is_none_or(|end| end < until + RECOVERY) {
        findings.doubt("the usual load did not go on for a minute after the surge".into());
    }
    if let count @ 1.. = sends_without_an_id(case) {
        findings.violation(Promise::Join, format!("{count} sends never got an event ID"));
    }
    let overload = Overload::of(&deliveries(case, sightings), from, until);
    overload.judge(findings);
    Some(overload)
}

/// A room that sheds its load must not seem to have coped with it.
fn sends_without_an_id(case: &Case) -> usize {
    let sends = || case.history.sends.iter();
    let all = HashSet::<_>::from_iter(sends().map(|send| (&send.user, send.due)));
    let answered = sends().filter(|send| send.outcome.is_ok()).map(|send| (&send.user, send.due));
    all.len() - HashSet::<_>::from_iter(answered).len()
}

/// One that was never made counts as made at the end.
fn deliveries(case: &Case, sightings: &Sightings) -> Vec<Delivery> {
    let on = |(&server, participations): (&&str, &Vec<Participation>)| {
        let owed = case.messages().filter(|(_, made)| {
            participations
                .iter()
                .any(|participation| (participation.from..participation.until).contains(&made.due))
        });
        let shown = |ix, due| sightings.passed(case.oracle, server, ix, due).unwrap_or(case.end);
        Vec::from_iter(owed.map(|(ix, made)| (made.due, shown(ix, made.due))))
    };
    case.participations.par_iter().flat_map_iter(on).collect()
}

impl Overload {
    fn judge(&self, findings: &mut Findings) {
        let Overload { ref delivered_per_s, kept, level_ms, .. } = *self;

        if level_ms == 0.0 {
            findings.doubt("the room was not behind at the end of the surge".into());
        }
        findings.judged(Promise::Join, delivered_per_s.len(), "stretches of overload");
        if kept < LEAST_KEPT {
            let detail = format!("the room fell to {:.0}% of its best throughput", 100.0 * kept);
            findings.violation(Promise::Join, detail);
        }
        if level_ms > RECOVERY.as_secs_f64() * 1e3 {
            let detail = format!("the room was level only {:.0} s after the surge", level_ms / 1e3);
            findings.violation(Promise::Join, detail);
        }
    }

    fn of(deliveries: &[Delivery], from: Time, until: Time) -> Self {
        let count = |is_counted: &dyn Fn(Delivery) -> bool| {
            deliveries.iter().filter(|&&delivery| is_counted(delivery)).count() as f64
        };
        let windows = (0..).map(|nth| from + WINDOW * nth..from + WINDOW * (nth + 1));
        let delivered_per_s = Vec::from_iter(
            (windows.take_while(|window| window.end <= until))
                .map(|window| count(&|(_, made)| window.contains(&made)) / WINDOW.as_secs_f64()),
        );
        let (mut best, mut kept) = (1.0_f64, 1.0_f64);
        for &rate in &delivered_per_s {
            best = best.max(rate);
            kept = kept.min(rate / best);
        }

        let late = deliveries.iter().filter(|(due, made)| made.since(*due) > AT_ONCE);
        let level = late.map(|&(_, made)| made).max().unwrap_or(until);
        let mut outstanding =
            Vec::from_iter(deliveries.iter().filter(|(_, made)| *made >= until).map(|it| it.0));
        outstanding.sort_unstable();
        // Made in turn at the best rate, each is done this long after the surge.
        let done = outstanding.iter().zip(1..).map(|(due, nth)| (due, f64::from(nth) / best));
        let behind = done.take_while(|(due, done)| due.since(until).as_secs_f64() < *done);
        Self {
            offered_per_s: count(&|(due, _)| (from..until).contains(&due))
                / until.since(from).as_secs_f64(),
            delivered_per_s,
            kept,
            level_ms: level.since(until).as_secs_f64() * 1e3,
            level_at_best_ms: behind.last().map_or(0.0, |(_, done)| done * 1e3),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is found when 100 deliveries a second fall due for a minute, and are made in turn at the
    /// rate that `pace` gives for each second.
    fn findings(pace: impl Fn(u64) -> u64) -> String {
        let mut made = 0;
        let deliver = |nth: u64| {
            let due = nth * 10_000;
            made = due.max(made + 1_000_000 / pace(made / 1_000_000));
            (Time(due), Time(made))
        };
        let (deliveries, mut findings) =
            (Vec::from_iter((0..6000).map(deliver)), Findings::default());
        Overload::of(&deliveries, Time(0), Time(60_000_000)).judge(&mut findings);
        let violations = findings.violations.into_iter().map(|violation| violation.detail);
        Vec::from_iter(violations.chain(findings.doubts)).join(", ")
    }

    #[test]
    fn a_room_must_fall_behind_keep_its_pace_and_recover_within_a_minute() {
        assert_eq!(findings(|second| 50 + second / 2), "");
        assert_eq!(findings(|_| 200), "the room was not behind at the end of the surge");
        assert_eq!(findings(|_| 40), "the room was level only 90 s after the surge");
        let with_a_dip = |second| if (30..40).contains(&second) { 40 } else { 80 };
        assert_eq!(findings(with_a_dip), "the room fell to 50% of its best throughput");
    }
}
