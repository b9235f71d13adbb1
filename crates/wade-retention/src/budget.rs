//! Which rows to give up when the disk budget runs short.
//!
//! Each room has an equal share of the space, and what a small room leaves of its share goes to the
//! others. Only a room that holds more than its share gives up rows. If it cannot, the budget is not
//! met: no room pays for another.

use std::ops::Range;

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
    /// On the disk, including what cannot expire.
    pub(crate) bytes: u64,
    /// The newest first.
    pub(crate) stretches: Vec<Range<LogIndex>>,
    /// The rows before this are old enough to go.
    pub(crate) old_until: LogIndex,
}

impl Holding {
    pub(crate) fn rows(&self) -> u64 {
        self.stretches.iter().map(length).sum()
    }

    pub(crate) fn can_give(&self) -> bool {
        self.after_oldest(1).is_some()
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

/// Which room is to give up rows, and those before which row, so that `excess` of the `used` bytes go.
pub(crate) fn choose(rooms: &[Holding], excess: u64, used: u64) -> Option<(usize, LogIndex)> {
    let (target, all) = (used.saturating_sub(excess), rooms.iter().map(|it| it.bytes).sum::<u64>());
    // Uploads, and rooms that can give nothing however many they are, have half of the budget at most
    // at the cost of the other rooms.
    let share = share_of(all.saturating_sub(excess), rooms.iter())
        .max(share_of(target / 2, rooms.iter().filter(|room| room.can_give())));
    let over = rooms.iter().enumerate().filter(|(_, room)| room.bytes > share && room.can_give());
    let (at, room) = over.max_by_key(|(_, room)| room.bytes)?;
    // The rows that are shown are only a part of what it holds, so this is too few rather than too many.
    let count = (room.bytes - share) / room.bytes.div_ceil(room.rows());
    Some((at, room.after_oldest(count.max(FEWEST_ROWS))?))
}

/// The most that each room may hold, if they are all to fit in `space`.
fn share_of<'r>(mut space: u64, rooms: impl Iterator<Item = &'r Holding>) -> u64 {
    let mut sizes = Vec::from_iter(rooms.map(|room| room.bytes));
    sizes.sort_unstable();
    for (&bytes, left) in sizes.iter().zip((1..=sizes.len() as u64).rev()) {
        if bytes > space / left {
            return space / left;
        }
        space -= bytes;
    }
    u64::MAX
}

fn length(stretch: &Range<LogIndex>) -> u64 {
    stretch.end.0 - stretch.start.0
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each row takes 1,000 bytes.
    fn room(stretches: &[(u64, u64)], old_until: u64) -> Holding {
        let stretches = stretches.iter().map(|&(start, end)| LogIndex(start)..LogIndex(end));
        let room =
            Holding { bytes: 0, stretches: stretches.collect(), old_until: LogIndex(old_until) };
        Holding { bytes: room.rows() * 1000, ..room }
    }

    #[test]
    fn the_largest_room_pays_until_it_is_down_to_its_share() {
        let rooms = [room(&[(0, 30_000)], 30_000), room(&[(0, 70_000)], 70_000)];
        assert_eq!(choose(&rooms, 5_000_000, 100_000_000), Some((1, LogIndex(5_000))));
        assert_eq!(choose(&rooms, 40_000_000, 100_000_000), Some((1, LogIndex(40_000))));
        assert_eq!(choose(&rooms, 90_000_000, 100_000_000), Some((1, LogIndex(65_000))));
    }

    #[test]
    fn no_room_pays_for_one_that_cannot() {
        let partial = room(&[(0, 90_000)], 0);
        let of_few_large_events = Holding { bytes: 90_000_000, ..room(&[(0, 2_000)], 2_000) };
        for hog in [partial, of_few_large_events] {
            let rooms = [room(&[(0, 10_000)], 10_000), hog];
            assert_eq!(choose(&rooms, 70_000_000, 100_000_000), None);
            // It does not keep another room from being held to its own share.
            assert_eq!(choose(&rooms, 84_000_000, 100_000_000), Some((0, LogIndex(2_000))));
        }
    }

    #[test]
    fn no_room_pays_for_many_that_cannot() {
        let mut rooms = Vec::from_iter((0..20).map(|_| room(&[(0, 9_000)], 0)));
        rooms.push(room(&[(0, 10_000)], 10_000));
        let chosen = choose(&rooms, 90_000_000, 190_000_000);
        assert_eq!(chosen, None, "what cannot expire in many rooms costs another its history");
    }

    #[test]
    fn uploads_leave_the_rooms_half_of_the_budget() {
        let rooms = [room(&[(0, 10_000)], 10_000)];
        assert_eq!(choose(&rooms, 980_000_000, 1_000_000_000), None);
        assert_eq!(choose(&rooms, 990_000_000, 1_000_000_000), Some((0, LogIndex(5_000))));
    }

    #[test]
    fn rows_are_counted_across_participations() {
        let rooms = [room(&[(50_000, 58_000), (0, 2_000)], 58_000)];
        assert_eq!(choose(&rooms, 3_000_000, 10_000_000), Some((0, LogIndex(51_000))));
    }

    #[test]
    fn young_rows_and_the_last_few_of_each_room_are_never_given_up() {
        let (young, small) = (room(&[(100, 90_000)], 100), room(&[(0, 2_048)], 2_048));
        let mut rooms = vec![young, small];
        assert_eq!(choose(&rooms, u64::MAX, 1), None);
        rooms.push(room(&[(0, 3_000)], 3_000));
        assert_eq!(choose(&rooms, u64::MAX, 1), Some((2, LogIndex(952))));
    }

    /// The room has 60 MB of a budget of 100 MB, and uploads have grown to 90 MB.
    #[test]
    #[should_panic(expected = "known issue: uploads cost a room its history")]
    fn no_room_pays_for_uploads() {
        let chosen = choose(&[room(&[(0, 60_000)], 60_000)], 50_000_000, 150_000_000);
        assert_eq!(chosen, None, "known issue: uploads cost a room its history");
    }

    #[test]
    #[should_panic(expected = "known issue: whoever fills many rooms lowers the others' shares")]
    fn a_flood_costs_no_more_in_many_rooms_than_in_one() {
        let payer = |flooded_rooms: u64| {
            let rows = 180_000 / flooded_rooms;
            let mut rooms = vec![room(&[(0, 20_000)], 20_000)];
            rooms.extend((0..flooded_rooms).map(|_| room(&[(0, rows)], rows)));
            choose(&rooms, 100_000_000, 200_000_000).unwrap().0
        };
        assert_eq!(payer(1), 1);
        assert_ne!(payer(20), 0, "known issue: whoever fills many rooms lowers the others' shares");
    }
}
