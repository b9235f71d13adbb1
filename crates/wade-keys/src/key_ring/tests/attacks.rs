//! What witnesses gain by inventing a key.

use std::sync::{Arc, atomic::Ordering::SeqCst};

use axum::{Json, Router, body::Bytes};
use ruma::{MilliSecondsSinceUnixEpoch as Timestamp, UInt, room_id};
use serde_json::{json, value::RawValue};
use tokio::{sync::Notify, time};
use wade_graph::Identity;

use super::{
    DAY, Document, GRACE, Key, KeyQuery, KeyUse, Validity, World, caller, countersign, document,
    event_in, identity, name, publish, via, witnesses,
};
use crate::Witnesses;

const LIARS: [&str; 5] = ["liar0", "liar1", "liar2", "liar3", "liar4"];

async fn liars(world: &mut World, claim: &[&Identity]) {
    for liar in LIARS {
        world.witness(liar, claim).await;
    }
}

#[tokio::test]
async fn no_number_of_witnesses_can_speak_for_a_server_that_answers_however_slowly() {
    let (mut world, alice, invented) =
        (World::new(), identity("alice", "1", 1), identity("alice", "other", 9));
    let answer = json!(document(&alice));
    let slowly = async move |_: Bytes| {
        time::sleep(4 * GRACE).await;
        Json(answer)
    };
    world.host("alice", Router::new().fallback(slowly)).await;
    liars(&mut world, &[&invented]).await;

    let ring = world.ring().await;
    assert!(ring.proves_old(&invented, &via(&LIARS)).await);
    assert!(!ring.proves_new(&invented, &via(&LIARS)).await);
    assert_eq!(ring.disputed(), ["alice"]);
}

#[tokio::test]
async fn witnesses_cannot_speak_for_a_server_that_we_have_met_while_it_is_down() {
    let (mut world, alice, invented) =
        (World::new(), identity("alice", "1", 1), identity("alice", "other", 9));
    world.owner(&alice).await;
    let ring = world.ring().await;
    assert!(ring.proves_new(&alice, &via(&[])).await);
    ring.0.ring.save().await.unwrap();

    world.settings.hosts.insert(name("alice"), world.settings.hosts[&name("dead")]);
    liars(&mut world, &[&alice, &invented]).await;
    assert!(!world.ring().await.proves_new(&invented, &via(&LIARS)).await);
}

#[tokio::test]
async fn a_key_that_was_invented_while_its_owner_was_down_is_useless_once_it_is_back() {
    let (mut world, alice, invented) =
        (World::new(), identity("alice", "1", 1), identity("alice", "other", 9));
    world.settings.hosts.insert(name("alice"), world.settings.hosts[&name("dead")]);
    liars(&mut world, &[&invented]).await;
    let while_alice_is_down = world.ring().await;
    assert!(while_alice_is_down.proves_new(&invented, &via(&LIARS)).await);
    while_alice_is_down.0.ring.save().await.unwrap();

    world.owner(&alice).await;
    let ring = world.ring().await;
    assert!(!ring.proves_new(&invented, &via(&LIARS)).await);
    assert_eq!(ring.disputed(), ["alice"]);
}

#[tokio::test]
async fn nobodys_word_counts_for_our_own_keys() {
    let (mut world, invented) = (World::new(), identity("us", "other", 9));
    liars(&mut world, &[&invented, &identity("dead", "1", 1)]).await;
    world.notaries.push(name(LIARS[0]));

    let ring = world.ring().await;
    assert!(ring.proves_old(&identity("dead", "1", 1), &via(&LIARS)).await);
    assert!(!ring.proves_old(&invented, &via(&LIARS)).await);
    assert!(!ring.proves_new(&invented, &via(&LIARS)).await);
}

