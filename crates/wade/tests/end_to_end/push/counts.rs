use futures_util::{StreamExt, stream};
use serde_json::{Value, json};

use super::{Scene, counts, unread, watch_own_name};
use crate::harness::{User, World, escape, eventually, texts};

#[tokio::test]
async fn counts_follow_receipts_redactions_and_the_users_own_messages() {
    let mut scene = Scene::new().await;
    let Scene { room, ada, bob, .. } = &scene;
    let first = ada.say(room, "One").await;
    let (regretted, _) = (scene.mention().await, scene.mention().await);
    scene.send(json!({ "body": "Beep", "msgtype": "m.notice" })).await;
    assert_eq!(unread(bob, room).await, [3, 2]);

    let mut follower = bob.following(bob.token_now().await);
    let mut next =
        async || counts(&follower.next().await["rooms"]["join"][room]["unread_notifications"]);
    bob.reads(room, "m.read.private", &first, json!({})).await.ok();
    assert_eq!(next().await, [2, 2]);
    ada.put(&format!("/rooms/{room}/redact/{regretted}/1"), json!({})).await.ok();
    assert_eq!(next().await, [1, 1]);

    scene.server.crash_and_restart().await;
    let Scene { room, bob, .. } = &scene;
    assert_eq!(unread(bob, room).await, [1, 1]);
    bob.say(room, "Here I am").await;
    assert_eq!(unread(bob, room).await, [0, 0]);
}

