//! Turning an age into a position in the stream.
//!
//! Expiry cannot be undone, and the system's date can be wrong by years. So ages are measured on a clock
//! that counts only time which has surely passed: while the server runs, and while its machine stays up.
//! The time across a reboot counts once the kernel has called the date synchronized both before and after.

use std::{fs, sync::Arc, time::Duration};

use parking_lot::Mutex;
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
    origin: Arc<Mutex<Origin>>,
    is_synchronized: fn() -> bool,
}

/// Where the count stood when this process resumed it.
#[derive(Clone, Copy)]
struct Origin {
    /// In milliseconds.
    counted: u64,
    /// The last synchronized date before a reboot that has yet to be counted, and the position then.
    off_since: Option<(u64, StreamPosition)>,
}

impl Clock {
    pub(crate) async fn resume(store: Store) -> Result<Self> {
        Self::resume_with(store, is_synchronized).await
    }

    async fn resume_with(store: Store, is_synchronized: fn() -> bool) -> Result<Self> {
        let last = store.read(|store| store.last_clock_reading(date())).await?;
        let (stopped_for, off_since) = match (last.uptime, uptime()) {
            (Some(then), Some(now)) if then.boot == now.boot => {
                (now.ms.saturating_sub(then.ms), None)
            }
            _ => (0, last.synchronized_date.map(|date| (date, store.position()))),
        };
        let origin = Arc::new(Origin { counted: last.counted + stopped_for, off_since }.into());
        Ok(Self { store, resumed: Instant::now(), origin, is_synchronized })
    }

    fn counted(&self) -> u64 {
        self.origin.lock().counted + milliseconds(self.resumed.elapsed())
    }

    /// A server often starts before its machine's clock is synchronized. What it has saved meanwhile
    /// must not age by the time for which the machine was off.
    async fn count_time_off(&self, synchronized_date: u64) -> Result<()> {
        let Some((then, position)) = self.origin.lock().off_since.take() else { return Ok(()) };
        let off = synchronized_date.saturating_sub(then + milliseconds(self.resumed.elapsed()));
        let mut batch = Batch::default();
        batch.postpone_times_after(position, off);
        let (counted, uptime) = (self.counted() + off, uptime());
        let synchronized_date = Some(synchronized_date);
        batch.set_clock_reading(ClockReading { counted, uptime, synchronized_date });
        self.store.commit(batch).await?;
        self.origin.lock().counted += off;
        Ok(())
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
        let synchronized_date = (self.is_synchronized)().then(date);
        if let Some(date) = synchronized_date {
            self.count_time_off(date).await?;
        }
        let (mut batch, counted) = (Batch::default(), self.counted());
        batch.set_clock_reading(ClockReading { counted, uptime: uptime(), synchronized_date });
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

/// Whether NTP or the like keeps the date right. A sandbox may forbid the question, which counts as no.
#[cfg(target_os = "linux")]
#[expect(
    unsafe_code,
    reason = "no safe wrapper has this call; see journal/bugs/a-clock-that-jumped-expired-history.md"
)]
fn is_synchronized() -> bool {
    // SAFETY: `timex` is plain integers, and outlives the call. With no modes set, the kernel only fills it.
    let state = unsafe { libc::adjtimex(&mut std::mem::zeroed()) };
    (libc::TIME_OK..libc::TIME_ERROR).contains(&state)
}

#[cfg(not(target_os = "linux"))]
fn is_synchronized() -> bool {
    false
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
    use tempfile::TempDir;

    use super::*;

    const HOUR: Duration = Duration::from_hours(1);

    /// A store whose machine went off two hours ago by the date, and its position then.
    async fn after_a_reboot(folder: &TempDir, was_synchronized: bool) -> (Store, StreamPosition) {
        let (store, mut batch) = (Store::open_in(folder.path()).unwrap(), Batch::default());
        let then = date() - milliseconds(2 * HOUR);
        let uptime = Some(Uptime { boot: "an earlier one".to_owned(), ms: 0 });
        let synchronized_date = was_synchronized.then_some(then);
        batch.record_time(then, then);
        batch.set_clock_reading(ClockReading { counted: then, uptime, synchronized_date });
        let position = store.commit(batch).await.unwrap();
        (store, position)
    }

    async fn older_than(clock: &Clock, age: Duration) -> Option<StreamPosition> {
        clock.cutoff(age).await.unwrap().map(|cutoff| cutoff.position)
    }

    #[tokio::test]
    async fn an_age_counts_the_time_for_which_the_machine_was_off() {
        let folder = tempfile::tempdir().unwrap();
        let (store, before) = after_a_reboot(&folder, true).await;
        let mut clock = Clock::resume_with(store.clone(), || false).await.unwrap();
        clock.note_time(&mut None).await.unwrap();
        assert_eq!(older_than(&clock, HOUR).await, None);

        clock.is_synchronized = || true;
        clock.note_time(&mut None).await.unwrap();
        clock.note_time(&mut None).await.unwrap();

        for clock in [clock, Clock::resume(store).await.unwrap()] {
            assert_eq!(older_than(&clock, HOUR).await, Some(before));
            assert_eq!(older_than(&clock, 3 * HOUR).await, None);
        }
    }

    #[tokio::test]
    async fn a_date_from_before_a_reboot_that_was_not_synchronized_ages_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let (store, _) = after_a_reboot(&folder, false).await;
        let clock = Clock::resume_with(store, || true).await.unwrap();
        clock.note_time(&mut None).await.unwrap();
        assert_eq!(older_than(&clock, HOUR).await, None);
    }
}
