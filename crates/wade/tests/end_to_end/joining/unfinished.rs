//! What happens to a user while their join is under way, or after it has failed.

use ruma::{MilliSecondsSinceUnixEpoch, api::federation::event::get_event};
use serde_json::json;

use super::{has_membership, public_room, push};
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
async fn nor_can_it_by_one_that_it_left_unanswered_and_overtook_with_an_invite() {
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
