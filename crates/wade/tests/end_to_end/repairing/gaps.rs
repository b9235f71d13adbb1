//! Servers that an event's own server does not know of, or cannot reach.

use ruma::api::federation::event::get_event;
use serde_json::json;

use super::{Member, Scene};
use crate::{
    harness::{Puppet, Speaks, escape, eventually},
    joining::{Pen, converge, is_partial, pdu, push},
};

#[tokio::test]
async fn a_message_reaches_the_servers_that_the_resident_did_not_list_though_the_resync_hangs() {
    let scene = Scene::new().await;
    let Scene { world, room, hub, wade, plain } = &scene;
    // It compares heads with nobody, so it learns of no server by itself.
    let newcomer = Member::new(world, Speaks::PlainMatrix).await;
    hub.gate.falsify("/send_join/", |answer| answer["servers_in_room"] = json!([]));
    [hub, wade, plain].iter().for_each(|member| member.gate.hold("/state"));

    newcomer.user.join(room, hub.name()).await;
    scene.reaches_both(&newcomer.user.say(room, "Hello").await).await;
    assert!(is_partial(&newcomer.user, room).await);
}

#[tokio::test]
async fn the_end_of_a_resync_sends_a_message_to_those_that_a_stale_list_left_out() {
    let scene = Scene::new().await;
    let Scene { world, room, hub, wade, plain } = &scene;
    // It starts no repair round and answers nobody, so the message can leave it only by being sent.
    let newcomer = Member::new(world, Speaks::PlainMatrix).await;
    [hub, wade, plain].iter().for_each(|member| newcomer.gate.shut_out(member.name()));
    hub.gate.falsify("/send_join/", |answer| answer["servers_in_room"] = json!(["127.0.0.1:1"]));
    hub.gate.hold("/state");
    // The hub never has the message to pass on, and the other two cannot pass it to each other.
    hub.gate.hold("/send/");
    wade.cut_off_from(plain);

    newcomer.user.join(room, hub.name()).await;
    let hello = newcomer.user.say(room, "Hello").await;
    assert!(crate::joining::is_partial(&newcomer.user, room).await);
    hub.gate.stop_holding("/state");
    scene.reaches_both(&hello).await;
}

#[tokio::test]
async fn the_end_of_a_resync_sends_a_message_to_a_server_that_only_seemed_to_be_out() {
    let scene = Scene::new().await;
    let Scene { world, room, hub, wade, plain } = &scene;
    let bob = plain.server.user("bob").await;
    bob.join(room, hub.name()).await;
    scene.settle().await;
    // It starts no repair round, so the message can leave it only by being sent.
    let newcomer = Member::new(world, Speaks::PlainMatrix).await;
    [hub, wade, plain].iter().for_each(|member| member.gate.hold("/state"));
    newcomer.user.join(room, hub.name()).await;
    converge(&plain.user, &hub.user, room).await;
    hub.user.act(room, "kick", &bob).await.ok();
    converge(&plain.user, &hub.user, room).await;
    let leave = plain.user.state(room).await[&("m.room.member".into(), bob.id.to_string())].clone();
    newcomer.gets(room, &leave).await;
    hub.gets(room, &leave).await;
    [hub, wade].iter().for_each(|member| member.cut_off_from(plain));

    let hello = newcomer.user.say(room, "Hello").await;
    hub.gets(room, &hello).await;
    wade.gets(room, &hello).await;
    assert!(is_partial(&newcomer.user, room).await);
    assert_eq!(plain.user.event(room, &escape(&hello)).await.status, 404);
    hub.gate.stop_holding("/state");

    plain.gets(room, &hello).await;
}

