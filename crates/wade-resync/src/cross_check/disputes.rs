//! Following each witness that disputes a told state, until it agrees or falls silent (ruling 31).
//!
//! An honest witness's own state can be wrong for a while, so it is asked again. Meanwhile the history is
//! [replayed](by_replay).

use std::{collections::BTreeSet, time::Duration};

use futures_util::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use http::StatusCode;
use ruma::OwnedServerName;
use tokio::{
    sync::Semaphore,
    time::{self, Instant},
};
use wade_graph::{EventIndex, Graph, Trust};
use wade_rooms::{Dispute, Room, Status, View};
use wade_tasks::spawn_worker;

use super::{
    by_present, by_replay,
    case::BACKOFF,
    comparison::{FIRST_BYTE, Hearing, TIMEOUT, has_small_state},
    driver::AWAIT_WITNESSES,
    machine::LISTS_AT_ONCE,
};
use crate::{
    failure::{Failure, Result},
    peer_client::{PeerClient, PeerClients},
};

/// A witness is called at least this often. Between its lists, a cheap request shows that it is there.
const CALL_EVERY: Duration = Duration::from_secs(30);

pub(super) fn spawn(room: Room, peer_clients: PeerClients) {
    spawn_worker("replay", by_replay::settle_disputes(room.clone(), peer_clients.clone()));
    spawn_worker("disputes", follow_all(room, peer_clients));
}

/// Side by side, so that one which dawdles holds up no other. Only whole lists take turns.
async fn follow_all(room: Room, peer_clients: PeerClients) {
    let lists = &Semaphore::new(LISTS_AT_ONCE);
    let (mut followed, mut following) = (BTreeSet::new(), FuturesUnordered::new());
    let mut status = room.watch();
    loop {
        let next = |status: &Status| {
            let mut witnesses = status.disputes.iter().map(|(_, witness, _)| witness);
            witnesses.find(|it| !status.state.is_partial() && !followed.contains(*it)).cloned()
        };
        let another = async { Some(next(&*status.wait_for(|it| next(it).is_some()).await.ok()?)) };
        tokio::select! {
            witness = another => {
                let Some(witness) = witness.flatten() else { return };
                followed.insert(witness.clone());
                following.push(follow(peer_clients.source(&room, witness), &peer_clients, lists));
            }
            Some(witness) = following.next() => drop(followed.take(&witness)),
        }
    }
}

/// Returns its name once the `witness` has no dispute left.
async fn follow(witness: PeerClient, clients: &PeerClients, lists: &Semaphore) -> OwnedServerName {
    let (room, server) = (&witness.room, &witness.server);
    let (mut last_answer, mut list_due) = (Instant::now(), Instant::now());
    let mut pause = Duration::ZERO;
    loop {
        pause = BACKOFF.after(pause);
        time::sleep(pause.min(CALL_EVERY)).await;
        let status = room.status();
        let own = status.disputes.iter().filter(|(_, by, _)| *by == server);
        let mut own = Vec::from_iter(own.map(|(event, _, dispute)| (event, dispute)));
        if own.is_empty() || status.state.is_partial() {
            return witness.server;
        }
        // So the room's moderators can end a liar's dispute.
        let name = server.clone();
        if room.read(move |view| view.is_witness(&name)).await.is_ok_and(|is_one| !is_one) {
            room.let_disputes_lapse(server.clone()).await.ok();
            continue;
        }
        // Synapse never changes the state that it has for an event, and its lists are long.
        let is_costly =
            !witness.has_digests() && !room.read(has_small_state).await.unwrap_or(false);
        let asks_again = !is_costly && list_due <= Instant::now();
        own.retain(|&(_, dispute)| asks_again || dispute == Dispute::Unheard);
        own.sort_by_key(|&(_, dispute)| dispute != Dispute::Unheard);
        let turn =
            OptionFuture::from((is_costly && !own.is_empty()).then(|| lists.acquire())).await;
        // The cross-check may have heard it meanwhile.
        own.retain(|&(event, _)| room.watch().borrow().disputes.get(event, server).is_some());
        let has_answered = match own.is_empty() {
            true => witness.is_up(CALL_EVERY).await,
            false => {
                let hearing = async {
                    if is_costly && own.len() > 1 {
                        hear_on_a_descendant(&witness, clients, &mut own).await?;
                    }
                    hear(&witness, own).await
                };
                matches!(time::timeout(TIMEOUT, hearing).await, Ok(Ok(())))
            }
        };
        drop(turn);
        if has_answered {
            last_answer = Instant::now();
            list_due = if asks_again { last_answer + pause } else { list_due };
        } else if last_answer.elapsed() >= AWAIT_WITNESSES {
            tracing::warn!(room = %room.id(), witness = %server, "its dispute of the state lapses, since it is silent");
            // After a failure the dispute is still listed, and so this is tried again.
            room.let_disputes_lapse(server.clone()).await.ok();
        }
    }
}

