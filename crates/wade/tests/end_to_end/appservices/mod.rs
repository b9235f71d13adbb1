//! Application services. `interop::heisenbridge` has a real one.

mod acting;
mod attacks;
pub(crate) mod bridge;
mod outages;
mod queries;
mod sessions;
mod transactions;

use serde_json::json;

use self::bridge::Bridge;
use crate::harness::{Client, Server, User, World, escape};

/// A server with one bridge, whose users are `@irc_*`, and with Ada, who is an ordinary user.
struct Scene {
    world: World,
    server: Server,
    bridge: Bridge,
    /// It has the bridge's token.
    bot: Client,
    ada: User,
}

impl Scene {
    /// `options` are more lines for the registration file.
    async fn new(options: &str) -> Self {
        let world = World::new();
        let mut server = Server::new(&world);
        let bridge = Bridge::start(server.client()).await;
        server.set("appservices.registrations", [bridge.register(&world, options)]).start().await;
        let (bot, ada) = (server.client().with_token(bridge::AS_TOKEN), server.user("ada").await);
        Self { world, server, bridge, bot, ada }
    }

    fn id(&self, name: &str) -> String {
        format!("{name}:{}", self.server.name())
    }

    /// Registers one of the bridge's users, and returns their ID.
    async fn ghost(&self, localpart: &str) -> String {
        let body =
            json!({ "type": bridge::LOGIN_TYPE, "username": localpart, "inhibit_login": true });
        self.bot.post("/register", body).await.text("user_id")
    }

    /// A room of Ada's, and the ID of a user of the bridge who has joined it.
    async fn bridged_room(&self) -> (String, String) {
        let (room, ghost) = (self.ada.create_public_room().await, self.ghost("irc_gus").await);
        self.bot.post(&acting_as(&ghost, &format!("/rooms/{room}/join")), json!({})).await.ok();
        (room, ghost)
    }
}

fn acting_as(user: &str, path: &str) -> String {
    format!("{path}?user_id={}", escape(user))
}
