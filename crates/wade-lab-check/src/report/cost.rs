//! What the run cost each real server.

use std::{collections::BTreeMap, time::Duration};

use serde::Serialize;

use crate::{
    history::{Time, Usage},
    judge::Case,
};

const UPLINK_WINDOW: Duration = Duration::from_secs(10);

/// One server's use of its machine, from the start of the load until the audit.
#[derive(Clone, Debug, Serialize)]
pub struct Cost {
    pub server: String,
    pub cpu_s: f64,
    pub peak_rss_mib: f64,
    pub sent_mb: Option<f64>,
    pub received_mb: Option<f64>,
    pub peak_uplink_mbit: Option<f64>,
}

pub(super) fn costs(case: &Case) -> Vec<Cost> {
    let mut by_server: BTreeMap<&str, Vec<&Usage>> = BTreeMap::new();
    for usage in &case.history.usage {
        by_server.entry(&usage.server).or_default().push(usage);
    }
    let cost = |(server, samples): (&str, Vec<&Usage>)| {
        // The samples just outside the span count, so that none of it is missed.
        let first = samples.partition_point(|usage| usage.at <= case.start).saturating_sub(1);
        let last = samples.partition_point(|usage| usage.at < case.end).min(samples.len() - 1);
        let samples = samples.get(first..=last).filter(|samples| samples.len() > 1)?;
        let total = |totals: &[(Time, u64)]| totals.last().map(|&(_, total)| total as f64 / 1e6);
        let sent = totals(samples, |usage| usage.sent_bytes);
        Some(Cost {
            server: server.to_owned(),
            cpu_s: total(&totals(samples, |usage| Some(usage.cpu_us)))?,
            peak_rss_mib: samples.iter().map(|it| it.peak_rss_bytes).max()? as f64
                / f64::from(1 << 20),
            sent_mb: total(&sent),
            received_mb: total(&totals(samples, |usage| usage.received_bytes)),
            peak_uplink_mbit: peak_mbit(&sent),
        })
    };
    by_server.into_iter().filter_map(cost).collect()
}

/// Turns a counter that falls back at each restart into a total that starts at zero and only grows.
fn totals(samples: &[&Usage], counter: fn(&Usage) -> Option<u64>) -> Vec<(Time, u64)> {
    let (mut total, mut before) = (0, None);
    let readings = samples.iter().filter_map(|usage| Some((usage.at, counter(usage)?)));
    let totals = readings.map(|(at, reading)| {
        total += reading.checked_sub(before.replace(reading).unwrap_or(reading)).unwrap_or(reading);
        (at, total)
    });
    totals.collect()
}

fn peak_mbit(totals: &[(Time, u64)]) -> Option<f64> {
    let rates = totals.iter().filter_map(|&(from, before)| {
        let &(until, after) =
            totals.get(totals.partition_point(|it| it.0 < from + UPLINK_WINDOW))?;
        Some((after - before) as f64 * 8e-6 / until.since(from).as_secs_f64())
    });
    rates.reduce(f64::max)
}
