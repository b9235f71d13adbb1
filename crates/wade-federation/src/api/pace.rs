//! Whole states take a share of the uplink and no more, so that live events never queue behind them.

use std::{
    io::{self, Write},
    sync::Arc,
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

/// Two thirds of a small server's link, and more than a small server can check and store.
const BYTES_PER_SECOND: u32 = 8_000_000;

/// How many bytes of JSON are one on the wire. At this pace they also take less than a core.
const COMPRESSION: usize = 3;
const STEP_BYTES: usize = 256 << 10;

/// In a large room: the answer, the feed, and our share of broadcasting the join and a first message.
const BYTES_PER_JOIN: usize = 1 << 20;
const LONGEST_WAY_MADE: Duration = Duration::from_secs(1);

/// When the bytes booked so far will have gone. Clones share it.
#[derive(Clone)]
pub(super) struct UploadRate(Arc<Mutex<Instant>>);

impl UploadRate {
    pub(super) fn new() -> Self {
        Self(Arc::new(Instant::now().into()))
    }

    pub(super) fn backlog(&self) -> Duration {
        *self.0.lock() - Instant::now()
    }

    /// How long to wait before sending `bytes`.
    pub(super) fn book(&self, bytes: usize) -> Duration {
        let (now, mut free) = (Instant::now(), self.0.lock());
        let wait = *free - now;
        *free = now + wait + Duration::from_secs(bytes as u64) / BYTES_PER_SECOND;
        wait
    }

    /// Leaves the link to a join for a moment, though never so that whole states come to a halt.
    pub(super) fn make_way_for_a_join(&self) {
        if self.backlog() < LONGEST_WAY_MADE {
            self.book(BYTES_PER_JOIN);
        }
    }

    /// For JSON that is written on a thread of its own.
    pub(super) fn slow_down(self, out: &mut dyn Write) -> impl Write {
        Paced { out, pace: self, unbooked: 0 }
    }
}

struct Paced<'a> {
    out: &'a mut dyn Write,
    pace: UploadRate,
    unbooked: usize,
}

impl Write for Paced<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unbooked >= STEP_BYTES {
            thread::sleep(self.pace.book(std::mem::take(&mut self.unbooked) / COMPRESSION));
        }
        self.out.write(bytes).inspect(|written| self.unbooked += written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}
