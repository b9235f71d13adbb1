//! Ending the flag that a member's keyless change of state has raised, here or at the server that told us our state
//! (ruling 39).

use std::{collections::BTreeMap, time::Duration};

use rand::seq::SliceRandom;
use ruma::OwnedServerName;
use tokio::time::{self, Instant};
use wade_graph::Trust;
use wade_rooms::{Arrival, Room, Status, UnappliedChange};
use wade_tasks::Backoff;

use super::comparison::Hearing;
use crate::{
    failure::{Failure, Result},
    peer_client::{PeerClients, Sighting},
};

const PAUSES: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(30));
/// The keys of so many servers are tried in one round. The room's own searches go on beside that.
const AUTHORS_IN_A_ROUND: usize = 8;
/// A server that has told us a state and is out of reach for this long will not correct it.
const SILENCE: Duration = Duration::from_mins(10);

pub(super) async fn follow(room: Room, peer_clients: PeerClients) {
    let is_due = |it: &Status| {
        it.is_comparable() && !(it.keyless_changes.is_empty() && it.doubtful_tellers.is_empty())
    };
    loop {
        room.until(is_due).await;
        let (mut pause, mut heard) = (PAUSES.first, BTreeMap::new());
        while is_due(&room.status()) {
            time::sleep(pause).await;
            pause = PAUSES.after(pause);
            if let Err(failure) = prove_changes(&room, &peer_clients).await {
                tracing::debug!(room = %room.id(), "keyless changes were not sought: {failure}");
            }
            for teller in room.status().doubtful_tellers.keys() {
                let heard = heard.entry(teller.clone()).or_insert_with(Instant::now);
                let has_ended = has_corrected_us(&room, &peer_clients, teller).await;
                *heard = if has_ended.is_ok() { Instant::now() } else { *heard };
                if has_ended.unwrap_or(heard.elapsed() > SILENCE) {
                    room.note_keyless_at(teller.clone(), None).await.ok();
                }
            }
        }
    }
}

/// Gives the room those of its keyless changes whose keys can now be had, and has it forget the forgeries.
async fn prove_changes(room: &Room, peer_clients: &PeerClients) -> Result<()> {
    let (changes, mut unfounded) = (room.status().keyless_changes, Vec::new());
    let mut by_author = BTreeMap::<_, Vec<_>>::new();
    changes.iter().for_each(|it| by_author.entry(&it.author).or_default().push(it));
    let mut authors = Vec::from_iter(by_author);
    authors.shuffle(&mut rand::rng());
    authors.sort_by_key(|(author, _)| !peer_clients.keys.sought_in_vain_for(author).is_zero());
    for (_, changes) in authors.into_iter().take(AUTHORS_IN_A_ROUND) {
        for UnappliedChange { hash, giver, is_own, .. } in changes {
            let source = peer_clients.source(room, giver.clone());
            match source.sighting(&hash.event_id()).await {
                Sighting::Proven(copy) => {
                    room.receive(vec![*copy], giver.clone(), Arrival::Pushed).await?;
                }
                Sighting::BadSignature(..) => unfounded.push(*hash),
                Sighting::Unproven(copy)
                    if !is_own && source.is_disowned(copy.claimed()).await == Some(true) =>
                {
                    unfounded.push(*hash);
                }
                _ => break,
            }
        }
    }
    Ok(room.review_keyless_changes(unfounded).await?)
}

/// Once `teller` lacks no key from before our join, it is heard again on every state that we were told.
async fn has_corrected_us(
    room: &Room,
    peer_clients: &PeerClients,
    teller: &OwnedServerName,
) -> Result<bool> {
    let status = room.status();
    let answer = peer_clients.source(room, teller.clone()).heads(&status.us).await?;
    if answer.keyless_from.is_some_and(|depth| depth < status.join_boundary.depth) {
        return Ok(false);
    }
    let findings =
        Hearing::new(peer_clients, room, teller.clone(), Trust::Vouched).about_all().await;
    // What it cannot prove is a dispute, which has a flag of its own.
    match findings.is_complete || findings.is_unresolved {
        true => Ok(true),
        false => Err(Failure::bad_answer(teller, "it has not told its states")),
    }
}
