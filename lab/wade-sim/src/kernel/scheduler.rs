//! Passing one baton among the threads, and moving the clock when nobody can take it.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    sync::{
        Mutex, PoisonError,
        atomic::{AtomicU32, AtomicU64, Ordering},
    },
    time::Duration,
};

use rand::{Rng, RngExt};
use rustix::thread::futex;

use super::{Dice, Generator, Process};

/// What a look at the clock costs, so that a loop which waits for the time to pass ends.
const GLANCE: Duration = Duration::from_micros(1);
/// Long enough to end a writer's slice of time.
const LONGEST_HICCUP: Duration = Duration::from_millis(40);
/// One in this many chances to stop a thread that could go on is taken.
const PREEMPTIONS: u32 = 32;

/// Only the holder of the baton locks it, so nobody ever waits for it.
static SCHEDULER: Mutex<Option<Scheduler>> = Mutex::new(None);

thread_local! {
    static ME: Cell<Option<&'static Thread>> = const { Cell::new(None) };
}

#[derive(Default)]
pub(super) struct Thread {
    has_baton: AtomicU32,
    owner: AtomicU64,
}

/// Tells apart the servers, whose threads draw from their own generators. All other threads have the default.
type Owner = u64;

/// Each server has a generator for each of these.
#[derive(Clone, Copy, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Purpose {
    /// Which server goes on, when several could.
    NextOwner,
    NextThread,
    Preemptions,
    Hiccups,
    /// What the server itself takes for random.
    Bytes,
    DiskReads,
    DiskCommits,
    DiskFaults,
}

/// The address of a futex, or anything else that threads agree to wait on.
pub(super) type Channel = usize;

/// Numbers the waits, so that ties are broken by age and never by an address.
type Ticket = u64;

struct Waiter {
    thread: &'static Thread,
    channel: Option<Channel>,
    deadline: Option<Duration>,
}

struct Scheduler {
    dice: Dice<(Owner, Purpose)>,
    now: Duration,
    hiccups: f64,
    runnable: Vec<&'static Thread>,
    tickets: Ticket,
    waiters: BTreeMap<Ticket, Waiter>,
    channels: BTreeSet<(Channel, Ticket)>,
    alarms: BTreeSet<(Duration, Ticket)>,
}

fn with<T>(work: impl FnOnce(&mut Scheduler) -> T) -> T {
    let mut guard = SCHEDULER.lock().unwrap_or_else(PoisonError::into_inner);
    work(guard.as_mut().expect("the simulation has started"))
}

/// Takes over the calling thread, and all that descend from it.
pub(crate) fn start(seed: u64) {
    *SCHEDULER.lock().unwrap_or_else(PoisonError::into_inner) = Some(Scheduler {
        dice: Dice::new(seed),
        now: Duration::ZERO,
        hiccups: 0.0,
        runnable: Vec::new(),
        tickets: 0,
        waiters: BTreeMap::new(),
        channels: BTreeSet::new(),
        alarms: BTreeSet::new(),
    });
    ME.set(Some(Box::leak(Box::default())));
}

pub(super) fn is_simulated() -> bool {
    ME.get().is_some()
}

/// The time since the start. Unlike a server's look at the clock, this changes nothing.
pub(crate) fn now() -> Duration {
    with(|scheduler| scheduler.now)
}

/// The chance that a server's thread loses its core for a while when it looks at the clock.
pub(crate) fn set_hiccups(chance: f64) {
    with(|scheduler| scheduler.hiccups = chance);
}

/// The calling thread draws from the generators of `owner` from now on, and so do those that it starts.
pub(super) fn belong_to(owner: Owner) {
    ME.get().inspect(|me| me.owner.store(owner, Ordering::Relaxed));
}

fn my_owner() -> Owner {
    ME.get().map_or(Owner::default(), Thread::owner)
}

/// Draws from the calling server's generator for `purpose`.
pub(crate) fn draw<T>(purpose: Purpose, draw: impl FnOnce(&mut Generator) -> T) -> T {
    with(|scheduler| draw(scheduler.dice.of((my_owner(), purpose))))
}

pub(super) fn fill_randomly(bytes: &mut [u8]) {
    draw(Purpose::Bytes, |rng| rng.fill_bytes(bytes));
}

pub(super) fn look_at_clock() -> Duration {
    if let Some(process) = Process::current() {
        let hiccup = with(|Scheduler { dice, hiccups, now, .. }| {
            let rng = dice.of((my_owner(), Purpose::Hiccups));
            rng.random_bool(*hiccups).then(|| *now + LONGEST_HICCUP.mul_f64(rng.random()))
        });
        wait(None, hiccup.max(Some(process.paused_until())));
    }
    with(|scheduler| {
        scheduler.now += GLANCE;
        scheduler.now
    })
}

