//! Where connections come from.

use std::{
    io,
    net::{IpAddr, SocketAddr},
};

use futures_util::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use nix::sys::socket::{setsockopt, sockopt::IpBindAddressNoPort};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpSocket,
    runtime::Handle,
};

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

pub trait Sockets: Send + Sync {
    /// Where the server at `address` is to do its work.
    fn runtime(&self, address: SocketAddr) -> io::Result<Handle>;

    fn listen(&self, address: SocketAddr) -> io::Result<BoxStream<'static, Box<dyn Socket>>>;

    /// Links tell callers apart by their address, if they have one.
    fn connect(
        &self,
        from: Option<IpAddr>,
        to: SocketAddr,
    ) -> BoxFuture<'_, io::Result<Box<dyn Socket>>>;
}

/// The kernel's own, at a file each.
pub struct Tcp;

impl Sockets for Tcp {
    fn runtime(&self, _: SocketAddr) -> io::Result<Handle> {
        Ok(Handle::current())
    }

    fn listen(&self, address: SocketAddr) -> io::Result<BoxStream<'static, Box<dyn Socket>>> {
        let socket = socket(address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let accepted = stream::unfold(socket.listen(1024)?, async |listener| {
            let (socket, _) = listener.accept().await.ok()?;
            Some((Box::new(socket) as _, listener))
        });
        Ok(accepted.boxed())
    }

    fn connect(
        &self,
        from: Option<IpAddr>,
        to: SocketAddr,
    ) -> BoxFuture<'_, io::Result<Box<dyn Socket>>> {
        let is_loopback = |ip: &IpAddr| ip.is_ipv4() && ip.is_loopback();
        let connect = async move {
            let socket = socket(to)?;
            if let Some(own) = from.filter(|own| is_loopback(own) && is_loopback(&to.ip())) {
                setsockopt(&socket, IpBindAddressNoPort, &true)?;
                socket.bind((own, 0).into())?;
            }
            Ok(Box::new(socket.connect(to).await?) as _)
        };
        connect.boxed()
    }
}

fn socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    Ok(socket)
}
