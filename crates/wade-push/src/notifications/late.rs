//! Keeping up with which of a user's late notifications lie before what they have read.
//!
//! Each is compared when it comes, and again if it moves or the user reads on. Nothing is read from the
//! store while none is unread.

use roaring::RoaringTreemap;
use ruma::UserId;
use wade_rooms::{HistoryIndex, LogIndex, Result, View};
use wade_store::StreamPosition;

use crate::{
    read_places::{Reach, ReadPlaces, Spoken},
    timeline::TimelineEvent,
    unread::{ReadUpTo, Unread},
};

#[derive(Default)]
pub(super) struct LateRows {
    spoken: Spoken,
    /// The rows that are known to be unread. They have not moved up to `compared_at`.
    compared: RoaringTreemap,
    compared_at: StreamPosition,
    /// As in [`ReadUpTo`], when they were compared.
    receipts: u64,
}

impl LateRows {
    /// The user has sent `event`. Gives the row before which that has read all of its thread.
    pub(super) fn add_speech(&mut self, view: &View, event: &TimelineEvent) -> Result<LogIndex> {
        let mut place = HistoryIndex::of(event.log_index);
        if event.is_late {
            place = view.history_index(event.log_index, StreamPosition(u64::MAX))?;
            self.compared.clear();
        }
        let reach = Reach { place, seen_until: event.log_index };
        let last = self.spoken.entry(event.thread.clone()).or_insert(reach);
        if place > last.place {
            *last = reach;
        }
        Ok(place.anchor)
    }

    /// Takes out of `unread` what the user has read by its place.
    pub(super) fn settle(
        &mut self,
        view: &View,
        user: &UserId,
        read: &ReadUpTo,
        unread: &mut Unread,
    ) -> Result<()> {
        self.spoken.retain(|thread, it| it.seen_until >= read.in_thread(thread));
        let late = unread.late();
        if std::mem::replace(&mut self.receipts, read.receipts) != read.receipts || late.is_empty()
        {
            self.compared.clear();
        }
        if late.is_empty() {
            return Ok(());
        }
        let now = view.store().latest_moment()?.position;
        if let Some(last) = self.compared.max().filter(|_| now > self.compared_at) {
            let end = LogIndex(last).next();
            for row in view.store().moved_since(view.number(), end, self.compared_at)? {
                self.compared.remove(row.0);
            }
        }
        let due = &late - &self.compared;
        if !due.is_empty() {
            let places = view.places_of(due.iter().map(LogIndex))?;
            unread.compare(&places, &ReadPlaces::of(view, user, &self.spoken)?);
        }
        (self.compared, self.compared_at) = (unread.late(), now);
        self.compared.optimize();
        Ok(())
    }

    /// Roughly the bytes of memory that it holds.
    pub(super) fn weight(&self) -> usize {
        160 * self.spoken.len() + 2 * self.compared.serialized_size()
    }
}
