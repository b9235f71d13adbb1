//! The room as the rest of the federation has it: any graph, with the truth about each event.

use std::collections::{BTreeSet, HashMap, HashSet};

use ruma::{
    CanonicalJsonObject, EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId,
    OwnedUserId, ServerName, UInt, signatures::hash_and_sign_event,
};
use serde_json::{Value, json};
use wade_graph::{Citations, Draft, Identity, Membership, RoomVersion, Slot, Unverified, Verified};

use super::{
    cases,
    oracle::{Authorized, Oracle, Rules, WholeState},
};

pub(super) const FOUNDER: &str = "@founder:hub";

pub(super) const RECENT_VERSIONS: [RoomVersion; 3] =
    [RoomVersion::V10, RoomVersion::V11, RoomVersion::V12];

pub(super) fn identity(server: &ServerName) -> Identity {
    Identity::from_seed(server.to_owned(), "test".to_owned(), &[7; 32])
}

pub(super) fn draft(sender: &str, kind: &str, state_key: Option<&str>, content: Value) -> Draft {
    let (sender, content) = (sender.try_into().unwrap(), serde_json::from_value(content).unwrap());
    Draft { sender, kind: kind.into(), state_key: state_key.map(Into::into), content }
}

pub(super) fn member(sender: &str, target: &str, membership: &str) -> Draft {
    draft(sender, "m.room.member", Some(target), json!({"membership": membership}))
}

pub(super) fn message(sender: &str, body: &str) -> Draft {
    draft(sender, "m.room.message", None, json!({"body": body}))
}

pub(super) fn topic(sender: &str, topic: &str) -> Draft {
    draft(sender, "m.room.topic", Some(""), json!({"topic": topic}))
}

pub(super) fn redacted_copy(version: RoomVersion, event: &Verified) -> Verified {
    Unverified::parse(version, event.redacted(version).json()).unwrap().take_from_operator()
}

pub(super) fn unproven_copy(version: RoomVersion, event: &Verified) -> Verified {
    Unverified::parse(version, event.json()).unwrap().take_without_proof()
}

/// Another event, which differs in a `field` that a draft cannot choose freely.
pub(super) fn reissued(
    version: RoomVersion,
    event: &Verified,
    field: &str,
    value: Value,
) -> Verified {
    let (mut object, server) = (event.to_object(), event.sender().server_name());
    object.insert(field.to_owned(), value.try_into().unwrap());
    let rules = &version.rules().redaction;
    hash_and_sign_event(server.as_str(), &identity(server).key_pair, &mut object, rules).unwrap();
    Unverified::from_object(version, object).unwrap().take_from_operator()
}

pub(super) struct Model {
    pub(super) oracle: Oracle,
    pub(super) room_id: Option<OwnedRoomId>,
    /// Parents come before their children.
    pub(super) order: Vec<OwnedEventId>,
    pub(super) clock: u32,
    identities: HashMap<OwnedUserId, Identity>,
}

