//! Keeping tasks that run side by side in the order in which they were started.

use tokio::sync::oneshot;

#[derive(Default)]
pub(super) struct Order {
    latest: Option<oneshot::Receiver<()>>,
}

/// Dropping it lets the next come.
pub(super) struct Place {
    earlier: Option<oneshot::Receiver<()>>,
    _ends: oneshot::Sender<()>,
}

impl Order {
    /// A place behind all that were taken before.
    pub(super) fn take_place(&mut self) -> Place {
        let (_ends, latest) = oneshot::channel();
        Place { earlier: self.latest.replace(latest), _ends }
    }
}

impl Place {
    pub(super) async fn comes(&mut self) {
        if let Some(earlier) = self.earlier.take() {
            earlier.await.ok();
        }
    }
}
