//! Telling the operator how far a long resync has come.

use std::time::{Duration, Instant};

use ruma::RoomId;

const REPORT_EVERY: Duration = Duration::from_secs(5);

pub struct Progress<'a> {
    room: &'a RoomId,
    done: usize,
    total: usize,
    reported: Instant,
}

impl<'a> Progress<'a> {
    pub fn new(room: &'a RoomId, total: usize) -> Self {
        Self { room, done: 0, total, reported: Instant::now() }
    }

    pub fn advance(&mut self, more: usize) {
        self.done = self.total.min(self.done + more);
        if self.reported.elapsed() >= REPORT_EVERY {
            self.reported = Instant::now();
            let Self { room, done, total, .. } = self;
            tracing::info!(%room, done, total, "checking and storing the state");
        }
    }
}
