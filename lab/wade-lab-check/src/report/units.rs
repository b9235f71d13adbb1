//! Numbers as people read them.

use std::{collections::BTreeMap, time::Duration};

pub(super) fn count(count: u64) -> String {
    match count {
        ..1000 => count.to_string(),
        _ => format!("{},{:03}", self::count(count / 1000), count % 1000),
    }
}

/// To about three figures.
pub(super) fn number(value: f64) -> String {
    match value {
        100.0.. => count(value.round() as u64),
        _ if value.fract() == 0.0 => value.to_string(),
        10.0.. => format!("{value:.1}"),
        _ => format!("{value:.2}"),
    }
}

pub(super) fn duration(duration: Duration) -> String {
    match duration.as_secs() {
        0 => format!("{} ms", number(duration.as_micros() as f64 / 1e3)),
        _ => format!("{} s", number(duration.as_secs_f64())),
    }
}

pub(super) fn counts(counts: &BTreeMap<&str, u64>) -> String {
    let counts = counts.iter().map(|(what, &number)| match number {
        1 => format!("{what}: 1"),
        _ => format!("{} {what}", count(number)),
    });
    counts.collect::<Vec<_>>().join(", ")
}
