//! The oracle, for a caller that has every event of a small room and no recorded history.

use std::collections::BTreeMap;

use serde_json::value::RawValue;

use super::{Ix, Oracle, Verdict, resolve::Role};
use crate::{
    Error,
    history::{History, Id, Pdu},
};

/// The event for each type and state key.
pub type NamedState = BTreeMap<(String, String), Id>;

/// A room's events, each authorized by ruma's rules against the resolution of its parents' states.
pub struct WholeRoom(Oracle);

impl WholeRoom {
    /// The PDUs may come in any order.
    pub fn new(
        version: &str,
        pdus: impl IntoIterator<Item = Box<RawValue>>,
    ) -> Result<Self, Error> {
        let mut history = History::default();
        version.clone_into(&mut history.room.version);
        history.pdus.extend(pdus.into_iter().map(Pdu));
        Oracle::new(&history).map(Self)
    }

    /// Every event, each after its parents and its auth events.
    pub fn events(&self) -> impl Iterator<Item = (Id, Verdict)> {
        self.0.order.iter().map(|&ix| (self.0.graph[ix].event.short_id, self.0.verdict(ix)))
    }

    /// The resolution of the states after `events`.
    pub fn state_after(&self, events: impl IntoIterator<Item = Id>) -> Result<NamedState, Error> {
        let graph = &self.0.graph;
        let find = |id| graph.find(id).ok_or_else(|| Error::Malformed(format!("no event {id}")));
        let events: Vec<Ix> = events.into_iter().map(find).collect::<Result<_, _>>()?;
        let entry = |(key, ix): (_, Ix)| {
            let (kind, state_key) = graph.named(key);
            ((kind.to_string(), state_key.clone()), graph[ix].event.short_id)
        };
        Ok(self.0.resolve(&events, Role::Final)?.entries().map(entry).collect())
    }

    /// Repeats every resolution so far on whole states, and fails if one comes out differently.
    pub fn confirm(&self) -> Result<(), Error> {
        self.0.confirm(0).map(drop)
    }
}
