//! What a newcomer keeps from a peer while its state is in doubt goes there afterwards. The peers are
//! puppets, which never ask for anything, and nobody compares heads.

use serde_json::{Value, json};

use super::{Pen, converge, pdu, promote, public_room, push};
use crate::harness::{Gate, Puppet, Server, Speaks, User, World, eventually};

struct Scene {
    world: World,
    hub: Server,
    gate: Gate,
    newcomer: Server,
    room: String,
    ada: User,
    bob: User,
}

async fn without_repair(world: &World) -> (Server, Gate) {
    let (mut server, gate) = world.behind_a_gate(Speaks::Wade);
    server.set("federation.repair", false);
    (server.started().await, gate)
}

fn saying(text: &str) -> impl Fn(&Value) -> bool {
    move |event| event["content"]["body"] == text
}

impl Scene {
    async fn new() -> Self {
        let world = World::new();
        let (mut newcomer, (hub, gate)) = (Server::new(&world), without_repair(&world).await);
        newcomer.set("federation.repair", false).start().await;
        let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
        Self { world, hub, gate, newcomer, room, ada, bob }
    }

    /// A Wade server with a moderator.
    async fn witness(&self) -> (Server, Gate) {
        let (witness, gate) = without_repair(&self.world).await;
        let cleo = witness.user("cleo").await;
        cleo.join(&self.room, self.hub.name()).await;
        promote(&self.ada, &self.room, &cleo.id).await;
        converge(&cleo, &self.ada, &self.room).await;
        (witness, gate)
    }

    async fn join_partially(&self) {
        self.gate.hold("/state");
        self.bob.join(&self.room, self.hub.name()).await;
    }

    /// Returns once the newcomer has shown all that the hub has, and the ID of the last of it.
    async fn catch_up(&self) -> String {
        let mark = self.ada.say(&self.room, "Mark").await;
        self.bob.sees(&self.room, &mark).await;
        mark
    }
}

#[tokio::test]
async fn a_message_reaches_a_server_that_seemed_out_and_whose_user_has_come_back_since() {
    for is_restarted in [false, true] {
        let mut scene = Scene::new().await;
        let Scene { world, hub, room, ada, bob, .. } = &scene;
        let peer = Puppet::new(world).await;
        let pen = Pen::of(&peer, hub, ada, room).await;
        // Its other user keeps it in the room throughout, and partial state omits them.
        let (other, join) = (format!("@other:{}", peer.name()), json!({ "membership": "join" }));
        let others = Pen::forging(&peer.identity, &other, ada, room).await;
        let parent = ada.say(room, "Come in").await;
        let others = others.citing_join_rules(ada).await.at_depth(30);
        push(&peer, hub, &[pdu(&others.event("m.room.member", Some(&other), join, &parent))])
            .await
            .ok();
        ada.say(room, "Welcome").await;
        scene.join_partially().await;
        let (user, leave) = (peer.user().to_string(), json!({ "membership": "leave" }));
        let leave = pen.event("m.room.member", Some(&user), leave, &scene.catch_up().await);
        for server in [hub, &scene.newcomer] {
            push(&peer, server, &[pdu(&leave)]).await.ok();
        }
        scene.catch_up().await;

        bob.say(room, "Hello").await;
        peer.join(room, hub.name()).await;
        scene.catch_up().await;
        bob.say(room, "There you are").await;
        peer.hears(saying("There you are")).await;
        if is_restarted {
            scene.newcomer.crash_and_restart().await;
        }
        scene.gate.release();

        peer.hears(saying("Hello")).await;
    }
}

#[tokio::test]
async fn a_message_that_waits_for_a_witness_is_sent_once_that_has_answered() {
    let scene = Scene::new().await;
    let Scene { world, hub, room, ada, bob, .. } = &scene;
    let ((_witness, witnesses_gate), peer) = tokio::join!(scene.witness(), Puppet::new(world));
    let busy = r#"{"errcode":"M_UNKNOWN","error":"Busy"}"#;
    witnesses_gate.answer_some(move |request| request.contains("state").then_some((503, busy)));
    scene.join_partially().await;
    // History is shared, so the peer is owed this too. It is down until the state is full.
    ada.sees(room, &bob.say(room, "Hello").await).await;
    peer.go_down();
    peer.join(room, hub.name()).await;
    scene.catch_up().await;
    scene.gate.release();
    converge(bob, ada, room).await;
    peer.come_back();
    bob.say(room, "Anybody there?").await;
    peer.hears(saying("Anybody there?")).await;

    witnesses_gate.release();

    peer.hears(saying("Hello")).await;
}

#[tokio::test]
async fn a_server_that_a_witness_does_not_list_is_sent_our_messages_only_if_full_state_has_it() {
    let scene = Scene::new().await;
    let Scene { world, hub, room, ada, bob, .. } = &scene;
    let (member, banned, other) =
        tokio::join!(Puppet::new(world), Puppet::new(world), Puppet::new(world));
    for puppet in [&member, &banned, &other] {
        puppet.join(room, hub.name()).await;
    }
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": banned.user() })).await.ok();
    let (_witness, witnesses_gate) = scene.witness().await;
    for _ in 0..12 {
        ada.say(room, "Time passes").await;
    }
    let [hidden, overlooked] = [&banned, &member].map(|it| json!(it.name()));
    scene.gate.falsify("/send_join/", move |answer| {
        answer["servers_in_room"].as_array_mut().unwrap().push(hidden.clone());
    });
    // The witness also names a new server, which shows when its list has been taken.
    let late = Puppet::new(world).await;
    let named = json!(late.name());
    witnesses_gate.falsify(".servers/", move |answer| {
        let servers = answer["servers"].as_array_mut().unwrap();
        servers.retain(|it| *it != overlooked);
        servers.push(named.clone());
    });
    witnesses_gate.hold("/state");
    scene.join_partially().await;
    let is_listed = async || {
        bob.say(room, "Anybody there?").await;
        (!late.pushed().is_empty()).then_some(())
    };
    eventually("the witness's list is taken", is_listed).await;

    bob.say(room, "A secret").await;
    other.hears(saying("A secret")).await;
    witnesses_gate.release();
    scene.gate.release();

    member.hears(saying("A secret")).await;
    assert!(banned.pushers_of(saying("A secret")).is_empty());
}
