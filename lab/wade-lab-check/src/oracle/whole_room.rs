//! The oracle, for a caller that has every event of a small room and no recorded history.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::value::RawValue;

use super::{Graph, Ix, Oracle, Verdict, resolve::Role};
use crate::{
    Error,
    history::{History, Id, Pdu},
};

/// The event for each type and state key.
pub type NamedState = BTreeMap<(String, String), Id>;

/// For some events, the events of the state before each.
pub type GivenStates = BTreeMap<Id, BTreeSet<Id>>;

/// A room's events, each authorized by ruma's rules against the resolution of its parents' states.
pub struct WholeRoom(Oracle);

impl WholeRoom {
    /// The PDUs may come in any order.
    pub fn new(
        version: &str,
        pdus: impl IntoIterator<Item = Box<RawValue>>,
    ) -> Result<Self, Error> {
        Self::bypassing(version, pdus, [], &GivenStates::new())
    }

    /// The same, except that a parent which is `lost` adds nothing to the state before an event that has others,
    /// and that the `given` states are taken as they are.
    pub fn bypassing(
        version: &str,
        pdus: impl IntoIterator<Item = Box<RawValue>>,
        lost: impl IntoIterator<Item = Id>,
        given: &GivenStates,
    ) -> Result<Self, Error> {
        let mut history = History::default();
        version.clone_into(&mut history.room.version);
        history.pdus.extend(pdus.into_iter().map(Pdu));
        let mut graph = Graph::read(&history)?;
        graph.bypass(&lost.into_iter().filter_map(|id| graph.find(id)).collect());
        Oracle::of(graph, &history, given).map(Self)
    }

    /// Every event, each after its parents and its auth events.
    pub fn events(&self) -> impl Iterator<Item = (Id, Verdict)> {
        self.0.order.iter().map(|&ix| (self.0.graph[ix].event.short_id, self.0.verdict(ix)))
    }

    /// The events whose states the one before `event` is resolved from.
    pub fn parents(&self, event: Id) -> impl Iterator<Item = Id> {
        let graph = &self.0.graph;
        let parents = graph.find(event).into_iter().flat_map(|ix| &graph[ix].parents);
        parents.map(|&ix| graph[ix].event.short_id)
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

    /// Whether `claim` is the state once some events at the tips are set aside, as ruling 3 allows.
    ///
    /// `heads` gives the heads of the accepted events that are not among its argument.
    pub fn is_left_by_setting_aside(
        &self,
        claim: &NamedState,
        heads: impl Fn(&BTreeSet<Id>) -> Vec<Id>,
    ) -> Result<bool, Error> {
        let Some(claim) = self.0.state_of(claim.values().copied()) else { return Ok(false) };
        let graph = &self.0.graph;
        self.0.is_left_by_setting_aside(&claim, |aside| {
            let aside = aside.iter().map(|&ix| graph[ix].event.short_id).collect();
            heads(&aside).into_iter().filter_map(|id| graph.find(id)).collect()
        })
    }

    /// Repeats every resolution so far on whole states, and fails if one comes out differently.
    pub fn confirm(&self) -> Result<(), Error> {
        self.0.confirm(0).map(drop)
    }
}
