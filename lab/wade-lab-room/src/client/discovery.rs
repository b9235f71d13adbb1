//! What it costs a caller to find a server that it has never called.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use ruma::OwnedServerName;
use serde::{Deserialize, Serialize};
use tokio::{sync::OnceCell, time::sleep};

use super::pool::Pair;

/// Before its first call to one of `servers`, each caller waits for DNS and asks that server's website.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Discovery {
    pub servers: BTreeSet<OwnedServerName>,
    /// How long DNS takes.
    pub look_up: Duration,
}

#[derive(Default)]
pub(super) struct Discovered {
    pub(super) needed: Discovery,
    done: Mutex<HashMap<Pair, Arc<OnceCell<()>>>>,
}

impl Discovered {
    pub(super) async fn ensure<E>(
        &self,
        pair: &Pair,
        ask_website: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        if !self.needed.servers.contains(&pair.1) {
            return Ok(());
        }
        let done = self.done.lock().entry(pair.clone()).or_default().clone();
        let discover = || async {
            sleep(self.needed.look_up).await;
            ask_website.await
        };
        done.get_or_try_init(discover).await.copied()
    }
}
