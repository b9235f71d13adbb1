//! The shape of the answer. ruma's has no place for our own fields, and would hold every event.

use std::collections::BTreeMap;

use ruma::{OwnedEventId, OwnedRoomId, UserId, events::presence::PresenceEvent};
use serde::{Serialize, Serializer};
use serde_json::value::{RawValue, to_raw_value};
use wade_http::{JsonStream, MatrixError, Result};
use wade_push::Counts;
use wade_rooms::MadeUp;

use super::{
    Style,
    encryption::{KeysSection, ToDeviceSection},
    summary::Summary,
};
use crate::reading::{ClientEvent, Listing, Since, Token, stream};

/// An answer with more events than this is written while it is sent.
const MAX_EVENTS_AT_ONCE: usize = 256;

#[derive(Serialize)]
pub(super) struct Response {
    pub next_batch: Since,
    /// A client that reads this drops its rooms, and with them whatever no server knows any more.
    #[serde(
        rename = "org.riverbendcommons.lost_token",
        skip_serializing_if = "std::ops::Not::not"
    )]
    pub is_lost: bool,
    pub account_data: Events<BasicEvent>,
    #[serde(skip_serializing_if = "Events::is_empty")]
    pub presence: Events<PresenceEvent>,
    pub rooms: Sections,
    pub to_device: ToDeviceSection,
    #[serde(flatten)]
    pub keys: KeysSection,
}

impl Response {
    /// Whether it has no news, so that a client would rather go on waiting.
    pub(super) fn is_empty(&self) -> bool {
        self.rooms.is_empty()
            && self.account_data.is_empty()
            && self.presence.is_empty()
            && self.to_device.events.is_empty()
            && self.keys.device_lists.is_empty()
            && self.next_batch.unsent.is_empty()
    }

    /// This blocks.
    pub(super) fn into_body(self) -> Result<JsonStream> {
        let rooms = self.rooms.join.values().chain(self.rooms.leave.values());
        let events = rooms.map(|room| room.timeline.events.len() + room.state.len()).sum();
        into_body(self, events)
    }
}

/// This blocks. The usual answer has a few `events`, and is not worth a thread of its own.
pub(super) fn into_body(
    answer: impl Serialize + Send + 'static,
    events: usize,
) -> Result<JsonStream> {
    if events > MAX_EVENTS_AT_ONCE {
        return Ok(stream(answer));
    }
    serde_json::to_vec(&answer).map(JsonStream::whole).map_err(MatrixError::internal)
}

#[derive(Default, Serialize)]
pub(super) struct Sections {
    pub join: BTreeMap<OwnedRoomId, RoomEntry>,
    pub invite: BTreeMap<OwnedRoomId, Preview>,
    pub knock: BTreeMap<OwnedRoomId, Preview>,
    pub leave: BTreeMap<OwnedRoomId, RoomEntry>,
}

impl Sections {
    pub(super) fn latest_date(&self) -> u64 {
        let rooms = self.join.values().chain(self.leave.values());
        rooms.map(|room| room.timeline.latest_date).max().unwrap_or(0)
    }

    fn is_empty(&self) -> bool {
        let Self { join, invite, knock, leave } = self;
        join.is_empty() && invite.is_empty() && knock.is_empty() && leave.is_empty()
    }
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Preview {
    InviteState { events: Vec<RawFields> },
    KnockState { events: Vec<RawFields> },
}

#[derive(Serialize)]
pub(super) struct RoomEntry {
    pub timeline: TimelineSection,
    #[serde(flatten)]
    pub state: StateSection,
    #[serde(flatten)]
    pub sticky: StickySection,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub summary: Option<Summary>,
    #[serde(
        rename = "org.riverbendcommons.partial_state",
        skip_serializing_if = "Option::is_none"
    )]
    pub partial_state: Option<bool>,
    #[serde(
        rename = "org.riverbendcommons.interim_state",
        skip_serializing_if = "std::ops::Not::not"
    )]
    pub interim_state: bool,
    #[serde(
        rename = "org.riverbendcommons.withdrawn",
        skip_serializing_if = "Withdrawn::is_empty"
    )]
    pub withdrawn: Withdrawn,
    #[serde(flatten)]
    pub extras: Extras,
}

/// It is written under its name in the specification, and under the one that clients know from MSC4354.
#[derive(Default)]
pub(super) struct StickySection(pub Events<ClientEvent>);

impl Serialize for StickySection {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let names = ["sticky", "msc4354_sticky"].into_iter().filter(|_| !self.0.is_empty());
        serializer.collect_map(names.map(|name| (name, &self.0)))
    }
}

