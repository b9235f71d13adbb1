//! What happens to a user while their join is under way, or after it has failed.

use std::{future, sync::Arc, time::Duration};

use axum::{Json, Router, routing::any};
use futures_util::FutureExt;
use ruma::{MilliSecondsSinceUnixEpoch, api::federation::event::get_event};
use serde_json::json;
use tokio::{sync::Notify, time};

use super::{converge, has_membership, public_room, push};
use crate::harness::{PASSWORD, Puppet, Server, Speaks, User, World, eventually};

async fn deactivate(user: &User) {
    let identifier = json!({ "type": "m.id.user", "user": user.id });
    let auth =
        json!({ "type": "m.login.password", "identifier": identifier, "password": PASSWORD });
    user.post("/account/deactivate", json!({ "auth": auth })).await.ok();
}

#[tokio::test]
async fn a_resident_cannot_put_a_user_in_later_by_a_join_that_it_failed() {
    let world = World::new();
    let (mut home, home_gate) = world.behind_a_gate(Speaks::Wade);
    home.set("federation.rejoin_after_s", 4);
    let ((hub, gate), mut home) = tokio::join!(world.gated_wade(), home.started());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    gate.falsify("/send_join/", |answer| *answer = json!({}));
    home_gate.hold("/federation/");
    assert_ne!(bob.try_join(&room, hub.name()).await.status, 200);
    home.crash_and_restart().await;
    home_gate.release();
    let join = ada.state(&room).await[&("m.room.member".into(), bob.id.clone())].clone();
    let request = get_event::v1::Request::new(join.parse().unwrap());
    let copy = Puppet::in_place_of(&world, &home).ask(hub.name(), request).await.ok();

    push(&Puppet::in_place_of(&world, &hub), &home, &[copy["pdus"][0].clone()]).await.ok();

    home.logs("the room counts in a user who").await;
    assert!(!home.log().contains("whom we thought outside"));
    has_membership(&ada, &room, &bob, "leave").await;
    assert_eq!(gate.requests().iter().filter(|it| it.contains("/send_join/")).count(), 1);
}

#[tokio::test]
async fn a_resident_cannot_put_a_user_in_by_an_unanswered_join_that_it_overtook_with_an_ended_invite()
 {
    let world = World::new();
    let mut home = Server::new(&world);
    home.set("federation.rejoin_after_s", 4);
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), home.started());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    let member = Puppet::new(&world).await;
    let template = member.make_join(&room, hub.name()).await.ok();
    member.join(&room, hub.name()).await;
    for event in ada.state(&room).await.into_values() {
        let request = get_event::v1::Request::new(event.parse().unwrap());
        gate.invent(&format!("/event/{event}"), member.ask(hub.name(), request).await.ok());
    }
    // The join goes nowhere, as the hub lacks what this template cites.
    gate.falsify("/make_join/", |offer| {
        offer["event"]["prev_events"] = json!([format!("${}", "A".repeat(43))])
    });
    gate.lose_answers("/send_join/");
    assert_ne!(bob.try_join(&room, hub.name()).await.status, 200);
    let signed_at = MilliSecondsSinceUnixEpoch::now();
    ada.act(&room, "invite", &bob).await.ok();
    ada.act(&room, "kick", &bob).await.ok();
    home.logs("an unfinished join was overtaken").await;
    gate.release();

    // It stands for the join that the resident has kept.
    let mut offer = template;
    (offer["event"]["sender"], offer["event"]["state_key"]) = (json!(bob.id), json!(bob.id));
    offer["event"]["origin_server_ts"] = json!(signed_at);
    let (id, join) = Puppet::in_place_of(&world, &home).sign(&offer);
    offer["event"]["auth_events"] = json!([id]);
    gate.invent("/make_join/", offer);
    push(&Puppet::in_place_of(&world, &hub), &home, &[json!(join)]).await.ok();

    home.logs("the room counts in a user who").await;
    assert!(!home.log().contains("whom we thought outside"));
}

