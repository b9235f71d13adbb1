//! How the stand-ins, which all live in the lab's own process, call and are called.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, SocketAddr},
    os::unix::net::UnixStream,
    sync::Arc,
};

use parking_lot::RwLock;
use tokio::sync::mpsc;

use super::{
    Channel, Host, HostId, Links,
    bundle::{Bundle, Side},
};

/// As a listening socket's.
const BACKLOG: usize = 1024;

type Listeners = RwLock<HashMap<HostId, mpsc::Sender<Channel>>>;

/// The sockets of this machine's [stand-ins](super::HostKind::StandIn). They cost no files.
pub struct Switchboard {
    bundles: Vec<Arc<Bundle>>,
    hosts: HashMap<IpAddr, HostId>,
    listeners: Arc<Listeners>,
    links: Arc<Links>,
}

impl Switchboard {
    pub(super) fn start(relays: Vec<UnixStream>, hosts: &[Host], links: Arc<Links>) -> Self {
        let listeners = Arc::<Listeners>::default();
        let bundles = relays.into_iter().map(|socket| {
            let (bundle, listeners) = (Bundle::new(Side::Lab), listeners.clone());
            tokio::spawn(bundle.clone().run(socket, move |channel, to| {
                listeners.read().get(&HostId(to as usize)).map(|host| host.try_send(channel));
            }));
            bundle
        });
        let hosts = (0..).zip(hosts).map(|(id, host)| ((*host.dial.ip()).into(), HostId(id)));
        Self { bundles: bundles.collect(), hosts: hosts.collect(), listeners, links }
    }

    /// The calls to a host. Until this is asked for, it refuses them.
    pub fn listen(&self, host: IpAddr) -> io::Result<mpsc::Receiver<Channel>> {
        let (host, (listener, calls)) = (self.host(host)?, mpsc::channel(BACKLOG));
        self.listeners.write().insert(host, listener);
        self.links.table.set_listening(host);
        Ok(calls)
    }

    pub fn connect(&self, from: IpAddr, to: SocketAddr) -> io::Result<Channel> {
        let (from, to) = (self.host(from)?, self.host(to.ip())?);
        let bundle = &self.bundles[(from.0 + to.0) % self.bundles.len()];
        Ok(bundle.open((from.0 as u64) << 32 | to.0 as u64))
    }

    fn host(&self, address: IpAddr) -> io::Result<HostId> {
        self.hosts.get(&address).copied().ok_or_else(|| io::ErrorKind::HostUnreachable.into())
    }
}

/// Who calls whom, from the value that [`Switchboard::connect`] opens a channel with.
pub(super) fn parties(value: u64) -> (HostId, HostId) {
    (HostId((value >> 32) as usize), HostId(value as u32 as usize))
}
