//! Finding keys for a whole room, and from servers that are busy.

use std::{
    collections::BTreeSet,
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use axum::{Json, Router, body::Bytes, http::StatusCode};
use serde_json::json;
use tokio::{sync::Notify, time::Instant};
use wade_graph::Identity;

use super::{World, document, event, identity, is_unavailable, name, via, witnesses};
use crate::{KeyNeed, KeyRing, Urgency, Witnesses};

/// Whether a wholesale search among `witnesses` finds the key of `signer`.
async fn finds(ring: &KeyRing, signer: &Identity, witnesses: Witnesses) -> bool {
    let search = ring.fetch_bulk_query([signer.server_name.clone()].into_iter(), witnesses);
    search.meet(KeyNeed::of(&event(signer)).collect()).await.is_empty()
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
    ring.insist(KeyNeed::of(&event(&dead)).collect(), &via(&["resident"]), Urgency::Hasty, until)
        .await;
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
    ring.fetch_in_haste(KeyNeed::of(&event(&dead)).collect(), &all).await;
    assert!(ring.check(event(&dead)).is_ok());
    assert!(is_unavailable(ring.check(event(&invented))), "the silent one was waited out");
}

/// A join has taken `forged` and `gone` from a liar. The honest witness knows only the server that
/// was forged, and answers when it is notified.
async fn hasty_join(
    world: &mut World,
    forged: &Identity,
    gone: &Identity,
) -> (KeyRing, Arc<Notify>) {
    world.settings.hosts.insert(name("gone"), world.settings.hosts[&name("dead")]);
    world.witness("resident", &[]).await;
    world.witness("liar", &[forged, gone]).await;
    let answer = json!({ "server_keys": [document(&identity("dead", "1", 1))] });
    let at_last = Arc::new(Notify::new());
    let due = at_last.clone();
    let slowly = async move |_: Bytes| {
        due.notified().await;
        Json(answer)
    };
    world.host("honest", Router::new().fallback(slowly)).await;

    let (ring, events) = (world.ring().await, [forged, gone].map(event));
    let needs = events.iter().flat_map(KeyNeed::of).collect();
    ring.fetch_in_haste(needs, &witnesses(&["resident"], &["liar", "honest"])).await;
    assert!(events.into_iter().all(|event| ring.check(event).is_ok()));
    (ring, at_last)
}

fn disputed(ring: &KeyRing) -> BTreeSet<String> {
    ring.disputes().iter().map(|dispute| dispute.server.to_string()).collect()
}

#[tokio::test]
async fn a_witness_that_was_too_slow_for_a_join_still_has_a_false_key_withdrawn_and_audited() {
    let (mut world, forged, gone) =
        (World::new(), identity("dead", "1", 9), identity("gone", "1", 2));
    let (ring, at_last) = hasty_join(&mut world, &forged, &gone).await;

    at_last.notify_one();
    ring.contradicted().await;
    ring.0.ring.save().await.unwrap();
    for ring in [ring, world.ring().await] {
        assert!(is_unavailable(ring.check(event(&forged))));
        assert!(ring.check(event(&gone)).is_ok());
        assert_eq!(disputed(&ring), ["dead".into()].into());
    }
}

#[tokio::test]
async fn a_restart_before_all_witnesses_were_heard_withdraws_what_a_join_took_on_approval() {
    let (mut world, forged, gone) =
        (World::new(), identity("dead", "1", 9), identity("gone", "1", 2));
    let (ring, _never) = hasty_join(&mut world, &forged, &gone).await;
    ring.0.ring.save().await.unwrap();

    let restarted = world.ring().await;
    assert!(is_unavailable(restarted.check(event(&forged))));
    assert_eq!(disputed(&restarted), ["dead".into(), "gone".into()].into());
}
