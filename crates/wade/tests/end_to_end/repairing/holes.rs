//! A plain peer that lacks events behind its heads, as Synapse does after a gap of over ten.

use std::sync::{Arc, OnceLock};

use axum::{Json, Router, routing::get};
use serde_json::json;

use crate::{
    harness::{Puppet, World},
    joining::{Pen, pdu, push},
};

#[tokio::test]
async fn a_plain_peer_is_pushed_what_it_lacks_behind_its_heads_and_nothing_from_before_its_join() {
    let (world, head) = (World::new(), Arc::new(OnceLock::<String>::new()));
    let named = head.clone();
    let template = async move || {
        Json(json!({ "room_version": "12", "event": { "prev_events": [named.get()] } }))
    };
    let page = async || Json(json!({ "origin": "puppet", "origin_server_ts": 0, "pdus": [] }));
    let routes = Router::new()
        .route("/_matrix/federation/v1/make_join/{room}/{user}", get(template))
        .route("/_matrix/federation/v1/backfill/{room}", get(page));
    let (hub, author, plain) =
        tokio::join!(world.wade(), Puppet::new(&world), Puppet::serving(&world, routes));
    let ada = hub.user("ada").await;
    let room = &ada.create_room(json!({ "preset": "public_chat", "room_version": "12" })).await;
    let pen = Pen::of(&author, &hub, &ada, room).await.at_depth(10);
    let before = pen.message("Before", &ada.say(room, "Hello").await);
    push(&author, &hub, &[pdu(&before)]).await.ok();
    ada.sees(room, before.id().as_str()).await;
    plain.join(room, hub.name()).await;
    let mut last = ada.say(room, "Welcome").await;
    let missed = Vec::from_iter((0..60).map(|number| number.to_string()));
    for text in &missed {
        let message = pen.message(text, &last);
        push(&author, &hub, &[pdu(&message)]).await.ok();
        last = message.id().to_string();
    }
    ada.sees(room, &last).await;

    head.set(ada.say(room, "After").await).unwrap();

    let pushed = plain.is_pushed(|event| event["content"]["body"] == "59").await;
    let authors = pushed.iter().filter(|event| event["sender"] == author.user().as_str());
    assert_eq!(Vec::from_iter(authors.filter_map(|it| it["content"]["body"].as_str())), missed);
}
