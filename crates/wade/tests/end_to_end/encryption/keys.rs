//! Device keys, one-time keys and fallback keys.

use std::{collections::BTreeSet, fs, future, time::Duration};

use axum::{Json, Router, routing::post};
use futures_util::future::join_all;
use serde_json::{Value, json};
use tokio::{sync::watch, time::sleep};

use super::{
    Syncs, claim, device_keys, encrypted_room, key_of, keys_named, query, upload_device_keys,
};
use crate::harness::{Puppet, User, World};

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
async fn claims_for_overlapping_groups_of_users_give_each_key_once() {
    let server = World::new().wade().await;
    let mut users = Vec::new();
    for name in ["ada", "bob", "cy"] {
        let user = server.user(name).await;
        let keys =
            json!({ "one_time_keys": keys_named(0..6), "fallback_keys": keys_named(["spare"]) });
        user.post("/keys/upload", keys).await.ok();
        users.push(user);
    }
    let claim_without = async |place: usize| {
        let others = users.iter().filter(|user| user.id != users[place % 3].id);
        let wanted = others.map(|it| (&it.id, json!({ &it.device_id: "signed_curve25519" })));
        let body = json!({ "one_time_keys": Value::from_iter(wanted) });
        users[place % 3].post("/keys/claim", body).await.ok()
    };
    let answers = join_all((0..12).map(claim_without)).await;
    for user in &users {
        let keys = answers.iter().map(|it| &it["one_time_keys"][&user.id][&user.device_id]);
        let keys = keys.filter_map(Value::as_object).flat_map(|keys| keys.values());
        let mut names = Vec::from_iter(keys.filter_map(|key| key["key"].as_str()));
        names.sort_unstable();
        assert_eq!(names, ["0", "1", "2", "3", "4", "5", "spare", "spare"]);
    }
}

#[tokio::test]
async fn a_device_cannot_store_keys_without_bound() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    for keys in [keys_named(0..501), keys_named(["n".repeat(300)])] {
        ada.post("/keys/upload", json!({ "one_time_keys": keys }))
            .await
            .refused(400, "M_INVALID_PARAM");
    }
    let huge = json!({ "device_keys": device_keys(&ada, &"k".repeat(20_000)) });
    ada.post("/keys/upload", huge).await.refused(413, "M_TOO_LARGE");
}

#[tokio::test]
async fn a_sync_says_how_many_keys_are_left() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let stock = async || {
        let mut sync = ada.sync(None).await;
        let count = sync["device_one_time_keys_count"]["signed_curve25519"].take();
        json!([count, sync["device_unused_fallback_key_types"]])
    };
    assert_eq!(stock().await, json!([0, []]));
    let keys =
        json!({ "one_time_keys": keys_named(["a"]), "fallback_keys": keys_named(["spare"]) });
    ada.post("/keys/upload", keys).await.ok();
    for left in [1, 0] {
        assert_eq!(stock().await, json!([left, ["signed_curve25519"]]));
        claim(&bob, &ada).await;
    }
    assert_eq!(stock().await, json!([0, []]));
}

#[tokio::test]
async fn a_stranger_cannot_use_up_the_keys_that_members_need() {
    let world = World::new();
    let (home, friend, stranger) = tokio::join!(world.wade(), world.wade(), world.wade());
    let (ada, bob, eve) =
        (home.user("ada").await, friend.user("bob").await, stranger.user("eve").await);
    bob.join(&encrypted_room(&ada).await, home.name()).await;
    let keys =
        json!({ "one_time_keys": keys_named(10..40), "fallback_keys": keys_named(["spare"]) });
    ada.post("/keys/upload", keys).await.ok();
    for number in 10..40 {
        let name = if number < 20 { number.to_string() } else { "spare".to_owned() };
        assert_eq!(claim(&eve, &ada).await, Some(format!("signed_curve25519:{name}")));
    }
    for number in 20..40 {
        assert_eq!(claim(&bob, &ada).await, Some(format!("signed_curve25519:{number}")));
    }
}

