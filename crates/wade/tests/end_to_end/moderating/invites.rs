//! Unwanted invites.

use serde_json::json;

use super::wade;
use crate::{
    harness::{Puppet, Server, User, World},
    security::attacker::{Member, event, push},
};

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

#[tokio::test]
async fn invites_that_a_member_pushes_over_the_rate_count_in_the_state_and_are_not_shown() {
    let world = World::new();
    let mut home = Server::new(&world);
    home.set("limits.rate_limits", true).start().await;
    let (ada, bob, eves) = tokio::join!(home.user("ada"), home.user("bob"), Puppet::new(&world));
    let room = bob
        .create_room(
            json!({ "preset": "public_chat", "power_level_content_override": { "invite": 0 } }),
        )
        .await;
    let Member { server: eves, join, rules } = Member::join_through(eves, &home, &bob, &room).await;

    let (mut last, mut shown) = (join.clone(), Vec::new());
    for _ in 0..15 {
        let fields = json!({
            "type": "m.room.member", "state_key": ada.id, "content": { "membership": "invite" },
            "auth_events": [join, rules[0], rules[1]], "prev_events": [last],
        });
        let invite = event(&eves, &room, fields);
        last.clone_from(&invite.0);
        push(&eves, home.name(), [invite]).await.ok();
        bob.sees(&room, &last).await;
        shown.extend(invites(&ada).await);
    }

    assert_eq!(shown.len(), 10);
    assert_eq!(bob.state(&room).await[&("m.room.member".to_owned(), ada.id.clone())], last);
    bob.act(&room, "invite", &ada).await.ok();
    assert_eq!(invites(&ada).await, [room]);
}
