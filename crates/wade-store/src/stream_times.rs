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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::TestDatabase;

    #[test]
    fn a_clock_that_was_once_wrong_neither_hastens_nor_stops_expiry() {
        for database in TestDatabase::of_each_kind() {
            let store = database.open();
            let [first, _, _, fourth] = [100, 200, 1, 300].map(|time| record(&store, time));
            assert_eq!(store.position_at(50, 400).unwrap(), None);
            assert_eq!(store.position_at(150, 400).unwrap(), Some(first));

            let [_, last] = [9000, 400].map(|time| record(&store, time));
            assert_eq!(store.position_at(350, 500).unwrap(), Some(fourth));
            assert_eq!(store.position_at(450, 500).unwrap(), Some(last));
        }
    }

    fn record(store: &Store, time: u64) -> StreamPosition {
        let mut batch = Batch::default();
        batch.record_time(time);
        store.commit_blocking(batch).expect("it is saved")
    }
}
