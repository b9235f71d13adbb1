//! Users whom the room counts in while their own server does not, and the other way round.

mod crossed_joins;
mod false_denials;
mod invites;
mod lost_joins;
mod missing_keys;
mod only_copies;
mod reminders;
mod undone_bans;

use serde_json::json;

use super::Member;
use crate::{
    harness::{Speaks, User, World, eventually},
    joining::converge,
};

/// A hub and one more member, with a third server that is yet to join and has a short timeout.
struct Scene {
    world: World,
    room: String,
    hub: Member,
    other: Member,
    home: Member,
}

impl Scene {
    async fn new(speaks: Speaks) -> Self {
        let world = World::new();
        let (mut home, gate) = world.behind_a_gate(speaks);
        home.set("federation.rejoin_after_s", 4);
        let (hub, other, home) = tokio::join!(
            Member::new(&world, Speaks::Wade),
            Member::new(&world, Speaks::Wade),
            home.started()
        );
        let (room, home) = (
            hub.user
                .create_room(
                    json!({ "preset": "public_chat", "name": "Workshop", "room_version": "12" }),
                )
                .await,
            Member::of(home, gate).await,
        );
        other.user.join(&room, hub.name()).await;
        converge(&other.user, &hub.user, &room).await;
        Self { world, room, hub, other, home }
    }

    async fn with_all_inside() -> Self {
        let scene = Self::new(Speaks::Wade).await;
        scene.home.user.join(&scene.room, scene.hub.name()).await;
        for member in [&scene.home, &scene.other] {
            converge(&member.user, &scene.hub.user, &scene.room).await;
        }
        scene
    }
}

async fn is_back(user: &User, room: &str) {
    user.sync_until("the room is back", |sync| sync["rooms"]["join"].get(room).cloned()).await;
}

async fn has_left(user: &User, room: &str) {
    let is_out =
        async || (user.get("/joined_rooms").await.ok()["joined_rooms"] == json!([])).then_some(());
    eventually(&format!("{} is not in {room}", user.id), is_out).await;
}
