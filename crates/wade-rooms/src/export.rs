//! A room as its signed events, one a line (docs/exporting.md).
//!
//! Events alone do not say what a server knows of a room that it has joined: its states rest on
//! history that it never fetched. So each line has a [`Note`] in `unsigned`, which no hash covers.

mod reader;
mod writer;

use ruma::OwnedEventId;
use serde::{Deserialize, Serialize};

pub(crate) use self::reader::{is_export, read};

#[derive(Default, Serialize, Deserialize)]
struct Unsigned {
    #[serde(rename = "org.riverbendcommons.export")]
    note: Option<Note>,
}

/// What the exporting server knew of an event. One that has no `place` is only needed by others, and
/// may come again with one.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Note {
    #[serde(skip_serializing_if = "Option::is_none")]
    place: Option<Place>,
    /// Without it, the state follows from the event's parents, which have all had their places.
    #[serde(skip_serializing_if = "Option::is_none")]
    state_after: Option<StateChange>,
    /// What had its slot in the state before it.
    #[serde(skip_serializing_if = "Option::is_none")]
    replaces: Option<OwnedEventId>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    rejected: bool,
    /// It has no place, since no state is known before it, and was shown as history all the same.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    fetched: bool,
    /// It is a redaction that has been applied.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    in_force: bool,
    /// On the last line.
    #[serde(skip_serializing_if = "Option::is_none")]
    end: Option<End>,
}

/// How the event is in the timeline.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Place {
    Live,
    History,
    Hidden,
}

/// From the last state that a line has given, or from the empty one.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct StateChange {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    set: Vec<OwnedEventId>,
    /// The events whose slots are now empty.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unset: Vec<OwnedEventId>,
}

#[derive(Serialize, Deserialize)]
struct End {
    /// Of the whole file.
    lines: u64,
    heads: Vec<OwnedEventId>,
    /// That of the current state, which the heads must resolve to.
    digest: ruma::serde::Base64,
}
