//! How the levels in an `m.room.power_levels` event may be spelled.
//!
//! From version 10 they must be integers. Before that, Synapse takes whatever Python's `int` takes,
//! and checks a level only when it has a use for it (ruling 2).

use ruma::Int;
use serde_json::{Map, Value};

/// The fields that hold one level.
const SINGLE: [&str; 7] =
    ["users_default", "events_default", "state_default", "ban", "redact", "kick", "invite"];

/// The fields that hold a level for each of some names.
const MAPS: [&str; 3] = ["users", "events", "notifications"];

type Content = Map<String, Value>;

/// Rewrites every level as the integer that it stands for, and drops those that stand for none
/// because they are `null`.
pub fn spell_levels_as_integers(content: &mut Content) {
    let respell = |level: &mut Value| {
        if let Some(integer) = as_integer(level) {
            *level = integer.into();
        }
        !level.is_null()
    };
    content.retain(|field, value| match value {
        Value::Object(levels) if MAPS.contains(&field.as_str()) => {
            levels.retain(|_, level| respell(level));
            true
        }
        level => !SINGLE.contains(&field.as_str()) || respell(level),
    });
}

/// What every version from 10 requires.
pub(crate) fn are_integers(content: &Content) -> bool {
    all_levels(content, Value::is_i64, |_| false)
}

/// What older versions require of both sides of a change.
pub(crate) fn are_comparable(content: &Content) -> bool {
    all_levels(content, |level| as_integer(level).is_some(), is_empty_sequence)
}

/// What older versions require of any event.
pub(crate) fn users_are_readable(content: &Content) -> bool {
    let are_readable = |users: &Content| users.values().all(|level| as_integer(level).is_some());
    content.get("users").is_none_or(|users| users.as_object().is_some_and(are_readable))
}

/// Python can iterate over these as it would over an empty map.
pub(crate) fn is_empty_sequence(value: &Value) -> bool {
    value.as_array().is_some_and(Vec::is_empty) || value == ""
}

fn all_levels(
    content: &Content,
    is_level: impl Fn(&Value) -> bool,
    may_replace_map: impl Fn(&Value) -> bool,
) -> bool {
    let is_map = |value: &Value| match value {
        Value::Object(levels) => levels.values().all(&is_level),
        other => may_replace_map(other),
    };
    SINGLE.iter().filter_map(|&field| content.get(field)).all(&is_level)
        && MAPS.iter().filter_map(|&field| content.get(field)).all(is_map)
}

/// Python's `int`, for ASCII digits, and clamped to the integers of canonical JSON.
fn as_integer(level: &Value) -> Option<i64> {
    let text = match level {
        Value::String(text) => text.trim(),
        Value::Bool(truth) => return Some((*truth).into()),
        other => return other.as_i64(),
    };
    let digits = text.strip_prefix(['+', '-']).unwrap_or(text);
    let is_group = |group: &str| !group.is_empty() && group.bytes().all(|it| it.is_ascii_digit());
    let size = digits.split('_').all(is_group).then(|| digits.replace('_', "").parse())?;
    let size = i64::from(Int::new_saturating(size.unwrap_or(i64::MAX)));
    Some(if text.starts_with('-') { -size } else { size })
}
