//! Giving one room its spooled events, oldest first.
//!
//! The room gets what is near its heads, which brings the next events near. Where that stops,
//! something has not been pushed. The room is then given the oldest of the rest, ever more of them,
//! so that it searches for what they lack, and shows messages past that if it does not come.

use std::{
    collections::BTreeSet,
    sync::{
        Arc, Once,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{self, Instant},
};
use wade_rooms::{Lag, Result, Room, SpoolFront, View};
use wade_store::rooms::{SpoolKey, Spooled};
use wade_tasks::{Backoff, spawn_worker};

use super::{
    Charges, NEAR,
    strain::{REST_FOR_EACH_PART, Strain},
};

/// A few hundredths of a second of the writer's time, for which our users' sends may have to wait.
const PAGE: usize = 256;
/// A page of the largest events ends sooner, since reading one takes several times its size.
const PAGE_BYTES: usize = 4 << 20;
const READ_AT_ONCE: usize = 32;

/// While the room stands still, it is given this many events that are not near, and then twice as many
/// after each pause, up to a page. That soon outruns the busiest room's live events.
const FIRST_BEYOND_REACH: usize = 16;
const PAUSE: Duration = Duration::from_millis(250);
/// A room that has been given what is near has this long to fetch what that lacks, before it stands still.
const TIME_TO_SEARCH: Duration = Duration::from_millis(1500);

/// The room is given nothing but what is near for this long after the first event is spooled, and after
/// each sign that servers are pushing their queues. To search from the far end costs ten times as much.
const WAIT_FOR_A_QUEUE: Duration = Duration::from_millis(500);
const WAIT_FOR_MORE_QUEUES: Duration = Duration::from_secs(5);
/// Beside one false depth, every live event looks like such a sign.
const SIGNS_COUNT_FOR: Duration = Duration::from_secs(10);

/// A newcomer with this many pending events is given only what is near. That is most of a minute of the
/// busiest room. Any more would take the memory and the time of the resync, which brings what they lack.
const CROWD_FOR_A_NEWCOMER: usize = 16_000;

/// For the events that the room had no quota for.
const RETRIES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(1));

pub(super) struct Feeder {
    room: Room,
    usage: Charges,
    /// The [reach](super::reach) when it was last read.
    reach: AtomicU64,
    /// How many transactions the room is still working on, though their time is up.
    overdue: AtomicUsize,
    strain: Mutex<Strain>,
    cursor: Mutex<Cursor>,
    added: Notify,
    started: Once,
}

/// Where the events begin that the room has yet to be offered. Those before have been refused.
#[derive(Default)]
struct Cursor {
    after_last_page: Option<SpoolKey>,
    /// The first that has been added since that page was read.
    added: Option<SpoolKey>,
    /// The greatest place since the room was last offered everything.
    furthest: u64,
    /// Until when older events are expected to be pushed.
    filling_until: Option<Instant>,
    /// Until when a sign of that counts.
    signs_count_until: Option<Instant>,
    last_sign: Option<Instant>,
}

impl Cursor {
    fn has_more(&self) -> bool {
        self.after_last_page.or(self.added).is_some()
    }

    fn add(&mut self, key: SpoolKey) {
        self.added = Some(self.added.map_or(key, |first| first.min(key)));
    }

    fn next_page(&mut self) -> Option<SpoolKey> {
        self.after_last_page = self.after_last_page.into_iter().chain(self.added.take()).min();
        self.after_last_page
    }
}

/// When the refused events are offered again.
#[derive(Clone, Copy)]
struct Retry {
    due: Instant,
    /// Or sooner, once fewer events than this are pending.
    below_pending: usize,
}

/// What the room is offered next.
#[derive(Clone, Copy)]
enum Portion {
    WithinReach,
    Oldest(usize),
}

#[derive(Default)]
struct Offered {
    taken: usize,
    refused: usize,
    is_page_full: bool,
    /// Until the room had looked at them.
    took: Duration,
}

impl Feeder {
    pub(super) fn new(room: Room, usage: Charges) -> Self {
        let (reach, overdue, strain, cursor, added) = Default::default();
        Self { room, usage, reach, overdue, strain, cursor, added, started: Once::new() }
    }

