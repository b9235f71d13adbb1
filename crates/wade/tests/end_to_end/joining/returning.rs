//! Joining a room again, through a resident that has not heard how our users went.

use ruma::api::federation::event::get_event::v1 as get_event;
use serde_json::json;

use super::{Pen, converge, has_membership, pdu, promote, public_room, push};
use crate::harness::{Puppet, Speaks, User, World, eventually, texts};

async fn is_joined(user: &User) -> bool {
    user.get("/joined_rooms").await.ok()["joined_rooms"] != json!([])
}

#[tokio::test]
async fn a_returning_users_first_message_counts_though_their_leave_cited_newer_power_levels() {
    let world = World::new();
    let ((hub, hub_gate), (lagging, lagging_gate), (home, home_gate)) =
        tokio::join!(world.gated_wade(), world.gated_wade(), world.gated_wade());
    let ((ada, room), bob, dee) =
        tokio::join!(public_room(&hub), lagging.user("bob"), home.user("dee"));
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    lagging.logs("the feed has ended").await;
    hub_gate.shut_out(lagging.name());
    home_gate.shut_out(lagging.name());
    lagging_gate.shut_out(hub.name());
    lagging_gate.hold("/v1/send/");
    let mut levels = ada.content(&room, "m.room.power_levels").await.ok();
    levels["kick"] = 40.into();
    ada.set_state(&room, "m.room.power_levels", levels).await;
    dee.join(&room, hub.name()).await;
    dee.state(&room).await;
    dee.leave(&room).await;
    has_membership(&ada, &room, &dee, "leave").await;
    ada.say(&room, "Dee has gone").await;

    home_gate.shut_out_nobody();
    home_gate.hold("/federation/");
    dee.join(&room, lagging.name()).await;
    let said = dee.say(&room, "I am back").await;
    [&hub_gate, &lagging_gate, &home_gate].into_iter().for_each(|gate| gate.release());

    ada.sees(&room, &said).await;
    bob.sees(&room, &ada.say(&room, "Welcome").await).await;
    converge(&dee, &ada, &room).await;
    assert!(is_joined(&dee).await);
}

#[tokio::test]
async fn a_leave_is_not_undone_by_another_users_join() {
    for speaks in [Speaks::Wade, Speaks::PlainMatrix] {
        let world = World::new();
        let ((hub, gate), (home, home_gate)) =
            tokio::join!(world.gated(speaks), world.gated_wade());
        let ((ada, room), dee, bob) =
            tokio::join!(public_room(&hub), home.user("dee"), home.user("bob"));
        dee.join(&room, hub.name()).await;
        converge(&dee, &ada, &room).await;
        gate.hold("/v1/send/");
        home_gate.hold("/federation/");
        dee.leave(&room).await;
        let token = dee.token_now().await;
        // The join is then deeper than the leave.
        for _ in 0..3 {
            ada.say(&room, "Hello?").await;
        }

        gate.hold("/state");
        bob.join(&room, hub.name()).await;
        assert!(!is_joined(&dee).await, "during partial state");
        gate.stop_holding("/state");
        bob.state(&room).await;
        let said = bob.say(&room, "Dee has gone").await;

        assert!(!is_joined(&dee).await, "under full state");
        assert_ne!(dee.event(&room, &said).await.status, 200);
        let sync = dee.get(&format!("/sync?since={token}")).await.ok();
        assert!(!sync["rooms"].to_string().contains(&room), "{sync}");
        [&gate, &home_gate].into_iter().for_each(|gate| gate.release());
        converge(&bob, &ada, &room).await;
    }
}

#[tokio::test]
async fn a_user_who_was_banned_during_partial_state_can_join_after_the_unban() {
    let world = World::new();
    let ((hub, gate), (home, home_gate)) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.gated_wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    gate.forbid(&["/state"]);
    bob.join(&room, hub.name()).await;
    ada.act(&room, "ban", &bob).await.ok();
    bob.sync_until("Bob is out", |sync| sync["rooms"]["join"].get(&room).is_none().then_some(()))
        .await;
    bob.try_join(&room, hub.name()).await.refused(403, "M_FORBIDDEN");
    home_gate.hold("/v1/send/");
    ada.act(&room, "unban", &bob).await.ok();

    bob.join(&room, hub.name()).await;

    gate.forbid(&[]);
    home_gate.release();
    ada.sees(&room, &bob.say(&room, "Thanks").await).await;
    converge(&bob, &ada, &room).await;
}

