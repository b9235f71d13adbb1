//! A relay process, which carries the connections to its share of the hosts.
//!
//! A connection within a machine passes one relay. One between machines passes two, joined by a
//! trunk: the caller's relay adds the delay and obeys partitions, and each limits its own host.

use std::{
    collections::HashMap,
    fs, io,
    net::{IpAddr, SocketAddr},
    os::{fd::AsFd, unix::net},
    path::PathBuf,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures_util::future::{Either, select};
use nix::sys::socket::{setsockopt, sockopt::IpBindAddressNoPort};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::{TcpListener, TcpSocket, TcpStream, UnixStream},
    sync::Notify,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{
    HostId, HostKind, Plan,
    bundle::{Bundle, Channel, Parties, Side},
    end::End,
    pipe::{Pipe, wait_until},
    table::{Flow, Global, Table},
};

/// The variables that tell a relay where its [`Orders`] are, and which relay it is.
pub(super) const ORDERS: &str = "LAB_RELAY_ORDERS";
pub(super) const NUMBER: &str = "LAB_RELAY_NUMBER";
/// The line that a relay prints once it listens.
pub(super) const LISTENING: &str = "the relay is listening";

const HEAL_CHECK: Duration = Duration::from_millis(10);
const RECALL: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
pub(super) struct Orders {
    pub(super) plan: Plan,
    pub(super) machine: usize,
    pub(super) table: PathBuf,
}

/// The whole of a relay process: see [`Network::start`](crate::Network::start). Returns only if it fails.
pub fn run_relay() -> io::Result<()> {
    let variable =
        |name| std::env::var(name).map_err(|_| io::Error::other("only the lab starts a relay"));
    let orders: Orders = serde_json::from_slice(&fs::read(variable(ORDERS)?)?)?;
    let number = variable(NUMBER)?.parse().map_err(io::Error::other)?;
    let side = |other| if other < orders.machine { Side::Even } else { Side::Odd };
    let trunks = (0..orders.plan.machines.len()).map(|other| Bundle::new(side(other))).collect();
    let relay = Arc::new(Relay {
        table: Table::open(&orders.table)?,
        callers: (0..)
            .zip(&orders.plan.hosts)
            .map(|(id, host)| ((*host.dial.ip()).into(), HostId(id)))
            .collect(),
        plan: orders.plan,
        machine: orders.machine,
        number,
        stand_ins: Bundle::new(Side::Odd),
        trunks,
        held: Notify::new(),
        healed: Notify::new(),
    });
    // On a thread of its own, so that it may be called from inside another runtime.
    let run = move || {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(relay.run())
    };
    std::thread::spawn(run).join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

pub(super) struct Relay {
    pub(super) table: Table,
    plan: Plan,
    callers: HashMap<IpAddr, HostId>,
    machine: usize,
    number: u16,
    /// It runs over the standard input, which is a socket.
    stand_ins: Arc<Bundle>,
    /// To this relay's counterpart on each machine.
    trunks: Vec<Arc<Bundle>>,
    /// A flow has begun to wait for `healed`. Until one does, the relay need not wake to look.
    held: Notify,
    healed: Notify,
}

/// How long a callee may go on after its caller has hung up. A silent one never closes, and every
/// attempt to reach it would otherwise cost two files for the rest of the run.
const LINGER: Duration = Duration::from_secs(20);

/// A packet between machines costs far more than its bytes, so a trunk sends one this often at most.
const TRUNK_PAUSE: Duration = Duration::from_millis(1);

impl Relay {
    async fn run(self: Arc<Self>) -> io::Result<()> {
        let hosts = self.plan.share(self.number.into());
        let mut listeners = JoinSet::new();
        for host in hosts {
            let listener = listen(self.plan.hosts[host.0].dial.into())?;
            listeners.spawn(Arc::clone(&self).accept(listener, host));
        }
        if let Some(address) = self.trunk(self.machine) {
            listeners.spawn(Arc::clone(&self).accept_trunks(listen(address)?));
        }
        for machine in 0..self.machine {
            tokio::spawn(Arc::clone(&self).lay_trunk(machine));
        }
        let lab = net::UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        lab.set_nonblocking(true)?;
        let lab = UnixStream::from_std(lab)?.into_split();
        tokio::spawn(Arc::clone(&self.stand_ins).run(lab, Duration::ZERO, self.answerer()));
        println!("\n{LISTENING}");

        let mut heals = 0;
        loop {
            self.held.notified().await;
            while self.table.get(Global::Heals) == heals {
                sleep(HEAL_CHECK).await;
            }
            heals = self.table.get(Global::Heals);
            self.healed.notify_waiters();
        }
    }

    async fn accept(self: Arc<Self>, listener: TcpListener, to: HostId) {
        loop {
            match listener.accept().await {
                Ok((caller, address)) => {
                    let parties = Parties { from: self.callers.get(&address.ip()).copied(), to };
                    tokio::spawn(Arc::clone(&self).serve(End::Socket(caller), parties));
                }
                Err(error) => {
                    self.note(&error);
                    sleep(HEAL_CHECK).await;
                }
            }
        }
    }

    /// Of two machines the later one calls, until the earlier is there.
    async fn lay_trunk(self: Arc<Self>, machine: usize) -> io::Result<()> {
        let address = self.trunk(machine).ok_or(io::ErrorKind::InvalidInput)?;
        loop {
            if let Ok(mut socket) = TcpStream::connect(address).await {
                socket.set_nodelay(true)?;
                socket.write_u32(self.machine as u32).await?;
                return self.run_trunk(machine, socket).await;
            }
            sleep(RECALL).await;
        }
    }

    async fn accept_trunks(self: Arc<Self>, listener: TcpListener) {
        while let Ok((mut socket, _)) = listener.accept().await {
            let relay = Arc::clone(&self);
            tokio::spawn(async move {
                relay.run_trunk(socket.read_u32().await? as usize, socket).await
            });
        }
    }

    async fn run_trunk(self: Arc<Self>, machine: usize, socket: TcpStream) -> io::Result<()> {
        let trunk = self.trunks.get(machine).ok_or(io::ErrorKind::InvalidData)?;
        Arc::clone(trunk).run(socket.into_split(), TRUNK_PAUSE, self.answerer()).await
    }

    fn answerer(self: &Arc<Self>) -> impl Fn(Channel, Parties) + use<> {
        let relay = Arc::clone(self);
        move |caller, parties| {
            tokio::spawn(Arc::clone(&relay).serve(End::Channel(caller), parties));
        }
    }

    async fn serve(self: Arc<Self>, mut caller: End, parties: Parties) {
        if let Err(error) = self.carry(&mut caller, parties).await {
            self.note(&error);
            caller.abort();
        }
    }

    async fn carry(&self, caller: &mut End, parties: Parties) -> io::Result<()> {
        let Parties { from: Some(from), to } = parties else {
            self.table.count(Global::UnknownCallers);
            return Box::pin(async {
                let mut callee = self.dial(parties).await?;
                copy_bidirectional(&mut caller.stream(), &mut callee.stream()).await.map(drop)
            })
            .await;
        };

        let flow = Flow { from, to, caller: from };
        // Boxed, so that its state is freed before the connection's long idle life.
        let mut callee = Box::pin(async {
            self.shake_hands(caller, flow).await?;
            self.dial(parties).await
        })
        .await?;
        let (there, back) = (Pipe::new(self, flow), Pipe::new(self, flow.reversed()));
        let carried = {
            let ((requests, to_caller), (answers, to_callee)) = (caller.split(), callee.split());
            let there = pin!(there.run(requests, to_callee));
            let back = pin!(back.run(answers, to_caller));
            match select(there, back).await {
                Either::Left((Ok(()), back)) => {
                    timeout(LINGER, back).await.unwrap_or_else(|over| Err(over.into()))
                }
                Either::Right((Ok(()), there)) => there.await,
                Either::Left((failed, _)) | Either::Right((failed, _)) => failed,
            }
        };
        carried.inspect_err(|_| callee.abort())
    }

    /// Spends the round trip of TCP's handshake, once both directions are open.
    async fn shake_hands(&self, caller: &End, flow: Flow) -> io::Result<()> {
        for flow in [flow, flow.reversed()] {
            let mut healed = pin!(self.until_healed(flow));
            while timeout(Duration::from_secs(1), &mut healed).await.is_err() {
                // Callers that gave up would otherwise pile up for as long as the partition lasts.
                if caller.has_hung_up()? {
                    return Err(io::ErrorKind::ConnectionAborted.into());
                }
            }
        }
        wait_until(Instant::now() + self.round_trip(flow)).await;
        Ok(())
    }

    async fn dial(&self, parties: Parties) -> io::Result<End> {
        let host = &self.plan.hosts[parties.to.0];
        if host.machine != self.machine {
            return Ok(End::Channel(self.trunks[host.machine].open(parties)));
        } else if host.kind != HostKind::Real {
            let open = || End::Channel(self.stand_ins.open(parties));
            let refused = io::ErrorKind::ConnectionRefused.into();
            return self.table.is_listening(parties.to).then(open).ok_or(refused);
        }
        let socket = TcpSocket::new_v4()?;
        socket.set_nodelay(true)?;
        if let Some(from) = parties.from {
            // Left to `bind`, the search for a free port took a third of a storm's processors.
            setsockopt(&socket, IpBindAddressNoPort, &true)?;
            socket.bind((*self.plan.hosts[from.0].dial.ip(), 0).into())?;
        }
        socket.connect(host.listen.into()).await.map(End::Socket)
    }

    /// Where this relay's counterpart listens on a machine.
    fn trunk(&self, machine: usize) -> Option<SocketAddr> {
        let first = self.plan.machines.get(machine)?;
        Some(SocketAddr::new(first.ip(), first.port() + self.number))
    }

    pub(super) fn is_here(&self, host: HostId) -> bool {
        self.plan.hosts[host.0].machine == self.machine
    }

    pub(super) fn round_trip(&self, flow: Flow) -> Duration {
        if self.is_here(flow.caller) { self.table.round_trip(flow) } else { Duration::ZERO }
    }

    pub(super) fn is_cut(&self, flow: Flow) -> bool {
        self.is_here(flow.caller) && self.table.cuts(flow) != 0
    }

    /// Holds a flow for as long as it is cut, and tells each partition that does so.
    pub(super) async fn until_healed(&self, flow: Flow) {
        let mut blamed = 0;
        while self.is_cut(flow) {
            let cuts = self.table.cuts(flow);
            self.table.blame(cuts & !blamed);
            blamed = cuts;
            self.held.notify_one();
            self.healed.notified().await;
        }
    }

    /// Counts an error that is the relay's own doing, and not a peer's.
    fn note(&self, error: &io::Error) {
        use Errno as E;
        if let Some(E::MFILE | E::NFILE | E::NOBUFS | E::NOMEM | E::ADDRINUSE | E::ADDRNOTAVAIL) =
            Errno::from_io_error(error)
        {
            if self.table.get(Global::Failures) == 0 {
                eprintln!("relay {} broke a connection: {error}", self.number);
            }
            self.table.count(Global::Failures);
        }
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_reuseport(true)?;
    // Its connections inherit this.
    socket.set_nodelay(true)?;
    socket.bind(address).map_err(|error| {
        io::Error::new(error.kind(), format!("listening on {address}: {error}"))
    })?;
    socket.listen(4096)
}
