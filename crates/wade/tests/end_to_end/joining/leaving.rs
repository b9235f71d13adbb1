//! The end of an invite or a knock reaches both the room and the user's own server.

use std::time::Duration;

use serde_json::{Value, json};
use tokio::time::timeout;

use super::{converge, has_membership, promote, public_room};
use crate::harness::{Speaks, User, World, escape, eventually, texts};

async fn knock(user: &User, room: &str, via: &str) {
    user.post(&format!("/knock/{}?via={via}", escape(room)), json!({})).await.ok();
}

async fn is_no_longer(user: &User, section: &str, room: &str) {
    let has_ended =
        async || user.sync(None).await["rooms"][section].get(room).is_none().then_some(());
    let ended = timeout(Duration::from_secs(15), eventually("it has ended", has_ended)).await;
    assert!(ended.is_ok(), "the {section} stays");
}

#[tokio::test]
async fn a_knock_is_taken_back_through_the_server_that_took_it() {
    let world = World::new();
    let (hub, mut home) = tokio::join!(world.wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    ada.set_state(&room, "m.room.join_rules", json!({ "join_rule": "knock" })).await;
    knock(&bob, &room, hub.name()).await;
    home.crash_and_restart().await;

    bob.leave(&room).await;

    let member = ada.content(&room, &format!("m.room.member/{}", bob.id)).await.ok();
    assert_eq!(member["membership"], "leave");
}

#[tokio::test]
async fn a_rejection_reaches_the_room_after_its_outage_and_our_crash() {
    let world = World::new();
    let ((hub, gate), mut home) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    ada.act(&room, "invite", &bob).await.ok();
    gate.shut_out(home.name());

    bob.leave(&room).await;
    home.crash_and_restart().await;
    gate.release();

    has_membership(&ada, &room, &bob, "leave").await;
}

#[tokio::test]
async fn a_rejection_that_reaches_the_room_late_does_not_end_a_later_invite() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let (ada, room) = public_room(&hub).await;
    let (bob, cleo) = (home.user("bob").await, home.user("cleo").await);
    for user in [&bob, &cleo] {
        ada.act(&room, "invite", user).await.ok();
    }
    gate.shut_out(home.name());
    bob.leave(&room).await;
    ada.act(&room, "kick", &bob).await.ok();
    ada.act(&room, "invite", &bob).await.ok();
    cleo.leave(&room).await;

    gate.release();

    has_membership(&ada, &room, &cleo, "leave").await;
    has_membership(&ada, &room, &bob, "invite").await;
    assert!(bob.sync(None).await["rooms"]["invite"].get(&room).is_some());
}

#[tokio::test]
async fn an_invite_or_a_knock_ends_though_our_last_member_has_left_since_it_came() {
    let world = World::new();
    let (hub, home) = tokio::join!(world.wade(), world.wade());
    let (ada, room) = public_room(&hub).await;
    let (bob, cleo, dan) = tokio::join!(home.user("bob"), home.user("cleo"), home.user("dan"));
    bob.join(&room, hub.name()).await;
    ada.set_state(&room, "m.room.join_rules", json!({ "join_rule": "knock" })).await;
    ada.act(&room, "invite", &cleo).await.ok();
    converge(&bob, &ada, &room).await;
    knock(&dan, &room, hub.name()).await;
    bob.leave(&room).await;
    has_membership(&ada, &room, &bob, "leave").await;
    ada.say(&room, "Bob has gone").await;

    for (user, section) in [(&cleo, "invite"), (&dan, "knock")] {
        ada.act(&room, "kick", user).await.ok();
        is_no_longer(user, section, &room).await;
    }
}

#[tokio::test]
async fn a_moderator_of_any_server_ends_an_invite() {
    let world = World::new();
    let (hub, third, home) = tokio::join!(world.wade(), world.wade(), world.wade());
    let (ada, room) = public_room(&hub).await;
    let (bob, cleo) = tokio::join!(hub.user("bob"), third.user("cleo"));
    for (inviter, name, action) in [(bob, "dan", "ban"), (cleo, "eve", "kick")] {
        let invitee = home.user(name).await;
        promote(&ada, &room, &inviter.id).await;
        inviter.join(&room, hub.name()).await;
        inviter.act(&room, "invite", &invitee).await.ok();
        has_membership(&ada, &room, &invitee, "invite").await;

        ada.act(&room, action, &invitee).await.ok();

        is_no_longer(&invitee, "invite", &room).await;
    }
}

#[tokio::test]
async fn a_knock_is_in_no_timeline_once_its_end_has_been_shown() {
    let world = World::new();
    let ((hub, gate), (home, home_gate)) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.gated(Speaks::PlainMatrix));
    let ((ada, room), bob, cleo) =
        tokio::join!(public_room(&hub), home.user("bob"), home.user("cleo"));
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    bob.sees(
        &room,
        &ada.set_state(&room, "m.room.join_rules", json!({ "join_rule": "knock" })).await,
    )
    .await;
    knock(&cleo, &room, hub.name()).await;
    has_membership(&ada, &room, &cleo, "knock").await;
    // Our graph lacks the invite's parent, so she rejects it from outside.
    home_gate.hold("/v1/send/");
    ["/event", "/get_missing_events/", "/backfill/", "/state"]
        .into_iter()
        .for_each(|it| gate.hold(it));
    ada.say(&room, "Meanwhile").await;
    ada.act(&room, "invite", &cleo).await.ok();
    let token = cleo.token_now().await;
    cleo.leave(&room).await;
    let sync = cleo.sync(Some(&token)).await;
    let shown = |sync: &Value, section: &str| {
        texts(&sync["rooms"][section][&room]["timeline"]["events"], "/content/membership")
    };
    assert_eq!(shown(&sync, "leave"), ["leave"]);

    [&gate, &home_gate].into_iter().for_each(|gate| gate.release());
    has_membership(&ada, &room, &cleo, "leave").await;
    ada.act(&room, "invite", &cleo).await.ok();
    converge(&bob, &ada, &room).await;
    cleo.join(&room, hub.name()).await;

    let shown = shown(&cleo.sync(sync["next_batch"].as_str()).await, "join");
    assert_eq!(shown.last().unwrap(), "join");
    let is_back = shown.contains(&"knock".to_owned());
    assert!(!is_back, "{shown:?}");
}

