//! The servers, the people and the room, and what has been promised to whom.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use rand::{RngExt, rngs::StdRng};
use ruma::{
    MilliSecondsSinceUnixEpoch, ServerName, TransactionId,
    api::federation::{
        discovery::get_remote_server_keys::v2 as keys,
        transactions::send_transaction_message::v1 as send,
    },
};
use wade_lab_check::history::Id;
use wade_net::{Limits, Transport};

use super::{
    Twist,
    people::{Person, Role},
    rogue::Rogue,
};
use crate::{
    client::Client,
    kernel::Process,
    network::{Host, Network, name_of},
    outcome::Tally,
    pdu::Pdu,
    server::{KeyTrust, Manner, Server, Thresholds},
};

/// The server on which the room is created. It has Wade's extensions.
pub(super) const FOUNDER: Host = 0;

/// It is outside the room, and no fault strikes it.
const NOTARY: Host = 99;

/// For the answers to requests that are sent [as a peer](World::as_peer).
pub(super) const ANSWERS: Limits = Limits::up_to(8 << 20);

/// The most events in a transaction.
const MAX_PDUS: usize = 50;

/// An event whose ID a client was given.
#[derive(Clone)]
pub(super) struct Receipt {
    pub event: Id,
    pub origin: Host,
    pub asked: Duration,
    pub answered: Duration,
}

pub(super) struct World {
    pub network: Network,
    pub servers: Vec<Server>,
    /// A server that stays out of the storm, and joins in the audit.
    pub latecomer: Server,
    notary: Option<Server>,
    /// The first is the room's creator.
    pub people: Vec<Person>,
    pub rogue: Option<Rogue>,
    pub room: String,
    pub version: String,
    /// A second room, whose members may join the first while that is restricted.
    pub lobby: String,
    /// Members from the start who never do anything, so that a partial state omits them.
    pub lurkers: Vec<String>,
    pub founded: Duration,
    /// Until when people act.
    pub storm_ends: Cell<Duration>,
    pub receipts: RefCell<Vec<Receipt>>,
    pub tally: RefCell<Tally>,
    /// The first violation that the audit has put down to each known issue.
    pub open_bugs: RefCell<BTreeMap<&'static str, String>>,
    twists: BTreeSet<Twist>,
}

impl World {
    /// Starts the servers and registers the people. There is no room yet.
    pub(super) async fn start(
        twists: BTreeSet<Twist>,
        rng: &mut StdRng,
        folder: &Path,
    ) -> Result<Self> {
        let (network, count) = (Network::new(rng.random()), rng.random_range(3..=8));
        let plain_share = [0.0, 0.25, 0.6][rng.random_range(..3_usize)];
        // The room is relayed always, or as servers come and go, or never.
        let relay_above = [0, count - 2, 32][rng.random_range(..3_usize)];
        let chunks_above = [0, 4, 255][rng.random_range(..3_usize)];
        // In half of the rooms nothing takes the place of gossip, as in one of thousands of servers.
        let push_to_all_up_to = if count % 2 == 0 { 0 } else { 512 };
        // In most rooms a server that has missed a few events reads the present first.
        let long_gap = if chunks_above == 255 { 3000 } else { 2 };
        let thresholds = Thresholds { relay_above, push_to_all_up_to, chunks_above, long_gap };
        tracing::info!("{thresholds:?} {twists:?}");
        let trust = if twists.contains(&Twist::Notary) {
            KeyTrust::Notary(NOTARY)
        } else if twists.contains(&Twist::Deaths) && !twists.contains(&Twist::LostKeys) {
            KeyTrust::Witnesses
        } else {
            KeyTrust::Nobody
        };
        let server = |host, manner| {
            tracing::info!("s{host} is {manner:?}");
            Server::new(host, manner, thresholds, trust, &network, folder)
        };
        let (mut servers, mut people) = (Vec::new(), Vec::new());
        for host in 0..count {
            let manner = match host != FOUNDER && rng.random_bool(plain_share) {
                true if rng.random() => Manner::Passive,
                true => Manner::Plain,
                false => Manner::Wade,
            };
            servers.push(server(host, manner)?);
            for name in ["ada", "bob"].into_iter().take(1 + usize::from(rng.random_bool(0.3))) {
                let role = match people.is_empty() {
                    true => Role::Creator,
                    false if rng.random_bool(0.5) => Role::Regular,
                    false => Role::Drifter,
                };
                people.push(Person::new(Client::new(name, host, &network), role));
            }
        }
        let rogue = twists.iter().any(|twist| twist.needs_rogue());
        let rogue = rogue.then(|| Rogue::new(count, &network));
        if rogue.is_some() {
            let server = server(count, Manner::Passive)?;
            let victims = if twists.contains(&Twist::Liar) { &servers[..] } else { &[] };
            let lies = !victims.is_empty() || twists.contains(&Twist::InventedParents);
            servers.push(if lies { server.lying_to(victims) } else { server });
        }
        let latecomer = server(servers.len(), Manner::Wade)?;
        let notary = twists.contains(&Twist::Notary).then(|| server(NOTARY, Manner::Plain));
        let notary = notary.transpose()?;
        try_join_all(servers.iter().chain(&notary).map(Server::start)).await?;
        try_join_all(people.iter().map(|person| person.client.register())).await?;

        let version = rng.random_range(10..=12).to_string();
        let (room, lobby, lurkers, founded, receipts, tally) = Default::default();
        let world = Self {
            network,
            servers,
            latecomer,
            notary,
            people,
            rogue,
            room,
            version,
            lobby,
            lurkers,
            founded,
            storm_ends: Cell::new(Duration::MAX),
            receipts,
            tally,
            open_bugs: RefCell::default(),
            twists,
        };
        world.acquaint_notary().await?;
        Ok(world)
    }

