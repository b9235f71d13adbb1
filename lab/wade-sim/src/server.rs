//! A machine with a name, a key and a disk, and the real server that runs on it.

use std::{
    cell::{Cell, RefCell},
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use ruma::serde::{Base64, base64::Standard};
use tokio::{
    runtime::{self, Runtime},
    time::sleep,
};
use wade::Embedded;
use wade_graph::Identity;
use wade_store::{Limits, Store};

use crate::{
    disk::Disk,
    kernel::{Process, now},
    liar::Liar,
    network::{Api, Host, Listener, Network, name_of},
};

const KEY_VERSION: &str = "1";
const PAUSE_BEFORE_RETRY: Duration = Duration::from_millis(500);
const START_ATTEMPTS: usize = 400;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Manner {
    Wade,
    /// Without extensions.
    Plain,
    /// Without repair too. It stands for other homeservers, which ask nobody what they have missed.
    Passive,
}

/// The sizes above which a room counts as large.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Thresholds {
    pub relay_above: usize,
    pub push_to_all_up_to: usize,
    pub chunks_above: usize,
    pub long_gap: usize,
}

/// Whose word a server takes for another's key, besides the owner's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeyTrust {
    Nobody,
    Witnesses,
    Notary(Host),
}

/// A stretch of time of which a server's disk keeps nothing.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Loss {
    pub from: Duration,
    pub until: Duration,
}

pub(crate) struct Server {
    pub host: Host,
    pub name: String,
    pub manner: Manner,
    pub losses: RefCell<Vec<Loss>>,
    pub liar: Option<Arc<Liar>>,
    network: Network,
    key: [u8; 32],
    settings: PathBuf,
    disk: RefCell<Arc<Disk>>,
    /// Each with the time at which it was lost.
    lost_disks: RefCell<Vec<(Arc<Disk>, Duration)>>,
    is_destroyed: Cell<bool>,
    skew_ms: Cell<i64>,
    running: RefCell<Option<(&'static Process, Runtime)>>,
}

impl Server {
    pub(crate) fn new(
        host: Host,
        manner: Manner,
        Thresholds { relay_above, push_to_all_up_to, chunks_above, long_gap }: Thresholds,
        trust: KeyTrust,
        network: &Network,
        folder: &Path,
    ) -> Result<Self> {
        let (name, key) = (name_of(host), rand::random());
        let (data, settings) = (folder.join(&name), folder.join(&name).with_extension("toml"));
        fs::create_dir(&data)?;
        let seed = Base64::<Standard, _>::new(key);
        fs::write(data.join("signing.key"), format!("ed25519 {KEY_VERSION} {seed}"))?;
        fs::write(data.join("key-is-unused"), "")?;
        fs::write(data.join("operator.token"), crate::client::OPERATOR_TOKEN)?;
        let notaries = match trust {
            KeyTrust::Notary(notary) if notary != host => vec![name_of(notary)],
            _ => Vec::new(),
        };
        let text = format!(
            "server_name = '{name}'
            data_dir = '{name}'
            registration.mode = 'open'
            limits.rate_limits = false
            federation.relay_above = {relay_above}
            federation.push_to_all_up_to = {push_to_all_up_to}
            federation.chunks_above = {chunks_above}
            federation.long_gap = {long_gap}
            federation.notaries = {notaries:?}
            federation.trust_witnesses = {}
            federation.extensions = {}
            federation.repair = {}",
            trust == KeyTrust::Witnesses,
            manner == Manner::Wade,
            manner != Manner::Passive
        );
        fs::write(&settings, text)?;
        Ok(Self {
            host,
            name,
            manner,
            losses: RefCell::default(),
            network: network.clone(),
            key,
            settings,
            disk: Disk::empty()?.into(),
            liar: None,
            lost_disks: RefCell::default(),
            is_destroyed: Cell::new(false),
            skew_ms: Cell::new(0),
            running: RefCell::default(),
        })
    }

    /// The same server, with a [`Liar`] between it and those of `peers` that run Wade's repair.
    /// What other homeservers make of a lie is their own affair.
    pub(crate) fn lying_to(self, peers: &[Self]) -> Self {
        let victims = peers.iter().filter(|peer| peer.manner != Manner::Passive);
        let liar =
            Liar::new(&self.name, rand::random(), victims.map(|it| it.name.clone()).collect());
        Self { liar: Some(Arc::new(liar)), ..self }
    }

