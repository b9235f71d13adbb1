//! Finding the event nearest to a date. Times are senders' claims, in milliseconds since 1970.

use ruma::api::Direction;
use wade_limits::reading::{DATE_BLOCKS, UNFIT_EVENTS};
use wade_rooms::{Display, LogEntry, LogIndex, Result, View};

use crate::{
    block::{self, Block, time_of},
    reader::shown_at,
};

/// The nearest event at or beyond `time` that `may_see` allows. Of several with the same timestamp,
/// it is the first that a walk in `direction` would meet.
pub fn nearest(
    view: &View,
    time: u64,
    direction: Direction,
    may_see: impl Fn(&LogEntry) -> Result<bool>,
) -> Result<Option<LogEntry>> {
    let (store, room) = (view.store(), view.number());
    let summarized = match direction {
        Direction::Forward => store.blocks_since(room, time, DATE_BLOCKS)?,
        Direction::Backward => store.blocks_until(room, time, None, DATE_BLOCKS)?,
    };
    // Each block comes with the least distance from `time` that an event in it can have.
    let mut blocks = Vec::from_iter(Block::without_summary(view)?.into_iter().map(|it| (0, it)));
    blocks.extend(
        summarized
            .iter()
            .map(|it| (time.clamp(it.earliest, it.latest).abs_diff(time), Block(it.number))),
    );
    blocks.sort_unstable();

    let order = |event_time: u64, place: LogIndex| match direction {
        Direction::Forward => Some((event_time.checked_sub(time)?, place.0)),
        Direction::Backward => Some((time.checked_sub(event_time)?, u64::MAX - place.0)),
    };
    let (mut best, mut unfit) = (None::<((u64, u64), LogEntry)>, 0);
    for (least, block) in blocks {
        if best.as_ref().is_some_and(|((distance, _), _)| *distance < least) {
            break;
        }
        let rows = block::read(view, block.places(), block::Source::CacheOrStore)?.into_iter();
        let mut candidates = Vec::from_iter(rows.filter_map(|(row, event)| {
            Some((order(time_of(&event), row.log_index)?, row.log_index))
        }));
        candidates.retain(|(order, _)| best.as_ref().is_none_or(|(best, _)| order < best));
        candidates.sort_unstable();
        for (order, place) in candidates {
            match shown_at(view, place)? {
                Some(entry) if may_see(&entry)? => {
                    best = Some((order, entry));
                    break;
                }
                _ if unfit >= UNFIT_EVENTS => break,
                _ => unfit += 1,
            }
        }
    }
    Ok(best.map(|(_, entry)| entry))
}

/// The participation before which there is history around `time` that has not been fetched.
pub fn gap_around(view: &View, time: u64) -> Result<Option<u32>> {
    let mut gap = None;
    for stretch in view.stretches()? {
        let time_at_end = |direction| -> Result<_> {
            let entry = view.log(stretch.clone(), direction, Display::Hidden, 1)?.pop();
            Ok(entry.map(|entry| time_of(&entry.event)))
        };
        // The last row need not be the latest. Just after a join it is the join's parent, and a bridge
        // may date a message as it likes. So it counts only for a time after the first row's.
        if time_at_end(Direction::Forward)? < Some(time) {
            let is_after_it = time_at_end(Direction::Backward)? < Some(time);
            return Ok(gap.filter(|_| is_after_it));
        }
        let participation = stretch.start.participation();
        gap = view.gap(participation)?.map(|_| participation);
    }
    Ok(gap)
}
