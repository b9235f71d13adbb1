//! The room as its writer sees it: what is on disk, with what is about to be laid over it.

mod changes;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    num::NonZeroU64,
    sync::{Arc, Weak},
};

use quick_cache::unsync::Cache;
use ruma::EventId;
use serde::{Deserialize, Serialize};
use wade_graph::{
    Body, Digest, Event, EventHash, EventIndex, Graph, GraphMut, LateAuth, Node, NodeId, Pdu,
    Standpoint,
};
use wade_store::{
    Batch, Store, StreamPosition,
    rooms::{AuthNumbers, EventMeta, LogIndex, LogRow, PackedEvent, RoomNumber},
};

use super::{
    Base,
    agenda::absent_parents::PassedThrough,
    flags::Flags,
    piecewise::PiecewiseSaved,
    saved::{Saved, save_parts},
};
use crate::{
    Error, Result,
    cache::{
        LATE_AUTH_FIELD, ReadCache, authorizer_field, stripped_field, stripped_in_absence_field,
        vouched_field,
    },
    prechecked::AllowedMember,
    room_fields::OUTSIDE,
};

const RECENT_SENDERS: usize = 4096;
const RECENT_NODES: usize = 8192;

pub(crate) struct WriteBuffer {
    pub(crate) cache: ReadCache,
    /// Writes that nothing reads back before the commit.
    pub(crate) batch: Batch,
    /// Spares a sender's next message the rules, and the loading of the sender's member event.
    pub(crate) allowed: Cache<Standpoint, ()>,
    pub(crate) late_auth: Saved<Arc<LateAuth>>,
    pub(crate) passed_through: PiecewiseSaved<PassedThrough>,
    counters: Saved<Counters>,
    outside: Flags,
    draft: Uncommitted,
    /// Pending events are in memory anyway, however many of them the room's cache has dropped.
    pending_events: HashMap<EventIndex, Weak<Event>>,
    recent_ids: Cache<EventHash, EventIndex>,
    /// A pending event is compared with the stored copy each time that it is looked at.
    recent_bodies: Cache<EventIndex, Body>,
    recent_metas: Cache<EventIndex, EventMeta>,
    recent_rows: Cache<LogIndex, LogRow>,
    /// The merges of a wide graph make the same subtrees again and again.
    recent_nodes: Cache<Digest, NodeId>,
}

/// Whether an event that is being stored is likely to be read soon.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Demand {
    Soon,
    /// One of a resync's hundreds of thousands, which would push the live events out of the caches.
    Seldom,
}

#[derive(Default, Serialize, Deserialize)]
struct Counters {
    events: u32,
    nodes: u64,
}

const COUNTERS_FIELD: &str = "counters";

/// The ends of the numbers that a room has given to events and to state nodes.
pub(crate) fn stored_counts(store: &Store, room: RoomNumber) -> Result<(u64, u64)> {
    let Counters { events, nodes } = store.room_field(room, COUNTERS_FIELD)?.unwrap_or_default();
    Ok((events.into(), nodes + 1))
}

#[derive(Default)]
struct Uncommitted {
    ids: HashMap<EventHash, EventIndex>,
    seldom_read: Vec<EventIndex>,
    events: HashMap<EventIndex, (Arc<Event>, Body)>,
    /// Those that are parsed only if somebody asks for them, by number.
    packed: Vec<PackedEvent>,
    auth_edges: BTreeSet<(EventIndex, EventIndex)>,
    nodes: BTreeMap<NodeId, Arc<Node>>,
    metas: BTreeMap<EventIndex, EventMeta>,
    log: BTreeMap<LogIndex, LogRow>,
}

impl Uncommitted {
    fn packed(&self, index: EventIndex) -> Option<&PackedEvent> {
        self.packed.first().filter(|first| first.index <= index)?;
        Some(&self.packed[self.packed.binary_search_by_key(&index, |it| it.index).ok()?])
    }
}

impl WriteBuffer {
    pub(super) fn load(cache: ReadCache) -> Result<Self> {
        let recent = cache.caches.recent_events();
        Ok(Self {
            late_auth: Saved::load(&cache, LATE_AUTH_FIELD)?,
            passed_through: PiecewiseSaved::load(&cache, "passed through")?,
            counters: Saved::load(&cache, COUNTERS_FIELD)?,
            cache,
            batch: Batch::default(),
            allowed: Cache::new(RECENT_SENDERS),
            outside: Flags::named(OUTSIDE),
            draft: Uncommitted::default(),
            pending_events: HashMap::new(),
            recent_ids: Cache::new(recent),
            recent_bodies: Cache::new(recent),
            recent_rows: Cache::new(recent),
            recent_metas: Cache::new(recent),
            recent_nodes: Cache::new(RECENT_NODES),
        })
    }

