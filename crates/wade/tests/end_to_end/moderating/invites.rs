//! Unwanted invites.

use ruma::{RoomVersionId, api::federation::membership::create_invite::v2 as create_invite};
use serde_json::json;

use super::wade;
use crate::{
    harness::{Puppet, Server, User, World, eventually},
    security::attacker::{Member, event, invented_id, push},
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
    eve.post("/createRoom", json!({ "invite": [ada.id] })).await.refused(424, "M_UNKNOWN");
    let room = eve.create_room(json!({})).await;
    eve.act(&room, "invite", &ada).await.refused(429, "M_LIMIT_EXCEEDED");
    let wanted = bob.create_room(json!({ "invite": [ada.id] })).await;
    hostile.kill();
    assert_eq!(wade(&home, "invites list").await.matches(&eve.id).count(), 10);

    let said = wade(&home, &format!("invites reject {}", hostile.name())).await;

    assert_eq!(said, "Invites rejected: 10\n");
    assert_eq!(invites(&ada).await, [wanted]);
}

/// Has a member of a room push invites for Ada until one is not shown. Gives her, the room and her token.
async fn flooded_with_pushed_invites(world: &World, home: &mut Server) -> (User, String, String) {
    home.set("limits.rate_limits", true).start().await;
    let (ada, bob, eves) = tokio::join!(home.user("ada"), home.user("bob"), Puppet::new(world));
    let levels = json!({ "invite": 0 });
    let room = bob
        .create_room(json!({ "preset": "public_chat", "power_level_content_override": levels }))
        .await;
    let Member { server: eves, join, rules } = Member::join_through(eves, home, &bob, &room).await;
    let mut last = join.clone();
    for shown in 0..20 {
        let fields = json!({
            "type": "m.room.member", "state_key": ada.id, "content": { "membership": "invite" },
            "auth_events": [join, rules[0], rules[1]], "prev_events": [last],
        });
        let invite = event(&eves, &room, fields);
        last.clone_from(&invite.0);
        push(&eves, home.name(), [invite]).await.ok();
        bob.sees(&room, &last).await;
        let sync = ada.sync(None).await;
        if sync["rooms"]["invite"][&room].is_null() {
            assert!(shown >= 10);
            assert_eq!(bob.state(&room).await[&("m.room.member".to_owned(), ada.id.clone())], last);
            return (ada, room, sync["next_batch"].as_str().unwrap().to_owned());
        }
    }
    panic!("every invite was shown");
}

async fn is_told_of_the_invite(user: &User, room: &str, since: &str) {
    let invite = async || user.sync(Some(since)).await["rooms"]["invite"].get(room).map(drop);
    eventually("the invite is news", invite).await;
}

#[tokio::test]
async fn an_invite_that_a_member_pushes_over_the_rate_is_shown_once_the_rate_allows() {
    let world = World::new();
    let mut home = Server::new(&world);
    let (ada, room, since) = flooded_with_pushed_invites(&world, &mut home).await;

    is_told_of_the_invite(&ada, &room, &since).await;

    // Her rooms are read again while the rate is spent.
    ada.create_public_room().await;
    assert_eq!(invites(&ada).await, [room]);
}

#[tokio::test]
async fn a_crash_loses_neither_an_invite_that_is_held_back_nor_one_that_was_shown() {
    let world = World::new();
    let mut home = Server::new(&world);
    let (ada, room, since) = flooded_with_pushed_invites(&world, &mut home).await;

    home.crash_and_restart().await;
    is_told_of_the_invite(&ada, &room, &since).await;

    home.crash_and_restart().await;
    assert_eq!(invites(&ada).await, [room]);
}

#[tokio::test]
async fn an_invite_that_keeps_coming_back_is_held_to_the_rate_and_is_not_lost() {
    let world = World::new();
    let mut home = Server::new(&world);
    home.set("limits.rate_limits", true).start().await;
    let (ada, eves) = tokio::join!(home.user("ada"), Puppet::new(&world));
    let room = invented_id().replace('$', "!");
    let member = |membership, cited: &[&str]| {
        let fields = json!({
            "type": "m.room.member", "state_key": ada.id, "content": { "membership": membership },
            "auth_events": cited,
        });
        event(&eves, &room, fields)
    };
    let (id, pdu) = member("invite", &[]);
    let (room_id, event_id) = (room.parse().unwrap(), id.parse().unwrap());
    let first =
        create_invite::Request::new(room_id, event_id, RoomVersionId::V12, pdu.clone(), Vec::new());
    eves.ask(home.name(), first).await.ok();

    let mut shown = 0;
    while !invites(&ada).await.is_empty() {
        shown += 1;
        assert!(shown < 20, "every return was shown");
        push(&eves, home.name(), [member("leave", &[&id]), (id.clone(), pdu.clone())]).await.ok();
    }

    assert!(shown >= 10);
    home.crash_and_restart().await;
    assert_eq!(invites(&ada).await, [room]);
}

#[tokio::test]
async fn a_deactivated_user_cannot_be_invited_from_here_or_elsewhere() {
    let world = World::new();
    let (home, away) = tokio::join!(world.wade(), world.wade());
    let (gone, ada, bob) = tokio::join!(home.user("gone"), home.user("ada"), away.user("bob"));
    let close = format!("/_synapse/admin/v1/deactivate/{}", gone.id);
    home.client().with_token(&home.operator_token()).post(&close, json!({})).await.ok();

    for inviter in [ada, bob] {
        let room = inviter.create_public_room().await;
        inviter.act(&room, "invite", &gone).await.refused(403, "M_FORBIDDEN");
    }
}
