//! Wade and Synapse in a room that has a policy server.

use serde_json::json;

use super::synapse::Synapse;
use crate::harness::{PolicyServer, User, World};

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn each_takes_the_policy_servers_signature_on_the_others_events() {
    let world = World::new();
    let (wade, (synapse, _gate), policy) =
        tokio::join!(world.wade(), Synapse::start(&world), PolicyServer::new(&world));
    let (ada, sam) = (wade.user("ada").await, User::register(synapse.client(), "sam").await);
    let room = ada.create_room(json!({ "preset": "public_chat", "room_version": "12" })).await;
    policy.take_charge_of(&room, &ada).await;
    sam.join(&room, wade.name()).await;
    sam.state(&room).await;

    for (sender, reader) in [(&ada, &sam), (&sam, &ada)] {
        sender.try_say(&room, "Cheap spam").await.refused(400, "M_FORBIDDEN");
        let hello = sender.say(&room, "Hello").await;
        reader.sees(&room, &hello).await;
        assert_eq!(policy.times_asked(&hello), 1, "only its sender asks");
    }
}