/// Each resident tells only the servers that it knew, so neither joiner is pushed the other's join.
/// The hub gets `lead` events ahead of the other resident meanwhile.
async fn two_join_at_once(speaks: Speaks, lead: usize) {
    let Scene { world, room, hub, wade, plain } = &Scene::new().await;
    let (first, second) = tokio::join!(Member::new(world, speaks), Member::new(world, speaks));
    for near in [hub, plain, &first] {
        [wade, &second].iter().for_each(|far| near.cut_off_from(far));
    }
    second.user.join(room, wade.name()).await;
    let hi = second.user.say(room, "Hi").await;
    for _ in 0..lead {
        hub.user.say(room, "Meanwhile").await;
    }
    first.user.join(room, hub.name()).await;
    let said = [hi, first.user.say(room, "Hello").await];
    converge(&first.user, &hub.user, room).await;
    converge(&second.user, &wade.user, room).await;

    let all = [hub, wade, plain, &first, &second];
    all.iter().for_each(|member| member.gate.release());
    for member in all {
        for event in &said {
            member.gets(room, event).await;
        }
    }
    for member in all {
        converge(&member.user, &hub.user, room).await;
    }
}

#[tokio::test]
async fn two_that_join_at_once_through_different_residents_get_each_others_events() {
    two_join_at_once(Speaks::Wade, 0).await;
}

#[tokio::test]
async fn two_joiners_get_each_others_events_though_those_of_one_look_older_than_the_others_join() {
    two_join_at_once(Speaks::Wade, 10).await;
}

#[tokio::test]
async fn two_plain_servers_that_join_at_once_get_each_others_events() {
    two_join_at_once(Speaks::PlainMatrix, 0).await;
}

/// The second resident has heard of neither, so the second join does not descend from the message.
#[tokio::test]
async fn a_message_sent_during_partial_state_reaches_a_server_that_joins_just_afterwards() {
    let Scene { world, room, hub, wade, plain } = &Scene::new().await;
    let (first, second) =
        tokio::join!(Member::new(world, Speaks::Wade), Member::new(world, Speaks::Wade));
    for near in [hub, plain, &first] {
        [wade, &second].iter().for_each(|far| near.cut_off_from(far));
    }
    [hub, plain].iter().for_each(|member| member.gate.hold("/state"));
    first.user.join(room, hub.name()).await;
    let hello = first.user.say(room, "Hello").await;
    assert!(is_partial(&first.user, room).await);
    second.user.join(room, wade.name()).await;

    [hub, wade, plain, &first, &second].iter().for_each(|member| member.gate.release());

    second.gets(room, &hello).await;
    converge(&second.user, &first.user, room).await;
}

#[tokio::test]
async fn a_message_outlives_a_server_that_reached_one_peer_and_died_for_good() {
    let scene = Scene::new().await;
    let Scene { room, hub, wade, plain, .. } = &scene;
    let mut origin = scene.another().await;
    [wade, plain].iter().for_each(|member| origin.cut_off_from(member));

    let last_words = origin.user.say(room, "Last words").await;
    hub.gets(room, &last_words).await;
    origin.server.kill();
    scene.reaches_both(&last_words).await;
}

#[tokio::test]
async fn a_message_outlives_a_server_that_reached_only_a_plain_peer_and_died_for_good() {
    let scene = Scene::new().await;
    let Scene { room, hub, wade, plain, .. } = &scene;
    let mut origin = scene.another().await;
    [hub, wade].iter().for_each(|member| origin.cut_off_from(member));

    let last_words = origin.user.say(room, "Last words").await;
    plain.gets(room, &last_words).await;
    origin.server.kill();
    hub.gets(room, &last_words).await;
    wade.gets(room, &last_words).await;
}

/// The lagging server's change is older than the newcomer's join, and nothing ever cites it.
#[tokio::test]
async fn a_server_without_extensions_counts_a_change_beside_its_join_in_a_silent_room() {
    let Scene { world, room, hub, wade, plain } = &Scene::new().await;
    let (mut server, gate) = world.behind_a_gate(Speaks::Wade);
    server.set("federation.extensions", false);
    let newcomer = Member::of(server.started().await, gate).await;
    [hub, plain, &newcomer].iter().for_each(|far| wade.cut_off_from(far));
    let member = format!("m.room.member/{}", wade.user.id);
    let content = json!({ "membership": "join", "displayname": "Ada the Second" });
    let rename = wade.user.set_state(room, &member, content).await;
    for _ in 0..3 {
        hub.user.say(room, "Meanwhile").await;
    }
    newcomer.user.join(room, hub.name()).await;
    converge(&newcomer.user, &hub.user, room).await;

    [hub, wade, plain, &newcomer].iter().for_each(|member| member.gate.release());

    hub.gets(room, &rename).await;
    converge(&newcomer.user, &hub.user, room).await;
    assert!(newcomer.gate.requests().iter().all(|request| !request.contains("riverbend")));
}