#[tokio::test]
async fn one_honest_witness_outweighs_any_number_of_liars_even_if_it_is_the_slowest() {
    for invented in [identity("dead", "1", 9), identity("dead", "new", 9)] {
        let (mut world, dead) = (World::new(), identity("dead", "1", 1));
        liars(&mut world, &[&invented]).await;
        let answer = json!({ "server_keys": [document(&dead)] });
        let slowly = async move |_: Bytes| {
            time::sleep(3 * GRACE).await;
            Json(answer)
        };
        world.host("honest", Router::new().fallback(slowly)).await;

        let ring = world.ring().await;
        assert!(!ring.proves_new(&invented, &witnesses(&LIARS, &["honest"])).await);
        assert!(!ring.proves_new(&invented, &via(&LIARS)).await, "its word is remembered");
    }
}

#[tokio::test]
async fn a_liar_that_adds_a_key_does_not_spoil_the_true_one() {
    let (mut world, dead, invented) =
        (World::new(), identity("dead", "1", 1), identity("dead", "new", 9));
    world.witness("liar", &[&dead, &invented]).await;
    world.witness("resident", &[&dead]).await;

    let (ring, both) = (world.ring().await, witnesses(&["resident"], &["liar"]));
    assert!(!ring.proves_new(&invented, &both).await);
    assert!(ring.proves_new(&dead, &both).await);
}

#[tokio::test]
async fn a_witness_that_was_too_slow_for_old_events_still_has_a_false_key_withdrawn() {
    let (mut world, forged) = (World::new(), identity("dead", "1", 9));
    world.witness("liar", &[&forged]).await;
    let answer = json!({ "server_keys": [document(&identity("dead", "1", 1))] });
    let at_last = Arc::new(Notify::new());
    let due = at_last.clone();
    let slowly = async move |_: Bytes| {
        due.notified().await;
        Json(answer)
    };
    world.host("honest", Router::new().fallback(slowly)).await;
    let ring = world.ring().await;
    assert!(ring.proves_old(&forged, &via(&["liar", "honest"])).await);

    at_last.notify_one();
    ring.contradicted().await;
    ring.0.ring.save().await.unwrap();
    for ring in [ring, world.ring().await] {
        assert!(!ring.knows(&forged));
        assert_eq!(ring.disputed(), ["dead"]);
    }
}

#[tokio::test]
async fn a_key_from_the_witnesses_of_one_room_verifies_nothing_in_another() {
    let (mut world, dead, forged) =
        (World::new(), identity("dead", "1", 1), identity("dead", "1", 9));
    world.witness("liar", &[&forged]).await;
    world.witness("resident", &[&dead]).await;
    let (ring, trap) = (world.ring().await, room_id!("!trap:liar"));
    let (event, liar) =
        (event_in(trap, &forged, Timestamp::now()), Witnesses::new(trap, [name("liar")], []));
    assert!(ring.proves(KeyUse::NewEvents, event, &liar).await);

    assert!(!ring.proves_new(&forged, &via(&["resident"])).await);
    assert!(ring.proves_new(&dead, &via(&["resident"])).await);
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
    assert!(world.ring().await.proves_new(&dead, &all).await);
    assert!(asked.iter().all(|times| times.load(SeqCst) == 1));
}

#[tokio::test]
async fn a_member_can_carry_a_moderators_word_on_a_key_and_cannot_make_it_up() {
    let (moderator, dead) = (identity("moderator", "1", 1), identity("dead", "1", 2));
    let signers = [
        (identity("member", "1", 3), false),
        (identity("moderator", "1", 9), false),
        (identity("moderator", "1", 1), true),
    ];
    for (signer, counts) in signers {
        let mut world = World::new();
        world.owner(&moderator).await;
        let carried = countersign(&document(&dead), &signer);
        world.answering("member", serde_json::json!({ "server_keys": [carried] })).await;
        let ring = world.ring().await;
        assert!(ring.proves_new(&moderator, &via(&[])).await);

        let witnesses = via(&["moderator"]).carried_by(&name("member"));

        assert_eq!(ring.proves_new(&dead, &witnesses).await, counts);
    }
}

