//! Where the joins' time went: when each step was reached, and what the servers did meanwhile.

use std::{collections::BTreeMap, fmt, ops::Range};

use serde::Serialize;

use super::{
    JoinFigures, Role,
    table::{Column, Table, rank},
};
use crate::{
    history::{Time, Work},
    judge::Case,
};

/// A server that uses less than this, and less than [`BUSY_MBIT`] each way, is waiting for others.
const BUSY_CORES: f64 = 0.5;
/// Half of a small server's link.
const BUSY_MBIT: f64 = 50.0;

/// What one server did in a span, or the mean of several. The shares overlap, since it has threads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Activity {
    pub lasted_s: f64,
    pub cores: f64,
    /// The share of the time in which its worst-served thread waited for a core.
    pub runnable_percent: f64,
    pub fsync_percent: f64,
    pub sent_mbit: f64,
    pub received_mbit: f64,
    /// The share of the time in which neither its cores nor its link were busy.
    pub waiting_percent: f64,
}

const ACTIVITY: [Column<Activity>; 7] = [
    ("Lasted", "s", |it| Some(it.lasted_s)),
    ("Computing", "cores", |it| Some(it.cores)),
    ("Short of a core", "%", |it| Some(it.runnable_percent)),
    ("In fsync", "%", |it| Some(it.fsync_percent)),
    ("Sending", "Mbit/s", |it| Some(it.sent_mbit)),
    ("Receiving", "Mbit/s", |it| Some(it.received_mbit)),
    ("Waiting", "%", |it| Some(it.waiting_percent)),
];

impl Activity {
    /// Between two samples, unless the counters fell back.
    fn between(before: &Work, after: &Work) -> Option<Self> {
        let lasted_s = after.at.since(before.at).as_secs_f64();
        let millions_a_second = |counter: fn(&Work) -> u64| {
            Some(counter(after).checked_sub(counter(before))? as f64 / 1e6 / lasted_s)
        };
        let cores = millions_a_second(|it| it.cpu_us)?;
        let sent_mbit = 8.0 * millions_a_second(|it| it.sent_bytes)?;
        let received_mbit = 8.0 * millions_a_second(|it| it.received_bytes)?;
        let waits = cores < BUSY_CORES && sent_mbit.max(received_mbit) < BUSY_MBIT;
        (lasted_s > 0.0).then_some(Self {
            lasted_s,
            cores,
            runnable_percent: 100.0 * millions_a_second(|it| it.runnable_us)?,
            fsync_percent: 100.0 * millions_a_second(|it| it.fsync_us)?,
            sent_mbit,
            received_mbit,
            waiting_percent: if waits { 100.0 } else { 0.0 },
        })
    }

    pub(super) fn of(case: &Case, server: &str, span: Range<Time>) -> Option<Self> {
        let samples = Vec::from_iter(case.history.work.iter().filter(|it| it.server == server));
        let slices = samples.windows(2).filter_map(|pair| {
            let inside = pair[1].at.min(span.end).since(pair[0].at.max(span.start));
            Some(Self { lasted_s: inside.as_secs_f64(), ..Self::between(pair[0], pair[1])? })
        });
        Self::in_all(&Vec::from_iter(slices))
    }

    /// Each part counts by how long it lasted.
    fn in_all(parts: &[Self]) -> Option<Self> {
        let lasted_s: f64 = parts.iter().map(|it| it.lasted_s).sum();
        let mean = |figure: fn(&Self) -> f64| {
            parts.iter().map(|it| figure(it) * it.lasted_s).sum::<f64>() / lasted_s
        };
        (lasted_s > 0.0).then(|| Self {
            lasted_s,
            cores: mean(|it| it.cores),
            runnable_percent: mean(|it| it.runnable_percent),
            fsync_percent: mean(|it| it.fsync_percent),
            sent_mbit: mean(|it| it.sent_mbit),
            received_mbit: mean(|it| it.received_mbit),
            waiting_percent: mean(|it| it.waiting_percent),
        })
    }

    fn mean(servers: &[Self]) -> Option<Self> {
        let all = Self::in_all(servers)?;
        Some(Self { lasted_s: all.lasted_s / servers.len() as f64, ..all })
    }
}

