//! An event in the form that push rules read.

use std::sync::OnceLock;

use ruma::{OwnedUserId, UInt};
use serde::Deserialize;
use serde_json::value::RawValue;
use wade_graph::EventIndex;

use super::{Common, Content, body::Body};

pub(crate) struct ParsedEvent {
    pub event_type: String,
    pub sender: OwnedUserId,
    pub state_key: Option<String>,
    pub content: Content,
    pub(super) body: Option<Body>,
    /// How many were joined when it was sent. `None` where that is unknown, as in partial state.
    pub member_count: Option<UInt>,
    /// `None` for an invite to a room that we are not in.
    pub index: Option<EventIndex>,
    /// Worked out for the first user who evaluates the event.
    pub(super) common: OnceLock<Common>,
}

impl ParsedEvent {
    /// `None` if the JSON is not an event.
    pub(crate) fn new(json: &RawValue) -> Option<Self> {
        #[derive(Deserialize)]
        struct Fields<'e> {
            r#type: String,
            sender: OwnedUserId,
            state_key: Option<String>,
            #[serde(borrow)]
            content: &'e RawValue,
        }
        let Fields { r#type, sender, state_key, content } =
            serde_json::from_str(json.get()).ok()?;
        let content = Content::new(content);
        Some(Self {
            event_type: r#type,
            sender,
            state_key,
            body: content["body"].as_str().map(Body::new),
            common: OnceLock::new(),
            content,
            member_count: None,
            index: None,
        })
    }

    /// Roughly the bytes of memory that it holds.
    pub(crate) fn weight(&self) -> usize {
        2 * size_of::<Self>()
            + self.content.weight()
            + self.body.as_ref().map_or(0, |it| it.text.len())
    }
}
