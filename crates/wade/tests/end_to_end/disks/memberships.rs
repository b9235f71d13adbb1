//! Joins, invites and knocks that the database has lost and the ledger has.

use std::path::PathBuf;

use serde_json::json;

use super::{copy_disk, ledger::empty_the_data_folder, put_data_back};
use crate::harness::{Port, metric};
use crate::{
    harness::{Gate, Server, Speaks, User, World, escape, eventually},
    joining::has_membership,
};

/// Unlike Synapse, the hub would push what it finds Bob's server to lack.
const PUSHES: &str = "/v1/send/";

/// Bob's disk goes back, and Ada's server is plain.
struct Scene {
    world: World,
    hub: Server,
    gate: Gate,
    home: Server,
    homes_gate: Gate,
    ada: User,
    bob: User,
}

impl Scene {
    async fn new() -> Self {
        let world = World::new();
        let (mut home, homes_gate) = world.behind_a_gate(Speaks::Wade);
        home.set("federation.rejoin_after_s", 4);
        let ((hub, gate), home) = tokio::join!(world.gated(Speaks::PlainMatrix), home.started());
        let (ada, bob) = tokio::join!(hub.user("ada"), home.user("bob"));
        Self { world, hub, gate, home, homes_gate, ada, bob }
    }

    async fn copy_disk(&mut self) -> PathBuf {
        copy_disk(&self.world, &mut self.home).await
    }
}

async fn private_room(founder: &User) -> String {
    founder.create_room(json!({ "preset": "private_chat" })).await
}

async fn invites(user: &User) -> Vec<String> {
    let sync = user.sync(None).await;
    sync["rooms"]["invite"].as_object().into_iter().flat_map(|it| it.keys().cloned()).collect()
}

async fn is_back(user: &User, room: &str) {
    let is_in =
        async || user.get("/joined_rooms").await.ok().to_string().contains(room).then_some(());
    eventually("the room is back", is_in).await;
}

#[tokio::test]
async fn a_user_who_once_declined_and_forgot_a_room_gets_their_later_join_back() {
    let mut scene = Scene::new().await;
    let Scene { ada, bob, .. } = &scene;
    let room = &private_room(ada).await;
    ada.act(room, "invite", bob).await.ok();
    bob.leave(room).await;
    bob.post(&format!("/rooms/{room}/forget"), json!({})).await.ok();
    has_membership(ada, room, bob, "leave").await;
    let copy = scene.copy_disk().await;
    let Scene { hub, home, ada, bob, .. } = &mut scene;
    ada.act(room, "invite", bob).await.ok();
    bob.join(room, hub.name()).await;

    put_data_back(&copy, home).await;

    is_back(bob, room).await;
    ada.sees(room, &bob.say(room, "Still here").await).await;
}

#[tokio::test]
async fn a_silent_room_that_was_joined_a_second_time_comes_back() {
    let mut scene = Scene::new().await;
    let Scene { hub, ada, bob, .. } = &scene;
    let room = &ada.create_public_room().await;
    bob.join(room, hub.name()).await;
    bob.state(room).await;
    bob.leave(room).await;
    has_membership(ada, room, bob, "leave").await;
    let copy = scene.copy_disk().await;
    let Scene { hub, home, homes_gate, ada, bob, .. } = &mut scene;
    bob.join(room, hub.name()).await;

    homes_gate.hold(PUSHES);
    put_data_back(&copy, home).await;

    is_back(bob, room).await;
    ada.sees(room, &bob.say(room, "Still here").await).await;
}

