//! Synapse compares heads with nobody, so Wade does it for both.

use serde_json::json;

use super::Synapse;
use crate::{
    disks::keep_only_the_key,
    encryption::{key_of, upload_device_keys},
    harness::{Speaks, User, World, escape, eventually},
    joining::{converge, has_membership},
};

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn what_a_dead_server_told_only_wade_or_only_synapse_reaches_the_other() {
    let world = World::new();
    let plain = || world.gated(Speaks::PlainMatrix);
    let ((hub, hub_gate), (synapse, synapse_gate), (mut one, first_gate), (mut other, second_gate)) =
        tokio::join!(world.gated_wade(), Synapse::start(&world), plain(), plain());
    let (ada, sam) = (hub.user("ada").await, User::register(synapse.client(), "sam").await);
    let (bob, cleo) = (one.user("bob").await, other.user("cleo").await);
    // A member may ask for a join's template even where nobody else may join.
    let room = &ada.create_room(json!({ "preset": "private_chat" })).await;
    for guest in [&sam, &bob, &cleo] {
        ada.act(room, "invite", guest).await.ok();
        guest.join(room, hub.name()).await;
    }
    for guest in [&sam, &bob, &cleo] {
        converge(guest, &ada, room).await;
    }
    let gets = async |user: &User, event: &str| {
        let has = async || (user.event(room, &escape(event)).await.status == 200).then_some(());
        eventually(&format!("{} has {event}", user.id), has).await;
    };

    hub_gate.shut_out(other.name());
    second_gate.shut_out(hub.name());
    first_gate.shut_out(other.name());
    gets(&sam, &cleo.say(room, "To Synapse alone").await).await;
    other.kill();

    // Far more than the ten that Synapse would fetch if it were pushed only the last.
    synapse_gate.shut_out(one.name());
    let mut said = Vec::new();
    for n in 0..70 {
        said.push(bob.say(room, &n.to_string()).await);
    }
    gets(&ada, &said[69]).await;
    one.kill();

    // Synapse takes them one by one, so no wait is for more than one.
    for event in &said {
        gets(&sam, event).await;
    }
    let has_all = async || (ada.history(room).await.len() == 71).then_some(());
    eventually("the hub has what only Synapse was told", has_all).await;
    assert!(hub_gate.requests().iter().all(|request| !request.contains("/backfill/")));
}

/// Synapse joins through a server that has not heard of a ban, so it has a head that the ban's
/// server lacks and lacks one that it has. Nobody speaks again.
#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_merge_leaves_synapse_with_our_state_and_its_users_see_no_dummy_event() {
    let world = World::new();
    let ((hub, hub_gate), (other, other_gate), (synapse, synapse_gate)) =
        tokio::join!(world.gated_wade(), world.gated_wade(), Synapse::start(&world));
    let (ada, bob) = (hub.user("ada").await, other.user("bob").await);
    let (sam, tom) = (
        User::register(synapse.client(), "sam").await,
        User::register(synapse.client(), "tom").await,
    );
    let room = &ada.create_public_room().await;
    bob.join(room, hub.name()).await;
    converge(&bob, &ada, room).await;
    [&other_gate, &synapse_gate].iter().for_each(|gate| gate.shut_out(hub.name()));
    hub_gate.hold("/_matrix/federation/");
    ada.set_topic(room, "Soldering").await;
    ada.act(room, "ban", &tom).await.ok();
    for _ in 0..5 {
        bob.say(room, "Meanwhile").await;
    }
    for user in [&sam, &tom] {
        user.join(room, other.name()).await;
        converge(user, &bob, room).await;
    }

    [&hub_gate, &other_gate, &synapse_gate].iter().for_each(|gate| gate.release());

    has_membership(&sam, room, &tom, "ban").await;
    converge(&sam, &ada, room).await;
    let is_merged = async || {
        [&hub, &other].iter().any(|it| it.log().contains("merged a lasting fork")).then_some(())
    };
    eventually("the fork is merged", is_merged).await;
    sam.sees(room, &ada.say(room, "All here?").await).await;
    for user in [&ada, &bob, &sam] {
        let page = user.get(&format!("/rooms/{room}/messages?dir=b&limit=100")).await.ok();
        let seen = format!("{page}{}", user.sync(None).await);
        assert!(seen.contains("Meanwhile"), "{seen}");
        assert!(!seen.contains("dummy_event"), "{seen}");
    }
    converge(&sam, &ada, room).await;
}

