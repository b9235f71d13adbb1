//! Each join taken apart, and what the joins did to their residents' own users.

use std::{ops::Range, time::Duration};

use serde::Serialize;

use super::{
    MILLISECOND, SECOND,
    cost::{self, Role},
    latency,
    spread::{Samples, Spread},
    time_spent::Activity,
};
use crate::{
    history::{Join, Sent, Time},
    judge::{Arrival, Case, Speech},
};

/// One join. Times count from when it was due, and costs from then until it had full state.
#[derive(Clone, Debug, Serialize)]
pub struct JoinFigures {
    pub server: String,
    pub due_s: f64,
    pub returned_ms: Option<f64>,
    /// Until its user's first message had an ID.
    pub sent_ms: Option<f64>,
    /// Until it showed a new message from a non-resident.
    pub read_ms: Option<f64>,
    /// Until its witness had its user's message.
    pub heard_ms: Option<f64>,
    /// Until its user had the first screen of history.
    pub history_ms: Option<f64>,
    pub full_s: Option<f64>,
    /// Until the interim flag fell for the last time. `None` if it stood when the run ended.
    pub unflagged_s: Option<f64>,
    pub flag_rises: usize,
    pub cpu_s: Option<f64>,
    pub received_mb: Option<f64>,
    pub peak_rss_mib: Option<f64>,
    pub disk_mb: Option<f64>,
    pub until_conversing: Option<Activity>,
    /// From when it conversed.
    pub until_full: Option<Activity>,
}

impl JoinFigures {
    pub(super) fn new(case: &Case, arrival: &Arrival, speech: Speech) -> Self {
        let Join { server, due, .. } = arrival.join;
        let took = |at: Option<Time>, unit: Duration| Some(at?.since(*due).div_duration_f64(unit));
        let samples: Vec<_> = case.history.usage.iter().filter(|it| it.server == *server).collect();
        let full = arrival.full.unwrap_or(case.end);
        let cost = cost::cost(case, &samples, *due..full);
        let cost = cost.as_ref();
        let conversed = speech.spoke().max(history_shown(case, arrival.join)).unwrap_or(case.end);
        Self {
            server: server.clone(),
            due_s: due.since(case.start).as_secs_f64(),
            returned_ms: took(speech.returned, MILLISECOND),
            sent_ms: took(speech.sent, MILLISECOND),
            read_ms: took(speech.read, MILLISECOND),
            heard_ms: took(speech.heard, MILLISECOND),
            history_ms: took(history_shown(case, arrival.join), MILLISECOND),
            full_s: took(arrival.full, SECOND),
            unflagged_s: took(arrival.flag.ended, SECOND),
            flag_rises: arrival.flag.rises,
            cpu_s: cost.map(|it| it.cpu_s),
            received_mb: cost.and_then(|it| it.received_mb),
            peak_rss_mib: cost.map(|it| it.peak_rss_mib),
            disk_mb: cost.and_then(|it| it.disk_mb),
            until_conversing: Activity::of(case, server, *due..conversed),
            until_full: Activity::of(case, server, conversed..full),
        }
    }
}

/// At the end of the run if it never was, and `None` if nobody was to scroll.
pub(super) fn history_shown(case: &Case, join: &Join) -> Option<Time> {
    let screen = case.first_screen(join).filter(|screen| screen.outcome.is_ok());
    case.history.run.aims.history_within_ms.map(|_| screen.map_or(case.end, |screen| screen.done))
}

/// From the first join until the last joiner had full state.
pub(super) fn joining(case: &Case, arrivals: &[Arrival]) -> Option<Range<Time>> {
    let first = arrivals.iter().map(|it| it.join.due).min()?;
    Some(first..arrivals.iter().map(|it| it.full.unwrap_or(case.end)).max()?)
}

/// How long the residents' own users waited for event IDs: before the first join, and from then until
/// the last joiner had full state.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Hospitality {
    pub calm_ms: Spread,
    pub storm_ms: Spread,
    pub p99_ratio: f64,
}

impl Hospitality {
    pub(super) fn measure(case: &Case, arrivals: &[Arrival]) -> Option<Self> {
        let storm = joining(case, arrivals)?;
        let [calm_ms, storm_ms] = [case.start..storm.start, storm].map(|span| {
            let wanted = |send: &Sent| {
                span.contains(&send.due) && Role::of(&send.server, case) == Role::Resident
            };
            let never = case.end.since(span.start);
            let sends = latency::sends(case, wanted).into_iter().map(|took| took.unwrap_or(never));
            Samples::from_iter(sends).spread(MILLISECOND)
        });
        let (calm_ms, storm_ms) = calm_ms.zip(storm_ms)?;
        Some(Self { calm_ms, storm_ms, p99_ratio: storm_ms.p99 / calm_ms.p99 })
    }
}