/// Hears a plain witness on many corrected states as on new ones, by one list that stands for most. Leaves the other `disputes`.
async fn hear_on_a_descendant(
    witness: &PeerClient,
    clients: &PeerClients,
    disputes: &mut Vec<(EventIndex, Dispute)>,
) -> Result<()> {
    let (room, server) = (&witness.room, &witness.server);
    let events = Vec::from_iter(disputes.iter().map(|&(event, _)| event));
    let states = async || {
        let events = events.clone();
        let read = move |view: &View| -> wade_rooms::Result<Vec<_>> {
            events.into_iter().map(|event| Ok(view.meta(event)?.supplied_state)).collect()
        };
        room.read(read).await
    };
    let before = states().await?;
    let hearing = Hearing::new(clients, room, server.clone(), Trust::Vouched);
    let findings = hearing.about(&events, None).await;
    for ((&event, before), after) in events.iter().zip(before).zip(states().await?) {
        let is_unheard = room.status().disputes.get(event, server) == Some(Dispute::Unheard);
        if is_unheard && before == after && findings.answered.contains(&event) {
            room.note_dispute(event, server.clone(), None, Vec::new()).await?;
        }
    }
    if !findings.is_complete {
        return Err(Failure::bad_answer(server, "it has not told its states"));
    }
    disputes
        .retain(|&(event, _)| room.status().disputes.get(event, server) == Some(Dispute::Unheard));
    Ok(())
}

/// It stops at the first state that is still disputed, since each answer may be a whole list.
async fn hear(witness: &PeerClient, disputes: Vec<(EventIndex, Dispute)>) -> Result<()> {
    let (room, server) = (&witness.room, &witness.server);
    for (index, dispute) in disputes {
        if !hear_on(witness, index, dispute).await? {
            room.note_dispute(index, server.clone(), None, Vec::new()).await?;
        } else if room.status().disputes.get(index, server).is_some() {
            break;
        }
    }
    Ok(())
}

/// Says whether the `witness` has anything to say of the state before `index`.
async fn hear_on(witness: &PeerClient, index: EventIndex, dispute: Dispute) -> Result<bool> {
    let room = &witness.room;
    let (event, meta) = room
        .read(move |view| Ok::<_, wade_rooms::Error>((view.event(index)?, view.meta(index)?)))
        .await?;
    if meta.supplied_state.is_none() || !witness.may_tell_state(event.id()).await? {
        return Ok(false);
    }
    match witness.state_ids(event.id(), FIRST_BYTE).await {
        // One that joined after us can dispute that state only by its present one.
        Err(failure) if failure.denial() == Some(StatusCode::NOT_FOUND) => Ok(dispute
            != Dispute::Unheard
            && by_present::hear(witness, &[index], Trust::Stranger).await?),
        answer => witness.compare_state(&event, answer?, FIRST_BYTE).await.map(|_| true),
    }
}