    pub(crate) fn find(&mut self, id: &EventId) -> Result<Option<EventIndex>> {
        EventHash::of(id).map_or(Ok(None), |hash| self.find_hash(hash))
    }

    pub(crate) fn find_hash(&mut self, hash: EventHash) -> Result<Option<EventIndex>> {
        if let Some(index) = self.at_hand(hash) {
            return Ok(Some(index));
        }
        let found = self.cache.store.index_of(self.cache.number, hash)?;
        Ok(found.inspect(|&index| self.recent_ids.insert(hash, index)))
    }

    /// Whether [`Self::find`] would find it without a read.
    pub(crate) fn has_at_hand(&self, id: &EventId) -> bool {
        EventHash::of(id).is_some_and(|hash| self.at_hand(hash).is_some())
    }

    /// For a stored event whose number is known in another way.
    pub(crate) fn note_number(&mut self, hash: EventHash, index: EventIndex) {
        self.recent_ids.insert(hash, index);
    }

    fn at_hand(&self, hash: EventHash) -> Option<EventIndex> {
        self.draft.ids.get(&hash).or_else(|| self.recent_ids.get(&hash)).copied()
    }

    pub(crate) fn find_copy(&mut self, id: &EventId) -> Result<Option<(EventIndex, Body)>> {
        let Some(index) = self.find(id)? else { return Ok(None) };
        let drafted = self.draft.events.get(&index).map(|(_, body)| body);
        let drafted = drafted.or_else(|| self.draft.packed(index).and(Some(&Body::Intact)));
        if let Some(&body) = drafted.or_else(|| self.recent_bodies.get(&index)) {
            return Ok(Some((index, body)));
        }
        let body = self.cache.body(index)?;
        self.recent_bodies.insert(index, body);
        Ok(Some((index, body)))
    }

    /// The number that the next stored event will get.
    pub(crate) fn events_end(&self) -> EventIndex {
        EventIndex(self.counters.events)
    }

    /// [`Self::events_end`] as of the last commit.
    pub(crate) fn committed_events_end(&self) -> EventIndex {
        EventIndex(self.counters.events - self.draft.ids.len() as u32)
    }

    /// Whether `event` has been stored since the last commit.
    pub(crate) fn is_uncommitted(&self, event: &Event) -> bool {
        self.draft.ids.contains_key(&event.hash())
    }

    /// Spares the children of a stored event the search for its number.
    pub(crate) fn expect_children(&mut self, event: &Event) {
        self.recent_ids.insert(event.hash(), event.index);
    }

    /// Does not read `event` from the store for as long as the caller holds it.
    pub(crate) fn keep_at_hand(&mut self, event: &Arc<Event>) {
        self.pending_events.insert(event.index, Arc::downgrade(event));
    }

    /// The event's number and standing, if it is stored.
    pub(crate) fn find_meta(&mut self, id: &EventId) -> Result<Option<(EventIndex, EventMeta)>> {
        EventHash::of(id).map_or(Ok(None), |hash| self.find_meta_of(hash))
    }

    pub(crate) fn find_meta_of(
        &mut self,
        hash: EventHash,
    ) -> Result<Option<(EventIndex, EventMeta)>> {
        self.find_hash(hash)?.map(|index| Ok((index, self.meta(index)?))).transpose()
    }

    pub(crate) fn meta(&mut self, index: EventIndex) -> Result<EventMeta> {
        let known = self.draft.metas.get(&index).or_else(|| self.recent_metas.get(&index));
        if let Some(&meta) = known {
            return Ok(meta);
        } else if self.draft.packed(index).is_some() {
            return Ok(EventMeta::default());
        }
        let meta = self.cache.store.meta(self.cache.number, index)?;
        self.recent_metas.insert(index, meta);
        Ok(meta)
    }

    /// See [`OUTSIDE`], as for the next two.
    pub(crate) fn is_from_outside(&mut self, event: EventIndex) -> Result<bool> {
        self.outside.has(&self.cache, event)
    }

    pub(crate) fn mark_from_outside(&mut self, event: EventIndex) -> Result<()> {
        self.outside.add(&self.cache, event)
    }

