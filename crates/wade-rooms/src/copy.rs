//! Taking a room over from the homeserver that had our name before (journal/importing-synapse.md).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use ruma::{EventId, OwnedEventId, OwnedServerName, RoomId};
use wade_graph::{
    AuthEvents, Digest, Edits, Entry, Event, EventHash, EventIndex, Identity, Pdu, Prefix,
    RoomVersion, Slot, State, Unauthorized, Unverified,
};
use wade_store::{Batch, Store, rooms::Verdict};

use crate::{
    Result,
    cache::{Caches, ReadCache},
    engine::{Copier, Engine, Placement},
    redactions::inherited_field,
    tuning::Tuning,
};

/// What is held in memory between two commits.
const CHANGES_PER_COMMIT: usize = 8192;
const BYTES_PER_COMMIT: usize = 16 << 20;

/// A state as the other server lists it.
pub type ListedState = BTreeMap<Slot, EventHash>;

/// A slot in which a state differs from a [`ListedState`].
#[derive(Clone, Copy, Debug)]
pub struct Difference {
    pub slot: Slot,
    pub held: Option<EventHash>,
    pub listed: Option<EventHash>,
}

/// A room that is being copied into a stopped server. It blocks.
///
/// The verdicts, the states and the heads are the other server's, and the operator vouches for them.
/// Only the current state is worked out, by resolving the heads. The room appears when the copy is
/// [finished](Self::finish). Until then, [`Self::erase_unfinished`] removes it.
pub struct RoomCopy {
    copier: Copier,
    version: RoomVersion,
    /// The events that are in the timeline.
    appended: roaring::RoaringBitmap,
    changes: usize,
    bytes: usize,
}

impl RoomCopy {
    pub fn begin(
        store: &Store,
        identity: Arc<Identity>,
        id: &RoomId,
        version: RoomVersion,
    ) -> Result<Self> {
        let cache = ReadCache {
            number: store.unused_room_number()?,
            id: id.to_owned(),
            version: version.into(),
            store: store.clone(),
            caches: Arc::new(Caches::default()),
            tuning: &Tuning::DEFAULT,
        };
        Ok(Self {
            copier: Copier::new(Engine::load(cache, identity)?),
            version,
            appended: Default::default(),
            changes: 0,
            bytes: 0,
        })
    }

    /// Removes what the last copy has written, if it was never finished.
    pub fn erase_unfinished(store: &Store) -> Result<()> {
        let finished = store.rooms()?.into_iter().map(|room| room.number).max();
        match store.highest_room_in_use()?.filter(|&last| Some(last) != finished) {
            Some(unfinished) => Ok(store.erase_unannounced_room(unfinished)?),
            None => Ok(()),
        }
    }

    #[cfg(test)]
    pub(crate) fn engine(&mut self) -> &mut Engine {
        self.copier.engine()
    }

    pub fn find(&mut self, id: &EventId) -> Result<Option<Arc<Event>>> {
        self.copier.find(id)
    }

    /// Those that must be stored before `event` can be.
    pub fn missing_auth_events(&mut self, event: &Pdu) -> Result<Vec<OwnedEventId>> {
        Ok(self.copier.engine().judge().authorizers(event)?.err().unwrap_or_default())
    }

    /// Stores a new event as an outlier. If it is accepted although its auth events, as they are
    /// now, do not allow it, this also says why they do not.
    #[expect(clippy::disallowed_methods, reason = "the operator has chosen these events")]
    pub fn store(
        &mut self,
        event: Unverified,
        verdict: Verdict,
    ) -> Result<(Arc<Event>, Option<Unauthorized>)> {
        self.commit_if_due()?;
        self.bytes += event.claimed().size();
        self.copier.store(event.take_from_operator(), verdict)
    }

    /// Puts a stored event at the end of the timeline. Live events must come in the order of their
    /// positions.
    pub fn append(&mut self, event: &Event, placement: Placement) -> Result<()> {
        self.commit_if_due()?;
        self.appended.insert(event.index.0);
        self.copier.append(event, placement)
    }

