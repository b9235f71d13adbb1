//! What a relay holds of a connection on one side.

use std::io;

use futures_util::FutureExt;
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest},
    net::TcpStream,
};
use tokio_util::either::Either;

use super::Channel;

pub(super) enum End {
    /// To a real server.
    Socket(TcpStream),
    /// To one of this machine's stand-ins, or to another machine.
    Channel(Channel),
}

impl End {
    pub(super) fn split(&mut self) -> (impl AsyncRead + Unpin, impl AsyncWrite + Unpin) {
        match self {
            Self::Socket(socket) => {
                let (from, to) = socket.split();
                (Either::Left(from), Either::Left(to))
            }
            Self::Channel(channel) => (Either::Right(&*channel), Either::Right(&*channel)),
        }
    }

    /// Both directions in one.
    pub(super) fn stream(&mut self) -> impl AsyncRead + AsyncWrite + Unpin {
        let (from, to) = self.split();
        tokio::io::join(from, to)
    }

    /// The host will see a reset, and not a close.
    pub(super) fn abort(&self) {
        match self {
            Self::Socket(socket) => drop(socket.set_zero_linger()),
            Self::Channel(channel) => channel.reset(),
        }
    }

    pub(super) fn has_hung_up(&self) -> io::Result<bool> {
        Ok(match self {
            Self::Socket(socket) => {
                let ready = socket.ready(Interest::READABLE).now_or_never().transpose()?;
                ready.is_some_and(|ready| ready.is_read_closed())
            }
            Self::Channel(channel) => channel.is_read_closed(),
        })
    }
}
