//! Edits, reactions, threads and references (Client-Server API, "Forming relationships between
//! events"). A redacted event has no relation, though its own children keep theirs.

mod bundle;
mod children;
mod threads;

use serde::Deserialize;
use serde_json::Value;
use wade_graph::{EventHash, Pdu};
use wade_limits::reading::UNFIT_EVENTS;
use wade_rooms::{HistoryIndex, LogEntry, LogIndex, Result};
use wade_store::log_index::Span;

pub use self::{
    bundle::{Bundle, latest_edit},
    children::{Children, RECURSION_DEPTH},
    threads::{Thread, threads, unfetched_roots},
};
use crate::Reader;

pub const ANNOTATION: &str = "m.annotation";
const REFERENCE: &str = "m.reference";
const REPLACE: &str = "m.replace";
pub const THREAD: &str = "m.thread";

/// What an event's `m.relates_to` claims. A plain reply has no `rel_type`, and is not one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Relation {
    pub rel_type: String,
    pub parent: EventHash,
    /// What an annotation says, such as an emoji.
    pub key: Option<String>,
}

impl Relation {
    pub fn of(event: &Pdu) -> Option<Self> {
        #[derive(Deserialize)]
        struct Content {
            #[serde(rename = "m.relates_to")]
            relates_to: Value,
        }
        event.content().get().contains("m.relates_to").then_some(())?;
        Self::parse(&event.content_as::<Content>()?.relates_to)
    }

    pub fn parse(relates_to: &Value) -> Option<Self> {
        Some(Self {
            rel_type: relates_to["rel_type"].as_str().filter(|it| !it.is_empty())?.to_owned(),
            parent: EventHash::parse(relates_to["event_id"].as_str()?)?,
            key: relates_to["key"].as_str().map(str::to_owned),
        })
    }

    /// The reader's own event of `event_type` that has this very relation, if there is one.
    pub fn sent_by(&self, reader: &impl Reader, event_type: &str) -> Result<Option<LogEntry>> {
        let (view, user) = (reader.view(), reader.user());
        let places = view.store().children_by(
            view.number(),
            self.parent,
            &self.rel_type,
            user,
            &Span::until(LogIndex::MAX),
            UNFIT_EVENTS,
        )?;
        for place in places {
            if let Some(entry) = reader.intact_at(place.row)?
                && entry.event.type_name() == event_type
                && Self::of(&entry.event).as_ref() == Some(self)
            {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }
}

/// Some of the answer to a question that is asked a page at a time.
pub struct Page<T> {
    pub items: Vec<T>,
    /// The place from which the next page begins, unless this is the last.
    pub next: Option<HistoryIndex>,
}
