//! Settling disputes by as much of the room's history as they need, however long that is (journal/disputed-states.md).
//!
//! We walk back past the events that are in dispute, and on until the witnesses all tell the same state. From
//! there, or else from the room's creation, the disputed states follow by the rules alone.

use std::{collections::BTreeSet, time::Duration};

use http::StatusCode;
use ruma::{OwnedEventId, OwnedServerName};
use tokio::time;
use wade_graph::{EventIndex, FullState, Graph};
use wade_keys::Witnesses;
use wade_rooms::{Dispute, DisputedPast, Replay, Replayed, Room, Status, View, WalkBack};

use super::{
    by_history,
    case::BACKOFF,
    comparison::{FIRST_BYTE, TIMEOUT},
};
use crate::{
    failure::{Failure, Result},
    peer_client::{EVENTS_IN_A_PAGE, PROMPT_PAGE, PeerClient, PeerClients},
};

/// Where the witnesses differ, the walk goes on until it is this many times as long.
const GROWTH: usize = 4;

pub(super) async fn settle_disputes(room: Room, peer_clients: PeerClients) {
    let (mut status, mut pause) = (room.watch(), Duration::ZERO);
    let is_due = |it: &Status| it.is_steady && !it.state.is_partial() && !it.disputes.is_empty();
    while status.wait_for(is_due).await.is_ok() {
        // An honest witness may agree by then.
        pause = BACKOFF.after(pause);
        time::sleep(pause).await;
        let mut has_fetched = false;
        if let Err(failure) = settle(&room, &peer_clients, &mut has_fetched).await {
            tracing::info!(room = %room.id(), "a dispute of its state is not yet settled: {failure}");
        }
        if has_fetched || room.status().disputes.is_empty() {
            pause = Duration::ZERO;
        }
    }
}

/// The history that it `has_fetched` stays, so the next attempt gets further.
async fn settle(room: &Room, peer_clients: &PeerClients, has_fetched: &mut bool) -> Result<()> {
    let (us, disputes) = (room.status().us, room.status().disputes);
    let heard = disputes.iter().filter(|&(.., dispute)| dispute != Dispute::Unheard);
    let disputers = BTreeSet::from_iter(heard.map(|(_, witness, _)| witness.clone()));
    if disputers.is_empty() {
        return Ok(());
    }
    let mut witnesses = Vec::from_iter(disputers.iter().cloned());
    let others = Witnesses::of(room).await?;
    witnesses.extend(others.all().filter(|it| **it != us && !disputers.contains(*it)).cloned());
    let mut holders = witnesses.clone();
    let senders = room.read(View::recent_senders).await?;
    holders.extend(senders.into_iter().filter(|it| *it != us && !witnesses.contains(it)));
    by_history::derive_supplied_states(peer_clients, room, holders.iter()).await?;

    let (mut events, mut depth) = (Vec::new(), u64::MAX);
    for (event, _, dispute) in room.status().disputes.iter() {
        if let Dispute::Since(since) = dispute {
            events.push(event);
            depth = depth.min(since);
        }
    }
    if events.is_empty() {
        return Ok(());
    }
    tracing::warn!(room = %room.id(), ?disputers, "witnesses dispute its state, which is flagged until the history decides");
    let clients = |servers: Vec<_>| servers.into_iter().map(|it| peer_clients.source(room, it));
    let (witnesses, mut holders) =
        (Vec::from_iter(clients(witnesses)), Vec::from_iter(clients(holders)));
    let (mut past, mut at_least) = (room.read(move |view| view.past_of(&events)).await?, 0);
    while !room.status().disputes.is_empty() {
        let walk =
            move |view: &View| view.walk_back(&mut past, depth, at_least).map(|it| (it, past));
        let step;
        (step, past) = room.read(walk).await?;
        match step {
            WalkBack::Unfinished => continue,
            WalkBack::Lacks(parents) if fetch(&mut holders, &parents).await? => {
                *has_fetched = true;
                continue;
            }
            WalkBack::Lacks(_) => break,
            WalkBack::FarEnough => {}
        }
        let epoch = room.status().state_epoch;
        let Some(Agreement { bases, parties }) = agreement(&past, &witnesses, &disputers).await?
        else {
            at_least = past.passed().max(EVENTS_IN_A_PAGE) * GROWTH;
            continue;
        };
        match room.replay(Replay::new(&past, bases, epoch), parties).await? {
            Replayed::NeedsDepth(needed) => depth = needed,
            Replayed::Undecided => break,
            Replayed::Settled(corrected) => {
                tracing::warn!(room = %room.id(), corrected, events = past.passed(), "the room's history has settled a dispute");
                break;
            }
        }
    }
    Ok(())
}

