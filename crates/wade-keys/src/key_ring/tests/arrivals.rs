//! First-hand keys that are asked for ahead of their use, and those who wait for them.

use futures_util::FutureExt;

use super::*;

#[tokio::test]
async fn keys_that_are_asked_for_ahead_come_first_hand_and_wake_those_who_wait() {
    let (mut world, dead, alive) =
        (World::new(), identity("dead", "1", 1), identity("alive", "1", 2));
    world.owner(&alive).await;
    world.witness("notary", &[&dead]).await;
    world.notaries.push(name("notary"));
    let ring = world.ring().await;
    let needs = [&dead, &alive].map(|it| Vec::from_iter(ring.lacking_for(&event(it))));
    let mut arrivals = Box::pin(join_all(needs.iter().map(|it| ring.until_one_comes(it))));
    assert!((&mut arrivals).now_or_never().is_none());

    ring.ask_first_hand(vec![name("dead"), name("alive")]);

    arrivals.await;
    for signer in [&dead, &alive] {
        assert!(ring.verifies(room_id!("!room:a"), &event(signer), KeyUse::FirstHandOnly));
    }
}

#[tokio::test]
async fn a_notary_that_fails_is_silent_and_one_that_has_no_key_is_not() {
    let mut world = World::new();
    world.witness("ignorant", &[]).await;
    world.notaries = vec![name("ignorant"), name("dead")];

    let needs = Vec::from_iter(KeyNeed::of(&event(&identity("gone", "1", 1))));

    assert_eq!(world.ring().await.silent_notaries(&needs).await, [name("dead")].into());
}