#[tokio::test]
async fn a_message_from_before_a_ban_is_in_no_timeline_once_the_ban_has_been_shown() {
    assert!(!does_a_message_come_after_the_ban(1).await);
}

#[tokio::test]
async fn a_message_from_before_a_shown_ban_is_in_no_timeline_however_many_invites_are_declined_since()
 {
    assert!(!does_a_message_come_after_the_ban(9).await);
}

async fn does_a_message_come_after_the_ban(declined_invites: usize) -> bool {
    let world = World::new();
    let ((hub, gate), (home, home_gate)) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.gated(Speaks::PlainMatrix));
    let ((ada, room), bob, cleo) =
        tokio::join!(public_room(&hub), home.user("bob"), home.user("cleo"));
    let only_joined = json!({ "history_visibility": "joined" });
    ada.set_state(&room, "m.room.history_visibility", only_joined).await;
    for user in [&bob, &cleo] {
        user.join(&room, hub.name()).await;
        converge(user, &ada, &room).await;
    }
    let fall_behind = || {
        home_gate.hold("/v1/send/");
        ["/event", "/get_missing_events/", "/backfill/", "/state"]
            .into_iter()
            .for_each(|it| gate.hold(it));
    };
    let catch_up = async || {
        [&gate, &home_gate].into_iter().for_each(|gate| gate.release());
        bob.sees(&room, &ada.say(&room, "Are you there?").await).await;
        converge(&bob, &ada, &room).await;
    };
    fall_behind();
    let crossing = ada.say(&room, "Wait").await;
    cleo.leave(&room).await;
    catch_up().await;
    let token = cleo.token_now().await;
    ada.act(&room, "ban", &cleo).await.ok();
    catch_up().await;
    let left = cleo.sync(Some(&token)).await["rooms"]["leave"][&room].take();
    assert_eq!(texts(&left["timeline"]["events"], "/content/membership"), ["ban"]);
    ada.act(&room, "unban", &cleo).await.ok();
    catch_up().await;
    for _ in 0..declined_invites {
        fall_behind();
        ada.say(&room, "Meanwhile").await;
        ada.act(&room, "invite", &cleo).await.ok();
        cleo.leave(&room).await;
        catch_up().await;
    }
    let token = cleo.token_now().await;

    cleo.join(&room, hub.name()).await;

    let joined = cleo.sync(Some(&token)).await["rooms"]["join"][&room].take();
    texts(&joined["timeline"]["events"], "/event_id").contains(&crossing)
}

#[tokio::test]
async fn a_knock_and_a_rejection_during_partial_state_are_in_our_own_full_state() {
    let world = World::new();
    let ((hub, gate), (home, home_gate)) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.gated(Speaks::PlainMatrix));
    let (ada, room) = public_room(&hub).await;
    let (bob, cleo, dan) = tokio::join!(home.user("bob"), home.user("cleo"), home.user("dan"));
    ada.set_state(&room, "m.room.join_rules", json!({ "join_rule": "knock" })).await;
    for user in [&cleo, &bob] {
        ada.act(&room, "invite", user).await.ok();
    }
    // Synapse does not send a server its own events.
    home_gate.hold("/v1/send/");
    gate.hold("/state");
    bob.join(&room, hub.name()).await;

    cleo.leave(&room).await;
    knock(&dan, &room, hub.name()).await;
    gate.release();

    converge(&bob, &ada, &room).await;
}

/// What the room has for a user who takes back their knock after its resident has left.
async fn knock_taken_back_without_its_resident(is_founder: bool) -> serde_json::Value {
    let world = World::new();
    let (hub, other, home) = tokio::join!(world.wade(), world.wade(), world.wade());
    let (ada, cleo, bob) = tokio::join!(hub.user("ada"), other.user("cleo"), home.user("bob"));
    let room = &ada.create_public_room().await;
    cleo.join(room, hub.name()).await;
    cleo.state(room).await;
    let rule = ada.set_state(room, "m.room.join_rules", json!({ "join_rule": "knock" })).await;
    cleo.sees(room, &rule).await;
    let (resident, leaver, stayer) =
        if is_founder { (&hub, &ada, &cleo) } else { (&other, &cleo, &ada) };
    knock(&bob, room, resident.name()).await;
    has_membership(stayer, room, &bob, "knock").await;
    leaver.leave(room).await;
    has_membership(stayer, room, leaver, "leave").await;

    bob.leave(room).await;
    stayer.content(room, &format!("m.room.member/{}", bob.id)).await.ok()["membership"].clone()
}

#[tokio::test]
async fn a_knock_whose_resident_has_left_is_taken_back_through_the_founders_server() {
    assert_eq!(knock_taken_back_without_its_resident(false).await, "leave");
}

#[tokio::test]
async fn a_knock_whose_resident_has_left_is_taken_back_though_that_was_the_founders_server() {
    let membership = knock_taken_back_without_its_resident(true).await;
    assert_eq!(membership, "leave", "the knock stands");
}
