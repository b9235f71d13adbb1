//! A thread for the few tasks for which a whole room is waiting.
//!
//! A join and its first message take some forty steps on each of a few servers, just when those are short of a
//! core. On the async threads each step waits for all that became ready before it. The kernel instead runs a
//! thread that has slept ahead of those that are busy (journal/a-first-messages-hops.md).
//!
//! The thread only runs tasks. Their sockets, timers and workers stay with the runtime that has started them.

use std::{
    cell::Cell,
    io,
    pin::Pin,
    task::{Context, Poll},
};

use parking_lot::RwLock;
use tokio::{
    runtime::{self, Handle, Runtime},
    task::JoinHandle,
};

use crate::spawn::Boxed;

static THREAD: RwLock<Option<Runtime>> = RwLock::new(None);

thread_local! {
    static IS_PROMPT: Cell<bool> = const { Cell::new(false) };
}

/// The thread and its tasks last until the result is dropped, which must be before their runtime shuts down.
/// Without it prompt tasks run like any other, as a paused clock needs.
pub fn start_prompt_thread() -> io::Result<impl Drop> {
    struct Running;
    impl Drop for Running {
        fn drop(&mut self) {
            // A task that is dropped may start another, which takes the lock.
            let thread = THREAD.write().take();
            drop(thread);
        }
    }
    let mut builder = runtime::Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("prompt").on_thread_start(|| IS_PROMPT.set(true));
    *THREAD.write() = Some(builder.build()?);
    Ok(Running)
}

/// Whether the present task is on that thread.
pub fn is_prompt() -> bool {
    IS_PROMPT.get()
}

pub(crate) fn start_task<T: Send + 'static>(is_prompt: bool, work: Boxed<T>) -> JoinHandle<T> {
    match is_prompt.then(|| THREAD.read().as_ref().map(|it| it.handle().clone())).flatten() {
        Some(thread) => thread.spawn(Visitor { home: Handle::current(), work: Some(work) }),
        None => tokio::spawn(work),
    }
}

/// Work that sees its `home` as the present runtime, also while it is dropped.
struct Visitor<T> {
    home: Handle,
    work: Option<Boxed<T>>,
}

impl<T> Future for Visitor<T> {
    type Output = T;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let Self { home, work } = self.get_mut();
        let _entered = home.enter();
        work.as_mut().expect("it is there until it is dropped").as_mut().poll(context)
    }
}

impl<T> Drop for Visitor<T> {
    fn drop(&mut self) {
        let _entered = self.home.enter();
        self.work = None;
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use tokio::time;

    use super::*;
    use crate::{Priority, joined, promptly, spawn, spawn_worker};

    #[test]
    fn a_prompt_task_and_its_pieces_run_while_the_async_threads_are_taken_and_its_workers_stay_on_those()
     {
        let home = runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let (_thread, (tell, told)) = (start_prompt_thread().unwrap(), mpsc::channel());
        let place = || async { (is_prompt(), Priority::current()) };
        let places = home.block_on(async {
            let work = promptly(async move {
                tell.send(joined(spawn(place())).await).unwrap();
                time::sleep(Duration::from_millis(1)).await;
                joined(spawn_worker("worker", place())).await
            });
            // This takes the only async thread.
            (told.recv_timeout(Duration::from_mins(1)), work.await)
        });
        assert_eq!(places, (Ok((true, Priority::Join)), (false, Priority::Common)));
    }
}