    pub(crate) fn identity(&self) -> Result<Identity> {
        Ok(Identity::from_seed(self.name.as_str().try_into()?, KEY_VERSION.to_owned(), &self.key))
    }

    pub(crate) fn disk(&self) -> Arc<Disk> {
        self.disk.borrow().clone()
    }

    /// The disks that it had before, as they were when it lost them.
    pub(crate) fn lost_disks(&self) -> Vec<Arc<Disk>> {
        self.lost_disks.borrow().iter().map(|(disk, _)| disk.clone()).collect()
    }

    /// The disk that it ran on `at` that time.
    pub(crate) fn disk_at(&self, at: Duration) -> Arc<Disk> {
        let lost = self.lost_disks.borrow().iter().find(|(_, lost)| at < *lost).cloned();
        lost.map_or_else(|| self.disk(), |(disk, _)| disk)
    }

    /// Ends it for good, with its disk.
    pub(crate) fn destroy(&self) -> Result<()> {
        self.crash();
        self.is_destroyed.set(true);
        self.losses.borrow_mut().push(self.rewind_disk(Duration::ZERO)?);
        Ok(())
    }

    pub(crate) fn is_destroyed(&self) -> bool {
        self.is_destroyed.get()
    }

    pub(crate) fn process(&self) -> Option<&'static Process> {
        self.running.borrow().as_ref().map(|&(process, _)| process)
    }

    pub(crate) fn set_clock(&self, skew_ms: i64) {
        self.skew_ms.set(skew_ms);
        self.process().inspect(|process| process.set_skew_ms(skew_ms));
    }

    /// Keeps trying, as a supervisor would, since the disk may be failing.
    pub(crate) async fn start(&self) -> Result<()> {
        for _ in 1..START_ATTEMPTS {
            let Err(error) = self.try_to_start().await else { return Ok(()) };
            tracing::info!("{} did not start: {error:#}", self.name);
            self.crash();
            sleep(PAUSE_BEFORE_RETRY).await;
        }
        self.try_to_start().await
    }

    async fn try_to_start(&self) -> Result<()> {
        let process = Process::new(&self.name);
        process.set_skew_ms(self.skew_ms.get());
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_keep_alive(Duration::from_hours(24))
            .on_thread_start(|| process.adopt())
            .enable_time()
            .build()?;

        let (host, network, settings) = (self.host, self.network.clone(), self.settings.clone());
        let (disk, liar) = (self.disk(), self.liar.clone());
        let starting = runtime.spawn(async move {
            let access = network.access(Some(host), process);
            let store = Store::new(disk.mount(process))?.within(Limits::TINY);
            let server = Embedded::start(&settings, store, access).await?;
            tokio::spawn(accept(Arc::new(server), network.listen(host, process), liar, disk));
            Ok(())
        });
        self.running.replace(Some((process, runtime)));
        starting.await?
    }

    pub(crate) fn crash(&self) {
        if let Some((process, runtime)) = self.running.take() {
            process.kill();
            runtime.shutdown_background();
        }
    }

    /// Swaps the disk for a copy made `at` that time, and says what that loses.
    pub(crate) fn rewind_disk(&self, at: Duration) -> Result<Loss> {
        let lost = self.disk.replace(self.disk().as_it_was(at)?);
        self.lost_disks.borrow_mut().push((lost, now()));
        Ok(Loss { from: at, until: now() })
    }

    /// Whether the disk has since forgotten what it held at some time from `from` to `until`.
    pub(crate) fn has_lost(&self, from: Duration, until: Duration) -> bool {
        self.losses.borrow().iter().any(|loss| loss.from <= until && from <= loss.until)
    }
}

async fn accept(
    server: Arc<Embedded>,
    mut connections: Listener,
    liar: Option<Arc<Liar>>,
    disk: Arc<Disk>,
) {
    let remote = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
    while let Some((api, socket)) = connections.recv().await {
        let (server, liar, disk) = (server.clone(), liar.clone(), disk.clone());
        tokio::spawn(async move {
            match (api, liar) {
                (Api::Client, _) => server.serve_client(socket, remote).await,
                (Api::Federation, None) => server.serve_peer(socket, remote).await,
                (Api::Federation, Some(liar)) => {
                    let (front, back) = tokio::io::duplex(1 << 16);
                    tokio::spawn(async move { server.serve_peer(back, remote).await });
                    liar.serve(socket, front, &disk).await
                }
            }
        });
    }
}
