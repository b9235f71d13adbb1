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
use wade_rooms::{CROWD, Error, Result, Room, Status, View, is_dummy};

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

/// Enough merges for all the heads that a room takes in at once.
const MOST_IN_A_ROW: usize = 64;

/// Longer than any server waits to merge a fork.
const OVERLOOKED_AFTER: Duration = Duration::from_mins(6);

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

/// Brings up the branches that no other server has merged, once the room has been silent for long
/// enough that any would have.
pub(super) async fn find_overlooked_heads(room: Room) {
    let news = |status: &Status| (status.log_end, status.tips.clone());
    loop {
        let has_tips = |status: &Status| status.tips.iter().next().is_some();
        let seen = news(&room.until(|status| status.is_comparable() && has_tips(status)).await);
        time::sleep(OVERLOOKED_AFTER).await;
        if news(&room.status()) != seen {
            continue;
        }
        let add = async {
            for head in room.read(View::overlooked_heads).await? {
                room.add_uncounted_head(head, room.status().us).await?;
            }
            Ok::<_, Error>(())
        };
        match add.await {
            Ok(()) => drop(room.until(|status| news(status) != seen).await),
            Err(error) => {
                tracing::warn!(room = %room.id(), "its tips were not looked into: {error}")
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
    let wait = wait(role(room, &fork).await?, servers, rand::random());
    // A plain peer expects no event that it cannot account for so soon.
    let wait = if peers.plain.is_empty() { wait } else { wait + RIPENING };
    if lasts(wait - AUTHORS_WAIT).await
        && may_merge(&room.status())
        // Otherwise the merge is probably among the events that we have yet to get to.
        && room.lag().lasts_until().is_none()
        && room.read(|view| view.fork()).await?.is_some()
    {
        let uncited = HashSet::<_>::from_iter(heads(&room.status()));
        let event = room.merge_heads().await?;
        tracing::info!(room = %room.id(), %event, "merged a lasting fork");
        // If anybody else has cited one of them, the rest is left to that server.
        if fork.iter().all(|head| uncited.contains(&head.index)) {
            merge_crowd(room).await?;
        }
        return Ok(Outcome::Merged);
    }
    Ok(Outcome::Gone)
}

/// Events may be waiting for the heads to become fewer, and until then the order of arrival decides
/// which of them count. So there is no rest. Each of these merges costs a member nine events or more.
async fn merge_crowd(room: &Room) -> Result<()> {
    for _ in 0..MOST_IN_A_ROW {
        let status = room.until(|status| status.is_steady).await;
        if status.heads.len() < CROWD || !may_merge(&status) {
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
