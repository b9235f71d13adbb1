//! Figures for each server and each join, as the terminal and the page both show them.

use std::fmt;

use maud::{Markup, html};

use super::{Cost, JoinFigures, units};

/// A figure's name, its unit, and where to find it.
pub(super) type Column<T> = (&'static str, &'static str, fn(&T) -> Option<f64>);

pub(super) const COSTS: [Column<Cost>; 7] = [
    ("CPU", "s", |cost| Some(cost.cpu_s)),
    ("Peak memory", "MiB", |cost| Some(cost.peak_rss_mib)),
    ("Private", "MiB", |cost| cost.peak_private_mib),
    ("Sent", "MB", |cost| cost.sent_mb),
    ("Received", "MB", |cost| cost.received_mb),
    ("Uplink", "Mbit/s", |cost| cost.peak_uplink_mbit),
    ("Disk", "MB", |cost| cost.disk_mb),
];

pub(super) const JOINS: [Column<JoinFigures>; 12] = [
    ("Joined", "ms", |join| join.returned_ms),
    ("Sent", "ms", |join| join.sent_ms),
    ("Read", "ms", |join| join.read_ms),
    ("Heard", "ms", |join| join.heard_ms),
    ("History", "ms", |join| join.history_ms),
    ("Full", "s", |join| join.full_s),
    ("Unflagged", "s", |join| join.unflagged_s),
    ("Flag rose", "times", |join| Some(join.flag_rises as f64)),
    ("CPU", "s", |join| join.cpu_s),
    ("Received", "MB", |join| join.received_mb),
    ("Memory", "MiB", |join| join.peak_rss_mib),
    ("Disk", "MB", |join| join.disk_mb),
];

/// By nearest rank, so always one of the figures.
pub(super) fn rank(figures: impl Iterator<Item = f64>, percent: usize) -> Option<f64> {
    let mut all = Vec::from_iter(figures);
    all.sort_by(f64::total_cmp);
    all.get((all.len() * percent).div_ceil(100).checked_sub(1)?).copied()
}

/// Its first row is the headings.
pub(super) struct Table(Vec<Vec<String>>);

impl Table {
    pub(super) fn new<T>(corner: &str, columns: &[Column<T>]) -> Self {
        let headings = columns.iter().map(|(title, unit, _)| format!("{title}, {unit}"));
        Self(vec![[corner.to_owned()].into_iter().chain(headings).collect()])
    }

    pub(super) fn add<T>(&mut self, name: String, columns: &[Column<T>], item: &T) {
        self.push(name, columns.iter().map(|(_, _, figure)| figure(item)));
    }

    /// A row for each item if they are few, and otherwise each column's median and its worst.
    pub(super) fn add_group<T>(&mut self, name: &str, columns: &[Column<T>], items: &[&T]) {
        if items.len() <= 2 {
            return items.iter().for_each(|item| self.add(name.to_owned(), columns, item));
        }
        for (which, percent) in [("median", 50), ("worst", 100)] {
            let figures = columns
                .iter()
                .map(|(_, _, figure)| rank(items.iter().filter_map(|item| figure(item)), percent));
            self.push(format!("{name}, {which} of {}", items.len()), figures);
        }
    }

    fn push(&mut self, name: String, figures: impl Iterator<Item = Option<f64>>) {
        let cells = figures.map(|figure| figure.map_or("—".into(), units::number));
        self.0.push([name].into_iter().chain(cells).collect());
    }

    pub(super) fn markup(&self) -> Markup {
        html! {
            table {
                tr { @for heading in &self.0[0] { th { (heading) } } }
                @for row in &self.0[1..] { tr { @for cell in row { td { (cell) } } } }
            }
        }
    }
}

/// Nothing if it has only headings, and otherwise a blank line follows.
impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.len() == 1 {
            return Ok(());
        }
        let width = |at: usize| self.0.iter().map(|row| row[at].chars().count()).max().unwrap_or(0);
        for row in &self.0 {
            write!(f, "{:<1$}", row[0], width(0))?;
            (1..row.len()).try_for_each(|at| write!(f, "  {:>1$}", row[at], width(at)))?;
            writeln!(f)?;
        }
        writeln!(f)
    }
}
