//! Telling the operator what a resync's chunks are waiting for, even while none of them moves.

use std::{convert::Infallible, sync::Arc, time::Duration};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, RoomId};
use tokio::time;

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
    total: usize,
    reached: Arc<Mutex<[usize; 3]>>,
}

impl Stages {
    pub(super) fn new(room: &RoomId, total: usize) -> Self {
        Self { room: room.to_owned(), total, reached: Arc::default() }
    }

    pub(super) fn reach(&self, stage: Stage) {
        self.reached.lock()[stage as usize] += 1;
    }

    pub(super) async fn keep_reporting(&self) -> Infallible {
        loop {
            time::sleep(REPORT_EVERY).await;
            let [fetched, keyed, done] = *self.reached.lock();
            tracing::info!(
                room = %self.room,
                to_fetch = self.total - fetched,
                awaiting_keys = fetched - keyed,
                to_check = keyed - done,
                done,
                "gathering the state's chunks"
            );
        }
    }
}
