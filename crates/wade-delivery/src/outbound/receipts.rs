//! Sending again the receipts that a peer has missed.
//!
//! They go in transactions of their own and outside the peer's [link](super::link), so that they hold
//! up no room key, and their failures earn the peer no rest that a message would have to share.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use ruma::{OwnedServerName, ServerName};
use tokio::{task::JoinSet, time::sleep};
use wade_edus::EduQueue;
use wade_store::{Store, StreamPosition};
use wade_tasks::Backoff;

use super::sender::{Retried, Sender};

/// A receipt counts as missed if it is still owed after this long.
const FIRST_TRY: Duration = Duration::from_secs(2);
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(10));

pub(super) async fn send_missed(sender: Arc<Sender>, store: Store, edus: EduQueue) {
    let (mut served, mut tasks) = (BTreeSet::<OwnedServerName>::new(), JoinSet::new());
    let mut until = store.position();
    loop {
        let owed = store.read(move |store| store.servers_owed_receipts(until)).await;
        let Ok(peers) =
            owed.inspect_err(|error| tracing::warn!(%error, "cannot look for missed receipts"))
        else {
            sleep(FIRST_TRY).await;
            continue;
        };
        for peer in peers.into_iter().filter(|peer| served.insert(peer.clone())) {
            let (sender, store) = (sender.clone(), store.clone());
            tasks.spawn(async move {
                until_all_are_taken(&sender, &store, &peer, until).await;
                peer
            });
        }
        tokio::select! {
            biased;
            Some(Ok(peer)) = tasks.join_next() => {
                served.remove(&peer);
            }
            () = edus.next_receipt() => {}
        }
        until = store.position();
        sleep(FIRST_TRY).await;
        while let Some(Ok(peer)) = tasks.try_join_next() {
            served.remove(&peer);
        }
    }
}

async fn until_all_are_taken(
    sender: &Sender,
    store: &Store,
    peer: &ServerName,
    mut until: StreamPosition,
) {
    let mut pause = Duration::ZERO;
    loop {
        match sender.send_owed_receipts(peer, until).await {
            Ok(Retried::NoneLeft) => return,
            Ok(Retried::SomeTaken) => {
                pause = Duration::ZERO;
                continue;
            }
            Ok(Retried::NoneTaken) => {}
            Err(error) => tracing::warn!(%peer, %error, "cannot send missed receipts"),
        }
        (pause, until) = (BACKOFF.after(pause), store.position());
        sleep(pause).await;
    }
}
