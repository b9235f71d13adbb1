//! Stand-ins: light servers that speak plain Matrix for those that are not real processes.
//!
//! Each has its own name, address, certificate and key. Those of one process, a *shard*, share one
//! copy of the room. Shards pass their events to each other as any two servers would.

mod api;
mod arrears;
mod audience;
mod conspiracy;
mod contests;
mod holes;
mod intake;
mod keyring;
mod layout;
mod light_origins;
mod listener;
mod misbehaviour;
mod outbox;
mod raid;
mod received;
mod replica;
mod tally;
mod traffic;

use std::{
    collections::HashMap,
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, SystemTime},
};

use parking_lot::RwLock;
use quick_cache::sync::Cache;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use ruma::{OwnedEventId, OwnedServerName, ServerName, UserId};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, watch},
};
use tokio_util::sync::{CancellationToken, DropGuard};
use wade_lab_check::history::{Impersonation, Recorder};

use self::{
    api::Api,
    intake::Intake,
    keyring::Keyring,
    light_origins::LightOrigins,
    misbehaviour::Conduct,
    outbox::Outbox,
    replica::Replica,
    tally::Counter,
    traffic::{Crowd, Stage},
};
pub use self::{
    conspiracy::Conspiracy,
    layout::Layout,
    misbehaviour::{Misbehaviour, Mischief, Scope},
    raid::Raid,
    tally::Tally,
    traffic::Traffic,
};
use crate::{
    Authority, Caller, CertificateError, Fate, FederationClient, Key, Room, Sockets, StateEntry,
    graph::draft::Draft,
    server::{Rank, Server},
};

/// One shard's running stand-ins. Dropping it stops them.
///
/// They record every `Pdu`, `Publish`, `Push` and `Delivery` in the run's history.
pub struct StandIns {
    living: HashMap<OwnedServerName, Arc<StandIn>>,
    stage: Stage,
    seed: u64,
    traffic: watch::Sender<Traffic>,
    _stop: DropGuard,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("the layout has no shard number {0}")]
    NoSuchShard(usize),
    #[error("{0} is not one of the room's servers")]
    Stranger(OwnedServerName),
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
}

/// A living server that this shard plays.
struct StandIn {
    caller: Caller,
    rank: Rank,
    conduct: Conduct,
    tasks: Tasks,
}

/// Background work on one runtime, all of which ends with the shard.
#[derive(Clone)]
struct Tasks {
    stop: CancellationToken,
    runtime: Handle,
}

impl Tasks {
    fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(self.stop.clone().run_until_cancelled_owned(work));
    }

    /// With a token of its own, since each poll takes the token's lock.
    fn on(&self, runtime: Handle) -> Self {
        Self { stop: self.stop.child_token(), runtime }
    }
}

impl StandIns {
    /// Starts shard number `shard` of the layout on the current Tokio runtime, and returns when all
    /// its servers listen. They say nothing until they are given [`Traffic`].
    pub fn start(
        room: &Room,
        authority: &Authority,
        layout: &Layout,
        shard: usize,
        sockets: Arc<dyn Sockets>,
        recorder: Recorder,
    ) -> Result<Self, StartError> {
        let own = layout.shards.get(shard).ok_or(StartError::NoSuchShard(shard))?;
        let tasks = Tasks { stop: CancellationToken::new(), runtime: Handle::current() };
        let (stop, counter) = (tasks.stop.clone().drop_guard(), Counter::default());

        let addresses = layout.addresses.clone();
        let client = FederationClient::new(authority, addresses, sockets.clone())?;
        let client = Arc::new(client.with_discovery(layout.discovery.clone()));
        let replica = Arc::new(RwLock::new(Replica::new(room, layout, shard, counter.clone())));
        let keyring = Arc::new(Keyring::new(room, layout, client.clone()));
        let light_origins =
            LightOrigins::new(&layout.gossip_hosts, recorder.clone(), counter.clone());
        let outbox =
            Arc::new(Outbox::new(client.clone(), light_origins, recorder.clone(), counter.clone()));
        let is_ours_and_alive = |it: &Server| it.fate == Fate::Alive && own.contains_key(&it.name);
        let intake = Arc::new(Intake {
            verified: Cache::new(intake::REMEMBERED),
            arrears: Default::default(),
            stand_ins: layout.servers().cloned().collect(),
            busiest: room.servers().iter().position(is_ours_and_alive).map(Rank),
            fetches_from_shards: Semaphore::new(intake::FETCHES_FROM_SHARDS),
            replica: replica.clone(),
            keyring: keyring.clone(),
            client: client.clone(),
            recorder: recorder.clone(),
            counter: counter.clone(),
        });
        let api = Arc::new(Api {
            replica: replica.clone(),
            keyring,
            intake,
            outbox: outbox.clone(),
            counter: counter.clone(),
        });

        let ranks: HashMap<_, _> = room.spec().servers.iter().zip((0..).map(Rank)).collect();
        let mut living = HashMap::new();
        for (name, &address) in own {
            let rank = *ranks.get(name).ok_or_else(|| StartError::Stranger(name.clone()))?;
            let server = &room.servers()[rank.0];
            let failed = |why| StartError::Listen(address, why);
            let listen = || sockets.listen(address).map_err(failed);
            let tasks = tasks.on(sockets.runtime(address).map_err(failed)?);
            match server.fate {
                Fate::Refusing => {}
                Fate::Silent => listener::stay_silent(listen()?, tasks),
                Fate::Alive => {
                    let caller = Caller { name: name.clone(), key: server.key.clone() };
                    let stand_in =
                        Arc::new(StandIn { caller, rank, conduct: Conduct::default(), tasks });
                    listener::answer(
                        listen()?,
                        authority.issue(name)?.server_config()?,
                        &api,
                        &stand_in,
                    );
                    living.insert(name.clone(), stand_in);
                }
            }
        }

        if let Some(guest) = living.values().min_by_key(|it| it.rank.0) {
            outbox.light_origins.visit(guest, room.id(), &client);
        }

        let (traffic, orders) = watch::channel(Traffic::SILENCE);
        let stage = Stage { replica, outbox, recorder, counter };
        if let Some(crowd) = Crowd::new(room, layout, shard, living.values()) {
            tasks.spawn(stage.clone().play(crowd, orders));
        }
        Ok(Self { living, stage, seed: room.spec().seed, traffic, _stop: stop })
    }

