//! Which rows to give up when the disk budget runs short.
//!
//! They are taken from whichever room has the most, so a busy room cannot push out a quiet one's history.

use std::{cmp::Reverse, ops::Range};

use wade_rooms::LogIndex;

use crate::Budget;

/// For SQLite's write-ahead log.
const LOG_BYTES: u64 = 12 << 20;
/// In percent of what the budget leaves beside that. The rest is for what comes during a sweep.
const SHORT_ABOVE: u64 = 90;
const ENOUGH_BELOW: u64 = 85;

/// Every room keeps this many, so that a budget which cannot be met does not empty them all.
const ROWS_ALWAYS_KEPT: u64 = 2048;
/// Fewer than lie between two checkpoints might free nothing.
const FEWEST_ROWS: u64 = 1024;

impl Budget {
    pub(crate) fn is_short(self, used: u64) -> bool {
        used > self.share(SHORT_ABOVE)
    }

    /// How many bytes are to go once it has run short.
    pub(crate) fn excess(self, used: u64) -> u64 {
        used.saturating_sub(self.share(ENOUGH_BELOW))
    }

    fn share(self, percent: u64) -> u64 {
        self.bytes.saturating_sub(LOG_BYTES) / 100 * percent
    }
}

/// What one room has.
pub(crate) struct Holding {
    /// The newest first.
    pub(crate) stretches: Vec<Range<LogIndex>>,
    /// The rows before this are old enough to go.
    pub(crate) old_until: LogIndex,
}

impl Holding {
    pub(crate) fn rows(&self) -> u64 {
        self.stretches.iter().map(length).sum()
    }

    /// The row after the oldest `count`, or after as many as may go. `None` if none may.
    fn after_oldest(&self, count: u64) -> Option<LogIndex> {
        let mut count = count.min(self.rows().saturating_sub(ROWS_ALWAYS_KEPT));
        let oldest = self.stretches.last()?.start;
        let row = self.stretches.iter().rev().find_map(|stretch| {
            let within = (count <= length(stretch)).then(|| LogIndex(stretch.start.0 + count));
            count = count.saturating_sub(length(stretch));
            within
        });
        Some(row?.min(self.old_until)).filter(|&row| row > oldest)
    }
}

/// Which room is to give up rows, and those before which row. It gives up about `excess` of the `used`
/// bytes, but does not go far below the next largest room.
pub(crate) fn choose(rooms: &[Holding], excess: u64, used: u64) -> Option<(usize, LogIndex)> {
    let mut able =
        Vec::from_iter((0..rooms.len()).filter(|&at| rooms[at].after_oldest(1).is_some()));
    able.sort_by_key(|&at| Reverse(rooms[at].rows()));
    let (largest, next) = (*able.first()?, able.get(1).map_or(0, |&at| rooms[at].rows()));
    let (rows, all) = (rooms[largest].rows(), rooms.iter().map(Holding::rows).sum::<u64>());
    // Rows are only a part of what is used, so this is too few rather than too many.
    let wanted = excess / used.div_ceil(all).max(1);
    let count = wanted.min((rows - next).max(rows / 8)).max(FEWEST_ROWS);
    Some((largest, rooms[largest].after_oldest(count)?))
}

fn length(stretch: &Range<LogIndex>) -> u64 {
    stretch.end.0 - stretch.start.0
}

#[cfg(test)]
mod tests {
    use super::*;

    fn room(stretches: &[(u64, u64)], old_until: u64) -> Holding {
        let stretches = stretches.iter().map(|&(start, end)| LogIndex(start)..LogIndex(end));
        Holding { stretches: stretches.collect(), old_until: LogIndex(old_until) }
    }

    #[test]
    fn the_largest_room_pays_until_it_is_no_longer_the_largest() {
        let rooms = [room(&[(0, 30_000)], 30_000), room(&[(0, 70_000)], 70_000)];
        assert_eq!(choose(&rooms, 5_000_000, 100_000_000), Some((1, LogIndex(5_000))));
        assert_eq!(choose(&rooms, 90_000_000, 100_000_000), Some((1, LogIndex(40_000))));
    }

    #[test]
    fn rows_are_counted_across_participations() {
        let rooms = [room(&[(50_000, 58_000), (0, 2_000)], 58_000)];
        assert_eq!(choose(&rooms, 3_000, 10_000), Some((0, LogIndex(51_000))));
    }

    #[test]
    fn young_rows_and_the_last_few_of_each_room_are_never_given_up() {
        let (young, small) = (room(&[(100, 90_000)], 100), room(&[(0, 2_048)], 2_048));
        let mut rooms = vec![young, small];
        assert_eq!(choose(&rooms, u64::MAX, 1), None);
        rooms.push(room(&[(0, 3_000)], 3_000));
        assert_eq!(choose(&rooms, u64::MAX, 1), Some((2, LogIndex(952))));
    }
}
