//! A member invents a parent, and tells the state there. No witness can (ruling 17).

use axum::{Json, Router, routing::get};
use ruma::OwnedEventId;
use serde_json::json;
use tokio::sync::watch;
use wade_protocol::{
    digest::EncodedDigest,
    states::{Landmark, Request},
};

use super::attacker::invented_id;
use crate::{
    harness::{Puppet, Server, World, eventually},
    joining::{Pen, converge, pdu, public_room, push},
};

/// Whether `server` says that its state before `event` is a guess. `None` while it has none.
async fn is_guessed(asker: &Puppet, server: &Server, room: &str, event: &str) -> Option<bool> {
    let event = OwnedEventId::try_from(event).unwrap();
    let landmark =
        Landmark { event: event.clone(), digest: EncodedDigest::parse(&"A".repeat(43)).unwrap() };
    let request = Request::new(room.try_into().unwrap(), landmark, vec![event.clone()]);
    let answer = asker.ask(server.name(), request).await.ok();
    answer["states"].get(0).map(|_| answer["guessed"] == json!([event]))
}

#[tokio::test]
async fn a_witness_does_not_pass_a_members_word_off_as_its_own_and_the_room_goes_on() {
    let world = World::new();
    let (listed, list) = watch::channel(Vec::<String>::new());
    let state_ids = async move || Json(json!({ "pdu_ids": *list.borrow(), "auth_chain_ids": [] }));
    let routes = Router::new().route("/_matrix/federation/v1/state_ids/{room}", get(state_ids));
    let (hub, newcomer, author, teller) = tokio::join!(
        world.wade(),
        world.wade(),
        Puppet::new(&world),
        Puppet::serving(&world, routes)
    );
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    teller.join(&room, hub.name()).await;
    let pen = Pen::of(&author, &hub, &ada, &room).await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    listed.send_replace(ada.state(&room).await.into_values().collect());

    let bait = pen.message("Psst", &invented_id());
    for server in [&hub, &newcomer] {
        push(&author, server, &[pdu(&bait)]).await.ok();
    }

    for server in [&hub, &newcomer] {
        let answer = async || is_guessed(&teller, server, &room, bait.id().as_str()).await;
        let is_guess = eventually("it takes the member's word", answer).await;
        assert!(is_guess, "{} vouches for it", server.name());
    }
    eventually("the state is known again", async || {
        let said = ada.say(&room, "Hello").await;
        bob.sees(&room, &said).await;
        let here = is_guessed(&teller, &hub, &room, &said).await?;
        (!here && !is_guessed(&teller, &newcomer, &room, &said).await?).then_some(())
    })
    .await;
}