    pub(crate) fn unmark_from_outside(&mut self, event: EventIndex) -> Result<bool> {
        self.outside.remove(&self.cache, event)
    }

    pub(crate) fn add_event(
        &mut self,
        pdu: Pdu,
        auth: Vec<EventIndex>,
        body: Body,
        demand: Demand,
    ) -> Result<Arc<Event>> {
        // A parent's number only saves the bytes of its ID, which is not always worth a search.
        let parents = pdu.prev_events().iter().map(|parent| match demand {
            Demand::Soon => self.find(parent),
            Demand::Seldom => Ok(EventHash::of(parent).and_then(|hash| self.at_hand(hash))),
        });
        let parents = parents.collect::<Result<Vec<_>>>()?;
        let (room, index) = (self.cache.number, EventIndex(self.counters.events));
        let (mut event, mut body) = (Arc::new(Event::new(index, pdu, auth)), body);
        // It is stored as erased. Other kinds are needed whole, and are hidden when they are read.
        if self.cache.store.is_redaction_owed(event.hash())
            && event.state_key().is_none()
            && !event.is_redaction()
        {
            (event, body) = (self.cache.redacted_copy(&event), Body::Intact);
        }
        let numbers = self.auth_numbers(&event)?;
        self.counters.events += 1;
        self.batch.add_event(room, &event, body, numbers, &parents);
        if let Some(target) =
            event.redacts(self.cache.version.get()).and_then(|id| EventHash::of(&id))
        {
            self.batch.add_redaction(room, target, index);
        }
        if body == Body::Intact && self.cache.store.may_be_targeted(event.hash()) {
            self.batch.add_erasure(room, event.hash());
        }
        // Only state events are ever in an auth chain.
        if event.state_key().is_some() {
            self.draft.auth_edges.extend(event.auth.iter().map(|&cited| (cited, index)));
        }
        self.draft.ids.insert(event.hash(), index);
        self.draft.seldom_read.extend((demand == Demand::Seldom).then_some(index));
        self.draft.events.insert(index, (event.clone(), body));
        self.recent_metas.insert(index, EventMeta::default());
        Ok(event)
    }

    /// [`Self::add_event`] for one that is [seldom](Demand::Seldom) read, and that no redaction names.
    pub(crate) fn add_packed(&mut self, member: AllowedMember, auth: Vec<EventIndex>) {
        let AllowedMember { hash, membership, packed: pdu, .. } = member;
        let parents = Vec::from_iter(pdu.parents.iter().map(|&parent| self.at_hand(parent)));
        let event = PackedEvent { index: self.events_end(), hash, auth, pdu };
        self.counters.events += 1;
        self.batch.add_packed_member(self.cache.number, &event, membership, &parents);
        self.draft.auth_edges.extend(event.auth.iter().map(|&cited| (cited, event.index)));
        self.draft.ids.insert(hash, event.index);
        self.draft.packed.push(event);
    }

    /// The store rebuilds an event's `auth_events` from their numbers, unless it is told not to.
    fn auth_numbers(&mut self, event: &Event) -> Result<AuthNumbers> {
        for (at, id) in event.auth_events().iter().enumerate() {
            if self.find(id)?.is_none_or(|index| event.auth.get(at) != Some(&index)) {
                return Ok(AuthNumbers::WithSubstitutes);
            }
        }
        Ok(AuthNumbers::AsCited)
    }

    /// Swaps a redacted copy for the intact `pdu`.
    pub(crate) fn restore(&mut self, index: EventIndex, pdu: Pdu) -> Result<()> {
        let stored = self.event(index)?;
        let mut event = Event::new(index, pdu, stored.auth.clone());
        event.is_stripped = stored.is_stripped;
        let event = Arc::new(event);
        // The rules may read fields that the redacted copy lacked.
        self.allowed.clear();
        let numbers = self.auth_numbers(&event)?;
        self.batch.restore_event(self.cache.number, &event, numbers);
        if let Some(target) =
            event.redacts(self.cache.version.get()).and_then(|id| EventHash::of(&id))
        {
            self.batch.add_redaction(self.cache.number, target, index);
        }
        self.draft.events.insert(index, (event, Body::Intact));
        Ok(())
    }

    /// Changes [`Event::is_stripped`], which has had so many `changes` before.
    pub(crate) fn toggle_stripped(&mut self, levels: &Event, changes: u8) -> Result<()> {
        self.batch.set_room_field(self.cache.number, &stripped_field(levels.index), &(changes + 1));
        self.mark_event(levels, |it| it.is_stripped = !it.is_stripped)
    }