#[tokio::test]
async fn a_restored_backup_gives_no_key_again_and_has_peers_fetch_the_devices_anew() {
    let world = World::on_sqlite();
    let (mut home, other) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (home.user("ada").await, other.user("bob").await);
    let room = encrypted_room(&ada).await;
    bob.join(&room, home.name()).await;
    bob.state(&room).await;
    ada.post("/keys/upload", json!({ "one_time_keys": keys_named(["a"]) })).await.ok();
    let backup = world.folder("backup");
    assert!(home.command("backup").arg(&backup).output().unwrap().status.success());

    assert!(claim(&bob, &ada).await.is_some());
    let (mut syncs, lost) = (Syncs::from_now(&bob).await, ada.on_another_device().await);
    upload_device_keys(&lost, "lost").await;
    syncs.until_listed("changed", &ada.id).await;
    while key_of(&bob, &lost).await.is_none() {
        syncs.until_listed("changed", &ada.id).await;
    }
    home.kill();
    fs::remove_dir_all(home.data_dir()).unwrap();
    assert!(home.command("restore").arg(&backup).output().unwrap().status.success());
    home.start().await;

    assert_eq!(claim(&bob, &ada).await, None);
    ada.post("/keys/upload", json!({ "one_time_keys": keys_named(["a"]) })).await.ok();
    assert_eq!(claim(&bob, &ada).await, None, "the upload was a repeat");
    while key_of(&bob, &lost).await.is_some() {
        syncs.until_listed("changed", &ada.id).await;
    }
    ada.post("/keys/upload", json!({ "one_time_keys": keys_named(["b"]) })).await.ok();
    home.crash_and_restart().await;
    assert!(claim(&bob, &ada).await.is_some(), "only the first start discards keys");
}

#[tokio::test]
async fn a_user_cannot_have_us_contact_any_number_of_unknown_servers() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    // Wade does not connect to this address, so each attempt fails at once.
    let users = |about: Value| {
        Value::from_iter((1..=300).map(|port| (format!("@u:127.0.0.2:{port}"), about.clone())))
    };
    let answer = ada.post("/keys/query", json!({ "device_keys": users(json!([])) })).await.ok();
    let failures = answer["failures"].as_object().unwrap().values();
    assert!((150..=200).contains(&failures.filter(|it| it["status"] == 429).count()), "{answer}");
    let messages = json!({ "messages": users(json!({ "*": {} })) });
    ada.put("/sendToDevice/test/1", messages).await.refused(429, "M_LIMIT_EXCEEDED");
}

