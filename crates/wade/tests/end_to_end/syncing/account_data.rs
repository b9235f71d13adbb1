//! Account data and tags.

use serde_json::json;

use crate::harness::{World, content, texts};

#[tokio::test]
async fn account_data_wakes_other_devices_and_outlasts_a_crash() {
    let mut server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let phone = ada.on_another_device().await;
    let path = format!("/user/{}/account_data/org.example.theme", ada.id);
    ada.get(&path).await.refused(404, "M_NOT_FOUND");

    let since = phone.token_now().await;
    let (sync, answer) = tokio::join!(phone.sync(Some(&since)), ada.put(&path, json!({ "a": 1 })));
    answer.ok();
    assert_eq!(content(&sync["account_data"], "org.example.theme"), &json!({ "a": 1 }));
    bob.get(&path).await.refused(403, "M_FORBIDDEN");
    bob.put(&path, json!({})).await.refused(403, "M_FORBIDDEN");

    ada.put(&path, json!({ "a": 2 })).await.ok();
    server.crash_and_restart().await;
    let sync = phone.sync(sync["next_batch"].as_str()).await;
    assert_eq!(texts(&sync["account_data"]["events"], "/type"), ["org.example.theme"]);
    assert_eq!(content(&sync["account_data"], "org.example.theme"), &json!({ "a": 2 }));
    assert_eq!(ada.get(&path).await.ok(), json!({ "a": 2 }));
}

#[tokio::test]
async fn tags_reach_a_quiet_room_and_one_that_is_joined_later() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let (own, other) = (ada.create_public_room().await, bob.create_public_room().await);
    let tags = |room| format!("/user/{}/rooms/{room}/tags", ada.id);
    let since = ada.token_now().await;

    for room in [&own, &other] {
        ada.put(&format!("{}/m.favourite", tags(room)), json!({ "order": 0.5 })).await.ok();
    }
    ada.put(&format!("{}/u.work", tags(&own)), json!({})).await.ok();
    ada.delete(&format!("{}/u.work", tags(&own))).await.ok();
    let expected = json!({ "tags": { "m.favourite": { "order": 0.5 } } });
    assert_eq!(ada.get(&tags(&own)).await.ok(), expected);
    let sync = ada.sync(Some(&since)).await;
    assert_eq!(content(&sync["rooms"]["join"][&own]["account_data"], "m.tag"), &expected);

    ada.join(&other, server.name()).await;
    let sync = ada.sync(sync["next_batch"].as_str()).await;
    assert_eq!(content(&sync["rooms"]["join"][&other]["account_data"], "m.tag"), &expected);
    assert!(sync["rooms"]["join"][&own].is_null());
}

#[tokio::test]
async fn what_cannot_or_may_not_be_stored_is_refused() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let put = async |name: &str, body| {
        ada.put(&format!("/user/{}/account_data/{name}", ada.id), body).await
    };
    put("m.push_rules", json!({})).await.refused(405, "M_BAD_JSON");
    put("list", json!([])).await.refused(400, "M_BAD_JSON");
    put("nul%00", json!({})).await.refused(400, "M_INVALID_PARAM");
    put(&"long".repeat(100), json!({})).await.refused(400, "M_INVALID_PARAM");
    put("huge", json!({ "x": "x".repeat(600_000) })).await.refused(413, "M_TOO_LARGE");

    let large = json!({ "x": "x".repeat(520_000) });
    for number in 0..32 {
        put(&format!("large{number}"), large.clone()).await.ok();
    }
    put("more", large.clone()).await.refused(413, "M_TOO_LARGE");
    put("large0", json!({})).await.ok();
    put("more", large).await.ok();
}

#[tokio::test]
async fn an_invite_that_a_setting_hid_comes_once_that_is_undone() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    for (kind, hiding) in [
        ("m.invite_permission_config", json!({ "default_action": "block" })),
        ("m.ignored_user_list", json!({ "ignored_users": { &ada.id: {} } })),
    ] {
        let (path, since) =
            (format!("/user/{}/account_data/{kind}", bob.id), bob.token_now().await);
        let room = ada.create_room(json!({ "invite": [bob.id] })).await;
        bob.put(&path, hiding).await.ok();
        let hidden = bob.sync(Some(&since)).await;
        assert!(hidden["rooms"]["invite"][&room].is_null());

        bob.put(&path, json!({})).await.ok();

        let next = bob.sync(hidden["next_batch"].as_str()).await;
        assert!(next["rooms"]["invite"][&room].is_object(), "{kind}");
    }
}

#[tokio::test]
async fn a_change_of_settings_gives_only_the_invites_that_it_uncovers() {
    let server = World::new().wade().await;
    let [ada, bob, eve] =
        [server.user("ada").await, server.user("bob").await, server.user("eve").await];
    let invite = json!({ "invite": [bob.id] });
    let (adas, eves) = (ada.create_room(invite.clone()).await, eve.create_room(invite).await);
    let mut since = bob.token_now().await;
    let mut invites_after = async |event_type: &str, content| {
        bob.put(&format!("/user/{}/account_data/{event_type}", bob.id), content).await.ok();
        let answer = bob.sync(Some(&since)).await;
        since = answer["next_batch"].as_str().unwrap().to_owned();
        [&adas, &eves].map(|room| answer["rooms"]["invite"].get(room).is_some())
    };
    let (list, config) = ("m.ignored_user_list", "m.invite_permission_config");

    assert_eq!(invites_after(config, json!({})).await, [false, false]);
    assert_eq!(
        invites_after(list, json!({ "ignored_users": { &eve.id: {} } })).await,
        [false, false]
    );
    assert_eq!(invites_after(config, json!({ "default_action": "block" })).await, [false, false]);
    assert_eq!(invites_after(config, json!({})).await, [true, false]);
    assert_eq!(invites_after(list, json!({ "ignored_users": {} })).await, [false, true]);
}
