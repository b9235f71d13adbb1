//! Events that do not descend from the join, and whose state it says nothing about.

use std::sync::{Arc, Mutex};

use ruma::api::federation::event::get_event;
use serde_json::{Value, json};

use super::{Pen, converge, pdu, promote, public_room, push};
use crate::harness::{Puppet, Server, Speaks, World, escape, eventually};

/// A moderator bans Mallory and then speaks, while the hub, which has heard neither, lets Bob in.
/// Returns what the hub answered when it was asked for states.
async fn a_ban_in_flight_beside_the_join(
    hub_speaks: Speaks,
    hubs_lie: fn(&mut Value),
) -> Vec<Value> {
    let world = World::new();
    let ((hub, gate), (other, others_gate), newcomer, rogue) = tokio::join!(
        world.gated(hub_speaks),
        world.gated(hub_speaks),
        world.wade(),
        Puppet::new(&world)
    );
    let ((ada, room), bob, cleo) =
        tokio::join!(public_room(&hub), newcomer.user("bob"), other.user("cleo"));
    cleo.join(&room, hub.name()).await;
    promote(&ada, &room, &cleo.id).await;
    let mallory = Pen::of(&rogue, &hub, &ada, &room).await;
    converge(&cleo, &ada, &room).await;
    let answers = Arc::new(Mutex::new(Vec::new()));
    for (gate, lie) in [(&gate, hubs_lie), (&others_gate, |_| {})] {
        for route in ["/state_ids/", ".states/"] {
            let record = answers.clone();
            gate.falsify(route, move |answer| {
                record.lock().unwrap().push(answer.clone());
                lie(answer);
            });
        }
    }

    // Each side goes on alone, and the hub's further, so that the ban lies below the first screen.
    // Repair is held too, or on a slow machine it would heal the fork before the join.
    for gate in [&gate, &others_gate] {
        gate.hold("/send/");
        gate.hold(".heads/");
    }
    cleo.post(&format!("/rooms/{room}/ban"), json!({ "user_id": rogue.user() })).await.ok();
    cleo.say(&room, "Good riddance").await;
    for _ in 0..30 {
        ada.say(&room, "Meanwhile").await;
    }
    gate.hold("/state");
    // The feed would bring the ban as news, whose state follows from its parent's.
    gate.forbid(&[".feed/"]);
    bob.join(&room, hub.name()).await;
    let hello = bob.say(&room, "Hello").await;
    gate.release();
    others_gate.release();
    ada.sees(&room, &hello).await;
    converge(&cleo, &ada, &room).await;
    let merge = ada.say(&room, "All together now").await;
    let spam = mallory.message("Spam", &merge);
    push(&rogue, &newcomer, &[pdu(&spam)]).await.ok();

    bob.sees(&room, &merge).await;
    converge(&bob, &ada, &room).await;
    let member = bob.content(&room, &format!("m.room.member/{}", mallory.sender)).await.ok();
    assert_eq!(member["membership"], "ban");
    bob.event(&room, &escape(spam.id().as_str())).await.refused(404, "M_NOT_FOUND");
    bob.event(&room, &escape(&hello)).await.ok();
    answers.lock().unwrap().clone()
}

#[tokio::test]
async fn a_ban_in_flight_beside_the_join_is_learned_from_plain_peers() {
    let answers = a_ban_in_flight_beside_the_join(Speaks::PlainMatrix, |_| {}).await;
    assert!(answers.iter().all(|answer| answer["pdu_ids"].is_array()));
}

#[tokio::test]
async fn a_ban_in_flight_beside_the_join_is_a_small_difference_between_wade_servers() {
    let answers = a_ban_in_flight_beside_the_join(Speaks::Wade, |_| {}).await;
    let mut states = answers.iter().filter_map(|answer| answer["states"].as_array()).flatten();
    let added = |state: &Value| state["difference"]["added"].as_array().map(Vec::len);
    assert!(states.any(|state| added(state) == Some(1)), "{answers:?}");
}

