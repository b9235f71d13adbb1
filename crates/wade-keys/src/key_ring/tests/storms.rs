//! Finding the keys of a whole room.

use std::sync::atomic::Ordering::SeqCst;

use wade_graph::Identity;

use super::{World, event, identity, name, via, witnesses};
use crate::{KeyNeed, KeyRing, Witnesses};

/// Whether a bulk query among `witnesses` finds the key of `signer`.
async fn finds(ring: &KeyRing, signer: &Identity, witnesses: Witnesses) -> bool {
    let search = ring.fetch_bulk_query([signer.server_name.clone()].into_iter(), witnesses);
    search.meet(KeyNeed::of(&event(signer)).collect()).await.is_empty()
}

#[tokio::test]
async fn a_key_on_which_two_witnesses_agree_needs_no_owner_until_something_new_comes() {
    let (mut world, alice) = (World::new(), identity("alice", "1", 1));
    let asked = world.owner(&alice).await;
    for witness in ["resident", "moderator"] {
        world.witness(witness, &[&alice]).await;
    }

    let (ring, both) = (world.ring().await, witnesses(&["resident"], &["moderator"]));
    assert!(finds(&ring, &alice, both.clone()).await);
    assert_eq!(asked.load(SeqCst), 0);
    assert_eq!(ring.request_key(&name("alice"), "ed25519:1"), None);

    assert!(ring.proves_new(&alice, &both).await);
    assert_eq!(asked.load(SeqCst), 1);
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
    assert!(!ring.knows(&forged));
}
