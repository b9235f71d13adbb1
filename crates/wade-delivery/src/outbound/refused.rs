//! Trying again, now and then, the events and EDUs that a peer has failed on.
//!
//! They were acknowledged, so they stay on disk until the peer takes them. The fault may have been
//! one that passes, so the first retry comes soon.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use futures_util::FutureExt;
use ruma::{OwnedServerName, ServerName};
use tokio::{
    sync::{Notify, mpsc},
    task::JoinSet,
    time,
};
use wade_tasks::Backoff;

use super::sender::{Retried, Sender};

const BACKOFF: Backoff = Backoff::new(Duration::from_secs(10), Duration::from_hours(1));

/// `refusing` names a peer whenever something has been put aside for it.
pub(super) async fn retry(
    sender: Arc<Sender>,
    mut refusing: mpsc::UnboundedReceiver<OwnedServerName>,
) {
    // For each peer that has a task, the signal that more has been put aside since its last try.
    let (mut signals, mut tasks) = (BTreeMap::<_, Arc<Notify>>::new(), JoinSet::new());
    loop {
        let peer = tokio::select! {
            Some(peer) = refusing.recv() => peer,
            Some(Ok(peer)) = tasks.join_next() => match signals.remove(&peer) {
                Some(more) if more.notified().now_or_never().is_some() => peer,
                _ => continue,
            },
            else => return,
        };
        match signals.entry(peer.clone()) {
            Entry::Occupied(entry) => entry.get().notify_one(),
            Entry::Vacant(entry) => {
                let (sender, more) = (sender.clone(), entry.insert(Arc::default()).clone());
                tasks.spawn(async move {
                    until_all_is_taken(&peer, &more, || sender.retry_refused(&peer)).await;
                    peer
                });
            }
        }
    }
}

async fn until_all_is_taken<F>(peer: &ServerName, more: &Notify, mut retry: impl FnMut() -> F)
where
    F: Future<Output = wade_rooms::Result<Retried>>,
{
    let mut pause = BACKOFF.first;
    loop {
        // What is new does not inherit the long pause that something else has earned.
        if time::timeout(pause, more.notified()).await.is_ok() {
            pause = pause.min(BACKOFF.first);
            time::sleep(pause).await;
        }
        pause = match retry().await {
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use ruma::server_name;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn what_is_put_aside_is_retried_soon_beside_something_that_always_fails() {
        let (more, tries) = (Notify::new(), Cell::new(0));
        let retrying = until_all_is_taken(server_name!("peer"), &more, || async {
            tries.set(tries.get() + 1);
            Ok(Retried::NoneTaken)
        });
        let story = async {
            for _ in 0..3 {
                time::sleep(Duration::from_hours(24)).await;
                let before = tries.get();
                more.notify_one();
                time::sleep(2 * BACKOFF.first).await;
                assert!(tries.get() > before);
            }
        };
        tokio::select! {
            () = retrying => unreachable!(),
            () = story => {}
        }
    }
}