#[tokio::test]
async fn an_invite_that_crosses_an_unanswered_join_does_not_end_it() {
    let world = World::new();
    let ((hub, gate), (mut home, home_gate)) = tokio::join!(world.gated_wade(), world.gated_wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    home_gate.hold("/invite/");
    gate.lose_answers("/send_join/");

    let _either_answer = tokio::join!(ada.act(&room, "invite", &bob), async {
        home_gate.is_asked("/invite/").await;
        assert_ne!(bob.try_join(&room, hub.name()).await.status, 200);
        home_gate.release();
    });
    assert!(bob.get("/sync").await.ok()["rooms"]["invite"].get(&room).is_some());
    home.crash_and_restart().await;
    gate.release();

    let is_in = async || {
        (bob.get("/joined_rooms").await.ok()["joined_rooms"] == json!([room])).then_some(())
    };
    eventually("the join is finished", is_in).await;
    ada.sees(&room, &bob.say(&room, "Hello").await).await;
}

#[tokio::test]
async fn an_invite_does_not_revive_an_unanswered_join_that_a_rejection_has_ended() {
    let world = World::new();
    let ((hub, gate), mut home) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    ada.act(&room, "invite", &bob).await.ok();
    gate.hold_answers("/send_join/");
    let meanwhile = async {
        has_membership(&ada, &room, &bob, "join").await;
        bob.leave(&room).await;
        has_membership(&ada, &room, &bob, "leave").await;
        ada.act(&room, "invite", &bob).await.ok();
    };
    tokio::select! {
        _ = bob.try_join(&room, hub.name()) => panic!("the join was answered"),
        () = meanwhile => {}
    }
    home.crash_and_restart().await;
    gate.release();

    home.logs("an unfinished join was overtaken").await;
    assert_eq!(bob.get("/joined_rooms").await.ok()["joined_rooms"], json!([]));
}

#[tokio::test]
async fn an_account_that_is_closed_during_a_join_is_not_left_in_the_room() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    gate.hold("/send_join/");

    let _either_answer = tokio::join!(bob.try_join(&room, hub.name()), async {
        gate.is_asked("/send_join/").await;
        deactivate(&bob).await;
        gate.release();
    });

    has_membership(&ada, &room, &bob, "leave").await;
}

#[tokio::test]
async fn a_name_that_is_changed_before_a_join_is_made_again_reaches_the_room() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    gate.lose_answers("/send_join/");
    assert_ne!(bob.try_join(&room, hub.name()).await.status, 200);

    let name = json!({ "displayname": "Anonymous" });
    bob.put(&format!("/profile/{}/displayname", bob.id), name).await.ok();
    gate.release();

    let member = format!("m.room.member/{}", bob.id);
    let has_name = async || {
        (ada.content(&room, &member).await.body["displayname"] == "Anonymous").then_some(())
    };
    eventually("the room has the new name", has_name).await;
}

#[tokio::test]
async fn a_slow_resident_does_not_put_back_a_user_who_has_come_and_gone_through_another() {
    for held in ["/make_join/", "/send_join/"] {
        let world = World::new();
        let (hub, (slow, gate), home) =
            tokio::join!(world.wade(), world.gated_wade(), world.wade());
        let ((ada, room), bob, cleo) =
            tokio::join!(public_room(&hub), home.user("bob"), slow.user("cleo"));
        cleo.join(&room, hub.name()).await;
        converge(&cleo, &ada, &room).await;
        gate.hold(held);

        let (answer, ()) = tokio::join!(bob.try_join(&room, slow.name()), async {
            gate.is_asked(held).await;
            bob.join(&room, hub.name()).await;
            bob.leave(&room).await;
            has_membership(&cleo, &room, &bob, "leave").await;
            gate.release();
        });

        assert_ne!(answer.status, 200, "{held}");
        assert_eq!(bob.get("/joined_rooms").await.ok()["joined_rooms"], json!([]));
        cleo.sees(&room, &ada.say(&room, "Has he gone?").await).await;
        has_membership(&cleo, &room, &bob, "leave").await;
    }
}

