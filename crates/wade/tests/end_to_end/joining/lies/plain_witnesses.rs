//! In a large room the plain witnesses are heard side by side, as soon as the state is full.

use super::*;
use crate::joining::{is_interim, until_unflagged};

const GIVEN_UP: &str = "it goes on without the witnesses";

impl Scene {
    /// Cleo moderates a room whose state is too large for its lists to count as short.
    pub(super) async fn large(witness_speaks: Speaks) -> Self {
        let scene = Self::new(witness_speaks).await;
        let Self { liar, witness, room, ada, cleo, .. } = &scene;
        let tools = Vec::from_iter((0..200).map(|it| format!("org.example.tool/{it}")));
        join_all(tools.iter().map(|tool| ada.set_state(room, tool, json!({})))).await;
        promote(ada, room, &cleo.id).await;
        // This is never fetched, or the history would stand in for the witnesses.
        ada.say(room, "Long ago").await;
        [liar, witness].into_iter().for_each(|gate| gate.forbid(&["/backfill/"]));
        scene
    }

    /// A further plain server in the room, whose user has the power `level`.
    pub(super) async fn moderator(&self, level: u8) -> (Server, Gate, User) {
        let Self { world, hub, room, ada, .. } = self;
        let (server, gate) = world.gated(Speaks::PlainMatrix).await;
        let user = server.user("mod").await;
        user.join(room, hub.name()).await;
        converge(&user, ada, room).await;
        let mut levels = ada.content(room, "m.room.power_levels").await.ok();
        levels["users"][&user.id] = level.into();
        ada.set_state(room, "m.room.power_levels", levels).await;
        gate.forbid(&["/backfill/"]);
        (server, gate, user)
    }
}

fn is_list_at(request: &str, event: &str) -> bool {
    request.contains("/state_ids/") && request.contains(&event[1..])
}

#[tokio::test]
async fn a_witness_that_stalls_keeps_no_other_from_showing_a_hidden_ban() {
    let scene = Scene::large(Speaks::PlainMatrix).await;
    let Scene { hub, newcomer, room, ada, bob, .. } = &scene;
    let (_server, stalling, dan) = scene.moderator(90).await;
    let eve = format!("@eve:{}", hub.name());
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": eve })).await.ok();
    scene.lie(scene.member_event(&eve).await, Vec::new()).await;
    converge(&dan, ada, room).await;
    stalling.hold("/state");

    bob.join(room, hub.name()).await;
    scene.ends_right().await;

    assert!(!newcomer.log().contains("timed out"), "the stalled request has been waited out");
    assert!(is_interim(bob, room).await);
    stalling.release();
    until_unflagged(bob, room).await;
}

#[tokio::test]
async fn a_room_that_is_not_open_hears_six_plain_witnesses_once_each_and_before_its_timer() {
    let scene = Scene::large(Speaks::PlainMatrix).await;
    let Scene { hub, witness, newcomer, room, ada, bob, cleo, .. } = &scene;
    let mut others = Vec::new();
    for _ in 0..5 {
        others.push(scene.moderator(50).await);
    }
    ada.set_state(room, "m.room.join_rules", json!({ "join_rule": "invite" })).await;
    ada.act(room, "invite", bob).await.ok();
    let last = ada.say(room, "Nothing to see").await;
    let users = others.iter().map(|(.., user)| user).chain([cleo]);
    join_all(users.map(|user| user.sees(room, &last))).await;
    let gates = Vec::from_iter(others.iter().map(|(_, gate, _)| gate).chain([witness]));
    // The moderators' servers ask each other too, about earlier events.
    let newcomers = |gate: &Gate| gate.requests().iter().filter(|it| is_list_at(it, &last)).count();

    bob.join(room, hub.name()).await;
    until_unflagged(bob, room).await;

    assert!(!newcomer.log().contains(GIVEN_UP));
    assert_eq!(Vec::from_iter(gates.into_iter().map(newcomers)), [1; 6]);
}
