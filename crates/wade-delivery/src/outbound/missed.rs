//! Sending again the receipts and the presence that a peer has missed.
//!
//! They go in transactions of their own and outside the peer's [link](super::link), so that they hold
//! up no room key, and their failures earn the peer no rest that a message would have to share.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use ruma::{MilliSecondsSinceUnixEpoch, OwnedRoomId, OwnedServerName, RoomId, ServerName};
use tokio::{task::JoinSet, time::sleep};
use wade_edus::{Bundle, MAX_EDUS};
use wade_graph::Membership;
use wade_rooms::{Result, Room};
use wade_store::{Batch, Store, StreamPosition};
use wade_tasks::Backoff;

use super::sender::{Retried, Sender};
use crate::transaction::Transaction;

/// What is still owed after this long counts as missed.
const FIRST_TRY: Duration = Duration::from_secs(2);
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(10));
/// A peer that has been away for longer is not told any more.
const LIFETIME: Duration = Duration::from_hours(7 * 24);

pub(super) async fn send(sender: Arc<Sender>) {
    let Sender { store, edus, .. } = &*sender;
    let (mut served, mut tasks) = (BTreeSet::<OwnedServerName>::new(), JoinSet::new());
    let mut until = store.position();
    loop {
        let list = move |store: &Store| -> Result<_> {
            Ok([store.servers_owed_receipts(until)?, store.servers_owed_presence(until)?].concat())
        };
        let owed = store.read(list).await;
        let Ok(peers) = owed
            .inspect_err(|error| tracing::warn!(%error, "cannot look for what peers have missed"))
        else {
            sleep(FIRST_TRY).await;
            continue;
        };
        for peer in peers.into_iter().filter(|peer| served.insert(peer.clone())) {
            let sender = sender.clone();
            tasks.spawn(async move {
                until_all_are_taken(&sender, &peer, until).await;
                peer
            });
        }
        tokio::select! {
            biased;
            Some(Ok(peer)) = tasks.join_next() => {
                served.remove(&peer);
            }
            () = edus.next_owed() => {}
        }
        until = store.position();
        sleep(FIRST_TRY).await;
        while let Some(Ok(peer)) = tasks.try_join_next() {
            served.remove(&peer);
        }
    }
}

async fn until_all_are_taken(sender: &Sender, peer: &ServerName, mut until: StreamPosition) {
    let mut pause = Duration::ZERO;
    loop {
        let mut closed = HashMap::new();
        let receipts = send_receipts(sender, peer, until, &mut closed).await;
        match [receipts, send_presence(sender, peer, until).await] {
            [Ok(Retried::NoneLeft), Ok(Retried::NoneLeft)] if closed.is_empty() => return,
            [Ok(Retried::SomeTaken), _] | [_, Ok(Retried::SomeTaken)] => {
                pause = Duration::ZERO;
                continue;
            }
            [Err(error), _] | [_, Err(error)] => {
                tracing::warn!(%peer, %error, "cannot send what a peer has missed")
            }
            _ => {}
        }
        (pause, until) = (BACKOFF.after(pause), sender.store.position());
        let openings = closed.values().map(|room| room.until(|it| !it.withholds_edus_from(peer)));
        let mut openings = FuturesUnordered::from_iter(openings);
        tokio::select! {
            biased;
            Some(_) = openings.next() => pause = Duration::ZERO,
            () = sleep(pause) => {}
        }
    }
}