#[tokio::test]
async fn a_ban_in_flight_counts_though_the_resident_says_that_all_boundary_events_are_alike() {
    a_ban_in_flight_beside_the_join(Speaks::Wade, |answer| {
        for state in answer.get_mut("states").and_then(Value::as_array_mut).into_iter().flatten() {
            state["difference"] = json!({ "removed": [], "added": [] });
        }
    })
    .await;
}

/// The hub has not heard of Mallory's demotion when it lets Bob in, and she goes on using her power.
#[tokio::test]
async fn a_demotion_in_flight_beside_the_join_counts_among_plain_and_wade_peers() {
    for speaks in [Speaks::PlainMatrix, Speaks::Wade] {
        let world = World::new();
        let ((hub, gate), (other, others_gate), newcomer, rogue) = tokio::join!(
            world.gated(speaks),
            world.gated(speaks),
            world.wade(),
            Puppet::new(&world)
        );
        let ((ada, room), bob, cleo) =
            tokio::join!(public_room(&other), newcomer.user("bob"), hub.user("cleo"));
        cleo.join(&room, other.name()).await;
        promote(&ada, &room, rogue.user().as_str()).await;
        let mallory = Pen::of(&rogue, &other, &ada, &room).await;
        converge(&cleo, &ada, &room).await;

        for gate in [&gate, &others_gate] {
            ["/send/", ".heads/"].into_iter().for_each(|route| gate.hold(route));
        }
        let mut levels = ada.content(&room, "m.room.power_levels").await.ok();
        levels["users"] = json!({});
        ada.set_state(&room, "m.room.power_levels", levels).await;
        ada.say(&room, "No more of that").await;
        for _ in 0..12 {
            cleo.say(&room, "Meanwhile").await;
        }
        gate.hold("/state");
        bob.join(&room, hub.name()).await;
        let hello = bob.say(&room, "Hello").await;
        gate.release();
        others_gate.release();
        ada.sees(&room, &hello).await;
        let merge = ada.say(&room, "All together now").await;
        let spam = mallory.event("m.room.topic", Some(""), json!({ "topic": "Spam" }), &merge);
        push(&rogue, &newcomer, &[pdu(&spam)]).await.ok();

        bob.sees(&room, &merge).await;
        converge(&bob, &ada, &room).await;
        assert_eq!(bob.content(&room, "m.room.power_levels").await.ok()["users"], json!({}));
        bob.event(&room, &escape(spam.id().as_str())).await.refused(404, "M_NOT_FOUND");
    }
}

#[tokio::test]
async fn a_fork_from_long_before_the_join_counts_as_it_does_for_those_who_were_there() {
    for speaks in [Speaks::PlainMatrix, Speaks::Wade] {
        let world = World::new();
        let ((hub, _gate), newcomer, sleeper) =
            tokio::join!(world.gated(speaks), world.wade(), Puppet::new(&world));
        let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
        promote(&ada, &room, sleeper.user().as_str()).await;
        let pen = Pen::of(&sleeper, &hub, &ada, &room).await;
        let long_ago = ada.set_topic(&room, "Old").await;
        for number in 0..30 {
            ada.set_topic(&room, &format!("Topic {number}")).await;
        }
        hub.user("gus").await.join(&room, hub.name()).await;
        bob.join(&room, hub.name()).await;
        converge(&bob, &ada, &room).await;

        let avatar = pen.event("m.room.avatar", Some(""), json!({ "url": "mxc://a/b" }), &long_ago);
        for server in [&hub, &newcomer] {
            push(&sleeper, server, &[pdu(&avatar)]).await.ok();
        }
        bob.sees(&room, &ada.say(&room, "Good morning").await).await;

        converge(&bob, &ada, &room).await;
        bob.content(&room, "m.room.avatar").await.ok();
        assert_eq!(bob.content(&room, "m.room.topic").await.ok()["topic"], "Topic 29");
    }
}

