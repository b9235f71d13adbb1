//! Unwanted invites.

use serde_json::json;

use super::wade;
use crate::harness::{Server, User, World};

async fn invites(user: &User) -> Vec<String> {
    let sync = user.sync(None).await;
    sync["rooms"]["invite"].as_object().into_iter().flatten().map(|it| it.0.clone()).collect()
}

#[tokio::test]
async fn a_user_who_blocks_invites_gets_none_from_any_server_and_is_shown_no_earlier_one() {
    let world = World::new();
    let (home, away) = tokio::join!(world.wade(), world.wade());
    let (ada, bob, eve) = tokio::join!(home.user("ada"), home.user("bob"), away.user("eve"));
    let earlier = bob.create_room(json!({ "invite": [ada.id] })).await;
    let setting = format!("/user/{}/account_data/m.invite_permission_config", ada.id);

    ada.put(&setting, json!({ "default_action": "block" })).await.ok();

    for inviter in [&bob, &eve] {
        let room = inviter.create_room(json!({})).await;
        let as_state = format!("/rooms/{room}/state/m.room.member/{}", ada.id);
        for answer in [
            inviter.act(&room, "invite", &ada).await,
            inviter.put(&as_state, json!({ "membership": "invite" })).await,
            inviter.post("/createRoom", json!({ "invite": [ada.id] })).await,
        ] {
            answer.refused(403, "M_INVITE_BLOCKED");
        }
    }
    assert_eq!(invites(&ada).await, [""; 0]);
    ada.put(&setting, json!({})).await.ok();
    assert_eq!(invites(&ada).await, [earlier]);
}

#[tokio::test]
async fn a_wave_of_invites_is_cut_short_and_one_command_clears_it_though_its_server_is_gone() {
    let world = World::new();
    let mut home = Server::new(&world);
    home.set("limits.rate_limits", true).start().await;
    let (mut hostile, friendly) = tokio::join!(world.wade(), world.wade());
    let (ada, eve, bob) = tokio::join!(home.user("ada"), hostile.user("eve"), friendly.user("bob"));
    for _ in 0..10 {
        eve.create_room(json!({ "invite": [ada.id] })).await;
    }
    eve.post("/createRoom", json!({ "invite": [ada.id] })).await.refused(429, "M_LIMIT_EXCEEDED");
    let wanted = bob.create_room(json!({ "invite": [ada.id] })).await;
    hostile.kill();
    assert_eq!(wade(&home, "invites list").await.matches(&eve.id).count(), 10);

    let said = wade(&home, &format!("invites reject {}", hostile.name())).await;

    assert_eq!(said, "Invites rejected: 10\n");
    assert_eq!(invites(&ada).await, [wanted]);
}
