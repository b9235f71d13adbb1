//! Any number of connections over one socket: between the lab and a relay, or between two machines' relays.
//!
//! A storm's stand-ins hold over 100,000 connections, and their process may have 20,000 files.
//! So the relays hold the sockets, and the lab has a [`Channel`] for each. Between machines a
//! bundle spares the real network a handshake for each connection, and most of its packets.

mod channel;

use std::{
    collections::HashMap,
    io, mem,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader},
    sync::Notify,
    time::sleep,
};

pub use self::channel::Channel;
use self::channel::State;
use super::HostId;

/// How much of one channel may be unread. One that stalls so holds up no other.
const WINDOW: usize = 256 << 10;

/// A frame is a channel's number, one of these, and a value.
mod kind {
    /// The value is the [`Parties`](super::Parties).
    pub(super) const OPEN: u8 = 0;
    /// So many follow.
    pub(super) const BYTES: u8 = 1;
    /// So many have been read.
    pub(super) const CREDIT: u8 = 2;
    pub(super) const CLOSE: u8 = 3;
    pub(super) const DROP: u8 = 4;
    pub(super) const RESET: u8 = 5;
}

/// How each numbers the channels that it opens.
#[derive(Clone, Copy)]
pub(super) enum Side {
    Even,
    Odd,
}

/// Who calls whom.
#[derive(Clone, Copy)]
pub(super) struct Parties {
    /// `None` for a caller that is no host.
    pub(super) from: Option<HostId>,
    pub(super) to: HostId,
}

impl From<Parties> for u64 {
    fn from(Parties { from, to }: Parties) -> Self {
        from.map_or(0, |from| from.0 as u64 + 1) << 32 | to.0 as u64
    }
}

impl From<u64> for Parties {
    fn from(value: u64) -> Self {
        let from = ((value >> 32) as usize).checked_sub(1);
        Self { from: from.map(HostId), to: HostId(value as u32 as usize) }
    }
}

pub(super) struct Bundle {
    channels: Mutex<HashMap<u32, Arc<Mutex<State>>>>,
    next_number: AtomicU32,
    /// Bounded by the channels' windows.
    outgoing: Mutex<Vec<u8>>,
    has_outgoing: Notify,
}

impl Bundle {
    pub(super) fn new(side: Side) -> Arc<Self> {
        let (channels, outgoing, has_outgoing) = Default::default();
        Arc::new(Self { channels, next_number: (side as u32).into(), outgoing, has_outgoing })
    }

    pub(super) fn open(self: &Arc<Self>, parties: Parties) -> Channel {
        let channel = self.channel(self.next_number.fetch_add(2, Ordering::Relaxed));
        self.send(channel.number, kind::OPEN, parties.into(), &[]);
        channel
    }

    /// Carries the channels until the other side is gone, and gives `accept` those that it opens.
    /// After each write it lets the next gather for `pause`.
    pub(super) async fn run(
        self: Arc<Self>,
        (from, to): (impl AsyncRead + Unpin, impl AsyncWrite + Unpin),
        pause: Duration,
        accept: impl Fn(Channel, Parties),
    ) -> io::Result<()> {
        let ended = tokio::try_join!(self.receive(from, accept), self.write_out(to, pause));
        self.channels.lock().values().for_each(|state| state.lock().end(kind::RESET));
        ended.map(drop)
    }

    async fn receive(
        self: &Arc<Self>,
        from: impl AsyncRead + Unpin,
        accept: impl Fn(Channel, Parties),
    ) -> io::Result<()> {
        let (mut from, mut bytes) = (BufReader::with_capacity(WINDOW, from), Vec::new());
        loop {
            let (number, kind) = (from.read_u32().await?, from.read_u8().await?);
            let value = from.read_u64().await?;
            bytes.resize(if kind == kind::BYTES { value as usize } else { 0 }, 0);
            from.read_exact(&mut bytes).await?;
            let state = self.channels.lock().get(&number).cloned();
            match (kind, state) {
                (kind::OPEN, _) => accept(self.channel(number), value.into()),
                (_, None) => {}
                (kind::BYTES, Some(state)) => state.lock().take_in(&bytes),
                (kind::CREDIT, Some(state)) => state.lock().credit(value as usize),
                (ending, Some(state)) => state.lock().end(ending),
            }
        }
    }

    async fn write_out(&self, mut to: impl AsyncWrite + Unpin, pause: Duration) -> io::Result<()> {
        let mut frames = Vec::new();
        loop {
            self.has_outgoing.notified().await;
            mem::swap(&mut frames, &mut *self.outgoing.lock());
            to.write_all(&frames).await?;
            frames.clear();
            if pause > Duration::ZERO {
                sleep(pause).await;
            }
        }
    }

    fn channel(self: &Arc<Self>, number: u32) -> Channel {
        let state = Arc::<Mutex<State>>::default();
        self.channels.lock().insert(number, state.clone());
        Channel { number, state, bundle: self.clone() }
    }

    fn send(&self, number: u32, kind: u8, value: u64, bytes: &[u8]) {
        let mut outgoing = self.outgoing.lock();
        for part in [&number.to_be_bytes()[..], &[kind], &value.to_be_bytes(), bytes] {
            outgoing.extend_from_slice(part);
        }
        drop(outgoing);
        self.has_outgoing.notify_one();
    }
}
