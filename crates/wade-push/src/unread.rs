//! The events in one room that have notified a user and that they have not read.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use roaring::{MultiOps, RoaringTreemap};
use ruma::OwnedEventId;
use serde::Serialize;
use wade_rooms::{HistoryIndex, LogIndex, Result, View};
use wade_store::receipts::Receipt;

use crate::read_places::{ReadPlaces, Standing, Thread};

/// What does not highlight is counted up to this many in a thread, which bounds a set at 200 kB.
const MAX_PLAIN: u64 = 100_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counts {
    pub notification_count: u64,
    pub highlight_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UnreadCounts {
    pub main: Counts,
    /// Only the threads that have any.
    pub threads: BTreeMap<OwnedEventId, Counts>,
}

impl UnreadCounts {
    pub fn total(&self) -> Counts {
        self.threads.values().fold(self.main, |sum, thread| Counts {
            notification_count: sum.notification_count + thread.notification_count,
            highlight_count: sum.highlight_count + thread.highlight_count,
        })
    }
}

/// How far a user's receipts say that they have read. Each index is that of the first row that may be unread.
/// A late row from there on goes by [its place](ReadPlaces).
#[derive(Default)]
pub(crate) struct ReadUpTo {
    pub everywhere: LogIndex,
    threads: BTreeMap<Thread, LogIndex>,
    /// How many receipts have been added.
    pub receipts: u64,
}

impl ReadUpTo {
    /// Of a public and a private receipt, the one that is further on counts ("Receiving
    /// notifications").
    pub(crate) fn add(&mut self, receipt: Receipt) {
        let known = match receipt.thread {
            None => &mut self.everywhere,
            Some(name) => self.threads.entry(name.try_into().ok()).or_default(),
        };
        *known = receipt.log_index.unwrap_or_default().next().max(*known);
        self.receipts += 1;
    }

    /// The user has spoken in `thread` at `row`.
    pub(crate) fn add_speech(&mut self, thread: &Thread, row: LogIndex) {
        let known = self.threads.entry(thread.clone()).or_default();
        *known = row.max(*known);
    }

    /// Roughly the bytes of memory that it holds.
    pub(crate) fn weight(&self) -> usize {
        128 * self.threads.len()
    }

    pub(crate) fn in_thread(&self, thread: &Thread) -> LogIndex {
        self.threads.get(thread).map_or(self.everywhere, |&own| own.max(self.everywhere))
    }
}

/// Sets of log indexes, so that a receipt or a redaction needs no second look at any event.
#[derive(Default)]
pub(crate) struct Unread(BTreeMap<Thread, Sets>);

#[derive(Default)]
struct Sets {
    /// The notifications that do not highlight.
    plain: RoaringTreemap,
    highlights: RoaringTreemap,
    /// The plain ones that [the user had passed](Standing::Passed). They are pushed, and not counted: a client
    /// has nothing later to send a receipt for.
    passed: RoaringTreemap,
    /// Those of the other three that came too late for a timeline. It may have more.
    late: RoaringTreemap,
}

/// An event that notifies.
#[derive(Clone, Copy)]
pub(crate) struct Counted {
    pub row: LogIndex,
    pub highlights: bool,
    pub is_late: bool,
}

impl Unread {
    pub(crate) fn add(&mut self, thread: &Thread, Counted { row, highlights, is_late }: Counted) {
        let sets = self.0.entry(thread.clone()).or_default();
        let set = if highlights { &mut sets.highlights } else { &mut sets.plain };
        set.insert(row.0);
        if is_late {
            sets.late.insert(row.0);
        }
    }

    pub(crate) fn remove(&mut self, event: LogIndex) {
        self.0.values_mut().for_each(|sets| sets.remove(event));
    }

    /// The late rows that are counted.
    pub(crate) fn late(&self) -> RoaringTreemap {
        let counted = |sets: &Sets| &sets.late & (&sets.plain | &sets.highlights);
        self.0.values().filter(|sets| !sets.late.is_empty()).map(counted).union()
    }

    /// Compares the `places` of some late rows, in the order of the log, with those that were `read`.
    pub(crate) fn compare(&mut self, places: &[HistoryIndex], read: &ReadPlaces) {
        let rows = RoaringTreemap::from_iter(places.iter().map(|it| it.row.0));
        for (thread, sets) in &mut self.0 {
            for row in &sets.late & &rows {
                let place = places[places.partition_point(|it| it.row.0 < row)];
                match read.standing(thread, place) {
                    Standing::Read => sets.remove(place.row),
                    Standing::Passed if sets.plain.remove(row) => _ = sets.passed.insert(row),
                    Standing::Passed | Standing::Unread => {}
                }
            }
        }
    }

    /// Says whether the thread had any.
    pub(crate) fn read_thread(&mut self, thread: &Thread, until: LogIndex) -> bool {
        let Some(sets) = self.0.get_mut(thread) else { return false };
        let had_any = !(sets.plain.is_empty() && sets.highlights.is_empty());
        sets.remove_before(until);
        had_any
    }

    /// Drops what the receipts cover, and the oldest of too many that do not highlight.
    pub(crate) fn trim(&mut self, read: &ReadUpTo) {
        self.0.retain(|thread, sets| {
            sets.remove_before(read.in_thread(thread));
            for set in [&mut sets.plain, &mut sets.passed] {
                remove_below(set, set.select(set.len().saturating_sub(MAX_PLAIN)).unwrap_or(0));
                // In a busy room nearly every event notifies, and as runs they take a few bytes.
                set.optimize();
            }
            let first = [&sets.plain, &sets.highlights, &sets.passed].map(RoaringTreemap::min);
            let Some(first) = first.into_iter().flatten().min() else { return false };
            remove_below(&mut sets.late, first);
            sets.late.optimize();
            true
        });
    }

    /// Drops what lies before `row`, and says whether there was any.
    pub(crate) fn expire(&mut self, row: LogIndex) -> bool {
        let had_any = self.oldest().is_some_and(|oldest| oldest < row);
        self.0.values_mut().for_each(|sets| sets.remove_before(row));
        had_any
    }

    pub(crate) fn len(&self) -> u64 {
        self.0.values().map(|sets| sets.plain.len() + sets.highlights.len()).sum()
    }

    pub(crate) fn oldest(&self) -> Option<LogIndex> {
        let firsts = self.0.values().flat_map(|sets| [sets.plain.min(), sets.highlights.min()]);
        firsts.flatten().min().map(LogIndex)
    }

    pub(crate) fn contains(&self, event: LogIndex) -> bool {
        self.0
            .values()
            .any(|sets| sets.plain.contains(event.0) || sets.highlights.contains(event.0))
    }

    /// The newest `limit` wanted highlights in `rows`, and as many of all wanted notifications, oldest first.
    pub(crate) fn newest(
        &self,
        view: &View,
        rows: Range<LogIndex>,
        limit: usize,
        is_wanted: impl Fn(LogIndex) -> Result<bool>,
    ) -> Result<Vec<LogIndex>> {
        let within = |sets: fn(&Sets) -> Vec<&RoaringTreemap>| {
            let mut all: RoaringTreemap = self.0.values().flat_map(sets).union();
            all.remove_range(..rows.start.0);
            all.remove_range(rows.end.0..);
            all
        };
        let all = within(|it| vec![&it.plain, &it.highlights, &it.passed]);
        let late = within(|it| vec![&it.late]) & &all;
        let mut places = view.places_of(late.iter().map(LogIndex))?;
        places.extend((&all - &late).iter().map(|row| HistoryIndex::of(LogIndex(row))));
        places.sort_unstable();
        let mut found = BTreeSet::new();
        for set in [all, within(|it| vec![&it.highlights])] {
            let newest = places.iter().rev().filter(|it| set.contains(it.row.0));
            let wanted =
                newest.filter_map(|&it| is_wanted(it.row).map(|is| is.then_some(it)).transpose());
            for place in wanted.take(limit) {
                found.insert(place?);
            }
        }
        Ok(found.into_iter().map(|place| place.row).collect())
    }

    /// It must have been [trimmed](Self::trim).
    pub(crate) fn counts(&self) -> UnreadCounts {
        let mut all = UnreadCounts::default();
        for (thread, Sets { plain, highlights, .. }) in &self.0 {
            let highlight_count = highlights.len();
            let counts =
                Counts { notification_count: plain.len() + highlight_count, highlight_count };
            match thread {
                _ if counts.notification_count == 0 => {}
                Some(root) => drop(all.threads.insert(root.clone(), counts)),
                None => all.main = counts,
            }
        }
        all
    }

    /// Roughly the bytes of memory that it holds.
    pub(crate) fn weight(&self) -> usize {
        let bytes = |it: &Sets| {
            [&it.plain, &it.highlights, &it.passed, &it.late].map(RoaringTreemap::serialized_size)
        };
        self.0.values().map(|sets| 512 + 2 * bytes(sets).iter().sum::<usize>()).sum()
    }
}

impl Sets {
    fn each(&mut self) -> [&mut RoaringTreemap; 4] {
        [&mut self.plain, &mut self.highlights, &mut self.passed, &mut self.late]
    }

    fn remove(&mut self, row: LogIndex) {
        self.each().into_iter().for_each(|set| _ = set.remove(row.0));
    }

    fn remove_before(&mut self, until: LogIndex) {
        self.each().into_iter().for_each(|set| remove_below(set, until.0));
    }
}

fn remove_below(set: &mut RoaringTreemap, end: u64) {
    if set.min().is_some_and(|first| first < end) {
        set.remove_range(..end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn live(row: u64, highlights: bool) -> Counted {
        Counted { row: LogIndex(row), highlights, is_late: false }
    }

    #[test]
    fn highlights_stay_unread_however_many_and_however_old_they_are() {
        let mut unread = Unread::default();
        (0..200_000).for_each(|nth| unread.add(&None, live(50 * nth, true)));
        unread.trim(&ReadUpTo::default());
        let expected = Counts { notification_count: 200_000, highlight_count: 200_000 };
        assert_eq!(unread.counts().main, expected);
    }

    /// A user who is dropped from the cache has thousands of events evaluated again at each sync.
    #[test]
    fn a_busy_room_that_is_never_read_takes_little_memory() {
        let mut unread = Unread::default();
        for index in (0..20_000).filter(|index| index % 150 != 0) {
            unread.add(&None, live(index, false));
            unread.trim(&ReadUpTo::default());
        }
        assert_eq!(unread.counts().main.notification_count, 19_866);
        assert!(unread.weight() < 2048, "{} bytes", unread.weight());
    }
}
