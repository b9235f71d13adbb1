//! A server that knows that its disk is old signs nothing until it has caught up.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use super::{copy_disk, go_back_to, keep_only_the_key};
use crate::{
    harness::{Gate, Server, Speaks, User, World, eventually},
    joining::has_membership,
};

const BEHIND: &str = "ORG.RIVERBENDCOMMONS.CATCHING_UP";

/// Bob, whose server refuses at once what it would otherwise wait for, is in a room of Ada's.
struct Scene {
    world: World,
    hub: Server,
    gate: Gate,
    home: Server,
    room: String,
    ada: User,
    bob: User,
}

impl Scene {
    async fn new(hub_speaks: Speaks) -> Self {
        let world = World::on_sqlite();
        let ((hub, gate), mut home) = tokio::join!(world.gated(hub_speaks), world.wade());
        let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
        let room = ada.create_public_room().await;
        bob.join(&room, hub.name()).await;
        bob.state(&room).await;
        home.set("rooms.partial_state_wait_s", 0);
        Self { world, hub, gate, home, room, ada, bob }
    }

    /// Returns the IDs of the two messages.
    async fn say_one_and_two(&self) -> [String; 2] {
        let said = [self.bob.say(&self.room, "One").await, self.bob.say(&self.room, "Two").await];
        self.ada.sees(&self.room, &said[1]).await;
        said
    }

    /// Restores a backup that lacks Bob's messages, while the hub is out of reach.
    async fn restore(&mut self) {
        let folder = self.world.folder("backup");
        assert!(self.home.command("backup").arg(&folder).output().unwrap().status.success());
        self.say_one_and_two().await;
        self.home.kill();
        self.gate.shut_out(self.home.name());
        fs::remove_dir_all(self.home.data_dir()).unwrap();
        assert!(self.home.command("restore").arg(&folder).output().unwrap().status.success());
        self.home.start().await;
    }

    async fn is_refused(&self) {
        let answer = self.bob.try_say(&self.room, "Too soon").await;
        assert!(answer.headers.contains_key("retry-after"), "{answer:?}");
        answer.refused(503, BEHIND);
    }

    async fn goes_on_in_order(&self) {
        self.gate.release();
        let say =
            async || (self.bob.try_say(&self.room, "Three").await.status == 200).then_some(());
        eventually("Bob may speak", say).await;
        assert_eq!(self.bob.history(&self.room).await, ["One", "Two", "Three"]);
    }
}

#[tokio::test]
async fn after_a_restore_nothing_is_signed_until_a_peer_answers_however_often_we_restart() {
    let mut scene = Scene::new(Speaks::Wade).await;
    scene.restore().await;

    scene.is_refused().await;
    scene.home.crash_and_restart().await;
    scene.is_refused().await;

    scene.goes_on_in_order().await;
}

#[tokio::test]
async fn once_a_peer_shows_an_event_that_we_lost_nothing_is_signed_until_the_rest_is_here() {
    let mut scene = Scene::new(Speaks::PlainMatrix).await;
    let copy = copy_disk(&scene.world, &mut scene.home).await;
    let [one, _] = scene.say_one_and_two().await;
    scene.gate.hold("/get_missing_events/");
    scene.gate.hold(&one[1..]);
    go_back_to(&copy, scene.home.set("federation.catch_up_wait_ms", 5000)).await;

    scene.is_refused().await;

    scene.goes_on_in_order().await;
}

#[tokio::test]
async fn the_operator_can_let_a_restored_server_sign_though_no_peer_answers() {
    let mut scene = Scene::new(Speaks::Wade).await;
    scene.restore().await;
    scene.is_refused().await;

    scene.home.kill();
    assert!(scene.home.command("sign-anyway").arg(&scene.room).output().unwrap().status.success());
    scene.home.start().await;

    scene.bob.say(&scene.room, "Anyone there?").await;
}

#[tokio::test]
async fn a_restored_room_without_other_servers_waits_only_a_while_and_only_if_it_may_federate() {
    let mut scene = Scene::new(Speaks::Wade).await;
    let own = scene.bob.create_public_room().await;
    let closed = serde_json::json!({ "creation_content": { "m.federate": false } });
    let closed = scene.bob.create_room(closed).await;
    scene.restore().await;

    scene.bob.say(&closed, "Just me").await;
    scene.bob.try_say(&own, "Just me?").await.refused(503, BEHIND);

    scene.home.set("federation.restored_wait_s", 1).crash_and_restart().await;
    let say = async || (scene.bob.try_say(&own, "Just me").await.status == 200).then_some(());
    eventually("Bob may speak", say).await;
}

