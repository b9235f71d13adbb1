//! Synapse takes events from a delegate, and turns to the delegate for what it lacks.

use ruma::api::federation::event::get_event;

use super::Synapse;
use crate::{
    delegates::{delegation, wade_in_large_rooms},
    harness::{Gate, Puppet, Speaks, User, World, escape, eventually},
    joining::{converge, has_membership},
    repairing::Member,
};

struct Scene {
    world: World,
    room: String,
    hub: Member,
    sam: User,
    gate: Gate,
    _synapse: Synapse,
}

impl Scene {
    async fn new() -> Self {
        let world = World::new();
        let (hub, (synapse, gate)) =
            tokio::join!(wade_in_large_rooms(&world), Synapse::start(&world));
        let sam = User::register(synapse.client(), "sam").await;
        let room = hub.user.create_public_room().await;
        sam.join(&room, hub.name()).await;
        converge(&sam, &hub.user, &room).await;
        // Otherwise repair would push whatever is missing, in the end.
        gate.hold("/make_join/");
        Self { world, room, hub, sam, gate, _synapse: synapse }
    }

    async fn synapse_gets(&self, event: &str) {
        let has =
            async || (self.sam.event(&self.room, &escape(event)).await.status == 200).then_some(());
        eventually(&format!("Synapse has {event}"), has).await;
    }

    fn requests(&self, pattern: &str) -> usize {
        self.gate.requests().iter().filter(|request| request.contains(pattern)).count()
    }
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_newcomers_message_is_carried_to_synapse_once_and_the_report_is_borne_out() {
    let scene = Scene::new().await;
    let (Scene { room, hub, sam, gate, .. }, newcomer) =
        (&scene, wade_in_large_rooms(&scene.world).await);
    hub.gate.hold("/state");
    gate.hold("/state");
    newcomer.user.join(room, hub.name()).await;
    has_membership(sam, room, &newcomer.user, "join").await;

    let before = scene.requests("PUT /_matrix/federation/v1/send/");
    let event = newcomer.user.say(room, "Hello").await;
    scene.synapse_gets(&event).await;
    hub.gate.is_asked("riverbendcommons.carry").await;
    newcomer.server.logs("finding=HasAll").await;
    assert_eq!(scene.requests("PUT /_matrix/federation/v1/send/"), before + 1);
    assert_eq!(sam.history(room).await, ["Hello"]);
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn synapse_fills_a_gap_from_the_delegate() {
    let scene = Scene::new().await;
    let Scene { world, room, hub, sam, gate, .. } = &scene;
    let ((server, its_gate), asker) =
        tokio::join!(world.gated(Speaks::PlainMatrix), Puppet::new(world));
    let speaker = Member::of(server, its_gate).await;
    asker.join(room, hub.name()).await;
    speaker.user.join(room, hub.name()).await;
    has_membership(sam, room, &speaker.user, "join").await;
    gate.shut_out(speaker.name());

    let mut last = String::new();
    for text in ["One", "Two", "Three"] {
        last = speaker.user.say(room, text).await;
    }
    hub.gets(room, &last).await;
    let held = asker.ask(hub.name(), get_event::v1::Request::new(last.parse().unwrap())).await.ok();
    let synapse = gate.address().to_string();
    delegation(&asker, hub, &held["pdus"][0], &[&synapse]).await.ok();

    scene.synapse_gets(&last).await;
    hub.gate.is_asked("/get_missing_events/").await;
    assert_eq!(sam.history(room).await, ["One", "Two", "Three"]);
}
