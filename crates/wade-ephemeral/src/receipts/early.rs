//! Receipts that have overtaken their users' joins, which come by way of another server.
//!
//! Their sender takes our answer for final. Anybody can send such receipts, so they wait in memory, within bounds.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, RoomId, ServerName};
use tokio::time::{Instant, sleep};
use wade_http::Result;
use wade_rooms::View;
use wade_tasks::spawn_worker;

use super::{Claimed, Receipts, thread_name};
use crate::sharing::is_remote_member;

pub(super) const MOST_FOR_A_SERVER: usize = 64;
const MOST: usize = 4096;
const LONGEST_WAIT: Duration = Duration::from_mins(10);
const LOOK_AGAIN: Duration = Duration::from_secs(1);

/// Cheap to clone. It is `None` unless a worker is looking after it.
#[derive(Clone, Default)]
pub(super) struct Early(Arc<Mutex<Option<Vec<Held>>>>);

struct Held {
    room: OwnedRoomId,
    claimed: Claimed,
    until: Instant,
}

impl Receipts {
    pub(super) fn hold(&self, room: &RoomId, origin: &ServerName, mut claimed: Vec<Claimed>) {
        // A thread's name is what makes a receipt large.
        claimed.retain(|(.., data)| thread_name(&data.thread).is_ok());
        if claimed.is_empty() {
            return;
        }
        let mut early = self.early.0.lock();
        let all = early.get_or_insert_with(|| {
            spawn_worker("early receipts", self.clone().await_joins());
            Vec::new()
        });
        let its_own = all.iter().filter(|it| it.claimed.0.server_name() == origin).count();
        let space = MOST_FOR_A_SERVER.saturating_sub(its_own).min(MOST.saturating_sub(all.len()));
        let until = Instant::now() + LONGEST_WAIT;
        let held =
            claimed.into_iter().map(|claimed| Held { room: room.to_owned(), claimed, until });
        all.extend(held.take(space));
    }

    async fn await_joins(self) {
        loop {
            sleep(LOOK_AGAIN).await;
            let mut rooms = BTreeMap::<_, Vec<_>>::new();
            let all = self.early.0.lock().as_mut().map(std::mem::take).unwrap_or_default();
            for held in all.into_iter().filter(|it| it.until > Instant::now()) {
                rooms.entry(held.room.clone()).or_default().push(held);
            }
            let mut waiting = Vec::new();
            for (room, held) in rooms {
                match self.save_those_of_members(&room, held).await {
                    Ok(rest) => waiting.extend(rest),
                    Err(error) => tracing::debug!(%room, ?error, "early receipts were dropped"),
                }
            }
            let mut early = self.early.0.lock();
            waiting.extend(early.take().into_iter().flatten());
            waiting.truncate(MOST);
            if waiting.is_empty() {
                return;
            }
            *early = Some(waiting);
        }
    }

    /// Gives the rest.
    async fn save_those_of_members(&self, room: &RoomId, held: Vec<Held>) -> Result<Vec<Held>> {
        let Some(room) = self.sharing.room(room) else { return Ok(Vec::new()) };
        let sort = move |view: &View| -> wade_rooms::Result<_> {
            let (mut due, mut rest) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
            for held in held {
                let (user, origin) = (&held.claimed.0, held.claimed.0.server_name());
                if view.status().destinations.contains(origin) && is_remote_member(view, user)? {
                    due.entry(origin.to_owned()).or_default().push(held.claimed);
                } else {
                    rest.push(held);
                }
            }
            Ok((due, rest))
        };
        let (due, rest) = room.read(sort).await?;
        for (origin, claimed) in due {
            self.save(&room, &origin, claimed).await?;
        }
        Ok(rest)
    }
}
