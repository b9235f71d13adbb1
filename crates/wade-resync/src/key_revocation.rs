//! Checking again the events that a second-hand key verified, once that key is contradicted.
//!
//! The owner's word alone withdraws nothing, or it could unsay its past by publishing a new key
//! under the old ID. Each event in doubt is put to the room's witnesses (ruling 9).

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use futures_util::future;
use ruma::ServerName;
use tokio::time;
use wade_graph::{Event, EventIndex, Pdu, Unverified};
use wade_keys::{Dispute, Witnesses, verify::Verifier};
use wade_rooms::{Authenticity, Result, Room, Rooms, View};
use wade_tasks::Backoff;

use crate::peer_client::{PeerClients, Sighting};

const ASK_OWNERS_EVERY: Duration = Duration::from_hours(1);
/// Between two passes. Their number is bounded, so the pause need not be.
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::MAX);
/// The pauses double, so witnesses that stay silent are waited for during about three days.
const MAX_PASSES: u32 = 17;

#[derive(PartialEq, Eq)]
enum Pass {
    Conclusive,
    /// A witness was silent, or the room may be about to hold more events of that server.
    Inconclusive,
}

/// One pass runs at a time, so that however many keys are contradicted they take one task.
pub async fn supervise(rooms: Rooms, peer_clients: PeerClients) {
    let (keys, mut audits) = (&peer_clients.keys, HashMap::<Dispute, (Instant, u32)>::new());
    let mut owners_due = Instant::now() + ASK_OWNERS_EVERY;
    loop {
        let resume = |dispute| {
            let audit = audits.get(&dispute).copied().unwrap_or((Instant::now(), 0));
            (dispute, audit)
        };
        audits = keys.disputes().into_iter().map(resume).collect();
        let next = audits.iter_mut().min_by_key(|(_, (due, _))| *due);
        let wake = next.as_ref().map_or(owners_due, |(_, (due, _))| owners_due.min(*due));
        tokio::select! {
            () = keys.contradicted() => continue,
            () = time::sleep_until(wake.into()) => {}
        }
        let Some((dispute, (due, passes))) = next.filter(|_| Instant::now() < owners_due) else {
            keys.ask_absent_owners().await;
            owners_due = Instant::now() + ASK_OWNERS_EVERY;
            continue;
        };
        let pass = match rooms.get(&dispute.room) {
            Some(room) => audit(&peer_clients, &room, &dispute.server).await,
            None => Ok(Pass::Inconclusive),
        };
        let pass = pass.inspect_err(|error| tracing::warn!(?dispute, "the audit failed: {error}"));
        (*due, *passes) = (Instant::now() + BACKOFF.nth(*passes), *passes + 1);
        // The first pass misses what had been verified and not yet stored.
        if *passes > 1 && pass.is_ok_and(|pass| pass == Pass::Conclusive) || *passes == MAX_PASSES {
            keys.close(dispute);
        }
    }
}

async fn audit(peer_clients: &PeerClients, room: &Room, signer: &ServerName) -> Result<Pass> {
    let (verifier, server) = (peer_clients.verifier.clone(), signer.to_owned());
    let some_wait = move |view: &View| -> Result<_> {
        Ok(view.pending_events()?.iter().any(|pdu| is_in_doubt(&verifier, view, pdu, &server)))
    };
    let may_grow = room.status().state.is_partial() || room.read(some_wait).await?;
    let mut pass = if may_grow { Pass::Inconclusive } else { Pass::Conclusive };

    let mut from = Some(EventIndex(0));
    while let Some(start) = from {
        let (verifier, server) = (peer_clients.verifier.clone(), signer.to_owned());
        let page = move |view: &View| -> Result<_> {
            let mut events = view.signed_by(&server, start)?;
            let next = events.last().map(|last| EventIndex(last.index.0 + 1));
            events.retain(|event| is_in_doubt(&verifier, view, event, &server));
            Ok((events, next))
        };
        let doubtful;
        (doubtful, from) = room.read(page).await?;
        for event in doubtful {
            if inquire(peer_clients, room, signer, &event).await? == Pass::Inconclusive {
                pass = Pass::Inconclusive;
            }
        }
    }
    Ok(pass)
}

fn is_in_doubt(verifier: &Verifier, view: &View, pdu: &Pdu, signer: &ServerName) -> bool {
    Unverified::of_stored(view.version(), pdu).is_ok_and(|event| {
        event.required_signatures().iter().any(|by| by.server() == signer)
            && !verifier.still_verifies(pdu.room_id(), &event)
    })
}

async fn inquire(
    peer_clients: &PeerClients,
    room: &Room,
    signer: &ServerName,
    event: &Event,
) -> Result<Pass> {
    let witnesses = Witnesses::of(room).await?;
    let ask = async |server: &ServerName| {
        peer_clients.source(room, server.to_owned()).sighting(event.id()).await
    };
    let us = room.status().us;
    let others = witnesses.all().filter(|w| *w != signer && **w != us).map(|witness| ask(witness));
    let (own, others) = future::join(ask(signer), future::join_all(others)).await;
    let is_complete =
        !others.iter().any(|sighting| matches!(sighting, Sighting::Silent | Sighting::Useless));
    let finding = weigh(own, others);
    if matches!(finding, Authenticity::Forged) {
        tracing::warn!(room = %room.id(), event = %event.id(), "it was signed with a false key");
    }
    let is_settled = is_complete || matches!(finding, Authenticity::Proven(_));
    room.authenticate(event.index, finding).await?;
    Ok(if is_settled { Pass::Conclusive } else { Pass::Inconclusive })
}

/// One witness that lacks the event is enough to reject it. The signer's own denial is not.
fn weigh(signer: Sighting, witnesses: Vec<Sighting>) -> Authenticity {
    let is_denied = witnesses.iter().any(|sighting| matches!(sighting, Sighting::Denied));
    let proof = witnesses.into_iter().chain([signer]).find_map(|sighting| match sighting {
        Sighting::Proven(copy) => Some(copy),
        _ => None,
    });
    match proof {
        Some(copy) => Authenticity::Proven(copy),
        None if is_denied => Authenticity::Forged,
        None => Authenticity::Upheld,
    }
}