    /// A public notary has met every server long before that dies.
    async fn acquaint_notary(&self) -> Result<()> {
        let Some(notary) = &self.notary else { return Ok(()) };
        let notary = ServerName::parse(&notary.name)?;
        for Server { name, .. } in &self.servers {
            let query = keys::Request::new(name.parse()?, MilliSecondsSinceUnixEpoch::now());
            let answer = self.as_peer(FOUNDER)?.send(&notary, query).await?;
            ensure!(!answer.server_keys.is_empty(), "the notary has no key of {name}");
        }
        Ok(())
    }

    pub(super) fn has(&self, twist: Twist) -> bool {
        self.twists.contains(&twist)
    }

    pub(super) fn home_of(&self, person: &Person) -> &Server {
        &self.servers[person.client.host]
    }

    /// The people whose servers have not died for good.
    pub(super) fn living(&self) -> impl Iterator<Item = &Person> {
        self.people.iter().filter(|person| !self.home_of(person).is_destroyed())
    }

    pub(super) fn is_rogue(&self, host: Host) -> bool {
        self.rogue.as_ref().is_some_and(|rogue| rogue.host == host)
    }

    /// The servers that the promises can rest on, of which the design assumes that there is one:
    /// they have Wade's extensions, the full state, and a member whom nobody will remove.
    pub(super) fn witnesses(&self) -> BTreeSet<Host> {
        let is_witness = |person: &&Person| {
            let (picture, server) = (person.picture.borrow(), self.home_of(person));
            let has_full_state = picture.is_joined && !picture.is_partial;
            let is_unscathed = server.losses.borrow().is_empty();
            server.manner == Manner::Wade
                && match person.role {
                    Role::Creator => !server.has_lost(self.founded, self.founded),
                    Role::Regular => has_full_state && is_unscathed,
                    Role::Drifter => false,
                }
        };
        self.living().filter(is_witness).map(|person| person.client.host).collect()
    }

    /// Sends requests that are signed with `host`'s key, over a link on which nothing goes wrong.
    pub(super) fn as_peer(&self, host: Host) -> Result<Transport> {
        let network = Some(self.network.access(None, Process::new("auditor")));
        let identity = Arc::new(self.servers.get(host).unwrap_or(&self.latecomer).identity()?);
        Ok(Transport::new(identity, wade_net::Settings { network, ..Default::default() })?)
    }

    /// Sends `events` [as a peer](Self::as_peer) to a server, which may be down or refuse them.
    pub(super) async fn push(&self, from: Host, to: Host, events: &[Pdu]) -> Result<()> {
        let (us, them) = (ServerName::parse(name_of(from))?, ServerName::parse(name_of(to))?);
        for some in events.chunks(MAX_PDUS) {
            let time = MilliSecondsSinceUnixEpoch::now();
            let mut request = send::Request::new(TransactionId::new(), us.clone(), time);
            request.pdus = some.iter().map(|pdu| pdu.json.clone()).collect();
            let answer = self.as_peer(from)?.send_within(&them, request, ANSWERS).await;
            tracing::info!("{us} pushes {} events to {them}: {:?}", some.len(), answer.err());
        }
        Ok(())
    }

    pub(super) fn path(&self, rest: &str) -> String {
        format!("/rooms/{}/{rest}", self.room)
    }

    pub(super) fn count(&self, what: &str) {
        self.count_many(what, 1);
    }

    pub(super) fn count_many(&self, what: &str, count: u64) {
        if count > 0 {
            *self.tally.borrow_mut().entry(what.to_owned()).or_default() += count;
        }
    }

    /// For any list of members that claims to be all of them.
    pub(super) fn check_complete(
        &self,
        asker: &Client,
        members: impl IntoIterator<Item = String>,
    ) -> Result<()> {
        let members = BTreeSet::from_iter(members);
        let is_complete = self.lurkers.iter().all(|lurker| members.contains(lurker));
        ensure!(is_complete, "partial: {} was told that the members are {members:?}", asker.id);
        Ok(())
    }
}
