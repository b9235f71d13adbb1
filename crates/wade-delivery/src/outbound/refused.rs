//! Trying again, now and then, the events and EDUs that a peer has failed on.
//!
//! They were acknowledged, so they stay on disk until the peer takes them. The fault may have been
//! one that passes, so the first retry comes soon.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use ruma::{OwnedServerName, ServerName};
use tokio::{sync::mpsc, task::JoinSet, time};
use wade_tasks::Backoff;

use super::sender::{Retried, Sender};

const BACKOFF: Backoff = Backoff::new(Duration::from_secs(10), Duration::from_hours(1));

/// `refusing` names a peer whenever something has been put aside for it.
pub(super) async fn retry(
    sender: Arc<Sender>,
    mut refusing: mpsc::UnboundedReceiver<OwnedServerName>,
) {
    // For each peer that has a task, whether more has been put aside since that began.
    let (mut has_more, mut tasks) = (BTreeMap::new(), JoinSet::new());
    loop {
        let peer = tokio::select! {
            Some(peer) = refusing.recv() => peer,
            Some(Ok(peer)) = tasks.join_next() => match has_more.remove(&peer) {
                Some(true) => peer,
                _ => continue,
            },
            else => return,
        };
        match has_more.entry(peer.clone()) {
            Entry::Occupied(mut entry) => *entry.get_mut() = true,
            Entry::Vacant(entry) => {
                entry.insert(false);
                let sender = sender.clone();
                tasks.spawn(async move {
                    until_all_is_taken(&sender, &peer).await;
                    peer
                });
            }
        }
    }
}

async fn until_all_is_taken(sender: &Sender, peer: &ServerName) {
    let mut pause = BACKOFF.first;
    loop {
        time::sleep(pause).await;
        pause = match sender.retry_refused(peer).await {
            Ok(Retried::NoneLeft) => return,
            Ok(Retried::SomeTaken) => Duration::ZERO,
            Ok(Retried::NoneTaken) => BACKOFF.after(pause),
            Err(error) => {
                tracing::error!(%peer, %error, "cannot retry what a peer has refused");
                BACKOFF.after(pause)
            }
        };
    }
}
