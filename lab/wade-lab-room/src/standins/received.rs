//! An event as ruma's authorization rules read it.

use bytes::Bytes;
use ruma::{
    EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, UInt,
    UserId, events::TimelineEventType, state_res,
};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::{
    graph::{Membership, StateKey},
    pdu::Id,
};

#[derive(Clone, Deserialize)]
struct Fields {
    auth_events: Vec<OwnedEventId>,
    content: Box<RawValue>,
    depth: UInt,
    origin_server_ts: MilliSecondsSinceUnixEpoch,
    prev_events: Vec<OwnedEventId>,
    room_id: Option<OwnedRoomId>,
    sender: OwnedUserId,
    state_key: Option<String>,
    #[serde(rename = "type")]
    event_type: TimelineEventType,
}

#[derive(Clone)]
pub(super) struct Received {
    pub(super) id: Id,
    pub(super) json: Bytes,
    pub(super) prev_ids: Vec<Id>,
    pub(super) auth_ids: Vec<Id>,
    event_id: OwnedEventId,
    fields: Fields,
}

impl Received {
    pub(super) fn parse(id: Id, json: Bytes) -> Result<Self, String> {
        let fields: Fields = serde_json::from_slice(&json).map_err(|why| why.to_string())?;
        let ids = |cited: &[OwnedEventId]| -> Result<Vec<Id>, &str> {
            cited.iter().map(|id| Id::parse(id.as_str()).ok_or("it cites a malformed ID")).collect()
        };
        let (prev_ids, auth_ids) = (ids(&fields.prev_events)?, ids(&fields.auth_events)?);
        Ok(Self { id, json, prev_ids, auth_ids, event_id: id.into(), fields })
    }

    pub(super) fn depth(&self) -> u64 {
        self.fields.depth.into()
    }

    pub(super) fn key(&self) -> Option<StateKey> {
        Some((self.fields.event_type.to_string().into(), self.fields.state_key.clone()?))
    }

    pub(super) fn membership(&self) -> Option<Membership> {
        let content = serde_json::from_str(self.fields.content.get()).ok()?;
        Membership::in_event(&self.fields.event_type, &content)
    }
}

impl state_res::Event for Received {
    type Id = OwnedEventId;

    fn event_id(&self) -> &OwnedEventId {
        &self.event_id
    }

    fn room_id(&self) -> Option<&RoomId> {
        self.fields.room_id.as_deref()
    }

    fn sender(&self) -> &UserId {
        &self.fields.sender
    }

    fn origin_server_ts(&self) -> MilliSecondsSinceUnixEpoch {
        self.fields.origin_server_ts
    }

    fn event_type(&self) -> &TimelineEventType {
        &self.fields.event_type
    }

    fn content(&self) -> &RawValue {
        &self.fields.content
    }

    fn state_key(&self) -> Option<&str> {
        self.fields.state_key.as_deref()
    }

    fn prev_events(&self) -> Box<dyn DoubleEndedIterator<Item = &OwnedEventId> + '_> {
        Box::new(self.fields.prev_events.iter())
    }

    fn auth_events(&self) -> Box<dyn DoubleEndedIterator<Item = &OwnedEventId> + '_> {
        Box::new(self.fields.auth_events.iter())
    }

    /// The rules stopped looking at this with room version 3.
    fn redacts(&self) -> Option<&OwnedEventId> {
        None
    }

    /// Rejected events are not held, so nothing finds one to cite.
    fn rejected(&self) -> bool {
        false
    }
}

pub(super) fn id_of(event: &EventId) -> Option<Id> {
    Id::parse(event.as_str())
}
