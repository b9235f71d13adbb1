//! How many chunks to ask for at a time.
//!
//! Live events queue behind whatever has been asked for. So the window is as wide as keeps each
//! chunk quick, which on a slow link is one (journal/the-resync.md).

use std::{cmp::Ordering, mem, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::Instant};

/// Enough to fill a small server's link.
pub(super) const WIDEST: usize = 12;
const FIRST: usize = 2;
const QUICK: Duration = Duration::from_secs(1);

pub(super) struct Window {
    places: Semaphore,
    width: Mutex<usize>,
}

impl Window {
    pub(super) fn narrow() -> Self {
        Self { places: Semaphore::new(FIRST), width: FIRST.into() }
    }

    pub(super) fn wide() -> Self {
        Self { places: Semaphore::new(WIDEST), width: WIDEST.into() }
    }

    /// Begins `request` once there is a place for it. `counted` says how much of its time is held against the link.
    pub(super) async fn pass<T>(
        &self,
        request: impl Future<Output = T>,
        counted: impl FnOnce(Duration) -> Duration,
    ) -> T {
        let place = self.places.acquire().await.expect("it is never closed");
        let began = Instant::now();
        let answer = request.await;
        let mut width = self.width.lock();
        let next = next_width(*width, counted(began.elapsed()));
        match next.cmp(&mem::replace(&mut width, next)) {
            Ordering::Greater => self.places.add_permits(1),
            Ordering::Less => place.forget(),
            Ordering::Equal => {}
        }
        answer
    }
}

fn next_width(width: usize, took: Duration) -> usize {
    if took < QUICK { width + 1 } else { width - 1 }.clamp(1, WIDEST)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK_BITS: u64 = 1_400_000;

    /// For each chunk in turn, how many are asked for and how long they keep the link full.
    fn download(bit_s: u32, round_trip: Duration) -> impl Iterator<Item = (usize, Duration)> {
        let queue = move |width| Duration::from_secs(width as u64 * CHUNK_BITS) / bit_s;
        let next = move |&width: &usize| Some(next_width(width, queue(width) + round_trip));
        std::iter::successors(Some(FIRST), next).map(move |width| (width, queue(width))).take(200)
    }

    #[test]
    fn on_a_slow_link_live_events_soon_queue_behind_less_than_a_second_of_chunks() {
        let mut chunks = download(2_000_000, Duration::from_millis(400)).skip(1);
        assert!(chunks.all(|(_, queue)| queue < QUICK));
    }

    #[test]
    fn on_a_fast_link_the_window_opens_fully_and_stays_so() {
        let mut chunks = download(100_000_000, Duration::from_millis(80)).skip(WIDEST);
        assert!(chunks.all(|(width, _)| width == WIDEST));
    }
}
