//! The answer to a knock, a rejection or a join is late or lost, and the user and the room agree all
//! the same.

use std::time::Duration;

use serde_json::json;
use tokio::time::timeout;

use super::{converge, has_membership, promote, public_room};
use crate::{
    disks::{copy_disk, go_back_to},
    harness::{Server, Speaks, User, World, escape, eventually},
};

async fn knockable_room(hub: &Server) -> (User, String) {
    let (ada, room) = public_room(hub).await;
    ada.set_state(&room, "m.room.join_rules", json!({ "join_rule": "knock" })).await;
    (ada, room)
}

async fn knocks(user: &User, room: &str, via: &str) -> bool {
    user.post(&format!("/knock/{}?via={via}", escape(room)), json!({})).await.status == 200
}

/// The part of a first sync that has `room`, unless the user is out of it.
async fn section(user: &User, room: &str) -> Option<&'static str> {
    let sync = user.sync(None).await;
    ["join", "invite", "knock"].into_iter().find(|it| sync["rooms"][it].get(room).is_some())
}

async fn is_shown_a_knock(user: &User, room: &str) {
    eventually("the knock is shown", async || {
        section(user, room).await.filter(|&it| it == "knock")
    })
    .await;
}

#[tokio::test]
async fn an_invite_that_overtakes_the_answer_to_a_knock_is_shown() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(knockable_room(&hub), home.user("bob"));
    gate.hold_answers("/send_knock/");

    let (has_knocked, ()) = tokio::join!(knocks(&bob, &room, hub.name()), async {
        has_membership(&ada, &room, &bob, "knock").await;
        ada.act(&room, "invite", &bob).await.ok();
        gate.release();
    });

    assert!(has_knocked);
    assert_eq!(section(&bob, &room).await, Some("invite"));
}

#[tokio::test]
async fn a_refusal_that_overtakes_the_answer_to_a_knock_ends_it() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(knockable_room(&hub), home.user("bob"));
    let since = bob.sync(None).await["next_batch"].as_str().unwrap().to_owned();
    gate.hold_answers("/send_knock/");

    tokio::join!(knocks(&bob, &room, hub.name()), async {
        has_membership(&ada, &room, &bob, "knock").await;
        ada.act(&room, "kick", &bob).await.ok();
        let is_shown = async || bob.sync(Some(&since)).await["rooms"]["leave"].get(&room).cloned();
        eventually("the refusal is shown", is_shown).await;
        gate.release();
    });

    assert_eq!(section(&bob, &room).await, None);
}

#[tokio::test]
async fn an_invite_that_overtakes_the_answer_to_a_rejection_is_shown() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    ada.act(&room, "invite", &bob).await.ok();
    gate.hold_answers("/send_leave/");

    tokio::join!(bob.leave(&room), async {
        has_membership(&ada, &room, &bob, "leave").await;
        ada.act(&room, "invite", &bob).await.ok();
        gate.release();
    });

    assert_eq!(section(&bob, &room).await, Some("invite"));
}

#[tokio::test]
async fn an_invite_that_comes_while_a_rejection_fails_is_shown() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    ada.act(&room, "invite", &bob).await.ok();
    gate.hold("/make_leave/");
    gate.forbid(&["/make_leave/"]);

    tokio::join!(bob.leave(&room), async {
        gate.is_asked("/make_leave/").await;
        ada.act(&room, "kick", &bob).await.ok();
        ada.act(&room, "invite", &bob).await.ok();
        gate.release();
    });

    assert_eq!(section(&bob, &room).await, Some("invite"));
}

#[tokio::test]
async fn a_knock_that_a_crash_cuts_short_is_shown_and_can_be_taken_back() {
    let world = World::new();
    let ((hub, gate), mut home) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(knockable_room(&hub), home.user("bob"));
    gate.hold_answers("/send_knock/");
    tokio::select! {
        _ = knocks(&bob, &room, hub.name()) => panic!("the answer was not held"),
        () = has_membership(&ada, &room, &bob, "knock") => {}
    }

    home.crash_and_restart().await;
    gate.release();

    is_shown_a_knock(&bob, &room).await;
    bob.leave(&room).await;
    has_membership(&ada, &room, &bob, "leave").await;
}

