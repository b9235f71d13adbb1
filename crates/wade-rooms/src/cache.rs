//! A room's committed events and state nodes, behind caches that all rooms and threads share.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{Hash, RandomState},
    ops::Range,
    sync::Arc,
};

use parking_lot::{Mutex, RwLock};
use quick_cache::{
    DefaultHashBuilder, OptionsBuilder, Weighter,
    sync::{Cache, DefaultLifecycle},
};
use ruma::{
    EventId, OwnedRoomId, OwnedServerName, OwnedUserId, ServerName, events::TimelineEventType,
};
use tokio::sync::Semaphore;
use wade_graph::{
    Body, Digest, Event, EventHash, EventIndex, Graph, LateAuth, Node, NodeId, Pdu, RoomVersion,
    ServerAcl,
};
use wade_limits::{
    Claims, RateLimiter,
    disk::{self, Growth},
    members::PENDING_IN_ALL_ROOMS,
};
use wade_store::{
    Store,
    rooms::{OutboxIndex, RoomNumber},
};

use crate::{
    Error, Result, ancestry::known::KnownAncestors, latest_rows::LatestRows, tuning::Tuning,
    unmeasured::Unmeasured,
};

const EVENT_BYTES: u64 = 12 << 20;
/// Enough for one whole state of 120,000 entries, and for the branches of any.
const NODE_BYTES: u64 = 16 << 20;
/// Enough for 200,000 members.
const IMPORT_EVENT_BYTES: u64 = 384 << 20;
/// What an item costs beside itself: its reference counts, its key and its entry in the cache.
const OVERHEAD: usize = 96;
/// Each has an equal share of the bytes, and must be large beside the largest event.
const SHARDS: usize = 4;
/// Resolving the whole state of the largest room takes a core and about 250 MiB.
const RESOLUTIONS_AT_ONCE: usize = 2;
/// Enough for all the ACLs that may wait in a room, and 500 servers.
const ACL_VERDICTS: usize = 16_384;
/// Enough for the rooms that are busy at one time. The longest has some thousands of names.
const LISTS_OF_MODERATORS: usize = 32;
/// Enough for the rooms of a whole community that is joined at once.
const NEWLY_JOINED_ROOMS: usize = 64;

/// The users who may ban, the most powerful first.
pub(crate) type Moderators = Arc<[OwnedUserId]>;

/// The create event and the power levels, each with the length of its content, which a redaction changes.
type LevelsKey = (RoomVersion, [Option<(EventHash, usize)>; 2]);

/// Their contents change only when an event gains or loses its content.
pub(crate) struct Caches {
    events: Cache<(RoomNumber, EventIndex), Arc<Event>, BySize>,
    nodes: Cache<(RoomNumber, NodeId), Arc<Node>, BySize>,
    /// By the ACL, the length of its content, which a redaction changes, and the server.
    acl_verdicts: Cache<(EventHash, usize, OwnedServerName), bool>,
    pub(crate) moderators: Cache<LevelsKey, Moderators>,
    /// The ancestors of our own events, in rooms whose state is still in doubt.
    own_ancestors: Cache<RoomNumber, Arc<Mutex<KnownAncestors>>>,
    purpose: Purpose,
    /// A permit for each costly state resolution that may run at once, over all rooms.
    pub(crate) resolving: Semaphore,
    /// The weight of each room's pending events.
    pub(crate) pending: Claims<RoomNumber>,
    pub(crate) latest_rows: LatestRows,
    /// The last state that a whole list has matched, and a secretly keyed hash of that list.
    pub(crate) last_listed: Mutex<Option<(Digest, RandomState, u64)>>,
    pub(crate) erased_users: RwLock<BTreeSet<OwnedUserId>>,
    /// The rooms that are over their share of the disk.
    pub(crate) over_share: RwLock<BTreeMap<RoomNumber, (Growth, RateLimiter<OwnedServerName>)>>,
    /// Those that may fetch no more state and history.
    pub(crate) without_space: RwLock<BTreeSet<RoomNumber>>,
    pub(crate) disk_shares: disk::Shares,
    pub(crate) unmeasured: Unmeasured,
    /// See [`crate::Rooms::keep_out`].
    pub(crate) blocklist: std::sync::OnceLock<wade_blocklist::Blocklist>,
    /// See [`crate::Rooms::wait_for_backlogs`].
    pub(crate) backlog_wait: std::sync::OnceLock<std::time::Duration>,
    /// See [`crate::Rooms::trust_witnesses`].
    pub(crate) trusts_witnesses: std::sync::atomic::AtomicBool,
}

impl Caches {
    /// Counts an event towards its sender's share of the disk. One request can make thousands. It is
    /// the request that is refused, since the server itself must be able to send leaves and redactions.
    pub(crate) fn charge_disk_for(&self, draft: &wade_graph::Draft) {
        let content = serde_json::to_vec(&draft.content).map_or(0, |json| json.len());
        self.disk_shares.users.charge(&draft.sender, content + disk::BYTES_BESIDE_CONTENT);
    }
}

