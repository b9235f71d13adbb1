//! Merging a fork that lasts.
//!
//! Servers with the same events can still count different heads, because each leaves out what is
//! shallower than its own join. The next message would settle that, but the room may be silent. So
//! when the heads' states go on differing, one server sends a dummy event that cites them all.
//! Every server with full state is ready to, and they wait different times so that few do.

use std::{
    collections::HashSet,
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::time;
use wade_graph::{Event, EventIndex};
use wade_rooms::{Error, Result, Room, Status, is_dummy};

use super::{Shared, driver::peers_of, machine::RIPENING};

/// Long enough for the room's own traffic to merge the fork, and for a repair round to end.
const AUTHORS_WAIT: Duration = Duration::from_secs(5);
const MODERATORS_WAIT: Duration = Duration::from_secs(15);
const OTHERS_WAIT_AT_LEAST: Duration = Duration::from_secs(30);
const OTHERS_WAIT_AT_MOST: Duration = Duration::from_mins(5);
/// A fork has two authors at least. They draw from this much more, so that one is usually first.
const SPREAD: Duration = Duration::from_secs(3);

/// A member can show each server a fork of its own, which only that server will merge. So each
/// merge doubles the rest before our next, up to this, and the rest starts over after twice as long.
const LONGEST_REST: Duration = Duration::from_mins(5);

/// In a crowd of heads, the waits are spread over this much for each factor of e in the number of servers.
const SPREAD_IN_A_CROWD: Duration = Duration::from_secs(1);

/// The fewest heads of a crowd that a merge cites.
const CITED_BY_A_MERGE: usize = 10;
/// Enough merges for all the heads that a room takes in at once.
const MOST_IN_A_ROW: usize = 64;

/// What a server has to do with a fork.
#[derive(Clone, Copy)]
enum Role {
    /// It made one of the heads, other than a dummy event.
    Author,
    Moderator,
    Other,
}

pub(super) async fn merge_lasting_forks(room: Room, shared: Arc<Shared>) {
    let mut rest = Rest::default();
    loop {
        let status = room.until(may_merge).await;
        match merge_if_it_lasts(&room, &shared).await {
            Ok(Outcome::Merged) => time::sleep(rest.after_merge(Instant::now())).await,
            Ok(Outcome::Gone) => {}
            // Either there is no fork or none of our users may send, until something changes.
            Ok(Outcome::NoFork) | Err(Error::Unauthorized(_)) => {
                room.until(|now| now.state != status.state || heads(now).ne(heads(&status))).await;
            }
            Err(error) => {
                tracing::warn!(room = %room.id(), "a fork was not merged: {error}");
                time::sleep(AUTHORS_WAIT).await;
            }
        }
    }
}

enum Outcome {
    NoFork,
    /// Somebody else has merged it, or it has changed.
    Gone,
    Merged,
}

#[derive(Default)]
struct Rest {
    last: Option<(Instant, Duration)>,
}

impl Rest {
    fn after_merge(&mut self, now: Instant) -> Duration {
        let recent = self.last.filter(|&(at, _)| now - at < 2 * LONGEST_REST);
        let rest =
            recent.map_or(Duration::ZERO, |(_, rest)| (2 * rest).clamp(AUTHORS_WAIT, LONGEST_REST));
        self.last = Some((now, rest));
        rest
    }
}

async fn merge_if_it_lasts(room: &Room, shared: &Shared) -> Result<Outcome> {
    let Some(fork) = room.read(|view| view.fork()).await? else { return Ok(Outcome::NoFork) };
    let lasts = async |time| {
        let is_uncited = |head: EventIndex| fork.iter().any(|event| event.index == head);
        let merged =
            room.until(|status| heads(status).count() < 2 || !heads(status).any(is_uncited));
        time::timeout(time, merged).await.is_err()
    };
    // In a busy room no fork lasts this long, which spares us the rest.
    if !lasts(AUTHORS_WAIT).await {
        return Ok(Outcome::Gone);
    }
    let peers = peers_of(room, shared).await?;
    let servers = 1 + peers.wade.len() + peers.plain.len();
    // In a busy room, all but the branch that lasts have been cited by now.
    let uncited = HashSet::<_>::from_iter(heads(&room.status()));
    let lasting = Vec::from_iter(fork.iter().filter(|it| uncited.contains(&it.index)).cloned());
    let wait = wait(role(room, &lasting).await?, servers, rand::random());
    // A plain peer expects no event that it cannot account for so soon.
    let wait = if peers.plain.is_empty() { wait } else { wait + RIPENING };
    if lasts(wait - AUTHORS_WAIT).await
        && may_merge(&room.status())
        // Otherwise the merge is probably among the events that we have yet to get to.
        && room.lag().lasts_until().is_none()
        && room.read(|view| view.fork()).await?.is_some()
    {
        let event = room.merge_heads().await?;
        tracing::info!(room = %room.id(), %event, "merged a lasting fork");
        return Ok(Outcome::Merged);
    }
    Ok(Outcome::Gone)
}

/// Events may be waiting for the heads to become fewer, and until then the order of arrival decides
/// which of them count. So a crowd waits only for the lot that keeps every server from merging it.
pub(super) async fn merge_crowds(room: Room) {
    loop {
        let status = room.until(|status| status.is_crowded() && status.is_comparable()).await;
        if let Err(error) = merge_crowd(&room, &status).await {
            tracing::debug!(room = %room.id(), "a crowd of heads was not merged: {error}");
            room.until(|now| now.log_end != status.log_end).await;
            time::sleep(AUTHORS_WAIT).await;
        }
    }
}

async fn merge_crowd(room: &Room, crowded: &Status) -> Result<()> {
    let role = role(room, &[]).await?;
    let wait = wait_in_a_crowd(role, crowded.destinations.servers().count(), rand::random());
    time::sleep(wait).await;
    // Whoever has cited many of them meanwhile is left to go on.
    let uncited = HashSet::<_>::from_iter(room.until(|status| status.is_steady).await.heads);
    if crowded.heads.iter().filter(|head| !uncited.contains(head)).count() >= CITED_BY_A_MERGE
        || room.lag().lasts_until().is_some()
    {
        time::sleep(AUTHORS_WAIT).await;
        return Ok(());
    }
    // There is no rest, since each of these merges costs a member nine events or more.
    for _ in 0..MOST_IN_A_ROW {
        let status = room.until(|status| status.is_steady).await;
        if !status.is_crowded() || !may_merge(&status) {
            break;
        }
        room.merge_heads().await?;
    }
    Ok(())
}

fn may_merge(status: &Status) -> bool {
    status.is_comparable() && status.is_steady && heads(status).count() > 1
}

fn heads(status: &Status) -> impl Iterator<Item = EventIndex> {
    status.heads.iter().chain(&status.uncounted_heads).copied()
}

async fn role(room: &Room, fork: &[Arc<Event>]) -> Result<Role> {
    let us = room.status().us;
    Ok(if fork.iter().any(|head| head.sender().server_name() == us && !is_dummy(head)) {
        Role::Author
    } else if room.read(|view| view.has_local_moderator()).await? {
        Role::Moderator
    } else {
        Role::Other
    })
}

/// How long one of `servers` waits, having drawn `lot` from 0 to 1.
///
/// The others' waits are spread exponentially, as in multicast feedback suppression: nearly all are
/// long, so the first server's merge has reached the rest before the second server's turn.
fn wait(role: Role, servers: usize, lot: f64) -> Duration {
    match role {
        Role::Author => AUTHORS_WAIT + SPREAD.mul_f64(lot),
        Role::Moderator => MODERATORS_WAIT + SPREAD.mul_f64(lot),
        Role::Other => {
            let servers = servers as f64;
            let share = (lot * servers).ln_1p() / servers.ln_1p();
            OTHERS_WAIT_AT_LEAST + (OTHERS_WAIT_AT_MOST - OTHERS_WAIT_AT_LEAST).mul_f64(share)
        }
    }
}

/// The same in a crowd of heads, for one that has so many `peers`. In the first second a busy room's
/// own traffic cites them.
fn wait_in_a_crowd(role: Role, peers: usize, lot: f64) -> Duration {
    match role {
        Role::Author | Role::Moderator => SPREAD_IN_A_CROWD.mul_f64(1.0 + lot),
        Role::Other => SPREAD_IN_A_CROWD.mul_f64(2.0 + (lot * peers as f64).ln_1p()),
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn a_member_that_keeps_forking_gets_few_merges_out_of_a_server() {
        let (mut rest, start, mut merges) = (Rest::default(), Instant::now(), 0);
        let mut now = start;
        while now < start + Duration::from_hours(1) {
            now += AUTHORS_WAIT + rest.after_merge(now);
            merges += 1;
        }
        assert!(merges < 20, "{merges}");
        assert_eq!(rest.after_merge(now + 2 * LONGEST_REST), Duration::ZERO);
    }

    #[test]
    fn among_thousands_of_servers_about_one_merges_a_fork_that_its_authors_have_left() {
        const SERVERS: usize = 2400;
        const FORKS: usize = 200;
        let (mut rng, spreading) = (StdRng::seed_from_u64(1), Duration::from_secs(1));
        let merges = (0..FORKS).map(|_| {
            let waits =
                Vec::from_iter((0..SERVERS).map(|_| wait(Role::Other, SERVERS, rng.random())));
            let first = *waits.iter().min().unwrap();
            assert!(waits.iter().all(|wait| *wait <= OTHERS_WAIT_AT_MOST));
            waits.iter().filter(|wait| **wait < first + spreading).count()
        });
        let merges: usize = merges.sum();
        assert!(merges <= FORKS * 12 / 10, "{merges} merges for {FORKS} forks");
    }
}
