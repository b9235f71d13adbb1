//! What strangers and witnesses can make the key ring hold.

use ruma::{MilliSecondsSinceUnixEpoch as Timestamp, UInt, room_id};
use wade_limits::{members::TESTIMONY_BYTES, strangers::CACHED_KEY_BYTES};

use super::{
    Document, Key, KeyQuery, KeyRing, Validity, World, caller, identity, name, publish, queries,
    via,
};
use crate::{Witnesses, key_ring::testimony::Account};

/// A document that is nearly as large as one may be and still be passed on.
fn heavy(server: &str) -> Document {
    let (owner, now) = (identity(server, "1", 1), Timestamp::now());
    let old = |n| Key {
        id: format!("ed25519:{n:0128}"),
        key: owner.verify_key(),
        validity: Validity::Retired { at: now },
    };
    Document::check(&publish(&owner, (0..30).map(old).collect(), &[].into(), now), now).unwrap()
}

#[tokio::test]
async fn a_strangers_keys_are_never_saved_and_make_way_for_others() {
    let (mut world, alice) = (World::new(), identity("alice", "1", 1));
    world.owner(&alice).await;
    world.owner(&identity("stranger", "1", 2)).await;
    let ring = world.ring().await;
    assert!(ring.proves_new(&alice, &via(&[])).await);
    assert!(
        ring.refresh_request_key(&name("stranger"), "ed25519:1", Some(caller())).await.is_some()
    );
    ring.0.ring.save().await.unwrap();
    assert!(!world.ring().await.has_met(&name("stranger")));

    for n in 0..600 {
        let document = heavy(&format!("stranger{n}"));
        ring.0
            .ring
            .update_or_cache(&document.server.clone(), |held| held.learn_from_owner(document));
    }

    let cached = ring.0.ring.gather(|_, held| (!held.is_kept).then(|| held.weight()));
    assert!(cached.len() < 600 && cached.iter().sum::<usize>() <= CACHED_KEY_BYTES);
    assert_eq!(ring.announced().borrow().len(), cached.len() + 2);
    assert!(ring.knows(&alice));
}

#[tokio::test]
async fn a_rooms_witnesses_take_bounded_memory_and_can_still_contradict_a_key() {
    let (mut world, dead) = (World::new(), identity("dead", "1", 2));
    world.witness("moderator", &[&dead]).await;
    let (ring, moderator) = (world.ring().await, via(&["moderator"]));
    assert!(ring.proves_old(&dead, &moderator).await);
    let (room, keys) = (&moderator.room, heavy("invented").keys);
    let say = |ring: &KeyRing, room, witness, server: &str| {
        let account = Account { witness: name(witness), keys: keys.clone() };
        ring.0.ring.hear(&Witnesses::none(room), &name(server), vec![account]);
    };

    (0..10_000).for_each(|n| say(&ring, room, "moderator", &format!("invented{n}")));

    let weights = ring.0.ring.gather(|_, held| Some(held.testimony_weight(room)));
    assert!(weights.iter().sum::<usize>() < TESTIMONY_BYTES.each + (32 << 10));
    assert!(weights.len() < 4000 && ring.knows(&dead));
    say(&ring, room, "honest", "dead");
    assert!(!ring.knows(&dead));
    assert_eq!(ring.disputed(), [name("dead")]);
    assert!(!ring.proves_old(&dead, &moderator).await);

    let other = room_id!("!other:a");
    say(&ring, other, "honest", "gone");
    assert_eq!(ring.0.ring.read(&name("gone"), |held| Some(held.has_any_for(other))), Some(true));
}

#[tokio::test]
#[should_panic(expected = "known issue: many names use up a room's memory for keys")]
async fn a_room_learns_a_dead_servers_key_after_a_hundred_names_have_brought_invented_ones() {
    let (ring, room) = (World::new().ring().await, room_id!("!room:a"));
    let keys = heavy("invented").keys;
    let bring = |member: &str, server: &str| {
        let account = Account { witness: name("moderator"), keys: keys.clone() };
        let witnesses = Witnesses::none(room).carried_by(&name(member));
        ring.0.ring.hear(&witnesses, &name(server), vec![account]);
        ring.0.ring.read(&name(server), |held| Some(held.has_any_for(room))) == Some(true)
    };
    assert!(bring("honest", "dead"));

    (0..10_000).for_each(|n| _ = bring(&format!("name{}", n / 100), &format!("invented{n}")));

    assert!(bring("honest", "gone"), "known issue: many names use up a room's memory for keys");
}

