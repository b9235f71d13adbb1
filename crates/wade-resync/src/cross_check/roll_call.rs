//! Finding out which witnesses are there at all, since a dead one can take minutes to fail a hearing.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use ruma::{OwnedServerName, ServerName};
use tokio::sync::{Notify, watch};
use wade_tasks::spawn;

use crate::peer_client::PeerClient;

/// An open room awaits no witness that is silent for this long (ruling 24, checking has an end).
pub const TIME_TO_ANSWER: Duration = Duration::from_secs(10);

/// The witnesses that have been called, and whether each is known to be absent. Clones share that.
#[derive(Clone, Default)]
pub(super) struct RollCall(watch::Sender<BTreeMap<OwnedServerName, bool>>);

impl RollCall {
    /// Makes a cheap request of `witness` in the background, unless that has been done. Its end is `news`.
    pub(super) fn call(&self, witness: PeerClient, news: Arc<Notify>) {
        if self.0.borrow().contains_key(&witness.server) {
            return;
        }
        self.record(&witness.server, false);
        let roll_call = self.clone();
        spawn(async move {
            roll_call.record(&witness.server, !witness.is_up(TIME_TO_ANSWER).await);
            news.notify_one();
        });
    }

    fn record(&self, witness: &ServerName, is_absent: bool) {
        self.0.send_modify(|all| _ = all.insert(witness.to_owned(), is_absent));
    }

    pub(super) fn absent(&self) -> BTreeSet<OwnedServerName> {
        let all = self.0.borrow();
        all.iter().filter(|(_, is_absent)| **is_absent).map(|(it, _)| it.clone()).collect()
    }
}
