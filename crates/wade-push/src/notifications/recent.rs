//! What has notified a user in one room lately, read or not. It is kept for those who list their
//! notifications, so that the next page evaluates only what is new.

use std::sync::Arc;

use quick_cache::{Weighter, sync::Cache};
use wade_index::mentions;
use wade_rooms::{LogIndex, Mark, Result, Room, Status, View};
use wade_store::{StreamPosition, rooms::RoomNumber};

use super::{MAX_EVENTS_PER_ROOM, Notification, Recipient, first_evaluated};
use crate::timeline::Rows;

/// Enough for some fifty rooms in which every event notifies, or for 50,000 quiet ones.
const BYTES: u64 = 24 << 20;
/// Mentions that have been read are still listed for this many rows before those that are all evaluated.
const READ_MENTIONS_SPAN: u64 = 100_000;

/// By the serial number of the user's preferences.
pub(super) struct RecentLists(Cache<(u64, RoomNumber), Arc<Recent>, ByBytes>);

impl Default for RecentLists {
    fn default() -> Self {
        Self(Cache::with_weighter(128, BYTES, ByBytes))
    }
}

pub struct Recent {
    /// In the order of the log.
    pub notifications: Vec<Notification>,
    edition: Edition,
    joined_at: LogIndex,
    /// Where the log ended when the list was begun, and when it was last added to.
    begun_at: LogIndex,
    until: LogIndex,
}

/// While this stays the same, the log only grows.
#[derive(Clone, Copy, PartialEq)]
struct Edition {
    revision: u64,
    is_partial: bool,
    shown_from: LogIndex,
}

impl Edition {
    fn of(status: &Status) -> Self {
        Self {
            revision: status.revision,
            is_partial: status.state.is_partial(),
            shown_from: status.horizon.shown_from,
        }
    }
}

impl Recipient<'_> {
    /// The notifications among a room's latest events at `position` or later, and the mentions before them.
    pub fn recent(&mut self, room: &Room, position: StreamPosition) -> Result<Option<Arc<Recent>>> {
        let key = (self.user.preferences().serial, room.number());
        let known = self.recent.0.get(&key);
        let is_current = |known: &Arc<Recent>| {
            let status = room.watch();
            let status = status.borrow();
            (known.edition, known.until) == (Edition::of(&status), status.log_end)
        };
        if known.as_ref().is_some_and(is_current) {
            return Ok(known);
        }

        let view = &room.view();
        let Some(mark) = view.mark(position)? else { return Ok(None) };
        self.advance(&[(view, mark)])?;
        let (progress, preferences) = (&self.user.rooms[view.id()], self.user.preferences());
        let edition = Edition { is_partial: mark.state.is_partial(), ..Edition::of(view.status()) };
        let (joined_at, until) = (progress.stay.joined_at, mark.log_end);
        let known = known.filter(|known| {
            (known.edition, known.joined_at) == (edition, joined_at)
                && (known.until.0..known.begun_at.0 + MAX_EVENTS_PER_ROOM).contains(&until.0)
        });
        let (rows, found, begun_at, is_complete) = match known {
            Some(known) => {
                let rows = Rows { earlier: Vec::new(), start: known.until };
                (rows, known.notifications.clone(), known.begun_at, true)
            }
            None => {
                let (rows, is_complete) = self.recent_rows(view, mark)?;
                (rows, Vec::new(), until, is_complete)
            }
        };
        let mut notifications =
            progress.list(self.timelines, preferences, view, rows, mark, found)?;
        notifications.shrink_to_fit();
        let recent = Arc::new(Recent { notifications, edition, joined_at, begun_at, until });
        if is_complete {
            self.recent.0.insert(key, recent.clone());
        }
        Ok(Some(recent))
    }

    /// Also says whether the index has filed all the mentions that it was asked for.
    fn recent_rows(&self, view: &View, mark: Mark) -> Result<(Rows, bool)> {
        let room = &self.user.rooms[view.id()];
        let first_live = LogIndex::start_of(mark.log_end.participation());
        let first = room.stay.joined_at.max(first_live);
        let start = first_evaluated(first, mark.log_end);
        let oldest = LogIndex(start.0.saturating_sub(READ_MENTIONS_SPAN));
        let oldest = room.unread.oldest().map_or(oldest, |unread| unread.min(oldest)).max(first);
        let is_filed = oldest >= start || mentions::filed_until(view, start)? >= start;
        let mut rows = room.rows(self.user.preferences(), view, oldest..start)?;
        // From before the server's latest join, only the unread ones are listed.
        let limit = MAX_EVENTS_PER_ROOM as usize;
        let mut unread =
            room.unread.newest(view, LogIndex::MIN..first_live, limit, |_| Ok(true))?;
        unread.sort_unstable();
        rows.earlier.splice(..0, unread.into_iter().map(|row| row..row.next()));
        Ok((rows, is_filed))
    }
}

#[derive(Clone)]
struct ByBytes;

impl<K> Weighter<K, Arc<Recent>> for ByBytes {
    fn weight(&self, _: &K, recent: &Arc<Recent>) -> u64 {
        (2 * size_of::<Recent>() + size_of_val(&*recent.notifications)) as u64
    }
}
