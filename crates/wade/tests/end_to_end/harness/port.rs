use std::net::{Ipv4Addr, SocketAddr};

use tokio::net::TcpSocket;

/// A free port that stays ours while its server starts, dies and starts again.
///
/// A socket that is bound but not listening keeps Linux from handing the port to anyone else, yet
/// lets a server listen there with `SO_REUSEADDR`.
pub(crate) struct Port(TcpSocket);

impl Port {
    pub(crate) fn reserve() -> Self {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        Self(socket)
    }

    pub(crate) fn address(&self) -> SocketAddr {
        self.0.local_addr().unwrap()
    }
}
