//! What the run cost each real server.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use serde::Serialize;

use crate::{
    history::{ServerKind, Time, Usage},
    judge::Case,
};

const UPLINK_WINDOW: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// A founder that somebody joined through.
    Resident,
    Founder,
    Joiner,
}

impl Role {
    pub(super) fn of(server: &str, case: &Case) -> Self {
        let mut residents = case.history.joins.iter().flat_map(|join| &join.via);
        match case.kinds.get(server) {
            Some(ServerKind::Joiner) => Self::Joiner,
            _ if residents.any(|resident| resident == server) => Self::Resident,
            _ => Self::Founder,
        }
    }
}

/// One server's use of its machine over some time.
#[derive(Clone, Debug, Serialize)]
pub struct Cost {
    pub server: String,
    pub role: Role,
    pub cpu_s: f64,
    pub peak_rss_mib: f64,
    /// Without the program's mapped pages. It is the largest sample, since the kernel keeps no mark of it.
    pub peak_private_mib: Option<f64>,
    pub sent_mb: Option<f64>,
    pub received_mb: Option<f64>,
    pub peak_uplink_mbit: Option<f64>,
    /// At the end.
    pub disk_mb: Option<f64>,
}

/// From the start of the load until the audit.
pub(super) fn costs(case: &Case) -> Vec<Cost> {
    let mut by_server: BTreeMap<&str, Vec<&Usage>> = BTreeMap::new();
    for usage in &case.history.usage {
        by_server.entry(&usage.server).or_default().push(usage);
    }
    by_server.values().filter_map(|samples| cost(case, samples, case.start..case.end)).collect()
}

/// From one server's samples. Those just outside the span count, so that none of it is missed.
pub(super) fn cost(case: &Case, samples: &[&Usage], span: Range<Time>) -> Option<Cost> {
    let first = samples.partition_point(|usage| usage.at <= span.start).saturating_sub(1);
    let last = samples.partition_point(|usage| usage.at < span.end);
    let samples = samples.get(first..samples.len().min(last + 1))?;
    let [_, .., Usage { server, disk_bytes, .. }] = samples else { return None };
    let total = |totals: &[(Time, u64)]| totals.last().map(|&(_, total)| total as f64 / 1e6);
    let mib = |bytes: u64| bytes as f64 / f64::from(1 << 20);
    let sent = Usage::totals(samples, |usage| usage.sent_bytes);
    Some(Cost {
        server: server.clone(),
        role: Role::of(server, case),
        cpu_s: total(&Usage::totals(samples, |usage| Some(usage.cpu_us)))?,
        peak_rss_mib: mib(samples.iter().map(|it| it.peak_rss_bytes).max()?),
        peak_private_mib: samples.iter().filter_map(|it| it.private_bytes).max().map(mib),
        sent_mb: total(&sent),
        received_mb: total(&Usage::totals(samples, |usage| usage.received_bytes)),
        peak_uplink_mbit: peak_mbit(&sent),
        disk_mb: disk_bytes.map(|bytes| bytes as f64 / 1e6),
    })
}

fn peak_mbit(totals: &[(Time, u64)]) -> Option<f64> {
    let rates = totals.iter().filter_map(|&(from, before)| {
        let &(until, after) =
            totals.get(totals.partition_point(|it| it.0 < from + UPLINK_WINDOW))?;
        Some((after - before) as f64 * 8e-6 / until.since(from).as_secs_f64())
    });
    rates.reduce(f64::max)
}
