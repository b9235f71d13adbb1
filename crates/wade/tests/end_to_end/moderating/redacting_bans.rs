//! A kick or a ban that takes its user's messages with it (MSC4293).

use serde_json::json;

use crate::{
    harness::{Answer, Server, User, World},
    joining::{converge, has_membership},
};

const FLAG: &str = "org.matrix.msc4293.redact_events";

async fn remove(moderator: &User, room: &str, action: &str, user: &User) -> Answer {
    let body = json!({ "user_id": user.id, "reason": "Spam", FLAG: true });
    moderator.post(&format!("/rooms/{room}/{action}"), body).await
}

#[tokio::test]
async fn a_ban_takes_its_users_messages_on_every_server_and_not_those_after_a_return() {
    let world = World::new();
    let mut hub = Server::new(&world);
    // A latecomer then gets the ban in a chunk.
    hub.set("federation.chunks_above", 1);
    let (mut hub, home, late) = tokio::join!(hub.started(), world.wade(), world.wade());
    let (ada, eve, bob, cy) =
        tokio::join!(hub.user("ada"), hub.user("eve"), home.user("bob"), late.user("cy"));
    let room = ada.create_public_room().await;
    bob.join(&room, hub.name()).await;
    eve.join(&room, hub.name()).await;
    let spam = eve.say(&room, "Spam").await;
    bob.sees(&room, &ada.say(&room, "Stop that").await).await;

    remove(&ada, &room, "ban", &eve).await.ok();

    let because = ada.event(&room, &spam).await.ok()["unsigned"]["redacted_because"].take();
    assert_eq!(
        (&because["type"], &because["content"]["reason"]),
        (&json!("m.room.member"), &json!("Spam"))
    );
    has_membership(&bob, &room, &eve, "ban").await;
    let search = json!({ "search_categories": { "room_events": { "search_term": "spam" } } });
    assert_eq!(
        ada.post("/search", search).await.ok()["search_categories"]["room_events"]["results"],
        json!([])
    );
    assert_eq!(bob.sees(&room, &spam).await["content"], json!({}));
    cy.join(&room, hub.name()).await;
    converge(&cy, &ada, &room).await;
    hub.crash_and_restart().await;
    for user in [&ada, &bob, &cy] {
        assert_eq!(user.history(&room).await, ["Stop that"], "{}", user.id);
    }

    ada.act(&room, "unban", &eve).await.ok();
    eve.join(&room, hub.name()).await;
    let sorry = eve.say(&room, "Sorry").await;
    for user in [&ada, &bob, &cy] {
        user.sees(&room, &sorry).await;
        assert_eq!(user.history(&room).await, ["Stop that", "Sorry"], "{}", user.id);
    }
}

#[tokio::test]
async fn the_flag_does_nothing_without_the_power_to_redact_or_in_ones_own_leave() {
    let server = World::new().wade().await;
    let (ada, bob, eve) = tokio::join!(server.user("ada"), server.user("bob"), server.user("eve"));
    let levels = json!({ "users": { &bob.id: 50 }, "redact": 60 });
    let room = ada
        .create_room(json!({ "preset": "public_chat", "power_level_content_override": levels }))
        .await;
    for user in [&bob, &eve] {
        user.join(&room, server.name()).await;
    }
    eve.say(&room, "First").await;
    let odd = json!({ "user_id": eve.id, FLAG: "yes" });
    ada.post(&format!("/rooms/{room}/ban"), odd).await.refused(400, "M_BAD_JSON");

    remove(&bob, &room, "kick", &eve).await.ok();
    eve.join(&room, server.name()).await;
    let leave = json!({ "membership": "leave", FLAG: true });
    eve.put(&format!("/rooms/{room}/state/m.room.member/{}", eve.id), leave).await.ok();
    assert_eq!(ada.history(&room).await, ["First"]);

    eve.join(&room, server.name()).await;
    remove(&ada, &room, "kick", &eve).await.ok();
    assert_eq!(ada.history(&room).await, [""; 0]);
}