#[tokio::test]
async fn a_knock_whose_answer_is_lost_is_shown_and_can_be_taken_back() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let ((_, room), bob) = tokio::join!(knockable_room(&hub), home.user("bob"));
    gate.lose_answers("/send_knock/");
    assert!(!knocks(&bob, &room, hub.name()).await);

    gate.release();

    is_shown_a_knock(&bob, &room).await;
}

#[tokio::test]
async fn an_unanswered_knock_can_be_taken_back_while_the_resident_is_away() {
    for is_second in [false, true] {
        let world = World::new();
        let ((hub, gate), mut home) = tokio::join!(world.gated_wade(), world.wade());
        let ((ada, room), bob) = tokio::join!(knockable_room(&hub), home.user("bob"));
        if is_second {
            assert!(knocks(&bob, &room, hub.name()).await);
        }
        gate.lose_answers("/send_knock/");
        assert!(!knocks(&bob, &room, hub.name()).await);
        gate.shut_out(home.name());

        bob.leave(&room).await;
        home.crash_and_restart().await;
        gate.release();

        has_membership(&ada, &room, &bob, "leave").await;
        assert_eq!(section(&bob, &room).await, None);
    }
}

#[tokio::test]
async fn a_rejection_stops_a_join_that_is_under_way() {
    let world = World::new();
    let ((hub, gate), (home, home_gate)) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.gated_wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    ada.act(&room, "invite", &bob).await.ok();
    // Synapse does not send a server its own events.
    home_gate.hold("/federation/");
    gate.hold_answers("/send_join/");

    let (answer, ()) = tokio::join!(bob.try_join(&room, hub.name()), async {
        has_membership(&ada, &room, &bob, "join").await;
        bob.leave(&room).await;
        gate.release();
    });

    assert_eq!(answer.status, 403);
    assert_eq!(section(&bob, &room).await, None);
    has_membership(&ada, &room, &bob, "leave").await;
}

#[tokio::test]
async fn a_rejection_that_the_room_hears_late_ends_a_join_whose_answer_was_late_or_lost() {
    for is_lost in [true, false] {
        let world = World::new();
        let ((hub, gate), (home, home_gate)) =
            tokio::join!(world.gated(Speaks::PlainMatrix), world.gated_wade());
        let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
        ada.act(&room, "invite", &bob).await.ok();
        home_gate.hold("/federation/");
        if is_lost {
            gate.lose_answers("/send_join/");
        } else {
            gate.hold_answers("/send_join/");
        }

        let _failed = tokio::join!(bob.try_join(&room, hub.name()), async {
            has_membership(&ada, &room, &bob, "join").await;
            gate.shut_out(home.name());
            bob.leave(&room).await;
            gate.release();
        });

        has_membership(&ada, &room, &bob, "leave").await;
        assert_eq!(section(&bob, &room).await, None);
    }
}

/// Each attempt first looks whether the room is blocked. Here that takes two seconds.
#[tokio::test]
async fn a_rejection_ends_an_unanswered_join_just_as_that_is_tried_again() {
    let world = World::on_postgres();
    let ((hub, gate), (home, home_gate)) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.gated_wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    ada.act(&room, "invite", &bob).await.ok();
    let (cluster, url) = home.postgres().unwrap();
    let slow = r#"BEGIN; DROP TABLE blocked_rooms;
        CREATE VIEW blocked_rooms AS SELECT pg_sleep(2)::TEXT AS room_id, '' COLLATE "C" AS blocker;
        COMMIT"#;
    cluster.sql(url, slow).unwrap();
    home_gate.hold("/federation/");
    gate.lose_answers("/send_join/");
    assert_ne!(bob.try_join(&room, hub.name()).await.status, 200);
    has_membership(&ada, &room, &bob, "join").await;

    gate.shut_out(home.name());
    bob.leave(&room).await;
    gate.release();

    let is_over = async || cluster.sql(url, "TABLE begun_joins").unwrap().is_empty().then_some(());
    eventually("the join is over", is_over).await;
    assert_eq!(section(&bob, &room).await, None);
    has_membership(&ada, &room, &bob, "leave").await;
}

