use serde_json::json;

use super::{admin, line_with, sees_leave, try_wade, wade};
use crate::harness::{Server, Speaks, User, World, escape, eventually};

async fn restart_and_erase(server: &mut Server, room: &str) {
    server.crash_and_restart().await;
    let operator = server.client().with_token(&server.operator_token());
    let path = format!("/_synapse/admin/v2/rooms/delete_status/{room}");
    let is_erased = async || (operator.get(&path).await.text("status") == "complete").then_some(());
    eventually("the room is erased", is_erased).await;
}

#[tokio::test]
async fn nobody_gets_into_a_blocked_room_whether_or_not_the_server_has_it() {
    let world = World::new();
    let (home, away) = tokio::join!(world.wade(), world.wade());
    let (ada, cy, bob) = tokio::join!(home.user("ada"), home.user("cy"), away.user("bob"));
    let (ours, theirs) = tokio::join!(ada.create_public_room(), bob.create_public_room());
    for room in [&ours, &theirs] {
        wade(&home, &format!("rooms block {room}")).await;
    }

    let join = json!({ "membership": "join" });
    for refused in [
        cy.try_join(&ours, home.name()).await,
        cy.put(&format!("/rooms/{ours}/state/m.room.member/{}", cy.id), join).await,
        cy.try_join(&theirs, away.name()).await,
        cy.post(&format!("/knock/{theirs}?via={}", away.name()), json!({})).await,
        bob.try_join(&ours, home.name()).await,
        ada.act(&ours, "invite", &cy).await,
        ada.act(&ours, "invite", &bob).await,
        bob.act(&theirs, "invite", &cy).await,
    ] {
        let error = refused.refused(403, "M_FORBIDDEN");
        assert!(error["error"].as_str().unwrap().contains("blocked"), "{error}");
    }
    ada.say(&ours, "I am still here").await;
    assert!(line_with(&wade(&home, "rooms list").await, &ours).contains("blocked"));

    wade(&home, &format!("rooms unblock {theirs}")).await;
    cy.join(&theirs, away.name()).await;
}

#[tokio::test]
async fn leaving_takes_out_members_and_invites_and_keeps_the_history() {
    let world = World::new();
    let (home, hub) = tokio::join!(world.wade(), world.wade());
    let (ada, cy, bob) = tokio::join!(home.user("ada"), home.user("cy"), hub.user("bob"));
    let room = bob.create_public_room().await;
    ada.join(&room, hub.name()).await;
    bob.act(&room, "invite", &cy).await.ok();
    ada.sees(&room, &bob.say(&room, "Hello").await).await;
    let alias = format!("/directory/room/{}", escape(&format!("#hub:{}", home.name())));
    ada.put(&alias, json!({ "room_id": room })).await.ok();

    wade(&home, &format!("rooms leave {room}")).await;
    sees_leave(&bob, &room, &ada).await;
    sees_leave(&bob, &room, &cy).await;
    ada.get(&alias).await.refused(404, "M_NOT_FOUND");
    assert_eq!(ada.history(&room).await, ["Hello"]);
}

#[tokio::test]
async fn a_purged_room_is_closed_at_once_erased_after_a_restart_and_can_be_joined_afresh() {
    let world = World::new();
    let (mut home, hub) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(home.user("ada"), hub.user("bob"));
    let (kept, room) = tokio::join!(ada.create_public_room(), bob.create_public_room());
    ada.say(&kept, "Keep this").await;
    ada.join(&room, hub.name()).await;
    for _ in 0..5 {
        bob.sees(&room, &ada.say(&room, "Before").await).await;
    }
    let before = ada.token_now().await;

    wade(&home, &format!("rooms purge {room}")).await;
    sees_leave(&bob, &room, &ada).await;
    assert!(!wade(&home, "rooms list").await.contains(&room));
    ada.get(&format!("/rooms/{room}/messages?dir=b")).await.refused(403, "M_FORBIDDEN");
    ada.try_join(&room, hub.name()).await.refused(403, "M_FORBIDDEN");

    restart_and_erase(&mut home, &room).await;
    let sync = ada.sync(Some(&before)).await;
    let last = &sync["rooms"]["leave"][&room]["timeline"]["events"][0];
    assert_eq!(last["content"]["membership"], "leave", "{sync}");
    assert_eq!(ada.history(&kept).await, ["Keep this"]);

    ada.join(&room, hub.name()).await;
    bob.sees(&room, &ada.say(&room, "After").await).await;
    ada.sees(&room, &bob.say(&room, "Welcome back").await).await;
    assert_eq!(ada.state(&room).await, bob.state(&room).await);
    home.crash_and_restart().await;
    bob.sees(&room, &ada.say(&room, "Still here").await).await;
}

