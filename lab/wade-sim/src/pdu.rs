//! An event as the simulator reads it, with none of the server's own parsing.

use anyhow::Result;
use serde::Deserialize;
use serde_json::{Value, value::RawValue};
use wade_lab_check::history::Id;

use crate::network::{Host, host_of};

pub(crate) const MEMBER: &str = "m.room.member";
pub(crate) const MESSAGE: &str = "m.room.message";

#[derive(Clone)]
pub(crate) struct Pdu {
    pub event_id: String,
    pub json: Box<RawValue>,
    pub sender: String,
    pub kind: String,
    pub state_key: Option<String>,
    pub content: Value,
    pub depth: u64,
    /// The event that it redacts.
    pub redacts: Option<Id>,
    pub prev_events: Vec<Id>,
    pub auth_events: Vec<Id>,
}

impl Pdu {
    pub(crate) fn parse(event_id: &str, json: &RawValue) -> Result<Self> {
        #[derive(Deserialize)]
        struct Fields {
            sender: String,
            #[serde(rename = "type")]
            kind: String,
            state_key: Option<String>,
            content: Value,
            depth: u64,
            redacts: Option<String>,
            prev_events: Vec<String>,
            auth_events: Vec<String>,
        }
        let Fields { sender, kind, state_key, content, depth, redacts, prev_events, auth_events } =
            serde_json::from_str(json.get())?;
        let redacts = redacts.as_deref().or(content["redacts"].as_str()).map(Id::of);
        let [prev_events, auth_events] =
            [prev_events, auth_events].map(|ids| ids.iter().map(|id| Id::of(id)).collect());
        let (event_id, json) = (event_id.to_owned(), json.to_owned());
        Ok(Self {
            event_id,
            json,
            sender,
            kind,
            state_key,
            content,
            depth,
            redacts,
            prev_events,
            auth_events,
        })
    }

    pub(crate) fn id(&self) -> Id {
        Id::of(&self.event_id)
    }

    pub(crate) fn origin(&self) -> Option<Host> {
        home_of(&self.sender)
    }

    /// The user whose membership this sets, and what to.
    pub(crate) fn membership(&self) -> Option<(&str, &str)> {
        let user = self.state_key.as_deref().filter(|_| self.kind == MEMBER)?;
        Some((user, self.content["membership"].as_str()?))
    }

    pub(crate) fn is_join_of(&self, user: &str) -> bool {
        self.membership() == Some((user, "join"))
    }

    pub(crate) fn has_text(&self) -> bool {
        self.content.get("body").is_some()
    }

    pub(crate) fn cited(&self) -> impl Iterator<Item = Id> {
        self.prev_events.iter().chain(&self.auth_events).copied()
    }
}

impl std::fmt::Display for Pdu {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.membership() {
            Some((user, how)) => write!(f, "{} ({how} of {user} by {})", self.id(), self.sender),
            None => write!(f, "{} ({} by {})", self.id(), self.kind, self.sender),
        }
    }
}

/// The server of a user.
pub(crate) fn home_of(user: &str) -> Option<Host> {
    host_of(user.split_once(':')?.1)
}