#[derive(PartialEq, Eq)]
enum Purpose {
    Serving,
    /// Nobody reads the messages, and every member will be looked up again and again.
    Importing,
}

impl Default for Caches {
    fn default() -> Self {
        Self {
            events: cache(EVENT_BYTES),
            nodes: cache(NODE_BYTES),
            acl_verdicts: Cache::new(ACL_VERDICTS),
            moderators: Cache::new(LISTS_OF_MODERATORS),
            own_ancestors: Cache::new(NEWLY_JOINED_ROOMS),
            purpose: Purpose::Serving,
            blocklist: Default::default(),
            backlog_wait: Default::default(),
            resolving: Semaphore::new(RESOLUTIONS_AT_ONCE),
            pending: Claims::in_memory(PENDING_IN_ALL_ROOMS),
            latest_rows: LatestRows::default(),
            last_listed: Mutex::default(),
            erased_users: RwLock::default(),
            over_share: RwLock::default(),
            without_space: RwLock::default(),
            disk_shares: disk::Shares::default(),
            unmeasured: Unmeasured::default(),
            trusts_witnesses: false.into(),
        }
    }
}

impl Caches {
    pub(crate) fn for_import() -> Self {
        Self {
            events: cache(IMPORT_EVENT_BYTES),
            nodes: cache(3 * NODE_BYTES),
            purpose: Purpose::Importing,
            ..Self::default()
        }
    }

    /// Whether `acl` allows `server`. To read a large one takes milliseconds.
    pub(crate) fn acl_allows(&self, acl: &Pdu, server: &ServerName) -> bool {
        let key = (acl.hash(), acl.content().get().len(), server.to_owned());
        self.acl_verdicts.get(&key).unwrap_or_else(|| {
            let allows = ServerAcl::set_by(acl).allows(server);
            self.acl_verdicts.insert(key, allows);
            allows
        })
    }

    pub(crate) fn own_ancestors(&self, room: RoomNumber) -> Arc<Mutex<KnownAncestors>> {
        let fresh = || Ok::<_, std::convert::Infallible>(Arc::default());
        let Ok(ancestors) = self.own_ancestors.get_or_insert_with(&room, fresh);
        ancestors
    }

    /// How many events' numbers and standings a writer keeps at hand. A live event's parents are
    /// nearly always among them.
    pub(crate) fn recent_events(&self) -> usize {
        if self.purpose == Purpose::Serving { 4096 } else { 1 << 19 }
    }
}

fn cache<K: Eq + Hash, V: Clone>(bytes: u64) -> Cache<K, V, BySize>
where
    BySize: Weighter<K, V>,
{
    let mut options = OptionsBuilder::new();
    options.shards(SHARDS).weight_capacity(bytes).estimated_items_capacity(bytes as usize / 1024);
    // The rest is for what is new, which is about to be read for the first time.
    let options = options.hot_allocation(0.6).build().expect("the options are complete");
    Cache::with_options(options, BySize, DefaultHashBuilder::default(), DefaultLifecycle::default())
}

#[derive(Clone)]
struct BySize;

impl<K> Weighter<K, Arc<Event>> for BySize {
    fn weight(&self, _: &K, event: &Arc<Event>) -> u64 {
        (OVERHEAD + event.weight()) as u64
    }
}

impl<K> Weighter<K, Arc<Node>> for BySize {
    fn weight(&self, _: &K, node: &Arc<Node>) -> u64 {
        (OVERHEAD + node.weight()) as u64
    }
}

pub(crate) const LATE_AUTH_FIELD: &str = "late auth events";

/// The name of the saved field that says how often [`Event::is_stripped`] has changed.
pub(crate) fn stripped_field(levels: EventIndex) -> String {
    format!("stripped levels {}", levels.0)
}

/// The name of the saved field that says that a witness has shown `levels` to be redacted, though we lack the redaction.
pub(crate) fn stripped_in_absence_field(levels: EventIndex) -> String {
    format!("levels stripped in absence {}", levels.0)
}

/// The name of the saved field that says whether `levels` are [vouched for](wade_graph::Pdu::vouched_for).
pub(crate) fn vouched_field(levels: EventIndex) -> String {
    format!("vouched levels {}", levels.0)
}

/// The name of the saved field that says [who has authorized](wade_graph::Pdu::authorized_by) a redacted `join`.
pub(crate) fn authorizer_field(join: EventIndex) -> String {
    format!("authorizer {}", join.0)
}

#[derive(Clone)]
pub(crate) struct ReadCache {
    pub(crate) number: RoomNumber,
    pub(crate) id: OwnedRoomId,
    pub(crate) version: SharedVersion,
    pub(crate) store: Store,
    pub(crate) caches: Arc<Caches>,
    pub(crate) tuning: &'static Tuning,
}

/// A room's version, which all its handles share. It changes only if a forged create event had set it.
#[derive(Clone)]
pub(crate) struct SharedVersion(Arc<RwLock<RoomVersion>>);