/// When half of the joiners had reached a step, nine in ten, and the last.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Reached {
    pub step: &'static str,
    pub half_ms: f64,
    pub most_ms: f64,
    pub last_ms: f64,
}

impl Reached {
    fn of(step: &'static str, times_ms: &[f64]) -> Option<Self> {
        let at = |percent| rank(times_ms.iter().copied(), percent);
        Some(Self { step, half_ms: at(50)?, most_ms: at(90)?, last_ms: at(100)? })
    }
}

const REACHED: [Column<Reached>; 3] = [
    ("Half", "ms", |it| Some(it.half_ms)),
    ("90%", "ms", |it| Some(it.most_ms)),
    ("Last", "ms", |it| Some(it.last_ms)),
];

type Figure<T> = fn(&JoinFigures) -> Option<T>;

const STEPS: [(&str, Figure<f64>); 6] = [
    ("The join returns", |it| it.returned_ms),
    ("The message has an ID", |it| it.sent_ms),
    ("The first screen", |it| it.history_ms),
    ("A new message is read", |it| it.read_ms),
    ("The message is heard", |it| it.heard_ms),
    ("Full state", |it| Some(1000.0 * it.full_s?)),
];

const SPANS: [(&str, Figure<Activity>); 2] = [
    ("Until it converses", |it| it.until_conversing),
    ("From then until full", |it| it.until_full),
];

#[derive(Clone, Debug, Serialize)]
pub struct TimeSpent {
    pub steps: Vec<Reached>,
    pub activities: Vec<(String, Activity)>,
}

impl TimeSpent {
    /// `joining` is from the first join until the last joiner had full state.
    pub(super) fn measure(case: &Case, joins: &[JoinFigures], joining: Range<Time>) -> Self {
        let steps = STEPS.into_iter().filter_map(|(step, figure)| {
            Reached::of(step, &Vec::from_iter(joins.iter().filter_map(figure)))
        });
        // A flag that still stands counts until the end of the run, or the worst would be left out.
        let end_s = case.end.since(case.start).as_secs_f64();
        let full = Vec::from_iter(joins.iter().filter(|it| it.full_s.is_some()));
        let ended = full.iter().map(|it| 1000.0 * it.unflagged_s.unwrap_or(end_s - it.due_s));
        let has_ended = full.iter().all(|it| it.unflagged_s.is_some());
        let step = if has_ended { "The flag has ended" } else { "The flag or the run has ended" };
        let steps = steps.chain(Reached::of(step, &Vec::from_iter(ended)));
        let mut activities = Vec::new();
        for (span, figure) in SPANS {
            let mut all = Vec::from_iter(joins.iter().filter_map(figure));
            all.sort_by(|one, other| one.lasted_s.total_cmp(&other.lasted_s));
            let (most, tail) = all.split_at((9 * all.len()).div_ceil(10));
            for (which, group) in [("first", most), ("last", tail)] {
                let name = format!("{span}, {which} {}", group.len());
                activities.extend(Activity::mean(group).map(|mean| (name, mean)));
            }
        }
        let servers = case.kinds.keys().filter(|it| Role::of(it, case) == Role::Resident);
        let residents =
            servers.filter_map(|it| Some((it, Activity::of(case, it, joining.clone())?)));
        let residents = BTreeMap::from_iter(residents).into_iter();
        activities.extend(residents.map(|(name, it)| (format!("Resident {name}"), it)));
        Self { steps: steps.collect(), activities }
    }

    pub(super) fn tables(&self) -> [Table; 2] {
        let mut steps = Table::new("Since the join was due", &REACHED);
        self.steps.iter().for_each(|it| steps.add(it.step.into(), &REACHED, it));
        let mut activities = Table::new("Where the time went", &ACTIVITY);
        self.activities.iter().for_each(|(name, it)| activities.add(name.clone(), &ACTIVITY, it));
        [steps, activities]
    }
}

impl fmt::Display for TimeSpent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.tables().iter().try_for_each(|table| table.fmt(f))
    }
}