#[tokio::test]
async fn a_member_cannot_ask_for_a_purged_rooms_message_by_its_id() {
    let home = World::new().wade().await;
    let ada = home.user("ada").await;
    let room = ada.create_room(json!({ "preset": "private_chat" })).await;
    let message = ada.say(&room, "To be purged").await;
    ada.event(&room, &message).await.ok();

    wade(&home, &format!("rooms purge {room}")).await;

    ada.event(&room, &message).await.refused(404, "M_NOT_FOUND");
    ada.get(&format!("/rooms/{room}/context/{message}")).await.refused(403, "M_FORBIDDEN");
}

/// On PostgreSQL, since a dump shows exactly the rows that there are.
#[tokio::test]
async fn nothing_that_was_said_in_a_purged_room_stays_in_the_database() {
    let mut home = World::on_postgres().wade().await;
    let ada = home.user("ada").await;
    let (kept, room) = tokio::join!(ada.create_public_room(), ada.create_public_room());
    for (room, text) in [(&kept, "zqkeptzq"), (&room, "zqgonezq")] {
        ada.say(room, text).await;
    }
    let has = |server: &Server, text: &str| server.stored_text().contains(&hex::encode(text));
    assert!(has(&home, "zqgonezq"));

    wade(&home, &format!("rooms purge {room}")).await;
    restart_and_erase(&mut home, &room).await;
    assert!(has(&home, "zqkeptzq") && !has(&home, "zqgonezq"));
}

#[tokio::test]
async fn a_purged_rooms_messages_are_not_left_in_the_sqlite_file() {
    let mut home = World::on_sqlite().wade().await;
    let ada = home.user("ada").await;
    let room = ada.create_public_room().await;
    for _ in 0..40 {
        ada.say(&room, &"zqgonezq ".repeat(3000)).await;
    }
    wade(&home, &format!("rooms purge {room}")).await;
    restart_and_erase(&mut home, &room).await;
    assert!(!home.stored_text().contains("zqgonezq"));
}

