//! Sending no faster than the uplink carries, so that what we send next does not wait in its queue
//! (ruling 35, journal/pacing-by-the-link.md).
//!
//! Answers and single requests go at once, and are only counted. Pushes get what those leave. Whole
//! states get what all of them leave (journal/the-storm.md). Each of the two keeps a share.

mod gauge;

use std::{mem, sync::Arc, time::Duration};

use parking_lot::{Mutex, MutexGuard};
use tokio::{
    sync::{Notify, Semaphore},
    time::{self, Instant},
};

use self::gauge::{Gauge, Round, SLOWEST};

/// Whole states go as fast as the link carries, up to more than a small server can check and store.
const BYTES_PER_SECOND: u32 = 16_000_000;

/// While pushes wait, whole states leave a little of the link free. The pushes take that, and so gain on them.
const MOST_FOR_STATES: f64 = 0.9;
const PUSHES_WAIT_FOR: Duration = Duration::from_millis(200);
/// The parts of the link that each keeps, however much else there is to send.
const LEAST_FOR_STATES: f64 = 0.3;
const LEAST_FOR_PUSHES: f64 = 0.25;

/// Beyond that, other traffic puts what is paced off by no more than this.
const LONGEST_WAY_MADE: Duration = Duration::from_millis(300);

/// A queue that is longer than this is left to drain by itself.
const LONGEST_DRAIN: Duration = Duration::from_secs(10);

/// TCP holds the rest of a longer body back, so a probe that follows does not show it to be carried.
const LONGEST_IN_ONE_GO: usize = 128 << 10;

/// So much may be queued when a push starts, which covers the timer's coarseness.
const BURST: Duration = Duration::from_millis(20);

/// Each turn that is passed on waits for a processor, so with one a busy server would admit only a few a second.
const CALLERS_AT_ONCE: usize = 16;
/// The listener lets 256 callers wait. So however slow the link seems, all the servers of a large room are
/// admitted within the ten seconds for which Synapse waits for a key.
const LONGEST_WAIT_OF_A_CALLER: Duration = Duration::from_secs(1);
const CALLER_BYTES: usize = HANDSHAKE_BYTES + 2 * HEAD_BYTES;

/// The link is probed while so many more bytes have been booked than the slowest link would carry.
const WORTH_PROBING: usize = 32_000;
/// A pace that no probe has confirmed for so long is forgotten.
const PACE_LASTS: Duration = Duration::from_mins(10);

/// About what HTTP, TLS and TCP add to a body.
pub const HEAD_BYTES: usize = 500;
/// About what either side sends to open a connection.
pub const HANDSHAKE_BYTES: usize = 2000;

/// The account of what this server sends to others. Clones share it.
#[derive(Clone)]
pub struct Uplink(Arc<Shared>);

struct Shared {
    books: Mutex<Books>,
    was_booked: Notify,
    /// Held by the callers whose handshakes are next.
    callers: Semaphore,
}

struct Books {
    gauge: Gauge,
    sent: u64,
    states: Account,
    pushes: Account,
    /// When the bookings so far would have gone, had each kind only its least part.
    share_of_states: Instant,
    share_of_pushes: Instant,
    /// Until when something has last had to wait for the link.
    held_until: Instant,
    /// When the slowest link would have carried what was booked.
    busy_until: Instant,
    last_round: Instant,
    /// When the queue that we have made should be gone.
    drained: Instant,
    /// When a push last had to wait.
    push_held: Option<Instant>,
    /// [`BURST`], or as late as our tasks have just been waking. The link would be idle meanwhile.
    burst: Duration,
}

struct Account {
    /// When the bytes so far will have gone.
    free: Instant,
    /// Booked, and so not to be counted again when they are sent.
    booked: usize,
}

