//! Telling the operator what a resync's chunks are waiting for, even while none of them moves.

use std::{convert::Infallible, sync::Arc, time::Duration};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, RoomId};
use tokio::time;

use crate::report::{Download, ResyncReports, Unit};

const REPORT_EVERY: Duration = Duration::from_secs(5);

/// Each chunk reaches them in this order.
pub(super) enum Stage {
    Fetched,
    Keyed,
    Stored,
}

/// Clones count together.
#[derive(Clone)]
pub(super) struct Stages {
    room: OwnedRoomId,
    reports: ResyncReports,
    download: Arc<Mutex<Download>>,
}

impl Stages {
    pub(super) fn new(reports: &ResyncReports, room: &RoomId, total: usize) -> Self {
        let download = Download::of(total, Unit::Chunks);
        reports.downloaded(room, download);
        Self {
            room: room.to_owned(),
            reports: reports.clone(),
            download: Arc::new(download.into()),
        }
    }

    pub(super) fn reach(&self, stage: Stage) {
        let mut download = self.download.lock();
        match stage {
            Stage::Fetched => download.fetched += 1,
            Stage::Keyed => download.keyed += 1,
            Stage::Stored => download.stored += 1,
        }
        self.reports.downloaded(&self.room, *download);
    }

    pub(super) async fn keep_reporting(&self) -> Infallible {
        loop {
            time::sleep(REPORT_EVERY).await;
            let Download { total, fetched, keyed, stored: done, .. } = *self.download.lock();
            tracing::info!(
                room = %self.room,
                to_fetch = total - fetched,
                awaiting_keys = fetched - keyed,
                to_check = keyed - done,
                done,
                "gathering the state's chunks"
            );
        }
    }
}
