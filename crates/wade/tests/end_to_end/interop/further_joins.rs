//! A second user's join through Synapse, which is sent on our own heads first.

use serde_json::json;

use super::{Synapse, agree_on_state};
use crate::{
    harness::{Speaks, User, World},
    joining::converge,
};

/// Synapse has a message that we lack. If it `lags`, it lacks one of ours too.
async fn a_second_join(lags: bool, is_restricted: bool) {
    let world = World::new();
    let plain = || world.gated(Speaks::PlainMatrix);
    let ((hub, hubs_gate), (home, homes_gate), (synapse, gate)) =
        tokio::join!(plain(), plain(), Synapse::start(&world));
    let (ada, bob, cleo) = tokio::join!(hub.user("ada"), home.user("bob"), home.user("cleo"));
    let (sam, via) = (User::register(synapse.client(), "sam").await, gate.address().to_string());
    let (room, space) = (&ada.create_public_room().await, &sam.create_public_room().await);
    sam.join(room, hub.name()).await;
    converge(&sam, &ada, room).await;
    if is_restricted {
        let mut levels = ada.content(room, "m.room.power_levels").await.ok();
        levels["users"][&sam.id] = 50.into();
        ada.set_state(room, "m.room.power_levels", levels).await;
        let allow = json!([{ "type": "m.room_membership", "room_id": space }]);
        let rule = json!({ "join_rule": "restricted", "allow": allow });
        ada.set_state(room, "m.room.join_rules", rule).await;
        ada.act(room, "invite", &bob).await.ok();
        cleo.join(space, &via).await;
    }
    sam.sees(room, &ada.say(room, "Welcome").await).await;
    [&hubs_gate, &gate].into_iter().for_each(|gate| gate.hold("/state"));
    bob.join(room, hub.name()).await;
    sam.sees(room, &bob.say(room, "Hello").await).await;
    hubs_gate.forbid(&["/make_join/"]);
    homes_gate.hold("/v1/send/");
    if lags {
        [&hubs_gate, &gate].into_iter().for_each(|gate| gate.hold("/v1/send/"));
        bob.say(room, "Not yet heard").await;
    }
    sam.say(room, "Meanwhile").await;

    cleo.join(room, &via).await;

    let said = cleo.say(room, "Hello too").await;
    [&hubs_gate, &gate, &homes_gate].into_iter().for_each(|gate| gate.release());
    sam.sees(room, &said).await;
    agree_on_state(room, &sam, &cleo).await;
    let page = sam.get(&format!("/rooms/{room}/messages?dir=b&limit=100")).await.ok();
    let joins = page["chunk"].as_array().unwrap().iter().filter(|it| it["state_key"] == cleo.id);
    assert_eq!(joins.count(), 1, "a kick might follow only one of two joins");
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn synapse_takes_a_join_on_our_heads() {
    tokio::join!(a_second_join(false, false), a_second_join(false, true));
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_synapse_that_lacks_our_heads_keeps_only_the_join_on_its_own() {
    tokio::join!(a_second_join(true, false), a_second_join(true, true));
}