    /// Has a stored redaction count whatever our own rules say, since it did on the other server.
    pub fn enforce_redaction(&mut self, redaction: &Event) -> Result<()> {
        self.commit_if_due()?;
        let room = self.copier.engine().base.cache().number;
        self.batch().set_room_field(room, &inherited_field(redaction.index), &true);
        Ok(())
    }

    /// Replaces stored events with their redacted forms for good, unless authorization needs them whole.
    pub fn erase(&mut self, events: &[Arc<Event>]) -> Result<()> {
        self.commit()?;
        self.copier.engine().erase_all(events)
    }

    pub fn edit_state(&mut self, state: State, edits: Edits) -> Result<State> {
        self.changes += edits.len();
        self.copier.engine().base.edit_state(state, edits)
    }

    pub fn differences(&self, state: State, mut listed: ListedState) -> Result<Vec<Difference>> {
        let mut differences = Vec::new();
        for entry in state.entries(self.copier.graph(), Prefix::ALL) {
            let (slot, held) = entry.map(|entry| (entry.slot, Some(entry.hash)))?;
            let listed = listed.remove(&slot);
            differences.extend((held != listed).then_some(Difference { slot, held, listed }));
        }
        let only_listed = |(slot, hash)| Difference { slot, held: None, listed: Some(hash) };
        Ok(differences.into_iter().chain(listed.into_iter().map(only_listed)).collect())
    }

    pub(crate) fn has_place(&mut self, id: &EventId) -> Result<bool> {
        Ok(self.find(id)?.is_some_and(|event| self.appended.contains(event.index.0)))
    }

    /// The state after an event whose parents are all in the timeline, and the entry that it replaces.
    pub(crate) fn derive(
        &mut self,
        event: &Event,
        is_rejected: bool,
    ) -> Result<(State, Option<Entry>)> {
        let parents = event.prev_events();
        for parent in parents {
            if !self.has_place(parent)? {
                return Err(crate::Error::invalid(format!(
                    "no earlier line places its parent {parent}"
                )));
            }
        }
        let before = if parents.is_empty() { State::EMPTY } else { self.set_heads(parents)? };
        let (graph, version) = (self.copier.graph(), self.version);
        let Some(entry) = event.entry().filter(|_| !is_rejected) else { return Ok((before, None)) };
        let replaced = before.get(graph, entry.slot)?;
        let slots = event.auth_slots(version).unwrap_or_default();
        let found = slots.into_iter().filter_map(|slot| before.event(graph, slot).transpose());
        if found.collect::<Result<AuthEvents>>()?.check(version, event).is_err() {
            return Ok((before, replaced));
        }
        Ok((self.edit_state(before, Edits::from([(entry.slot, Some(entry))]))?, replaced))
    }

    pub(crate) fn digest_and_members(&self, state: State) -> Result<(Digest, u32)> {
        let graph = self.copier.graph();
        Ok((state.digest(graph)?, state.tally(graph, Prefix::MEMBERS)?.joined))
    }

    /// Ends the timeline, and gives the current state.
    pub fn set_heads(&mut self, heads: &[OwnedEventId]) -> Result<State> {
        self.copier.set_heads(heads)
    }

    /// The servers that have a joined member in `state`, which may include ours.
    pub fn servers_in(&mut self, state: State) -> Result<BTreeSet<OwnedServerName>> {
        self.copier.engine().outbox().servers_in(state)
    }

    /// Once the heads are set, what is added to it is committed together with the room.
    pub fn batch(&mut self) -> &mut Batch {
        self.copier.batch()
    }

    /// Makes the room appear. Each server in `owed` is to be sent the `undelivered` events from its
    /// index on, as far as it was in the room at each of them.
    pub fn finish(
        self,
        undelivered: &[EventIndex],
        owed: &BTreeMap<OwnedServerName, usize>,
    ) -> Result<()> {
        self.copier.finish(undelivered, owed)
    }

    fn commit_if_due(&mut self) -> Result<()> {
        self.changes += 1;
        if self.changes > CHANGES_PER_COMMIT || self.bytes > BYTES_PER_COMMIT {
            self.commit()?;
        }
        Ok(())
    }

    pub(crate) fn commit(&mut self) -> Result<()> {
        (self.changes, self.bytes) = (0, 0);
        self.copier.commit()
    }
}