#[tokio::test]
async fn a_join_that_overtakes_a_rejection_is_ended_in_the_room() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    ada.act(&room, "invite", &bob).await.ok();
    gate.hold("/make_leave/");
    gate.forbid(&["/make_leave/"]);

    tokio::join!(bob.leave(&room), async {
        gate.is_asked("/make_leave/").await;
        bob.join(&room, hub.name()).await;
        gate.release();
    });

    assert_eq!(section(&bob, &room).await, None);
    has_membership(&ada, &room, &bob, "leave").await;
}

#[tokio::test]
async fn a_join_that_is_resumed_from_an_old_disk_does_not_take_a_later_one_for_a_kick() {
    let world = World::new();
    let ((hub, gate), (mut home, home_gate)) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.gated_wade());
    let (ada, bob) = tokio::join!(hub.user("ada"), home.user("bob"));
    let room = ada.create_room(json!({ "preset": "private_chat" })).await;
    ada.act(&room, "invite", &bob).await.ok();
    home_gate.hold("/v1/send/");
    gate.lose_answers("/send_join/");
    assert_ne!(bob.try_join(&room, hub.name()).await.status, 200);
    let copy = copy_disk(&world, &mut home).await;
    gate.release();
    let is_in = async || section(&bob, &room).await.filter(|&it| it == "join");
    eventually("the join is made again", is_in).await;

    go_back_to(&copy, &mut home).await;

    eventually("the join is made once more", is_in).await;
}

#[tokio::test]
async fn a_kick_that_follows_an_unanswered_join_ends_the_invite() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let (ada, bob) = tokio::join!(hub.user("ada"), home.user("bob"));
    let room = ada.create_room(json!({ "preset": "private_chat" })).await;
    ada.act(&room, "invite", &bob).await.ok();
    gate.lose_answers("/send_join/");
    assert_ne!(bob.try_join(&room, hub.name()).await.status, 200);
    gate.shut_out(home.name());
    ada.act(&room, "kick", &bob).await.ok();
    gate.release();

    let is_out = async || section(&bob, &room).await.is_none().then_some(());
    let ended = timeout(Duration::from_secs(8), eventually("the invite has ended", is_out)).await;
    ended.expect("the invite outlasts a kick that follows an unanswered join");
}