/// Nobody pushes Synapse the ban, since the server that made it did not know of the join.
#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn synapse_is_shown_a_ban_that_crossed_the_join_of_its_only_user() {
    let world = World::new();
    let ((hub, hub_gate), (other, other_gate), (synapse, _gate)) =
        tokio::join!(world.gated_wade(), world.gated_wade(), Synapse::start(&world));
    let (ada, bob) = (hub.user("ada").await, other.user("bob").await);
    let sam = User::register(synapse.client(), "sam").await;
    let room = &ada.create_public_room().await;
    bob.join(room, hub.name()).await;
    converge(&bob, &ada, room).await;
    other_gate.shut_out(hub.name());
    hub_gate.hold("/_matrix/federation/");
    ada.act(room, "ban", &sam).await.ok();
    ada.say(room, "Not for Sam").await;
    for _ in 0..5 {
        bob.say(room, "Meanwhile").await;
    }
    sam.join(room, other.name()).await;
    converge(&sam, &bob, room).await;

    [&hub_gate, &other_gate].iter().for_each(|gate| gate.release());

    let is_out =
        async || (sam.get("/joined_rooms").await.ok()["joined_rooms"] == json!([])).then_some(());
    eventually("Synapse has put its user out", is_out).await;
    let page = sam.get(&format!("/rooms/{room}/messages?dir=b&limit=100")).await;
    assert!(!page.body.to_string().contains("Not for Sam"));
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn after_an_empty_disk_we_return_to_synapses_room_and_it_drops_the_lost_devices() {
    let world = World::new();
    let (mut home, (synapse, gate)) = tokio::join!(world.wade(), Synapse::start(&world));
    let (sam, bob) = (User::register(synapse.client(), "sam").await, home.user("bob").await);
    let room = &sam.create_public_room().await;
    upload_device_keys(&bob, "old").await;
    bob.join(room, &gate.address().to_string()).await;
    converge(&bob, &sam, room).await;
    assert_eq!(key_of(&sam, &bob).await.as_deref(), Some("old"));
    keep_only_the_key(home.set("federation.rejoin_after_s", 8)).await;
    let new_bob = home.user("bob").await;
    upload_device_keys(&new_bob, "new").await;

    sam.say(room, "Anyone there?").await;

    new_bob.sync_until("the room is back", |sync| sync["rooms"]["join"].get(room).cloned()).await;
    assert_eq!(new_bob.history(room).await, ["Anyone there?"]);
    let knows = async || (key_of(&sam, &new_bob).await.as_deref() == Some("new")).then_some(());
    eventually("Synapse has the new device", knows).await;
    assert_eq!(key_of(&sam, &bob).await, None);
}