/// Returns when `channel` is woken or `deadline` has come.
pub(super) fn wait(channel: Option<Channel>, deadline: Option<Duration>) {
    if deadline.is_none_or(|deadline| now() < deadline) {
        switch(|scheduler, thread| scheduler.add(Waiter { thread, channel, deadline }));
    }
}

/// Wakes the threads that have waited longest, and says how many there were.
pub(super) fn wake(channel: Channel, at_most: usize) -> usize {
    let woken = with(|scheduler| scheduler.wake(channel, at_most));
    if draw(Purpose::Preemptions, |rng| rng.random_ratio(1, PREEMPTIONS)) {
        yield_now();
    }
    woken
}

pub(super) fn yield_now() {
    switch(|scheduler, me| scheduler.runnable.push(me));
}

fn switch(put_aside: impl FnOnce(&mut Scheduler, &'static Thread)) {
    let me = ME.get().expect("the thread is simulated");
    let next = with(|scheduler| {
        put_aside(scheduler, me);
        scheduler.next()
    });
    if !std::ptr::eq(me, next) {
        next.give_baton();
        me.await_baton();
    }
}

impl Thread {
    /// A thread that may be chosen from now on, and must begin with [`Self::enter`].
    pub(super) fn announce() -> &'static Self {
        let thread = Box::leak(Box::new(Self { owner: my_owner().into(), ..Self::default() }));
        with(|scheduler| scheduler.runnable.push(thread));
        thread
    }

    fn owner(&self) -> Owner {
        self.owner.load(Ordering::Relaxed)
    }

    pub(super) fn enter(&'static self) {
        self.await_baton();
        ME.set(Some(self));
    }

    /// Gives up the baton for good, and wakes whoever waits on `channel`.
    pub(super) fn exit(channel: Channel) {
        ME.set(None);
        let next = with(|scheduler| {
            scheduler.wake(channel, usize::MAX);
            scheduler.next()
        });
        next.give_baton();
    }

    // rustix speaks to the real kernel directly, and not through the C library.
    fn give_baton(&self) {
        self.has_baton.store(1, Ordering::Release);
        futex::wake(&self.has_baton, futex::Flags::PRIVATE, 1).ok();
    }

    fn await_baton(&self) {
        while self.has_baton.swap(0, Ordering::Acquire) == 0 {
            futex::wait(&self.has_baton, futex::Flags::PRIVATE, 0, None).ok();
        }
    }
}

impl Scheduler {
    fn add(&mut self, waiter: Waiter) {
        self.tickets += 1;
        self.channels.extend(waiter.channel.map(|channel| (channel, self.tickets)));
        self.alarms.extend(waiter.deadline.map(|deadline| (deadline, self.tickets)));
        self.waiters.insert(self.tickets, waiter);
    }

    fn release(&mut self, ticket: Ticket) {
        let Waiter { thread, channel, deadline } = self.waiters.remove(&ticket).expect("it waits");
        channel.map(|channel| self.channels.remove(&(channel, ticket)));
        deadline.map(|deadline| self.alarms.remove(&(deadline, ticket)));
        self.runnable.push(thread);
    }

    fn wake(&mut self, channel: Channel, at_most: usize) -> usize {
        let waiting = self.channels.range((channel, 0)..=(channel, Ticket::MAX));
        let tickets: Vec<_> = waiting.take(at_most).map(|&(_, ticket)| ticket).collect();
        tickets.iter().for_each(|&ticket| self.release(ticket));
        tickets.len()
    }

    fn next(&mut self) -> &'static Thread {
        while let Some(&(due, ticket)) = self.alarms.first()
            && (due <= self.now || self.runnable.is_empty())
        {
            self.now = self.now.max(due);
            self.release(ticket);
        }
        assert!(!self.runnable.is_empty(), "every thread waits for another");
        let mut owners = Vec::from_iter(self.runnable.iter().map(|thread| thread.owner()));
        owners.sort_unstable();
        owners.dedup();
        let owner = self.choose((owners[0], Purpose::NextOwner), &owners);
        let theirs = (0..self.runnable.len()).filter(|&at| self.runnable[at].owner() == owner);
        let at = self.choose((owner, Purpose::NextThread), &Vec::from_iter(theirs));
        self.runnable.remove(at)
    }

    /// Draws nothing where there is no choice, so that a server which runs alone disturbs no other.
    fn choose<T: Copy>(&mut self, generator: (Owner, Purpose), among: &[T]) -> T {
        match among {
            &[only] => only,
            _ => among[self.dice.of(generator).random_range(..among.len())],
        }
    }
}
