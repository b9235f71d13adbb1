//! Finding out, after a start, whether our disk is older than what we once had.
//!
//! Only peers can tell. So the first request for a room waits until a few of them have named their
//! heads, and we hold those (journal/lost-disks.md).

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use ruma::OwnedEventId;
use tokio::{sync::Semaphore, time};
use wade_resync::failure::Failure;
use wade_rooms::{Error, Result, Room};

use super::{Shared, driver::peers_of, machine::Peers, round::Round};

/// Our last events may have reached some peers and not others, and some peers are dead.
const ASKED: usize = 6;
const ENOUGH: usize = 3;

/// A first sync wants all of a user's rooms at once.
const ROOMS_AT_ONCE: usize = 64;

/// Any member could name heads that it never serves, so the wait for them must end.
const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
const DISK_RETRY: Duration = Duration::from_secs(1);

/// Holds back each of `rooms`. Peers have `timeout` to name their heads.
pub(super) fn start(rooms: Vec<Room>, shared: &Arc<Shared>, timeout: Duration) {
    let turns = Arc::new(Semaphore::new(ROOMS_AT_ONCE));
    for room in rooms {
        let (doubt, shared, turns) = (room.block_sends(), shared.clone(), turns.clone());
        tokio::spawn(async move {
            doubt.matters().await;
            if let Err(error) = catch_up(&room, &shared, &turns, timeout).await {
                tracing::warn!(room = %room.id(), "it could not catch up: {error}");
            }
        });
    }
}

async fn catch_up(
    room: &Room,
    shared: &Arc<Shared>,
    turns: &Semaphore,
    timeout: Duration,
) -> Result<()> {
    let turn = turns.acquire().await;
    let (began, Peers { wade, plain }) = (time::Instant::now(), peers_of(room, shared).await?);
    let mut peers = [wade, plain].concat();
    // Those that we joined through are known to have been alive.
    let via = room.status().via;
    peers.sort_by_key(|peer| !via.contains(peer));
    if peers.is_empty() {
        return Ok(());
    }
    let rounds = peers.into_iter().take(ASKED).map(|peer| Round {
        room: room.clone(),
        peer,
        shared: shared.clone(),
    });
    let answers = ask(rounds, timeout).await;
    drop(turn);

    let fetch = catch_up_with(&answers, timeout);
    let is_level = time::timeout(FETCH_TIMEOUT.max(timeout), fetch).await == Ok(true);
    let (room, answers, took) = (room.id(), answers.len(), began.elapsed());
    if is_level {
        tracing::info!(%room, answers, ?took, "caught up");
    } else {
        tracing::warn!(%room, answers, ?took, "no peer confirmed our heads; going on as we are");
    }
    Ok(())
}

/// Says whether we have the heads of some peer.
async fn catch_up_with(answers: &[(Round, Vec<OwnedEventId>)], timeout: Duration) -> bool {
    let mut is_level = false;
    for (round, heads) in answers {
        is_level |= loop {
            match round.catch_up_with(heads, timeout).await {
                Ok(level) => break level,
                // A disk that is full may be old too, and we would sign as soon as it had room.
                Err(Failure::Room(Error::Store(_))) => time::sleep(DISK_RETRY).await,
                Err(failure) => {
                    tracing::debug!(room = %round.room.id(), "catching up: {failure}");
                    break false;
                }
            }
        };
    }
    is_level
}

async fn ask(
    rounds: impl Iterator<Item = Round>,
    timeout: Duration,
) -> Vec<(Round, Vec<OwnedEventId>)> {
    let ask = |round: Round| async {
        let heads = round.heads().await.ok()?;
        Some((round, heads))
    };
    let answers = FuturesUnordered::from_iter(rounds.map(ask)).filter_map(std::future::ready);
    answers.take(ENOUGH).take_until(time::sleep(timeout)).collect().await
}