impl From<RoomVersion> for SharedVersion {
    fn from(version: RoomVersion) -> Self {
        Self(Arc::new(version.into()))
    }
}

impl SharedVersion {
    pub(crate) fn get(&self) -> RoomVersion {
        *self.0.read()
    }

    pub(crate) fn set(&self, version: RoomVersion) {
        *self.0.write() = version;
    }
}

impl ReadCache {
    pub(crate) fn find(&self, id: &EventId) -> Result<Option<EventIndex>> {
        let Some(hash) = EventHash::of(id) else { return Ok(None) };
        Ok(self.store.index_of(self.number, hash)?)
    }

    pub(crate) fn body(&self, index: EventIndex) -> Result<Body> {
        let is_intact = self.store.summary(self.number, index)?.intact;
        Ok(if is_intact { Body::Intact } else { Body::Redacted })
    }

    /// Reads in one go those of some committed events that are not at hand.
    pub(crate) fn preload(&self, events: impl Iterator<Item = EventIndex>) -> Result<()> {
        let is_absent =
            |&index: &EventIndex| !self.caches.events.contains_key(&(self.number, index));
        let absent = Vec::from_iter(events.filter(is_absent).collect::<BTreeSet<_>>());
        let events = self.store.events(self.number, &self.id, &absent)?;
        for event in events {
            self.remember_event(self.with_redaction_noted(event)?);
        }
        Ok(())
    }

    fn with_redaction_noted(&self, mut event: Event) -> Result<Arc<Event>> {
        event.is_stripped = *event.kind() == TimelineEventType::RoomPowerLevels
            && (self.store.may_be_targeted(event.hash())
                && self.times_stripped_or_restored(event.index)? % 2 == 1
                || self.were_stripped_in_absence(event.index)?);
        if *event.kind() == TimelineEventType::RoomPowerLevels
            && self.store.room_field(self.number, &vouched_field(event.index))? == Some(true)
        {
            event.pdu = event.vouched_for();
        }
        if event.is_join_that_can_lose_its_authorizer(self.version.get())
            && event.content().get() == r#"{"membership":"join"}"#
            && let Some(authorizer) =
                self.store.room_field::<String>(self.number, &authorizer_field(event.index))?
        {
            event.pdu = event.authorized_by(&authorizer);
        }
        Ok(Arc::new(event))
    }

    pub(crate) fn were_stripped_in_absence(&self, levels: EventIndex) -> Result<bool> {
        Ok(self.store.room_field(self.number, &stripped_in_absence_field(levels))? == Some(true))
    }

    pub(crate) fn times_stripped_or_restored(&self, levels: EventIndex) -> Result<u8> {
        Ok(self.store.room_field(self.number, &stripped_field(levels))?.unwrap_or(0))
    }

    pub(crate) fn at_hand(&self, index: EventIndex) -> Option<Arc<Event>> {
        self.caches.events.peek(&(self.number, index))
    }

    /// Only for what has been committed: after a failed commit the numbers are given out again.
    pub(crate) fn remember_event(&self, event: Arc<Event>) {
        if self.caches.purpose == Purpose::Serving || event.state_key().is_some() {
            self.caches.events.insert((self.number, event.index), event);
        }
    }

    /// For an event that has been erased or removed.
    pub(crate) fn forget_event(&self, index: EventIndex) {
        self.caches.events.remove(&(self.number, index));
    }

    /// Those of `events` that have not expired.
    pub(crate) fn still_stored(&self, events: Vec<EventIndex>) -> Result<Vec<EventIndex>> {
        let mut stored = Vec::new();
        for index in events {
            if self.at_hand(index).is_some() || self.store.has_event(self.number, index)? {
                stored.push(index);
            }
        }
        Ok(stored)
    }

    pub(crate) fn outbox(&self, range: Range<OutboxIndex>) -> Result<Vec<EventIndex>> {
        self.still_stored(self.store.outbox(self.number, range)?)
    }

    /// See [`Self::remember_event`].
    pub(crate) fn remember_node(&self, id: NodeId, node: Arc<Node>) {
        self.caches.nodes.insert((self.number, id), node);
    }
}

impl Graph for ReadCache {
    type Error = Error;

    fn event(&self, index: EventIndex) -> Result<Arc<Event>> {
        let load = || self.with_redaction_noted(self.store.event(self.number, &self.id, index)?);
        self.caches.events.get_or_insert_with(&(self.number, index), load)
    }

    fn node(&self, id: NodeId) -> Result<Arc<Node>> {
        let load = || self.store.state_node(self.number, id).map(Arc::new);
        Ok(self.caches.nodes.get_or_insert_with(&(self.number, id), load)?)
    }

    fn late_auth(&self) -> Result<Arc<LateAuth>> {
        Ok(self.store.room_field(self.number, LATE_AUTH_FIELD)?.unwrap_or_default())
    }

    fn citers(&self, cited: EventIndex, after: EventIndex) -> Result<Vec<EventIndex>> {
        Ok(self.store.citers(self.number, cited, after)?)
    }
}
