//! Push rules, unread counts and pushers.

mod counts;
pub(crate) mod pushers;
mod rules;

use serde_json::{Value, json};

use crate::harness::{Server, User, World};

/// A room of three, so that the rules for direct messages do not apply. Ada speaks, and Bob reads.
struct Scene {
    server: Server,
    room: String,
    ada: User,
    bob: User,
}

impl Scene {
    async fn new() -> Self {
        let mut server = Server::new(&World::new());
        server.set("push.allow_ips", ["127.0.0.1"]).start().await;
        let (ada, bob) = (server.user("ada").await, server.user("bob").await);
        let room = ada.create_room(json!({ "preset": "public_chat", "name": "Weir" })).await;
        ada.say(&room, "Before Bob's time").await;
        for user in [&bob, &server.user("cat").await] {
            user.join(&room, server.name()).await;
        }
        Self { server, room, ada, bob }
    }

    async fn send(&self, content: Value) -> String {
        self.ada.send(&self.room, "m.room.message", content).await
    }

    async fn mention(&self) -> String {
        self.send(json!({ "body": "Look", "m.mentions": { "user_ids": [self.bob.id] } })).await
    }
}

/// Has `user` ask, by a rule of their own, to be alerted to their display name in any text.
async fn watch_own_name(user: &User) {
    let rule = json!({
        "conditions": [{ "kind": "contains_display_name" }],
        "actions": ["notify", { "set_tweak": "highlight" }],
    });
    user.put("/pushrules/global/override/my_name", rule).await.ok();
}

/// The notification count and the highlight count.
pub(crate) fn counts(counts: &Value) -> [u64; 2] {
    ["notification_count", "highlight_count"].map(|name| counts[name].as_u64().unwrap())
}

/// The same for a room, as a first sync gives them.
pub(crate) async fn unread(user: &User, room: &str) -> [u64; 2] {
    counts(&user.sync(None).await["rooms"]["join"][room]["unread_notifications"])
}
