//! The list of [attested changes](crate::attested).

use std::collections::{BTreeSet, HashSet};

use ruma::ServerName;
use wade_graph::{Event, EventHash, Graph, Pdu, State, cites};
use wade_store::{Batch, rooms::LogIndex};

use crate::{
    Disputes, Error, Result,
    attested::{Attestation, Attested, AttestedChange, Obstacle},
    cache::ReadCache,
    engine::base::{
        Base,
        saved::{Saved, impl_part},
    },
    restrictions::Restriction,
};

const LIST_FIELD: &str = "attested changes";
/// The list is saved whole. Any member can leave any number of times, so own leaves may fill only a quarter of it.
const MOST_ATTESTED: usize = 16_384;

pub(crate) fn copy_field(event: EventHash) -> String {
    format!("attested {}", event.event_id())
}

pub(crate) struct AttestedChanges {
    pub(crate) list: Attested,
    pub(crate) has_changed: bool,
    pub(crate) lifted: Saved<u64>,
    pub(crate) awaited: HashSet<EventHash>,
    /// The disputes at the last review and whether witnesses were awaited, unless something else calls for another.
    pub(crate) reviewed: Option<(Disputes, bool)>,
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

    pub(crate) fn insert(&mut self, change: AttestedChange) {
        self.list.insert(change);
        (self.has_changed, self.reviewed) = (true, None);
    }
}

impl_part!(AttestedChanges {
    parts: [lifted],
    rest: [list, has_changed, awaited, reviewed],
    then: save_list,
});

impl AttestedChanges {
    fn save_list(&mut self, cache: &ReadCache, batch: &mut Batch) {
        if std::mem::take(&mut self.has_changed) {
            let list =
                Vec::from_iter(self.list.iter().map(|it| (it.event.hash(), &it.attestation)));
            batch.set_room_field(cache.number, LIST_FIELD, &list);
        }
    }
}

impl Base {
    pub(crate) fn attest(
        &mut self,
        event: Pdu,
        obstacle: Obstacle,
        witness: &ServerName,
        since: LogIndex,
    ) {
        let most = if is_own_leave(&event) { MOST_ATTESTED / 4 } else { MOST_ATTESTED };
        let mut change = match self.evidence.attested.list.get(&event) {
            Some(known) => known.clone(),
            None if self.evidence.attested.list.len() >= most => {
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
            self.evidence.attested.insert(change);
        }
    }

    /// One peer's `state` has rejected `event`. If that removes one of our users, and the state may only have been
    /// kept back, we are a witness to the removal until the others are heard.
    pub(super) fn attest_if_state_is_behind(&mut self, event: &Event, state: State) -> Result<()> {
        let us = self.identity.server_name.clone();
        if event.target().is_none_or(|it| it.server_name() != us)
            || Restriction::of(event).is_none()
        {
            return Ok(());
        }
        for &cited in &event.auth {
            // The state has replaced what a forger cites, so they cannot hold up a timeline in this way.
            if let Some(cited) = self.buffer.event(cited)?.entry()
                && Some(cited.slot) != event.slot()
                && let Some(told) = state.get(&self.buffer, cited.slot)?
                && !cites(&self.buffer, cited, told)?
            {
                return Ok(());
            }
        }
        let since = self.buffer.meta(event.index)?.log_index.unwrap_or(self.log.end());
        self.attest(event.pdu.clone(), Obstacle::Dispute, &us, since);
        Ok(())
    }
}

pub(crate) fn is_own_leave(event: &Pdu) -> bool {
    event.target() == Some(event.sender()) && Restriction::of(event).is_some()
}
