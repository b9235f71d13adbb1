//! What an older build kept for clients and bridges still counts: delayed events, receipts in threads,
//! push rules, transaction IDs, profile fields, and what a bridge has yet to be sent.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{NAME, login_of, pair::upgrade_pair, user_of};
use crate::{
    appservices::bridge::{AS_TOKEN, Bridge, LOGIN_TYPE},
    harness::{Gate, Server, User, World, escape, eventually},
};

const DELAYED: &str = "/_matrix/client/v1/delayed_events";
const HOUR: u64 = 3_600_000;

#[derive(Serialize, Deserialize)]
struct Memory {
    ada: Value,
    room: String,
    bridged_room: String,
    sent_once: String,
    /// One was sent, one was cancelled, and one is scheduled.
    delay_ids: [String; 3],
    kept: Value,
}

async fn with_bridge(world: &World, [home, hub]: &mut [Server; 2]) -> Bridge {
    let bridge = Bridge::start(home.client()).await;
    home.set("appservices.registrations", [bridge.register(world, "")]);
    tokio::join!(home.start(), hub.start());
    bridge
}

async fn send_once(ada: &User, room: &str) -> String {
    let path = format!("/rooms/{room}/send/m.room.message/once");
    ada.put(&path, json!({ "body": "Once" })).await.text("event_id")
}

/// The text is the transaction ID too.
async fn schedule(ada: &User, room: &str, text: &str) -> String {
    let path = format!("/rooms/{room}/delayed_event/m.room.message/{text}");
    ada.put(&path, json!({ "delay_ms": HOUR, "content": { "body": text } })).await.text("delay_id")
}

/// Her receipts, counts, push rules and profile.
async fn kept(ada: &User, room: &str) -> Value {
    let filter = json!({ "room": { "timeline": { "unread_thread_notifications": true } } });
    let sync = ada.get(&format!("/sync?filter={}", escape(&filter.to_string()))).await.ok();
    let room = &sync["rooms"]["join"][room];
    let mut ephemeral = room["ephemeral"]["events"].as_array().unwrap().iter();
    json!({
        "receipts": ephemeral.find(|it| it["type"] == "m.receipt").unwrap()["content"],
        "counts": room["unread_notifications"],
        "in_threads": room["unread_thread_notifications"],
        "rule": ada.get("/pushrules/global/content/solder").await.ok(),
        "disabled": ada.get("/pushrules/global/override/.m.rule.suppress_notices/enabled").await.ok(),
        "profile": ada.get(&format!("/profile/{}", ada.id)).await.ok(),
    })
}

async fn live(world: &World, servers: &mut [Server; 2], _: &[Gate; 2]) -> Memory {
    let bridge = with_bridge(world, servers).await;
    let (ada, bob) = tokio::join!(servers[0].user("ada"), servers[1].user("bob"));
    let rule = json!({ "pattern": "solder", "actions": ["notify", { "set_tweak": "highlight" }] });
    ada.put("/pushrules/global/content/solder", rule).await.ok();
    let notices = "/pushrules/global/override/.m.rule.suppress_notices/enabled";
    ada.put(notices, json!({ "enabled": false })).await.ok();
    ada.put(&format!("/profile/{}/m.tz", ada.id), json!({ "m.tz": "Europe/London" })).await.ok();

    let room = ada.create_public_room().await;
    bob.join(&room, NAME).await;
    let sent_once = send_once(&ada, &room).await;
    bob.sees(&room, &sent_once).await;
    let root = bob.say(&room, "Root").await;
    let mut replies = Vec::new();
    for text in ["Read", "Unread", "More solder"] {
        let reply =
            json!({ "body": text, "m.relates_to": { "rel_type": "m.thread", "event_id": root } });
        replies.push(bob.send(&room, "m.room.message", reply).await);
    }
    ada.sees(&room, &bob.say(&room, "Last").await).await;
    ada.reads(&room, "m.read", &root, json!({ "thread_id": "main" })).await.ok();
    ada.reads(&room, "m.read", &replies[0], json!({ "thread_id": root })).await.ok();
    ada.reads(&room, "m.read.private", &sent_once, json!({})).await.ok();
    let is_counted = |it: &Value| it["in_threads"][&root]["notification_count"] == 2;
    let counted = async || Some(kept(&ada, &room).await).filter(is_counted);
    let kept = eventually("the thread is counted", counted).await;

    let (bridged_room, bot) =
        (ada.create_public_room().await, servers[0].client().with_token(AS_TOKEN));
    let gus = json!({ "type": LOGIN_TYPE, "username": "irc_gus", "inhibit_login": true });
    let gus = escape(&bot.post("/register", gus).await.text("user_id"));
    bot.post(&format!("/rooms/{bridged_room}/join?user_id={gus}"), json!({})).await.ok();
    let delay_ids = [
        schedule(&ada, &bridged_room, "Sent").await,
        schedule(&ada, &bridged_room, "Cancelled").await,
        schedule(&ada, &bridged_room, "Scheduled").await,
    ];
    for (id, action) in delay_ids.iter().zip(["send", "cancel"]) {
        ada.post(&format!("{DELAYED}/{id}/{action}"), json!({})).await.ok();
    }
    bridge.receives("events", |event| event["content"]["body"] == "Sent").await;
    bridge.set_failing(true);
    bridge.receives_event(&ada.say(&bridged_room, "Unacknowledged").await).await;
    ada.say(&bridged_room, "Waiting").await;
    servers.iter_mut().for_each(Server::kill);
    Memory { ada: login_of(&ada), room, bridged_room, sent_once, delay_ids, kept }
}

async fn check(world: &World, servers: &mut [Server; 2], _: &[Gate; 2], memory: Memory) {
    let Memory { ada, room, bridged_room, sent_once, delay_ids, kept: then } = memory;
    let bridge = with_bridge(world, servers).await;
    let ada = user_of(&servers[0], ada);
    let is_kept = async || (kept(&ada, &room).await == then).then_some(());
    eventually(&format!("Ada has {then}"), is_kept).await;
    assert_eq!(send_once(&ada, &room).await, sent_once);
    assert_eq!(ada.event(&room, &sent_once).await.ok()["unsigned"]["transaction_id"], "once");

    for (id, text) in delay_ids.iter().zip(["Sent", "Cancelled", "Scheduled"]) {
        assert_eq!(schedule(&ada, &bridged_room, text).await, *id);
    }
    // In a database that was saved over an hour ago, it has fallen due by itself.
    _ = ada.post(&format!("{DELAYED}/{}/send", delay_ids[2]), json!({})).await;
    bridge.receives("events", |event| event["content"]["body"] == "Scheduled").await;
    let all = ["Sent", "Unacknowledged", "Waiting", "Scheduled"];
    assert_eq!(bridge.messages(), all[1..]);
    assert_eq!(ada.history(&bridged_room).await, all);
}

#[tokio::test]
async fn what_an_older_build_kept_for_clients_and_bridges_on_sqlite_still_counts() {
    upgrade_pair("sqlite-features", World::on_sqlite, live, check).await;
}

#[tokio::test]
async fn what_an_older_build_kept_for_clients_and_bridges_on_postgresql_still_counts() {
    upgrade_pair("postgresql-features", World::on_postgres, live, check).await;
}