#[tokio::test]
async fn a_server_that_missed_the_leaves_does_not_bring_a_purged_room_back() {
    let world = World::new();
    let (mut home, (mut hub, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let (ada, bob) = tokio::join!(home.user("ada"), hub.user("bob"));
    let room = bob.create_public_room().await;
    ada.join(&room, hub.name()).await;
    ada.state(&room).await;

    hub.kill();
    gate.hold("/make_leave");
    wade(&home, &format!("rooms purge {room}")).await;
    home.set("federation.rejoin_after_s", 2);
    restart_and_erase(&mut home, &room).await;
    hub.start().await;
    bob.say(&room, "More of it").await;

    home.logs("the room counts in a user").await;
    assert!(home.log().contains("a user who has left it"));
    gate.release();
    sees_leave(&bob, &room, &ada).await;
    assert_eq!(ada.get("/joined_rooms").await.ok()["joined_rooms"], json!([]));
}

#[tokio::test]
async fn a_former_member_who_was_invited_back_reads_nothing_after_a_purge() {
    let world = World::new();
    let (mut home, hub) = tokio::join!(world.wade(), world.wade());
    let (ada, cy, bob) = tokio::join!(home.user("ada"), home.user("cy"), hub.user("bob"));
    let room = bob.create_room(json!({ "preset": "private_chat" })).await;
    let enter = async |user: &User| {
        bob.act(&room, "invite", user).await.ok();
        user.join(&room, hub.name()).await;
        user.state(&room).await;
    };
    enter(&ada).await;
    let old = ada.say(&room, "Old").await;
    for _ in 0..20 {
        ada.say(&room, "While a member").await;
    }
    ada.leave(&room).await;
    sees_leave(&bob, &room, &ada).await;
    bob.act(&room, "invite", &ada).await.ok();

    wade(&home, &format!("rooms purge {room}")).await;
    assert_ne!(ada.event(&room, &old).await.status, 200);
    let member = format!("m.room.member/{}", ada.id);
    let is_out =
        async || (bob.content(&room, &member).await.text("membership") == "leave").then_some(());
    eventually("the invite has ended", is_out).await;
    restart_and_erase(&mut home, &room).await;
    enter(&cy).await;
    let secret = bob.say(&room, "For members only").await;
    cy.sees(&room, &secret).await;

    ada.event(&room, &secret).await.refused(404, "M_NOT_FOUND");
    ada.get(&format!("/rooms/{room}/state")).await.refused(403, "M_FORBIDDEN");
    ada.get(&format!("/sync?filter={}", escape(r#"{"room":{"include_leave":true}}"#))).await.ok();
}

#[tokio::test]
async fn a_plain_server_that_was_away_during_a_purge_is_told_of_the_leaves() {
    let world = World::new();
    let (mut home, (mut hub, _gate)) = tokio::join!(world.wade(), world.gated(Speaks::PlainMatrix));
    let (ada, cy, bob) = tokio::join!(home.user("ada"), home.user("cy"), hub.user("bob"));
    let room = bob.create_public_room().await;
    ada.join(&room, hub.name()).await;
    bob.act(&room, "invite", &cy).await.ok();
    ada.sees(&room, &bob.say(&room, "Hello").await).await;
    ada.state(&room).await;

    hub.stop().await;
    ada.say(&room, "Nobody will get this").await;
    wade(&home, &format!("rooms purge {room}")).await;
    wade(&home, &format!("rooms purge --force {room}")).await;
    home.set("federation.rejoin_after_s", u16::MAX);
    restart_and_erase(&mut home, &room).await;
    home.kill();
    hub.start().await;
    home.start().await;

    sees_leave(&bob, &room, &ada).await;
    sees_leave(&bob, &room, &cy).await;
}

#[tokio::test]
async fn a_purged_room_is_erased_only_once_another_server_has_our_last_message() {
    for hub_speaks in [Speaks::Wade, Speaks::PlainMatrix] {
        let world = World::new();
        let (mut home, (mut hub, _gate)) = tokio::join!(world.wade(), world.gated(hub_speaks));
        let (ada, bob) = tokio::join!(home.user("ada"), hub.user("bob"));
        let room = bob.create_public_room().await;
        ada.join(&room, hub.name()).await;
        ada.state(&room).await;
        hub.stop().await;
        let said = ada.say(&room, "Goodbye").await;

        let printed = wade(&home, &format!("rooms purge {room}")).await;
        home.crash_and_restart().await;
        home.kill();
        hub.start().await;
        home.start().await;

        bob.sees(&room, &said).await;
        assert!(printed.contains("no other server has our last message"), "{printed}");
        ada.event(&room, &said).await.refused(404, "M_NOT_FOUND");
        let is_delivered = async || {
            let printed = wade(&home, &format!("rooms purge {room}")).await;
            printed.contains("Restart the server").then_some(())
        };
        eventually("the delivery is saved", is_delivered).await;
        restart_and_erase(&mut home, &room).await;
    }
}

#[tokio::test]
async fn a_purges_leave_that_is_told_late_does_not_end_a_new_join() {
    let world = World::new();
    let (mut home, (hub, gate)) = tokio::join!(world.wade(), world.gated(Speaks::PlainMatrix));
    let (ada, bob) = tokio::join!(home.user("ada"), hub.user("bob"));
    let room = bob.create_public_room().await;
    ada.join(&room, hub.name()).await;
    ada.state(&room).await;
    gate.shut_out(home.name());
    wade(&home, &format!("rooms purge {room}")).await;
    gate.hold("/make_leave/");
    restart_and_erase(&mut home, &room).await;
    gate.shut_out_nobody();

    gate.hold_answers("/send_join/");
    let tell_the_leave_meanwhile = async {
        let is_taken = || gate.waiting().iter().any(|it| it.contains("/send_join/")).then_some(());
        eventually("the hub has taken the join", async || is_taken()).await;
        let asked = || gate.requests().iter().filter(|it| it.contains("_leave/")).count();
        let before = asked();
        gate.stop_holding("/make_leave/");
        // By then it has had a template, and has either sent the leave or put that off.
        let is_over = || asked() > before + 1 || gate.requests().concat().contains("/send_leave/");
        eventually("the leave has had its turn", async || is_over().then_some(())).await;
        gate.release();
    };
    tokio::join!(ada.join(&room, hub.name()), tell_the_leave_meanwhile);

    bob.sees(&room, &ada.say(&room, "Back again").await).await;
}

#[tokio::test]
async fn leaving_or_purging_a_room_that_is_known_only_by_an_invite_ends_that() {
    let world = World::new();
    let (home, hub) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(home.user("ada"), hub.user("bob"));
    for command in ["leave", "purge"] {
        let room = bob.create_public_room().await;
        let line = format!("rooms {command} {room}");
        assert!(try_wade(&home, &line).await.unwrap_err().contains("does not have that room"));
        bob.act(&room, "invite", &ada).await.ok();

        assert!(wade(&home, &line).await.contains(&format!("{} has left", ada.id)));

        assert!(ada.sync(None).await["rooms"]["invite"][&room].is_null());
        sees_leave(&bob, &room, &ada).await;
    }
}

#[tokio::test]
async fn a_user_who_cannot_be_invited_is_given_no_power() {
    let home = World::new().wade().await;
    let (ada, banned, ..) =
        tokio::join!(home.user("ada"), home.user("banned"), home.user("gone"), home.user("cy"));
    let room = ada.create_room(json!({ "room_version": "10" })).await;
    let levels = ada.content(&room, "m.room.power_levels").await.ok();
    let is_refused = async |user: &str| {
        try_wade(&home, &format!("rooms make-admin {room} {user}")).await.unwrap_err();
        assert_eq!(ada.content(&room, "m.room.power_levels").await.ok(), levels, "{user}");
    };

    ada.act(&room, "ban", &banned).await.ok();
    is_refused("banned").await;
    wade(&home, "users deactivate gone").await;
    is_refused("gone").await;
    wade(&home, &format!("rooms block {room}")).await;
    is_refused("cy").await;
}

/// This is what Mjolnir's `shutdown room` sends.
#[tokio::test]
async fn a_shutdown_that_names_a_new_room_tells_the_users_by_a_notice() {
    let server = World::new().wade().await;
    let (ada, operator) =
        (server.user("ada").await, server.client().with_token(&server.operator_token()));
    let room = ada.create_public_room().await;
    let body = json!({ "new_room_user_id": "@mjolnir:elsewhere.test", "block": true, "message": "It was spam" });

    let path = format!("/_synapse/admin/v1/rooms/{room}");
    let answer = operator.request(http::Method::DELETE, &path, body.to_string()).await.ok();

    assert_eq!(answer["kicked_users"], json!([ada.id]));
    let invites = ada.sync(None).await["rooms"]["invite"].take();
    let notices =
        ada.join(invites.as_object().unwrap().keys().next().unwrap(), server.name()).await;
    assert!(ada.history(&notices).await[0].ends_with("It was spam"));
    ada.try_join(&room, server.name()).await.refused(403, "M_FORBIDDEN");
}

#[tokio::test]
async fn an_admin_joins_a_user_to_a_room_only_where_its_rules_or_the_admins_invite_allow() {
    let world = World::new();
    let (home, hub) = tokio::join!(world.wade(), world.wade());
    let (ada, cy, eve, bob) =
        tokio::join!(home.user("ada"), home.user("cy"), home.user("eve"), hub.user("bob"));
    wade(&home, "users promote ada").await;
    let force = async |room: &str, user: &User| {
        ada.post(
            &format!("/_synapse/admin/v1/join/{}", escape(room)),
            json!({ "user_id": user.id }),
        )
        .await
    };
    let far = bob.create_room(json!({ "preset": "public_chat", "room_alias_name": "far" })).await;
    let (hers, eves) = (
        ada.create_room(json!({ "room_alias_name": "hers" })).await,
        eve.create_room(json!({})).await,
    );

    assert_eq!(force(&format!("#far:{}", hub.name()), &cy).await.text("room_id"), far);
    assert_eq!(force(&format!("#hers:{}", home.name()), &cy).await.text("room_id"), hers);
    force(&eves, &cy).await.refused(403, "M_FORBIDDEN");
    force(&hers, &bob).await.refused(404, "M_NOT_FOUND");

    let joined = cy.get("/joined_rooms").await.ok();
    let has = [&far, &hers, &eves].map(|room| joined["joined_rooms"].to_string().contains(room));
    assert_eq!(has, [true, true, false]);
}

#[tokio::test]
async fn a_forced_join_goes_through_the_server_that_it_names_and_leaves_no_invite_if_it_fails() {
    let world = World::new();
    let (home, hub) = tokio::join!(world.wade(), world.wade());
    let (ada, cy, bob) = tokio::join!(admin(&home, "ada"), home.user("cy"), hub.user("bob"));
    let force = async |room: &str| {
        let path = format!("/_synapse/admin/v1/join/{}?server_name={}", escape(room), hub.name());
        ada.post(&path, json!({ "user_id": cy.id })).await
    };
    let (far, shut) = (bob.create_public_room().await, ada.create_room(json!({})).await);
    ada.set_state(&shut, "m.room.join_rules", json!({ "join_rule": "private" })).await;

    force(&shut).await.refused(403, "M_FORBIDDEN");
    assert_eq!(force(&far).await.text("room_id"), far);

    let member = ada.content(&shut, &format!("m.room.member/{}", cy.id)).await;
    assert_eq!(member.text("membership"), "leave");
}

#[tokio::test]
async fn the_admin_whom_a_creator_makes_can_upgrade_the_room() {
    let server = World::new().wade().await;
    let (founder, heir) = (server.user("founder").await, server.user("heir").await);
    for levels in [json!({}), json!({ "events_default": 200 })] {
        let options = json!({ "preset": "public_chat", "power_level_content_override": levels });
        let room = founder.create_room(options).await;
        heir.join(&room, server.name()).await;

        wade(&server, &format!("rooms make-admin {room} heir")).await;

        heir.say(&room, "We are moving").await;
        heir.post(&format!("/rooms/{room}/upgrade"), json!({ "new_version": "12" })).await.ok();
    }
}
