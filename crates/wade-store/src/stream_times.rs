//! When this server saved what, by its own clock. An event's timestamp is only its sender's claim.
//!
//! Each note has the system's date and a *counted* time, which never jumps. Both are in milliseconds.

use ruma::{MilliSecondsSinceUnixEpoch, ServerName, UInt};
use wade_graph::EventIndex;

use crate::{Batch, Result, Store, StreamPosition, value::params};

/// A day covers any wrong time zone. A stolen key must not stay valid for as long as a clock was once ahead.
const MOST_AHEAD: u64 = 24 * 3_600_000;

/// What lets the count go on after a restart.
pub struct ClockReading {
    pub counted: u64,
    pub uptime: Option<Uptime>,
    /// The system's date, if the kernel called it synchronized.
    pub synchronized_date: Option<u64>,
}

/// How long a machine has been up.
pub struct Uptime {
    /// It differs for each start of each machine.
    pub boot: String,
    pub ms: u64,
}

impl Store {
    /// The last position that is known to have been reached by the counted `time`.
    ///
    /// Earlier builds noted only dates. One that was wrong misleads it in neither direction: a time
    /// after `now` is ignored, and so is an early one that follows a later one.
    pub fn position_at(&self, time: u64, now: u64) -> Result<Option<StreamPosition>> {
        let sql = "SELECT MAX(position) FROM stream_times WHERE counted <= ?1 AND position < (
                       SELECT COALESCE(MIN(position), ?3) FROM stream_times
                       WHERE counted > ?1 AND counted <= ?2
                   )";
        Ok(self.value(sql, params![time, now, StreamPosition(u64::MAX)])?.flatten())
    }

    /// A position that the stream had reached before the system's clock showed `date`.
    pub fn position_before_date(&self, date: u64) -> Result<Option<StreamPosition>> {
        let sql = "SELECT MAX(position) FROM stream_times WHERE time < ?1";
        Ok(self.value(sql, params![date])?.flatten())
    }

    /// The date at a `counted` time, going by the note at its [position](Self::position_at).
    pub fn date_at(&self, position: StreamPosition, counted: u64) -> Result<u64> {
        let sql = "SELECT time - counted + ?2 FROM stream_times WHERE position = ?1";
        Ok(self.value(sql, params![position, counted])?.unwrap_or(0))
    }

    /// The date from which on `us` has signed nothing: the present one, unless some event is slightly
    /// ahead of it, or our clock was. It reads every event, so it is only for retiring a key.
    pub fn signed_until(&self, us: &ServerName) -> Result<MilliSecondsSinceUnixEpoch> {
        let now = u64::from(MilliSecondsSinceUnixEpoch::now().get());
        // These stand for the events that are not stored, or no longer.
        let sql = "SELECT MAX(time) FROM stream_times WHERE time > ?1 AND time <= ?2";
        let noted: Option<u64> = self.value(sql, params![now, now + MOST_AHEAD])?.flatten();
        let mut until = noted.unwrap_or(now);
        for room in self.rooms()? {
            let mut from = EventIndex(0);
            while let signed = self.signed_by(room.number, us, from)?
                && let Some(last) = signed.last()
            {
                from = EventIndex(last.0 + 1);
                let dates =
                    self.glances(room.number, &room.id, &signed)?.into_iter().map(|it| it.time);
                until = dates
                    .filter(|&it| it <= now + MOST_AHEAD)
                    .map(|it| it + 1)
                    .fold(until, u64::max);
            }
        }
        Ok(MilliSecondsSinceUnixEpoch(UInt::new_saturating(until)))
    }

    /// The count begins at an earlier build's last note, and no later than the present `date`.
    pub fn last_clock_reading(&self, date: u64) -> Result<ClockReading> {
        let sql = "SELECT counted, boot, uptime, synchronized_date FROM clock_reading";
        if let Some((counted, boot, ms, synchronized_date)) = self.row(sql, params![])? {
            let uptime = Option::zip(boot, ms).map(|(boot, ms)| Uptime { boot, ms });
            return Ok(ClockReading { counted, uptime, synchronized_date });
        }
        let sql = "SELECT counted FROM stream_times ORDER BY position DESC LIMIT 1";
        let counted = self.value(sql, params![])?.unwrap_or(date).min(date);
        Ok(ClockReading { counted, uptime: None, synchronized_date: None })
    }
}

impl Batch {
    /// Records that the stream has come as far as this batch by now.
    pub fn record_time(&mut self, counted: u64, date: u64) {
        self.push_at_position(
            "INSERT INTO stream_times VALUES (?3, ?1, ?2)",
            params![date, counted],
        );
    }

    /// Adds `ms` to the counted time of all that was noted after `position`.
    pub fn postpone_times_after(&mut self, position: StreamPosition, ms: u64) {
        let sql = "UPDATE stream_times SET counted = counted + ?2 WHERE position > ?1";
        self.push(sql, params![position, ms]);
    }

    pub fn set_clock_reading(&mut self, reading: ClockReading) {
        let ClockReading { counted, uptime, synchronized_date } = reading;
        let (boot, ms) = uptime.map(|Uptime { boot, ms }| (boot, ms)).unzip();
        self.push("DELETE FROM clock_reading", params![]);
        let sql = "INSERT INTO clock_reading VALUES (?1, ?2, ?3, ?4)";
        self.push(sql, params![counted, boot, ms, synchronized_date]);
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
        batch.record_time(time, time);
        store.commit_blocking(batch).expect("it is saved")
    }
}
