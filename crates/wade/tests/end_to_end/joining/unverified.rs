//! State that a resident lists at the join and that we cannot verify is unknown, not absent.

use serde_json::{Value, json};

use super::{is_partial, public_room};
use crate::harness::{Gate, Server, World, eventually};

fn spoil_signatures_of(kind: &'static str, gate: &Gate) {
    gate.falsify("/send_join/", move |answer: &mut Value| {
        let state = answer["state"].as_array_mut().unwrap().iter_mut();
        state.filter(|event| event["type"] == kind).for_each(|e| e["signatures"] = json!({}));
    });
}

#[tokio::test]
async fn an_encrypted_room_is_not_joined_as_if_it_were_unencrypted() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let (ada, room) = public_room(&hub).await;
    ada.set_state(&room, "m.room.encryption", json!({ "algorithm": "m.megolm.v1.aes-sha2" })).await;
    spoil_signatures_of("m.room.encryption", &gate);
    let bo = newcomer.user("bo").await;

    bo.try_join(&room, hub.name()).await.refused(502, "M_UNKNOWN");

    bo.try_say(&room, "a secret").await.refused(403, "M_FORBIDDEN");
}

#[tokio::test]
async fn a_topic_that_did_not_verify_is_refused_until_the_resync_brings_it() {
    let world = World::new();
    let (hub, gate) = world.gated_wade().await;
    let mut newcomer = Server::new(&world);
    newcomer.set("rooms.partial_state_wait_s", 0).start().await;
    let (ada, room) = public_room(&hub).await;
    ada.set_topic(&room, "Soldering").await;
    ada.say(&room, "Welcome").await;
    spoil_signatures_of("m.room.topic", &gate);
    gate.hold("/state_ids/");
    let bo = newcomer.user("bo").await;
    bo.join(&room, hub.name()).await;

    bo.content(&room, "m.room.topic").await.refused(503, "ORG.RIVERBENDCOMMONS.PARTIAL_STATE");
    bo.content(&room, "m.room.avatar").await.refused(404, "M_NOT_FOUND");

    gate.release();
    eventually("the room has full state", async || (!is_partial(&bo, &room).await).then_some(()))
        .await;
    assert_eq!(bo.content(&room, "m.room.topic").await.text("topic"), "Soldering");
}
