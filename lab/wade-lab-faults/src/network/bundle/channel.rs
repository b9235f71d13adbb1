//! One connection of a [`Bundle`].

use std::{
    collections::VecDeque,
    io, mem,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{Bundle, WINDOW, kind};

#[derive(Default)]
pub(super) struct State {
    unread: VecDeque<u8>,
    /// Read here, and not yet credited to the other side.
    uncredited: usize,
    in_flight: usize,
    /// The last that the other side said, if it has stopped writing: one of the last three kinds.
    ending: Option<u8>,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

/// One end of a connection. It behaves as a TCP socket does.
pub struct Channel {
    pub(super) number: u32,
    pub(super) state: Arc<Mutex<State>>,
    pub(super) bundle: Arc<Bundle>,
}

impl State {
    pub(super) fn take_in(&mut self, bytes: &[u8]) {
        self.unread.extend(bytes);
        wake(&mut self.reader);
    }

    pub(super) fn credit(&mut self, bytes: usize) {
        self.in_flight -= bytes;
        wake(&mut self.writer);
    }

    pub(super) fn end(&mut self, ending: u8) {
        self.ending = self.ending.max(Some(ending));
        wake(&mut self.reader);
        wake(&mut self.writer);
    }
}

fn wake(waiting: &mut Option<Waker>) {
    waiting.take().into_iter().for_each(Waker::wake);
}

impl Channel {
    pub(crate) fn reset(&self) {
        self.bundle.send(self.number, kind::RESET, 0, &[]);
    }

    /// Whether the other end has stopped writing, whatever is still unread.
    pub(crate) fn is_read_closed(&self) -> bool {
        self.state.lock().ending.is_some()
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        self.bundle.channels.lock().remove(&self.number);
        self.bundle.send(self.number, kind::DROP, 0, &[]);
    }
}

impl AsyncRead for &Channel {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut state = self.state.lock();
        if state.unread.is_empty() {
            state.reader = Some(context.waker().clone());
            return match state.ending {
                None => Poll::Pending,
                Some(kind::RESET) => Poll::Ready(Err(io::ErrorKind::ConnectionReset.into())),
                Some(_) => Poll::Ready(Ok(())),
            };
        }
        let bytes = state.unread.as_slices().0;
        let length = bytes.len().min(buffer.remaining());
        buffer.put_slice(&bytes[..length]);
        state.unread.drain(..length);
        if state.unread.is_empty() {
            // An idle channel holds no buffer.
            state.unread = VecDeque::new();
        }
        state.uncredited += length;
        if state.uncredited >= WINDOW / 2 {
            let credit = mem::take(&mut state.uncredited);
            self.bundle.send(self.number, kind::CREDIT, credit as u64, &[]);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for &Channel {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.state.lock();
        if state.ending >= Some(kind::DROP) {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        } else if state.in_flight == WINDOW {
            state.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        let length = bytes.len().min(WINDOW - state.in_flight);
        state.in_flight += length;
        drop(state);
        self.bundle.send(self.number, kind::BYTES, length as u64, &bytes[..length]);
        Poll::Ready(Ok(length))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.bundle.send(self.number, kind::CLOSE, 0, &[]);
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Channel {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut &*self).poll_read(context, buffer)
    }
}

impl AsyncWrite for Channel {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut &*self).poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut &*self).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut &*self).poll_shutdown(context)
    }
}
