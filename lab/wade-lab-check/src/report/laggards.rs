//! Which servers keep messages from being visible everywhere. A single one can decide that figure.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use serde::Serialize;

use super::{
    latency::Journey,
    table::{Column, Table},
};
use crate::history::Time;

const LATE: Duration = Duration::from_secs(3);
const MOST_NAMED: usize = 8;

/// A server that was the last to show some messages, and over 3 s late.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Laggard {
    pub server: String,
    pub messages: usize,
    pub longest_s: f64,
    /// When the message that took longest was due.
    pub due_s: f64,
}

const COLUMNS: [Column<Laggard>; 3] = [
    ("Late", "messages", |it| Some(it.messages as f64)),
    ("Longest", "s", |it| Some(it.longest_s)),
    ("That was due at", "s", |it| Some(it.due_s)),
];

/// Those that cost the most time in all come first.
pub(super) fn find(journeys: &[Journey], start: Time) -> Vec<Laggard> {
    let mut by_server = BTreeMap::<_, Vec<_>>::new();
    for journey in journeys.iter().filter(|it| it.visible > LATE) {
        by_server.entry(journey.last).or_default().push(journey);
    }
    let mut by_server = Vec::from_iter(by_server);
    by_server.sort_by_cached_key(|(_, late)| {
        Reverse(late.iter().map(|it| it.visible).sum::<Duration>())
    });
    let laggard = |(server, late): (&str, Vec<&Journey>)| {
        let longest = late.iter().max_by_key(|it| it.visible)?;
        Some(Laggard {
            server: server.to_owned(),
            messages: late.len(),
            longest_s: longest.visible.as_secs_f64(),
            due_s: longest.due.since(start).as_secs_f64(),
        })
    };
    by_server.into_iter().take(MOST_NAMED).filter_map(laggard).collect()
}

pub(super) fn table(laggards: &[Laggard]) -> Table {
    let mut table = Table::new("Last to show a message", &COLUMNS);
    laggards.iter().for_each(|it| table.add(it.server.clone(), &COLUMNS, it));
    table
}
