//! A way to other servers that is not the internet, such as a simulated one.

use std::{fmt::Debug, io};

use futures_util::future::BoxFuture;
use ruma::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};

pub trait Network: Debug + Send + Sync {
    /// Whoever answers on the stream is believed to be `server`.
    fn connect(&self, server: &ServerName) -> BoxFuture<'static, io::Result<Box<dyn Stream>>>;
}

/// Bytes in both directions.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin + 'static> Stream for S {}
