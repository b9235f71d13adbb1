//! What rests on events that are held without proof (ruling 4).

use std::{collections::BTreeSet, sync::Arc};

use ruma::{OwnedEventId, events::StateEventType};
use wade_graph::{Event, EventIndex, Graph, Slot, State};

use crate::{Lacking, Result, StateIds, View};

/// How many events of an answer are searched for a server's signature, the oldest first.
const MAX_SEARCHED: usize = 1024;

impl View {
    /// The unlisted events that a peer's `state` has, if the room is full. They must be proven first.
    pub(crate) fn lacking_proof(&self, state: State) -> Result<Option<Lacking>> {
        let mut lacking = Vec::new();
        for &index in
            self.status.unproven.unlisted().iter().filter(|_| !self.status.state.is_partial())
        {
            if let Some(entry) = self.event(index)?.entry()
                && state.get(self, entry.slot)? == Some(entry)
            {
                lacking.push(entry.hash);
            }
        }
        Ok((!lacking.is_empty()).then_some(Lacking::Few(lacking)))
    }

    /// Whether a peer has named an unlisted event in `state`.
    pub fn names_unlisted(&self, state: &StateIds) -> Result<bool> {
        let unlisted = self.hashes(self.status.unproven.unlisted().iter().copied())?;
        Ok(unlisted.iter().any(|hash| state.named().contains(hash)))
    }

    /// The unproven events in other servers' names on which our latest join rests.
    pub fn unproven_under_join(&self) -> Result<Vec<Arc<Event>>> {
        let status = &self.status;
        if status.unproven.all.is_empty() {
            return Ok(Vec::new());
        }
        let join = self.latest_join()?;
        let chain = self.auth_chain(join)?.filter(|&index| status.unproven.contains(index));
        let mut events = chain.map(|index| self.event(index)).collect::<Result<Vec<_>>>()?;
        events.retain(|event| event.sender().server_name() != status.us);
        Ok(events)
    }

    /// Whether the creator's server is out of the room, by an event that was not made up.
    pub fn has_creator_provably_gone(&self) -> Result<bool> {
        let state = self.status.state;
        let Some(create) = state.event(self, StateEventType::RoomCreate)? else { return Ok(false) };
        let Some(exit) = state.known().get(self, Slot::member(create.sender()))? else {
            return Ok(false);
        };
        Ok(!self.status.unproven.contains(exit.event)
            && state.known_on(self, create.sender().server_name())?.joined == 0)
    }

    /// Those of the events [under our join](Self::unproven_under_join) that the `answer` to a later join speaks against: it does not rest on them, and
    /// all that it has of their supposed server is proven. Mere absence is not enough, or any member
    /// could undo a dead server's events.
    pub fn contradicted_by(&self, answer: &[OwnedEventId]) -> Result<Vec<Arc<Event>>> {
        let mut doubtful = self.unproven_under_join()?;
        if doubtful.is_empty() {
            return Ok(doubtful);
        }
        let mut held = BTreeSet::<EventIndex>::new();
        for id in answer {
            held.extend(self.cache.find(id)?);
        }
        held.extend(self.auth_chain(held.clone())?);
        let (unproven, proven): (Vec<_>, Vec<_>) =
            held.into_iter().partition(|&index| self.status.unproven.contains(index));
        let mut signers = BTreeSet::new();
        for index in proven.into_iter().take(MAX_SEARCHED) {
            signers.extend(self.event(index)?.author().map(ToOwned::to_owned));
        }
        for index in unproven {
            signers.remove(self.event(index)?.sender().server_name());
        }
        doubtful.retain(|event| signers.contains(event.sender().server_name()));
        Ok(doubtful)
    }
}
