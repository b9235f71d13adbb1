//! The power levels are redacted while a server is out of the room, which lets everybody invite.

use serde_json::json;

use super::{converge, has_membership, promote};
use crate::harness::{Server, User, World, escape, eventually};

/// Ada has founded the room, and Cy has too little power to invite Dee. Bob has left, and is on another server.
struct Scene {
    servers: [Server; 2],
    room: String,
    ada: User,
    bob: User,
    cy: User,
    dee: User,
}

impl Scene {
    async fn new(world: &World) -> Self {
        let (hub, home) = tokio::join!(world.wade(), world.wade());
        let (ada, bob, cy, dee) =
            tokio::join!(hub.user("ada"), home.user("bob"), hub.user("cy"), hub.user("dee"));
        let room = ada.create_room(json!({ "preset": "public_chat", "room_version": "10" })).await;
        // So Bob's server can have the redaction only without its target.
        let setting = json!({ "history_visibility": "joined" });
        ada.set_state(&room, "m.room.history_visibility", setting).await;
        tokio::join!(bob.join(&room, hub.name()), cy.join(&room, hub.name()));
        promote(&ada, &room, &cy.id).await;
        let mut levels = ada.content(&room, "m.room.power_levels").await.ok();
        (levels["invite"], levels["events"]["m.room.power_levels"]) = (80.into(), 50.into());
        let levels = ada.set_state(&room, "m.room.power_levels", levels).await;
        converge(&bob, &ada, &room).await;
        bob.leave(&room).await;
        has_membership(&ada, &room, &bob, "leave").await;
        ada.put(&format!("/rooms/{room}/redact/{}/1", escape(&levels)), json!({})).await.ok();
        Self { servers: [hub, home], room, ada, bob, cy, dee }
    }

    async fn bob_returns(&self) {
        self.bob.join(&self.room, self.servers[0].name()).await;
        converge(&self.bob, &self.ada, &self.room).await;
    }

    async fn cy_brings_dee_in(&self) {
        self.cy.act(&self.room, "invite", &self.dee).await.ok();
        self.dee.join(&self.room, self.servers[0].name()).await;
    }

    async fn assert_bob_hears(&self, speaker: &User) {
        let said = speaker.say(&self.room, "Hello").await;
        converge(&self.bob, &self.ada, &self.room).await;
        let is_shown =
            async || (self.bob.event(&self.room, &said).await.status == 200).then_some(());
        eventually("the message is shown", is_shown).await;
    }
}

#[tokio::test]
async fn an_invite_from_our_absence_counts_though_only_the_redacted_levels_allow_it() {
    let world = World::new();
    let scene = Scene::new(&world).await;
    scene.cy_brings_dee_in().await;

    scene.bob_returns().await;

    scene.assert_bob_hears(&scene.dee).await;
}

#[tokio::test]
async fn an_invite_after_our_return_counts_though_only_the_redacted_levels_allow_it() {
    let world = World::new();
    let scene = Scene::new(&world).await;
    scene.bob_returns().await;

    scene.cy_brings_dee_in().await;

    scene.assert_bob_hears(&scene.dee).await;
}

#[tokio::test]
async fn a_user_returns_by_an_invite_that_only_the_redacted_levels_allow() {
    let world = World::new();
    let scene = Scene::new(&world).await;
    scene.cy.act(&scene.room, "invite", &scene.bob).await.ok();

    scene.bob_returns().await;

    scene.assert_bob_hears(&scene.cy).await;
}

#[tokio::test]
async fn a_user_returns_after_a_change_of_the_levels_that_only_their_redacted_form_allows() {
    let world = World::new();
    let scene = Scene::new(&world).await;
    promote(&scene.cy, &scene.room, &scene.dee.id).await;

    scene.bob_returns().await;

    scene.assert_bob_hears(&scene.cy).await;
}
