//! Coming back to a room that is not public, through Synapse.

use serde_json::json;

use super::{Synapse, agree_on_state};
use crate::{
    harness::{Speaks, User, World, eventually},
    joining::converge,
};

#[derive(Clone, Copy, PartialEq)]
enum Leave {
    Arrives,
    IsAcknowledgedAndLost,
}

async fn a_rejoin(join_rule: &str, leave: Leave) {
    let world = World::new();
    let ((home, _homes_gate), (synapse, gate)) =
        tokio::join!(world.gated(Speaks::PlainMatrix), Synapse::start(&world));
    let (bob, via) = (home.user("bob").await, gate.address().to_string());
    let sam = User::register(synapse.client(), "sam").await;
    let space = sam.create_public_room().await;
    let allow = json!([{ "type": "m.room_membership", "room_id": space }]);
    let rule = json!({ "join_rule": join_rule, "allow": allow });
    let state = json!([{ "type": "m.room.join_rules", "content": rule }]);
    let room = &sam.create_room(json!({ "initial_state": state, "invite": [bob.id] })).await;
    for room in [&space, room] {
        bob.join(room, &via).await;
        converge(&bob, &sam, room).await;
    }
    sam.sees(room, &bob.say(room, "Goodbye").await).await;
    let transactions = || gate.requests().iter().filter(|it| it.contains("/v1/send/")).count();
    if leave == Leave::IsAcknowledgedAndLost {
        gate.invent("/v1/send/", json!({ "pdus": {} }));
    }
    let before = transactions();
    bob.leave(room).await;
    eventually("the leave is sent", async || (transactions() > before).then_some(())).await;
    gate.invent_nothing();

    let try_join = async || Some(bob.try_join(room, &via).await.status).filter(|&it| it != 503);
    let status = eventually("the join is decided", try_join).await;
    if join_rule == "invite" {
        assert_eq!(status, 403);
        sam.act(room, "invite", &bob).await.ok();
        bob.join(room, &via).await;
    } else {
        assert_eq!(status, 200);
    }

    sam.sees(room, &bob.say(room, "Back again").await).await;
    bob.sees(room, &sam.say(room, "Welcome").await).await;
    agree_on_state(room, &sam, &bob).await;
    assert_eq!(bob.history(room).await, ["Goodbye", "Back again", "Welcome"]);
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_user_comes_back_to_a_private_room_only_by_a_new_invite() {
    for leave in [Leave::Arrives, Leave::IsAcknowledgedAndLost] {
        a_rejoin("invite", leave).await;
    }
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_user_comes_back_to_a_restricted_room_whether_or_not_synapse_had_their_leave() {
    for leave in [Leave::Arrives, Leave::IsAcknowledgedAndLost] {
        a_rejoin("restricted", leave).await;
    }
}
