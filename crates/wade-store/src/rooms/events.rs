//! Events and state nodes: the parts of a room that never change.

use std::collections::{BTreeMap, BTreeSet};

use ruma::{RoomId, ServerName, api::Direction};
use wade_graph::{Body, Event, EventHash, EventIndex, Glance, Membership, Node, NodeId, PackedPdu};

use super::{
    EventMeta, KnownHashes, RoomNumber, index_of,
    record::{AuthNumbers, Hashes, PackedEvent, Record, Summary, garbled, gone},
};
use crate::{
    Batch, Error, Result, Store, StreamPosition,
    tables::Table,
    value::{Row, pack, params, unpack},
};

/// How many events a search reads at once, and finds before it stops.
const SEARCH_STEP: usize = 256;

#[derive(Debug)]
pub struct Found {
    pub hash: EventHash,
    pub index: EventIndex,
    pub summary: Summary,
    pub meta: EventMeta,
}

#[derive(Debug)]
pub struct EventRecord {
    pub event: Event,
    /// Whether some redaction names it, valid or not.
    pub is_targeted: bool,
}

/// What one shelf has for some events.
struct Records(BTreeMap<u64, Vec<u8>>);

impl Records {
    fn get(&self, index: EventIndex) -> Result<&[u8]> {
        self.0.get(&index.0.into()).map(Vec::as_slice).ok_or_else(gone)
    }

    fn open(&self, indexes: &[EventIndex]) -> Result<Vec<(EventIndex, Record<'_>)>> {
        indexes.iter().map(|&index| Ok((index, unpack(self.get(index)?)?))).collect()
    }
}

impl Store {
    /// Many events, in the order asked for. `id` is the room's.
    pub fn events(
        &self,
        room: RoomNumber,
        id: &RoomId,
        indexes: &[EventIndex],
    ) -> Result<Vec<Event>> {
        let bytes = self.of_events(Table::Events, room, indexes.iter().copied())?;
        let records = bytes.open(indexes)?;
        let hashes = self.hashes_of(room, records.iter().flat_map(|(at, it)| it.mentions(*at)))?;
        let packed = records.into_iter().map(|(at, it)| it.packed(at, |it| hashes.hash(it)));
        packed.map(|event| event?.unpack(id)).collect()
    }

    /// A part of [`Self::events`], for a fraction of the work.
    pub fn glances(
        &self,
        room: RoomNumber,
        id: &RoomId,
        indexes: &[EventIndex],
    ) -> Result<Vec<Glance>> {
        let bytes = self.of_events(Table::Events, room, indexes.iter().copied())?;
        let glance = |(index, record): (_, Record<'_>)| match Glance::of_packed(record.rest) {
            Some(glance) => Ok(glance),
            None => self.event(room, id, index).map(|event| Glance::of(&event)),
        };
        bytes.open(indexes)?.into_iter().map(glance).collect()
    }

    /// In the order asked for. `known` must be of this room.
    pub fn packed_events(
        &self,
        room: RoomNumber,
        indexes: &[EventIndex],
        known: &mut KnownHashes,
    ) -> Result<Vec<PackedEvent>> {
        let bytes = self.of_events(Table::Events, room, indexes.iter().copied())?;
        let records = bytes.open(indexes)?;
        known.learn(self, room, records.iter().flat_map(|(at, it)| it.mentions(*at)))?;
        records.into_iter().map(|(at, it)| it.packed(at, |it| known.hash(it))).collect()
    }

    pub fn event(&self, room: RoomNumber, id: &RoomId, index: EventIndex) -> Result<Event> {
        self.events(room, id, &[index])?.pop().ok_or_else(gone)
    }

