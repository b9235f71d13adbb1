//! Sticky events cross a join between Wade and Synapse.

use serde_json::json;

use super::Synapse;
use crate::{
    harness::{User, World},
    rooms::sticky::{chatter, receives},
};

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_synapse_that_joins_gets_our_earlier_sticky_events_and_we_get_its_later_ones() {
    let world = World::new();
    let settings = json!({ "experimental_features": { "msc4354_enabled": true } });
    let ((synapse, _gate), home) =
        tokio::join!(Synapse::start_with(&world, settings), world.wade());
    let (ada, sam) = tokio::join!(home.user("ada"), User::register(synapse.client(), "sam"));
    let room = ada.create_public_room().await;
    let path =
        format!("/rooms/{room}/send/m.rtc.member/1?org.matrix.msc4354.sticky_duration_ms=3600000");
    let ours = ada.put(&path, json!({})).await.text("event_id");
    chatter(&ada, &room).await;
    let (for_ada, for_sam) = tokio::join!(ada.token_now(), sam.token_now());

    sam.join(&room, home.name()).await;
    let theirs = sam.put(&path, json!({})).await.text("event_id");

    receives(&ada, &room, for_ada, &[theirs]).await;
    receives(&sam, &room, for_sam, &[ours]).await;
}