#[tokio::test]
async fn a_join_is_dated_after_its_users_last_one_though_our_clock_went_back() {
    let world = World::new();
    let (hub, (home, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let ((ada, room), dee, user) =
        tokio::join!(public_room(&hub), home.user("dee"), home.user("puppet"));
    // Or it could hear of the join before the kick, and take it for one that it has lost.
    gate.hold("/federation/");
    let with_a_fast_clock = Puppet::in_place_of(&world, &home);
    let mut template = with_a_fast_clock.make_join(&room, hub.name()).await.ok();
    let ahead = template["event"]["origin_server_ts"].as_u64().unwrap() + 4 * 3_600_000;
    template["event"]["origin_server_ts"] = ahead.into();
    with_a_fast_clock.ask(hub.name(), with_a_fast_clock.send_join(&room, &template)).await.ok();
    ada.act(&room, "kick", &user).await.ok();
    gate.release();
    dee.join(&room, hub.name()).await;
    converge(&dee, &ada, &room).await;
    dee.leave(&room).await;

    user.join(&room, hub.name()).await;

    let join = &ada.state(&room).await[&("m.room.member".to_owned(), user.id.clone())];
    assert_eq!(ada.event(&room, join).await.ok()["origin_server_ts"], ahead + 1);
}

#[tokio::test]
async fn a_resident_that_has_acknowledged_a_leave_and_lacks_it_is_given_it_before_a_return() {
    for (preset, status) in [("public_chat", 200), ("private_chat", 403)] {
        let world = World::new();
        let ((hub, gate), (home, _home_gate)) =
            tokio::join!(world.gated(Speaks::PlainMatrix), world.gated(Speaks::PlainMatrix));
        let (ada, dee) = tokio::join!(hub.user("ada"), home.user("dee"));
        let room = ada.create_room(json!({ "preset": preset, "invite": [dee.id] })).await;
        dee.join(&room, hub.name()).await;
        converge(&dee, &ada, &room).await;
        let transactions = || gate.requests().iter().filter(|it| it.contains("/v1/send/")).count();
        gate.invent("/v1/send/", json!({ "pdus": {} }));
        let before = transactions();
        dee.leave(&room).await;
        eventually("the leave is swallowed", async || (transactions() > before).then_some(()))
            .await;
        gate.invent_nothing();

        assert_eq!(dee.try_join(&room, hub.name()).await.status, status);

        assert_eq!(is_joined(&dee).await, status == 200);
        has_membership(&ada, &room, &dee, if status == 200 { "join" } else { "leave" }).await;
    }
}

#[tokio::test]
async fn a_return_is_put_off_while_its_resident_cannot_be_given_the_leave() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), dee) = tokio::join!(public_room(&hub), home.user("dee"));
    dee.join(&room, hub.name()).await;
    converge(&dee, &ada, &room).await;
    gate.hold("/v1/send/");
    dee.leave(&room).await;

    let answer = dee.try_join(&room, hub.name()).await;

    assert!(answer.headers.contains_key("retry-after"));
    answer.refused(503, "M_UNKNOWN");
    gate.release();
    dee.join(&room, hub.name()).await;
    ada.sees(&room, &dee.say(&room, "I am back").await).await;
}

#[tokio::test]
async fn a_return_goes_through_another_resident_if_the_first_cannot_be_given_the_leave() {
    let world = World::new();
    let ((hub, gate), other, home) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), world.wade());
    let ((ada, room), bob, dee) =
        tokio::join!(public_room(&hub), other.user("bob"), home.user("dee"));
    for user in [&bob, &dee] {
        user.join(&room, hub.name()).await;
        converge(user, &ada, &room).await;
    }
    gate.hold("/v1/send/");
    dee.leave(&room).await;

    dee.join(&room, hub.name()).await;

    assert_eq!(gate.requests().iter().filter(|it| it.contains("/send_join/")).count(), 2);
    bob.sees(&room, &dee.say(&room, "I am back").await).await;
}

