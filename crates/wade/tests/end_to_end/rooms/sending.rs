use http::Method;
use serde_json::json;
use wade_store::{Database, Sqlite};

use crate::harness::{Server, World, eventually, texts};

#[tokio::test]
async fn a_transaction_makes_one_event_even_across_a_crash() {
    let mut hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let phone = ada.on_another_device().await;
    let room = ada.create_public_room().await;
    let (path, body) = (format!("/rooms/{room}/send/m.room.message/1"), json!({ "body": "Once" }));

    let racing = tokio::join!(ada.put(&path, body.clone()), ada.put(&path, body.clone()));
    let sent = racing.0.text("event_id");
    assert_eq!(racing.1.text("event_id"), sent);
    let target = ada.say(&room, "Regretted").await;
    let redact = format!("/rooms/{room}/redact/{target}/1");
    let redaction = ada.put(&redact, json!({})).await.text("event_id");

    hub.crash_and_restart().await;
    assert_eq!(ada.put(&path, json!({ "body": "Twice" })).await.text("event_id"), sent);
    assert_eq!(ada.put(&redact, json!({})).await.text("event_id"), redaction);
    assert_ne!(phone.put(&path, json!({ "body": "Phone" })).await.text("event_id"), sent);
    assert_eq!(ada.history(&room).await, ["Once", "Phone"]);

    assert_eq!(ada.sees(&room, &sent).await["unsigned"]["transaction_id"], "1");
    assert_eq!(phone.sees(&room, &sent).await["unsigned"].get("transaction_id"), None);
}

/// A registration is followed by a commit that no request waits for.
async fn announces_its_devices(server: &Server) {
    let sql = "SELECT user_id FROM device_lists WHERE announced < version";
    let is_done = || match server.postgres() {
        Some((cluster, url)) => cluster.sql(url, sql).unwrap().is_empty(),
        None => {
            let database = Sqlite::open(&server.data_dir().join(Sqlite::FILE)).unwrap();
            database.query(sql, &[]).unwrap().is_empty()
        }
    };
    eventually("the devices are announced", async || is_done().then_some(())).await;
}

#[tokio::test]
async fn a_bad_event_gets_the_specifications_error_and_changes_nothing() {
    let hub = World::new().wade().await;
    let (ada, eve) = (hub.user("ada").await, hub.user("eve").await);
    announces_its_devices(&hub).await;
    let room = ada.create_public_room().await;
    let token = ada.sync(None).await["next_batch"].clone();

    let refusals = [
        ("{\"body\":".to_owned(), 400, "M_NOT_JSON"),
        ("[]".to_owned(), 400, "M_BAD_JSON"),
        ("{\"n\":1.5}".to_owned(), 400, "M_BAD_JSON"),
        ("{\"n\":9007199254740992}".to_owned(), 400, "M_BAD_JSON"),
        (format!("{{\"n\":{}{}}}", "[".repeat(126), "]".repeat(126)), 400, "M_BAD_JSON"),
        (json!({ "body": "x".repeat(65_500) }).to_string(), 413, "M_TOO_LARGE"),
    ];
    let send = format!("/rooms/{room}/send/m.room.message/1");
    for path in [&send, &format!("/rooms/{room}/state/m.room.topic")] {
        for (body, status, errcode) in refusals.clone() {
            ada.request(Method::PUT, path, body).await.refused(status, errcode);
        }
        eve.put(path, json!({})).await.refused(403, "M_FORBIDDEN");
    }
    ada.try_say("!unknown:example.org", "Hello?").await.refused(403, "M_FORBIDDEN");
    let state = |key: &str| format!("/rooms/{room}/state/{key}");
    ada.put(&state("m.room.create"), json!({})).await.refused(400, "M_BAD_JSON");
    let creator_listed = json!({ "users": { &ada.id: 100 } });
    ada.put(&state("m.room.power_levels"), creator_listed).await.refused(400, "M_BAD_JSON");
    ada.put(&state(&format!("org.example/{}", eve.id)), json!({}))
        .await
        .refused(403, "M_FORBIDDEN");
    ada.put(&state(&"x".repeat(256)), json!({})).await.refused(400, "M_BAD_JSON");
    ada.put(&state("m.room.member/nobody"), json!({})).await.refused(400, "M_BAD_JSON");

    assert_eq!(ada.sync(None).await["next_batch"], token, "nothing was committed");
    ada.put(&send, json!({ "body": "The transaction ID is still free" })).await.ok();
}

