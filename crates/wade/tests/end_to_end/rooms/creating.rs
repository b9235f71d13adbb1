use serde_json::json;

use crate::harness::{World, texts};

#[tokio::test]
async fn a_new_room_has_its_events_in_the_specifications_order() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let room = ada
        .create_room(json!({
            "preset": "public_chat", "name": "Weir", "topic": "Tides", "room_alias_name": "weir",
            "invite": [bob.id], "is_direct": true,
            "power_level_content_override": { "kick": 75 },
            "initial_state": [
                { "type": "org.example.depth", "state_key": "north", "content": { "m": 3 } },
                { "type": "m.room.history_visibility", "content": { "history_visibility": "invited" } },
                { "type": "m.room.name", "content": { "name": "Overruled" } },
            ],
        }))
        .await;

    let page = ada.get(&format!("/rooms/{room}/messages?dir=f&limit=50")).await.ok();
    let kinds = texts(&page["chunk"], "/type").join(" ").replace("m.room.", "");
    let expected = "create member power_levels canonical_alias join_rules history_visibility \
                    org.example.depth name name topic member";
    assert_eq!(kinds, expected);
    assert_eq!(ada.content(&room, "m.room.name").await.ok()["name"], "Weir");
    let visibility = ada.content(&room, "m.room.history_visibility").await.ok();
    assert_eq!(visibility["history_visibility"], "invited");
    let levels = ada.content(&room, "m.room.power_levels").await.ok();
    assert_eq!((&levels["kick"], &levels["ban"]), (&json!(75), &json!(50)));
    let invite = ada.content(&room, &format!("m.room.member/{}", bob.id)).await.ok();
    assert_eq!(invite, json!({ "membership": "invite", "displayname": "bob", "is_direct": true }));
}

#[tokio::test]
async fn trusted_invitees_share_the_creators_power_in_every_version() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    for version in ["10", "11", "12"] {
        let preset = "trusted_private_chat";
        let options = json!({ "room_version": version, "preset": preset, "invite": [bob.id] });
        let room = ada.create_room(options).await;
        let create = ada.content(&room, "m.room.create").await.ok();
        let users = &ada.content(&room, "m.room.power_levels").await.ok()["users"];

        assert_eq!(create["room_version"], version);
        assert_eq!(create["creator"].is_string(), version == "10");
        if version == "12" {
            assert_eq!((&create["additional_creators"], users), (&json!([bob.id]), &json!({})));
        } else {
            assert_eq!(*users, json!({ &ada.id: 100, &bob.id: 100 }));
        }
        bob.join(&room, hub.name()).await;
        bob.set_state(&room, "m.room.encryption", json!({ "algorithm": "any" })).await;
    }
}

#[tokio::test]
async fn a_room_that_cannot_be_made_leaves_no_trace() {
    let mut hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let first = ada.create_room(json!({ "room_alias_name": "taken" })).await;

    let state = |content| json!([{ "type": "org.example", "content": content }]);
    let refusals = [
        ("room_version", json!("5"), 400, "M_UNSUPPORTED_ROOM_VERSION"),
        ("room_version", json!(12), 400, "M_BAD_JSON"),
        ("room_alias_name", json!("taken"), 400, "M_ROOM_IN_USE"),
        ("room_alias_name", json!("two words"), 400, "M_INVALID_PARAM"),
        ("room_alias_name", json!("a:b"), 400, "M_INVALID_PARAM"),
        ("initial_state", state(json!({ "depth": 0.5 })), 400, "M_BAD_JSON"),
        ("initial_state", state(json!({ "text": "x".repeat(70_000) })), 413, "M_TOO_LARGE"),
        ("invite", json!([ada.id]), 400, "M_INVALID_ROOM_STATE"),
        ("creation_content", json!({ "additional_creators": [1] }), 400, "M_INVALID_ROOM_STATE"),
        ("power_level_content_override", json!({ "ban": "50" }), 400, "M_INVALID_ROOM_STATE"),
    ];
    for (field, value, status, errcode) in refusals {
        let mut options = json!({ "room_alias_name": "free" });
        options[field] = value;
        ada.post("/createRoom", options).await.refused(status, errcode);
    }

    hub.crash_and_restart().await;
    assert_eq!(ada.get("/joined_rooms").await.ok()["joined_rooms"], json!([first]));
    ada.create_room(json!({ "room_alias_name": "free" })).await;
}

#[tokio::test]
async fn an_invite_that_cannot_be_sent_fails_the_request_and_keeps_back_no_other() {
    let world = World::new();
    let (home, away, mut down) = tokio::join!(world.wade(), world.wade(), world.wade());
    let (ada, bob, cat) = tokio::join!(home.user("ada"), away.user("bob"), down.user("cat"));
    down.kill();
    let answer = ada.post("/createRoom", json!({ "invite": [cat.id, bob.id] })).await;
    assert_ne!(answer.status, 200, "Cat was not invited");
    let room = answer.body["room_id"].as_str().unwrap();
    assert!(bob.sync(None).await["rooms"]["invite"][room].is_object());
}

#[tokio::test]
async fn a_request_that_has_made_its_room_does_not_ask_to_be_repeated() {
    let world = World::new();
    let (home, (away, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let (ada, bob) = tokio::join!(home.user("ada"), away.user("bob"));
    for (status, body) in [
        (429, r#"{"errcode":"M_LIMIT_EXCEEDED","error":"Too many","retry_after_ms":60000}"#),
        (503, r#"{"errcode":"M_UNKNOWN","error":"Starting"}"#),
    ] {
        gate.answer_in_its_place(status, body);
        let answer = ada.post("/createRoom", json!({ "invite": [bob.id] })).await;
        let (room, wait) = (answer.body["room_id"].clone(), answer.body["retry_after_ms"].clone());
        answer.refused(424, "M_UNKNOWN");
        assert!(wait.is_null());
        ada.say(room.as_str().unwrap(), "The room is there").await;
    }
}
