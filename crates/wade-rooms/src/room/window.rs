//! How many pushed events a room holds in memory (ruling 41; journal/the-writer-pulls.md).
//!
//! An event that waits in memory costs several times as much as one that comes in its turn. A server with time
//! to spare pays that, so as to show messages past whatever they wait for. One that is *short* of time cannot,
//! so its room has *credit* for more only while fewer than [`WINDOW`] wait. The rest wait on disk.

use std::{
    ops::Range,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{self, Instant};
use wade_tasks::spawn;

use super::Room;

/// About seven seconds of the busiest room.
pub const WINDOW: usize = 2000;
/// A newcomer has no credit beyond this many even if it is not short. That is most of a minute of the busiest
/// room. Any more would take the memory and the time of the resync, which brings what they lack.
const WIDEST_FOR_A_NEWCOMER: usize = 8 * WINDOW;

/// A room stays short for this long after each sign of it.
const SHORT_FOR: Duration = Duration::from_secs(2);
const LATELY: Duration = Duration::from_secs(30);

/// A probe sleeps in such steps for this long.
const STEP: Duration = Duration::from_millis(10);
const PROBE: Duration = Duration::from_millis(500);
/// A step that takes longer has found the process stopped, or its threads all taken.
const LATE_STEP: Duration = Duration::from_millis(35);

/// About what one turn of the writer takes.
const SHORT_QUEUE: usize = 100;
/// A member that keeps the queue long must not shut out the others.
const LONGEST_WAIT_FOR_THE_QUEUE: Duration = Duration::from_secs(10);

/// What all the handles of a room share.
#[derive(Default)]
pub(super) struct Window {
    short: Mutex<Option<Range<Instant>>>,
    /// When a push last found the window full, or the room short for more than one sign.
    busy_at: Mutex<Option<Instant>>,
    is_probing: AtomicBool,
}

impl Room {
    /// Whether the room may be given pushed events that will have to wait. It needs none for those that lack
    /// nothing, that it has asked for, or that [count at once](Self::needs_at_once).
    pub fn has_credit(&self) -> bool {
        let (pending, is_partial) = {
            let status = self.status.borrow();
            (status.pending, status.state.is_partial())
        };
        let shortage = self.shortage();
        if pending >= WINDOW || shortage.as_ref().is_some_and(|it| it.start.elapsed() > SHORT_FOR) {
            *self.window.busy_at.lock() = Some(Instant::now());
        }
        if pending < WINDOW {
            return true;
        }
        self.probe();
        shortage.is_none() && !(is_partial && pending >= WIDEST_FOR_A_NEWCOMER)
    }

    /// Whether the room has lately been given more than it could take. If so, what it lags by is no gap, and it holds most of that.
    pub fn has_been_busy(&self) -> bool {
        self.is_short() || self.window.busy_at.lock().is_some_and(|at| at.elapsed() < LATELY)
    }

    /// Whether the room is working as fast as it can, and that is slow.
    pub fn is_short(&self) -> bool {
        self.shortage().is_some()
    }

    /// Since when the room is short, and until when unless there is another sign of it.
    pub fn shortage(&self) -> Option<Range<Instant>> {
        self.window.short.lock().clone().filter(|it| Instant::now() < it.end)
    }

    /// Records that the room has been slow since `began`, and that the next sign of that may take `a_while`.
    pub fn note_short(&self, began: Instant, a_while: Duration) {
        let (mut short, now) = (self.window.short.lock(), Instant::now());
        let known = short.take().filter(|it| began < it.end).unwrap_or_else(|| {
            tracing::debug!(room = %self.id(), "the room is short of time");
            now..now
        });
        *short = Some(known.start..known.end.max(now + a_while.max(SHORT_FOR)));
    }

    /// Has it found out whether the whole process is short of time. The writer may be idle even so, since what its
    /// events wait for takes time too.
    pub fn probe(&self) {
        if self.window.is_probing.swap(true, Ordering::Relaxed) {
            return;
        }
        let room = self.clone();
        spawn(async move {
            let began = Instant::now();
            if is_mostly_late().await {
                room.note_short(began, SHORT_FOR);
            }
            room.window.is_probing.store(false, Ordering::Relaxed);
        });
    }

    /// Waits until the writer has looked at nearly all that it was given. It puts that off for our own
    /// users, and any more events would meanwhile fill memory and be saved twice.
    pub async fn until_ready_for_more(&self) {
        let is_short = self.until(|status| status.queued < SHORT_QUEUE);
        time::timeout(LONGEST_WAIT_FOR_THE_QUEUE, is_short).await.ok();
    }
}

/// Whether a task that wants next to nothing spends most of its time waiting to run.
async fn is_mostly_late() -> bool {
    let (began, mut late) = (Instant::now(), Duration::ZERO);
    while began.elapsed() < PROBE {
        let step = Instant::now();
        time::sleep(STEP).await;
        late += Some(step.elapsed()).filter(|&took| took > LATE_STEP).unwrap_or_default();
    }
    2 * late > began.elapsed()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The process runs and is stopped by turns.
    async fn is_short_if(runs_ms: u64, stopped_ms: u64) -> bool {
        let probe = tokio::spawn(is_mostly_late());
        while !probe.is_finished() {
            time::sleep(Duration::from_millis(runs_ms)).await;
            time::advance(Duration::from_millis(stopped_ms)).await;
        }
        probe.await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_process_that_is_mostly_stopped_is_short_and_one_that_has_a_hiccup_is_not() {
        assert!(is_short_if(20, 80).await);
        assert!(!is_short_if(300, 100).await);
        assert!(!is_short_if(1, 10).await);
    }
}