    /// Events from `first` to `last` have been spooled.
    pub(super) fn wake(self: &Arc<Self>, first: SpoolKey, last: SpoolKey) {
        let (mut cursor, now) = (self.cursor.lock(), Instant::now());
        if !cursor.has_more() {
            *cursor = Cursor {
                filling_until: Some(now + WAIT_FOR_A_QUEUE),
                signs_count_until: Some(now + SIGNS_COUNT_FOR),
                ..Cursor::default()
            };
        }
        cursor.add(first);
        cursor.furthest = cursor.furthest.max(last.place);
        let is_sign = first.place + NEAR < cursor.furthest;
        cursor.last_sign = is_sign.then_some(now).or(cursor.last_sign);
        if is_sign && Some(now) < cursor.signs_count_until {
            cursor.filling_until = Some(now + WAIT_FOR_MORE_QUEUES);
            self.room.expect_next_page();
        }
        self.added.notify_one();
        self.started.call_once(|| drop(spawn_worker("spool", self.clone().run())));
    }

    pub(super) fn has_more(&self) -> bool {
        self.cursor.lock().has_more()
    }

    pub(super) fn known_reach(&self) -> u64 {
        self.reach.load(Ordering::Relaxed)
    }

    pub(super) fn reach(&self, view: &View) -> Result<u64> {
        super::reach(view).inspect(|&reach| self.reach.store(reach, Ordering::Relaxed))
    }

    pub(super) fn is_room_slow(&self) -> bool {
        self.overdue.load(Ordering::Relaxed) > 0 || self.is_strained()
    }

    pub(super) fn is_strained(&self) -> bool {
        self.strain.lock().lasts_until(Instant::now()).is_some()
    }

    pub(super) async fn count_as_slow_during<T>(
        self: Arc<Self>,
        work: impl Future<Output = T>,
    ) -> T {
        self.overdue.fetch_add(1, Ordering::Relaxed);
        let outcome = work.await;
        self.overdue.fetch_sub(1, Ordering::Relaxed);
        outcome
    }

    async fn run(self: Arc<Self>) {
        let (mut retry, mut pause) = (None::<Retry>, RETRIES.first);
        loop {
            if let Some(pending) = self.offer_all().await {
                let due = retry.map_or(Instant::now() + pause, |retry| retry.due);
                retry = Some(Retry { due, below_pending: pending / 2 });
            } else if retry.is_none() {
                pause = RETRIES.first;
            }
            let is_due = retry.map(|Retry { due, below_pending }| {
                time::timeout_at(due, self.room.until(move |it| it.pending < below_pending))
            });
            tokio::select! {
                biased;
                Some(_) = OptionFuture::from(is_due) => {
                    (retry, pause) = (None, RETRIES.after(pause));
                    self.cursor.lock().add(SpoolKey::default());
                }
                () = self.added.notified() => {}
            }
        }
    }

    /// Offers the room each event. If it refuses any, gives how many were pending then, and stops
    /// early once half of those are gone: the refused events are older than the rest.
    async fn offer_all(self: &Arc<Self>) -> Option<usize> {
        let (mut status, mut pending_at_refusal) = (self.room.watch(), None);
        let (mut beyond_reach, mut due) = (FIRST_BEYOND_REACH, Instant::now());
        while self.has_more() {
            let pending = status.borrow_and_update().pending;
            if pending_at_refusal.is_some_and(|then| pending < then / 2) {
                break;
            }
            let Offered { taken, mut refused, is_page_full, took } =
                self.offer(Portion::WithinReach).await;
            if taken >= FIRST_BEYOND_REACH {
                // Otherwise they lack what nobody is pushing, and the search for that must not be put off.
                let have_most_passed = status.borrow().pending < pending + taken / 2;
                if have_most_passed && pending < PAGE || self.are_queues_coming() {
                    self.room.expect_next_page();
                }
                let rest = self.record_page(taken, took);
                time::timeout(rest, self.room.until(|it| !it.state.is_partial())).await.ok();
                (beyond_reach, due) = (FIRST_BEYOND_REACH, Instant::now() + TIME_TO_SEARCH);
            } else if due + self.patience() <= Instant::now() {
                let offered = self.offer(Portion::Oldest(beyond_reach)).await;
                refused += offered.refused;
                let pause = PAUSE.max(REST_FOR_EACH_PART * offered.took);
                (beyond_reach, due) = (PAGE.min(2 * beyond_reach), Instant::now() + pause);
            }
            if refused > 0 {
                pending_at_refusal = Some(status.borrow().pending);
            }
            if !is_page_full && self.has_more() {
                time::timeout(PAUSE, status.changed()).await.ok();
            }
        }
        pending_at_refusal
    }