/// Anybody can be a moderator of some room, and what we pass on counts as our word in every other.
#[tokio::test]
async fn a_moderator_cannot_have_us_sign_what_a_thief_has_made_with_a_stolen_key() {
    let (old, new) = (identity("alice", "old", 1), identity("alice", "new", 2));
    let (moderator, now) = (identity("moderator", "1", 3), Timestamp::now());
    let retired =
        Key { id: old.key_id(), key: old.verify_key(), validity: Validity::Retired { at: now } };
    let current = |at| publish(&new, vec![retired.clone()], &[].into(), at);
    // A document's validity is cut to a week when it is read, but it is passed on as it is.
    let in_days = |days| Timestamp(now.0 + UInt::from(days * DAY));
    let offers = [
        (document(&old), false),
        (current(in_days(30)), false),
        (current(Timestamp(now.0 + UInt::from(DAY / 2))), true),
    ];
    for (offer, is_passed_on) in offers {
        let mut world = World::new();
        world.answering("alice", json!(current(now))).await;
        world.host("moderator", endorsing(&moderator, &offer)).await;
        let ring = world.ring().await;
        for signer in [&new, &moderator] {
            assert!(ring.proves_new(signer, &via(&[])).await);
        }

        ring.collect_endorsements(ruma::room_id!("!ours:a"), name("moderator"), [name("alice")])
            .await;

        let query = KeyQuery { server: name("alice"), keys: vec![(None, now)] };
        let given = ring.notarize(vec![query], caller()).await.unwrap();
        let given = given.iter().filter_map(|it| Document::check(it.json(), now));
        assert_eq!(given.count(), 1 + usize::from(is_passed_on));
    }
}

#[tokio::test]
async fn moderators_of_another_room_do_not_push_out_a_witnesses_signature() {
    let (mut world, alice) = (World::new(), identity("alice", "1", 1));
    let (hers, moderators) = (document(&alice), ["witness", "liar0", "liar1", "liar2"]);
    world.answering("alice", json!(hers)).await;
    for server in moderators {
        let moderator = identity(server, "1", 3);
        world.host(server, endorsing(&moderator, &hers)).await;
    }
    let ring = world.ring().await;
    assert!(ring.proves_new(&alice, &via(&[])).await);
    let passes_on_the_word_of = async |server: &str| {
        let query = KeyQuery { server: name("alice"), keys: vec![(None, Timestamp::now())] };
        let given = ring.notarize(vec![query], caller()).await.unwrap();
        given.iter().any(|it| json!(it.json())["signatures"].get(server).is_some())
    };

    for server in moderators {
        assert!(ring.proves_new(&identity(server, "1", 3), &via(&[])).await);
        let room = if server == "witness" {
            ruma::room_id!("!ours:a")
        } else {
            ruma::room_id!("!theirs:a")
        };
        ring.collect_endorsements(room, name(server), [name("alice")]).await;
        assert!(passes_on_the_word_of(server).await);
    }

    let is_kept = passes_on_the_word_of("witness").await;
    assert!(is_kept, "later moderators push out a witness's signature");
}

/// A server that answers every query for keys with `offer`, which it has signed.
fn endorsing(moderator: &Identity, offer: &RawValue) -> Router {
    let answer = json!(document(moderator));
    let endorsed = json!({ "server_keys": [countersign(offer, moderator)] });
    Router::new()
        .route("/_matrix/key/v2/query", axum::routing::post(async || Json(endorsed)))
        .fallback(async || Json(answer))
}

#[test]
fn a_mistyped_old_key_does_not_hide_the_current_one() {
    let alice = identity("alice", "1", 1);
    let mut fields = json!(document(&alice));
    fields["old_verify_keys"]["ed25519:old"] = json!({ "key": "no Base64!", "expired_ts": "then" });
    let signed = countersign(&serde_json::value::to_raw_value(&fields).unwrap(), &alice).unwrap();

    let keys = Document::check(&signed, Timestamp::now()).unwrap().keys;

    assert_eq!(Vec::from_iter(keys.into_iter().map(|key| key.id)), ["ed25519:1"]);
}