/// Has the room store `events` and a page of their ancestors. The server that has them is asked first next time.
async fn fetch(holders: &mut [PeerClient], events: &[OwnedEventId]) -> Result<bool> {
    for _ in 0..holders.len() {
        if let Err(ours @ Failure::Room(_)) =
            holders[0].fetch_history(events.to_vec(), PROMPT_PAGE).await
        {
            return Err(ours);
        }
        let events = events.to_vec();
        let has_all = move |view: &View| {
            events.iter().try_fold(true, |all, id| view.find(id).map(|it| all && it.is_some()))
        };
        if holders[0].room.read(has_all).await? {
            return Ok(true);
        }
        holders.rotate_left(1);
    }
    Ok(false)
}

/// The states before the events at the edge of a walk, and the witnesses that have told them all.
struct Agreement {
    bases: Vec<(EventIndex, FullState)>,
    parties: BTreeSet<OwnedServerName>,
}

/// `None` if two `witnesses` differ there. The `disputers` must be among those that agree, and no one server is enough.
async fn agreement(
    past: &DisputedPast,
    witnesses: &[PeerClient],
    disputers: &BTreeSet<OwnedServerName>,
) -> Result<Option<Agreement>> {
    let mut parties = BTreeSet::from_iter(witnesses.iter().map(|it| it.server.clone()));
    let mut bases = Vec::new();
    for index in past.edge() {
        let mut agreed = None;
        for witness in witnesses {
            if !parties.contains(&witness.server) {
                continue;
            }
            let is_needed = disputers.contains(&witness.server);
            match time::timeout(TIMEOUT, tell(witness, index, agreed)).await {
                Ok(Ok(Some(state))) => agreed = Some(state),
                Ok(Ok(None)) => return Ok(None),
                Ok(Err(ours @ Failure::Room(_))) => return Err(ours),
                // To go further back for a mere failure could cost the room's whole history.
                Ok(Err(failure))
                    if is_needed && failure.denial() != Some(StatusCode::NOT_FOUND) =>
                {
                    return Err(failure);
                }
                _ if is_needed => return Ok(None),
                _ => _ = parties.remove(&witness.server),
            }
        }
        let Some(state) = agreed.filter(|_| parties.len() > 1) else { return Ok(None) };
        bases.push((index, state));
    }
    Ok(Some(Agreement { bases, parties }))
}

/// The state that `witness` tells before `index`, if we can use all of it and it is the one `agreed` so far.
async fn tell(
    witness: &PeerClient,
    index: EventIndex,
    agreed: Option<FullState>,
) -> Result<Option<FullState>> {
    let event = witness.room.read(move |view| view.event(index)).await?;
    let ids = witness.state_ids(event.id(), FIRST_BYTE).await?;
    let state = match agreed {
        None => witness.before_our_join().assemble(event.id(), &ids, FIRST_BYTE).await?.ok(),
        agreed => agreed,
    };
    let Some(state) = state else { return Ok(None) };
    Ok(witness.room.read(move |view| view.is_same(state, &ids)).await?.then_some(state))
}
