//! A state comes far cheaper from a Wade server than from a plain one, so those are asked first.
//! Among silent ones, those that are up are asked first.

use crate::{
    harness::{Gate, Server, Speaks, User, World},
    joining::{converge, public_room},
};

/// Bob has joined through a Wade hub, which then stopped answering him. The room also has a plain
/// server, whose answers about the state take for ever.
struct Scene {
    _servers: [Server; 2],
    hubs_gate: Gate,
    plain_gate: Gate,
    newcomer: Server,
    room: String,
    ada: User,
    bob: User,
}

impl Scene {
    async fn new() -> Self {
        let world = World::new();
        let ((hub, hubs_gate), (plain, plain_gate), newcomer) =
            tokio::join!(world.gated_wade(), world.gated(Speaks::PlainMatrix), world.wade());
        let ((ada, room), cleo, bob) =
            tokio::join!(public_room(&hub), plain.user("cleo"), newcomer.user("bob"));
        cleo.join(&room, hub.name()).await;
        converge(&cleo, &ada, &room).await;
        plain_gate.hold("/state");
        hubs_gate.lose_answers("/state");

        bob.join(&room, hub.name()).await;
        Self { _servers: [hub, plain], hubs_gate, plain_gate, newcomer, room, ada, bob }
    }

    fn questions_to_the_plain_server(&self) -> usize {
        self.plain_gate.requests().iter().filter(|request| request.contains("/state")).count()
    }
}

#[tokio::test]
async fn a_wade_resident_that_fails_for_a_moment_is_not_given_up_for_a_plain_peer() {
    let scene = Scene::new().await;
    scene.newcomer.logs("the state before it is still unknown").await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;

    scene.hubs_gate.release();

    converge(&scene.bob, &scene.ada, &scene.room).await;
    assert_eq!(scene.questions_to_the_plain_server(), 0);
}

#[tokio::test]
async fn a_wade_server_that_returns_finishes_the_resync_that_a_plain_peer_has_begun() {
    let scene = Scene::new().await;
    scene.plain_gate.is_asked("/state").await;

    scene.hubs_gate.release();

    converge(&scene.bob, &scene.ada, &scene.room).await;
    assert!(!scene.newcomer.log().contains("timed out"), "the plain peer was waited out");
}

#[tokio::test]
async fn after_two_silent_servers_a_roll_call_finds_the_one_that_is_up() {
    let world = World::new();
    let ((hub, hubs_gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let mut silent = Vec::new();
    for _ in 0..3 {
        let (server, gate) = world.gated_wade().await;
        let user = server.user("dan").await;
        user.join(&room, hub.name()).await;
        converge(&user, &ada, &room).await;
        ["/state", "/version"].into_iter().for_each(|path| gate.hold(path));
        silent.push((server, gate, user));
    }
    hubs_gate.forbid(&["/state", "/backfill/"]);
    hubs_gate.hold("/version");
    bob.join(&room, hub.name()).await;
    // That shows them to be Wade servers, whose timeouts are short.
    for (.., user) in &silent {
        bob.sees(&room, &user.say(&room, "Welcome").await).await;
    }

    hubs_gate.is_asked("/version").await;
    hubs_gate.forbid(&[]);
    hubs_gate.release();

    // Without its answer, the call would go on for ten seconds.
    let is_full = newcomer.logs("the room has full state");
    tokio::time::timeout(std::time::Duration::from_secs(9), is_full).await.unwrap();
}
