//! A connection: bytes in order, each at the time that the network chose for it.

use std::{
    collections::VecDeque,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Sleep, sleep},
};

use super::{Fate, Network, Route};
use crate::kernel::{Process, now};

enum Packet {
    Data(Bytes),
    End,
    Reset,
}

/// One direction.
#[derive(Default)]
struct Wire {
    /// None overtakes another, whenever it is due.
    packets: VecDeque<(Duration, Packet)>,
    reader: Option<Waker>,
    is_severed: bool,
}

impl Wire {
    fn send(&mut self, arrival: Duration, packet: Packet) {
        if !self.is_severed {
            self.is_severed = !matches!(packet, Packet::Data(_));
            self.packets.push_back((arrival, packet));
            self.reader.take().into_iter().for_each(Waker::wake);
        }
    }
}

pub(crate) struct Socket {
    network: Network,
    route: Route,
    owner: &'static Process,
    incoming: Arc<Mutex<Wire>>,
    outgoing: Arc<Mutex<Wire>>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl Socket {
    pub(super) fn pair(
        network: &Network,
        route: Route,
        owners: [&'static Process; 2],
    ) -> [Self; 2] {
        let (there, back) = (Arc::<Mutex<Wire>>::default(), Arc::<Mutex<Wire>>::default());
        let end = |route, owner, incoming, outgoing| Self {
            network: network.clone(),
            route,
            owner,
            incoming,
            outgoing,
            timer: None,
        };
        [
            end(route, owners[0], back.clone(), there.clone()),
            end(route.reversed(), owners[1], there, back),
        ]
    }

    fn close(&self) {
        let arrival = self.network.arrival(self.route);
        self.outgoing.lock().send(arrival, Packet::End);
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { incoming, timer, .. } = self.get_mut();
        loop {
            if let Some(running) = timer {
                ready!(running.as_mut().poll(context));
                *timer = None;
            }
            let mut wire = incoming.lock();
            match wire.packets.front_mut() {
                None => {
                    wire.reader = Some(context.waker().clone());
                    return Poll::Pending;
                }
                Some(&mut (arrival, _)) if arrival > now() => {
                    let wait = arrival - now();
                    drop(wire);
                    *timer = Some(Box::pin(sleep(wait)));
                }
                Some((_, Packet::End)) => return Poll::Ready(Ok(())),
                Some((_, Packet::Reset)) => {
                    return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
                }
                Some((_, Packet::Data(bytes))) => {
                    buffer.put_slice(&bytes.split_to(bytes.len().min(buffer.remaining())));
                    if bytes.is_empty() {
                        wire.packets.pop_front();
                    }
                    return Poll::Ready(Ok(()));
                }
            }
        }
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if !self.owner.is_dead() && !bytes.is_empty() {
            let data = |length| Packet::Data(Bytes::copy_from_slice(&bytes[..length]));
            match self.network.carry(self.route, bytes) {
                Fate::Arrives(at) => self.outgoing.lock().send(at, data(bytes.len())),
                Fate::Cut { at, after } => {
                    if after > 0 {
                        self.outgoing.lock().send(at, data(after));
                    }
                    self.outgoing.lock().send(at, Packet::Reset);
                    self.incoming.lock().send(at, Packet::Reset);
                }
                Fate::Vanishes => self.outgoing.lock().is_severed = true,
            }
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.close();
        Poll::Ready(Ok(()))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.close();
    }
}