impl Model {
    /// A public room with shared history. `number` tells it from others in the same store.
    pub(super) fn new(version: RoomVersion, number: u64) -> Self {
        let mut model = Self::created(Oracle::new(version, Rules::Ruma), number, json!({}));
        model.add(member(FOUNDER, FOUNDER, "join"));
        model.add(model.levels(FOUNDER, json!({})));
        model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "public"})));
        model
    }

    /// A room with only its create event, whose content has `extra` in it.
    pub(super) fn created(oracle: Oracle, number: u64, extra: Value) -> Self {
        let version = oracle.version;
        let room_id =
            format!("!{number}:hub").try_into().ok().filter(|_| version != RoomVersion::V12);
        let mut model =
            Self { oracle, room_id, order: vec![], clock: 0, identities: HashMap::new() };
        let content = json!({"room_version": version.id(), "creator": FOUNDER, "number": number});
        let mut create = draft(FOUNDER, "m.room.create", Some(""), content);
        create.content.extend(serde_json::from_value::<CanonicalJsonObject>(extra).unwrap());
        let create = model.add(create);
        model.room_id = Some(model[&create].event.room_id().to_owned());
        model
    }

    /// Power levels with these `users`, and the founder on top.
    pub(super) fn levels(&self, sender: &str, mut users: Value) -> Draft {
        if self.oracle.version != RoomVersion::V12 {
            users[FOUNDER] = json!(100);
        }
        let content = json!({"users": users, "events": {"m.room.name": 0}});
        draft(sender, "m.room.power_levels", Some(""), content)
    }

    /// Accepted events with no accepted descendant.
    pub(super) fn heads(&self) -> Vec<OwnedEventId> {
        self.heads_without(&HashSet::new())
    }

    /// The heads once some events are set aside, which are neither among `counted` nor their ancestors.
    /// Each of those must be one that ruling 3 keeps out of `state`.
    pub(super) fn heads_with_outsiders_set_aside(
        &self,
        counted: &[OwnedEventId],
        state: &WholeState,
    ) -> Vec<OwnedEventId> {
        let is_in_room = |server| {
            state.values().map(|id| &self[id].event).any(|event| {
                event.membership() == Some(Membership::Join)
                    && event.sender().server_name() == server
            })
        };
        let (mut cited, mut aside) = (HashSet::<&OwnedEventId>::from_iter(counted), HashSet::new());
        for id in self.order.iter().rev() {
            let event = &self[id].event;
            let follows_a_head = event.prev_events().iter().any(|parent| counted.contains(parent));
            let is_allowed = || self.oracle.ruma_allows(&self[id], state);
            if cited.contains(id) {
                cited.extend(event.prev_events());
            } else if !match is_in_room(event.sender().server_name()) {
                // An invite that needs no signature is no server's, whatever it claims (ruling 4).
                true => event.author().is_some() || is_allowed(),
                false => follows_a_head && is_allowed(),
            } {
                aside.insert(id.clone());
            }
        }
        self.heads_without(&aside)
    }

    fn heads_without(&self, aside: &HashSet<OwnedEventId>) -> Vec<OwnedEventId> {
        let mut behind = HashSet::new();
        let mut heads = Vec::new();
        for id in self.order.iter().rev() {
            let is_behind = behind.contains(id);
            let counts = self[id].accepted && !aside.contains(id);
            if counts && !is_behind {
                heads.push(id.clone());
            }
            if counts || is_behind {
                behind.extend(self[id].event.prev_events());
            }
        }
        heads
    }

    /// All of it, from a peer that keeps its verdicts to itself.
    pub(super) fn history(&self) -> crate::History {
        crate::History { events: self.order.clone(), ..Default::default() }
    }

    pub(super) fn current(&self) -> WholeState {
        self.oracle.resolve_after(&self.heads())
    }

    /// An event's place in [`Self::order`], which reads better in a failure than its ID.
    pub(super) fn number(&self, id: &EventId) -> usize {
        self.order.iter().position(|other| other == id).unwrap()
    }

    pub(super) fn numbers(&self, state: &WholeState) -> BTreeSet<usize> {
        state.values().map(|id| self.number(id)).collect()
    }

    /// Adds an event on top of everything.
    pub(super) fn add(&mut self, draft: Draft) -> OwnedEventId {
        self.add_after(draft, &self.heads(), &[])
    }

    /// Adds an event that cites `preferred` as auth events in place of what its state has.
    pub(super) fn add_after(
        &mut self,
        draft: Draft,
        parents: &[OwnedEventId],
        preferred: &[OwnedEventId],
    ) -> OwnedEventId {
        let event = self.sign_after(draft, parents, preferred);
        self.adopt(event)
    }

    /// Adds an event on top of everything that claims to be at `depth`.
    pub(super) fn add_at_depth(&mut self, draft: Draft, depth: u64) -> OwnedEventId {
        let event = self.sign_after(draft, &self.heads(), &[]);
        self.adopt(reissued(self.oracle.version, &event, "depth", json!(depth)))
    }

    /// The event that [`Self::add_after`] would add.
    pub(super) fn sign_after(
        &mut self,
        draft: Draft,
        parents: &[OwnedEventId],
        preferred: &[OwnedEventId],
    ) -> Verified {
        let version = self.oracle.version;
        let mut source = self.oracle.resolve_after(parents);
        source.extend(self.oracle.state_of(preferred.iter().cloned()));
        source.retain(|(kind, _), _| {
            version != RoomVersion::V12 || kind.to_string() != "m.room.create"
        });
        let slots = self.oracle.auth_slots(&draft);
        source.retain(|(kind, key), _| slots.contains(&Slot::new(&kind.to_string(), key)));
        let mut auth_events: Vec<_> = source.into_values().collect();
        auth_events.sort();

        self.clock += 10;
        let citations = Citations {
            prev_events: parents.to_vec(),
            auth_events,
            depth: parents.iter().map(|id| self[id].event.depth()).max().unwrap_or(0) + 1,
            origin_server_ts: MilliSecondsSinceUnixEpoch(UInt::from(self.clock)),
        };
        let signer = self.identities.entry(draft.sender.clone());
        let signer = signer.or_insert_with(|| identity(draft.sender.server_name()));
        draft.sign(version, self.room_id.as_deref(), &citations, signer).unwrap()
    }

    /// Adds an event that a real engine made.
    pub(super) fn adopt(&mut self, event: Verified) -> OwnedEventId {
        let id = event.id().to_owned();
        if !self.oracle.events.contains_key(&id) {
            let before = self.oracle.resolve_after(event.prev_events());
            self.oracle.authorize(event, before);
            self.order.push(id.clone());
        }
        id
    }
}

impl<Id: std::borrow::Borrow<EventId> + ?Sized> std::ops::Index<&Id> for Model {
    type Output = Authorized;

    fn index(&self, id: &Id) -> &Authorized {
        &self.oracle.events[id.borrow()]
    }
}

/// A failed test leaves the graph on which it failed.
impl Drop for Model {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        let numbers = |ids: &[OwnedEventId]| Vec::from_iter(ids.iter().map(|id| self.number(id)));
        let lines = self.order.iter().enumerate().map(|(number, id)| {
            let Authorized { event, accepted, .. } = &self[id];
            let (parents, auth) = (numbers(event.prev_events()), numbers(event.auth_events()));
            let (sender, kind, key) = (event.sender(), event.type_name(), event.state_key());
            let (time, content) = (event.origin_server_ts().0, event.content());
            let verdict = if *accepted { "" } else { " REJECTED" };
            format!("{number}: after {parents:?} citing {auth:?} at {time} {sender} {kind} {key:?} {content}{verdict}\n")
        });
        cases::LAST_FAILED_GRAPH.set(lines.collect());
    }
}