    /// Changes the traffic from now on. Give every shard the same: each takes its own part of it.
    pub fn set_traffic(&self, traffic: Traffic) {
        self.traffic.send_replace(traffic);
    }

    /// Makes a stand-in misbehave until the result is dropped, beside any other ways in which it
    /// does. `None` if the server is not a living one of this shard.
    pub fn misbehave(&self, server: &ServerName, how: Misbehaviour) -> Option<Mischief> {
        Some(self.living.get(server)?.conduct.begin(how))
    }

    /// Has an admin leave the room, so that their server can go on to forge events in their name.
    /// `None` if that server is not a living one of this shard, or the admin has lost their power.
    pub fn conspire(&self, admin: &UserId) -> Option<Conspiracy> {
        let home = self.living.get(admin.server_name())?.clone();
        let rng = Xoshiro256PlusPlus::seed_from_u64(!self.seed);
        Conspiracy::hatch(self.stage.clone(), home, admin, rng)
    }

    /// Has `server` push a message in the name of `victim`, a member on another server, whose key it
    /// lacks. False if it is not a living one of this shard.
    pub fn impersonate(&self, server: &ServerName, victim: &UserId) -> bool {
        let Some(home) = self.living.get(server) else { return false };
        let (Stage { replica, outbox, recorder, .. }, mut rng) = (&self.stage, rand::rng());
        // Its own key has the same ID as the victim's, and a retired one has an ID that may be unknown.
        let key =
            if rng.random() { home.caller.key.clone() } else { Key::retired(self.seed, server) };
        let draft = Draft::message(victim, &mut rng);
        let (event, audience) = replica.read().impersonate(draft, home, &key, &mut rng);
        let (server, event_id) = (server.to_string(), event.id.as_str().to_owned());
        recorder.record(Impersonation { server, at: recorder.now(), event_id });
        outbox.push(event, home, audience);
        true
    }

    /// Plays this shard's part in a raid, and returns how many events it made.
    pub async fn raid(&self, raid: &Raid) -> u64 {
        let rng = Xoshiro256PlusPlus::seed_from_u64(!self.seed);
        raid.carry_out(&self.stage, &self.living, rng).await
    }

    pub fn tally(&self) -> Tally {
        let Stage { replica, outbox, counter, .. } = &self.stage;
        let waiting = replica.read().waiting();
        Tally { backlog: outbox.backlog(), waiting, ..counter.read() }
    }

    /// The events that this shard holds and nothing cites yet.
    pub fn heads(&self) -> Vec<OwnedEventId> {
        let replica = self.stage.replica.read();
        replica.graph.frontier.heads().iter().map(|head| head.id.into()).collect()
    }

    /// The newest version of each piece of state, sorted: the room's state, unless some are contested.
    pub fn state(&self) -> Vec<StateEntry> {
        StateEntry::all_in(&self.stage.replica.read().graph)
    }
}

/// The time since 1970.
fn now() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// The name that the history gives an event.
fn short(id: crate::pdu::Id) -> wade_lab_check::history::Id {
    wade_lab_check::history::Id::of(id.as_str())
}
