//! What a witness gains by inventing a key for a server that cannot speak for itself.

use std::sync::atomic::Ordering::SeqCst;

use axum::{Json, Router, body::Bytes};
use ruma::{MilliSecondsSinceUnixEpoch as Timestamp, room_id};
use serde_json::json;

use super::{World, document, event, event_in, identity, is_unavailable, name, via, witnesses};
use crate::{Witnesses, key_ring::fetch::GRACE};

#[tokio::test]
async fn a_key_from_the_witnesses_of_one_room_verifies_nothing_in_another() {
    let (mut world, dead, forged) =
        (World::new(), identity("dead", "1", 1), identity("dead", "1", 9));
    world.witness("liar", &[&forged]).await;
    world.witness("accomplice", &[&forged]).await;
    world.witness("resident", &[&dead]).await;
    let (ring, trap) = (world.ring().await, room_id!("!trap:liar"));
    let liars = Witnesses::new(trap, [name("liar"), name("accomplice")], Vec::new());
    ring.verify(event_in(trap, &forged, Timestamp::now()), &liars).await.unwrap();

    assert!(is_unavailable(ring.verify(event(&forged), &via(&["resident"])).await));
    assert!(ring.verify(event(&dead), &via(&["resident"])).await.is_ok());
}

#[tokio::test]
async fn a_new_key_id_fails_if_another_witness_knows_the_server_without_it() {
    let (mut world, dead, invented) =
        (World::new(), identity("dead", "1", 1), identity("dead", "new", 9));
    world.witness("liar", &[&dead, &invented]).await;
    world.witness("resident", &[&dead]).await;

    let (ring, both) = (world.ring().await, witnesses(&["resident"], &["liar"]));
    assert!(is_unavailable(ring.verify(event(&invented), &both).await));
    assert!(ring.check(event(&dead)).is_ok());
}

#[tokio::test]
async fn a_moderator_does_not_win_by_answering_first_nor_by_being_asked_first() {
    let (mut world, dead, invented) =
        (World::new(), identity("dead", "1", 1), identity("dead", "new", 9));
    world.witness("liar", &[&invented]).await;
    for ignorant in ["resident", "second"] {
        world.witness(ignorant, &[]).await;
    }
    let answer = json!({ "server_keys": [document(&dead)] });
    let slowly = async move |_: Bytes| {
        tokio::time::sleep(3 * GRACE).await;
        Json(answer)
    };
    world.host("honest", Router::new().fallback(slowly)).await;

    let all = witnesses(&["resident"], &["liar", "second", "honest"]);
    assert!(is_unavailable(world.ring().await.verify(event(&invented), &all).await));
}

#[tokio::test]
async fn the_one_witness_that_knows_a_server_is_believed_when_all_have_been_heard() {
    let (mut world, dead) = (World::new(), identity("dead", "1", 1));
    let mut asked = Vec::new();
    for ignorant in ["resident", "second", "third", "last"] {
        asked.push(world.witness(ignorant, &[]).await);
    }
    world.witness("old", &[&dead]).await;

    let all = witnesses(&["resident"], &["second", "third", "old", "last"]);
    assert!(world.ring().await.verify(event(&dead), &all).await.is_ok());
    assert!(asked.iter().all(|times| times.load(SeqCst) == 1));
}