impl Uplink {
    pub(crate) fn new() -> Self {
        let now = Instant::now();
        let books = Books {
            gauge: Gauge::new(),
            sent: 0,
            states: Account { free: now, booked: 0 },
            pushes: Account { free: now, booked: 0 },
            share_of_states: now,
            share_of_pushes: now,
            held_until: now,
            busy_until: now,
            last_round: now,
            drained: now,
            push_held: None,
            burst: BURST,
        };
        let callers = Semaphore::new(CALLERS_AT_ONCE);
        Self(Shared { books: books.into(), was_booked: Notify::new(), callers }.into())
    }

    /// How long a piece of a whole state would have to wait.
    pub fn backlog(&self) -> Duration {
        self.0.books.lock().states.free - Instant::now()
    }

    /// How long to wait before sending `bytes` of a whole state.
    pub fn book(&self, bytes: usize) -> Duration {
        let (now, mut books) = self.books_for(bytes);
        let rate = books.rate_for_states();
        let wait = books.states.book(now, bytes, rate);
        let least = LEAST_FOR_STATES * books.gauge.bytes_per_second();
        let share = books.share_of_states.max(now + wait) + time_for(bytes, least);
        books.share_of_states = share.min(books.states.free + LONGEST_WAY_MADE);
        if !wait.is_zero() && rate < BYTES_PER_SECOND.into() {
            books.held_until = books.held_until.max(now + wait);
        }
        wait
    }

    /// Counts a push of about so many `bytes` that starts now. Says how long the next must wait.
    pub fn book_push(&self, bytes: usize) -> Duration {
        let (now, mut books) = self.books_for(bytes);
        let rate = books.gauge.bytes_per_second();
        books.pushes.book(now, bytes, rate);
        let share = books.share_of_pushes.max(now) + time_for(bytes, LEAST_FOR_PUSHES * rate);
        books.share_of_pushes = share.min(books.pushes.free);
        let wait = books.share_of_pushes - (now + books.burst);
        if !wait.is_zero() {
            books.held_until = books.held_until.max(now + wait);
            books.push_held = Some(now);
        }
        wait
    }

    /// Waits until there is room to shake hands with a caller and answer it. Thousands call at once for
    /// a newcomer's key, and its own first requests must not queue behind them.
    pub async fn admit_caller(&self) {
        let room = async {
            let _turn = self.0.callers.acquire().await;
            let wait = self.book_push(CALLER_BYTES);
            if !wait.is_zero() {
                time::sleep(wait).await;
            }
        };
        time::timeout(LONGEST_WAIT_OF_A_CALLER, room).await.ok();
        self.note(HANDSHAKE_BYTES);
    }

    /// Counts a request or an answer with a body of so many bytes.
    pub fn note_message(&self, body: usize) {
        self.note(HEAD_BYTES + body);
    }

    /// Counts `bytes` that are being sent now, whether or not they were booked.
    pub fn note(&self, bytes: usize) {
        let (now, mut books) = (Instant::now(), self.0.books.lock());
        books.sent += bytes.min(LONGEST_IN_ONE_GO) as u64;
        let (rate, rate_for_states) = (books.gauge.bytes_per_second(), books.rate_for_states());
        let latest = now + LONGEST_WAY_MADE;
        books.pushes.note(now, bytes, rate, latest);
        let latest = latest.max(books.share_of_states);
        books.states.note(now, bytes, rate_for_states, latest);
    }

    /// Whether enough is being sent for the link's rate to matter.
    pub(crate) fn is_busy(&self) -> bool {
        self.0.books.lock().is_busy(Instant::now())
    }

    pub(crate) async fn until_busy(&self) {
        while !self.is_busy() {
            self.0.was_booked.notified().await;
        }
    }

    pub(crate) fn begin_round(&self) -> Round {
        let (began, mut books) = (Instant::now(), self.0.books.lock());
        let was_held = mem::replace(&mut books.last_round, began) < books.held_until;
        Round { began, took: Duration::ZERO, stalled: Duration::ZERO, sent: books.sent, was_held }
    }

