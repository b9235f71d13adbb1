//! How the stand-ins, which all live in the lab's own process, call and are called.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, SocketAddr},
    os::unix::net,
    sync::Arc,
    thread,
    time::Duration,
};

use parking_lot::RwLock;
use tokio::{
    net::UnixStream,
    runtime::{self, Handle},
    sync::mpsc,
};

use super::{
    Channel, HostId, Links, Plan,
    bundle::{Bundle, Parties, Side},
};

/// As a listening socket's.
const BACKLOG: usize = 1024;

type Listeners = RwLock<HashMap<HostId, mpsc::Sender<Channel>>>;

/// The sockets of this machine's [stand-ins](super::HostKind::StandIn). They cost no files.
///
/// Each relay's stand-ins have a thread to themselves, which ends with the relay. On one runtime,
/// every packet woke another thread, and all stalled whenever one was kept waiting (journal/the-lab.md).
pub struct Switchboard {
    lines: Vec<(Arc<Bundle>, Handle)>,
    plan: Plan,
    hosts: HashMap<IpAddr, HostId>,
    listeners: Arc<Listeners>,
    links: Arc<Links>,
}

impl Switchboard {
    pub(super) fn start(
        relays: Vec<net::UnixStream>,
        plan: Plan,
        links: Arc<Links>,
    ) -> io::Result<Self> {
        let listeners = Arc::<Listeners>::default();
        let lines = relays.into_iter().map(|socket| start_line(socket, listeners.clone()));
        let hosts = (0..).zip(&plan.hosts).map(|(id, host)| ((*host.dial.ip()).into(), HostId(id)));
        let (lines, hosts) = (lines.collect::<io::Result<_>>()?, hosts.collect());
        Ok(Self { lines, plan, hosts, listeners, links })
    }

    /// Where a host's work is best done.
    pub fn runtime(&self, host: IpAddr) -> io::Result<Handle> {
        Ok(self.line(self.host(host)?).1.clone())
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
        Ok(self.line(from).0.open(Parties { from: Some(from), to }))
    }

    fn line(&self, host: HostId) -> &(Arc<Bundle>, Handle) {
        &self.lines[self.plan.relay_of(host, self.lines.len())]
    }

    fn host(&self, address: IpAddr) -> io::Result<HostId> {
        self.hosts.get(&address).copied().ok_or_else(|| io::ErrorKind::HostUnreachable.into())
    }
}

fn start_line(
    socket: net::UnixStream,
    listeners: Arc<Listeners>,
) -> io::Result<(Arc<Bundle>, Handle)> {
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let line = (Bundle::new(Side::Even), runtime.handle().clone());
    let bundle = line.0.clone();
    let accept = move |channel, Parties { to, .. }| {
        listeners.read().get(&to).map(|host| host.try_send(channel));
    };
    let run = async move {
        socket.set_nonblocking(true)?;
        bundle.run(UnixStream::from_std(socket)?.into_split(), Duration::ZERO, accept).await
    };
    let run = move || runtime.block_on(runtime.spawn(run));
    thread::Builder::new().name("stand-ins".into()).spawn(run)?;
    Ok(line)
}