#[tokio::test]
async fn a_server_that_joined_after_the_copy_is_asked_for_as_long_as_it_takes() {
    let mut scene = Scene::new().await;
    let room = &scene.bob.create_public_room().await;
    let copy = scene.copy_disk().await;
    let Scene { gate, home, homes_gate, ada, bob, .. } = &mut scene;
    ada.join(room, home.name()).await;
    ada.state(room).await;
    ada.sees(room, &bob.say(room, "One").await).await;

    homes_gate.hold(PUSHES);
    gate.shut_out(home.name());
    home.set("federation.restored_wait_s", 0).set("rooms.partial_state_wait_s", 0);
    put_data_back(&copy, home).await;
    home.crash_and_restart().await;
    bob.try_say(room, "Too soon").await.refused(503, "ORG.RIVERBENDCOMMONS.CATCHING_UP");

    gate.release();
    let say = async || (bob.try_say(room, "Two").await.status == 200).then_some(());
    eventually("Bob may speak", say).await;
    assert_eq!(bob.history(room).await, ["One", "Two"]);
}

#[tokio::test]
async fn a_server_that_came_and_went_after_the_copy_holds_nothing_up() {
    let mut scene = Scene::new().await;
    let room = &scene.bob.create_public_room().await;
    let copy = scene.copy_disk().await;
    let Scene { home, homes_gate, ada, bob, .. } = &mut scene;
    ada.join(room, home.name()).await;
    ada.state(room).await;
    ada.leave(room).await;
    has_membership(bob, room, ada, "leave").await;

    homes_gate.hold(PUSHES);
    put_data_back(&copy, home.set("federation.restored_wait_s", 0)).await;

    bob.say(room, "Just me").await;
}

#[tokio::test]
async fn only_the_invites_that_stand_are_shown() {
    let mut scene = Scene::new().await;
    let Scene { ada, bob, .. } = &scene;
    let room = || private_room(ada);
    let (withdrawn, declined, used, standing) = tokio::join!(room(), room(), room(), room());
    for room in [&withdrawn, &declined, &used] {
        ada.act(room, "invite", bob).await.ok();
    }
    let token = bob.token_now().await;
    let copy = scene.copy_disk().await;
    let Scene { hub, home, ada, bob, .. } = &mut scene;
    ada.act(&withdrawn, "kick", bob).await.ok();
    bob.leave(&declined).await;
    bob.join(&used, hub.name()).await;
    bob.leave(&used).await;
    has_membership(ada, &used, bob, "leave").await;
    ada.act(&standing, "invite", bob).await.ok();
    eventually("Bob has heard", async || (invites(bob).await == [&*standing]).then_some(())).await;

    put_data_back(&copy, home).await;

    assert_eq!(invites(bob).await, [&*standing]);
    let news = bob.sync(Some(&token)).await;
    for room in [&withdrawn, &declined, &used] {
        assert!(news["rooms"]["leave"].get(room).is_some(), "{room} is not left in {news}");
    }
    bob.post(&format!("/rooms/{standing}/join"), json!({})).await.ok();
}

#[tokio::test]
async fn a_knock_from_after_the_copy_can_be_taken_back() {
    let mut scene = Scene::new().await;
    let copy = scene.copy_disk().await;
    let Scene { hub, home, ada, bob, .. } = &mut scene;
    let room = &private_room(ada).await;
    ada.set_state(room, "m.room.join_rules", json!({ "join_rule": "knock" })).await;
    bob.post(&format!("/knock/{}?via={}", escape(room), hub.name()), json!({})).await.ok();

    put_data_back(&copy, home).await;

    bob.leave(room).await;
    has_membership(ada, room, bob, "leave").await;
}

#[tokio::test]
async fn an_invite_to_another_server_waits_for_the_room_to_catch_up() {
    let mut scene = Scene::new().await;
    let room = &private_room(&scene.bob).await;
    let copy = scene.copy_disk().await;
    let Scene { home, ada, bob, .. } = &mut scene;
    private_room(bob).await;

    put_data_back(&copy, home.set("federation.restored_wait_s", 3)).await;

    bob.act(room, "invite", ada).await.ok();
    assert_eq!(invites(ada).await, [&**room]);
}

#[tokio::test]
async fn a_member_of_a_blocked_room_gets_it_back() {
    let mut scene = Scene::new().await;
    let copy = scene.copy_disk().await;
    let Scene { hub, home, ada, bob, .. } = &mut scene;
    let room = &ada.create_public_room().await;
    bob.join(room, hub.name()).await;
    assert!(home.command("rooms").args(["block", room]).output().unwrap().status.success());

    put_data_back(&copy, home).await;

    is_back(bob, room).await;
    ada.sees(room, &bob.say(room, "Still here").await).await;
}