    pub(crate) fn end_round(&self, round: Round) {
        let (now, mut books) = (Instant::now(), self.0.books.lock());
        let is_ours = books.gauge.hear(round);
        let rate = books.gauge.bytes_per_second();
        tracing::debug!(?round, rate, is_ours, "the uplink was probed");
        books.burst = round.stalled.clamp(BURST, LONGEST_WAY_MADE);
        // Whatever was queued before these probes is gone.
        let early = mem::replace(&mut books.drained, now) - now;
        books.pushes.free -= early;
        books.states.free -= early;
        // What was sent behind them is still queued, and goes before anything that is paced.
        if is_ours {
            let queue = time_for((books.sent - round.sent) as usize, rate).min(LONGEST_DRAIN);
            books.drained = now + queue.saturating_sub(books.gauge.round_trip());
            books.pushes.free = books.pushes.free.max(books.drained);
            books.states.free = books.states.free.max(books.drained);
        }
    }

    fn books_for(&self, bytes: usize) -> (Instant, MutexGuard<'_, Books>) {
        let (now, mut books) = (Instant::now(), self.0.books.lock());
        if now > books.last_round + PACE_LASTS {
            books.gauge = Gauge::new();
        }
        let busy_until = books.busy_until.max(now) + time_for(bytes, SLOWEST);
        books.busy_until = busy_until.min(now + 2 * time_for(WORTH_PROBING, SLOWEST));
        self.0.was_booked.notify_one();
        (now, books)
    }
}

impl Books {
    fn rate_for_states(&self) -> f64 {
        let do_pushes_wait = self.push_held.is_some_and(|at| at.elapsed() < PUSHES_WAIT_FOR);
        let part = if do_pushes_wait { MOST_FOR_STATES } else { 1.0 };
        (part * self.gauge.bytes_per_second()).min(BYTES_PER_SECOND.into())
    }

    fn is_busy(&self, now: Instant) -> bool {
        self.busy_until > now + time_for(WORTH_PROBING, SLOWEST)
            || now < self.held_until
            || self.gauge.is_queued(now)
    }
}

impl Account {
    fn book(&mut self, now: Instant, bytes: usize, rate: f64) -> Duration {
        let wait = self.backlog(now, rate);
        self.free += time_for(bytes, rate);
        self.booked += bytes;
        wait
    }

    /// Bytes that were not booked put the next booking off, until `latest` at most.
    fn note(&mut self, now: Instant, bytes: usize, rate: f64, latest: Instant) {
        let most = (latest - now).saturating_sub(self.backlog(now, rate));
        let unbooked = bytes.saturating_sub(self.booked);
        self.booked -= bytes - unbooked;
        self.free += time_for(unbooked, rate).min(most);
    }

    /// Time that went unused is not saved up, and nor is what was booked in excess.
    fn backlog(&mut self, now: Instant, rate: f64) -> Duration {
        self.free = self.free.max(now);
        let backlog = self.free - now;
        let most = (backlog + LONGEST_WAY_MADE).as_secs_f64() * rate.min(BYTES_PER_SECOND.into());
        self.booked = self.booked.min(most as usize);
        backlog
    }
}

fn time_for(bytes: usize, rate: f64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / rate)
}

#[cfg(test)]
mod tests {
    use tokio::time;

    use super::*;

    /// The megabytes of a whole state that go in ten seconds, beside so many others a second.
    async fn bulk_beside(others: usize) -> usize {
        let (uplink, mut sent) = (Uplink::new(), 0);
        let bulk = async {
            loop {
                time::sleep(uplink.book(100_000)).await;
                uplink.note(100_000);
                sent += 100_000;
            }
        };
        let live = async {
            for _ in 0..1000 {
                uplink.note(others * 10_000);
                time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            () = bulk => {}
            () = live => {}
        }
        sent / 1_000_000
    }

    #[tokio::test(start_paused = true)]
    async fn whole_states_get_what_other_traffic_leaves_and_never_nothing() {
        assert_eq!(bulk_beside(0).await, 160);
        assert_eq!(bulk_beside(5).await, 110);
        assert!((1..5).contains(&bulk_beside(50).await));
    }
}