    pub(crate) fn note_stripped_in_absence(&mut self, levels: &Event, were: bool) -> Result<()> {
        let field = stripped_in_absence_field(levels.index);
        self.batch.set_room_field(self.cache.number, &field, &were);
        let has_redaction = self.cache.times_stripped_or_restored(levels.index)? % 2 == 1;
        self.mark_event(levels, |it| it.is_stripped = were || has_redaction)
    }

    pub(crate) fn vouch_for(&mut self, levels: &Event) -> Result<()> {
        self.batch.set_room_field(self.cache.number, &vouched_field(levels.index), &true);
        self.mark_event(levels, |it| it.pdu = it.vouched_for())
    }

    /// The rules read a redacted copy of `join` as if it named `authorizer`, from when it is next loaded.
    pub(crate) fn note_authorizer(&mut self, join: EventIndex, authorizer: &str) {
        self.batch.set_room_field(self.cache.number, &authorizer_field(join), &authorizer);
    }

    pub(crate) fn vouch_for_authorizer(&mut self, join: &Event, authorizer: &str) -> Result<()> {
        self.note_authorizer(join.index, authorizer);
        let vouched = Event::new(join.index, join.authorized_by(authorizer), join.auth.clone());
        self.mark_event(join, |it| *it = vouched)
    }

    fn mark_event(&mut self, event: &Event, mark: impl FnOnce(&mut Event)) -> Result<()> {
        let body = self.find_copy(event.id())?.map_or(Body::Intact, |(_, body)| body);
        let mut event = event.clone();
        mark(&mut event);
        self.draft.events.insert(event.index, (Arc::new(event), body));
        Ok(())
    }

    pub(crate) fn log_row(&self, log_index: LogIndex) -> Result<Option<LogRow>> {
        match self.draft.log.get(&log_index).or_else(|| self.recent_rows.get(&log_index)) {
            Some(&row) => Ok(Some(row)),
            None => Ok(self.cache.store.log_row(self.cache.number, log_index)?),
        }
    }

    /// The events that have been stored, or have got their content, since the last commit.
    pub(crate) fn uncommitted_events(&self) -> impl Iterator<Item = &Event> {
        self.draft.events.values().map(|(event, _)| &**event)
    }

    /// The events whose records or rows have changed since the last commit. Some may be named twice.
    pub(crate) fn amended_events(&self) -> impl Iterator<Item = EventIndex> {
        self.draft.metas.keys().copied().chain(self.uncommitted_rows().map(|row| row.event))
    }

    pub(crate) fn uncommitted_rows(&self) -> impl Iterator<Item = &LogRow> {
        self.draft.log.values()
    }

    pub(crate) fn remove_log_row(&mut self, log_index: LogIndex) {
        self.recent_rows.remove(&log_index);
        self.batch.remove_log_row(self.cache.number, log_index);
    }

    pub(crate) fn forget_nodes(&mut self) {
        self.recent_nodes.clear();
    }

    /// [`crate::engine::Engine::commit`], which also puts the `erased` copies in place and removes events.
    pub(crate) fn commit_with_removals(
        &mut self,
        erased: &[Arc<Event>],
        removed: &BTreeMap<EventIndex, EventHash>,
    ) -> Result<()> {
        let room = self.cache.number;
        for event in erased {
            let numbers = self.auth_numbers(event)?;
            self.batch.erase_event(room, event, numbers);
        }
        self.cache.store.remove_events(
            room,
            &removed.keys().copied().collect(),
            &mut self.batch,
        )?;
        self.commit()?;
        removed.values().for_each(|hash| _ = self.recent_ids.remove(hash));
        for index in erased.iter().map(|event| event.index).chain(removed.keys().copied()) {
            self.recent_bodies.remove(&index);
            self.pending_events.remove(&index);
            self.cache.forget_event(index);
        }
        Ok(())
    }

