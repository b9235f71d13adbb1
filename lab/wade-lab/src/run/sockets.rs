//! Puts the stand-ins on the modelled network.

use std::{
    io,
    net::{IpAddr, SocketAddr},
};

use futures_util::{
    FutureExt, StreamExt,
    future::{self, BoxFuture},
    stream::{self, BoxStream},
};
use tokio::runtime::Handle;
use wade_lab_faults::Switchboard;
use wade_lab_room::{Socket, Sockets};

pub(super) struct Switched(pub(super) Switchboard);

impl Sockets for Switched {
    fn runtime(&self, address: SocketAddr) -> io::Result<Handle> {
        self.0.runtime(address.ip())
    }

    fn listen(&self, address: SocketAddr) -> io::Result<BoxStream<'static, Box<dyn Socket>>> {
        let mut calls = self.0.listen(address.ip())?;
        let calls = stream::poll_fn(move |context| calls.poll_recv(context));
        Ok(calls.map(|channel| Box::new(channel) as _).boxed())
    }

    fn connect(
        &self,
        from: Option<IpAddr>,
        to: SocketAddr,
    ) -> BoxFuture<'_, io::Result<Box<dyn Socket>>> {
        let from = from.ok_or_else(|| io::ErrorKind::AddrNotAvailable.into());
        let channel = from.and_then(|from| self.0.connect(from, to));
        future::ready(channel.map(|channel| Box::new(channel) as _)).boxed()
    }
}
