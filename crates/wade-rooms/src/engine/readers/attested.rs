//! Keeping the list of [attested changes](crate::attested).

use std::collections::{BTreeSet, HashSet};

use ruma::{OwnedServerName, ServerName};
use wade_graph::{Event, EventHash, Pdu};
use wade_store::{Batch, rooms::LogIndex};

use crate::{
    Disputes, Error, Result,
    attested::{Attestation, Attested, AttestedChange, Obstacle},
    cache::ReadCache,
    engine::{
        Engine,
        saved::{Part, Saved},
    },
    restrictions::Restriction,
};

/// The list is saved whole. Any member can leave any number of times, so own leaves may fill only a quarter of it.
const MOST_ATTESTED: usize = 16_384;

const LIST_FIELD: &str = "attested changes";

fn copy_field(event: EventHash) -> String {
    format!("attested {}", event.event_id())
}

pub(crate) struct AttestedChanges {
    list: Attested,
    has_changed: bool,
    lifted: Saved<u64>,
    awaited: HashSet<EventHash>,
    /// The disputes as they were at the last review, unless something else calls for another.
    reviewed: Option<Disputes>,
}

impl AttestedChanges {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let (lifted, mut list) = (Saved::load(cache, "lifted attestations")?, Attested::default());
        list.lifted = *lifted;
        let saved: Option<Vec<(EventHash, Attestation)>> =
            cache.store.room_field(cache.number, LIST_FIELD)?;
        for (hash, attestation) in saved.into_iter().flatten() {
            let json: Option<String> = cache.store.room_field(cache.number, &copy_field(hash))?;
            let event = json.and_then(|json| Pdu::from_storage(hash, json).ok());
            let event = event.ok_or_else(|| Error::Lacks(hash.event_id()))?;
            list.insert(AttestedChange { event, attestation });
        }
        Ok(Self { list, has_changed: false, lifted, awaited: HashSet::new(), reviewed: None })
    }

    pub(crate) fn list(&self) -> &Attested {
        &self.list
    }

    /// `event` has been added to the graph.
    pub(crate) fn note_arrival(&mut self, event: &Event) {
        if self.awaited.contains(&event.hash()) {
            self.reviewed = None;
        }
    }

    fn insert(&mut self, change: AttestedChange) {
        self.list.insert(change);
        (self.has_changed, self.reviewed) = (true, None);
    }
}

impl Part for AttestedChanges {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.lifted.save(cache, batch);
        if std::mem::take(&mut self.has_changed) {
            let list =
                Vec::from_iter(self.list.iter().map(|it| (it.event.hash(), &it.attestation)));
            batch.set_room_field(cache.number, LIST_FIELD, &list);
        }
    }
}

impl Engine {
    /// See [`crate::Room::attest_keyless`].
    pub(crate) fn attest_keyless(&mut self, event: Pdu, awaited: EventHash, witness: &ServerName) {
        let flags_the_state = !is_own_leave(&event);
        self.attest(event, Obstacle::Key { awaited, flags_the_state }, witness, self.log.end());
    }

    /// `witness` has `event` in a state that it disputes.
    pub(crate) fn attest_disputed(&mut self, event: Pdu, witness: &ServerName) {
        self.attest(event, Obstacle::Dispute, witness, self.log.start());
    }

    fn attest(&mut self, event: Pdu, obstacle: Obstacle, witness: &ServerName, since: LogIndex) {
        let most = if is_own_leave(&event) { MOST_ATTESTED / 4 } else { MOST_ATTESTED };
        let mut change = match self.attested.list.get(&event) {
            Some(known) => known.clone(),
            None if self.attested.list.len() >= most => {
                tracing::warn!(room = %self.cache().id, event = %event.id(), "too many changes of state are in doubt for this one to close anything");
                return;
            }
            None => {
                let (room, field) = (self.cache().number, copy_field(event.hash()));
                self.buffer.batch.set_room_field(room, &field, &event.json().get());
                self.log.count_correction();
                let attestation = Attestation { obstacle, witnesses: BTreeSet::new(), since };
                AttestedChange { event, attestation }
            }
        };
        if change.attestation.witnesses.insert(witness.to_owned()) {
            self.attested.insert(change);
        }
    }

    /// See [`crate::Room::review_keyless`].
    pub(crate) fn review_keyless(&mut self, unfounded: &[Pdu], replaced: &[Pdu]) {
        for event in replaced {
            match self.attested.list.get(event).cloned() {
                // It still closes what lies between it and its successor.
                Some(mut change) if Restriction::of(event).is_some() => {
                    if let Obstacle::Key { flags_the_state, .. } = &mut change.attestation.obstacle
                        && std::mem::take(flags_the_state)
                    {
                        self.attested.insert(change);
                    }
                }
                _ => self.end_attestation(event),
            }
        }
        unfounded.iter().for_each(|event| self.end_attestation(event));
        self.attested.reviewed = None;
    }

    /// Takes off the list what now counts, or is known not to. The states that this changes must have changed first.
    pub(crate) fn review_attested(&mut self) -> Result<()> {
        if self.attested.list.is_empty()
            || self.attested.reviewed.as_ref() == Some(&self.supplied.disputes)
            || self.reauth.is_under_way()
            || self.current.is_interim()
        {
            return Ok(());
        }
        let disputes = Disputes::clone(&self.supplied.disputes);
        let disputers: BTreeSet<&OwnedServerName> = disputes.iter().map(|it| it.1).collect();
        self.attested.awaited.clear();
        for AttestedChange { event, attestation } in self.attested.list.clone().iter() {
            match attestation.obstacle {
                Obstacle::Dispute
                    if attestation.witnesses.iter().any(|it| disputers.contains(it)) => {}
                Obstacle::Key { awaited, .. } if !self.has_its_place(awaited)? => {
                    self.attested.awaited.insert(awaited);
                }
                _ => self.end_attestation(event),
            }
        }
        self.attested.reviewed = Some(disputes.clone());
        Ok(())
    }

    /// Whether `event` is in the graph, or is stored and not wanted there.
    fn has_its_place(&mut self, event: EventHash) -> Result<bool> {
        let Some((index, meta)) = self.buffer.find_meta_of(event)? else { return Ok(false) };
        Ok(meta.under_full_state.is_some()
            || self.pending.get(&event.event_id()).is_none()
                && !self.shelf.has(index)
                && !self.is_bridged(event))
    }

    fn end_attestation(&mut self, event: &Pdu) {
        let Some(since) = self.attested.list.get(event).map(|it| it.attestation.since) else {
            return;
        };
        let was_on_us = self.attested.list.has_a_removal_on(&self.identity.server_name);
        self.attested.list.remove(event);
        self.attested.has_changed = true;
        self.buffer.batch.remove_room_field(self.buffer.cache.number, &copy_field(event.hash()));
        if Restriction::of(event).is_some() {
            *self.attested.lifted += 1;
            self.attested.list.lifted = *self.attested.lifted;
            self.log.count_correction();
        }
        let is_on_us =
            event.target().is_some_and(|it| it.server_name() == self.identity.server_name);
        if was_on_us && is_on_us && since < self.log.end() {
            self.gap_notices.owe(since);
        }
    }
}

fn is_own_leave(event: &Pdu) -> bool {
    event.target() == Some(event.sender()) && Restriction::of(event).is_some()
}
