//! Giving a room the first copy of each event, whichever stream it came in.

use std::{ops::Range, sync::Arc, time::Duration};

use futures_util::future::join_all;
use parking_lot::Mutex;
use ruma::OwnedServerName;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time::{self, Instant},
};
use wade_graph::{Unverified, Verified};
use wade_keys::{Refused, Route, WayIn, verify::Verifier};
use wade_resync::failure::{Failure, Result};
use wade_rooms::{Arrival, LogIndex, Room};
use wade_tasks::spawn_worker;

use super::{
    Parts,
    driver::Input,
    seen::{Print, Seen},
};
use crate::inbound::repeats::is_repeat;

/// What comes sooner after the last commit waits, and shares the next. So do the frames and the
/// syncs that follow from it (journal/what-a-delivery-costs.md).
const SHORTEST_TICK: Duration = Duration::from_millis(150);

/// A server that is slow to take a tick's events, for whatever reason, takes more at a time. That
/// costs it less for each (journal/gossip.md).
const TICK_TO_WORK: u32 = 12;
const LONGEST_TICK: Duration = Duration::from_millis(200);

/// If fewer events than this make a tick long, then it is not the streams that strain us.
const STRAINING: usize = 12;

/// Twice what a tick brings at the peak.
const MORE_THAN_LIVE: usize = 100;

/// Streams are not read while this much waits.
const MAX_WAITING_BYTES: u32 = 1 << 20;

/// Clones share their queue.
#[derive(Clone)]
pub(super) struct Intake {
    seen: Arc<Mutex<Seen>>,
    /// Bounded by `space`.
    queue: mpsc::UnboundedSender<Run>,
    space: Arc<Semaphore>,
}

/// Events that came together from one neighbour.
struct Run {
    neighbour: OwnedServerName,
    events: Vec<(Print, Unverified)>,
    _space: OwnedSemaphorePermit,
}

/// A run whose signatures have been checked.
struct Checked {
    neighbour: OwnedServerName,
    prints: Vec<Print>,
    outcomes: Vec<Result<Verified, Refused>>,
}

struct Worker {
    room: Room,
    parts: Arc<Parts>,
    seen: Arc<Mutex<Seen>>,
    driver: mpsc::Sender<Input>,
}

impl Intake {
    pub(super) fn spawn(
        room: Room,
        parts: Arc<Parts>,
        seen: Arc<Mutex<Seen>>,
        driver: mpsc::Sender<Input>,
    ) -> Self {
        let (queue, runs) = mpsc::unbounded_channel();
        spawn_worker("gossip intake", Worker { room, parts, seen: seen.clone(), driver }.run(runs));
        Self { seen, queue, space: Semaphore::new(MAX_WAITING_BYTES as usize).into() }
    }

    pub(super) fn has_seen(&self, event: Print) -> bool {
        self.seen.lock().contains(event)
    }

    /// Takes a stretch of a stream, in which what had been seen before is not parsed.
    pub(super) async fn offer(
        &self,
        neighbour: &OwnedServerName,
        copies: Vec<(Print, Option<Unverified>)>,
    ) {
        let events = copies.iter().filter_map(|(_, event)| event.as_ref());
        let size = events.map(|event| event.json().get().len() as u32).sum::<u32>();
        let space = self.space.clone().acquire_many_owned(size.min(MAX_WAITING_BYTES));
        let Ok(_space) = space.await else { return };

        // Under one lock, so that whatever counts as seen is ahead of its children in the queue.
        let mut seen = self.seen.lock();
        let first = |(print, event): (_, Option<_>)| {
            let is_noted = event.is_some() || seen.contains(print);
            let is_first = is_noted && seen.note_from(print, neighbour);
            Some((print, event.filter(|_| is_first)?))
        };
        let events = Vec::from_iter(copies.into_iter().filter_map(first));
        if !events.is_empty() {
            self.queue.send(Run { neighbour: neighbour.clone(), events, _space }).ok();
        }
    }
}