#[tokio::test]
async fn setting_state_to_what_it_is_makes_no_event() {
    let hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let room = ada.create_public_room().await;
    let first = ada.set_topic(&room, "Tides").await;
    assert_eq!(ada.set_topic(&room, "Tides").await, first);

    let second = ada.set_topic(&room, "Locks").await;
    let event = ada.content(&room, "m.room.topic?format=event").await.ok();
    assert_eq!((&event["event_id"], &event["room_id"]), (&json!(second), &json!(room)));
    assert_eq!(event["unsigned"]["replaces_state"], first);
    assert_eq!(event["unsigned"]["prev_sender"], ada.id);
    assert_eq!(event["unsigned"]["prev_content"], json!({ "topic": "Tides" }));
    ada.content(&room, "m.room.avatar").await.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn a_user_redacts_their_own_events_and_a_moderator_anyones() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    for version in ["10", "12"] {
        let room =
            ada.create_room(json!({ "preset": "public_chat", "room_version": version })).await;
        bob.join(&room, hub.name()).await;
        let kept = ada.say(&room, "Kept").await;
        let (slip, spam) = (bob.say(&room, "Slip").await, bob.say(&room, "Spam").await);
        let redact = |event: &str| format!("/rooms/{room}/redact/{event}/1");

        bob.put(&redact(&kept), json!({})).await.refused(403, "M_FORBIDDEN");
        let by_hand = format!("/rooms/{room}/send/m.room.redaction/1");
        bob.put(&by_hand, json!({ "redacts": kept })).await.refused(403, "M_FORBIDDEN");
        bob.put(&redact(&slip), json!({})).await.ok();
        let redaction = ada.put(&redact(&spam), json!({ "reason": "Spam" })).await.text("event_id");

        assert_eq!(bob.history(&room).await, ["Kept"]);
        let event = bob.event(&room, &spam).await.ok();
        assert_eq!(event["content"], json!({}));
        for shown in [&event["unsigned"]["redacted_because"], &bob.sees(&room, &redaction).await] {
            assert_eq!(shown["redacts"], spam);
            assert_eq!(shown["content"], json!({ "reason": "Spam", "redacts": spam }));
        }
    }
}

#[tokio::test]
async fn redacted_state_is_gone_from_every_answer() {
    let hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let room = ada.create_public_room().await;
    let secret = ada.set_topic(&room, "Secret").await;
    ada.put(&format!("/rooms/{room}/redact/{secret}/1"), json!({})).await.ok();

    let state = ada.get(&format!("/rooms/{room}/state")).await.ok();
    assert!(texts(&state, "/event_id").contains(&secret));
    let content = ada.content(&room, "m.room.topic").await.ok();
    ada.set_topic(&room, "Public").await;
    for answer in [state, content, ada.sync(None).await] {
        assert!(!answer.to_string().contains("Secret"), "{answer}");
    }
}

#[tokio::test]
async fn a_transaction_id_of_any_length_and_a_nul_in_it_or_the_body_are_accepted() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    // Random, so that no database can compress it.
    let long: String = (0..8192).map(|_| rand::random_range('a'..='z')).collect();

    // Synapse on PostgreSQL could not store it.
    assert_eq!(ada.put(&format!("/rooms/{room}/send/with%00nul/1"), json!({})).await.status, 400);
    for id in ["nul\0", &long] {
        let path = format!("/rooms/{room}/send/org.example.note/{}", crate::harness::escape(id));
        let send = async || ada.put(&path, json!({ "body": "\0" })).await.text("event_id");
        let event_id = send().await;
        assert_eq!(send().await, event_id);
        let event = ada.sees(&room, &event_id).await;
        assert_eq!(event["content"]["body"], "\0");
        assert_eq!(event["unsigned"]["transaction_id"], id);
    }
}

#[tokio::test]
async fn an_event_has_the_type_that_its_client_gave_it() {
    let hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let room = ada.create_public_room().await;
    for kind in ["org.matrix.call", "m.call"].map(|it| format!("{it}.sdp_stream_metadata_changed"))
    {
        for sent in
            [ada.send(&room, &kind, json!({})).await, ada.set_state(&room, &kind, json!({})).await]
        {
            assert_eq!(ada.event(&room, &sent).await.text("type"), kind);
        }
        let parent = ada.say(&room, "Calling").await;
        let relation = json!({ "m.relates_to": { "rel_type": "m.reference", "event_id": parent } });
        let child = ada.send(&room, &kind, relation).await;
        let path = format!("/_matrix/client/v1/rooms/{room}/relations/{parent}/m.reference/{kind}");
        assert_eq!(ada.get(&path).await.ok()["chunk"][0]["event_id"], child);
    }
}

#[tokio::test]
async fn an_acl_that_shuts_out_our_own_server_is_refused() {
    let hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let path = format!("/rooms/{}/state/m.room.server_acl", ada.create_public_room().await);
    for acl in [json!({ "allow": ["*"], "deny": ["127.*"] }), json!({ "deny": ["spam.test"] })] {
        ada.put(&path, acl.clone()).await.refused(400, "M_BAD_JSON");
        let state = json!([{ "type": "m.room.server_acl", "content": acl }]);
        ada.post("/createRoom", json!({ "initial_state": state })).await.refused(400, "M_BAD_JSON");
    }
    ada.put(&path, json!({ "allow": ["*"], "deny": ["spam.test"] })).await.ok();
}