#[tokio::test]
async fn another_users_resident_cannot_hang_our_messages_on_an_invented_parent() {
    let story = async |is_partial: bool, depth: u64| {
        let world = World::new();
        let ((hub, gate), home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
        let ((ada, room), bob, cleo) =
            tokio::join!(public_room(&hub), home.user("bob"), home.user("cleo"));
        let mut offer = Puppet::new(&world).await.make_join(&room, hub.name()).await.ok();
        (offer["event"]["sender"], offer["event"]["state_key"]) = (json!(cleo.id), json!(cleo.id));
        offer["event"]["prev_events"] = json!([format!("${}", "A".repeat(43))]);
        offer["event"]["depth"] = json!(depth);
        let state = Vec::from_iter(ada.state(&room).await.into_values());
        let state = json!({ "pdu_ids": state, "auth_chain_ids": state });
        let answer = json!({ "state": [], "auth_chain": [], "members_omitted": true });
        let [is_asked, may_offer] = [(); 2].map(|()| Arc::new(Notify::new()));
        let (asked, offering) = (is_asked.clone(), may_offer.clone());
        let make_join = async move || {
            asked.notify_one();
            offering.notified().await;
            Json(offer)
        };
        let routes = Router::new()
            .route("/_matrix/federation/v1/make_join/{*rest}", any(make_join))
            .route("/_matrix/federation/v1/state_ids/{*rest}", any(async move || Json(state)))
            .route("/_matrix/federation/v2/send_join/{*rest}", any(async move || Json(answer)));
        let liar = Puppet::serving(&world, routes).await;
        if is_partial {
            gate.hold("/state");
        }

        let bob_speaks = async {
            is_asked.notified().await;
            bob.join(&room, hub.name()).await;
            if !is_partial {
                converge(&bob, &ada, &room).await;
            }
            may_offer.notify_one();
            // Longer than a join waits for its ancestors.
            time::sleep(Duration::from_secs(3)).await;
            let said = bob.say(&room, "Hello").await;
            ada.sees(&room, &said).await;
            gate.release();
            converge(&bob, &ada, &room).await;
        };
        tokio::select! {
            _ = cleo.try_join(&room, liar.name()).then(|_| future::pending::<()>()) => {}
            () = bob_speaks => {}
        }
    };
    tokio::join!(story(true, 1), story(true, 100), story(false, 1), story(false, 100));
}

#[tokio::test]
async fn a_join_that_is_put_off_is_not_retried_before_the_resident_has_said() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    let (other, asked) = (ada.create_public_room().await, room[1..].to_owned());
    gate.answer_some(move |request| {
        let refusal = match request.contains(&asked) {
            true => r#"{"errcode": "M_LIMIT_EXCEEDED", "retry_after_ms": 300000}"#,
            false => r#"{"errcode": "M_LIMIT_EXCEEDED", "retry_after_ms": 1}"#,
        };
        request.contains("/send_join/").then_some((429, refusal))
    });
    let sent = |room: &str| {
        let is_its = |it: &&String| it.contains("/send_join/") && it.contains(&room[1..]);
        gate.requests().iter().filter(is_its).count()
    };

    for _ in 0..5 {
        assert_eq!(bob.try_join(&room, hub.name()).await.status, 429);
    }

    // Another join's retries show that these have had their time.
    assert_eq!(bob.try_join(&other, hub.name()).await.status, 429);
    eventually("the other join is retried", async || (sent(&other) >= 3).then_some(())).await;
    assert_eq!(sent(&room), 5);
}

#[tokio::test]
async fn five_requests_for_one_join_are_retried_no_more_often_than_one() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let ((_, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    let refusal = r#"{"errcode": "M_LIMIT_EXCEEDED", "retry_after_ms": 1}"#;
    gate.answer_some(move |request| request.contains("/send_join/").then_some((429, refusal)));
    let sent = || gate.requests().iter().filter(|it| it.contains("/send_join/")).count();
    let began = time::Instant::now();

    for _ in 0..5 {
        assert_eq!(bob.try_join(&room, hub.name()).await.status, 429);
    }

    let before = sent();
    eventually("it is retried", async || (sent() >= before + 3).then_some(())).await;
    // The third attempt comes after pauses of one second and two.
    assert!(began.elapsed() >= Duration::from_secs(3));
}