/// Sends a transaction of the receipts that `peer` has been owed since `until` or before. Those of a room whose
/// gate keeps it out stay owed, and that room is added to the `closed`.
async fn send_receipts(
    sender: &Sender,
    peer: &ServerName,
    until: StreamPosition,
    closed: &mut HashMap<OwnedRoomId, Room>,
) -> Result<Retried> {
    let mut most = MAX_EDUS;
    let owed = loop {
        let name = peer.to_owned();
        let mut owed =
            sender.store.read(move |it| it.owed_receipts(&name, until, most as u32)).await?;
        let are_all = owed.len() < most;
        owed.retain(|(_, receipt)| {
            let room = sender.rooms.get(&receipt.room_id).filter(|_| is_recent(receipt.time));
            let room = room.filter(|it| it.watch().borrow().withholds_edus_from(peer));
            room.map(|it| closed.insert(receipt.room_id.clone(), it)).is_none()
        });
        if are_all || !owed.is_empty() {
            break owed;
        }
        most *= 2;
    };
    let (due, void): (Vec<_>, Vec<_>) = owed
        .into_iter()
        .take(MAX_EDUS)
        .partition(|(_, it)| is_recent(it.time) && is_in(sender, peer, &it.room_id));
    settle(sender, peer, Bundle::of_owed_receipts(&due), Bundle::of_owed_receipts(&void)).await
}

/// The same for presence. It is sent as it is now, and not as it was when the peer missed it.
async fn send_presence(
    sender: &Sender,
    peer: &ServerName,
    until: StreamPosition,
) -> Result<Retried> {
    let name = peer.to_owned();
    let read = move |store: &Store| -> Result<_> {
        let mut owed = Vec::new();
        for (change, user) in store.owed_presence(&name, until, MAX_EDUS as u32)? {
            owed.extend(store.seen_user(&user)?.map(|seen| (change, seen, user)));
        }
        Ok(owed)
    };
    let (mut due, mut void) = (Vec::new(), Vec::new());
    for (change, seen, user) in sender.store.read(read).await? {
        let rooms = sender.store.read(move |store| store.memberships(&user)).await?;
        let mut joined = rooms.iter().filter(|it| it.membership == Membership::Join);
        let is_due = is_recent(seen.exchanged) && joined.any(|it| is_in(sender, peer, &it.room_id));
        if is_due { &mut due } else { &mut void }.push((change, seen));
    }
    let (to_send, to_drop) = (Bundle::of_owed_presence(&due), Bundle::of_owed_presence(&void));
    let retried = settle(sender, peer, to_send, to_drop).await?;

    // A change that was made meanwhile may have overtaken this transaction.
    let name = peer.to_owned();
    let changed = move |store: &Store| -> Result<_> {
        let mut changed = Vec::new();
        for (_, sent) in due {
            let now = store.seen_user(&sent.user_id)?;
            let now = now.filter(|it| (&it.state, &it.status) != (&sent.state, &sent.status));
            changed.extend(now.map(|seen| (seen, [name.clone()].into())));
        }
        Ok(changed)
    };
    let changed = sender.store.read(changed).await?;
    if !changed.is_empty() {
        sender.edus.commit_presence(Batch::default(), changed).await?;
    }
    Ok(retried)
}

/// Sends what is `due`, and drops what is `void`.
async fn settle(sender: &Sender, peer: &ServerName, due: Bundle, void: Bundle) -> Result<Retried> {
    sender.edus.remove(peer, &void).await?;
    if due.edus().len() == 0 {
        return Ok(if void.edus().len() == 0 { Retried::NoneLeft } else { Retried::SomeTaken });
    } else if Transaction::of_edus(&sender.origin, &due)
        .send(&sender.transport, peer)
        .await
        .is_err()
    {
        return Ok(Retried::NoneTaken);
    }
    sender.edus.remove(peer, &due).await?;
    Ok(Retried::SomeTaken)
}

fn is_recent(time: u64) -> bool {
    let age = u64::from(MilliSecondsSinceUnixEpoch::now().get()).saturating_sub(time);
    Duration::from_millis(age) < LIFETIME
}

fn is_in(sender: &Sender, peer: &ServerName, room: &RoomId) -> bool {
    let status = sender.rooms.get(room).map(|room| room.status());
    status.is_some_and(|it| it.destinations.contains(peer) && it.acl.allows(peer))
}