#[tokio::test]
async fn a_notarys_answer_has_a_bounded_size() {
    let ring = World::new().ring().await;
    let mut all = Vec::new();
    for n in 0..700 {
        let document = heavy(&format!("member{n}"));
        let server = document.server.clone();
        ring.0.ring.update(&server, |held| held.learn_from_owner(document));
        all.push(KeyQuery { server, keys: vec![(None, Timestamp(UInt::MIN))] });
    }

    let answer = ring.notarize(all, caller()).await.unwrap();

    let bytes = answer.iter().map(|document| document.json().get().len()).sum::<usize>();
    assert!((queries::MAX_ANSWER_BYTES * 9 / 10..queries::MAX_ANSWER_BYTES).contains(&bytes));
}

#[tokio::test]
async fn the_keys_that_are_kept_have_a_total_and_heavy_ones_leave_room_for_honest_ones() {
    let (mut world, alice) = (World::new(), identity("alice", "1", 1));
    world.owner(&alice).await;
    let (ring, document) = (world.ring().await, heavy("invented"));

    for server in (0..4500).map(|n| name(&format!("invented{n}"))) {
        // It may begin small, and grow once it is kept.
        ring.0.ring.update(&server, |_| {});
        ring.0.ring.update_or_cache(&server, |held| held.learn_from_owner(document.clone()));
    }
    assert!(ring.proves_new(&alice, &via(&[])).await);

    let kept = ring.0.ring.gather(|_, held| held.is_kept.then(|| held.weight()));
    assert!(kept.iter().sum::<usize>() <= 96 << 20);
    assert_eq!(ring.0.ring.read(&alice.server_name, |held| Some(held.is_kept)), Some(true));
}

fn use_up_the_testimony(ring: &KeyRing, witnesses: &Witnesses) {
    let keys = heavy("invented").keys;
    for server in (0..5000).map(|n| name(&format!("invented{n}"))) {
        let account = Account { witness: name("moderator"), keys: keys.clone() };
        ring.0.ring.hear(witnesses, &server, vec![account]);
    }
}

#[tokio::test]
async fn a_room_learns_a_dead_servers_key_however_many_servers_one_member_has_invented() {
    let (mut world, dead) = (World::new(), identity("dead", "1", 2));
    world.witness("moderator", &[&dead]).await;
    let (ring, witnesses) = (world.ring().await, via(&["moderator"]));

    use_up_the_testimony(&ring, &witnesses.clone().carried_by(&name("eve")));

    assert!(ring.proves_old(&dead, &witnesses.carried_by(&name("honest"))).await);
}

#[tokio::test]
async fn a_liar_who_is_over_its_share_cannot_make_us_forget_an_honest_witness() {
    let (mut world, dead) = (World::new(), identity("dead", "1", 2));
    let forged = identity("dead", "1", 3);
    world.witness("honest", &[&dead]).await;
    world.witness("moderator", &[&forged]).await;
    let (ring, liar) = (world.ring().await, |member| via(&["moderator"]).carried_by(&name(member)));
    assert!(ring.proves_old(&dead, &via(&["honest"])).await);

    use_up_the_testimony(&ring, &liar("eve"));
    let objection = Account { witness: name("moderator"), keys: Vec::new() };
    ring.0.ring.hear(&liar("eve"), &dead.server_name, vec![objection]);

    assert!(!ring.proves_old(&forged, &liar("mallory")).await);
}

#[tokio::test]
async fn the_servers_that_one_rooms_members_invent_leave_room_for_another_rooms_keys() {
    let world = World::new();
    let (ring, now) = (world.ring().await, Timestamp::now());
    let document = publish(&identity("any", "1", 1), Vec::new(), &[].into(), now);
    let document = Document::check(&document, now).unwrap();
    let meet = |room, server: &str| {
        ring.0.ring.update_or_cache(&name(server), |held| held.learn_from_owner(document.clone()));
        ring.keep(room, &name(server));
    };

    (0..12_000).for_each(|n| meet(room_id!("!hostile:a"), &format!("invented{n}")));
    meet(room_id!("!other:a"), "honest");

    ring.0.ring.save().await.unwrap();
    let restarted = world.ring().await;
    assert!(restarted.has_met(&name("honest")) && !restarted.has_met(&name("invented11999")));
}
