//! A thread that takes only work of one [priority](crate::Priority).
//!
//! It is there when all other threads are taken. When it is busy itself, the work goes to whichever is free
//! first, so it never waits longer than common work would.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::{Condvar, Mutex};
use tokio::runtime::Handle;

use crate::work::{Work, run_whatever_happens};

#[derive(Default)]
pub(crate) struct Reserve {
    state: Mutex<State>,
    has_changed: Condvar,
}

#[derive(Default)]
struct State {
    waiting: VecDeque<Work>,
    is_idle: bool,
    is_to_end: bool,
}

impl Reserve {
    /// It holds one of the `runtime`'s threads until its [end](Self::end).
    pub(crate) fn start(runtime: &Handle) -> Arc<Self> {
        let reserve = Arc::new(Self::default());
        let copy = reserve.clone();
        runtime.spawn_blocking(move || {
            std::iter::from_fn(|| copy.wait_for_work()).for_each(run_whatever_happens)
        });
        reserve
    }

    pub(crate) fn end(&self) {
        self.state.lock().is_to_end = true;
        self.has_changed.notify_one();
    }

    /// If the thread is busy, gives what another must run in order to stand in for it.
    pub(crate) fn take(self: &Arc<Self>, work: Work) -> Option<Work> {
        let mut state = self.state.lock();
        state.waiting.push_back(work);
        if std::mem::take(&mut state.is_idle) {
            drop(state);
            self.has_changed.notify_one();
            return None;
        }
        let reserve = self.clone();
        Some(Box::new(move || {
            let next = reserve.state.lock().waiting.pop_front();
            next.into_iter().for_each(|work| work());
        }))
    }

    fn wait_for_work(&self) -> Option<Work> {
        let mut state = self.state.lock();
        loop {
            let next = state.waiting.pop_front();
            state.is_idle = next.is_none() && !state.is_to_end;
            if !state.is_idle {
                return next;
            }
            self.has_changed.wait(&mut state);
        }
    }
}
