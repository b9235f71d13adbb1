//! The threads whose receipts are kept however many they are. So each must rest on an event of the room.

use ruma::{EventId, OwnedEventId};
use serde::Deserialize;
use wade_graph::EventHash;
use wade_rooms::{Result, View};

/// From a reaction to an edit to a reply to its root.
const STEPS_TO_ROOT: usize = 3;

#[derive(Deserialize)]
struct Content {
    #[serde(rename = "m.relates_to")]
    relates_to: Parent,
}

#[derive(Deserialize)]
struct Parent {
    event_id: OwnedEventId,
}

/// Whether the room has `root`, or an event that relates to it: a root from before our join may not
/// have been fetched. This blocks.
pub(super) fn is_known(view: &View, root: &EventId, mut read: OwnedEventId) -> Result<bool> {
    let Some(hash) = EventHash::of(root) else { return Ok(false) };
    if view.has(hash)? {
        return Ok(true);
    }
    // The index of relations may not have the event that was read yet.
    for _ in 0..STEPS_TO_ROOT {
        let content = view.find(&read)?.and_then(|event| event.content_as());
        let Some(Content { relates_to }) = content else { break };
        read = relates_to.event_id;
        if read == root {
            return Ok(true);
        }
    }
    Ok(!view.store().with_bundled_relations(view.number(), [hash].into_iter())?.is_empty())
}
