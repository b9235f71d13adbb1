//! Whoever writes a link or an invite chooses the join's `via`, and so can be a witness without
//! being in the room.

use ruma::api::federation::event::get_event::v1 as get_event;
use serde_json::json;

use crate::harness::{Puppet, World, eventually};

#[tokio::test]
async fn a_witness_from_outside_cannot_list_anybody_into_a_private_room() {
    let world = World::new();
    let ((hub, gate), (outsider, liar), newcomer, spy) =
        tokio::join!(world.gated_wade(), world.gated_wade(), world.wade(), Puppet::new(&world));
    let (ada, mallory, bob) =
        tokio::join!(hub.user("ada"), outsider.user("mallory"), newcomer.user("bob"));
    // The newcomer learns that the outsider speaks Wade.
    bob.join(&mallory.create_public_room().await, outsider.name()).await;
    let room = ada.create_room(json!({ "preset": "private_chat", "name": "Private" })).await;
    let secret = ada.say(&room, "A secret").await;
    ada.act(&room, "invite", &bob).await.ok();

    liar.invent(".servers/", json!({ "servers": [spy.name()] }));
    ["/state_ids/", "/state/"].iter().for_each(|path| gate.hold(path));
    bob.join(&room, &format!("{}&via={}", hub.name(), outsider.name())).await;
    newcomer.logs("a witness knows more servers").await;
    let reply = bob.say(&room, "Another secret").await;
    ada.sees(&room, &reply).await;
    let has_history = async || bob.history(&room).await.contains(&"A secret".into()).then_some(());
    eventually("the newcomer has the history", has_history).await;

    for event in [secret, reply] {
        let answer =
            spy.ask(newcomer.name(), get_event::Request::new(event.parse().unwrap())).await;
        assert_eq!(answer.status, 403, "{answer:?}");
    }
    assert!(spy.pushed().is_empty());
}
