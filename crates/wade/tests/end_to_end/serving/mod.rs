//! What a server does for its peers, seen by a peer whose every request is written out.

mod delivery;
mod entering;
mod reading;
mod restricted;

use serde_json::{Value, json};

use crate::harness::{Puppet, Server, User, World};

/// Ada's public room on her server, and a peer that is not in it yet.
struct Scene {
    world: World,
    hub: Server,
    ada: User,
    room: String,
    peer: Puppet,
}

impl Scene {
    async fn new() -> Self {
        Self::with_room(json!({ "preset": "public_chat" })).await
    }

    async fn with_room(options: Value) -> Self {
        let world = World::new();
        let (hub, peer) = tokio::join!(world.wade(), Puppet::new(&world));
        let ada = hub.user("ada").await;
        Self { room: ada.create_room(options).await, world, hub, ada, peer }
    }

    /// Ada invites, kicks or bans the peer's user.
    async fn moderate(&self, action: &str) {
        let path = format!("/rooms/{}/{action}", self.room);
        self.ada.post(&path, json!({ "user_id": self.peer.user() })).await.ok();
    }

    async fn membership_of(&self, peer: &Puppet) -> Value {
        let path = format!("/rooms/{}/state/m.room.member/{}", self.room, peer.user());
        self.ada.get(&path).await.body["membership"].clone()
    }
}

/// What each of `events` has at `pointer`, leaving out those that have no string there.
fn strings_at<'a>(events: &'a Value, pointer: &str) -> Vec<&'a str> {
    events.as_array().unwrap().iter().filter_map(|event| event.pointer(pointer)?.as_str()).collect()
}