impl Worker {
    async fn run(self, mut queue: mpsc::UnboundedReceiver<Run>) {
        let mut runs = Vec::new();
        while queue.recv_many(&mut runs, usize::MAX).await > 0 {
            let (began, runs) = (Instant::now(), std::mem::take(&mut runs));
            let runs = self.without_late_copies(runs).await;
            let (verifier, room) = (self.parts.peer_clients.verifier.clone(), self.room.clone());
            let events = runs.iter().flat_map(|run| &run.events);
            let (count, log_end) = (events.clone().count(), self.log_end());
            let bytes = events.map(|(_, event)| event.json().get().len()).sum();
            let check =
                move || Vec::from_iter(runs.into_iter().map(|r| check(&verifier, &room, r)));
            let checked = self.parts.peer_clients.verifier.run_unless_small(bytes, check).await;
            // They reach the room's writer in this order, and together.
            join_all(checked.into_iter().map(|run| self.hand_over(run))).await;
            self.room.until_ready_for_more().await;
            let tick = (began.elapsed() * TICK_TO_WORK).clamp(SHORTEST_TICK, LONGEST_TICK);
            let added = added_by(count, log_end..self.log_end());
            if tick == LONGEST_TICK && added >= STRAINING.max(count / 2) {
                self.parts.peer_clients.overload.note(&self.room);
            }
            self.room.record_batch(added as u64, began.elapsed());
            time::sleep_until(began + tick).await;
        }
    }

    /// Drops the events that were pulled, or that [`Seen`] has forgotten. A room that keeps up has
    /// none, and is spared the look-ups.
    async fn without_late_copies(&self, mut runs: Vec<Run>) -> Vec<Run> {
        let count: usize = runs.iter().map(|run| run.events.len()).sum();
        if count < MORE_THAN_LIVE && self.room.lag().lasts_until().is_none() {
            return runs;
        }
        let view = self.room.view();
        let sift = move || {
            // If the store fails, the room will say so.
            let is_new = |(_, event): &(_, Unverified)| !is_repeat(&view, event).unwrap_or(false);
            runs.iter_mut().for_each(|run| run.events.retain(is_new));
            runs
        };
        self.parts.peer_clients.verifier.run(sift).await
    }

    fn log_end(&self) -> LogIndex {
        self.room.watch().borrow().log_end
    }

    /// A neighbour whose events cannot be taken loses its link. The next link begins with heads,
    /// which make up for it.
    async fn hand_over(&self, Checked { neighbour, prints, outcomes }: Checked) {
        if let Err(failure) = self.receive(&neighbour, outcomes).await {
            tracing::debug!(room = %self.room.id(), "relayed events were not taken: {failure}");
            prints.into_iter().for_each(|print| self.seen.lock().forget(print));
            self.driver.send(Input::Failed(neighbour)).await.ok();
        }
    }

    async fn receive(
        &self,
        neighbour: &OwnedServerName,
        outcomes: Vec<Result<Verified, Refused>>,
    ) -> Result<()> {
        let (mut verified, mut refused) = (Vec::new(), Vec::new());
        for outcome in outcomes {
            outcome.map_or_else(|why| refused.push(why), |event| verified.push(event));
        }
        if !verified.is_empty() && self.room.watch().borrow().is_live() {
            if self.room.has_credit() && !self.room.is_short() {
                self.room.receive(verified, neighbour.clone(), Arrival::Pushed).await?;
            } else {
                self.parts.inbox.spool.receive(&self.room, verified, neighbour, None).await?;
            }
        }
        for why in refused {
            match why {
                Refused::KeyUnavailable { event, .. } => {
                    self.parts.inbox.queue_for_key(&self.room, &event, neighbour).await?;
                }
                _ => return Err(Failure::bad_answer(neighbour, why)),
            }
        }
        Ok(())
    }
}

/// How many of the `rows` that were added while the room took `count` events can be those. They may have
/// waited behind a page of a backlog, which says nothing of how much the streams bring.
fn added_by(count: usize, rows: Range<LogIndex>) -> usize {
    count.min(rows.end.0.saturating_sub(rows.start.0) as usize)
}

fn check(verifier: &Verifier, room: &Room, Run { neighbour, events, .. }: Run) -> Checked {
    let (prints, events) = events.into_iter().unzip();
    let outcomes = verifier.check(&WayIn::new(Route::Gossip, room, &neighbour), events);
    Checked { neighbour, prints, outcomes }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_events_that_wait_behind_a_backlog_are_no_strain() {
        assert!(added_by(4, LogIndex(100)..LogIndex(604)) < STRAINING);
        assert_eq!(added_by(600, LogIndex(100)..LogIndex(604)), 504);
    }
}
