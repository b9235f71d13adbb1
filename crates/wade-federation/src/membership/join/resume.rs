//! Joins that a crash or a lost answer cut short.
//!
//! Once a resident has taken our join the room counts the user in, whether or not we lived to save
//! that. So a join is noted before it is sent, and one that is still noted at a start is made again.
//! So is one that was sent and then failed for a passing reason, though its user has been told so.

use std::time::Duration;

use ruma::{RoomId, UserId};
use tokio::time;
use wade_resync::failure::{Failure, Result};
use wade_rooms::Error;
use wade_store::{Batch, Store, StreamPosition, joins::BegunJoin};
use wade_tasks::{Backoff, spawn_worker};

use crate::membership::Remote;

/// With these pauses the attempts span about an hour.
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_hours(1));
const ATTEMPTS: u32 = 13;

impl Remote {
    pub(crate) async fn resume_joins(&self) -> wade_store::Result<()> {
        for (join, began) in self.store.read(Store::begun_joins).await? {
            self.finish_later(join, began);
        }
        Ok(())
    }

    pub(super) fn finish_later(&self, join: BegunJoin, began: StreamPosition) {
        let remote = self.clone();
        spawn_worker("unfinished join", async move {
            if let Err(failure) = remote.resume(&join, began).await {
                let BegunJoin { room, user, .. } = join;
                tracing::warn!(%room, %user, "a join could not be finished: {failure}");
            }
        });
    }

    pub(super) async fn resume(&self, join: &BegunJoin, began: StreamPosition) -> Result<()> {
        let mut pauses = (1..ATTEMPTS).map(|n| BACKOFF.nth(n - 1));
        loop {
            let turn = self.joins.turns.take(&join.room).await;
            let (user, room) = (join.user.clone(), join.room.clone());
            let record = self.store.read(move |store| store.membership(&user, &room)).await?;
            // A state that merely lacks the user is nobody's word that they are to stay out.
            let is_overtaken =
                record.is_some_and(|it| it.position > began && it.event_id.is_some());
            let outcome = if is_overtaken { Ok(()) } else { self.shake_hands(join, || ()).await };
            match pauses.next().filter(|_| outcome.as_ref().is_err_and(may_pass)) {
                Some(pause) => {
                    drop(turn);
                    time::sleep(pause).await;
                }
                None => return self.end_join(&join.room, &join.user).await.and(outcome),
            }
        }
    }

    pub(super) async fn begin_join(&self, join: &BegunJoin) -> Result<StreamPosition> {
        let mut batch = Batch::default();
        batch.begin_join(join.clone());
        Ok(self.store.commit(batch).await?)
    }

    pub(super) async fn end_join(&self, room: &RoomId, user: &UserId) -> Result<()> {
        let mut batch = Batch::default();
        batch.end_join(room, user);
        Ok(self.store.commit(batch).await.map(drop)?)
    }
}

/// For a join that was sent. A resident whose answer was no good would only give it again.
pub(super) fn may_have_been_taken(failure: &Failure) -> bool {
    may_pass(failure) && !matches!(failure, Failure::Peer(_, wade_net::Error::BadAnswer(_)))
}

/// A resident that is resyncing says 404, so only a plain no is final.
fn may_pass(failure: &Failure) -> bool {
    match failure {
        Failure::Peer(..) => !matches!(failure.status().map(u16::from), Some(400 | 403)),
        Failure::Room(Error::Store(_)) => true,
        _ => false,
    }
}
