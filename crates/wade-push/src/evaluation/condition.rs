//! The conditions of a push rule (Client-Server API, "Conditions").

use std::ops::RangeBounds;

use ruma::{
    RoomId,
    events::StateEventType,
    push::{PushCondition, RoomMemberCountIs},
};
use serde_json::Value;
use wade_graph::{AuthEvents, Graph, Slot};
use wade_http::split_property_path;
use wade_rooms::{Result, View};

use super::{Content, Glob, ParsedEvent};

/// The power that `@room` takes unless the power levels say otherwise ("m.room.power_levels").
const DEFAULT_NOTIFICATION_LEVEL: i64 = 50;

/// What a condition may ask beside the event.
pub(crate) struct RoomContext<'r> {
    pub id: &'r RoomId,
    /// `None` for a room that we are not in.
    pub view: Option<&'r View>,
    /// That of the user whose rules these are.
    pub display_name: Option<&'r Glob>,
}

pub(super) enum Condition {
    Matches(Property, Glob),
    BodyHas(Glob),
    BodyHasDisplayName,
    Is(Property, Value),
    Contains(Property, Value),
    MemberCount(RoomMemberCountIs),
    SenderMayNotify(String),
    /// A kind that we do not know, which must not match.
    Never,
}

pub(super) enum Property {
    Type,
    Sender,
    StateKey,
    RoomId,
    InContent(Vec<String>),
    /// Such as `origin_server_ts`, which no rule has a use for.
    Unsupported,
}

impl Condition {
    pub(super) fn new(condition: &PushCondition) -> Self {
        let json = |scalar| serde_json::to_value(scalar).unwrap_or_default();
        match condition {
            PushCondition::EventMatch(it) if it.key == "content.body" => {
                Self::BodyHas(Glob::new(&it.pattern))
            }
            PushCondition::EventMatch(it) => {
                Self::Matches(Property::new(&it.key), Glob::new(&it.pattern))
            }
            PushCondition::EventPropertyIs(it) => Self::Is(Property::new(&it.key), json(&it.value)),
            PushCondition::EventPropertyContains(it) => {
                Self::Contains(Property::new(&it.key), json(&it.value))
            }
            PushCondition::RoomMemberCount(it) => Self::MemberCount(it.is),
            PushCondition::SenderNotificationPermission(it) => {
                Self::SenderMayNotify(it.key.to_string())
            }
            other if other.kind() == "contains_display_name" => Self::BodyHasDisplayName,
            _ => Self::Never,
        }
    }

    pub(super) fn equals(key: &str, text: &str) -> Self {
        Self::Matches(Property::new(key), Glob::literal(text))
    }

    /// The lowercase ID of the one room in which it can hold, if there is only one.
    pub(super) fn only_room(&self) -> Option<&str> {
        match self {
            Self::Matches(Property::RoomId, glob) => glob.as_literal(),
            _ => None,
        }
    }

    pub(super) fn holds(&self, event: &ParsedEvent, room: &RoomContext) -> Result<bool> {
        let body_has = |glob: &Glob| event.body.as_ref().is_some_and(|body| glob.is_in(body));
        Ok(match self {
            Self::Matches(key, glob) => key.text(event, room).is_some_and(|it| glob.matches(it)),
            Self::BodyHas(glob) => body_has(glob),
            Self::BodyHasDisplayName => room.display_name.is_some_and(body_has),
            Self::Is(key, Value::String(text)) => key.text(event, room) == Some(text),
            Self::Is(key, value) => key.value(event).and_then(Content::as_scalar) == Some(value),
            Self::Contains(key, value) => {
                key.value(event).is_some_and(|list| list.items().contains(value))
            }
            Self::MemberCount(range) => event.member_count.is_some_and(|n| range.contains(&n)),
            Self::SenderMayNotify(key) => sender_may_notify(event, room, key)?,
            Self::Never => false,
        })
    }
}

impl Property {
    fn new(key: &str) -> Self {
        match key {
            "type" => Self::Type,
            "sender" => Self::Sender,
            "state_key" => Self::StateKey,
            "room_id" => Self::RoomId,
            _ => key
                .strip_prefix("content.")
                .map_or(Self::Unsupported, |path| Self::InContent(split_property_path(path))),
        }
    }

    fn text<'e>(&self, event: &'e ParsedEvent, room: &RoomContext<'e>) -> Option<&'e str> {
        match self {
            Self::Type => Some(&event.event_type),
            Self::Sender => Some(event.sender.as_str()),
            Self::StateKey => event.state_key.as_deref(),
            Self::RoomId => Some(room.id.as_str()),
            Self::InContent(_) | Self::Unsupported => self.value(event)?.as_str(),
        }
    }

    fn value<'e>(&self, event: &'e ParsedEvent) -> Option<&'e Content> {
        let Self::InContent(path) = self else { return None };
        path.iter().try_fold(&event.content, |value, name| value.get(name))
    }
}

/// By the power levels that the event cites, which even a partial state has.
fn sender_may_notify(event: &ParsedEvent, room: &RoomContext, key: &str) -> Result<bool> {
    let (Some(view), Some(index)) = (room.view, event.index) else { return Ok(false) };
    let cited = AuthEvents::load(view, &view.event(index)?.auth)?;
    let levels = cited.in_slot(Slot::of(StateEventType::RoomPowerLevels));
    let levels: Value = levels.and_then(|levels| levels.content_as()).unwrap_or_default();
    let needed = levels["notifications"][key].as_i64().unwrap_or(DEFAULT_NOTIFICATION_LEVEL);
    Ok(cited.power_of(view.version(), &event.sender) >= ruma::Int::new_saturating(needed))
}
