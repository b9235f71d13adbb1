//! Telling the operator how far the loading of a plain server's answer has come.

use std::time::{Duration, Instant};

use ruma::RoomId;

use crate::report::{Download, ResyncReports, Unit};

const LOG_EVERY: Duration = Duration::from_secs(5);

pub(super) struct Progress<'a> {
    reports: &'a ResyncReports,
    room: &'a RoomId,
    download: Download,
    logged: Instant,
}

impl<'a> Progress<'a> {
    /// For an answer of `total` events that has arrived.
    pub(super) fn new(reports: &'a ResyncReports, room: &'a RoomId, total: usize) -> Self {
        let download = Download { fetched: total, ..Download::of(total, Unit::Events) };
        reports.downloaded(room, download);
        Self { reports, room, download, logged: Instant::now() }
    }

    pub(super) fn has_keys(&mut self) {
        self.download.keyed = self.download.total;
        self.reports.downloaded(self.room, self.download);
    }

    pub(super) fn advance(&mut self, more: usize) {
        let (room, total) = (self.room, self.download.total);
        let done = total.min(self.download.stored + more);
        self.download.stored = done;
        self.reports.downloaded(room, self.download);
        if self.logged.elapsed() >= LOG_EVERY {
            self.logged = Instant::now();
            tracing::info!(%room, done, total, "checking and storing the state");
        }
    }
}
