//! Synapse compares heads with nobody, so Wade does it for both.

use serde_json::json;

use super::Synapse;
use crate::{
    harness::{Speaks, User, World, escape, eventually},
    joining::converge,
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

    for event in said.iter().rev() {
        gets(&sam, event).await;
    }
    let has_all = async || (ada.history(room).await.len() == 71).then_some(());
    eventually("the hub has what only Synapse was told", has_all).await;
    assert!(hub_gate.requests().iter().all(|request| !request.contains("/backfill/")));
}