    /// Returns once everything is on disk, with its position if there was anything.
    pub(crate) fn commit(&mut self) -> Result<Option<StreamPosition>> {
        self.pin_events_with_further_rows()?;
        save_parts!(self, cache, batch, {
            parts: [counters, late_auth, passed_through, outside],
            rest: [
                cache, batch, allowed, draft, pending_events, recent_ids, recent_bodies,
                recent_metas, recent_rows, recent_nodes,
            ],
        });
        let (room, mut batch) = (self.cache.number, std::mem::take(&mut self.batch));
        let mut draft = std::mem::take(&mut self.draft);
        batch.add_auth_edges(room, &draft.auth_edges);
        draft.nodes.iter().for_each(|(&id, node)| batch.add_state_node(room, id, node));
        draft.metas.iter().for_each(|(&at, meta)| batch.set_event_meta(room, at, meta));
        draft.log.values().for_each(|row| batch.set_log_row(room, row));
        if batch.is_empty() {
            return Ok(None);
        }
        // A commit that fails may be on the disk all the same, with content that the cache lacks.
        let forget = |_: &_| draft.events.keys().for_each(|&index| self.cache.forget_event(index));
        let position = self.cache.store.commit_blocking(batch).inspect_err(forget)?;

        draft.metas.into_iter().for_each(|(at, new)| self.recent_metas.insert(at, new));
        draft.log.into_iter().for_each(|(at, row)| self.recent_rows.insert(at, row));
        draft.seldom_read.iter().for_each(|index| drop(draft.events.remove(index)));
        for (event, body) in draft.events.into_values() {
            self.recent_ids.insert(event.hash(), event.index);
            self.recent_bodies.insert(event.index, body);
            self.pending_events.entry(event.index).and_modify(|it| *it = Arc::downgrade(&event));
            self.cache.remember_event(event);
        }
        draft.nodes.into_iter().for_each(|(id, node)| self.cache.remember_node(id, node));
        Ok(Some(position))
    }

    /// An event that comes again may get a row after the last that its own record names.
    fn pin_events_with_further_rows(&mut self) -> Result<()> {
        for row in Vec::from_iter(self.draft.log.values().copied()) {
            let meta = self.meta(row.event)?;
            if Some(row.log_index) > meta.log_index.max(meta.shown_early) {
                self.pin(row.event)?;
            }
        }
        Ok(())
    }
}

impl Graph for WriteBuffer {
    type Error = Error;

    fn event(&self, index: EventIndex) -> Result<Arc<Event>> {
        let uncommitted = self.draft.events.get(&index).map(|(event, _)| event.clone());
        match (uncommitted, self.draft.packed(index)) {
            (Some(event), _) => Ok(event),
            (None, Some(packed)) => Ok(packed.unpack(&self.cache.id)?.into()),
            (None, None) => {
                let pending = self.pending_events.get(&index).and_then(Weak::upgrade);
                pending.map_or_else(|| self.cache.event(index), Ok)
            }
        }
    }

    fn node(&self, id: NodeId) -> Result<Arc<Node>> {
        self.draft.nodes.get(&id).cloned().map_or_else(|| self.cache.node(id), Ok)
    }

    fn late_auth(&self) -> Result<Arc<LateAuth>> {
        Ok(self.late_auth.clone())
    }

    fn citers(&self, cited: EventIndex, after: EventIndex) -> Result<Vec<EventIndex>> {
        let committed = self.cache.citers(cited, after)?;
        if !committed.is_empty() {
            return Ok(committed);
        }
        let later = (cited, EventIndex(after.0 + 1))..=(cited, EventIndex(u32::MAX));
        Ok(self.draft.auth_edges.range(later).map(|&(_, citer)| citer).collect())
    }
}

impl GraphMut for WriteBuffer {
    fn add_node(&mut self, node: Node) -> NodeId {
        if let Some(&id) = self.recent_nodes.get(&node.digest()) {
            return id;
        }
        let id = NodeId(NonZeroU64::MIN.saturating_add(self.counters.nodes));
        self.counters.nodes += 1;
        self.recent_nodes.insert(node.digest(), id);
        self.draft.nodes.insert(id, Arc::new(node));
        id
    }
}

impl Base {
    /// Pending events are looked at again and again, and a backlog must not make each look a read from disk.
    pub(crate) fn fit_caches_to_pending(&mut self) {
        if self.buffer.pending_events.len() > 2 * self.pending.len() {
            self.buffer.pending_events.retain(|_, event| event.strong_count() > 0);
        }
        let WriteBuffer { cache, recent_ids, recent_bodies, recent_metas, recent_rows, .. } =
            &mut self.buffer;
        let wanted = (2 * self.pending.len()).next_power_of_two();
        let capacity = wanted.max(cache.caches.recent_events()) as u64;
        if capacity != recent_ids.capacity() {
            recent_ids.set_capacity(capacity);
            recent_bodies.set_capacity(capacity);
            recent_metas.set_capacity(capacity);
            recent_rows.set_capacity(capacity);
        }
    }
}
