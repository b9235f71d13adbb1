//! An event in the form that clients know.

use std::sync::Arc;

use ruma::{EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedTransactionId, RoomId, UserId};
use serde::{Serialize, Serializer};
use serde_json::{
    Map,
    value::{RawValue, to_raw_value},
};
use wade_graph::{AuthEvents, Event, Membership, Pdu, RoomVersion, Slot};
use wade_rooms::{Result, Shown, View};

use super::Format;

/// Whether the answer around an event already names its room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Context {
    InRoom,
    Alone,
}

/// It borrows the stored JSON when it is serialized, so content is never parsed or copied.
pub(crate) struct ClientEvent {
    pub(super) shown: Shown,
    version: RoomVersion,
    context: Context,
    /// The state event that it replaced, with redactions applied.
    pub(super) replaced: Option<Arc<Event>>,
    pub(super) transaction_id: Option<OwnedTransactionId>,
    pub(super) delay_id: Option<OwnedTransactionId>,
    /// The viewer's, just after the event.
    pub(super) membership: Option<Membership>,
    pub(super) relations: Option<Box<Relations>>,
    sticky_remaining_ms: Option<u64>,
    format: Format,
}

/// An event's bundled aggregations.
#[derive(Serialize)]
pub(super) struct Relations {
    #[serde(rename = "m.reference", skip_serializing_if = "Option::is_none")]
    pub references: Option<References>,
    #[serde(rename = "m.replace", skip_serializing_if = "Option::is_none")]
    pub edit: Option<ClientEvent>,
    #[serde(rename = "m.thread", skip_serializing_if = "Option::is_none")]
    pub thread: Option<ThreadSummary>,
}

#[derive(Serialize)]
pub(super) struct References {
    pub chunk: Vec<Reference>,
}

#[derive(Serialize)]
pub(super) struct Reference {
    pub event_id: OwnedEventId,
}

#[derive(Serialize)]
pub(super) struct ThreadSummary {
    pub latest_event: ClientEvent,
    pub count: usize,
    pub current_user_participated: bool,
}

impl ClientEvent {
    pub(crate) fn new(shown: Shown, version: RoomVersion, context: Context) -> Self {
        let remaining =
            |until: u64| until.saturating_sub(MilliSecondsSinceUnixEpoch::now().get().into());
        Self {
            sticky_remaining_ms: shown.sticky_until_ms.map(remaining).filter(|&ms| ms > 0),
            shown,
            version,
            context,
            replaced: None,
            transaction_id: None,
            delay_id: None,
            membership: None,
            relations: None,
            format: Format::default(),
        }
    }

    /// With redactions applied, and with the state event that it replaced.
    pub(crate) fn with_replaced(view: &View, event: Arc<Event>, context: Context) -> Result<Self> {
        let replaced = replaced_by(view, &event)?;
        Ok(Self { replaced, ..Self::new(view.shown(event)?, view.version(), context) })
    }

    /// For an event that no [`Viewer`](super::Viewer) presents, whose reader may not see its redaction.
    pub(crate) fn without_reason(mut self, view: &View) -> Self {
        self.shown.redacted_because =
            self.shown.redacted_because.map(|it| view.without_content(&it));
        self
    }

    pub(crate) fn formatted(self, format: &Format) -> Self {
        Self { format: format.clone(), ..self }
    }

    /// The user whom it lets into the room, if it is a join.
    pub(crate) fn joiner(&self) -> Option<&UserId> {
        let event = &self.shown.event;
        event.target().filter(|_| event.membership() == Some(Membership::Join))
    }

    pub(crate) fn is_sticky(&self) -> bool {
        self.sticky_remaining_ms.is_some()
    }

    pub(crate) fn content(&self) -> &RawValue {
        self.shown.event.content()
    }

    fn wire<'e>(&self, event: &'e Pdu) -> Wire<'e> {
        let redacts = event.redacts(self.version).map(String::from);
        let now = MilliSecondsSinceUnixEpoch::now().get();
        let age = now.saturating_sub(event.origin_server_ts().get()).into();
        let sticky = event.sticky_duration_ms().map(|duration_ms| Sticky { duration_ms });
        Wire {
            sticky,
            msc4354_sticky: sticky,
            kind: event.type_name(),
            state_key: event.state_key(),
            sender: event.sender(),
            content: match redacts.as_deref().and_then(|target| with_redacts(event, target)) {
                Some(content) => Content::Amended(content),
                None => Content::Stored(event.content()),
            },
            redacts,
            event_id: event.id(),
            room_id: (self.context == Context::Alone).then(|| event.room_id()),
            origin_server_ts: event.origin_server_ts(),
            unsigned: Unsigned { age, ..Unsigned::default() },
        }
    }
}

