//! Typing, receipts and presence, on one server and between two.

mod presence;
mod receipts;
mod typing;

use ruma::{
    MilliSecondsSinceUnixEpoch, TransactionId,
    api::federation::transactions::send_transaction_message::v1 as send, serde::Raw,
};
use serde_json::{Value, json};

use crate::harness::{Answer, Puppet, Server, User, World, content};

/// Ada's room on the hub, which Bob has joined from another server.
struct Scene {
    world: World,
    hub: Server,
    _other: Server,
    room: String,
    ada: User,
    bob: User,
}

impl Scene {
    async fn new() -> Self {
        let world = World::new();
        let [hub, other] = [(); 2].map(|()| {
            let mut server = Server::new(&world);
            server.set("presence.enabled", true);
            server.started()
        });
        let (hub, other) = tokio::join!(hub, other);
        let (ada, bob) = (hub.user("ada").await, other.user("bob").await);
        let room = ada.create_public_room().await;
        bob.join(&room, hub.name()).await;
        bob.state(&room).await;
        Self { world, hub, _other: other, room, ada, bob }
    }
}

/// The content of a room's ephemeral event of `event_type` in a sync, or null.
pub(crate) fn ephemeral<'s>(sync: &'s Value, room: &str, event_type: &str) -> &'s Value {
    content(&sync["rooms"]["join"][room]["ephemeral"], event_type)
}

pub(crate) async fn send_edu(from: &Puppet, to: &Server, edu_type: &str, content: Value) {
    offer_edu(from, to, edu_type, &content).await.ok();
}

async fn offer_edu(from: &Puppet, to: &Server, edu_type: &str, content: &Value) -> Answer {
    let (origin, now) = (from.identity.server_name.clone(), MilliSecondsSinceUnixEpoch::now());
    let mut request = send::Request::new(TransactionId::new(), origin, now);
    let edu = json!({ "edu_type": edu_type, "content": content });
    request.edus = vec![Raw::from_json_string(edu.to_string()).unwrap()];
    from.ask(to.name(), request).await
}