/// The only other witness is cut off from the hub, so it answers and never names the change.
#[tokio::test]
async fn a_witness_can_raise_its_own_change_from_beside_our_join() {
    let Scene { world, room, hub, wade, plain } = &Scene::new().await;
    let newcomer = Member::new(world, Speaks::Wade).await;
    [wade, plain].iter().for_each(|far| hub.cut_off_from(far));
    hub.user.set_topic(room, "Soldering").await;
    for _ in 0..3 {
        wade.user.say(room, "Meanwhile").await;
    }

    newcomer.user.join(room, wade.name()).await;

    let has_topic = async || {
        let state = newcomer.user.state(room).await;
        state.keys().any(|(kind, _)| kind == "m.room.topic").then_some(())
    };
    eventually("the newcomer has the topic", has_topic).await;
}

#[tokio::test]
async fn messages_go_round_a_broken_link_in_order_and_in_both_directions() {
    let scene = Scene::new().await;
    let Scene { room, wade, plain, .. } = &scene;
    let origin = scene.another().await;
    [wade, plain].iter().for_each(|member| origin.cut_off_from(member));

    let (texts, mut last) = (["One", "Two", "Three"], String::new());
    for text in texts {
        last = origin.user.say(room, text).await;
    }
    let reply = plain.user.say(room, "Over here").await;
    scene.reaches_both(&last).await;
    origin.gets(room, &reply).await;
    for member in [wade, plain] {
        let history = member.user.history(room).await;
        assert_eq!(Vec::from_iter(history.iter().filter(|text| *text != "Over here")), texts);
    }
}

#[tokio::test]
async fn a_state_event_that_came_with_a_forged_signature_is_had_from_another_server() {
    let scene = Scene::new().await;
    let Scene { world, room, hub, wade, plain } = &scene;
    let forger = Puppet::new(world).await;
    let pen = Pen::of(&forger, &hub.server, &hub.user, room).await;
    let parent = hub.user.say(room, "Welcome").await;
    scene.reaches_both(&parent).await;

    let pen = pen.citing_join_rules(&hub.user).await;
    let content = json!({ "membership": "join", "displayname": "Mallory" });
    let rename = pen.event("m.room.member", Some(forger.user().as_str()), content, &parent);
    let mut forged = pdu(&rename);
    forged["signatures"][forger.name()]["ed25519:1"] = "A".repeat(86).into();
    for member in [wade, plain] {
        push(&forger, &member.server, &[forged.clone()]).await.ok();
    }
    push(&forger, &hub.server, &[pdu(&rename)]).await.ok();

    scene.reaches_both(rename.id().as_str()).await;
    scene.settle().await;
}

#[tokio::test]
async fn a_message_whose_parent_was_lost_with_its_server_reaches_everybody_all_the_same() {
    let scene = Scene::new().await;
    let Scene { world, room, hub, wade, plain } = &scene;
    let origin = Puppet::new(world).await;
    let pen = Pen::of(&origin, &hub.server, &hub.user, room).await;
    let welcome = hub.user.say(room, "Welcome").await;
    scene.reaches_both(&welcome).await;
    let lost = pen.message("Lost", &welcome);
    let survivor = pen.message("Saved", lost.id().as_str());

    push(&origin, &hub.server, &[pdu(&survivor)]).await.ok();

    for member in [wade, plain] {
        let ask = || origin.ask(member.name(), get_event::v1::Request::new(survivor.id().into()));
        eventually("it is held", async || (ask().await.status == 200).then_some(())).await;
    }
}