/// With redactions applied.
pub(super) fn replaced_by(view: &View, event: &Event) -> Result<Option<Arc<Event>>> {
    let Some(slot) = event.slot() else { return Ok(None) };
    let before = view.meta(event.index)?.state_before();
    let replaced = before.map(|state| state.known().event(view, slot)).transpose()?;
    let replaced = match replaced.flatten() {
        Some(replaced) if replaced.index != event.index => Some(replaced),
        _ => cited(view, event, slot)?,
    };
    replaced.map(|replaced| Ok(view.shown(replaced)?.event)).transpose()
}

/// The auth event of `event` in `slot`.
pub(super) fn cited(view: &View, event: &Event, slot: Slot) -> Result<Option<Arc<Event>>> {
    Ok(AuthEvents::load(view, &event.auth)?.in_slot(slot).cloned())
}

/// Version 11 moved `redacts` into the content, and clients look for it in either place.
fn with_redacts(event: &Pdu, target: &str) -> Option<Box<RawValue>> {
    let mut content: Map<_, _> = event.content_as()?;
    content.insert("redacts".to_owned(), target.into());
    to_raw_value(&content).ok()
}

impl Serialize for ClientEvent {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut wire = self.wire(&self.shown.event);
        let because = self.shown.redacted_because.as_deref();
        wire.unsigned.redacted_because = because.map(|redaction| Box::new(self.wire(redaction)));
        wire.unsigned.prev_content = self.replaced.as_deref().map(|event| event.content());
        wire.unsigned.prev_sender = self.replaced.as_deref().map(|event| event.sender());
        wire.unsigned.replaces_state = self.replaced.as_deref().map(|event| event.id());
        wire.unsigned.transaction_id = self.transaction_id.as_ref();
        wire.unsigned.delay_id = self.delay_id.as_ref();
        wire.unsigned.membership = self.membership.map(Membership::as_str);
        wire.unsigned.relations = self.relations.as_deref();
        wire.unsigned.sticky_duration_remaining_ms = self.sticky_remaining_ms;
        wire.unsigned.msc4354_sticky_duration_ttl_ms = self.sticky_remaining_ms;
        if self.format.is_default() {
            return wire.serialize(serializer);
        }
        // Only an event that is nested too deeply cannot be taken apart, and it is sent whole.
        let Ok(mut event) = serde_json::to_value(&wire) else { return wire.serialize(serializer) };
        if self.format.is_federation {
            let pdu: Map<_, _> =
                serde_json::from_str(self.shown.event.json().get()).unwrap_or_default();
            let fields = pdu.into_iter().filter(|(name, _)| name != "unsigned");
            fields.for_each(|(name, value)| event[name] = value);
        }
        self.format.select(event).serialize(serializer)
    }
}

#[derive(Serialize)]
struct Wire<'e> {
    #[serde(rename = "type")]
    kind: &'e str,
    #[serde(skip_serializing_if = "Option::is_none")]
    state_key: Option<&'e str>,
    sender: &'e UserId,
    content: Content<'e>,
    #[serde(skip_serializing_if = "Option::is_none")]
    redacts: Option<String>,
    event_id: &'e EventId,
    #[serde(skip_serializing_if = "Option::is_none")]
    room_id: Option<&'e RoomId>,
    origin_server_ts: MilliSecondsSinceUnixEpoch,
    #[serde(skip_serializing_if = "Option::is_none")]
    sticky: Option<Sticky>,
    #[serde(skip_serializing_if = "Option::is_none")]
    msc4354_sticky: Option<Sticky>,
    unsigned: Unsigned<'e>,
}

#[derive(Clone, Copy, Serialize)]
struct Sticky {
    duration_ms: u64,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Content<'e> {
    Stored(&'e RawValue),
    Amended(Box<RawValue>),
}

#[derive(Default, Serialize)]
struct Unsigned<'e> {
    age: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    sticky_duration_remaining_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    msc4354_sticky_duration_ttl_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    membership: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    transaction_id: Option<&'e OwnedTransactionId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    delay_id: Option<&'e OwnedTransactionId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    prev_content: Option<&'e RawValue>,
    #[serde(skip_serializing_if = "Option::is_none")]
    prev_sender: Option<&'e UserId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    replaces_state: Option<&'e EventId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    redacted_because: Option<Box<Wire<'e>>>,
    #[serde(rename = "m.relations", skip_serializing_if = "Option::is_none")]
    relations: Option<&'e Relations>,
}
