//! An event as the oracle reads it.

use ruma::{
    CanonicalJsonObject, EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId,
    OwnedUserId, RoomId, UserId,
    events::{StateEventType, TimelineEventType, room::member::MembershipState},
    room_version_rules::RoomVersionRules,
    signatures::reference_hash,
    state_res,
};
use serde::Deserialize;
use serde_json::{json, value::RawValue};

use crate::{Error, history::Id};

pub(crate) type StateKey = (StateEventType, String);

#[derive(Clone)]
pub(crate) struct Event {
    pub id: OwnedEventId,
    pub short_id: Id,
    pub pdu: Fields,
    /// The state that an `m.room.member` event gives its user.
    pub membership: Option<MembershipState>,
    /// What ruma is to take for one more of its `auth_events`.
    pub(super) implied_auth: Option<OwnedEventId>,
}

#[derive(Clone, Deserialize)]
pub(crate) struct Fields {
    pub room_id: Option<OwnedRoomId>,
    pub sender: OwnedUserId,
    pub origin_server_ts: MilliSecondsSinceUnixEpoch,
    #[serde(rename = "type")]
    pub kind: TimelineEventType,
    pub state_key: Option<String>,
    pub content: Box<RawValue>,
    pub prev_events: Vec<OwnedEventId>,
    pub auth_events: Vec<OwnedEventId>,
    pub redacts: Option<OwnedEventId>,
}

impl Event {
    /// Reads a PDU. Its ID is worked out here, so that nobody's word is taken for it.
    pub(super) fn parse(json: &str, rules: &RoomVersionRules) -> Result<Self, Error> {
        Self::try_parse(json, rules)
            .map_err(|error| Error::Malformed(format!("{error} in the event {json:.200}")))
    }

    fn try_parse(json: &str, rules: &RoomVersionRules) -> Result<Self, Box<dyn std::error::Error>> {
        #[derive(Deserialize)]
        struct Member {
            membership: MembershipState,
        }

        let mut object: CanonicalJsonObject = serde_json::from_str(json)?;
        object.remove("event_id");
        let id = EventId::parse(format!("${}", reference_hash(&object, rules)?))?;
        let pdu: Fields = serde_json::from_str(json)?;
        let membership = (pdu.kind == TimelineEventType::RoomMember)
            .then(|| serde_json::from_str::<Member>(pdu.content.get()).ok())
            .flatten()
            .map(|content| content.membership);
        Ok(Self { short_id: Id::of(id.as_str()), id, pdu, membership, implied_auth: None })
    }

    /// A stand-in for the join rules of this event's room. Where there are none, ruma lets nobody
    /// join, and Synapse takes the rule to be `invite` (ruling 2).
    pub(super) fn implied_join_rules(&self, rules: &RoomVersionRules) -> Result<Self, Error> {
        let pdu = json!({
            "room_id": self.pdu.room_id,
            "sender": self.pdu.sender,
            "origin_server_ts": 0,
            "type": "m.room.join_rules",
            "state_key": "",
            "content": { "join_rule": "invite" },
            "prev_events": [],
            "auth_events": [],
        });
        Self::parse(&pdu.to_string(), rules)
    }

    pub(crate) fn key(&self) -> Option<StateKey> {
        Some((self.pdu.kind.to_string().into(), self.pdu.state_key.clone()?))
    }

    /// The user whose membership this event sets.
    pub(crate) fn member(&self) -> Option<&str> {
        self.membership.as_ref().and(self.pdu.state_key.as_deref())
    }

    /// The user whom this event makes or keeps a joined member.
    pub(crate) fn joined(&self) -> Option<&str> {
        self.member().filter(|_| self.membership == Some(MembershipState::Join))
    }
}

impl state_res::Event for Event {
    type Id = OwnedEventId;

    fn event_id(&self) -> &OwnedEventId {
        &self.id
    }

    fn room_id(&self) -> Option<&RoomId> {
        self.pdu.room_id.as_deref()
    }

    fn sender(&self) -> &UserId {
        &self.pdu.sender
    }

    fn origin_server_ts(&self) -> MilliSecondsSinceUnixEpoch {
        self.pdu.origin_server_ts
    }

    fn event_type(&self) -> &TimelineEventType {
        &self.pdu.kind
    }

    fn content(&self) -> &RawValue {
        &self.pdu.content
    }

    fn state_key(&self) -> Option<&str> {
        self.pdu.state_key.as_deref()
    }

    fn prev_events(&self) -> Box<dyn DoubleEndedIterator<Item = &OwnedEventId> + '_> {
        Box::new(self.pdu.prev_events.iter())
    }

    fn auth_events(&self) -> Box<dyn DoubleEndedIterator<Item = &OwnedEventId> + '_> {
        Box::new(self.pdu.auth_events.iter().chain(&self.implied_auth))
    }

    fn redacts(&self) -> Option<&OwnedEventId> {
        self.pdu.redacts.as_ref()
    }

    /// As in Synapse, a rejected event never reaches a state or an auth chain, so ruma meets none.
    fn rejected(&self) -> bool {
        false
    }
}
