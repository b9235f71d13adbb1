//! Finding keys for a whole room, and from servers that are busy.

use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use axum::{Json, Router, body::Bytes, http::StatusCode};
use serde_json::json;
use tokio::time::Instant;
use wade_graph::Identity;

use super::{World, document, event, identity, is_unavailable, name, via, witnesses};
use crate::{KeyRing, Need, keys::Pace, witnesses::Witnesses};

/// Whether a wholesale search among `witnesses` finds the key of `signer`.
async fn finds(ring: &KeyRing, signer: &Identity, witnesses: Witnesses) -> bool {
    let search = ring.fetch_wholesale([signer.server_name.clone()].into_iter(), witnesses);
    search.meet(Need::of(&event(signer)).collect()).await.is_empty()
}

#[tokio::test]
async fn a_key_on_which_two_witnesses_agree_needs_no_owner_and_authenticates_no_request() {
    let (mut world, alice) = (World::new(), identity("alice", "1", 1));
    let asked = world.owner(&alice).await;
    for witness in ["resident", "moderator"] {
        world.witness(witness, &[&alice]).await;
    }

    let ring = world.ring().await;
    assert!(finds(&ring, &alice, witnesses(&["resident"], &["moderator"])).await);
    assert_eq!(asked.load(SeqCst), 0);
    assert_eq!(ring.request_key(&name("alice"), "ed25519:1"), None);
}

#[tokio::test]
async fn a_lone_witness_gains_nothing_by_being_asked_before_the_owner() {
    let (mut world, alice, forged) =
        (World::new(), identity("alice", "1", 1), identity("alice", "other", 9));
    world.owner(&alice).await;
    world.witness("liar", &[&forged]).await;
    world.witness("ignorant", &[]).await;

    let ring = world.ring().await;
    assert!(finds(&ring, &alice, via(&["liar", "ignorant"])).await);
    assert!(is_unavailable(ring.check(event(&forged))));
}

#[tokio::test]
async fn a_resident_that_was_too_busy_to_give_a_key_is_asked_again() {
    let (mut world, dead) = (World::new(), identity("dead", "1", 1));
    let (is_busy, answer) =
        (Arc::new(AtomicBool::new(true)), json!({ "server_keys": [document(&dead)] }));
    let at_last = async move |_: Bytes| match is_busy.swap(false, SeqCst) {
        true => Err(StatusCode::TOO_MANY_REQUESTS),
        false => Ok(Json(answer)),
    };
    world.host("resident", Router::new().fallback(at_last)).await;

    let (ring, until) = (world.ring().await, Instant::now() + Duration::from_hours(1));
    ring.insist(Need::of(&event(&dead)).collect(), &via(&["resident"]), Pace::Hasty, until).await;
    assert!(ring.check(event(&dead)).is_ok());
}

#[tokio::test]
async fn a_join_does_not_wait_out_a_silent_moderator_nor_take_more_than_it_needs_from_the_other() {
    let (mut world, dead, invented) =
        (World::new(), identity("dead", "1", 1), identity("dead", "new", 9));
    world.witness("resident", &[]).await;
    world.witness("old", &[&dead, &invented]).await;
    world.host("silent", Router::new().fallback(pending::<()>)).await;

    let (ring, all) = (world.ring().await, witnesses(&["resident"], &["silent", "old"]));
    ring.fetch_in_haste(Need::of(&event(&dead)).collect(), &all).await;
    assert!(ring.check(event(&dead)).is_ok());
    assert!(is_unavailable(ring.check(event(&invented))), "the silent one was waited out");
}
