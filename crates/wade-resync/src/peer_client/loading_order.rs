//! Which room's chunks are checked and stored next, when many resync at once.
//!
//! All rooms share the places that one would fill, so thirty take no more memory for it than one.
//! The room that a user has opened last goes first, and then the smallest (journal/many-rooms.md).

use std::{
    cmp::Reverse,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{sync::oneshot, time};

/// A source chooses how many chunks it has. So one place in this many goes to the longest wait.
const BY_SENIORITY: usize = 8;
/// It can also make a chunk wait for a key. That chunk then goes on without its place.
const LONGEST_TURN: Duration = Duration::from_secs(2);

/// When a user last opened the room, and how many chunks it needs in all. The greatest goes first.
pub(super) type Urgency = (Option<Instant>, Reverse<usize>);

/// Clones share their places.
#[derive(Clone)]
pub(super) struct LoadingOrder(Arc<Mutex<Places>>);

struct Places {
    free: usize,
    handed_on: usize,
    /// The oldest first.
    waiting: Vec<Waiter>,
}

struct Waiter {
    urgency: Box<dyn Fn() -> Urgency + Send>,
    turn: oneshot::Sender<Place>,
}

/// It is handed on when it is dropped.
struct Place(LoadingOrder);

impl LoadingOrder {
    pub(super) fn new(places: usize) -> Self {
        Self(Arc::new(Places { free: places, handed_on: 0, waiting: Vec::new() }.into()))
    }

    pub(super) async fn in_turn<T>(
        &self,
        urgency: impl Fn() -> Urgency + Send + 'static,
        load: impl Future<Output = T>,
    ) -> T {
        let (turn, place) = oneshot::channel();
        let free = {
            let mut places = self.0.lock();
            let free = places.free.checked_sub(1);
            match free {
                Some(left) => places.free = left,
                None => places.waiting.push(Waiter { urgency: Box::new(urgency), turn }),
            }
            free.map(|_| Place(self.clone()))
        };
        let place = if free.is_some() { free } else { place.await.ok() };
        let mut load = pin!(load);
        if let Ok(loaded) = time::timeout(LONGEST_TURN, &mut load).await {
            return loaded;
        }
        drop(place);
        load.await
    }
}

impl Places {
    /// The place is free again if nobody waits for it.
    fn next(&mut self) -> Option<Waiter> {
        self.waiting.retain(|waiter| !waiter.turn.is_closed());
        let urgencies = self.waiting.iter().map(|waiter| (waiter.urgency)());
        let Some((_, Reverse(most_urgent))) = urgencies.zip((0..).map(Reverse)).max() else {
            self.free += 1;
            return None;
        };
        self.handed_on += 1;
        let is_by_seniority = self.handed_on.is_multiple_of(BY_SENIORITY);
        Some(self.waiting.remove(if is_by_seniority { 0 } else { most_urgent }))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let next = self.0.0.lock().next();
        // If it has just stopped waiting, the place comes back and is dropped again.
        if let Some(next) = next {
            next.turn.send(Self(self.0.clone())).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{
        FutureExt,
        future::{self, join_all},
    };

    use super::*;

    const LARGE: Urgency = (None, Reverse(500));
    const SMALL: Urgency = (None, Reverse(5));

    /// The order in which chunks get the one place, by their numbers among those that asked.
    async fn order_of(chunks: &[Urgency]) -> Vec<usize> {
        let (order, loaded) = (LoadingOrder::new(1), &Mutex::new(Vec::new()));
        let load = |(number, &urgency)| {
            order.in_turn(move || urgency, async move {
                loaded.lock().push(number);
                time::sleep(Duration::from_millis(50)).await;
            })
        };
        join_all(chunks.iter().enumerate().map(load)).await;
        loaded.lock().clone()
    }

    #[tokio::test(start_paused = true)]
    async fn the_room_that_was_opened_last_goes_first_and_then_the_smallest() {
        let now = Instant::now();
        let [earlier, later] = [now, now + LONGEST_TURN].map(|at| (Some(at), LARGE.1));
        assert_eq!(order_of(&[LARGE, LARGE, SMALL, earlier, later]).await, [0, 4, 3, 2, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn no_stream_of_urgent_chunks_keeps_a_room_waiting_for_good() {
        let order = order_of(&[[LARGE; 2].as_slice(), &[SMALL; 20]].concat()).await;
        assert_eq!(order[BY_SENIORITY], 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_chunk_that_stalls_or_is_given_up_keeps_no_place() {
        let (order, began) = (LoadingOrder::new(1), time::Instant::now());
        let mut stalled = pin!(order.in_turn(|| SMALL, future::pending::<()>()));
        assert!(stalled.as_mut().now_or_never().is_none());
        assert!(order.in_turn(|| SMALL, async {}).now_or_never().is_none());

        future::select(stalled, pin!(order.in_turn(|| LARGE, async {}))).await;

        assert_eq!(began.elapsed(), LONGEST_TURN);
        assert_eq!(order.0.lock().free, 1);
    }
}
