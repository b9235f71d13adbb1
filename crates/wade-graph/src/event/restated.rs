//! An event put in words in which ruma finds the meaning that Synapse finds in the original.
//!
//! Synapse takes nearly any string with a colon for a user, and tells event types apart by their
//! spelling. A name that ruma would refuse, or mistake for another, gets a stand-in.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use ruma::{Int, ServerName, UserId, events::TimelineEventType};
use serde_json::{
    Map, Value,
    value::{RawValue, to_raw_value},
};

use super::level_values::spell_levels_as_integers;

pub(crate) const AUTHORIZER: &str = "join_authorised_via_users_server";

/// Names with this in them get stand-ins too, so that no two names come to mean the same.
pub(crate) const STAND_IN: &str = "!stand-in:";
/// The server of a stand-in whose original names none that could be reached.
const NOWHERE: &str = "nowhere.invalid";

/// The parts that had to change. For an event that an honest client sent, that is nothing.
#[derive(Clone, Debug, Default)]
pub(crate) struct Restated {
    pub(crate) kind: Option<TimelineEventType>,
    pub(crate) state_key: Option<String>,
    pub(crate) content: Option<Box<RawValue>>,
}

impl Restated {
    pub(crate) fn new(
        type_name: &str,
        sender: &str,
        state_key: Option<&str>,
        content: &RawValue,
    ) -> Option<Self> {
        let is_member = type_name == "m.room.member";
        let restated = Self {
            kind: event_type(type_name).map(Into::into),
            state_key: state_key
                .filter(|key| is_member && key.contains(':') || *key == sender)
                .and_then(user),
            content: restate_content(type_name, content),
        };
        let Self { kind, state_key, content } = &restated;
        (kind.is_some() || state_key.is_some() || content.is_some()).then_some(restated)
    }

    pub(crate) fn content(&self) -> Option<&RawValue> {
        self.content.as_deref()
    }
}

pub(crate) fn restate_content(type_name: &str, content: &RawValue) -> Option<Box<RawValue>> {
    let restate: fn(&mut Map<_, _>) = match type_name {
        "m.room.create" => create,
        "m.room.power_levels" => power_levels,
        "m.room.join_rules" => |content| _ = content.entry("join_rule").or_insert("invite".into()),
        // The content is canonical, so a key has only one spelling.
        "m.room.member" if content.get().contains(AUTHORIZER) => member,
        _ => return None,
    };
    // Content that cannot be restated must not be read as it stands, so ruma is shown some that it
    // cannot read either, and every rule that asks for it refuses.
    let restated = serde_json::from_str(content.get()).and_then(|mut object| {
        restate(&mut object);
        to_raw_value(&object)
    });
    let restated = restated.unwrap_or_else(|_| RawValue::NULL.to_owned());
    (restated.get() != content.get()).then_some(restated)
}

fn create(content: &mut Map<String, Value>) {
    // `check_federation` has the last word on it.
    content.remove("m.federate");
    if let Some(creator) = content.get_mut("creator") {
        rename_user(creator);
    }
    if let Some(Value::Array(creators)) = content.get_mut("additional_creators") {
        for creator in creators {
            match creator.as_str().is_some_and(may_be_additional_creator) {
                true => rename_user(creator),
                false => *creator = Value::Null,
            }
        }
    }
}

/// Here Synapse does check the server name, with a grammar of its own.
fn may_be_additional_creator(name: &str) -> bool {
    let Some((_, server)) = name.strip_prefix('@').and_then(|name| name.split_once(':')) else {
        return false;
    };
    let with_port = server.rsplit_once(':').filter(|(_, port)| port.parse::<i64>().is_ok());
    let host = with_port.map_or(server, |(host, _)| host);
    name.len() <= 255
        && <&ServerName>::try_from(host).is_ok_and(|host| host.port().is_none())
        && !host.split('.').any(str::is_empty)
}

fn power_levels(content: &mut Map<String, Value>) {
    // `check_spelling_of_levels` has the last word on what a room version allows.
    spell_levels_as_integers(content);
    // Synapse never reads these, so in old rooms they may be anything.
    content.retain(|field, value| field != "notifications" || value.is_object());
    // Synapse then fails on events of that one type, where ruma would refuse every type.
    let by_type = content.get_mut("events").and_then(Value::as_object_mut);
    for level in by_type.into_iter().flat_map(Map::values_mut).filter(|level| !level.is_i64()) {
        *level = i64::from(Int::MAX).into();
    }
    let mut rename_keys = |field, rename: fn(&str) -> Option<String>| {
        if let Some(Value::Object(levels)) = content.get_mut(field) {
            let renamed = |(name, level): (String, _)| (rename(&name).unwrap_or(name), level);
            *levels = std::mem::take(levels).into_iter().map(renamed).collect();
        }
    };
    rename_keys("users", |name| user(name).filter(|_| name.starts_with('@') && name.contains(':')));
    rename_keys("events", event_type);
}

fn member(content: &mut Map<String, Value>) {
    if let Some(authorizer) = content.get_mut(AUTHORIZER) {
        rename_user(authorizer);
    }
}

fn rename_user(name: &mut Value) {
    if let Some(stand_in) = user(name.as_str().unwrap_or_default()) {
        *name = stand_in.into();
    }
}

/// The stand-in for a user, if one is needed. It is on the same server.
pub(crate) fn user(name: &str) -> Option<String> {
    stand_in(name, <&UserId>::try_from(name).is_ok())
}

fn event_type(name: &str) -> Option<String> {
    stand_in(name, TimelineEventType::from(name).to_string() == name)
}

fn stand_in(name: &str, ruma_reads_it_right: bool) -> Option<String> {
    (!ruma_reads_it_right || name.contains(STAND_IN)).then(|| {
        let server = server_of(name).map_or(NOWHERE, ServerName::as_str);
        format!("@{}{STAND_IN}{server}", BASE64_URL_SAFE_NO_PAD.encode(name))
    })
}

pub(crate) fn server_of(user: &str) -> Option<&ServerName> {
    user.split_once(':')?.1.try_into().ok()
}
