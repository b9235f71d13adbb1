//! An event as ruma's rules see it.

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, RoomId, UserId, events::TimelineEventType, state_res,
};
use serde_json::value::RawValue;

use crate::{Pdu, event::restated::Restated};

#[derive(Clone, Copy, Debug)]
pub(super) struct Subject<'a> {
    pdu: &'a Pdu,
    kind: &'a TimelineEventType,
    state_key: Option<&'a str>,
    pub(super) content: &'a RawValue,
    auth_events: &'a [OwnedEventId],
}

impl<'a> Subject<'a> {
    pub(super) fn new(pdu: &'a Pdu) -> Self {
        let restated = pdu.restated();
        Self {
            pdu,
            kind: restated.and_then(|new| new.kind.as_ref()).unwrap_or(pdu.kind()),
            state_key: restated.and_then(|new| new.state_key.as_deref()).or(pdu.state_key()),
            content: restated.and_then(Restated::content).unwrap_or(pdu.content_for_the_rules()),
            auth_events: pdu.auth_events(),
        }
    }

    pub(super) fn with_content(self, content: &'a RawValue) -> Self {
        Self { content, ..self }
    }

    pub(super) fn citing(self, auth_events: &'a [OwnedEventId]) -> Self {
        Self { auth_events, ..self }
    }

    pub(super) fn is(&self, kind: &TimelineEventType, state_key: &str) -> bool {
        self.kind == kind && self.state_key == Some(state_key)
    }
}

impl state_res::Event for Subject<'_> {
    type Id = OwnedEventId;

    fn event_id(&self) -> &OwnedEventId {
        self.pdu.owned_id()
    }

    fn room_id(&self) -> Option<&RoomId> {
        self.pdu.stated_room_id()
    }

    fn sender(&self) -> &UserId {
        self.pdu.sender()
    }

    fn origin_server_ts(&self) -> MilliSecondsSinceUnixEpoch {
        self.pdu.origin_server_ts()
    }

    fn event_type(&self) -> &TimelineEventType {
        self.kind
    }

    fn content(&self) -> &RawValue {
        self.content
    }

    fn state_key(&self) -> Option<&str> {
        self.state_key
    }

    fn prev_events(&self) -> Box<dyn DoubleEndedIterator<Item = &OwnedEventId> + '_> {
        Box::new(self.pdu.prev_events().iter())
    }

    fn auth_events(&self) -> Box<dyn DoubleEndedIterator<Item = &OwnedEventId> + '_> {
        Box::new(self.auth_events.iter())
    }

    /// Only the rules of versions 1 and 2 ask.
    fn redacts(&self) -> Option<&OwnedEventId> {
        None
    }

    /// A verdict belongs to the room, which refuses whatever cites a rejected event.
    fn rejected(&self) -> bool {
        false
    }
}
