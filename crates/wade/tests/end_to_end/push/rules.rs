use serde_json::json;

use super::{Scene, unread};
use crate::harness::{content, texts};

#[tokio::test]
async fn rules_are_edited_in_order_and_reach_other_devices() {
    let Scene { server: _running, bob, .. } = Scene::new().await;
    let sync = bob.sync(None).await;
    assert_eq!(content(&sync["account_data"], "m.push_rules"), &bob.get("/pushrules/").await.ok());

    let rule = |id: &str| format!("/pushrules/global/content/{id}");
    for id in ["first", "third?after=first", "second?before=third"] {
        bob.put(&rule(id), json!({ "pattern": "tea", "actions": ["notify"] })).await.ok();
    }
    bob.put(&rule("second/enabled"), json!({ "enabled": false })).await.ok();
    bob.put(&rule("third/actions"), json!({ "actions": [] })).await.ok();
    bob.delete(&rule("first")).await.ok();
    assert_eq!(bob.get(&rule("second/enabled")).await.ok(), json!({ "enabled": false }));
    assert_eq!(bob.get(&rule("third/actions")).await.ok(), json!({ "actions": [] }));
    bob.get(&rule("first")).await.refused(404, "M_NOT_FOUND");
    bob.delete("/pushrules/global/override/.m.rule.is_user_mention")
        .await
        .refused(400, "M_INVALID_PARAM");
    let costly = json!({ "pattern": "?".repeat(600), "actions": [] });
    bob.put(&rule("costly"), costly).await.refused(400, "M_INVALID_PARAM");

    let sync = bob.sync(sync["next_batch"].as_str()).await;
    let rules = &content(&sync["account_data"], "m.push_rules")["global"]["content"];
    assert_eq!(texts(rules, "/rule_id"), ["second", "third"]);
}

#[tokio::test]
async fn a_room_set_to_mentions_counts_only_mentions_and_keywords() {
    let scene @ Scene { room, ada, bob, server } = &Scene::new().await;
    bob.put(&format!("/pushrules/global/room/{room}"), json!({ "actions": [] })).await.ok();
    let keyword = json!({ "pattern": "solder*", "actions": ["notify"] });
    bob.put("/pushrules/global/content/solder", keyword).await.ok();
    let dan = server.user("dan").await;
    dan.join(room, server.name()).await;

    ada.say(room, "Nothing much").await;
    let to_all = json!({ "body": "Lunch", "m.mentions": { "room": true } });
    dan.send(room, "m.room.message", to_all.clone()).await;
    ada.say(room, "@room: has anybody seen Bob?").await;
    scene.send(json!({ "body": "Bob, but not a mention", "m.mentions": {} })).await;
    assert_eq!(unread(bob, room).await, [0, 0]);
    ada.say(room, "Soldering at six").await;
    scene.send(to_all).await;
    scene.mention().await;
    assert_eq!(unread(bob, room).await, [3, 2]);
}

#[tokio::test]
async fn an_ignored_user_is_neither_shown_nor_counted_and_cannot_invite() {
    let scene @ Scene { room, ada, bob, .. } = &Scene::new().await;
    let ignore = async |users| {
        let path = format!("/user/{}/account_data/m.ignored_user_list", bob.id);
        bob.put(&path, json!({ "ignored_users": users })).await.ok();
    };
    ignore(json!({ &ada.id: {} })).await;
    let since = bob.token_now().await;
    scene.mention().await;
    let topic = ada.set_topic(room, "State is still shown").await;
    ada.create_room(json!({ "invite": [bob.id] })).await;

    let rooms = &bob.sync(Some(&since)).await["rooms"];
    assert_eq!(texts(&rooms["join"][room]["timeline"]["events"], "/event_id"), [topic]);
    assert_eq!((&rooms["invite"], unread(bob, room).await), (&json!({}), [0, 0]));
    assert!(bob.history(room).await.is_empty());
    ignore(json!({})).await;
    assert_eq!(unread(bob, room).await, [1, 1]);
}

#[tokio::test]
async fn a_rule_that_is_moved_goes_right_beside_the_one_named_and_stays_disabled() {
    let Scene { server: _running, bob, .. } = Scene::new().await;
    let rule = |id: &str| format!("/pushrules/global/sender/@{id}");
    let put = async |id: &str| bob.put(&rule(id), json!({ "actions": [] })).await;
    for id in ["c:x", "b:x", "a:x"] {
        put(id).await.ok();
    }
    bob.put(&rule("a:x/enabled"), json!({ "enabled": false })).await.ok();
    put("a:x?after=@a:x").await.refused(400, "M_INVALID_PARAM");
    put("a:x?after=@nobody:x").await.refused(404, "M_NOT_FOUND");
    for (moved, order) in [("a:x?before=@c:x", "@b:x@a:x@c:x"), ("a:x?after=@c:x", "@b:x@c:x@a:x")]
    {
        put(moved).await.ok();
        let all = bob.get("/pushrules/").await.ok();
        assert_eq!(texts(&all["global"]["sender"], "/rule_id").concat(), order);
    }
    assert_eq!(bob.get(&rule("a:x/enabled")).await.ok(), json!({ "enabled": false }));
}
