//! The events in one room that have notified a user and that they have not read.

use std::{collections::BTreeMap, ops::Range};

use roaring::RoaringTreemap;
use ruma::OwnedEventId;
use serde::Serialize;
use wade_rooms::{LogIndex, Result, View};
use wade_store::receipts::Receipt;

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

/// The root of a thread, or `None` for the main timeline.
type Thread = Option<OwnedEventId>;

/// How far a user's receipts say that they have read. Each index is that of the first unread row.
#[derive(Default)]
pub(crate) struct ReadUpTo {
    pub everywhere: LogIndex,
    threads: BTreeMap<Thread, LogIndex>,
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
    }

    /// Late messages can come after a receipt and belong before its event. Those that no timeline event
    /// separates from it count as read, since a client has nothing later to send a receipt for. The
    /// newest late message is at `last_late`.
    pub(crate) fn with_late_messages(&self, view: &View, last_late: LogIndex) -> Result<Self> {
        let extend =
            |unread: LogIndex| match LogIndex::default().next() < unread && unread <= last_late {
                true => view.last_row_read_with(unread.previous()).map(LogIndex::next),
                false => Ok(unread),
            };
        let threads = self.threads.iter().map(|(thread, &it)| Ok((thread.clone(), extend(it)?)));
        Ok(Self { everywhere: extend(self.everywhere)?, threads: threads.collect::<Result<_>>()? })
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
}

impl Unread {
    pub(crate) fn add(&mut self, thread: &Thread, event: LogIndex, highlights: bool) {
        let sets = self.0.entry(thread.clone()).or_default();
        let set = if highlights { &mut sets.highlights } else { &mut sets.plain };
        set.insert(event.0);
    }

    pub(crate) fn remove(&mut self, event: LogIndex) {
        for Sets { plain, highlights } in self.0.values_mut() {
            plain.remove(event.0);
            highlights.remove(event.0);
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
            let first_kept = sets.plain.select(sets.plain.len().saturating_sub(MAX_PLAIN));
            remove_below(&mut sets.plain, first_kept.unwrap_or(0));
            // In a busy room nearly every event notifies, and as runs they take a few bytes.
            sets.plain.optimize();
            !(sets.plain.is_empty() && sets.highlights.is_empty())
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

    /// The newest `limit` wanted highlights in `rows`, and as many of all wanted notifications.
    pub(crate) fn newest(
        &self,
        rows: Range<LogIndex>,
        limit: usize,
        is_wanted: impl Fn(LogIndex) -> Result<bool>,
    ) -> Result<Vec<LogIndex>> {
        let mut found = RoaringTreemap::new();
        let (mut notifications, mut highlights) = (RoaringTreemap::new(), RoaringTreemap::new());
        for sets in self.0.values() {
            notifications |= &sets.plain | &sets.highlights;
            highlights |= &sets.highlights;
        }
        for set in [notifications, highlights] {
            let newest = set.iter().rev().map(LogIndex).take_while(|&row| row >= rows.start);
            let wanted = newest
                .filter(|&row| row < rows.end)
                .filter_map(|row| is_wanted(row).map(|is| is.then_some(row)).transpose());
            for row in wanted.take(limit) {
                found.insert(row?.0);
            }
        }
        Ok(found.iter().map(LogIndex).collect())
    }

    /// It must have been [trimmed](Self::trim). What is `read` beyond that covers no highlight, since a
    /// mention must not pass for read by a receipt that was sent before it came.
    pub(crate) fn counts(&self, read: &ReadUpTo) -> UnreadCounts {
        let mut all = UnreadCounts::default();
        for (thread, Sets { plain, highlights }) in &self.0 {
            let unread = read.in_thread(thread).0..;
            let highlight_count = highlights.len();
            let counts = Counts {
                notification_count: plain.range_cardinality(unread) + highlight_count,
                highlight_count,
            };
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
        self.0
            .values()
            .map(|sets| {
                512 + 2 * (sets.plain.serialized_size() + sets.highlights.serialized_size())
            })
            .sum()
    }
}

impl Sets {
    fn remove_before(&mut self, until: LogIndex) {
        remove_below(&mut self.plain, until.0);
        remove_below(&mut self.highlights, until.0);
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

    #[test]
    fn highlights_stay_unread_however_many_and_however_old_they_are() {
        let mut unread = Unread::default();
        (0..200_000).for_each(|nth| unread.add(&None, LogIndex(50 * nth), true));
        unread.trim(&ReadUpTo::default());
        let expected = Counts { notification_count: 200_000, highlight_count: 200_000 };
        assert_eq!(unread.counts(&ReadUpTo::default()).main, expected);
    }

    /// A user who is dropped from the cache has thousands of events evaluated again at each sync.
    #[test]
    fn a_busy_room_that_is_never_read_takes_little_memory() {
        let mut unread = Unread::default();
        for index in (0..20_000).filter(|index| index % 150 != 0) {
            unread.add(&None, LogIndex(index), false);
            unread.trim(&ReadUpTo::default());
        }
        assert_eq!(unread.counts(&ReadUpTo::default()).main.notification_count, 19_866);
        assert!(unread.weight() < 2048, "{} bytes", unread.weight());
    }
}