/// Synapse acknowledges and drops the events of a room that it is still joining, and answers a
/// transaction ID that it has seen from memory.
#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_greeting_that_synapse_dropped_while_it_was_joining_is_pushed_again() {
    let world = World::new();
    let (hub, (synapse, gate)) = tokio::join!(world.wade(), Synapse::start(&world));
    let (ada, sam) = (hub.user("ada").await, User::register(synapse.client(), "sam").await);
    // Synapse then has the hub's key, and asks only for the plain server's while it joins.
    sam.join(&ada.create_public_room().await, hub.name()).await;
    let (other, other_gate) = world.gated(Speaks::PlainMatrix).await;
    let bob = other.user("bob").await;
    let room = &bob.create_public_room().await;
    ada.join(room, other.name()).await;
    converge(&ada, &bob, room).await;
    other_gate.hold("/_matrix/key/");
    let pushes = || gate.requests().iter().filter(|it| it.contains("/send/")).count();

    let greet = async {
        has_membership(&ada, room, &sam, "join").await;
        let before = pushes();
        let greeting = ada.say(room, "Welcome").await;
        eventually("it is pushed", async || (pushes() > before).then_some(())).await;
        // The next transaction begins only when that one has been answered.
        let messages = json!({ "messages": { &sam.id: { "*": {} } } });
        ada.put("/sendToDevice/test/1", messages).await.ok();
        eventually("it is answered", async || (pushes() > before + 1).then_some(())).await;
        other_gate.release();
        greeting
    };
    let (_, greeting) = tokio::join!(sam.join(room, hub.name()), greet);

    assert_eq!(sam.event(room, &escape(&greeting)).await.status, 404, "it was not dropped");
    sam.sees(room, &greeting).await;
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_key_request_that_synapse_fails_on_keeps_no_other_message_from_it() {
    let world = World::new();
    let (hub, (synapse, _gate)) = tokio::join!(world.wade(), Synapse::start(&world));
    let (ada, sam) = (hub.user("ada").await, User::register(synapse.client(), "sam").await);
    sam.join(&ada.create_public_room().await, hub.name()).await;
    let to_sam = |content| json!({ "messages": { &sam.id: { &sam.device_id: content } } });
    let request = json!({ "action": "request", "requesting_device_id": [] });
    ada.put("/sendToDevice/m.room_key_request/0", to_sam(request)).await.ok();
    for number in 1..=150 {
        let path = format!("/sendToDevice/test/{number}");
        ada.put(&path, to_sam(json!({ "number": number }))).await.ok();
    }

    let has_last = |sync: &serde_json::Value| {
        let events = sync["to_device"]["events"].as_array()?;
        events.iter().any(|event| event["content"]["number"] == 150).then_some(())
    };
    sam.sync_until("the last message comes", has_last).await;
}

/// After a restart Synapse sends only the last event, and it tells a server that is out nothing more.
#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_ban_or_a_kick_whose_parent_synapse_never_gives_us_counts() {
    for action in ["ban", "kick"] {
        let world = World::new();
        let ((mut home, _home_gate), (mut synapse, gate)) =
            tokio::join!(world.gated_wade(), Synapse::start_on_disk(&world));
        let (sam, bob) = (User::register(synapse.client(), "sam").await, home.user("bob").await);
        let room = &sam.create_public_room().await;
        bob.join(room, &gate.address().to_string()).await;
        bob.sees(room, &sam.say(room, "Welcome").await).await;
        converge(&bob, &sam, room).await;
        home.stop().await;
        sam.say(room, "Bob has to go").await;
        sam.act(room, action, &bob).await.ok();
        synapse.kill();
        synapse.restart().await;

        home.start().await;

        let is_out = async || {
            (bob.get("/joined_rooms").await.ok()["joined_rooms"] == json!([])).then_some(())
        };
        eventually("Bob is out", is_out).await;
    }
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_user_whom_synapse_has_banned_without_telling_us_leaves() {
    let world = World::new();
    let (mut home, home_gate) = world.behind_a_gate(Speaks::Wade);
    home.set("federation.rejoin_after_s", 1);
    let (home, (synapse, gate)) = tokio::join!(home.started(), Synapse::start(&world));
    let (sam, bob) = (User::register(synapse.client(), "sam").await, home.user("bob").await);
    let room = &sam.create_public_room().await;
    bob.join(room, &gate.address().to_string()).await;
    home.logs("the room's servers count our join").await;

    home_gate.hold("/send/");
    sam.act(room, "ban", &bob).await.ok();

    let is_out =
        async || (bob.get("/joined_rooms").await.ok()["joined_rooms"] == json!([])).then_some(());
    eventually("Bob is out", is_out).await;
}
