//! Work that goes on when its caller hangs up.

use std::{
    panic::AssertUnwindSafe,
    pin::Pin,
    task::{Context, Poll, ready},
    thread,
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, CatchUnwind},
};
use tokio::runtime::Handle;
use wade_tasks::spawn;

/// It runs in its caller's task, and gets one of its own only if it is dropped unfinished. A task for
/// each request would wake another thread twice (journal/what-a-pushed-event-costs.md).
pub(crate) struct Unstoppable<T: Send + 'static>(
    Option<CatchUnwind<AssertUnwindSafe<BoxFuture<'static, T>>>>,
);

impl<T: Send> Unstoppable<T> {
    pub(crate) fn new(work: BoxFuture<'static, T>) -> Self {
        Self(Some(AssertUnwindSafe(work).catch_unwind()))
    }
}

impl<T: Send> Future for Unstoppable<T> {
    /// It fails if the work has panicked.
    type Output = thread::Result<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let outcome = ready!(self.0.as_mut().expect("it has not ended").poll_unpin(context));
        self.0 = None;
        Poll::Ready(outcome)
    }
}

impl<T: Send> Drop for Unstoppable<T> {
    fn drop(&mut self) {
        // Without a runtime the server has stopped.
        if let Some(rest) = self.0.take().filter(|_| Handle::try_current().is_ok()) {
            spawn(rest);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn work_that_is_dropped_halfway_is_finished() {
        let ((go_on, may_go_on), (done, is_done)) = (oneshot::channel(), oneshot::channel());
        let work = Unstoppable::new(Box::pin(async { done.send(may_go_on.await) }));
        assert!(work.now_or_never().is_none());
        go_on.send(7).unwrap();
        assert_eq!(is_done.await, Ok(Ok(7)));
    }

    #[tokio::test]
    async fn a_panic_does_not_reach_the_caller() {
        assert!(Unstoppable::<()>::new(Box::pin(async { panic!("on purpose") })).await.is_err());
    }
}
