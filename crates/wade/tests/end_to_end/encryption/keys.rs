//! Device keys, one-time keys and fallback keys.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use serde_json::json;

use super::{claim, device_keys, key_of, keys_named, upload_device_keys};
use crate::harness::World;

#[tokio::test]
async fn a_device_publishes_its_own_keys_until_it_logs_out() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    upload_device_keys(&ada, "hers").await;
    let forged = json!({ "device_keys": device_keys(&ada, "his") });
    bob.post("/keys/upload", forged).await.refused(400, "M_BAD_JSON");
    assert_eq!(key_of(&bob, &ada).await.as_deref(), Some("hers"));

    ada.post("/keys/upload", json!({ "one_time_keys": keys_named(["a"]) })).await.ok();
    ada.post("/logout", json!({})).await.ok();
    assert_eq!((key_of(&bob, &ada).await, claim(&bob, &ada).await), (None, None));
}

#[tokio::test]
async fn one_time_keys_go_oldest_first_and_then_the_fallback_key_stands_in() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let first =
        json!({ "one_time_keys": keys_named(["z"]), "fallback_keys": keys_named(["spare"]) });
    ada.post("/keys/upload", first).await.ok();
    let counts = ada.post("/keys/upload", json!({ "one_time_keys": keys_named(["z", "a"]) })).await;
    assert_eq!(counts.ok()["one_time_key_counts"], json!({ "signed_curve25519": 2 }));
    let other = json!({ "one_time_keys": { "signed_curve25519:a": { "key": "another" } } });
    ada.post("/keys/upload", other).await.refused(400, "M_INVALID_PARAM");

    for name in ["z", "a", "spare", "spare"] {
        assert_eq!(claim(&bob, &ada).await, Some(format!("signed_curve25519:{name}")));
    }
}

#[tokio::test]
async fn no_one_time_key_is_given_twice_despite_races_and_a_crash() {
    let mut server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    ada.post("/keys/upload", json!({ "one_time_keys": keys_named(0..30) })).await.ok();
    let mut given = join_all((0..20).map(|_| claim(&bob, &ada))).await;
    server.crash_and_restart().await;
    given.extend(join_all((0..20).map(|_| claim(&bob, &ada))).await);
    let given = Vec::from_iter(given.into_iter().flatten());
    assert_eq!((given.len(), BTreeSet::from_iter(&given).len()), (30, 30));
}

#[tokio::test]
async fn a_device_cannot_store_keys_without_bound() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    for keys in [keys_named(0..501), keys_named(["n".repeat(300)]), keys_named(["\0"])] {
        ada.post("/keys/upload", json!({ "one_time_keys": keys }))
            .await
            .refused(400, "M_INVALID_PARAM");
    }
    let huge = json!({ "device_keys": device_keys(&ada, &"k".repeat(20_000)) });
    ada.post("/keys/upload", huge).await.refused(413, "M_TOO_LARGE");
}
