//! Server-side key backups.

use serde_json::{Value, json};

use crate::harness::{User, World};

async fn create(user: &User) -> String {
    let algorithm =
        json!({ "algorithm": "m.megolm_backup.v1", "auth_data": { "public_key": "p" } });
    user.post("/room_keys/version", algorithm).await.text("version")
}

fn key(is_verified: bool, first_message_index: u32, forwarded_count: u32) -> Value {
    json!({
        "is_verified": is_verified,
        "first_message_index": first_message_index,
        "forwarded_count": forwarded_count,
        "session_data": {},
    })
}

#[tokio::test]
async fn a_backup_keeps_the_best_copy_of_each_key() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let path = format!("/room_keys/keys/!room:a.test/session?version={}", create(&ada).await);
    let improving = [key(false, 5, 5), key(false, 5, 4), key(false, 4, 9), key(true, 9, 9)];
    for (count, best) in improving.iter().enumerate() {
        for copy in improving[..=count].iter().rev() {
            assert_eq!(ada.put(&path, copy.clone()).await.ok()["count"], 1);
        }
        assert_eq!(ada.get(&path).await.ok(), *best);
    }
}

#[tokio::test]
async fn a_large_backup_comes_back_whole_and_only_to_its_owner() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let path = format!("/room_keys/keys?version={}", create(&ada).await);
    let room = |keys| json!({ "sessions": Value::from_iter((0..keys).map(|n| (n.to_string(), key(true, n, 0)))) });
    let all = json!({ "rooms": { "!a:a.test": room(2100), "!b:a.test": room(1) } });
    assert_eq!(ada.put(&path, all.clone()).await.ok()["count"], 2101);
    assert_eq!(ada.get(&path).await.ok(), all);
    bob.get(&path).await.refused(404, "M_NOT_FOUND");
    assert_eq!(ada.delete("/room_keys/keys/!a:a.test?version=1").await.ok()["count"], 1);
}

#[tokio::test]
async fn only_the_latest_backup_takes_keys_and_no_version_is_used_twice() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    ada.get("/room_keys/version").await.refused(404, "M_NOT_FOUND");
    let (old, new) = (create(&ada).await, create(&ada).await);
    let stale = ada.put(&format!("/room_keys/keys?version={old}"), json!({ "rooms": {} })).await;
    assert_eq!(stale.refused(403, "M_WRONG_ROOM_KEYS_VERSION")["current_version"], new);

    ada.delete(&format!("/room_keys/version/{new}")).await.ok();
    assert_eq!(ada.get("/room_keys/version").await.text("version"), old);
    assert!(![old, new].contains(&create(&ada).await));
}

#[tokio::test]
async fn one_backup_too_many_replaces_an_empty_one_or_is_refused() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let (mut full, mut empty) = (Vec::new(), 0);
    while full.len() < 16 {
        let path = format!("/room_keys/keys/!room:a.test/session?version={}", create(&ada).await);
        if full.len() == 1 && empty < 20 {
            empty += 1;
            continue;
        }
        ada.put(&path, key(true, 0, 0)).await.ok();
        full.push(path);
    }
    let another = json!({ "algorithm": "m.megolm_backup.v1", "auth_data": {} });
    ada.post("/room_keys/version", another).await.refused(403, "M_FORBIDDEN");
    for path in full {
        ada.get(&path).await.ok();
    }
}

#[tokio::test]
async fn a_backups_etag_changes_only_with_its_keys() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let path = format!("/room_keys/keys/!room:a.test/session?version={}", create(&ada).await);
    let empty = ada.get("/room_keys/version").await.text("etag");
    assert_eq!(ada.delete(&path).await.text("etag"), empty);
    let first = ada.put(&path, key(true, 5, 0)).await.text("etag");
    assert_ne!(first, empty);
    for no_better in [key(true, 5, 0), key(false, 0, 0)] {
        assert_eq!(ada.put(&path, no_better).await.text("etag"), first);
    }
    let better = ada.put(&path, key(true, 4, 0)).await.text("etag");
    assert_ne!(better, first);
    assert_ne!(ada.delete(&path).await.text("etag"), better);
}
