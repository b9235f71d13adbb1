//! Leaving, returning, being kicked and crashing, all before the state is full.

use serde_json::json;

use super::{converge, has_membership, is_partial, public_room};
use crate::harness::{Gate, Server, User, World};

/// Ada's room on a gated hub, and Bob on another server.
async fn scene() -> (Server, Gate, Server, User, User, String) {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    ada.say(&room, "Welcome").await;
    (hub, gate, newcomer, ada, bob, room)
}

async fn talk_and_agree(ada: &User, bob: &User, room: &str) {
    ada.sees(room, &bob.say(room, "Still here").await).await;
    bob.sees(room, &ada.say(room, "So am I").await).await;
    converge(bob, ada, room).await;
}

#[tokio::test]
async fn the_only_user_leaves_and_returns_with_a_crash_after_each_step() {
    let (hub, gate, mut newcomer, ada, bob, room) = scene().await;
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    newcomer.crash_and_restart().await;
    bob.say(&room, "Hello").await;
    newcomer.crash_and_restart().await;
    bob.leave(&room).await;
    newcomer.crash_and_restart().await;
    has_membership(&ada, &room, &bob, "leave").await;
    ada.set_topic(&room, "While Bob was out").await;
    bob.join(&room, hub.name()).await;
    newcomer.crash_and_restart().await;
    assert!(is_partial(&bob, &room).await);

    gate.release();
    talk_and_agree(&ada, &bob, &room).await;
    assert_eq!(ada.history(&room).await, ["Welcome", "Hello", "Still here", "So am I"]);
}

#[tokio::test]
async fn a_kicked_user_is_silenced_and_may_come_back_before_or_after_the_hub_answers() {
    for answers_first in [false, true] {
        let (hub, gate, mut newcomer, ada, bob, room) = scene().await;
        gate.hold("/state");
        bob.join(&room, hub.name()).await;
        ada.act(&room, "kick", &bob).await.ok();
        bob.sync_until("Bob hears of the kick", |sync| {
            sync["rooms"]["join"].get(&room).is_none().then_some(())
        })
        .await;
        newcomer.crash_and_restart().await;
        bob.try_say(&room, "Hey").await.refused(403, "M_FORBIDDEN");
        ada.set_topic(&room, "While Bob was out").await;

        if answers_first {
            gate.release();
        }
        bob.join(&room, hub.name()).await;
        gate.release();
        talk_and_agree(&ada, &bob, &room).await;
    }
}

#[tokio::test]
async fn a_second_user_carries_on_when_the_first_is_banned() {
    let (hub, gate, mut newcomer, ada, bob, room) = scene().await;
    let cleo = newcomer.user("cleo").await;
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    cleo.join(&room, hub.name()).await;
    newcomer.crash_and_restart().await;
    ada.act(&room, "ban", &bob).await.ok();
    has_membership(&cleo, &room, &bob, "ban").await;
    newcomer.crash_and_restart().await;
    assert!(is_partial(&cleo, &room).await);

    gate.release();
    talk_and_agree(&ada, &cleo, &room).await;
    bob.try_say(&room, "Hey").await.refused(403, "M_FORBIDDEN");
}

#[tokio::test]
async fn a_crash_while_any_request_of_a_join_is_open_ends_in_the_right_state() {
    for step in ["/make_join/", "/send_join/", ".feed/", "/event/", "/state_ids/", "/state/"] {
        let (hub, gate, mut newcomer, ada, bob, room) = scene().await;
        // In so small a room the feed would leave nothing to ask for.
        gate.hold(".feed/");
        gate.hold(step);
        let (client, path) = (bob.clone(), format!("/join/{room}?via={}", hub.name()));
        let joining = tokio::spawn(async move { client.post(&path, json!({})).await });
        gate.is_asked(step).await;
        joining.abort();
        newcomer.crash_and_restart().await;
        gate.release();

        // A client that had no answer asks again.
        bob.join(&room, hub.name()).await;
        talk_and_agree(&ada, &bob, &room).await;
    }
}
