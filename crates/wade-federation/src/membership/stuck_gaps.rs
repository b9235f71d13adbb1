//! When to give up on a gap in history.
//!
//! A client takes a page without `end` for the start of the room, and asks no more. So a scroll passes
//! over a gap only if every server that was asked lacks it, or if it has been out of reach for minutes.

use std::{sync::Arc, time::Duration};

use quick_cache::sync::Cache;
use ruma::OwnedRoomId;
use tokio::time::Instant;
use wade_rooms::LogIndex;

/// Time for a server to restart.
const PATIENCE: Duration = Duration::from_mins(2);
/// A failure says nothing of the servers after this long.
const REMEMBERED_FOR: Duration = Duration::from_mins(30);
const MOST_REMEMBERED: usize = 1024;

/// A room, and the oldest row that backfill has reached.
pub(super) type Place = (OwnedRoomId, LogIndex);

#[derive(Clone, Copy)]
struct Stuck {
    /// When the first of the attempts began that met a server which was out of reach.
    out_of_reach_since: Option<Instant>,
    last_tried: Instant,
    is_lost: bool,
}

#[derive(Clone)]
pub(super) struct StuckGaps(Arc<Cache<Place, Stuck>>);

impl StuckGaps {
    pub(super) fn new() -> Self {
        Self(Cache::new(MOST_REMEMBERED).into())
    }

    fn get(&self, place: &Place) -> Option<Stuck> {
        self.0.get(place).filter(|stuck| stuck.last_tried.elapsed() < REMEMBERED_FOR)
    }

    /// Whether a server that may have what lies before `place` has been out of reach for minutes.
    pub(super) fn has_had_its_time(&self, place: &Place) -> bool {
        let since = self.get(place).and_then(|stuck| stuck.out_of_reach_since);
        since.is_some_and(|since| since.elapsed() >= PATIENCE)
    }

    /// Records an attempt that has failed, with when it began if a server was `out_of_reach`.
    pub(super) fn record(&self, place: Place, out_of_reach: Option<Instant>, is_lost: bool) {
        let earlier = self.get(&place).and_then(|stuck| stuck.out_of_reach_since);
        let out_of_reach_since = out_of_reach.map(|began| earlier.unwrap_or(began));
        self.0.insert(place, Stuck { out_of_reach_since, last_tried: Instant::now(), is_lost });
    }

    pub(super) fn is_lost(&self, place: &Place) -> bool {
        self.get(place).is_some_and(|stuck| stuck.is_lost)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_gap_is_lost_after_minutes_out_of_reach_and_gets_them_anew_much_later() {
        let (stuck, place) = (StuckGaps::new(), (ruma::owned_room_id!("!a:hub"), LogIndex::MIN));
        for (pause, is_lost) in
            [(PATIENCE, false), (PATIENCE / 2, false), (PATIENCE, true), (REMEMBERED_FOR, false)]
        {
            tokio::time::advance(pause).await;
            stuck.record(place.clone(), Some(Instant::now()), stuck.has_had_its_time(&place));
            assert_eq!(stuck.is_lost(&place), is_lost);
        }
    }
}
