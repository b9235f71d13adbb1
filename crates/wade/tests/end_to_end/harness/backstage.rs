//! A thread for the peers that a test plays, so that they answer while the test itself is busy.
//!
//! Gates are not on it. A test often changes several of a gate's rules between two awaits, and
//! relies on no request coming between them.

use std::{
    cell::RefCell,
    future,
    sync::{Arc, Weak},
};

use tokio::runtime::{Builder, Runtime};

thread_local! {
    static OF_THIS_TEST: RefCell<Weak<Backstage>> = const { RefCell::new(Weak::new()) };
}

struct Backstage(Option<Runtime>);

/// Runs `future` there. The tasks that it starts go on until the test ends.
pub(super) async fn run<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> T {
    let backstage = OF_THIS_TEST.with_borrow(Weak::upgrade).unwrap_or_else(open);
    backstage.0.as_ref().unwrap().spawn(future).await.unwrap()
}

fn open() -> Arc<Backstage> {
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let backstage = Arc::new(Backstage(Some(runtime)));
    OF_THIS_TEST.set(Arc::downgrade(&backstage));
    let kept = backstage.clone();
    tokio::spawn(async move {
        let _until_the_test_ends = kept;
        future::pending::<()>().await;
    });
    backstage
}

impl Drop for Backstage {
    fn drop(&mut self) {
        // An ordinary drop would wait, which is not allowed inside the test's own runtime.
        self.0.take().unwrap().shutdown_background();
    }
}
