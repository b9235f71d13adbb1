//! Servers that go on sending, and give no key.

use std::time::Duration;

use super::*;

#[tokio::test]
async fn a_signer_counts_as_silent_from_a_failed_search_until_any_key_of_its_own_comes() {
    let (mut world, alice) = (World::new(), identity("alice", "1", 1));
    let is_back = Arc::new(AtomicUsize::new(0));
    let (flag, keys) = (is_back.clone(), json!(document(&alice)));
    let answer =
        move |_: Bytes| async move { Json(if flag.load(SeqCst) > 0 { keys } else { json!({}) }) };
    world.host("alice", Router::new().fallback(answer)).await;
    let mut ring = world.ring().await;
    Arc::get_mut(&mut ring.0).unwrap().trusted.witnesses = false;
    let need = KeyNeed::of(&event(&identity("alice", "2", 2))).next().unwrap();
    assert!(ring.lacks_every_key(&need) && !ring.has_just_failed(&need));

    assert!(!ring.proves(KeyUse::FirstHandOnly, event(&alice), &via(&[])).await);
    assert!(ring.sought_in_vain_for(&alice.server_name) > Duration::ZERO);

    is_back.store(1, SeqCst);
    while !ring.proves(KeyUse::FirstHandOnly, event(&alice), &via(&[])).await {}
    // Another copy of an event may have the key that we hold.
    assert!(!ring.lacks_every_key(&need) && !ring.has_just_failed(&need));
}