    /// [`Self::events`], for showing them.
    pub fn event_records(
        &self,
        room: RoomNumber,
        id: &RoomId,
        indexes: &[EventIndex],
    ) -> Result<Vec<EventRecord>> {
        let events = self.events(room, id, indexes)?;
        let suspects = events.iter().filter(|event| self.may_be_targeted(event.hash()));
        let each = Vec::from_iter(suspects.map(|event| params![event.hash()]));
        let rows = self
            .database
            .query_each("SELECT target FROM redactions WHERE target = ?1 LIMIT 1", &each)?;
        let targets =
            rows.into_iter().map(Row::read).collect::<Result<BTreeSet<(EventHash,)>>>()?;
        let is_targeted = |hash| targets.contains(&(hash,)) || self.is_redaction_owed(hash);
        let record = |event: Event| EventRecord { is_targeted: is_targeted(event.hash()), event };
        Ok(events.into_iter().map(record).collect())
    }

    /// In the order asked for.
    pub fn hashes(&self, room: RoomNumber, indexes: &[EventIndex]) -> Result<Vec<EventHash>> {
        let hashes = self.hashes_of(room, indexes.iter().copied())?;
        indexes.iter().map(|&index| hashes.hash(index)).collect()
    }

    /// The numbers of up to `limit` stored events, starting at `from`.
    pub fn events_from(
        &self,
        room: RoomNumber,
        from: EventIndex,
        limit: usize,
    ) -> Result<Vec<EventIndex>> {
        let mut unread = from.0.into()..1 << u32::BITS;
        let records = self.stretch(Table::Events, room, &mut unread, Direction::Forward, limit)?;
        Ok(records.iter().map(|(index, _)| index_of(*index)).collect())
    }

