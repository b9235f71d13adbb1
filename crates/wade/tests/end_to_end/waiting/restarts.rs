//! After a restart, users wait to learn whether their server has lost anything, and for no more.

use serde_json::json;

use crate::{
    harness::{Speaks, World},
    joining::{converge, public_room},
};

#[tokio::test]
async fn a_send_does_not_wait_for_an_event_in_the_backlog_whose_key_cannot_be_had() {
    let world = World::new();
    let ((hub, hubs_gate), (far, fars_gate), mut home) =
        tokio::join!(world.gated(Speaks::Wade), world.gated(Speaks::Wade), world.wade());
    let ((ada, room), bob, cleo) =
        tokio::join!(public_room(&hub), home.user("bob"), far.user("cleo"));
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    home.kill();
    cleo.join(&room, hub.name()).await;
    [&hubs_gate, &fars_gate].into_iter().for_each(|gate| gate.hold("key"));
    ada.set_topic(&room, "Welcome").await;
    home.start().await;

    ada.sees(&room, &bob.say(&room, "I am back").await).await;

    home.logs("caught up").await;
    [&hubs_gate, &fars_gate].into_iter().for_each(|gate| gate.release());
    converge(&bob, &ada, &room).await;
    assert_eq!(bob.content(&room, "m.room.topic").await.ok(), json!({ "topic": "Welcome" }));
}
