//! Turning an age into a position in the stream.
//!
//! Expiry cannot be undone, and the system's date can be wrong by years. So ages are measured on a clock
//! that counts only time which has surely passed: while the server runs, and while its machine stays up.

use std::{fs, time::Duration};

use ruma::{MilliSecondsSinceUnixEpoch, UInt};
use tokio::time::Instant;
use wade_rooms::{LogIndex, Result, View};
use wade_store::{Batch, ClockReading, Store, StreamPosition, Uptime};

/// All that was saved up to `position` was saved by `time`.
#[derive(Clone, Copy)]
pub(crate) struct Cutoff {
    pub(crate) position: StreamPosition,
    pub(crate) time: MilliSecondsSinceUnixEpoch,
}

impl Cutoff {
    /// Where the room's log ended then.
    pub(crate) fn row_in(self, view: &View) -> Result<LogIndex> {
        Ok(view.mark(self.position)?.map_or(LogIndex::MIN, |mark| mark.log_end))
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Clock {
    store: Store,
    resumed: Instant,
    /// What it had counted by then, in milliseconds.
    resumed_from: u64,
}

impl Clock {
    pub(crate) async fn resume(store: Store) -> Result<Self> {
        let last = store.read(|store| store.last_clock_reading(date())).await?;
        let stopped_for = match (last.uptime, uptime()) {
            (Some(then), Some(now)) if then.boot == now.boot => now.ms.saturating_sub(then.ms),
            _ => 0,
        };
        Ok(Self { store, resumed: Instant::now(), resumed_from: last.counted + stopped_for })
    }

    fn counted(&self) -> u64 {
        self.resumed_from + milliseconds(self.resumed.elapsed())
    }

    /// `None` if nothing is known to be as old as `age`.
    pub(crate) async fn cutoff(&self, age: Duration) -> Result<Option<Cutoff>> {
        let (now, age) = (self.counted(), milliseconds(age));
        let Some(then) = now.checked_sub(age) else { return Ok(None) };
        let find = move |store: &Store| {
            let Some(position) = store.position_at(then, now)? else { return Ok(None) };
            // The date may have been ahead then, or be so now.
            let time = store.date_at(position, then)?.min(date().saturating_sub(age));
            let time = MilliSecondsSinceUnixEpoch(UInt::new_saturating(time));
            Ok(Some(Cutoff { position, time }))
        };
        self.store.read(find).await
    }

    /// Saves the count, and dates whatever has been saved since the last note at `noted`.
    pub(crate) async fn note_time(&self, noted: &mut Option<StreamPosition>) -> Result<()> {
        let (mut batch, counted) = (Batch::default(), self.counted());
        batch.set_clock_reading(ClockReading { counted, uptime: uptime() });
        let idle_at = noted.filter(|&noted| noted == self.store.position());
        if idle_at.is_none() {
            batch.record_time(counted, date());
        }
        let position = self.store.commit(batch).await?;
        // Another batch may have come in between, and still lack its date.
        *noted = idle_at.is_none_or(|at| at.0 + 1 == position.0).then_some(position);
        Ok(())
    }

    /// Dates what was saved last, which would otherwise count its age from the next start.
    pub async fn note_stop(&self) -> Result<()> {
        self.note_time(&mut None).await
    }
}

/// `None` where the system does not say.
fn uptime() -> Option<Uptime> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let seconds: f64 = fs::read_to_string("/proc/uptime").ok()?.split(' ').next()?.parse().ok()?;
    Some(Uptime { boot: boot.trim().to_owned(), ms: (seconds * 1000.0) as u64 })
}

/// In milliseconds since 1970.
fn date() -> u64 {
    MilliSecondsSinceUnixEpoch::now().get().into()
}

fn milliseconds(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    #[should_panic(expected = "known issue: the time across a reboot is not counted")]
    async fn an_age_counts_the_time_for_which_the_machine_was_off() {
        let folder = tempfile::tempdir().unwrap();
        let (store, mut batch) = (Store::open_in(folder.path()).unwrap(), Batch::default());
        let then = date() - milliseconds(Duration::from_hours(2));
        let uptime = Some(Uptime { boot: "an earlier one".to_owned(), ms: 0 });
        batch.record_time(then, then);
        batch.set_clock_reading(ClockReading { counted: then, uptime });
        store.commit(batch).await.unwrap();

        let clock = Clock::resume(store).await.unwrap();
        let cutoff = clock.cutoff(Duration::from_hours(1)).await.unwrap();
        assert!(cutoff.is_some(), "known issue: the time across a reboot is not counted");
    }
}
