//! ruma's rules and resolution on whole states, with none of the engine's shortcuts.

use std::collections::{HashMap, HashSet};

use ruma::{
    EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, RoomId, UserId,
    events::{StateEventType, TimelineEventType},
    state_res::{self, StateMap},
};
use serde_json::value::RawValue;
use wade_graph::{RoomVersion, Verified};

pub(super) type WholeState = StateMap<OwnedEventId>;

pub(super) struct Judged {
    pub(super) id: OwnedEventId,
    pub(super) event: Verified,
    pub(super) accepted: bool,
    pub(super) before: WholeState,
    pub(super) after: WholeState,
}

pub(super) struct Oracle {
    pub(super) version: RoomVersion,
    pub(super) events: HashMap<OwnedEventId, Judged>,
}

impl Oracle {
    pub(super) fn judge(&mut self, event: Verified, before: WholeState) {
        let id = event.id().to_owned();
        let mut new = Judged { id, event, accepted: true, after: before.clone(), before };
        let rules = &self.version.rules().authorization;
        let cited = self.state_of(new.event.authorizers(self.version));
        let allows = |state: &WholeState| {
            let get = |kind: &StateEventType, key: &str| {
                self.events.get(state.get(&(kind.clone(), key.to_owned()))?)
            };
            state_res::check_state_dependent_auth_rules(rules, &new, get).is_ok()
        };
        new.accepted =
            state_res::check_state_independent_auth_rules(rules, &new, |id| self.events.get(id))
                .is_ok()
                && allows(&cited)
                && allows(&new.before);
        if let Some(key) = key_of(&new.event).filter(|_| new.accepted) {
            new.after.insert(key, new.id.clone());
        }
        self.events.insert(new.id.clone(), new);
    }

    pub(super) fn state_of(&self, ids: impl IntoIterator<Item = OwnedEventId>) -> WholeState {
        ids.into_iter().filter_map(|id| Some((key_of(&self.events[&id].event)?, id))).collect()
    }

    /// `ids` and all that they cite, as Synapse counts an auth chain.
    pub(super) fn chain(
        &self,
        ids: impl IntoIterator<Item = OwnedEventId>,
    ) -> HashSet<OwnedEventId> {
        let (mut unvisited, mut chain) = (Vec::from_iter(ids), HashSet::new());
        while let Some(id) = unvisited.pop() {
            if chain.insert(id.clone()) {
                unvisited.extend(self.events[&id].event.authorizers(self.version));
            }
        }
        chain
    }

    pub(super) fn resolve_after(&self, ids: &[OwnedEventId]) -> WholeState {
        let states: Vec<_> = ids.iter().map(|id| &self.events[id].after).collect();
        if states.windows(2).all(|pair| pair[0] == pair[1]) {
            return states.first().map(|&state| state.clone()).unwrap_or_default();
        }
        let chains =
            states.iter().map(|state| self.chain(state.values().cloned()).into_iter().collect());
        let subgraph = |conflicted: &StateMap<Vec<OwnedEventId>>| {
            let ends: HashSet<_> = conflicted.values().flatten().cloned().collect();
            let reaches_an_end = |id: &OwnedEventId| !self.chain([id.clone()]).is_disjoint(&ends);
            Some(self.chain(ends.clone()).into_iter().filter(reaches_an_end).collect())
        };
        let rules = self.version.rules();
        let (auth, resolution) = (&rules.authorization, rules.state_res.v2_rules().unwrap());
        let fetch = |id: &EventId| self.events.get(id);
        state_res::resolve(auth, resolution, states.clone(), chains.collect(), fetch, subgraph)
            .unwrap()
    }
}

pub(super) fn key_of(event: &Verified) -> Option<(StateEventType, String)> {
    Some((event.kind().to_string().into(), event.state_key()?.to_owned()))
}

impl state_res::Event for Judged {
    type Id = OwnedEventId;

    fn event_id(&self) -> &OwnedEventId {
        &self.id
    }

    fn room_id(&self) -> Option<&RoomId> {
        self.event.json().get().contains("\"room_id\"").then(|| self.event.room_id())
    }

    fn sender(&self) -> &UserId {
        self.event.sender()
    }

    fn origin_server_ts(&self) -> MilliSecondsSinceUnixEpoch {
        self.event.origin_server_ts()
    }

    fn event_type(&self) -> &TimelineEventType {
        self.event.kind()
    }

    fn content(&self) -> &RawValue {
        self.event.content()
    }

    fn state_key(&self) -> Option<&str> {
        self.event.state_key()
    }

    fn prev_events(&self) -> Box<dyn DoubleEndedIterator<Item = &OwnedEventId> + '_> {
        Box::new(self.event.prev_events().iter())
    }

    fn auth_events(&self) -> Box<dyn DoubleEndedIterator<Item = &OwnedEventId> + '_> {
        Box::new(self.event.auth_events().iter())
    }

    fn redacts(&self) -> Option<&OwnedEventId> {
        None
    }

    fn rejected(&self) -> bool {
        !self.accepted
    }
}
