//! ruma's or Synapse's rules and resolution on whole states, with none of the engine's shortcuts.

use std::collections::{HashMap, HashSet};

use ruma::{
    EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, RoomId, UInt, UserId,
    events::{StateEventType, TimelineEventType},
    state_res::{self, StateMap},
};
use serde_json::{json, value::RawValue};
use wade_graph::{Citations, Draft, Membership, RoomVersion, Slot, Verified};

use super::{
    model::{FOUNDER, draft, identity},
    synapse,
};

const JOIN_RULES: (StateEventType, String) = (StateEventType::RoomJoinRules, String::new());

pub(super) type WholeState = StateMap<OwnedEventId>;

pub(super) struct Authorized {
    pub(super) id: OwnedEventId,
    pub(super) event: Verified,
    pub(super) accepted: bool,
    pub(super) before: WholeState,
    pub(super) after: WholeState,
    /// What ruma is told that it cites, beside its `auth_events`.
    also_cited: Option<OwnedEventId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rules {
    Ruma,
    /// For one room at a time on each thread.
    Synapse,
}

pub(super) struct Oracle {
    rules: Rules,
    /// Resolution can leave a room without join rules, and then ruma and Synapse disagree on
    /// joins. This event, which is in no state, tells ruma what Synapse assumes.
    default_join_rules: Option<OwnedEventId>,
    pub(super) version: RoomVersion,
    pub(super) events: HashMap<OwnedEventId, Authorized>,
}

impl Oracle {
    pub(super) fn new(version: RoomVersion, rules: Rules) -> Self {
        if rules == Rules::Synapse {
            synapse::ask::<()>("begin", version.id());
        }
        Self { rules, default_join_rules: None, version, events: HashMap::new() }
    }

    pub(super) fn auth_slots(&self, draft: &Draft) -> Vec<Slot> {
        if self.rules == Rules::Ruma {
            return draft.auth_slots(self.version).unwrap();
        }
        let Draft { sender, kind, state_key, content } = draft;
        let draft =
            json!({"sender": sender, "type": kind, "state_key": state_key, "content": content});
        let types: Vec<(String, String)> = synapse::ask("auth_types", draft);
        types.iter().map(|(kind, state_key)| Slot::new(kind, state_key)).collect()
    }

    pub(super) fn authorize(&mut self, event: Verified, before: WholeState) {
        let mut new = Authorized::accepted(event, before);
        if self.default_join_rules.is_none() {
            self.default_join_rules = Some(self.make_default_join_rules(new.event.room_id()));
        }
        let cited = self.state_of(new.event.authorizers(self.version));
        if new.event.membership() == Some(Membership::Join) && !cited.contains_key(&JOIN_RULES) {
            new.also_cited.clone_from(&self.default_join_rules);
        }
        new.accepted = match self.rules {
            Rules::Ruma => self.ruma_accepts(&new),
            Rules::Synapse => synapse_accepts(&new),
        };
        if let Some(key) = key_of(&new.event).filter(|_| new.accepted) {
            new.after.insert(key, new.id.clone());
        }
        self.events.insert(new.id.clone(), new);
    }

    fn make_default_join_rules(&mut self, room: &RoomId) -> OwnedEventId {
        let rules = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
        let origin_server_ts = MilliSecondsSinceUnixEpoch(UInt::MIN);
        let nothing =
            Citations { prev_events: vec![], auth_events: vec![], depth: 0, origin_server_ts };
        let event =
            rules.sign(self.version, Some(room), &nothing, &identity(rules.sender.server_name()));
        let authorized = Authorized::accepted(event.unwrap(), WholeState::new());
        self.events.entry(authorized.id.clone()).or_insert(authorized).id.clone()
    }

    fn ruma_accepts(&self, new: &Authorized) -> bool {
        let rules = &self.version.rules().authorization;
        let cited = self.state_of(new.event.authorizers(self.version));
        state_res::check_state_independent_auth_rules(rules, new, |id| self.events.get(id)).is_ok()
            && self.ruma_allows(new, &cited)
            && self.ruma_allows(new, &new.before)
    }

    pub(super) fn ruma_allows(&self, event: &Authorized, state: &WholeState) -> bool {
        let get = |kind: &StateEventType, key: &str| {
            let slot = (kind.clone(), key.to_owned());
            let default = self.default_join_rules.as_ref().filter(|_| slot == JOIN_RULES);
            self.events.get(state.get(&slot).or(default)?)
        };
        let rules = &self.version.rules().authorization;
        state_res::check_state_dependent_auth_rules(rules, event, get).is_ok()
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
        self.resolve(ids.iter().map(|id| &self.events[id].after).collect())
    }

    pub(super) fn resolve(&self, states: Vec<&WholeState>) -> WholeState {
        if states.windows(2).all(|pair| pair[0] == pair[1]) {
            return states.first().map(|&state| state.clone()).unwrap_or_default();
        }
        if self.rules == Rules::Synapse {
            let states = Vec::from_iter(states.iter().map(|state| Vec::from_iter(state.values())));
            return self.state_of(synapse::ask::<Vec<_>>("resolve", states));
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

fn synapse_accepts(new: &Authorized) -> bool {
    let question = json!({"pdu": new.event.json(), "before": Vec::from_iter(new.before.values())});
    let (id, accepted): (OwnedEventId, _) = synapse::ask("authorize", question);
    assert_eq!(id, new.id, "the ID of {}", new.event.json());
    accepted
}

pub(super) fn key_of(event: &Verified) -> Option<(StateEventType, String)> {
    Some((event.type_name().into(), event.state_key()?.to_owned()))
}

impl Authorized {
    fn accepted(event: Verified, before: WholeState) -> Self {
        let (id, after) = (event.id().to_owned(), before.clone());
        Self { id, event, accepted: true, before, after, also_cited: None }
    }
}

impl state_res::Event for Authorized {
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
        Box::new(self.event.auth_events().iter().chain(&self.also_cited))
    }

    fn redacts(&self) -> Option<&OwnedEventId> {
        None
    }

    fn rejected(&self) -> bool {
        !self.accepted
    }
}
