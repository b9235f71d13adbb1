//! Giving one room its spooled events, oldest first.
//!
//! The room gets what is near its heads, which brings the next events near. Where that stops,
//! something has not been pushed. The room is then given the oldest of the rest, ever more of them,
//! so that it searches for what they lack, and shows messages past that if it does not come.
//! A room without credit gets only a trickle of those.

use std::{
    collections::BTreeSet,
    sync::{
        Arc, Once,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{self, Instant},
};
use wade_rooms::{Lag, Result, Room, SpoolFront, View};
use wade_store::rooms::{SpoolKey, Spooled};
use wade_tasks::{Backoff, spawn_worker};

use super::{Charges, NEAR};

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

/// A room that takes this long over a page is short. Others take a fifth of it.
const SLOW_PAGE: Duration = Duration::from_millis(400);
/// If fewer events take that long, then it is not they that keep the room busy.
const MANY_EVENTS: usize = 50;
/// The next page is taken within so many times as long as the last took.
const NEXT_PAGE_TAKES: u32 = 3;

/// Out of its turn, or under partial state, an event costs several times as much as it will later. Where
/// such events give way, they get a fifth of the writer's time.
const REST_FOR_EACH_PART: u32 = 4;
/// A short newcomer with so many generations in its spool, or half a minute of the busiest room, is not going to keep up.
/// Full state is then its quickest way back to the present, so its events give way to the resync.
const GIVES_WAY_BEHIND: u64 = 8 * NEAR;
const LONGEST_REST: Duration = Duration::from_secs(10);

/// For the events that the room had no quota for.
const RETRIES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(1));

pub(super) struct Feeder {
    room: Room,
    usage: Charges,
    /// The [reach](super::reach) when it was last read.
    reach: AtomicU64,
    is_offering: watch::Sender<bool>,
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

    fn generations_left(&self) -> u64 {
        self.after_last_page.map_or(0, |next| self.furthest.saturating_sub(next.place))
    }

    fn is_overtaken_by(&self, place: u64) -> bool {
        place + NEAR < self.furthest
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
    WithinReach { has_credit: bool },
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
        let (reach, is_offering, cursor, added) = Default::default();
        Self { room, usage, reach, is_offering, cursor, added, started: Once::new() }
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
        let is_sign = cursor.is_overtaken_by(first.place);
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

    pub(super) fn reach(&self, view: &View, has_credit: bool) -> Result<u64> {
        let reach = super::reach(view, has_credit);
        reach.inspect(|&reach| self.reach.store(reach, Ordering::Relaxed))
    }

    /// Events at `place` have been spooled. If they go before the others, this waits for the page that the room is
    /// taking. So no server can push such events faster than the room takes them, and keep all others out.
    pub(super) async fn hold_up_if_overtaking(&self, place: u64) {
        let mut is_offering = self.is_offering.subscribe();
        if *is_offering.borrow_and_update() && self.cursor.lock().is_overtaken_by(place) {
            is_offering.changed().await.ok();
        }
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
            let has_credit = self.room.has_credit();
            let Offered { taken, mut refused, is_page_full, took } =
                self.offer(Portion::WithinReach { has_credit }).await;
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
                // A trickle goes on without credit, since those that wait may be a member's junk.
                let (count, least_pause) = match has_credit {
                    true => (beyond_reach, PAUSE),
                    false => (FIRST_BEYOND_REACH, TIME_TO_SEARCH),
                };
                let offered = self.offer(Portion::Oldest(count)).await;
                refused += offered.refused;
                let pause = least_pause.max(REST_FOR_EACH_PART * offered.took);
                (beyond_reach, due) = (PAGE.min(2 * count), Instant::now() + pause);
            }
            self.publish_front();
            if refused > 0 {
                pending_at_refusal = Some(status.borrow().pending);
            }
            if !is_page_full && self.has_more() {
                time::timeout(PAUSE, status.changed()).await.ok();
            }
        }
        pending_at_refusal
    }

    /// The room `took` so long over a page of `events`. Says how long it is to be given no more.
    pub(super) fn record_page(&self, events: usize, took: Duration) -> Duration {
        if events < MANY_EVENTS {
            return Duration::ZERO;
        }
        self.room.probe();
        let (now, is_partial) = (Instant::now(), self.room.watch().borrow().state.is_partial());
        let is_slow = took >= SLOW_PAGE || self.room.is_short();
        let rest = rest_after(took, self.cursor.lock().generations_left(), is_partial && is_slow);
        if took >= SLOW_PAGE {
            self.room.note_short(now - took, rest + LONGEST_REST.min(NEXT_PAGE_TAKES * took));
        }
        self.publish_front();
        rest
    }

    /// A room that is short does not search for what it will find here.
    fn publish_front(&self) {
        let front = self.cursor.lock().after_last_page.zip(self.room.shortage());
        self.room.lag().set_spool_front(
            front.map(|(next, short)| SpoolFront { depth: next.place, until: short.end.into() }),
        );
    }

    fn are_queues_coming(&self) -> bool {
        self.cursor.lock().last_sign.is_some_and(|at| at.elapsed() < WAIT_FOR_A_QUEUE)
    }

    /// A room that is behind is on its way here, such as by a pull.
    fn patience(&self) -> Duration {
        let is_filling = Some(Instant::now()) < self.cursor.lock().filling_until;
        let is_behind = self.room.lag().lasts_until().is_some();
        if is_filling || is_behind { Lag::LONGEST_WAIT } else { Duration::ZERO }
    }

    async fn offer(self: &Arc<Self>, portion: Portion) -> Offered {
        loop {
            self.is_offering.send_replace(true);
            let outcome = self.try_to_offer(portion).await;
            self.is_offering.send_replace(false);
            match outcome {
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
                Portion::WithinReach { has_credit } => (feeder.reach(view, has_credit)?, PAGE),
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

/// After a page that `took` so long, with so many generations `left` in the spool.
fn rest_after(took: Duration, left: u64, is_a_short_newcomer: bool) -> Duration {
    let gives_way = is_a_short_newcomer && left >= GIVES_WAY_BEHIND;
    LONGEST_REST.min(u32::from(gives_way) * REST_FOR_EACH_PART * took)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_short_newcomer_that_has_fallen_far_behind_gives_way_to_its_resync() {
        let rests = |is_a_short_newcomer| {
            let rest = |left| rest_after(Duration::from_secs(1), left, is_a_short_newcomer);
            [0, GIVES_WAY_BEHIND - 1, GIVES_WAY_BEHIND].map(|left| rest(left).as_secs())
        };
        assert_eq!(rests(true), [0, 0, 4]);
        assert_eq!(rests(false), [0; 3]);
    }
}
