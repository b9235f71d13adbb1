//! One direction of one connection: the sender's uplink, the distance, the receiver's downlink.

use std::{
    collections::VecDeque,
    future::poll_fn,
    io,
    mem::MaybeUninit,
    pin::Pin,
    task::{Poll, Waker, ready},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    time::{Instant, sleep_until},
};

use super::{
    HostId,
    relay::Relay,
    table::{Flow, Way},
    window::{SEGMENT, Window},
};

/// Connections take turns on a link in pieces of this size.
const CHUNK: usize = 10 * SEGMENT;
/// IP and TCP, with timestamps.
const HEADERS: usize = 52;
/// A sender is held back once this much waits for its receiver.
const MOST_QUEUED: usize = 4 << 20;
const TIMER_SLACK: Duration = Duration::from_millis(5);

enum Cargo {
    Bytes(Vec<u8>),
    Closed,
    Reset,
}

/// What is on its way, with its time of arrival. A channel would do, but its first block alone is
/// larger than all the rest of an idle connection.
#[derive(Default)]
struct Queue {
    cargo: VecDeque<(Instant, Cargo)>,
    bytes: usize,
    /// Whichever end is waiting: the queue is never both empty and full.
    waiting: Option<Waker>,
}

pub(super) struct Pipe<'a> {
    relay: &'a Relay,
    flow: Flow,
    queue: Mutex<Queue>,
}

impl<'a> Pipe<'a> {
    pub(super) fn new(relay: &'a Relay, flow: Flow) -> Self {
        Self { relay, flow, queue: Mutex::default() }
    }

    /// Runs until the sender's close has arrived. An error means that the connection was reset.
    pub(super) async fn run(
        &self,
        from: impl AsyncRead + Unpin,
        to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        tokio::try_join!(biased; self.send(from), self.deliver(to)).map(drop)
    }

    async fn send(&self, mut from: impl AsyncRead + Unpin) -> io::Result<()> {
        let mut window = Window::new(Instant::now());
        loop {
            let cargo = read(&mut from).await;
            let round_trip = self.relay.round_trip(self.flow);
            let length = cargo.len();
            if length > 0 {
                wait_until(window.send(Instant::now(), length, round_trip)).await;
                self.cross(self.flow.from, Way::Up, length).await;
            }
            self.when(|queue| (queue.bytes < MOST_QUEUED).then_some(())).await;
            self.push(Instant::now() + round_trip / 2, cargo);
            if length == 0 {
                return Ok(());
            }
        }
    }

    async fn deliver(&self, mut to: impl AsyncWrite + Unpin) -> io::Result<()> {
        loop {
            let (arrives, cargo) = self.when(Queue::pop).await;
            wait_until(arrives).await;
            if self.relay.is_cut(self.flow) {
                Box::pin(self.relay.until_healed(self.flow)).await;
            }
            match cargo {
                Cargo::Bytes(bytes) => {
                    self.cross(self.flow.to, Way::Down, bytes.len()).await;
                    if let Err(gone) = to.write_all(&bytes).await {
                        self.bring_back_bad_news().await;
                        return Err(gone);
                    }
                }
                Cargo::Closed => return to.shutdown().await.or(Ok(())),
                Cargo::Reset => return Err(io::ErrorKind::ConnectionReset.into()),
            }
        }
    }

    /// A reset travels like anything else, behind what the other side had still sent.
    async fn bring_back_bad_news(&self) {
        let back = self.flow.reversed();
        Box::pin(self.relay.until_healed(back)).await;
        wait_until(Instant::now() + self.relay.round_trip(back) / 2 + TIMER_SLACK).await;
    }

    /// Takes a turn on a host's link, if the host is on this machine.
    async fn cross(&self, host: HostId, way: Way, length: usize) {
        if self.relay.is_here(host) {
            let bytes = length + length.div_ceil(SEGMENT) * HEADERS;
            let wait = self.relay.table.wire(host, way).carry(bytes as u64);
            if wait > Duration::ZERO {
                wait_until(Instant::now() + wait).await;
            }
        }
    }

    fn push(&self, arrives: Instant, cargo: Cargo) {
        let mut queue = self.queue.lock();
        queue.bytes += cargo.len();
        queue.cargo.push_back((arrives, cargo));
        queue.wake();
    }

    async fn when<T>(&self, mut found: impl FnMut(&mut Queue) -> Option<T>) -> T {
        poll_fn(|context| {
            let mut queue = self.queue.lock();
            found(&mut queue).map(Poll::Ready).unwrap_or_else(|| {
                queue.waiting = Some(context.waker().clone());
                Poll::Pending
            })
        })
        .await
    }
}

impl Queue {
    fn pop(&mut self) -> Option<(Instant, Cargo)> {
        let next = self.cargo.pop_front()?;
        self.bytes -= next.1.len();
        self.wake();
        Some(next)
    }

    fn wake(&mut self) {
        if let Some(waiting) = self.waiting.take() {
            waiting.wake();
        }
    }
}

impl Cargo {
    fn len(&self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            Self::Closed | Self::Reset => 0,
        }
    }
}

/// Reads through the stack, so that an idle connection holds no buffer.
async fn read(from: &mut (impl AsyncRead + Unpin)) -> Cargo {
    poll_fn(|context| {
        let mut space = [MaybeUninit::uninit(); CHUNK];
        let mut buffer = ReadBuf::uninit(&mut space);
        Poll::Ready(match ready!(Pin::new(&mut *from).poll_read(context, &mut buffer)) {
            Ok(()) if buffer.filled().is_empty() => Cargo::Closed,
            Ok(()) => Cargo::Bytes(buffer.filled().to_vec()),
            Err(_) => Cargo::Reset,
        })
    })
    .await
}

/// A timer rounds up to the next millisecond, even for a time that has passed.
pub(super) async fn wait_until(time: Instant) {
    if time > Instant::now() {
        sleep_until(time).await;
    }
}
