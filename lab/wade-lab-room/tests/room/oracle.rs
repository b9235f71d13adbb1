//! A room rebuilt from its events by ruma alone: signatures, authorization, and the resolution of
//! whole states at every merge. It takes none of the generator's short cuts.

use std::{
    collections::{BTreeSet, HashMap},
    rc::Rc,
};

use ruma::{
    CanonicalJsonObject, EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId,
    OwnedUserId, RoomId, UserId,
    events::TimelineEventType,
    room_version_rules::RoomVersionRules,
    signatures::{self, PublicKeyMap, Verified},
    state_res::{self, StateMap, utils::event_id_set::EventIdSet},
};
use serde::Deserialize;
use serde_json::value::RawValue;
use wade_lab_room::{Room, StateEntry};

type State = StateMap<OwnedEventId>;

#[derive(Deserialize)]
pub(crate) struct Pdu {
    #[serde(skip)]
    id: Option<OwnedEventId>,
    pub(crate) auth_events: Vec<OwnedEventId>,
    pub(crate) content: Box<RawValue>,
    pub(crate) origin_server_ts: MilliSecondsSinceUnixEpoch,
    pub(crate) prev_events: Vec<OwnedEventId>,
    room_id: Option<OwnedRoomId>,
    pub(crate) sender: OwnedUserId,
    pub(crate) state_key: Option<String>,
    #[serde(rename = "type")]
    pub(crate) kind: TimelineEventType,
}

pub(crate) struct Oracle {
    rules: RoomVersionRules,
    pub(crate) keys: PublicKeyMap,
    pub(crate) events: HashMap<OwnedEventId, Pdu>,
    state_after: HashMap<OwnedEventId, Rc<State>>,
    pub(crate) heads: BTreeSet<OwnedEventId>,
    create: Option<OwnedEventId>,
    /// How many merges had different states to resolve.
    pub(crate) conflicts: usize,
}

impl Oracle {
    pub(crate) fn new(room: &Room) -> Self {
        let keys = room.servers().iter().map(|server| {
            let keys = server.retired_key.iter().map(|(key, _)| key).chain([&server.key]);
            (server.name.to_string(), keys.map(|it| (it.id().to_string(), it.public())).collect())
        });
        Self {
            rules: room.spec().version.rules().unwrap(),
            keys: keys.collect(),
            events: HashMap::new(),
            state_after: HashMap::new(),
            heads: BTreeSet::new(),
            create: None,
            conflicts: 0,
        }
    }

    pub(crate) fn id_of(&self, json: &str) -> OwnedEventId {
        let hash = signatures::reference_hash(&serde_json::from_str(json).unwrap(), &self.rules);
        format!("${}", hash.unwrap()).try_into().unwrap()
    }

    pub(crate) fn is_well_signed(&self, json: &str) -> bool {
        let verified =
            signatures::verify_event(&self.keys, &serde_json::from_str(json).unwrap(), &self.rules);
        matches!(verified, Ok(Verified::All))
    }

    /// Takes in an event as an import does, and panics unless it passes every check. One with an
    /// absent parent follows everything before it.
    pub(crate) fn take(&mut self, json: &str) -> OwnedEventId {
        let object: CanonicalJsonObject = serde_json::from_str(json).unwrap();
        assert_eq!(serde_json::to_string(&object).unwrap(), json, "not canonical");
        state_res::check_pdu_format(&object, &self.rules.event_format).unwrap();
        assert!(self.is_well_signed(json), "{json}");
        let id = self.id_of(json);
        let pdu = Pdu { id: Some(id.clone()), ..serde_json::from_str(json).unwrap() };
        let create = self.create.get_or_insert(id.clone()).clone();

        let is_connected = pdu.prev_events.iter().all(|id| self.events.contains_key(id));
        let parents = match is_connected {
            true => pdu.prev_events.clone(),
            false => self.heads.iter().cloned().collect(),
        };
        let mut state = self.resolve(&parents);

        let rules = &self.rules.authorization;
        state_res::check_state_independent_auth_rules(rules, &pdu, |id| self.events.get(id))
            .unwrap();
        let cited = pdu.auth_events.iter().chain([&create]).filter_map(|id| self.events.get(id));
        let cited: State = cited.map(|it| (it.key().unwrap(), it.id.clone().unwrap())).collect();
        for state in [&cited, &state] {
            state_res::check_state_dependent_auth_rules(rules, &pdu, |kind, key| {
                self.events.get(state.get(&(kind.clone(), key.to_owned()))?)
            })
            .unwrap();
        }

        if let Some(key) = pdu.key() {
            Rc::make_mut(&mut state).insert(key, id.clone());
        }
        self.heads.retain(|head| !parents.contains(head));
        self.heads.insert(id.clone());
        self.state_after.insert(id.clone(), state);
        self.events.insert(id.clone(), pdu);
        id
    }

