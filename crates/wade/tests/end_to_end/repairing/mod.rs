//! Every saved event reaches every server, also where its own server's pushes do not (`saved`).
//!
//! In each story the room falls silent, so that no later event points to what was missed. A plain
//! peer is a server with its extensions and its repair off, which compares heads with nobody.

mod absence;
mod backlogs;
pub(crate) mod behind;
mod flag;
mod gaps;
mod held_heads;
mod holes;
mod keyless;
mod limits;
mod lost_gaps;
mod lost_targets;
mod many_rooms;
mod membership;
mod outsiders;
mod present;

use serde_json::json;

use crate::{
    harness::{Gate, Server, Speaks, User, World, escape, eventually},
    joining::converge,
};

/// A server behind a gate, and its one user.
pub(crate) struct Member {
    pub server: Server,
    pub gate: Gate,
    pub user: User,
}

impl Member {
    async fn new(world: &World, speaks: Speaks) -> Self {
        let (server, gate) = world.gated(speaks).await;
        Self::of(server, gate).await
    }

    pub(crate) async fn of(server: Server, gate: Gate) -> Self {
        Self { user: server.user("ada").await, server, gate }
    }

    pub(crate) fn name(&self) -> &str {
        self.server.name()
    }

    /// Neither can reach the other until both gates are released.
    fn cut_off_from(&self, other: &Self) {
        self.gate.shut_out(other.name());
        other.gate.shut_out(self.name());
    }

    pub(crate) async fn gets(&self, room: &str, event: &str) {
        let has =
            async || (self.user.event(room, &escape(event)).await.status == 200).then_some(());
        eventually(&format!("{} has {event}", self.name()), has).await;
    }
}

/// A room that a hub shares with a Wade server and a plain one, and in which all is delivered.
struct Scene {
    world: World,
    room: String,
    hub: Member,
    wade: Member,
    plain: Member,
}

impl Scene {
    async fn new() -> Self {
        let world = World::new();
        let (hub, wade, plain) = tokio::join!(
            Member::new(&world, Speaks::Wade),
            Member::new(&world, Speaks::Wade),
            Member::new(&world, Speaks::PlainMatrix)
        );
        let options = json!({ "preset": "public_chat", "name": "Workshop", "room_version": "12" });
        let room = hub.user.create_room(options).await;
        let scene = Self { world, room, hub, wade, plain };
        scene.admit(&scene.wade).await;
        scene.admit(&scene.plain).await;
        scene.settle().await;
        scene
    }

    async fn admit(&self, member: &Member) {
        member.user.join(&self.room, self.hub.name()).await;
        converge(&member.user, &self.hub.user, &self.room).await;
    }

    /// One more Wade server in the room.
    async fn another(&self) -> Member {
        let member = Member::new(&self.world, Speaks::Wade).await;
        self.admit(&member).await;
        self.settle().await;
        member
    }

    async fn settle(&self) {
        for member in [&self.wade, &self.plain] {
            converge(&member.user, &self.hub.user, &self.room).await;
        }
    }

    async fn reaches_both(&self, event: &str) {
        self.wade.gets(&self.room, event).await;
        self.plain.gets(&self.room, event).await;
        let requests = self.plain.gate.requests();
        assert!(requests.iter().all(|request| !request.contains("riverbend")), "{requests:?}");
    }
}
