//! The server-server API: what a peer may ask of us, and joining and leaving rooms through one.
//!
//! It also starts and connects the crates below it: keys, resync and delivery. It never decides
//! whether an event is authorized or what a room's state is, and it never knows a client.

mod api;
mod features;
mod first_screen;
mod gate;
mod handshake_event;
mod membership;
mod policy_servers;
mod preview;
mod primer;
mod reports;
mod restricted;

use std::{collections::BTreeMap, path::Path, sync::Arc, time::Duration};

use axum::Router;
use ruma::{OwnedServerName, serde::Base64};
use tower::util::MapResponseLayer;
pub use wade_delivery::outbound::{PeerReport, PeerReports};
use wade_delivery::{
    gossip::{self, Gossip},
    inbound::{Inbox, Reminders, joins::Joins},
    outbound::{self, Delivery},
    repair::{self, Repair},
    roster::Rosters,
};
use wade_graph::{Identity, VerifyKey};
use wade_keys::KeyRing;
use wade_keys::verify::Verifier;
use wade_limits::RateLimits;
use wade_net::Transport;
pub use wade_net::{LastError, LastErrors};
pub use wade_protocol::ExtensionMode;
use wade_resync::{
    cross_check::{CrossChecks, digests::Digests},
    fetch, key_renewal, key_revocation,
    peer_client::PeerClients,
    snapshot::Snapshots,
};
pub use wade_resync::{
    failure::RemoteError,
    peer_client::Comparison,
    report::{Download, ResyncReport},
};
use wade_rooms::Rooms;
use wade_store::Store;
use wade_tasks::spawn_service;

use self::api::{
    Api, EntryRates, KeyHintCache, ReadLimiter, Streams, about::Delegation, peer::RequestChecker,
};
pub use self::{
    features::Features,
    membership::{Backfill, Existence, Leaving, Remote, has_a_short_history},
    reports::Reports,
    restricted::{AUTHORISER, unsettled_rooms_that_admit, vouch_for},
};

/// The operator's choices about federation, beside those of [`wade_net::Settings`].
#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// Public keys that this server once signed with and no longer has on its disk, by their IDs.
    pub old_keys: BTreeMap<String, Base64>,
    /// Servers whose word is taken for other servers' keys.
    pub notaries: Vec<OwnedServerName>,
    /// Whether a room's witnesses can stand in for a notary there (ruling 32).
    pub trust_witnesses: bool,
    /// The `m.server` to publish at `/.well-known/matrix/server`.
    pub well_known: Option<OwnedServerName>,
    pub extension_mode: ExtensionMode,
    /// How long, after a start, the first request for a room waits for peers to name their heads.
    pub catch_up_wait: Duration,
    /// How long, after a restore, a room that had no other server waits for one that has joined since.
    pub restored_wait: Duration,
    /// Whether rooms go on comparing heads with peers. It needs no extension.
    pub repair: bool,
    /// Behind a gap of more events than this, the room's newest messages are shown before it is filled.
    pub long_gap: u64,
    /// A state with more members than this is given to Wade servers in chunks.
    pub chunks_above: u32,
    /// For how long the room's servers must have denied a join before it is made again.
    pub rejoin_after: Duration,
    /// In a room with more other servers than this, Wade servers pass events on for each other.
    pub relay_above: usize,
    /// In a room with up to this many other servers, we push to each ourselves when we cannot wait
    /// for others to pass our events on.
    pub push_to_all_up_to: usize,
    pub rate_limits: RateLimits,
}

/// This server's part in the federation.
#[derive(Clone)]
pub struct Federation {
    api: Api,
    remote: Remote,
    reports: Reports,
}