#[tokio::test]
async fn threads_are_counted_and_read_apart() {
    let scene @ Scene { room, ada, bob, .. } = &Scene::new().await;
    watch_own_name(bob).await;
    let root = ada.say(room, "A topic").await;
    let related = |kind, to: &str, body| json!({ "body": body, "m.relates_to": { "rel_type": kind, "event_id": to } });
    let reply = scene.send(related("m.thread", &root, "A reply")).await;
    scene.send(related("m.reference", &reply, "About that, Bob")).await;
    let last = ada.say(room, "Something else").await;

    let filter = escape(r#"{"room":{"timeline":{"unread_thread_notifications":true}}}"#);
    let apart = async || {
        let entry = &bob.get(&format!("/sync?filter={filter}")).await.ok()["rooms"]["join"][room];
        let thread = entry["unread_thread_notifications"].get(&root);
        (counts(&entry["unread_notifications"]), thread.map(counts))
    };
    assert_eq!((unread(bob, room).await, apart().await), ([4, 1], ([2, 0], Some([2, 1]))));
    bob.reads(room, "m.read", &last, json!({ "thread_id": "main" })).await.ok();
    bob.reads(room, "m.read", &reply, json!({ "thread_id": root })).await.ok();
    assert_eq!(apart().await, ([0, 0], Some([1, 1])));
    bob.reads(room, "m.read", &last, json!({})).await.ok();
    assert_eq!(apart().await, ([0, 0], None));
}

#[tokio::test]
async fn what_was_said_while_a_user_was_out_of_the_room_is_not_counted() {
    let Scene { server, room, ada, bob } = &Scene::new().await;
    watch_own_name(bob).await;
    ada.say(room, "One").await;
    assert_eq!(unread(bob, room).await, [1, 0]);
    bob.leave(room).await;
    ada.say(room, "Two").await;
    bob.join(room, server.name()).await;
    ada.say(room, "Three").await;
    let name = json!({ "displayname": "Robert" });
    bob.put(&format!("/profile/{}/displayname", bob.id), name).await.ok();
    ada.say(room, "Nice name, Robert").await;
    assert_eq!(unread(bob, room).await, [2, 1]);
}

#[tokio::test]
async fn notifications_are_listed_newest_first_in_pages() {
    let scene @ Scene { room, ada, bob, .. } = &Scene::new().await;
    let events = [ada.say(room, "One").await, scene.mention().await, ada.say(room, "Three").await];
    bob.reads(room, "m.read", &events[1], json!({})).await.ok();
    let list = async |query: &str| bob.get(&format!("/notifications?{query}")).await.ok();
    let ids = |page: &serde_json::Value| texts(&page["notifications"], "/event/event_id");

    let page = list("limit=2").await;
    assert_eq!(ids(&page), [&*events[2], &*events[1]]);
    assert_eq!([0, 1].map(|nth| &page["notifications"][nth]["read"]), [false, true]);
    let rest = list(&format!("from={}", page["next_token"].as_str().unwrap())).await;
    assert_eq!((ids(&rest), rest.get("next_token")), (vec![events[0].clone()], None));
    assert_eq!(ids(&list("only=highlight").await), [&*events[1]]);
}

#[tokio::test]
async fn a_list_of_notifications_follows_what_has_happened_since_the_last_one() {
    let scene @ Scene { server, room, ada, bob } = &Scene::new().await;
    let listed = async || {
        let page = bob.get("/notifications?limit=2").await.ok();
        let all = page["notifications"].as_array().unwrap().iter();
        json!(Vec::from_iter(all.map(|it| json!([it["event"]["content"]["body"], it["read"]]))))
    };
    let first = ada.say(room, "One").await;
    assert_eq!(listed().await, json!([["One", false]]));
    bob.reads(room, "m.read", &first, json!({})).await.ok();
    assert_eq!(listed().await, json!([["One", true]]));
    let mention = scene.mention().await;
    ada.say(room, "Two").await;
    assert_eq!(listed().await, json!([["Two", false], ["Look", false]]));
    ada.put(&format!("/rooms/{room}/redact/{}/1", escape(&mention)), json!({})).await.ok();
    assert_eq!(listed().await, json!([["Two", false], ["One", true]]));

    let ignored = format!("/user/{}/account_data/m.ignored_user_list", bob.id);
    bob.put(&ignored, json!({ "ignored_users": { &ada.id: {} } })).await.ok();
    assert_eq!(listed().await, json!([]));
    bob.put(&ignored, json!({ "ignored_users": {} })).await.ok();
    ada.say(room, "Three").await;
    assert_eq!(listed().await[0], json!(["Three", false]));

    bob.leave(room).await;
    ada.say(room, "In his absence").await;
    bob.join(room, server.name()).await;
    assert_eq!(listed().await, json!([]));
}

#[tokio::test]
async fn open_invites_are_among_the_notifications() {
    let world = World::new();
    let (home, away) = tokio::join!(world.wade(), world.wade());
    let (ada, bob, cat) = (home.user("ada").await, home.user("bob").await, away.user("cat").await);
    let mut rooms = Vec::new();
    for host in [&bob, &cat] {
        rooms.push(host.create_room(json!({ "invite": [ada.id] })).await);
    }
    let first = ada.get("/notifications?limit=1").await.ok();
    let next = format!("/notifications?from={}", first["next_token"].as_str().unwrap_or_default());
    let pages = [ada.get(&next).await.ok(), first];
    assert_eq!(pages.map(|it| texts(&it["notifications"], "/event/room_id")).concat(), rooms);
    ada.leave(&rooms[0]).await;
    let left = ada.get("/notifications").await.ok();
    assert_eq!(texts(&left["notifications"], "/event/sender"), [cat.id]);

    let shared = bob.create_public_room().await;
    ada.join(&shared, home.name()).await;
    bob.say(&shared, "Come over").await;
    let lists_both = async || {
        let all = ada.get("/notifications").await.ok();
        let types = texts(&all["notifications"], "/event/type");
        ["m.room.member", "m.room.message"]
            .iter()
            .all(|it| types.contains(&it.to_string()))
            .then_some(())
    };
    eventually("the invite is listed beside a message", lists_both).await;
}

#[tokio::test]
async fn mentions_outlast_ten_thousand_later_messages_and_a_restart() {
    let mut scene = Scene::new().await;
    let Scene { room, ada, bob, .. } = &scene;
    // Only the index can then find them.
    bob.put(&format!("/pushrules/global/room/{room}"), json!({ "actions": [] })).await.ok();
    let answered = scene.mention().await;
    bob.say(room, "Here I am").await;
    let mut mentions = vec![
        answered,
        scene.mention().await,
        scene.send(json!({ "body": "Both", "m.mentions": { "user_ids": [ada.id, bob.id] } })).await,
        scene.mention().await,
        scene.send(json!({ "body": "Listen", "m.mentions": { "room": true } })).await,
    ];
    ada.say(room, "Has anybody seen Bob?").await;
    let regretted = scene.mention().await;
    ada.put(&format!("/rooms/{room}/redact/{regretted}/1"), json!({})).await.ok();
    ten_thousand_notices(&scene).await;

    assert_eq!(unread(bob, room).await, [4, 4]);
    scene.server.crash_and_restart().await;
    let Scene { room, bob, .. } = &scene;
    assert_eq!(unread(bob, room).await, [4, 4]);
    bob.reads(room, "m.read", &mentions[2], json!({})).await.ok();
    assert_eq!(unread(bob, room).await, [2, 2]);
    let listed = bob.get("/notifications?only=highlight").await.ok();
    mentions.reverse();
    assert_eq!(texts(&listed["notifications"], "/event/event_id"), mentions);
}

#[tokio::test]
async fn a_counted_mention_that_is_redacted_or_answered_is_gone_after_ten_thousand_events() {
    let scene @ Scene { server, room, ada, bob } = &Scene::new().await;
    let dan = server.user("dan").await;
    dan.join(room, server.name()).await;
    let regretted = scene.mention().await;
    scene.send(json!({ "body": "Dan?", "m.mentions": { "user_ids": [dan.id] } })).await;
    assert_eq!([unread(bob, room).await, unread(&dan, room).await], [[2, 1]; 2]);

    ada.put(&format!("/rooms/{room}/redact/{regretted}/1"), json!({})).await.ok();
    dan.send(room, "m.room.message", json!({ "msgtype": "m.notice", "body": "Here" })).await;
    ten_thousand_notices(scene).await;

    assert_eq!([unread(bob, room).await, unread(&dan, room).await], [[1, 0], [0, 0]]);
}

async fn ten_thousand_notices(scene: &Scene) {
    let chatter = json!({ "msgtype": "m.notice", "body": "Beep" });
    stream::iter(0..10_100).map(|_| scene.send(chatter.clone())).buffer_unordered(16).count().await;
}

#[tokio::test]
async fn keywords_and_any_number_of_mentions_outlast_ten_thousand_later_messages_and_a_restart() {
    let mut scene = Scene::new().await;
    let Scene { server, room, ada, bob } = &scene;
    let dan = server.user("dan").await;
    dan.join(room, server.name()).await;
    // Only the index can then find them.
    bob.put(&format!("/pushrules/global/room/{room}"), json!({ "actions": [] })).await.ok();
    let loud = json!(["notify", { "set_tweak": "highlight" }]);
    for (user, id, pattern, actions) in [
        (bob, "whole", "sluice gate", &loud),
        (bob, "start", "flood*", &json!(["notify"])),
        (&dan, "middle", "*luic*", &loud),
    ] {
        let rule = json!({ "pattern": pattern, "actions": actions });
        user.put(&format!("/pushrules/global/content/{id}"), rule).await.ok();
    }
    for text in ["The Sluice Gate is stuck", "A gate, a sluice", "Floodwaters!"] {
        ada.say(room, text).await;
    }
    stream::iter(0..700).map(|_| scene.mention()).buffer_unordered(16).count().await;
    ten_thousand_notices(&scene).await;

    for _ in 0..2 {
        assert_eq!(unread(&scene.bob, &scene.room).await, [702, 701]);
        assert_eq!(unread(&dan, &scene.room).await[1], 2);
        scene.server.crash_and_restart().await;
    }
}

#[tokio::test]
async fn a_receipt_for_the_main_timeline_reads_none_of_many_threads() {
    let scene @ Scene { room, ada, bob, .. } = &Scene::new().await;
    for _ in 0..300 {
        let thread = json!({ "rel_type": "m.thread", "event_id": ada.say(room, "A topic").await });
        scene.send(json!({ "body": "Bob?", "m.mentions": { "user_ids": [bob.id] }, "m.relates_to": thread })).await;
    }
    let last = ada.say(room, "That is all").await;
    bob.reads(room, "m.read", &last, json!({ "thread_id": "main" })).await.ok();
    assert_eq!(unread(bob, room).await, [300, 300]);
}

#[tokio::test]
async fn a_message_is_searched_for_the_name_that_its_reader_had_then() {
    let mut scene = Scene::new().await;
    let Scene { room, ada, bob, .. } = &scene;
    watch_own_name(bob).await;
    for name in ["Robert", &"я".repeat(200), "Weirkeeper"] {
        ada.say(room, "We need a weirkeeper").await;
        bob.put(&format!("/profile/{}/displayname", bob.id), json!({ "displayname": name }))
            .await
            .ok();
        ada.say(room, &format!("Hello, {name}")).await;
    }
    for _ in 0..2 {
        assert_eq!(unread(&scene.bob, &scene.room).await, [6, 3]);
        scene.server.crash_and_restart().await;
    }
}

#[tokio::test]
async fn a_plain_message_stays_unread_behind_ten_thousand_later_events() {
    let scene @ Scene { room, ada, bob, .. } = &Scene::new().await;
    ada.say(room, "The gate is stuck").await;
    ten_thousand_notices(scene).await;

    assert_eq!(unread(bob, room).await, [1, 0]);
}

#[tokio::test]
async fn an_old_backlog_counts_only_the_threads_that_are_neither_read_nor_answered() {
    let scene @ Scene { room, ada, bob, .. } = &Scene::new().await;
    let mut replies = Vec::new();
    for _ in 0..4 {
        let root = ada.say(room, "A topic").await;
        let thread = json!({ "rel_type": "m.thread", "event_id": root });
        replies.push((root, scene.send(json!({ "body": "More", "m.relates_to": thread })).await));
    }
    bob.reads(room, "m.read", &replies[0].1, json!({ "thread_id": replies[0].0 })).await.ok();
    let like = json!({ "rel_type": "m.annotation", "event_id": replies[1].1, "key": "👍" });
    bob.send(room, "m.reaction", json!({ "m.relates_to": like })).await;
    ada.put(&format!("/rooms/{room}/redact/{}/1", replies[2].1), json!({})).await.ok();
    ten_thousand_notices(scene).await;
    bob.say(room, "Back again").await;

    let is_right = async || (unread(bob, room).await == [1, 0]).then_some(());
    eventually("only the last reply counts", is_right).await;
}

#[tokio::test]
async fn a_running_client_is_told_when_an_unread_mention_expires() {
    let mut scene = Scene::new().await;
    scene.mention().await;
    scene.server.stop().await;
    scene.server.set("retention.messages_for", "4s").start().await;
    let Scene { room, bob, .. } = &scene;
    let since = bob.token_now().await;
    scene.mention().await;

    let is_clear =
        |it: &Value| it["rooms"]["join"][room]["unread_notifications"]["highlight_count"] == 0;
    bob.following(since).until(is_clear).await;
}

#[tokio::test]
async fn an_edit_in_a_thread_marks_only_that_as_read_though_it_or_its_parent_is_erased() {
    let mut scene = Scene::new().await;
    scene.server.stop().await;
    scene.server.set("retention.redacted_for", "1s").start().await;
    let Scene { server, room, bob, .. } = &scene;
    let relating = async |body: &str, rel_type: &str, parent: &str| {
        let relation = json!({ "rel_type": rel_type, "event_id": parent });
        bob.send(room, "m.room.message", json!({ "body": body, "m.relates_to": relation })).await
    };
    let root = bob.say(room, "A topic").await;
    let (kept, gone) =
        (relating("Kept", "m.thread", &root).await, relating("zq-gone", "m.thread", &root).await);
    scene.mention().await;
    let edit = relating("zq-gone", "m.replace", &kept).await;
    relating("Mended", "m.replace", &gone).await;
    bob.event(room, &escape(&edit)).await.ok();
    for event in [&edit, &gone] {
        bob.put(&format!("/rooms/{room}/redact/{event}/1"), json!({})).await.ok();
    }
    crate::retention::forgets(server, "zq-gone").await;

    scene.server.crash_and_restart().await;

    assert_eq!(unread(&scene.bob, &scene.room).await, [1, 1]);
}

#[tokio::test]
async fn a_sliding_sync_is_given_the_counts_that_a_new_rule_has_changed() {
    let Scene { room, ada, bob, .. } = &Scene::new().await;
    ada.say(room, "Chatter").await;
    let sync = async |query: &str| {
        let path = format!("/_matrix/client/unstable/org.matrix.simplified_msc3575/sync{query}");
        bob.post(&path, json!({ "room_subscriptions": { room: {} } })).await.ok()
    };
    let first = sync("").await;
    assert_eq!(first["rooms"][room]["notification_count"], 1);

    bob.put(&format!("/pushrules/global/room/{room}"), json!({ "actions": [] })).await.ok();

    let next = sync(&format!("?pos={}", first["pos"].as_str().unwrap())).await;
    assert_eq!(next["rooms"][room]["notification_count"], 0);
}

#[tokio::test]
async fn a_calls_own_signalling_marks_no_mention_as_read() {
    let scene @ Scene { room, bob, .. } = &Scene::new().await;
    scene.mention().await;
    for kind in
        ["org.matrix.msc4143.rtc.member", "io.element.call.encryption_keys", "m.call.candidates"]
    {
        bob.send(room, kind, json!({ "call_id": "" })).await;
        assert_eq!(unread(bob, room).await, [1, 1], "{kind}");
    }
    let sticky = "m.room.encrypted/sticky?org.matrix.msc4354.sticky_duration_ms=3600000";
    bob.put(&format!("/rooms/{room}/send/{sticky}"), json!({})).await.ok();
    assert_eq!(unread(bob, room).await, [1, 1]);
    bob.send(room, "m.room.encrypted", json!({})).await;
    assert_eq!(unread(bob, room).await, [0, 0]);
}

#[tokio::test]
async fn a_call_that_is_answered_or_rejected_is_not_unread() {
    let Scene { room, ada, bob, .. } = &Scene::new().await;
    for kind in ["m.call.answer", "m.call.reject"] {
        ada.send(room, "m.call.invite", json!({ "call_id": kind })).await;
        assert_eq!(unread(bob, room).await, [1, 0]);
        bob.send(room, kind, json!({ "call_id": kind })).await;
        assert_eq!(unread(bob, room).await, [0, 0], "{kind}");
    }
}

#[tokio::test]
async fn a_redaction_that_a_filter_hides_still_lowers_the_counts() {
    let scene @ Scene { room, ada, bob, .. } = &Scene::new().await;
    let regretted = scene.mention().await;
    let since = bob.token_now().await;
    ada.put(&format!("/rooms/{room}/redact/{regretted}/1"), json!({})).await.ok();

    let filter = escape(r#"{"room":{"timeline":{"types":["m.room.message"]}}}"#);
    let sync = bob.get(&format!("/sync?since={since}&filter={filter}")).await.ok();
    assert_eq!(sync["rooms"]["join"][room]["unread_notifications"]["highlight_count"], 0);
}

/// It is the same bytes as a message, and to send one marks the room as read. That is among the design's limits.
#[tokio::test]
async fn a_calls_encrypted_signalling_marks_the_room_as_read_as_a_message_does() {
    let scene @ Scene { room, bob, .. } = &Scene::new().await;
    bob.send(room, "org.matrix.msc4143.rtc.member", json!({ "call_id": "" })).await;
    scene.mention().await;
    assert_eq!(unread(bob, room).await, [1, 1]);

    let keys = json!({ "algorithm": "m.megolm.v1.aes-sha2", "ciphertext": "The call's next keys" });
    bob.send(room, "m.room.encrypted", keys).await;

    assert_eq!(unread(bob, room).await, [0, 0]);
}

#[tokio::test]
async fn a_message_that_a_filter_hides_still_raises_the_counts() {
    let scene @ Scene { room, bob, .. } = &Scene::new().await;
    let since = bob.token_now().await;
    scene.mention().await;
    assert_eq!(unread(bob, room).await, [1, 1]);

    let filter = escape(r#"{"room":{"timeline":{"not_types":["m.room.message"]}}}"#);
    let sync = bob.get(&format!("/sync?since={since}&filter={filter}")).await.ok();

    let told = &sync["rooms"]["join"][room]["unread_notifications"];
    assert_eq!(told["highlight_count"], 1, "a filtered message brings no new counts");
}

#[tokio::test]
async fn what_came_while_a_room_was_muted_does_not_notify_once_it_is_unmuted() {
    let mut scene = Scene::new().await;
    let (rule, mention) = (format!("/pushrules/global/room/{}", scene.room), scene.mention().await);
    let Scene { room, ada, bob, .. } = &scene;
    let before = ada.say(room, "Before").await;
    bob.put(&rule, json!({ "actions": [] })).await.ok();
    ada.say(room, "Meanwhile").await;
    let listed = async |user: &User| {
        texts(&user.get("/notifications").await.ok()["notifications"], "/event/event_id")
    };
    assert_eq!(listed(bob).await, [&*before, &*mention]);
    bob.delete(&rule).await.ok();
    let after = ada.say(room, "After").await;

    for _ in 0..2 {
        assert_eq!(unread(&scene.bob, &scene.room).await, [3, 1]);
        assert_eq!(listed(&scene.bob).await, [&*after, &*before, &*mention]);
        scene.server.crash_and_restart().await;
    }
}
