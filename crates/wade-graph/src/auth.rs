//! The authorization rules: ruma's, fed from our states and corrected where Synapse differs.

mod levels;
mod own_rules;
mod stripped_levels;
mod subject;

use std::{
    cell::LazyCell,
    sync::{Arc, LazyLock},
};

use ruma::{
    EventId, UserId,
    events::{StateEventType, TimelineEventType},
    state_res::{
        auth_types_for_event, check_state_dependent_auth_rules, check_state_independent_auth_rules,
    },
};
use serde_json::value::RawValue;
use sha2::{Digest, Sha256};

use self::subject::Subject;
use crate::{
    Event, EventHash, EventIndex, Graph, Lookup, Pdu, RoomState, RoomVersion, Slot,
    escaping::unescape,
    event::{receipt::MAX_NAME, restated},
};

/// Without join rules ruma lets nobody join, and Synapse lets in the invited (ruling 2).
static DEFAULT_JOIN_RULES: LazyLock<Box<RawValue>> = LazyLock::new(|| {
    RawValue::from_string(r#"{"join_rule":"invite"}"#.to_owned()).expect("it is JSON")
});

/// All that the rules for a message read of its sender's member event.
static JOINED: LazyLock<Box<RawValue>> = LazyLock::new(|| {
    RawValue::from_string(r#"{"membership":"join"}"#.to_owned()).expect("it is JSON")
});

/// Why the rules do not allow an event.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unauthorized(pub String);

/// The few state events against which one event is authorized.
#[derive(Clone, Debug, Default)]
pub struct AuthEvents(Vec<Arc<Event>>);

impl AuthEvents {
    pub fn load<G: Graph>(graph: &G, indexes: &[EventIndex]) -> Result<Self, G::Error> {
        indexes.iter().map(|&index| graph.event(index)).collect()
    }

    /// What `state` has in `slots`. Where a partial state does not know, `cited` stands in.
    pub fn select<G: Graph>(
        graph: &G,
        state: RoomState,
        slots: &[Slot],
        cited: &Self,
    ) -> Result<Self, G::Error> {
        let mut events = Vec::with_capacity(slots.len());
        for &slot in slots {
            events.extend(match state.lookup(graph, slot)? {
                Lookup::Found(entry) => Some(graph.event(entry.event)?),
                Lookup::Unknown => cited.in_slot(slot).cloned(),
                Lookup::Absent => None,
            });
        }
        Ok(Self(events))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<Event>> {
        self.0.iter()
    }

    pub fn in_slot(&self, slot: Slot) -> Option<&Arc<Event>> {
        self.iter().find(|event| event.slot() == Some(slot))
    }

    /// Whether both would give every verdict alike, so that checking twice is a waste.
    pub fn same_as(&self, other: &Self) -> bool {
        let has = |event: &Arc<Event>| other.iter().any(|theirs| theirs.index == event.index);
        self.0.len() == other.0.len() && self.iter().all(has)
    }

    /// Check 4 on a received event: these are the right events to cite, and they allow it.
    /// The caller knows whether any of them was itself rejected.
    pub fn check_cited(&self, version: RoomVersion, pdu: &Pdu) -> Result<(), Unauthorized> {
        check_names(pdu)?;
        let by_id = |id: &EventId| self.with_id(id);
        let (rules, mut subject) = (&version.rules().authorization, Subject::new(pdu));
        // A room puts its own entry in the place of an auth event whose key nobody serves.
        let with_substitutes;
        if pdu.auth_events().iter().any(|id| by_id(id).is_none()) {
            let is_implied = |event: &Event| {
                rules.room_create_event_id_as_room_id
                    && *event.kind() == TimelineEventType::RoomCreate
                    && !pdu.auth_events().iter().any(|id| id == event.id())
            };
            let cited = self.iter().filter(|event| !is_implied(event));
            with_substitutes = Vec::from_iter(cited.map(|event| event.id().to_owned()));
            subject = subject.citing(&with_substitutes);
        }
        check_state_independent_auth_rules(rules, subject, by_id).map_err(Unauthorized)?;
        self.check(version, pdu)
    }

    /// Whether `message` passes check 4, given that it cites these and `join`, by which its sender has
    /// joined. That event need then not be loaded. If this is false, ask [`Self::check_cited`].
    pub fn allow_after(&self, version: RoomVersion, message: &Pdu, join: EventHash) -> bool {
        let others = message.auth_events().iter().filter(|id| EventHash::of(id) != Some(join));
        let others = Vec::from_iter(others.cloned());
        let (rules, subject) =
            (&version.rules().authorization, Subject::new(message).citing(&others));
        message.is_plain_message()
            && others.len() + 1 == message.auth_events().len()
            && self.iter().all(|it| it.state_key() == Some(""))
            && check_names(message).is_ok()
            && check_state_independent_auth_rules(rules, subject, |id| self.with_id(id)).is_ok()
            && self.check_with(version, message, Some(&JOINED)).is_ok()
    }

    fn with_id(&self, id: &EventId) -> Option<Subject<'_>> {
        self.iter().find(|event| event.id() == id).map(|event| Subject::new(event))
    }

    /// Whether their verdict on `own`, a user's own join or leave that nobody has authorized, is also that on any
    /// other user's whose `earlier` member event has the same membership.
    ///
    /// The rules look at who the user is only to let a room's creator in first, and to keep other servers out of a
    /// closed room.
    pub fn treat_users_alike(&self, own: &Pdu, earlier: Option<EventHash>) -> bool {
        let Some(create) = self.find(&TimelineEventType::RoomCreate, "") else { return false };
        self.iter().all(|it| it.state_key() == Some("") || Some(it.hash()) == earlier)
            && !own.prev_events().iter().any(|parent| parent == create.id())
            && !own_rules::is_closed(create)
    }

    /// The rules that depend on state, with these events as the state.
    ///
    /// Synapse, and any server that joins later, goes by redacted power levels as they are now. We
    /// allow what either form allows, so that a redaction never rejects what the room has built on.
    pub fn check(&self, version: RoomVersion, pdu: &Pdu) -> Result<(), Unauthorized> {
        let verdict = self.check_as_sent(version, pdu);
        if verdict.is_ok() || self.allow_once_restored(version, pdu) {
            return Ok(());
        } else if !self.iter().any(|event| event.is_stripped) {
            return verdict;
        }
        let as_it_is_now = |event: &Arc<Event>| match event.is_stripped {
            true => Arc::new(Event::new(event.index, event.redacted(version), event.auth.clone())),
            false => event.clone(),
        };
        Self::from_iter(self.iter().map(as_it_is_now)).check_as_sent(version, pdu).or(verdict)
    }

    fn check_as_sent(&self, version: RoomVersion, pdu: &Pdu) -> Result<(), Unauthorized> {
        self.check_with(version, pdu, None)
    }

    /// `membership` stands in for the content of the sender's member event, if that is not among these.
    fn check_with(
        &self,
        version: RoomVersion,
        pdu: &Pdu,
        membership: Option<&RawValue>,
    ) -> Result<(), Unauthorized> {
        self.check_federation(pdu)?;
        if let Some(verdict) = self.check_third_party_invite(pdu) {
            return verdict;
        }
        let (subject, content) = (Subject::new(pdu), self.as_synapse_reads_levels(version, pdu)?);
        let subject = content.as_deref().map_or(subject, |content| subject.with_content(content));
        // The rules for a join or a leave, which is most of a state, never ask for the levels.
        let excerpt = LazyCell::new(|| self.levels_concerning(subject));
        let state = |kind: &StateEventType, state_key: &str| {
            let kind = kind.clone().into();
            let found = self.iter().map(|e| Subject::new(e)).find(|e| e.is(&kind, state_key));
            if kind == TimelineEventType::RoomPowerLevels
                && let Some(excerpt) = excerpt.as_deref()
            {
                return found.map(|levels| levels.with_content(excerpt));
            }
            let stand_in = || match kind {
                TimelineEventType::RoomJoinRules => Some(&**DEFAULT_JOIN_RULES),
                TimelineEventType::RoomMember if state_key == pdu.sender() => membership,
                _ => None,
            };
            found.or_else(|| stand_in().map(|content| subject.with_content(content)))
        };
        check_state_dependent_auth_rules(&version.rules().authorization, subject, state)
            .map_err(Unauthorized)
    }

    /// If `join` cites these, and may have lost its authorizer to a redaction: who that would be.
    /// Anybody can cite a member, so this proves nothing.
    pub fn stripped_authorizer(&self, version: RoomVersion, join: &Pdu) -> Option<&str> {
        if !join.is_join_that_can_lose_its_authorizer(version) || !join.lacks_content() {
            return None;
        }
        let is_another = |it: &&Arc<Event>| it.membership().is_some() && it.slot() != join.slot();
        self.iter().find(is_another)?.state_key()
    }

    /// `pdu`, which cites these, as it counts once a witness has vouched for what a redaction has stripped.
    pub fn vouched_form_of(&self, version: RoomVersion, pdu: &Pdu) -> Pdu {
        match self.stripped_authorizer(version, pdu) {
            Some(authorizer) => pdu.authorized_by(authorizer),
            None => pdu.vouched_for(),
        }
    }

    pub(crate) fn find(&self, kind: &TimelineEventType, state_key: &str) -> Option<&Arc<Event>> {
        self.iter().find(|event| event.kind() == kind && event.state_key() == Some(state_key))
    }
}

fn check_names(pdu: &Pdu) -> Result<(), Unauthorized> {
    match pdu.names().any(|name| unescape(name).len() > MAX_NAME) {
        true => Err(Unauthorized(format!("a name in it is longer than {MAX_NAME} bytes"))),
        false => Ok(()),
    }
}

impl FromIterator<Arc<Event>> for AuthEvents {
    fn from_iter<I: IntoIterator<Item = Arc<Event>>>(events: I) -> Self {
        Self(events.into_iter().collect())
    }
}

/// Equal for events that check 4 cannot tell apart, as most of one sender's messages are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Standpoint(pub(crate) [u8; 32]);

impl Pdu {
    /// Whether the rules read nothing of its content.
    fn is_message(&self) -> bool {
        use TimelineEventType::{Reaction, RoomEncrypted, RoomMessage};
        self.state_key().is_none() && matches!(self.kind(), Reaction | RoomEncrypted | RoomMessage)
    }

    /// Whether it is a message, and the state has its sender under the name that the rules ask for.
    pub fn is_plain_message(&self) -> bool {
        self.is_message() && self.sender() == self.stated_sender()
    }

    /// `None` unless it is a message, of whose content the rules read nothing.
    pub fn standpoint(&self) -> Option<Standpoint> {
        if !self.is_message() {
            return None;
        }
        let cited = self.auth_events().iter().map(|id| id.as_str());
        let mut hasher = Sha256::new();
        for name in self.names().chain([self.room_id().as_str()]).chain(cited) {
            hasher.update(name.len().to_le_bytes());
            hasher.update(name);
        }
        Some(Standpoint(hasher.finalize().into()))
    }

    /// The parts of the state that decide whether this event is allowed.
    pub fn auth_slots(&self, version: RoomVersion) -> Result<Vec<Slot>, Unauthorized> {
        let content = self.content_for_the_rules();
        let mut slots = slots_for(version, self.kind(), self.sender(), self.state_key(), content)?;
        if self.sender() != self.stated_sender() {
            // The state has the sender under its own name, which may also be the target's.
            let own = Slot::new("m.room.member", self.stated_sender());
            slots.retain(|&slot| slot != own && slot != Slot::member(self.sender()));
            slots.push(own);
        }
        Ok(slots)
    }
}

/// The auth events selection, with the create event even where the room ID cites it.
pub(crate) fn slots_for(
    version: RoomVersion,
    kind: &TimelineEventType,
    sender: &UserId,
    state_key: Option<&str>,
    content: &RawValue,
) -> Result<Vec<Slot>, Unauthorized> {
    let rules = &version.rules().authorization;
    let restated = (*kind == TimelineEventType::RoomMember)
        .then(|| restated::restate_content("m.room.member", content));
    let content = restated.as_ref().and_then(Option::as_deref).unwrap_or(content);
    let mut keys =
        auth_types_for_event(kind, sender, state_key, content, rules).map_err(Unauthorized)?;
    if rules.room_create_event_id_as_room_id && *kind != TimelineEventType::RoomCreate {
        keys.push((StateEventType::RoomCreate, String::new()));
    }
    Ok(keys.iter().map(|(kind, state_key)| Slot::new(&kind.to_string(), state_key)).collect())
}
