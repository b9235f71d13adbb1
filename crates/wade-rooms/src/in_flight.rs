//! The client transactions that are on their way to a room's writer.
//!
//! While a send has its transaction to itself, the store's answer to whether that has been seen before
//! stays true. So it can be asked outside the writer, where the round trips of many sends overlap.

use std::{collections::HashSet, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::Notify;
use wade_store::rooms::ClientTransaction;

#[derive(Default)]
pub(crate) struct InFlight {
    claimed: Mutex<HashSet<ClientTransaction>>,
    released: Notify,
}

/// It must last until the send has been committed, even if its caller has gone away.
pub(crate) struct Claim {
    all: Arc<InFlight>,
    pub(crate) transaction: ClientTransaction,
}

impl InFlight {
    /// Waits for any earlier send with the same transaction.
    pub(crate) async fn claim(self: &Arc<Self>, transaction: ClientTransaction) -> Claim {
        loop {
            let released = self.released.notified();
            if self.claimed.lock().insert(transaction.clone()) {
                return Claim { all: self.clone(), transaction };
            }
            released.await;
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.all.claimed.lock().remove(&self.transaction);
        self.all.released.notify_waiters();
    }
}
