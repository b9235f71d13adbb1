//! Typing, receipts and presence between Wade and Synapse.

use serde_json::json;

use super::synapse::Synapse;
use crate::{
    ephemeral::ephemeral,
    harness::{Server, User, World},
};

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn typing_receipts_and_presence_cross_in_both_directions() {
    let world = World::new();
    let mut wade = Server::new(&world);
    wade.set("presence.enabled", true);
    let (wade, (synapse, _gate)) = tokio::join!(wade.started(), Synapse::start(&world));
    let (ada, sam) = (wade.user("ada").await, User::register(synapse.client(), "sam").await);
    let room = &ada.create_public_room().await;
    sam.join(room, wade.name()).await;
    sam.state(room).await;

    for (one, other) in [(&ada, &sam), (&sam, &ada)] {
        let message = other.say(room, "Have you read this?").await;
        one.sees(room, &message).await;
        let mut follower = other.following(other.token_now().await);

        one.types(room, 30_000).await.ok();
        follower.until(|it| ephemeral(it, room, "m.typing")["user_ids"] == json!([one.id])).await;
        one.put(&format!("/rooms/{room}/typing/{}", one.id), json!({ "typing": false })).await.ok();
        follower.until(|it| ephemeral(it, room, "m.typing")["user_ids"] == json!([])).await;

        one.reads(room, "m.read", &message, json!({ "thread_id": "main" })).await.ok();
        let receipt =
            |sync: &_| ephemeral(sync, room, "m.receipt")[&message]["m.read"][&one.id].clone();
        follower.until(|sync| receipt(sync)["thread_id"] == "main").await;

        let (path, status) = (format!("/presence/{}/status", one.id), format!("{} is out", one.id));
        one.put(&path, json!({ "presence": "unavailable", "status_msg": status })).await.ok();
        follower.until(|sync| sync["presence"].to_string().contains(&status)).await;
    }
}