#[tokio::test]
async fn a_knock_is_still_shown_after_an_invite_that_failed() {
    let world = World::new();
    let (hub, (home, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let ((ada, room), bob) = tokio::join!(knockable_room(&hub), home.user("bob"));
    assert!(knocks(&bob, &room, hub.name()).await);
    is_shown_a_knock(&bob, &room).await;
    gate.lose_answers("/invite/");

    assert_ne!(ada.act(&room, "invite", &bob).await.status, 200);

    has_membership(&ada, &room, &bob, "knock").await;
    let shown = section(&bob, &room).await;
    assert_ne!(shown, Some("invite"), "a failed invite hides a knock");
    assert_eq!(shown, Some("knock"));
}

#[tokio::test]
async fn a_join_whose_answer_we_reject_is_not_signed_anew_when_it_is_repeated() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    gate.falsify("/send_join/", |answer| {
        (answer["state"], answer["auth_chain"]) = (json!([]), json!([]))
    });
    gate.falsify("/event_auth/", |answer| answer["auth_chain"] = json!([]));
    gate.falsify("/v1/event/", |answer| answer["pdus"] = json!([]));

    let mut joins = Vec::new();
    for _ in 0..2 {
        assert_eq!(bob.try_join(&room, hub.name()).await.status, 502);
        joins.push(ada.state(&room).await.remove(&("m.room.member".into(), bob.id.clone())));
    }

    assert!(joins[0] == joins[1], "each join whose answer we reject shows in the room");
    gate.stop_falsifying();
    bob.join(&room, hub.name()).await;
    ada.sees(&room, &bob.say(&room, "At last").await).await;
}

#[tokio::test]
async fn an_invite_that_loses_to_its_senders_ban_ends_though_we_are_not_in_the_room() {
    let world = World::new();
    let ((hub, hubs_gate), (other, others_gate), home) =
        tokio::join!(world.gated_wade(), world.gated_wade(), world.wade());
    let ((ada, room), mal, bob) =
        tokio::join!(public_room(&hub), other.user("mal"), home.user("bob"));
    promote(&ada, &room, &mal.id).await;
    mal.join(&room, hub.name()).await;
    converge(&mal, &ada, &room).await;
    hubs_gate.shut_out(other.name());
    others_gate.shut_out(hub.name());
    mal.act(&room, "invite", &bob).await.ok();
    assert_eq!(section(&bob, &room).await, Some("invite"));
    ada.act(&room, "ban", &mal).await.ok();

    [&hubs_gate, &others_gate].into_iter().for_each(|gate| gate.release());

    let is_out = async |user: &User| section(user, &room).await.is_none().then_some(());
    eventually("the inviter is out", async || is_out(&mal).await).await;
    ada.content(&room, &format!("m.room.member/{}", bob.id)).await.refused(404, "M_NOT_FOUND");
    let ended = eventually("the invite has ended", async || is_out(&bob).await);
    timeout(Duration::from_secs(5), ended).await.expect("an invite that has lost is still shown");
}

#[tokio::test]
async fn a_repeated_knock_that_crosses_a_leave_is_shown_as_the_room_has_it() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(knockable_room(&hub), home.user("bob"));
    assert!(knocks(&bob, &room, hub.name()).await);
    is_shown_a_knock(&bob, &room).await;
    gate.hold_answers("/make_knock/");

    tokio::join!(knocks(&bob, &room, hub.name()), async {
        let is_made = async || gate.waiting().into_iter().find(|it| it.contains("/make_knock/"));
        eventually("the template is made", is_made).await;
        bob.leave(&room).await;
        has_membership(&ada, &room, &bob, "leave").await;
        gate.release();
    });

    let agree = async || {
        let member = ada.content(&room, &format!("m.room.member/{}", bob.id)).await;
        (section(&bob, &room).await.unwrap_or("leave") == member.text("membership")).then_some(())
    };
    timeout(Duration::from_secs(3), eventually("both agree", agree))
        .await
        .expect("the room has a knock that its user is not shown");
}

#[tokio::test]
async fn a_repeated_knock_that_crosses_a_refusal_is_shown_as_the_room_has_it() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(knockable_room(&hub), home.user("bob"));
    assert!(knocks(&bob, &room, hub.name()).await);
    gate.hold("/send_knock/");

    let (has_knocked, ()) = tokio::join!(knocks(&bob, &room, hub.name()), async {
        let is_sent = async || gate.waiting().into_iter().find(|it| it.contains("/send_knock/"));
        eventually("the knock is sent", is_sent).await;
        ada.act(&room, "kick", &bob).await.ok();
        let is_out = async || section(&bob, &room).await.is_none().then_some(());
        eventually("the refusal is shown", is_out).await;
        gate.release();
    });

    assert!(has_knocked);
    has_membership(&ada, &room, &bob, "knock").await;
    assert_eq!(section(&bob, &room).await, Some("knock"));
}

#[tokio::test]
async fn an_invite_that_failed_is_not_shown_unless_the_room_has_an_earlier_one() {
    let world = World::new();
    let (hub, (home, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let ((ada, shared), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    bob.join(&shared, hub.name()).await;
    let room = ada.create_room(json!({ "preset": "private_chat" })).await;

    for expected in [None, Some("invite")] {
        gate.lose_answers("/invite/");
        let invite = json!({ "user_id": bob.id, "reason": "Do come" });
        assert_ne!(ada.post(&format!("/rooms/{room}/invite"), invite).await.status, 200);
        assert_eq!(section(&bob, &room).await, expected);
        gate.release();
        ada.act(&room, "invite", &bob).await.ok();
        assert_eq!(section(&bob, &room).await, Some("invite"));
    }

    bob.join(&room, hub.name()).await;
    ada.sees(&room, &bob.say(&room, "Here I am").await).await;
}