impl Federation {
    /// Starts the background work, and resumes any that a restart interrupted. Answers too
    /// large for memory pass through `spool_folder`.
    pub async fn start(
        identity: Arc<Identity>,
        store: Store,
        rooms: Rooms,
        transport: Transport,
        features: Features,
        spool_folder: &Path,
        settings: Settings,
    ) -> wade_store::Result<Self> {
        let Settings {
            notaries,
            trust_witnesses,
            well_known,
            extension_mode,
            catch_up_wait,
            restored_wait,
            rejoin_after,
            relay_above,
            ..
        } = settings;
        let servers = transport.servers().clone();
        rooms.keep_out(servers.clone());
        let streams = Streams::new(transport.uplink().clone());
        rooms.reach_policy_servers_through(policy_servers::Client(transport.clone()));
        if trust_witnesses {
            rooms.trust_witnesses().await;
        }
        let keys = KeyRing::open(
            identity.clone(),
            store.clone(),
            transport.clone(),
            wade_keys::Trusted { notaries, witnesses: trust_witnesses },
            extension_mode,
        )
        .await?;
        for (id, key) in &settings.old_keys {
            match VerifyKey::from_bytes(key.as_bytes()) {
                Some(key) => keys.add_own_old_key(id.clone(), key),
                None => tracing::warn!("`federation.old_keys` has no Ed25519 key under {id}"),
            }
        }
        let (verifier, joins) = (Verifier::new(keys.clone()), Joins::default());
        let snapshots = Snapshots::new(identity.clone(), spool_folder, settings.chunks_above);
        let peer_clients = PeerClients::new(
            store.clone(),
            transport.clone(),
            keys.clone(),
            verifier.clone(),
            snapshots.clone(),
            spool_folder,
        );
        peer_clients.resume_content_recovery(&rooms).await?;
        spawn_service(
            "expired branches",
            peer_clients.clone().search_expired_branches(rooms.clone()),
        );
        spawn_service("stripped state", peer_clients.clone().seek_stripped_state(rooms.clone()));
        let (reminders, reminded, sighted) = Reminders::new(identity.server_name.clone());
        let inbox = Inbox::open(
            store.clone(),
            rooms.clone(),
            peer_clients.clone(),
            joins.clone(),
            reminders.clone(),
        )
        .await?;
        spawn_service(
            "key revocation",
            key_revocation::supervise(rooms.clone(), peer_clients.clone()),
        );
        spawn_service("key renewal", key_renewal::supervise(rooms.clone(), keys.clone()));
        let us = identity.server_name.clone();
        let checks = CrossChecks::start(us.clone(), rooms.clone(), peer_clients.clone());
        let digests = Digests::new(keys.clone(), rooms.clone(), checks.clone());
        let rosters = Rosters::new(keys.clone(), extension_mode, relay_above);
        let (repair, repairing) = Repair::new(
            us.clone(),
            store.clone(),
            rooms.clone(),
            peer_clients.clone(),
            inbox.clone(),
            repair::Settings { catch_up_wait, restored_wait, long_gap: settings.long_gap },
        );
        spawn_service(
            "fetching",
            fetch::supervise(rooms.clone(), peer_clients.clone(), Arc::new(repair.clone())),
        );
        let gossip = Gossip::new(gossip::Parts {
            rooms: rooms.clone(),
            rosters: rosters.clone(),
            peer_clients: peer_clients.clone(),
            inbox: inbox.clone(),
            repair: repair.clone(),
        });
        if settings.repair {
            spawn_service("repairs", repairing);
        }
        if extension_mode == ExtensionMode::Extended {
            spawn_service("gossip rooms", gossip.clone().supervise());
        }
        let large_transactions = api::LargeTransactions::new(peer_clients.bulk.clone());
        let remote = Remote::new(
            identity.clone(),
            store.clone(),
            rooms.clone(),
            peer_clients.clone(),
            checks.clone(),
            joins,
            rejoin_after,
        );
        remote.resume_joins().await?;
        remote.resume_fetching_absences();
        remote.resume_knocks().await?;
        remote.resume_leaves().await?;
        spawn_service("backfills", remote.clone().backfill_unasked());
        spawn_service("sticky events", remote.clone().spread_sticky_events());
        spawn_service("join confirmations", remote.clone().watch_join_confirmations());
        spawn_service("lost gaps", remote.clone().watch_lost_gaps());
        spawn_service("lost memberships", remote.clone().heed(reminded));
        if store.keeps_a_ledger() {
            remote.recall_lost_joins(reminders.clone()).await;
        }
        spawn_service("lost rooms", remote.clone().seek_our_joins(sighted, reminders));
        let parts = outbound::Parts {
            us,
            store: store.clone(),
            rooms: rooms.clone(),
            transport,
            digests: digests.clone(),
            gossip: gossip.clone(),
            rosters,
            inbox: inbox.clone(),
            edus: features.edu_queue,
            push_to_all_up_to: settings.push_to_all_up_to,
        };
        let (delivery, delegate_service) = Delivery::start(parts).await?;
        let delegation = Delegation(well_known);
        Ok(Self {
            reports: Reports::new(
                identity.server_name.clone(),
                delivery.clone(),
                peer_clients.clone(),
            ),
            api: Api {
                servers,
                appservices: features.appservices,
                blank_copies: repair.blank_copies(),
                directory: features.directory,
                indexer: features.indexer,
                large_transactions,
                media: features.media,
                openid_tokens: features.openid_tokens,
                peer_clients: peer_clients.clone(),
                edu_handlers: features.edu_handlers,
                identity_keys: features.encryption.identity_keys,
                one_time_keys: features.encryption.one_time_keys,
                entry_rates: EntryRates::new(settings.rate_limits),
                request_checker: RequestChecker::new(),
                snapshots,
                delegation,
                delivery,
                delegate_service,
                extension_mode,
                digests,
                cross_checks: checks,
                identity,
                inbox,
                keys,
                verifier,
                key_hint_cache: KeyHintCache::new(),
                primers: api::Primers::default(),
                read_limiter: ReadLimiter::new(),
                gossip,
                repair,
                rooms,
                store,
                streams,
            },
            remote,
        })
    }

    /// What our own users can ask of other servers.
    pub fn remote(&self) -> Remote {
        self.remote.clone()
    }

    pub fn delivery(&self) -> Delivery {
        self.api.delivery.clone()
    }

    pub fn reports(&self) -> Reports {
        self.reports.clone()
    }

    /// What the federation listener serves.
    pub fn router(&self) -> Router {
        let uplink = self.api.streams.uplink.clone();
        let count = MapResponseLayer::new(move |answer| api::count_answer(uplink, answer));
        self.api.clone().routes().into_router().layer(count)
    }
}
