//! Two requests at once have the outcome of one of their orders.

use serde_json::json;

use crate::harness::{World, escape};

const ROUNDS: usize = 20;

#[tokio::test]
async fn a_kick_that_races_a_ban_does_not_lift_it() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    for _ in 0..ROUNDS {
        let room = ada.create_public_room().await;
        bob.join(&room, server.name()).await;

        let (ban, _) = tokio::join!(ada.act(&room, "ban", &bob), ada.act(&room, "kick", &bob));

        ban.ok();
        bob.try_join(&room, server.name()).await.refused(403, "M_FORBIDDEN");
    }
}

#[tokio::test]
async fn no_redaction_of_anothers_message_follows_its_senders_demotion() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, server.name()).await;
    let levels =
        |level| ada.set_state(&room, "m.room.power_levels", json!({ "users": { &bob.id: level } }));
    for round in 0..ROUNDS {
        levels(50).await;
        let said = escape(&ada.say(&room, "Precious").await);
        let redact = format!("/rooms/{room}/redact/{said}/{round}");

        let (demotion, _) = tokio::join!(levels(0), bob.put(&redact, json!({})));

        let last = ada.get(&format!("/rooms/{room}/messages?dir=b&limit=1")).await.ok();
        assert_eq!(last["chunk"][0]["event_id"], demotion);
    }
}

#[tokio::test]
async fn a_forget_that_races_a_join_throws_nobody_out_later() {
    let mut server = World::new().wade().await;
    let (ada, bob, mut rooms) = (server.user("ada").await, server.user("bob").await, Vec::new());
    for _ in 0..2 * ROUNDS {
        let room = ada.create_public_room().await;
        bob.join(&room, server.name()).await;
        bob.leave(&room).await;
        let forget = format!("/rooms/{room}/forget");
        let forgetting = async { while bob.post(&forget, json!({})).await.status == 200 {} };
        tokio::join!(bob.join(&room, server.name()), forgetting);
        rooms.push(room);
    }

    server.crash_and_restart().await;

    for room in rooms {
        ada.say(&room, "Are you there?").await;
        bob.say(&room, "Yes").await;
    }
}