    /// In the order asked for.
    pub fn summaries(&self, room: RoomNumber, indexes: &[EventIndex]) -> Result<Vec<Summary>> {
        let bytes = self.of_events(Table::Events, room, indexes.iter().copied())?;
        indexes.iter().map(|&index| unpack::<Record<'_>>(bytes.get(index)?)?.summary()).collect()
    }

    pub fn summary(&self, room: RoomNumber, index: EventIndex) -> Result<Summary> {
        let bytes = self.record(Table::Events, room, index.0.into())?.ok_or_else(gone)?;
        unpack::<Record<'_>>(&bytes)?.summary()
    }

    /// Visits those of `hashes` that are stored, in the order on disk, and gives back the others.
    pub fn find_events(
        &self,
        room: RoomNumber,
        hashes: Vec<EventHash>,
        mut visit: impl FnMut(Found),
    ) -> Result<Vec<EventHash>> {
        let (mut candidates, mut is_held) = (Vec::new(), vec![false; hashes.len()]);
        for (step, some) in hashes.chunks(SEARCH_STEP).enumerate() {
            for (at, like) in (step * SEARCH_STEP..).zip(self.events_like(some)?) {
                let here = like.into_iter().filter(|like| like.0 == room);
                candidates.extend(here.map(|(_, index)| (index, at)));
            }
        }
        candidates.sort_unstable();
        for some in candidates.chunks(SEARCH_STEP) {
            let indexes = || some.iter().map(|&(index, _)| index);
            let (theirs, records) =
                (self.hashes_of(room, indexes())?, self.of_events(Table::Events, room, indexes())?);
            let event_meta = self.of_events(Table::EventMeta, room, indexes())?;
            for &(index, at) in some {
                let hash = hashes[at];
                // One that has expired meanwhile has no hash.
                if theirs.0.get(&index) == Some(&hash) {
                    is_held[at] = true;
                    let summary = unpack::<Record<'_>>(records.get(index)?)?.summary()?;
                    let meta = event_meta.0.get(&index.0.into()).map(|it| EventMeta::unpack(it));
                    visit(Found {
                        hash,
                        index,
                        summary,
                        meta: meta.transpose()?.unwrap_or_default(),
                    });
                }
            }
        }
        Ok(hashes
            .into_iter()
            .zip(is_held)
            .filter(|(_, is_held)| !is_held)
            .map(|(hash, _)| hash)
            .collect())
    }

    pub(super) fn hashes_of(
        &self,
        room: RoomNumber,
        events: impl Iterator<Item = EventIndex>,
    ) -> Result<Hashes> {
        let mut hashes = BTreeMap::new();
        let is_unknown = |&index: &EventIndex| {
            self.hashes.get(&(room, index)).map(|hash| hashes.insert(index, hash)).is_none()
        };
        for (index, bytes) in self.of_events(Table::Hashes, room, events.filter(is_unknown))?.0 {
            let hash = EventHash(bytes.try_into().map_err(|_| garbled())?);
            self.hashes.insert((room, index_of(index)), hash);
            hashes.insert(index_of(index), hash);
        }
        Ok(Hashes(hashes))
    }

    fn of_events(
        &self,
        table: Table,
        room: RoomNumber,
        events: impl Iterator<Item = EventIndex>,
    ) -> Result<Records> {
        self.records(table, room, events.map(|index| index.0.into())).map(Records)
    }

    /// The next few events, starting at `from`, that may bear `server`'s signature. It reads the
    /// whole room, since an index would cost every event something for a very rare question.
    pub fn signed_by(
        &self,
        room: RoomNumber,
        server: &ServerName,
        from: EventIndex,
    ) -> Result<Vec<EventIndex>> {
        let (mut unread, mut found) = (from.0.into()..1 << u32::BITS, Vec::new());
        while !unread.is_empty() && found.len() < SEARCH_STEP {
            for (index, bytes) in
                self.stretch(Table::Events, room, &mut unread, Direction::Forward, SEARCH_STEP)?
            {
                let rest = unpack::<Record<'_>>(&bytes)?.rest;
                let may_be = PackedPdu::may_be_signed_by(rest, server).ok_or_else(garbled)?;
                found.extend(may_be.then(|| index_of(index)));
            }
        }
        Ok(found)
    }

    /// The state events without their content among the next `limit` events, starting at `from`, and
    /// where to go on. `None` if no event is left.
    pub fn stripped_state(
        &self,
        room: RoomNumber,
        from: EventIndex,
        limit: usize,
    ) -> Result<Option<(Vec<EventIndex>, EventIndex)>> {
        let (mut unread, mut found) = (from.0.into()..1 << u32::BITS, Vec::new());
        let records = self.stretch(Table::Events, room, &mut unread, Direction::Forward, limit)?;
        for (index, bytes) in &records {
            let Summary { intact, slot, .. } = unpack::<Record<'_>>(bytes)?.summary()?;
            found.extend((!intact && slot.is_some()).then(|| index_of(*index)));
        }
        Ok(records.last().map(|(last, _)| (found, index_of(last + 1))))
    }

    /// The state events that have got their content, or may have been redacted, after `since`.
    pub fn content_changes(
        &self,
        room: RoomNumber,
        since: StreamPosition,
    ) -> Result<Vec<EventHash>> {
        let sql = "SELECT DISTINCT event FROM content_changes WHERE room = ?1 AND position > ?2";
        self.values(sql, params![room, since])
    }

    /// False only if no redaction names it.
    pub fn may_be_targeted(&self, event: EventHash) -> bool {
        self.committer.targets.may_include(event)
    }

    /// The redactions that name `target`, valid or not.
    pub fn redactions(&self, room: RoomNumber, target: EventHash) -> Result<Vec<EventIndex>> {
        if !self.may_be_targeted(target) {
            return Ok(Vec::new());
        }
        let sql =
            "SELECT key FROM redactions WHERE target = ?1 AND key >= ?2 AND key < ?3 ORDER BY key";
        let keys = self.values(sql, params![target, room.keys().start, room.keys().end])?;
        Ok(keys.into_iter().map(index_of).collect())
    }

    /// What the redactions from `since` on name, oldest first. It reads all redactions, for a rare question.
    pub fn targets_since(&self, room: RoomNumber, since: EventIndex) -> Result<Vec<EventHash>> {
        let sql = "SELECT target FROM redactions WHERE key >= ?1 AND key < ?2 ORDER BY key";
        self.values(sql, params![room.key(since.0), room.keys().end])
    }

    /// The redactions from `since` on. It too reads them all.
    pub fn redactions_since(&self, room: RoomNumber, since: EventIndex) -> Result<Vec<EventIndex>> {
        let sql = "SELECT key FROM redactions WHERE key >= ?1 AND key < ?2";
        let keys = self.values(sql, params![room.key(since.0), room.keys().end])?;
        Ok(keys.into_iter().map(index_of).collect())
    }

    pub fn state_node(&self, room: RoomNumber, id: NodeId) -> Result<Node> {
        let node = self.record(Table::Nodes, room, id.0.get())?;
        unpack(&node.ok_or_else(|| Error::damaged("a state node is gone"))?)
    }
}

impl Batch {
    /// `parents` has the numbers of those of its `prev_events` that are stored, in their order.
    pub fn add_event(
        &mut self,
        room: RoomNumber,
        event: &Event,
        body: Body,
        numbers: AuthNumbers,
        parents: &[Option<EventIndex>],
    ) {
        self.changes.put(Table::Hashes, room, event.index.0.into(), event.hash().0.to_vec());
        self.changes.put(
            Table::Events,
            room,
            event.index.0.into(),
            Record::pack(event, body, numbers, parents),
        );
    }