    /// Says how long the room is to be given no more.
    fn record_page(&self, events: usize, took: Duration) -> Duration {
        let (now, is_partial) = (Instant::now(), self.room.watch().borrow().state.is_partial());
        let next = self.cursor.lock().after_last_page;
        let mut strain = self.strain.lock();
        let rest = strain.record(now, events, took, is_partial);
        let front = next.zip(strain.lasts_until(now));
        self.room.lag().set_spool_front(
            front.map(|(next, until)| SpoolFront { depth: next.place, until: until.into() }),
        );
        rest
    }

    fn are_queues_coming(&self) -> bool {
        self.cursor.lock().last_sign.is_some_and(|at| at.elapsed() < WAIT_FOR_A_QUEUE)
    }

    /// A room that is behind is on its way here, such as by a pull.
    fn patience(&self) -> Duration {
        let is_filling = Some(Instant::now()) < self.cursor.lock().filling_until;
        let is_behind = self.room.lag().lasts_until().is_some();
        let status = self.room.status();
        let is_crowded = status.state.is_partial() && status.pending >= CROWD_FOR_A_NEWCOMER;
        if is_filling || is_behind || is_crowded { Lag::LONGEST_WAIT } else { Duration::ZERO }
    }

    async fn offer(self: &Arc<Self>, portion: Portion) -> Offered {
        loop {
            match self.try_to_offer(portion).await {
                Ok(offered) => return offered,
                Err(error) => {
                    tracing::warn!(room = %self.room.id(), "its backlog stays spooled: {error}")
                }
            }
            time::sleep(RETRIES.first).await;
        }
    }

    async fn try_to_offer(self: &Arc<Self>, portion: Portion) -> Result<Offered> {
        let Some(from) = self.cursor.lock().next_page() else { return Ok(Offered::default()) };
        let (feeder, began) = (self.clone(), Instant::now());
        let read = move |view: &View| -> Result<_> {
            let (last_place, limit) = match portion {
                Portion::WithinReach => (feeder.reach(view)?, PAGE),
                Portion::Oldest(count) => (u64::MAX, count),
            };
            let read = |from, last, limit| view.store().spooled(view.number(), from, last, limit);
            let after = |it: &Spooled| SpoolKey { number: it.key.number + 1, ..it.key };
            let (mut page, mut next, mut has_more) = (Vec::new(), from, true);
            while has_more && page.len() < limit && !is_full(&page) {
                let some = read(next, last_place, READ_AT_ONCE.min(limit - page.len()))?;
                (next, has_more) = (some.last().map_or(next, after), some.len() == READ_AT_ONCE);
                page.extend(some);
            }
            Ok((page, read(next, u64::MAX, 1)?.first().map(|it| it.key)))
        };
        let (page, next) = self.room.read(read).await?;
        let is_page_full = is_full(&page);
        let mut refused = BTreeSet::from_iter(page.iter().map(|it| it.key));
        let taken = self.room.receive_spooled(page).await?;
        for Spooled { key, event, origin } in &taken {
            refused.remove(key);
            self.usage.refund(origin, event.size());
        }
        // Those that were taken may have made room for the rest, which later events would only wait for.
        let again = refused.first().copied().filter(|_| !taken.is_empty());
        self.cursor.lock().after_last_page = again.or(next);
        if !taken.is_empty() {
            self.room.until_ready_for_more().await;
        }
        let took = began.elapsed();
        Ok(Offered { taken: taken.len(), refused: refused.len(), is_page_full, took })
    }
}

fn is_full(page: &[Spooled]) -> bool {
    page.len() == PAGE || page.iter().map(|it| it.event.size()).sum::<usize>() >= PAGE_BYTES
}