#[tokio::test]
async fn a_peer_may_write_null_for_the_keys_that_it_does_not_have() {
    let world = World::new();
    let ((far, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let (ada, bob) = (home.user("ada").await, far.user("bob").await);
    upload_device_keys(&bob, "first").await;
    gate.falsify("/user/keys/query", |answer| answer["master_keys"] = json!(null));
    assert_eq!(key_of(&ada, &bob).await.as_deref(), Some("first"));
}

const QUERY_ROUTE: &str = "/_matrix/federation/v1/user/keys/query";

/// A server whose users have one device each. Only its `script` has `devices`, each with `filling`.
/// If that has none, the answer also has a malformed user ID.
async fn with_a_script(world: &World, devices: usize, filling: Value) -> Puppet {
    let answer = async move |Json(query): Json<Value>| {
        let keys = |user: &String| {
            let (count, filling) = if user.starts_with("@script") {
                (devices, filling.to_string())
            } else {
                (1, "0".into())
            };
            let device = |n| format!(r#""D{n}":{{"user_id":"{user}","x":{filling}}}"#);
            format!(r#""{user}":{{{}}}"#, Vec::from_iter((0..count).map(device)).join(","))
        };
        let users = Vec::from_iter(query["device_keys"].as_object().unwrap().keys().map(keys));
        let malformed = if devices == 0 { r#""no user":{},"# } else { "" };
        format!(r#"{{"device_keys":{{{malformed}{}}}}}"#, users.join(","))
    };
    Puppet::serving(world, Router::new().route(QUERY_ROUTE, post(answer))).await
}

#[tokio::test]
async fn keys_that_are_full_of_tiny_objects_take_little_memory() {
    let world = World::new();
    let junk = json!(vec![json!({ "": { "": { "": { "": 0 } } } }); 300]);
    let (server, peer) = tokio::join!(world.wade(), with_a_script(&world, 400, junk));
    let (ada, script) = (server.user("ada").await, format!("@script:{}", peer.name()));
    let before = server.peak_memory_mib();
    let answer = ada.post("/keys/query", json!({ "device_keys": { &script: [] } })).await.ok();
    assert_eq!(answer["device_keys"][&script].as_object().unwrap().len(), 400);
    assert!(server.peak_memory_mib() < before + 100);
}

#[tokio::test]
async fn the_answers_to_one_query_are_bounded_together_and_small_ones_always_fit() {
    let world = World::new();
    let server = world.wade().await;
    let ada = server.user("ada").await;
    let greedy =
        join_all((0..8).map(|_| with_a_script(&world, 500, json!("x".repeat(14_000))))).await;
    let honest = with_a_script(&world, 1, json!(0)).await;
    let script = |peer: &Puppet| format!("@script:{}", peer.name());
    let all = Value::from_iter(greedy.iter().chain([&honest]).map(|it| (script(it), json!([]))));
    let answer = ada.post("/keys/query", json!({ "device_keys": all })).await.ok();
    assert!(answer["device_keys"][script(&honest)]["D0"].is_object());
    assert!(answer["failures"].as_object().unwrap().len() >= 5, "56 MB were held at once");
}

#[tokio::test]
async fn a_user_with_too_many_devices_or_a_malformed_name_hides_nobody_elses_keys() {
    let world = World::new();
    let server = world.wade().await;
    let ada = server.user("ada").await;
    for devices in [600, 0] {
        let peer = with_a_script(&world, devices, json!("x".repeat(15_000))).await;
        let [bob, script, zoe] =
            ["bob", "script", "zoe"].map(|it| format!("@{it}:{}", peer.name()));
        let query =
            json!({ "device_keys": { &bob: [], &script: [], &zoe: [] }, "timeout": 30_000 });
        let answer = ada.post("/keys/query", query).await.ok();
        assert!([bob, zoe].iter().all(|user| answer["device_keys"][user]["D0"].is_object()));
        assert_eq!(answer["failures"][peer.name()].is_object(), devices > 0);
    }
}

#[tokio::test]
async fn a_claim_may_name_more_users_of_one_server_than_it_takes_at_once() {
    let world = World::new();
    let (home, away) = tokio::join!(world.wade(), world.wade());
    let (ada, zoe) = (home.user("ada").await, away.user("zoe").await);
    zoe.post("/keys/upload", json!({ "one_time_keys": keys_named(["a"]) })).await.ok();
    let users = (0..1100).map(|n| format!("@user{n}:{}", away.name())).chain([zoe.id.clone()]);
    let wanted =
        Value::from_iter(users.map(|it| (it, json!({ &zoe.device_id: "signed_curve25519" }))));
    let answer = ada.post("/keys/claim", json!({ "one_time_keys": wanted })).await.ok();
    assert!(answer["one_time_keys"][&zoe.id][&zoe.device_id].is_object(), "{answer}");
}

#[tokio::test]
async fn a_repeated_upload_does_not_bring_back_a_key_that_was_claimed() {
    let mut server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let upload = json!({ "one_time_keys": keys_named(["a", "b"]) });
    ada.post("/keys/upload", upload.clone()).await.ok();
    assert_eq!(claim(&bob, &ada).await.as_deref(), Some("signed_curve25519:a"));
    server.crash_and_restart().await;
    ada.post("/keys/upload", upload).await.ok();
    assert_eq!(claim(&bob, &ada).await.as_deref(), Some("signed_curve25519:b"));
    assert_eq!(claim(&bob, &ada).await, None);
}

#[tokio::test]
async fn many_queries_at_once_take_little_memory() {
    let world = World::new();
    let (server, mut queries) = (world.wade().await, Vec::new());
    let greedy = with_a_script(&world, 500, json!("x".repeat(14_000))).await;
    let silent = Router::new().route(QUERY_ROUTE, post(future::pending::<()>));
    let silent = Puppet::serving(&world, silent).await;
    for number in 0..40 {
        let asker = server.user(&format!("user{number}")).await;
        let users = [&greedy, &silent].map(|it| (format!("@script:{}", it.name()), json!([])));
        let query = json!({ "device_keys": Value::from_iter(users), "timeout": 25_000 });
        queries.push(async move { asker.post("/keys/query", query).await });
    }
    let most = server.peak_memory_mib() + 200;
    let until_over = async {
        while server.peak_memory_mib() < most {
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        _ = join_all(queries) => {}
        () = until_over => {}
    }
    let is_bounded = server.peak_memory_mib() < most;
    assert!(is_bounded, "each key query that is under way holds its own answers");
}

#[tokio::test]
async fn one_request_may_go_to_more_unknown_servers_than_the_rate_has_at_once() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let users = (1..=150).map(|port| (format!("@u:127.0.0.2:{port}"), json!({ "*": {} })));
    ada.put("/sendToDevice/test/1", json!({ "messages": Value::from_iter(users) })).await.ok();
}

/// Whether a query about a thousand users gets the keys of one who is alone on their server and has
/// that many `bytes` of them, while another server gives no usable answer, and hangs when asked again.
async fn is_heard_beside_a_hog(bytes: usize) -> bool {
    let (world, asked) = (World::new(), watch::Sender::new(0));
    let (count, hogging) = (asked.clone(), asked.subscribe());
    let hog = async move || {
        count.send_modify(|count| *count += 1);
        if *count.borrow() > 1 {
            future::pending::<()>().await;
        }
        "{ Too large"
    };
    let honest = async move |Json(query): Json<Value>| {
        hogging.clone().wait_for(|count| *count > 1).await.unwrap();
        let user = query["device_keys"].as_object().unwrap().keys().next().unwrap().clone();
        let device = |n| (format!("D{n}"), json!({ "user_id": user, "x": "x".repeat(1000) }));
        Json(json!({ "device_keys": { &user: Value::from_iter((0..bytes / 1000).map(device)) } }))
    };
    let (server, hog, honest) = tokio::join!(
        world.wade(),
        Puppet::serving(&world, Router::new().route(QUERY_ROUTE, post(hog))),
        Puppet::serving(&world, Router::new().route(QUERY_ROUTE, post(honest))),
    );
    let crowd = (0..1000).map(|number| format!("@user{number}:127.0.0.2:1"));
    let users = crowd.chain([&hog, &honest].map(|it| it.user().to_string()));
    let users = users.chain([format!("@second:{}", hog.name())]);
    let query = json!({ "device_keys": Value::from_iter(users.map(|it| (it, json!([])))) });
    let answer = server.user("ada").await.post("/keys/query", query).await.ok();
    answer["device_keys"][honest.user().as_str()]["D0"].is_object()
}

#[tokio::test]
async fn a_small_server_has_room_for_many_devices_in_a_query_about_many_users() {
    assert!(is_heard_beside_a_hog(40_000).await);
}

#[tokio::test]
async fn a_server_that_hangs_keeps_back_no_large_answer_of_another() {
    let is_heard = is_heard_beside_a_hog(4_000_000).await;
    assert!(is_heard, "a server that hangs keeps back another's large answer");
}

#[tokio::test]
#[should_panic(expected = "known issue: a member has used up the one-time keys")]
async fn a_member_that_keeps_claiming_one_time_keys_leaves_the_last_for_other_servers() {
    let world = World::new();
    let (home, greedy, modest) = tokio::join!(world.wade(), world.wade(), world.wade());
    let (ada, eve, bob) = tokio::join!(home.user("ada"), greedy.user("eve"), modest.user("bob"));
    let room = ada.create_public_room().await;
    for user in [&eve, &bob] {
        user.join(&room, home.name()).await;
    }
    let key = |name: String| (format!("signed_curve25519:{name}"), json!({ "key": name }));
    let one_time = Value::from_iter((0..30).map(|n| key(format!("once{n}"))));
    let fallback = Value::from_iter([key("fallback".into())]);
    let keys = json!({ "one_time_keys": one_time, "fallback_keys": fallback });
    ada.post("/keys/upload", keys).await.ok();
    let wanted = json!({ "one_time_keys": { &ada.id: { &ada.device_id: "signed_curve25519" } } });
    let claim = async |user: &User| {
        let answer = user.post("/keys/claim", wanted.clone()).await.ok();
        answer["one_time_keys"][&ada.id][&ada.device_id].to_string()
    };

    for _ in 0..31 {
        assert!(claim(&eve).await.contains("key"));
    }

    assert!(
        claim(&bob).await.contains("once"),
        "known issue: a member has used up the one-time keys"
    );
}

#[tokio::test]
async fn an_answer_that_says_nothing_of_a_users_devices_is_not_taken_to_deny_them() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let (ada, bob) = tokio::join!(hub.user("ada"), home.user("bob"));
    upload_device_keys(&ada, "hers").await;
    let room = encrypted_room(&ada).await;
    bob.join(&room, hub.name()).await;
    crate::joining::converge(&ada, &bob, &room).await;

    gate.invent("/user/keys/", json!({ "status": "maintenance" }));
    let wanted = json!({ "one_time_keys": { &ada.id: { &ada.device_id: "signed_curve25519" } } });
    for answer in [query(&bob, &ada).await, bob.post("/keys/claim", wanted).await.ok()] {
        assert!(answer["failures"].get(hub.name()).is_some(), "{answer}");
    }
    gate.invent_nothing();
    gate.invent("/user/keys/", json!({ "device_keys": {} }));
    assert_eq!(key_of(&bob, &ada).await, None);

    gate.invent_nothing();
    assert_eq!(key_of(&bob, &ada).await.as_deref(), Some("hers"));
}