/// Each parent's state has a change of name that the other lacks, and only the hub has the keys.
#[tokio::test]
async fn the_states_of_a_joins_parents_are_learned_though_they_differ_by_dead_servers_events() {
    let world = World::new();
    let (hub, mut one, mut other, newcomer, courier) =
        tokio::join!(world.wade(), world.wade(), world.wade(), world.wade(), Puppet::new(&world));
    let ((ada, room), bob, dan, deb) =
        tokio::join!(public_room(&hub), newcomer.user("bob"), one.user("dan"), other.user("deb"));
    for user in [&dan, &deb] {
        user.join(&room, hub.name()).await;
    }
    let pen = Pen::of(&courier, &hub, &ada, &room).await;
    let fork = ada.say(&room, "Go on").await;
    let identities = [one.identity(), other.identity()];
    [&mut one, &mut other].into_iter().for_each(Server::kill);
    let mut branches = Vec::new();
    for (identity, user) in identities.iter().zip([&dan, &deb]) {
        let own = Pen::forging(identity, &user.id, &ada, &room).await.citing_join_rules(&ada).await;
        let name = json!({ "membership": "join", "displayname": "Gone" });
        let change = own.at_depth(100).event("m.room.member", Some(&user.id), name, &fork);
        branches.extend([pdu(&change), pdu(&pen.message("Noted", change.id().as_str()))]);
    }
    push(&courier, &hub, &branches).await.ok();

    bob.join(&room, hub.name()).await;

    converge(&bob, &ada, &room).await;
    assert!(!newcomer.log().contains("nobody knows the state"), "a parent was given up");
}

/// Any member can bring this about among Synapses, by citing an old event that they have rejected.
#[tokio::test]
#[ignore = "waits out a minute of denials"]
async fn an_old_event_whose_state_no_peer_tells_does_not_stop_the_room_that_has_built_on_it() {
    let world = World::new();
    let ((hub, gate), newcomer, rogue) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let pen = Pen::of(&rogue, &hub, &ada, &room).await;
    let old = pen.at_depth(2).message("Long ago", &ada.say(&room, "Go on").await);
    ada.say(&room, "Time passes").await;
    // Or the newcomer would work the state out from the room's short history.
    gate.forbid(&["/backfill/"]);
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    gate.falsify(&format!("event_id=%24{}", &old.id().as_str()[1..]), |answer| {
        answer["pdu_ids"] = json!([format!("${}", "A".repeat(43))]);
        answer["pdus"] = json!([]);
    });

    push(&rogue, &hub, &[pdu(&old)]).await.ok();
    ada.say(&room, "Who said that?").await;

    bob.sees(&room, &ada.say(&room, "Never mind").await).await;
    newcomer.logs("nobody knows the state before it").await;
}

/// The hub can tell no state before an event that it lacks, and is given none whose state is unknown.
async fn a_late_message_reaches_only_a_newcomer_that_then_rejoins(speaks: Speaks) {
    let world = World::new();
    let ((hub, gate), (newcomer, newcomers_gate), sleeper) =
        tokio::join!(world.gated(speaks), world.gated_wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let pen = Pen::of(&sleeper, &hub, &ada, &room).await;
    let late = pen.at_depth(2).message("Last words", &ada.say(&room, "Go on").await);
    ada.say(&room, "Time passes").await;
    // Or the newcomer would work the state out from the room's short history.
    gate.forbid(&["/backfill/"]);
    // In a room of many servers, its turn to be asked would be long in coming.
    newcomers_gate.forbid(&[".heads/"]);
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;

    push(&sleeper, &newcomer, &[pdu(&late)]).await.ok();
    bob.leave(&room).await;
    bob.join(&room, hub.name()).await;

    let ask = || sleeper.ask(hub.name(), get_event::v1::Request::new(late.id().to_owned()));
    let held =
        eventually("the hub has it", async || Some(ask().await).filter(|it| it.status == 200));
    assert_eq!(held.await.ok()["pdus"][0]["content"]["body"], "Last words");
}

#[tokio::test]
async fn a_late_message_that_reached_only_a_newcomer_is_fetched_by_an_older_server() {
    a_late_message_reaches_only_a_newcomer_that_then_rejoins(Speaks::Wade).await;
}

#[tokio::test]
async fn a_late_message_that_reached_only_a_newcomer_is_pushed_to_an_older_plain_server() {
    a_late_message_reaches_only_a_newcomer_that_then_rejoins(Speaks::PlainMatrix).await;
}
