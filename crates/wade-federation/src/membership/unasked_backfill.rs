//! Backfill that no user asked for.
//!
//! A boundary event is an event that *claims* to be older than our join. If a clock is wrong, it
//! and its ancestors may be newer, and so owed to us. Only the graph can tell, so its branch is
//! followed until it meets the join's (journal/the-join-boundary.md).

use std::time::Duration;

use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId, api::Direction};
use tokio::time;
use wade_graph::Graph;
use wade_resync::failure::{Failure, RemoteError};
use wade_rooms::{Display, LogIndex, Room, Status, View};
use wade_tasks::{Backoff, spawn, spawn_worker};

use super::{Remote, backfill::Backfill, backfill::has_a_short_history};

/// A plain peer expects no such request sooner (ruling 10), and by then most boundary events are
/// in.
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(30), Duration::from_mins(10));

/// How long a user who begins to scroll waits for it.
const PATIENCE: Duration = Duration::from_secs(1);

/// By this time after a join, repair has compared heads several times.
const NEW_FOR: Duration = Duration::from_mins(10);

/// Whether we have lately joined, and all our heads are our own events.
fn is_new_and_quiet(view: &View) -> wade_rooms::Result<bool> {
    let Status { us, heads, log_end, .. } = view.status();
    for &head in heads.iter() {
        if view.event(head)?.sender().server_name() != us {
            return Ok(false);
        }
    }
    let stay = LogIndex::start_of(log_end.participation())..*log_end;
    let join = view.log(stay, Direction::Forward, Display::Hidden, 1)?.pop();
    let now = MilliSecondsSinceUnixEpoch::now().0;
    let age = join.map(|join| now.saturating_sub(join.event.origin_server_ts().0));
    Ok(age.is_some_and(|age| Duration::from_millis(age.into()) < NEW_FOR))
}

impl Remote {
    /// Has a first scroll include the branches that only the resident's heads lead to. As soon as anybody
    /// else speaks, we hear of those anyway, and an offer that says where history ends has named them.
    pub async fn learn_of_old_heads(&self, room: &Room) {
        let Status { us, via, log_end, join_boundary, .. } = room.status();
        if join_boundary.has_an_end() {
            return;
        }
        let stay = (room.id().to_owned(), log_end.participation());
        let Some(resident) = via.first().filter(|_| !self.asked_for_heads.includes(&stay)) else {
            return;
        };
        let work = async {
            if room.read(is_new_and_quiet).await? {
                self.asked_for_heads.insert(stay);
                // The first page is on its way meanwhile. A head that is found will still get its place.
                if !has_a_short_history(room) {
                    let (remote, room) = (self.clone(), room.clone());
                    spawn(async move { remote.backfill(&room, log_end.participation()).await });
                }
                let source = self.peer_clients.source(room, resident.clone());
                let heads = source.heads(&us).await?.heads;
                let unfetched = room.read(move |view| {
                    let keep = |id: OwnedEventId| Ok(view.may_be_unfetched(&id)?.then_some(id));
                    heads
                        .into_iter()
                        .map(keep)
                        .filter_map(Result::transpose)
                        .collect::<wade_rooms::Result<Vec<_>>>()
                });
                let heads = unfetched.await?;
                if !heads.is_empty() {
                    let (mut copies, boundary) =
                        (source.fetch(heads.clone()).await?, room.status().join_boundary);
                    copies.retain(|head| boundary.is_after(head));
                    source.hold(copies).await?;
                    room.add_old_heads(heads).await?;
                }
            }
            Ok::<_, Failure>(())
        };
        if let Ok(Err(failure)) = time::timeout(PATIENCE / 2, work).await {
            tracing::debug!(room = %room.id(), "no heads for a first scroll: {failure}");
        }
    }

    /// Fetches now what would be fetched unasked, for a user who begins to scroll. Events that we
    /// already show may turn out to belong further back, which is too late once a page has had them.
    pub async fn backfill_what_is_owed(&self, room: &Room) {
        let Status { to_backfill, state, log_end, .. } = room.status();
        // In a busy room a newcomer is always owed some, and its first page waits for what belongs in it anyway.
        let is_newcomer = state.is_partial() && log_end.participation() == 1;
        if to_backfill.is_empty() || is_newcomer || self.unfillable.includes(&room.id().to_owned())
        {
            return;
        }
        let work = async { while self.walk_on(room).await.unwrap_or(false) {} };
        _ = time::timeout(PATIENCE, work).await;
        if !room.status().to_backfill.is_empty() {
            self.unfillable.insert(room.id().to_owned());
        }
    }

    pub(crate) async fn backfill_unasked(self) {
        loop {
            for room in self.rooms.awaiting_backfill().await {
                spawn_worker("backfill", self.clone().backfill_while_due(room));
            }
        }
    }

    async fn backfill_while_due(self, room: Room) {
        let mut pause = BACKOFF.first;
        let has_passed = || room.until(|status| !status.is_due_for_backfill());
        while time::timeout(pause, has_passed()).await.is_err() {
            pause = match self.walk_on(&room).await {
                Ok(true) => Duration::ZERO,
                Ok(false) | Err(_) => BACKOFF.after(pause),
            };
        }
    }

    /// Says whether a frontier has moved.
    async fn walk_on(&self, room: &Room) -> Result<bool, RemoteError> {
        for participation in room.status().to_backfill {
            let read = move |view: &View| view.gap(participation).map(|it| Some(it?.frontier));
            let before = room.read(read).await?;
            // Lost branches that only take turns in the frontier are no progress.
            let has_grown = self.backfill(room, participation).await? == Backfill::Grown;
            if has_grown && room.read(read).await? != before {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