#[tokio::test]
async fn a_lost_join_is_answered_with_503_until_a_peer_has_said_whether_it_counts() {
    let mut scene = Scene::new().await;
    let copy = scene.copy_disk().await;
    let Scene { hub, gate, home, ada, bob, .. } = &mut scene;
    let [kept, closed] = &[ada.create_public_room().await, ada.create_public_room().await];
    bob.join(kept, hub.name()).await;
    bob.join(closed, hub.name()).await;
    home.kill();
    ada.act(closed, "ban", bob).await.ok();

    gate.hold("/make_join/");
    let port = Port::reserve();
    put_data_back(&copy, home.set("metrics.listen", port.address())).await;
    assert!(metric(&port, "wade_rooms_catching_up").await >= 1.0);
    assert!(home.log().lines().any(|it| it.contains("lost with the disk") && it.contains(kept)));
    let leave = bob.post(&format!("/rooms/{kept}/leave"), json!({})).await;
    let state = bob.get(&format!("/rooms/{kept}/state")).await;
    let (typing, event) = (bob.types(kept, 1000).await, bob.event(kept, "$any").await);
    let report = bob.post(&format!("/rooms/{kept}/report/$any"), json!({})).await;
    let receipt = bob.reads(kept, "m.read", "$any", json!({})).await;
    for answer in
        [leave, state, typing, event, report, receipt, bob.try_say(kept, "Too soon").await]
    {
        answer.refused(503, "ORG.RIVERBENDCOMMONS.CATCHING_UP");
    }

    gate.release();
    is_back(bob, kept).await;
    let is_refused = async || (bob.try_say(closed, "Banned").await.status == 403).then_some(());
    eventually("Bob is told that he is out", is_refused).await;
}

#[tokio::test]
async fn an_invite_outlasts_an_empty_data_folder() {
    let world = World::on_sqlite();
    let (hub, mut home) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(hub.user("ada"), home.user("bob"));
    let room = private_room(&ada).await;
    ada.act(&room, "invite", &bob).await.ok();

    empty_the_data_folder(&mut home).await;

    assert_eq!(invites(&home.returning_user("bob").await).await, [room]);
}

#[tokio::test]
async fn a_user_whose_leave_was_lost_reads_up_to_it_and_can_join_again_through_a_wade_peer() {
    let world = World::new();
    let (hub, mut home) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(hub.user("ada"), home.user("bob"));
    let room = &ada.create_public_room().await;
    bob.join(room, hub.name()).await;
    bob.state(room).await;
    let (token, copy) = (bob.token_now().await, copy_disk(&world, &mut home).await);
    let last = bob.say(room, "Goodbye").await;
    bob.leave(room).await;
    has_membership(&ada, room, &bob, "leave").await;

    put_data_back(&copy, &mut home).await;

    assert!(bob.sync(Some(&token)).await["rooms"]["leave"][room].is_object());
    let reads = async || (bob.event(room, &last).await.status == 200).then_some(());
    eventually("Bob reads his last message", reads).await;
    bob.join(room, hub.name()).await;
    ada.sees(room, &bob.say(room, "Back").await).await;
}

#[tokio::test]
async fn an_invite_that_was_declined_while_we_were_in_the_room_stays_so() {
    let mut scene = Scene::new().await;
    let kim = scene.home.user("kim").await;
    let copy = scene.copy_disk().await;
    let Scene { hub, home, ada, bob, .. } = &mut scene;
    let room = &ada.create_public_room().await;
    ada.act(room, "invite", &kim).await.ok();
    bob.join(room, hub.name()).await;
    bob.state(room).await;
    kim.leave(room).await;
    bob.leave(room).await;
    has_membership(ada, room, bob, "leave").await;

    put_data_back(&copy, home).await;

    assert_eq!(invites(&kim).await, [""; 0]);
}
