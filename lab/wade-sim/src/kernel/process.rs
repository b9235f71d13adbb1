//! One run of one server, from its start to its death.

use std::{
    cell::Cell,
    sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use super::{hash_of, now, scheduler};

thread_local! {
    static CURRENT: Cell<Option<&'static Process>> = const { Cell::new(None) };
}

#[derive(Debug, Default)]
pub(crate) struct Process {
    pub name: String,
    skew_ms: AtomicI64,
    paused_until_ms: AtomicU64,
    is_dead: AtomicBool,
}

impl Process {
    /// It is never freed, since its threads look at the clock to the last.
    pub(crate) fn new(name: &str) -> &'static Self {
        Box::leak(Box::new(Self { name: name.to_owned(), ..Self::default() }))
    }

    pub(crate) fn current() -> Option<&'static Self> {
        CURRENT.get()
    }

    /// Makes the calling thread one of ours.
    pub(crate) fn adopt(&'static self) {
        CURRENT.set(Some(self));
        scheduler::belong_to(hash_of(&self.name));
    }

    /// How far its wall clock is ahead.
    pub(super) fn skew_ms(&self) -> i64 {
        self.skew_ms.load(Relaxed)
    }

    pub(crate) fn set_skew_ms(&self, skew: i64) {
        self.skew_ms.store(skew, Relaxed);
    }

    pub(super) fn paused_until(&self) -> Duration {
        Duration::from_millis(self.paused_until_ms.load(Relaxed))
    }

    /// Each thread stops when it next looks at the clock.
    pub(crate) fn pause(&self, length: Duration) {
        self.paused_until_ms.store((now() + length).as_millis() as u64, Relaxed);
    }

    /// From this instant, whatever its threads still do reaches neither disk nor network.
    pub(crate) fn kill(&self) {
        self.is_dead.store(true, Relaxed);
        self.pause(Duration::ZERO);
    }

    pub(crate) fn is_dead(&self) -> bool {
        self.is_dead.load(Relaxed)
    }
}