/// What a room's entry says beside the room's own events.
#[derive(Default, Serialize)]
pub(super) struct Extras {
    #[serde(skip_serializing_if = "Events::is_empty")]
    pub account_data: Events<BasicEvent>,
    pub ephemeral: Events<BasicEvent>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unread_notifications: Option<Counts>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub unread_thread_notifications: BTreeMap<OwnedEventId, Counts>,
    /// Whether the counts or the flag of an interim state have changed, which no event need show.
    #[serde(skip)]
    pub is_due: bool,
}

impl Extras {
    pub(super) fn is_empty(&self) -> bool {
        self.account_data.is_empty() && self.ephemeral.is_empty() && !self.is_due
    }
}

#[derive(Serialize)]
pub(super) struct Events<T> {
    pub events: Vec<T>,
}

impl<T> Default for Events<T> {
    fn default() -> Self {
        Self { events: Vec::new() }
    }
}

impl<T> Events<T> {
    pub(super) fn is_empty(&self) -> bool {
        self.events.is_empty()
    }
}

/// An event that is in no room's graph: account data, receipts or typing.
#[derive(Clone, Serialize)]
pub(super) struct BasicEvent {
    #[serde(rename = "type")]
    pub event_type: String,
    pub content: Box<RawValue>,
}

impl BasicEvent {
    pub(super) fn new(event_type: &str, content: &impl Serialize) -> Self {
        let content = to_raw_value(content).expect("contents are objects with string keys");
        Self { event_type: event_type.to_owned(), content }
    }
}

#[derive(Serialize)]
pub(super) struct TimelineSection {
    pub events: Vec<TimelineEvent>,
    pub limited: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prev_batch: Option<Token>,
    /// The latest `origin_server_ts` of those events that are in the room's log.
    #[serde(skip)]
    pub latest_date: u64,
    /// Their rows.
    #[serde(skip)]
    pub rows: Vec<wade_rooms::LogIndex>,
}

impl TimelineSection {
    pub(super) fn joiners(&self) -> impl Iterator<Item = &UserId> {
        self.events.iter().filter_map(|event| match event {
            TimelineEvent::InLog(event) => event.joiner(),
            TimelineEvent::Outside(_) | TimelineEvent::MadeUp(_) => None,
        })
    }
}

#[derive(Serialize)]
#[serde(untagged)]
pub(super) enum TimelineEvent {
    InLog(ClientEvent),
    /// The end of an invite or a knock, in a room whose graph we do not hold.
    Outside(RawFields),
    MadeUp(MadeUp),
}

/// These must not be struct variants, which `flatten` would copy into memory whole.
#[derive(Serialize)]
pub(super) enum StateSection {
    #[serde(rename = "state")]
    Before(StateList),
    #[serde(rename = "state_after")]
    After(StateList),
    #[serde(rename = "org.matrix.msc4222.state_after")]
    UnstableAfter(StateList),
}

impl StateSection {
    pub(super) fn new(style: Style, events: StateEvents) -> Self {
        let section = match style {
            Style::StateBefore => Self::Before,
            Style::StateAfter => Self::After,
            Style::UnstableStateAfter => Self::UnstableAfter,
        };
        section(StateList { events })
    }

    fn len(&self) -> usize {
        let (Self::Before(list) | Self::After(list) | Self::UnstableAfter(list)) = self;
        list.events.len()
    }

    pub(super) fn into_events(self) -> StateEvents {
        let (Self::Before(list) | Self::After(list) | Self::UnstableAfter(list)) = self;
        list.events
    }
}

#[derive(Serialize)]
pub(super) struct StateList {
    events: StateEvents,
}

#[derive(Serialize)]
#[serde(untagged)]
pub(super) enum StateEvents {
    Held(Box<Listing>),
    Outside(Vec<RawFields>),
}

impl StateEvents {
    pub(super) fn len(&self) -> usize {
        match self {
            Self::Held(listing) => listing.len(),
            Self::Outside(events) => events.len(),
        }
    }
}

/// What standard fields can only [approximate](MadeUp): that an event is taken back, or that a state
/// key is gone.
#[derive(Default, Serialize)]
pub(super) struct Withdrawn {
    pub events: Vec<OwnedEventId>,
    pub state: Vec<(String, String)>,
}

impl Withdrawn {
    pub(super) fn is_empty(&self) -> bool {
        self.events.is_empty() && self.state.is_empty()
    }
}

/// An event that is put together from parts, each of which is JSON already.
pub(crate) type RawFields = BTreeMap<String, Box<RawValue>>;