    /// [`Self::add_event`] for an intact member event that is packed already.
    pub fn add_packed_member(
        &mut self,
        room: RoomNumber,
        event: &PackedEvent,
        membership: Membership,
        parents: &[Option<EventIndex>],
    ) {
        let record = Record::of_packed(event, Body::Intact, Some(membership), parents);
        self.changes.put(Table::Hashes, room, event.index.0.into(), event.hash.0.to_vec());
        self.changes.put(Table::Events, room, event.index.0.into(), record);
    }

    /// Swaps a redacted copy of an event for the intact one.
    pub fn restore_event(&mut self, room: RoomNumber, event: &Event, numbers: AuthNumbers) {
        self.note_changed_event(room, event.hash());
        self.changes.put(
            Table::Events,
            room,
            event.index.0.into(),
            Record::pack(event, Body::Intact, numbers, &[]),
        );
    }

    /// See [`Store::content_changes`].
    pub fn add_content_change(&mut self, room: RoomNumber, event: EventHash) {
        let sql = "INSERT INTO content_changes VALUES (?1, ?2, ?3) ON CONFLICT DO NOTHING";
        self.push_at_position(sql, params![room, event]);
    }

    /// Has the event indexed again.
    pub(super) fn note_changed_event(&mut self, room: RoomNumber, event: EventHash) {
        let sql = "INSERT INTO changed_events VALUES (?1, ?2, ?3) ON CONFLICT DO NOTHING";
        self.push_at_position(sql, params![room, event]);
    }

    /// Each is an event and a state event that cites it.
    pub fn add_auth_edges(&mut self, room: RoomNumber, edges: &BTreeSet<(EventIndex, EventIndex)>) {
        let edges = edges.iter().map(|&(cited, citer)| (room, cited, citer));
        self.changes.citations.append(&mut edges.collect());
    }

    pub fn add_redaction(&mut self, room: RoomNumber, target: EventHash, redaction: EventIndex) {
        let sql = "INSERT INTO redactions VALUES (?1, ?2) ON CONFLICT DO NOTHING";
        self.push(sql, params![target, room.key(redaction.0)]);
        self.targets.push(target);
        self.add_erasure(room, target);
    }

    pub fn add_state_node(&mut self, room: RoomNumber, id: NodeId, node: &Node) {
        self.changes.put(Table::Nodes, room, id.0.get(), pack(node));
    }
}
