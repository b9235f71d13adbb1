//! Having each room take what has expired off the disk.

use std::{collections::HashMap, time::Duration};

use ruma::OwnedRoomId;
use tokio::time::Instant;
use wade_delivery::outbound::Delivery;
use wade_rooms::{LogIndex, Result, Room, Sweep};

/// Then everything that a room has had to keep is looked at again.
const START_OVER_EVERY: Duration = Duration::from_hours(24);

/// Finding unused states reads the whole room. So it waits until one row has gone for so many that stay.
const ROWS_KEPT_PER_ROW_GONE: u64 = 8;

pub(crate) struct Sweeper {
    delivery: Delivery,
    rooms: HashMap<OwnedRoomId, Progress>,
    began: Instant,
}

#[derive(Default)]
struct Progress {
    events: Sweep,
    /// No state of an earlier row is left.
    states: LogIndex,
}

impl Sweeper {
    pub(crate) fn new(delivery: Delivery) -> Self {
        Self { delivery, rooms: HashMap::new(), began: Instant::now() }
    }

    /// Says whether anything may have been removed.
    pub(crate) async fn sweep(&mut self, room: &Room) -> Result<bool> {
        let status = room.status();
        if status.horizon.shown_from == LogIndex::MIN {
            return Ok(false);
        }
        if self.began.elapsed() > START_OVER_EVERY {
            *self = Self::new(self.delivery.clone());
        }
        let progress = self.rooms.entry(room.id().to_owned()).or_default();
        let undelivered = self.delivery.first_undelivered(room.id()).await?;
        let has_swept = room.sweep(&mut progress.events, undelivered).await?;

        let kept_from = status.horizon.kept_from;
        let gone = kept_from.0 - progress.states.0;
        let is_due = progress.states == LogIndex::MIN
            || gone.saturating_mul(ROWS_KEPT_PER_ROW_GONE) >= status.log_end.0 - kept_from.0;
        if has_swept && gone > 0 && is_due {
            room.sweep_states().await?;
            progress.states = kept_from;
        }
        Ok(has_swept)
    }
}