#[tokio::test]
async fn a_change_of_state_is_put_off_if_our_clock_has_gone_back_by_days() {
    let world = World::new();
    let (hub, home) = tokio::join!(world.wade(), world.wade());
    let ((ada, room), dee, user) =
        tokio::join!(public_room(&hub), home.user("dee"), home.user("puppet"));
    let with_a_fast_clock = Puppet::in_place_of(&world, &home);
    let mut template = with_a_fast_clock.make_join(&room, hub.name()).await.ok();
    let ahead = template["event"]["origin_server_ts"].as_u64().unwrap() + 48 * 3_600_000;
    template["event"]["origin_server_ts"] = ahead.into();
    with_a_fast_clock.ask(hub.name(), with_a_fast_clock.send_join(&room, &template)).await.ok();
    dee.join(&room, hub.name()).await;
    converge(&dee, &ada, &room).await;

    user.post(&format!("/rooms/{room}/leave"), json!({})).await.refused(503, "M_UNKNOWN");

    home.logs("check the system's time").await;
}

/// A ban beats Dee's leave, and then falls with its sender. Partial state cannot sign the leave again.
#[tokio::test]
async fn a_user_whose_leave_had_lost_in_resolution_is_given_the_whole_state_on_joining_again() {
    let world = World::new();
    let ((hub, gate), home, rogue) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), Puppet::new(&world));
    let ((ada, room), bob, dee) =
        tokio::join!(public_room(&hub), home.user("bob"), home.user("dee"));
    promote(&ada, &room, rogue.user().as_str()).await;
    let mallory = Pen::of(&rogue, &hub, &ada, &room).await;
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    dee.join(&room, hub.name()).await;
    let fork = ada.say(&room, "Welcome").await;
    dee.sees(&room, &fork).await;
    let about_dee = mallory.clone().citing(&ada, &dee.id).await;
    gate.hold("/v1/send/");
    dee.leave(&room).await;
    let farewell = bob.say(&room, "Goodbye").await;
    let ban =
        about_dee.event("m.room.member", Some(&dee.id), json!({ "membership": "ban" }), &fork);
    let merge = mallory.merge("m.room.message", None, json!({}), &[ban.id().as_str(), &farewell]);
    push(&rogue, &home, &[pdu(&ban), pdu(&merge)]).await.ok();
    bob.sees(&room, merge.id().as_str()).await;
    bob.say(&room, "She had left anyway").await;
    ada.post(&format!("/rooms/{room}/kick"), json!({ "user_id": rogue.user() })).await.ok();
    bob.sees(&room, &ada.say(&room, "Mallory has gone").await).await;
    let before = dee.sync(None).await;
    assert!(before["rooms"]["join"].get(&room).is_none());

    gate.stop_holding("/v1/send/");
    eventually("Dee joins", async || {
        (dee.try_join(&room, hub.name()).await.status == 200).then_some(())
    })
    .await;

    let sync = dee.sync(before["next_batch"].as_str()).await;
    let state = sync["rooms"]["join"][&room]["state"]["events"].as_array().unwrap();
    assert!(state.iter().any(|event| event["type"] == "m.room.create"), "{sync}");
}

#[tokio::test]
async fn a_returning_users_message_follows_one_that_crossed_her_kick_though_the_levels_have_changed()
 {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), dee) = tokio::join!(public_room(&hub), home.user("dee"));
    dee.join(&room, hub.name()).await;
    converge(&dee, &ada, &room).await;
    gate.invent("/send/", json!({ "pdus": {} }));
    let first = dee.say(&room, "Wait").await;
    ada.act(&room, "kick", &dee).await.ok();
    eventually("Dee is out", async || (!is_joined(&dee).await).then_some(())).await;
    ada.say(&room, "She has gone").await;
    promote(&ada, &room, "@cleo:example.org").await;
    for _ in 0..3 {
        ada.say(&room, "Meanwhile").await;
    }
    gate.hold("/state");

    dee.join(&room, hub.name()).await;
    let second = dee.say(&room, "I am back").await;

    let request = get_event::Request::new(second.parse().unwrap());
    let answer = Puppet::in_place_of(&world, &hub).ask(home.name(), request).await.ok();
    assert!(texts(&answer["pdus"][0]["prev_events"], "").contains(&first), "{answer}");
}
