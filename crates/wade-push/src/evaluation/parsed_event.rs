//! An event in the form that push rules read.

use std::sync::OnceLock;

use ruma::{OwnedUserId, UInt};
use serde::Deserialize;
use serde_json::{Value, value::RawValue};
use wade_graph::EventIndex;

use super::{Common, body::Body};

/// Hostile JSON takes a hundred times its length as a tree. The largest honest event takes less
/// than this.
const MAX_TREE_BYTES: usize = 192 << 10;

pub(crate) struct ParsedEvent {
    pub event_type: String,
    pub sender: OwnedUserId,
    pub state_key: Option<String>,
    pub content: Value,
    pub(super) body: Option<Body>,
    /// How many were joined when it was sent. `None` where that is unknown, as in partial state.
    pub member_count: Option<UInt>,
    /// `None` for an invite to a room that we are not in.
    pub index: Option<EventIndex>,
    /// Worked out for the first user who evaluates the event.
    pub(super) common: OnceLock<Common>,
}

impl ParsedEvent {
    /// `None` if the JSON is not an event. Content that is too large or too deep for a tree counts
    /// as empty.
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
        let content = serde_json::from_str(content.get()).ok();
        let content = content.filter(|tree| bytes_of(tree) <= MAX_TREE_BYTES).unwrap_or_default();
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
            + bytes_of(&self.content)
            + self.body.as_ref().map_or(0, |it| it.text.len())
    }
}

fn bytes_of(tree: &Value) -> usize {
    /// The first node of a `BTreeMap`.
    const OBJECT: usize = 640;
    size_of::<Value>()
        + match tree {
            Value::String(text) => text.len(),
            Value::Array(items) => items.iter().map(bytes_of).sum(),
            Value::Object(fields) => {
                OBJECT + fields.iter().map(|(name, it)| name.len() + bytes_of(it)).sum::<usize>()
            }
            _ => 0,
        }
}
