//! Sticky events cross a join between Wade and Synapse.

use serde_json::json;

use super::Synapse;
use crate::{
    harness::{Gate, User, World, eventually},
    rooms::sticky::{chatter, receives},
};

async fn start_synapse(world: &World) -> (Synapse, Gate) {
    Synapse::start_with(world, json!({ "experimental_features": { "msc4354_enabled": true } }))
        .await
}

async fn stick(user: &User, room: &str) -> String {
    let query = "org.matrix.msc4354.sticky_duration_ms=3600000";
    user.put(&format!("/rooms/{room}/send/m.rtc.member/1?{query}"), json!({}))
        .await
        .text("event_id")
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_synapse_that_joins_gets_our_earlier_sticky_events_and_we_get_its_later_ones() {
    let world = World::new();
    let ((synapse, _gate), home) = tokio::join!(start_synapse(&world), world.wade());
    let (ada, sam) = tokio::join!(home.user("ada"), User::register(synapse.client(), "sam"));
    let room = ada.create_public_room().await;
    let ours = stick(&ada, &room).await;
    chatter(&ada, &room).await;
    let (for_ada, for_sam) = tokio::join!(ada.token_now(), sam.token_now());

    sam.join(&room, home.name()).await;
    let theirs = stick(&sam, &room).await;

    receives(&ada, &room, for_ada, &[theirs]).await;
    receives(&sam, &room, for_sam, &[ours]).await;
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_sticky_event_that_overtakes_the_answer_to_synapses_join_is_pushed_again() {
    let world = World::new();
    let (synapse, (home, gate)) = tokio::join!(start_synapse(&world), world.gated_wade());
    let (ada, sam) = tokio::join!(home.user("ada"), User::register(synapse.0.client(), "sam"));
    let room = ada.create_public_room().await;
    let ours = stick(&ada, &room).await;
    chatter(&ada, &room).await;
    let since = sam.token_now().await;

    gate.hold_answers("/send_join/");
    tokio::join!(sam.join(&room, home.name()), async {
        let log = || std::fs::read_to_string(synapse.0.folder().join("synapse.log")).unwrap();
        let is_ignored = async || log().contains("Ignoring PDU for unknown room").then_some(());
        eventually("Synapse has ignored the first push", is_ignored).await;
        gate.release();
    });

    receives(&sam, &room, since, &[ours]).await;
}
