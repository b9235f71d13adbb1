//! Finding events by their relations, their dates and their words.

mod context;
mod filters;
mod old_events;
mod relations;
mod reports;
mod search;
mod spaces;
mod users;

use futures_util::{StreamExt, stream};
use ruma::TransactionId;
use serde_json::{Value, json};

use crate::harness::User;

/// The content of a message that has a relation.
fn related(text: &str, rel_type: &str, parent: &str) -> Value {
    let relation = json!({ "rel_type": rel_type, "event_id": parent });
    json!({ "msgtype": "m.text", "body": text, "m.relates_to": relation })
}

async fn redact(user: &User, room: &str, event: &str) {
    user.put(&format!("/rooms/{room}/redact/{event}/{}", TransactionId::new()), json!({}))
        .await
        .ok();
}

async fn ignore(user: &User, other: &User) {
    let path = format!("/user/{}/account_data/m.ignored_user_list", user.id);
    user.put(&path, json!({ "ignored_users": { &other.id: {} } })).await.ok();
}

/// Enough messages to fill a block of the index.
async fn chatter(user: &User, room: &str) {
    stream::iter(0..130)
        .for_each_concurrent(16, async |_| drop(user.say(room, "Chatter").await))
        .await;
}

fn v1(room: &str, path: &str) -> String {
    format!("/_matrix/client/v1/rooms/{room}/{path}")
}