#[tokio::test]
async fn a_restored_room_whose_only_peer_has_lost_it_waits_like_one_without_other_servers() {
    for hub_speaks in [Speaks::Wade, Speaks::PlainMatrix] {
        let mut scene = Scene::new(hub_speaks).await;
        scene.restore().await;
        keep_only_the_key(&mut scene.hub).await;
        scene.gate.release();
        scene.is_refused().await;

        scene.home.set("federation.restored_wait_s", 1).crash_and_restart().await;

        let say = async || (scene.bob.try_say(&scene.room, "Hi").await.status == 200).then_some(());
        eventually("Bob may speak", say).await;
    }
}

#[tokio::test]
async fn a_restored_room_waits_for_a_synapse_that_denies_the_room_while_its_state_is_partial() {
    const PARTIAL: &str = r#"{"errcode":"ORG.MATRIX.MSC3895_UNABLE_DUE_TO_PARTIAL_STATE"}"#;
    let mut scene = Scene::new(Speaks::PlainMatrix).await;
    scene.restore().await;
    scene.home.kill();
    let asked = Arc::new(AtomicUsize::new(0));
    let counter = asked.clone();
    scene.gate.release();
    scene.gate.answer_some(move |request| {
        if request.contains("/make_join/") {
            counter.fetch_add(1, Ordering::Relaxed);
            return Some((404, r#"{"errcode":"M_NOT_FOUND"}"#));
        }
        request.contains("/federation/").then_some((403, PARTIAL))
    });

    scene.home.set("federation.restored_wait_s", 0).start().await;

    let is_asked_again = async || {
        scene.is_refused().await;
        (asked.load(Ordering::Relaxed) >= 6).then_some(())
    };
    eventually("the hub is asked again and again", is_asked_again).await;
    scene.gate.answer_some(|_| None);
    scene.goes_on_in_order().await;
}

#[tokio::test]
async fn a_restored_room_that_looks_local_waits_for_a_server_that_joined_after_the_backup() {
    let mut scene = Scene::new(Speaks::Wade).await;
    scene.room = scene.bob.create_public_room().await;
    let copy = copy_disk(&scene.world, &mut scene.home).await;
    scene.ada.join(&scene.room, scene.home.name()).await;
    scene.ada.state(&scene.room).await;
    scene.say_one_and_two().await;
    scene.hub.kill();
    go_back_to(&copy, &mut scene.home).await;
    scene.home.kill();
    assert!(scene.home.command("restored").output().unwrap().status.success());
    scene.home.start().await;

    scene.is_refused().await;

    scene.hub.start().await;
    scene.goes_on_in_order().await;
}

#[tokio::test]
async fn a_restored_server_does_not_tell_a_user_who_has_since_left_that_they_are_joined() {
    let mut scene = Scene::new(Speaks::Wade).await;
    let copy = copy_disk(&scene.world, &mut scene.home).await;
    scene.bob.leave(&scene.room).await;
    has_membership(&scene.ada, &scene.room, &scene.bob, "leave").await;
    scene.gate.shut_out(scene.home.name());
    go_back_to(&copy, &mut scene.home).await;
    scene.home.kill();
    assert!(scene.home.command("restored").output().unwrap().status.success());
    scene.home.start().await;

    scene.bob.try_join(&scene.room, scene.hub.name()).await.refused(503, BEHIND);
}

/// By its old state the room has no other server, so there is nobody to ask for heads.
#[tokio::test]
async fn nothing_is_signed_while_a_lost_event_that_has_come_back_waits_for_its_parents() {
    let mut scene = Scene::new(Speaks::PlainMatrix).await;
    scene.room = scene.bob.create_public_room().await;
    let copy = copy_disk(&scene.world, &mut scene.home).await;
    scene.ada.join(&scene.room, scene.home.name()).await;
    scene.ada.state(&scene.room).await;
    let [one, _] = scene.say_one_and_two().await;
    scene.gate.hold("/get_missing_events/");
    scene.gate.hold(&one[1..]);
    go_back_to(&copy, &mut scene.home).await;
    scene.ada.send(&scene.room, "org.example.nudge", serde_json::json!({})).await;
    scene.home.logs("we have lost events").await;
    tokio::time::sleep(Duration::from_secs(1)).await;

    scene.is_refused().await;

    scene.goes_on_in_order().await;
}

/// What the hub has makes us ask again, twice over: Bob's lost messages, and a server that has joined since.
#[tokio::test]
async fn a_silent_peer_is_given_its_ten_seconds_only_once() {
    let mut scene = Scene::new(Speaks::Wade).await;
    let ((silent, silents_gate), later) =
        tokio::join!(scene.world.gated_wade(), scene.world.wade());
    let (cleo, dan) = tokio::join!(silent.user("cleo"), later.user("dan"));
    cleo.join(&scene.room, scene.hub.name()).await;
    has_membership(&scene.bob, &scene.room, &cleo, "join").await;
    let copy = copy_disk(&scene.world, &mut scene.home).await;
    scene.say_one_and_two().await;
    scene.home.kill();
    dan.join(&scene.room, scene.hub.name()).await;
    silents_gate.hold("/");
    scene.gate.shut_out(scene.home.name());
    go_back_to(&copy, &mut scene.home).await;
    scene.home.kill();
    assert!(scene.home.command("restored").output().unwrap().status.success());
    scene.gate.release();

    let before_start = Instant::now();
    scene.home.start().await;
    let after_start = Instant::now();
    scene.goes_on_in_order().await;

    assert!(before_start.elapsed() >= Duration::from_secs(10));
    assert!(after_start.elapsed() < Duration::from_secs(19), "{:?}", after_start.elapsed());
}

/// Only the hub has Bob's lost messages. The other peer answers at once that we lack nothing.
#[tokio::test]
async fn a_restored_server_asks_again_if_a_peers_connection_breaks() {
    let mut scene = Scene::new(Speaks::Wade).await;
    let (mut other, others_gate) = scene.world.gated_wade().await;
    let cleo = other.user("cleo").await;
    cleo.join(&scene.room, scene.hub.name()).await;
    cleo.state(&scene.room).await;
    has_membership(&scene.bob, &scene.room, &cleo, "join").await;
    other.kill();
    scene.restore().await;
    scene.home.kill();
    scene.gate.shut_out(other.name());
    others_gate.shut_out(scene.hub.name());
    other.start().await;

    scene.home.start().await;

    scene.is_refused().await;
    scene.goes_on_in_order().await;
}

#[tokio::test]
async fn once_one_room_proves_that_the_disk_is_old_no_shared_room_signs_before_it_has_caught_up() {
    let mut scene = Scene::new(Speaks::Wade).await;
    let other = scene.world.wade().await;
    let cleo = other.user("cleo").await;
    let (cleos, own) = (cleo.create_public_room().await, scene.bob.create_public_room().await);
    scene.bob.join(&cleos, other.name()).await;
    scene.bob.state(&cleos).await;
    let copy = copy_disk(&scene.world, &mut scene.home).await;
    scene.say_one_and_two().await;
    let lost = scene.bob.say(&cleos, "Lost").await;
    cleo.sees(&cleos, &lost).await;
    scene.hub.kill();
    go_back_to(&copy, &mut scene.home).await;
    scene.bob.sees(&cleos, &lost).await;

    scene.is_refused().await;
    scene.bob.say(&own, "Just me").await;

    scene.hub.start().await;
    scene.goes_on_in_order().await;
}

#[tokio::test]
async fn a_room_that_its_last_user_left_after_the_backup_stays_left() {
    let Scene { world, mut home, room, ada, bob, hub: _hub, gate: _gate } =
        Scene::new(Speaks::PlainMatrix).await;
    let backup = super::backups::back_up(&world, &home);
    bob.leave(&room).await;
    let member = format!("m.room.member/{}", bob.id);
    let has_left =
        async || (ada.content(&room, &member).await.ok()["membership"] == "leave").then_some(());
    eventually("the hub has the leave", has_left).await;

    super::backups::restore(&mut home, &backup);
    home.start().await;
    let is_out =
        async || (!bob.get("/joined_rooms").await.ok().to_string().contains(&room)).then_some(());
    eventually("the leave has come back", is_out).await;
}
