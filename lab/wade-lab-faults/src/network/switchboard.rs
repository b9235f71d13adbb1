//! How the stand-ins, which all live in the lab's own process, call and are called.

use std::{
    collections::HashMap,
    io, mem,
    net::{IpAddr, SocketAddr},
    os::unix::net,
    sync::Arc,
    thread,
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use tokio::{
    net::UnixStream,
    runtime::{self, Handle},
    sync::mpsc,
};

use super::{
    Channel, HostId, Links, Plan,
    bundle::{Bundle, Parties, Side},
    lag::{self, Lag},
};

/// As a listening socket's.
const BACKLOG: usize = 1024;

type Listeners = RwLock<HashMap<HostId, mpsc::Sender<Channel>>>;

/// The sockets of this machine's [stand-ins](super::HostKind::StandIn). They cost no files.
///
/// Each relay's stand-ins have a thread to themselves, which ends with the relay. On one runtime,
/// every packet woke another thread, and all stalled whenever one was kept waiting (journal/the-lab.md).
pub struct Switchboard {
    lines: Vec<Line>,
    plan: Plan,
    shared_relays: usize,
    hosts: HashMap<IpAddr, HostId>,
    listeners: Arc<Listeners>,
    links: Arc<Links>,
}

/// One relay's end of it.
struct Line {
    bundle: Arc<Bundle>,
    runtime: Handle,
    lag: Arc<Mutex<Lag>>,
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
        Ok(Self { lines, shared_relays: plan.shared_relays(), plan, hosts, listeners, links })
    }

    /// Where a host's work is best done.
    pub fn runtime(&self, host: IpAddr) -> io::Result<Handle> {
        Ok(self.line(self.host(host)?).runtime.clone())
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
        Ok(self.line(from).bundle.open(Parties { from: Some(from), to }))
    }

    /// How late each thread has been since the last call. A notary's is the last.
    pub fn take_lags(&self) -> Vec<Lag> {
        self.lines.iter().map(|line| mem::take(&mut *line.lag.lock())).collect()
    }

    fn line(&self, host: HostId) -> &Line {
        &self.lines[self.plan.relay_of(host, self.shared_relays)]
    }

    fn host(&self, address: IpAddr) -> io::Result<HostId> {
        self.hosts.get(&address).copied().ok_or_else(|| io::ErrorKind::HostUnreachable.into())
    }
}

fn start_line(socket: net::UnixStream, listeners: Arc<Listeners>) -> io::Result<Line> {
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let bundle = Bundle::new(Side::Even);
    let line =
        Line { bundle: bundle.clone(), runtime: runtime.handle().clone(), lag: Arc::default() };
    runtime.spawn(lag::watch(line.lag.clone()));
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
