//! When this server saved what, by its own clock. An event's timestamp is only its sender's claim.

use crate::{Batch, Result, Store, StreamPosition, value::params};

impl Store {
    /// The last position that is known to have been reached by `time`, in milliseconds since 1970.
    ///
    /// A clock that was once wrong misleads it in neither direction: a time after `now` is ignored,
    /// and so is an early one that follows a later one.
    pub fn position_at(&self, time: u64, now: u64) -> Result<Option<StreamPosition>> {
        let sql = "SELECT MAX(position) FROM stream_times WHERE time <= ?1 AND position < (
                       SELECT COALESCE(MIN(position), ?3) FROM stream_times
                       WHERE time > ?1 AND time <= ?2
                   )";
        Ok(self.value(sql, params![time, now, StreamPosition(u64::MAX)])?.flatten())
    }
}

impl Batch {
    /// Records that the stream has come as far as this batch at `now`.
    pub fn record_time(&mut self, now: u64) {
        self.push_at_position("INSERT INTO stream_times VALUES (?2, ?1)", params![now]);
    }
}