    /// The auth events that the specification selects for an event from the state before it.
    pub(crate) fn due_auth_events(&mut self, id: &EventId) -> BTreeSet<OwnedEventId> {
        let state = self.resolve(&self.events[id].prev_events.clone());
        let Pdu { kind, sender, state_key, content, .. } = &self.events[id];
        let rules = &self.rules.authorization;
        let keys =
            state_res::auth_types_for_event(kind, sender, state_key.as_deref(), content, rules);
        keys.unwrap().iter().filter_map(|key| state.get(key).cloned()).collect()
    }

    pub(crate) fn state_after(&self, id: &EventId) -> BTreeSet<OwnedEventId> {
        self.state_after[id].values().cloned().collect()
    }

    pub(crate) fn state_before(&mut self, id: &EventId) -> BTreeSet<OwnedEventId> {
        self.resolve(&self.events[id].prev_events.clone()).values().cloned().collect()
    }

    pub(crate) fn current_state(&mut self) -> Vec<StateEntry> {
        let state = self.resolve(&self.heads.iter().cloned().collect::<Vec<_>>());
        let entries = State::clone(&state).into_iter();
        let mut entries: Vec<_> = entries
            .map(|((event_type, state_key), event_id)| StateEntry {
                event_type,
                state_key,
                event_id,
            })
            .collect();
        entries.sort();
        entries
    }

    /// The events, and their whole auth chain.
    pub(crate) fn with_auth_chain<'a>(
        &'a self,
        events: impl IntoIterator<Item = &'a OwnedEventId>,
    ) -> EventIdSet<OwnedEventId> {
        let (mut chain, mut unread) = (EventIdSet::new(), Vec::from_iter(events));
        while let Some(id) = unread.pop() {
            if chain.insert(id.clone()) {
                unread.extend(&self.events[id].auth_events);
            }
        }
        chain
    }

    fn resolve(&mut self, parents: &[OwnedEventId]) -> Rc<State> {
        let mut states: Vec<_> = parents.iter().map(|id| self.state_after[id].clone()).collect();
        states.dedup();
        if states.len() <= 1 {
            return states.pop().unwrap_or_default();
        }
        self.conflicts += 1;
        let chains = states.iter().map(|state| self.with_auth_chain(state.values())).collect();
        let subgraph = |conflicted: &StateMap<Vec<OwnedEventId>>| {
            let ends: BTreeSet<_> = conflicted.values().flatten().collect();
            let leads_to_an_end =
                |id: &OwnedEventId| self.with_auth_chain([id]).iter().any(|it| ends.contains(it));
            Some(self.with_auth_chain(ends.clone()).into_iter().filter(leads_to_an_end).collect())
        };
        let resolved = state_res::resolve(
            &self.rules.authorization,
            self.rules.state_res.v2_rules().unwrap(),
            states.iter().map(Rc::as_ref),
            chains,
            |id| self.events.get(id),
            subgraph,
        );
        Rc::new(resolved.unwrap())
    }
}

impl Pdu {
    fn key(&self) -> Option<(ruma::events::StateEventType, String)> {
        Some((self.kind.to_string().into(), self.state_key.clone()?))
    }
}

impl state_res::Event for Pdu {
    type Id = OwnedEventId;

    fn event_id(&self) -> &OwnedEventId {
        self.id.as_ref().unwrap()
    }

    fn event_type(&self) -> &TimelineEventType {
        &self.kind
    }

    fn state_key(&self) -> Option<&str> {
        self.state_key.as_deref()
    }

    fn content(&self) -> &RawValue {
        &self.content
    }

    fn sender(&self) -> &UserId {
        &self.sender
    }

    fn room_id(&self) -> Option<&RoomId> {
        self.room_id.as_deref()
    }

    fn auth_events(&self) -> Box<dyn DoubleEndedIterator<Item = &OwnedEventId> + '_> {
        Box::new(self.auth_events.iter())
    }

    fn prev_events(&self) -> Box<dyn DoubleEndedIterator<Item = &OwnedEventId> + '_> {
        Box::new(self.prev_events.iter())
    }

    fn origin_server_ts(&self) -> MilliSecondsSinceUnixEpoch {
        self.origin_server_ts
    }

    fn rejected(&self) -> bool {
        false
    }

    fn redacts(&self) -> Option<&OwnedEventId> {
        None
    }
}
