//! The searches for content that do not fit in their quota, or that have had to give up their places.
//!
//! A search may hold its place for a week, so the others cannot wait for one. They stay on disk, and
//! one task for each room goes round them all, a few at a time.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time;
use wade_graph::EventHash;
use wade_graph::EventIndex;
use wade_store::parked::Ticket;
use wade_tasks::{Backoff, spawn_worker};

use super::{PeerClient, RETRIES};

/// The searches never end, so the rounds become rare.
const ROUNDS: Backoff = Backoff::new(RETRIES.first, Duration::from_hours(24));
const AT_ONCE: u64 = 16;
/// Each search asks up to three servers, and a member can cause any number of searches.
const PAUSE_FOR_EACH: Duration = Duration::from_millis(100);

impl PeerClient {
    /// A ticket of this room is on disk, and has no task of its own.
    pub(super) fn note_overflow(&self) {
        let overflows = &self.clients.recoveries.overflows;
        if overflows.lock().insert(self.room.id().to_owned(), true).is_none() {
            let source = self.clients.source(&self.room, self.server.clone());
            spawn_worker("recover more content", source.attend_overflow());
        }
    }

    async fn attend_overflow(self) {
        let (overflows, room) = (&self.clients.recoveries.overflows, self.room.id());
        let (mut pause, mut waited, mut was_out) = (RETRIES.first, Duration::ZERO, false);
        loop {
            time::sleep(RETRIES.first).await;
            // We may also have returned during the last round, after it had passed some over.
            let is_out = self.room.status().local_members == 0;
            if was_out && !is_out {
                pause = RETRIES.first;
            }
            was_out = is_out;
            waited += RETRIES.first;
            let has_grown = overflows.lock().insert(room.to_owned(), false) == Some(true);
            if !has_grown && waited < pause {
                continue;
            }
            let is_empty = self.go_round().await.is_ok_and(|left| left == 0);
            (pause, waited) =
                (if has_grown { RETRIES.first } else { ROUNDS.after(pause) }, Duration::ZERO);
            let mut overflows = overflows.lock();
            if is_empty && overflows.get(room) == Some(&false) {
                overflows.remove(room);
                return;
            }
        }
    }

    /// Gives each search without a task one attempt, and says how many are left.
    async fn go_round(&self) -> wade_store::Result<usize> {
        let (recoveries, mut after, mut left) = (&self.clients.recoveries, EventHash([0; 32]), 0);
        loop {
            let room = self.room.id().to_owned();
            let read =
                recoveries.store.read(move |it| it.redacted_copies_after(&room, after, AT_ONCE));
            let mut tickets = read.await?;
            let Some(last) = tickets.last() else { return Ok(left) };
            after = last.event;
            tickets.retain(|ticket| !recoveries.places.lock().has(ticket));
            let are_over = join_all(tickets.iter().map(|ticket| self.attempt(ticket))).await;
            left += are_over.iter().filter(|&is_over| !is_over).count();
            time::sleep(PAUSE_FOR_EACH * tickets.len() as u32).await;
        }
    }

    /// Says whether the search is over.
    async fn attempt(&self, ticket: &Ticket) -> bool {
        let is_over = self
            .recover(ticket, &mut Vec::new(), &mut EventIndex(0))
            .await
            .is_ok_and(|is_done| is_done);
        if is_over {
            self.forget(ticket).await;
        }
        is_over
    }
}
