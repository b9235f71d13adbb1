//! The told states on which a witness differs from us (ruling 31).
//!
//! A resident that lies and a witness that lies can send the same words, so words do not end a dispute in either's
//! favour. The state is flagged until the witness agrees or falls silent, or the room's history decides.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use ruma::{OwnedServerName, ServerName};
use serde::{Deserialize, Serialize};
use wade_graph::{Change, EventIndex, Graph};

/// Where one witness stands on one told state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dispute {
    /// Another server has changed the state, and this witness has not been heard since.
    Unheard,
    /// It lists events that we reject or cannot get, and otherwise agrees.
    Unusable,
    /// It has other entries. The history must be replayed from this depth to decide on them all.
    Since(u64),
}

/// By the event before which the state was told. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disputes {
    open: Arc<BTreeMap<EventIndex, BTreeMap<OwnedServerName, Dispute>>>,
    /// The states that follow from an earlier one, each with the witnesses that told us that one.
    settled: Arc<BTreeMap<EventIndex, BTreeSet<OwnedServerName>>>,
}

impl Disputes {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// Those that are open.
    pub fn iter(&self) -> impl Iterator<Item = (EventIndex, &OwnedServerName, Dispute)> {
        self.open.iter().flat_map(|(&event, all)| all.iter().map(move |(by, &it)| (event, by, it)))
    }

    pub fn has_any_at(&self, event: EventIndex) -> bool {
        self.open.contains_key(&event)
    }

    pub fn get(&self, event: EventIndex, witness: &ServerName) -> Option<Dispute> {
        self.open.get(&event)?.get(witness).copied()
    }

    /// The witnesses whose own word on an earlier state has decided the one before `event`.
    pub(crate) fn parties(&self, event: EventIndex) -> Option<&BTreeSet<OwnedServerName>> {
        self.settled.get(&event)
    }

    /// `None` ends the dispute.
    pub(crate) fn set(&mut self, event: EventIndex, witness: &ServerName, to: Option<Dispute>) {
        let open = Arc::make_mut(&mut self.open);
        let mut all = open.remove(&event).unwrap_or_default();
        all.remove(witness);
        all.extend(to.map(|dispute| (witness.to_owned(), dispute)));
        open.extend((!all.is_empty()).then_some((event, all)));
    }

    /// A peer's word has changed the state before `event`, so the other `witnesses` may no longer agree.
    pub(crate) fn reopen(&mut self, event: EventIndex, witnesses: &[OwnedServerName]) {
        Arc::make_mut(&mut self.settled).remove(&event);
        for witness in witnesses {
            self.set(event, witness, self.get(event, witness).or(Some(Dispute::Unheard)));
        }
    }

    /// The state before `event` now follows from one that all of `parties` have told.
    pub(crate) fn settle(&mut self, event: EventIndex, parties: &BTreeSet<OwnedServerName>) {
        parties.iter().for_each(|party| self.set(event, party, None));
        Arc::make_mut(&mut self.settled).insert(event, parties.clone());
    }

    pub(crate) fn knows_of(&self, event: EventIndex) -> bool {
        self.has_any_at(event) || self.settled.contains_key(&event)
    }

    pub(crate) fn forget(&mut self, event: EventIndex) {
        Arc::make_mut(&mut self.open).remove(&event);
        Arc::make_mut(&mut self.settled).remove(&event);
    }
}

/// From which depth the history must be replayed to decide on all `changes` between two states. In each
/// slot that is from the later entry, since the earlier one stays unless that replaces it.
pub(crate) fn depth_to_decide<'a, G: Graph>(
    graph: &G,
    changes: impl IntoIterator<Item = &'a Change>,
) -> Result<Option<u64>, G::Error> {
    let mut depths = BTreeSet::new();
    for change in changes {
        let mut later = 0;
        for entry in change.old.iter().chain(&change.new) {
            later = graph.event(entry.event)?.depth().max(later);
        }
        depths.insert(later);
    }
    Ok(depths.pop_first())
}
