//! Old messages and remote media expire, redacted content is erased, and the space comes back.

use std::fs;

use futures_util::{StreamExt, stream};
use rusqlite::Connection;
use serde_json::json;

use crate::{
    harness::{Puppet, Server, Speaks, User, World, escape, eventually},
    joining::{converge, public_room, scroll_back},
    media::{bytes_in, download, noise, try_upload, upload},
};

/// Whether `text` is anywhere in its files, or in a dump of its PostgreSQL.
fn stores(server: &Server, text: &str) -> bool {
    let (stored, hex) = (server.stored_text(), text.bytes().map(|byte| format!("{byte:02x}")));
    stored.contains(text) || stored.contains(&hex.collect::<String>())
}

pub(crate) async fn forgets(server: &Server, text: &str) {
    eventually(&format!("{text} is gone"), async || (!stores(server, text)).then_some(())).await;
}

async fn chat(user: &User, room: &str, count: usize, text: &str) {
    stream::iter(0..count).map(|_| user.say(room, text)).buffer_unordered(32).count().await;
}

#[tokio::test]
async fn redacted_content_is_erased_from_the_disk() {
    let mut server = Server::new(&World::new());
    server.set("retention.redacted_for", "1s").start().await;
    let (ada, room) = public_room(&server).await;
    let short = ada.say(&room, "zq-my-password").await;
    let long = ada.say(&room, &"zq-a-long-secret ".repeat(2000)).await;
    let topic = ada.set_topic(&room, "zq-a-rude-topic").await;
    ada.say(&room, "zq-this-stays").await;
    assert!(stores(&server, "zq-my-password"));

    for (n, event) in [&short, &long, &topic].into_iter().enumerate() {
        ada.put(&format!("/rooms/{room}/redact/{}/{n}", escape(event)), json!({})).await.ok();
    }
    for text in ["zq-my-password", "zq-a-long-secret", "zq-a-rude-topic"] {
        forgets(&server, text).await;
    }
    server.crash_and_restart().await;
    assert!(stores(&server, "zq-this-stays"));
    let shown = ada.event(&room, &escape(&short)).await.ok();
    assert_eq!(shown["unsigned"]["redacted_because"]["sender"], ada.id);
}

#[tokio::test]
async fn what_is_erased_during_a_long_read_leaves_the_disk_after_it() {
    let mut server = Server::new(&World::on_sqlite());
    server.set("retention.redacted_for", "1s").start().await;
    let (ada, room) = public_room(&server).await;
    let secret = ada.say(&room, "zq-my-password").await;
    let backup = Connection::open(server.data_dir().join("wade.sqlite")).unwrap();
    backup.execute_batch("BEGIN").unwrap();
    backup.query_one("SELECT count(*) FROM sqlite_schema", (), |_| Ok(())).unwrap();

    ada.put(&format!("/rooms/{room}/redact/{}/1", escape(&secret)), json!({})).await.ok();
    server.logs("a reader keeps erased content on the disk").await;
    drop(backup);

    forgets(&server, "zq-my-password").await;
}

#[tokio::test]
async fn messages_expire_by_age_and_neither_repair_nor_scrolling_brings_them_back() {
    let world = World::new();
    let ((hub, gate), mut tidy) = (world.gated(Speaks::Wade).await, Server::new(&world));
    tidy.set("retention.messages_for", "2s").start().await;
    let ((ada, room), bob) = (public_room(&hub).await, tidy.user("bob").await);
    ada.say(&room, "Before the join").await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let token = bob.token_now().await;
    chat(&ada, &room, 1100, "zq-old-news").await;
    let last = ada.say(&room, "zq-the-last").await;
    eventually("the last has come", async || stores(&tidy, "zq-the-last").then_some(())).await;
    forgets(&tidy, "zq-old-news").await;
    forgets(&tidy, "zq-the-last").await;
    bob.event(&room, &escape(&last)).await.refused(404, "M_NOT_FOUND");

    // A start compares heads with the hub, which still has everything.
    let asked = gate.requests().len();
    tidy.stop().await;
    tidy.unset("retention.messages_for").start().await;
    let hello = bob.say(&room, "Still here").await;
    ada.sees(&room, &hello).await;
    assert_eq!(scroll_back(&bob, &room).await, ["Still here"]);
    let is_fetch = |it: &&String| ["/event/", "missing", "backfill"].iter().any(|s| it.contains(s));
    assert_eq!(gate.requests()[asked..].iter().find(is_fetch), None);

    let timeline = &bob.sync(Some(&token)).await["rooms"]["join"][&room]["timeline"];
    assert_eq!(
        (&timeline["limited"], &timeline["events"][0]["event_id"]),
        (&json!(true), &json!(hello))
    );
    let cleo = world.wade().await;
    let cleo_user = cleo.user("cleo").await;
    cleo_user.join(&room, tidy.name()).await;
    converge(&cleo_user, &ada, &room).await;
}

/// The hub's transactions are lost, as those are that Synapse skips after an outage.
#[tokio::test]
async fn a_redaction_of_state_is_found_on_an_expired_branch_that_nobody_pushes() {
    let world = World::new();
    let ((hub, hubs_gate), (mut tidy, gate)) =
        (world.gated(Speaks::PlainMatrix).await, world.behind_a_gate(Speaks::Wade));
    tidy.set("retention.messages_for", "2s").start().await;
    let ((ada, room), bob) = (public_room(&hub).await, tidy.user("bob").await);
    let topic = ada.set_topic(&room, "Rude").await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    gate.invent("/v1/send/", json!({ "pdus": {} }));
    gate.hold("/make_join/");
    hubs_gate.shut_out(tidy.name());
    ada.put(&format!("/rooms/{room}/redact/{}/1", escape(&topic)), json!({})).await.ok();
    chat(&ada, &room, 150, "Beside").await;
    chat(&bob, &room, 1100, "Old news").await;
    let last = bob.say(&room, "The last").await;
    let has_expired = async || (bob.event(&room, &escape(&last)).await.status == 404).then_some(());
    eventually("all has expired", has_expired).await;

    hubs_gate.release();
    tidy.crash_and_restart().await;
    let has_it = async || (ada.event(&room, &escape(&last)).await.status == 200).then_some(());
    eventually("the hub has the other branch", has_it).await;
    ada.say(&room, "Both").await;

    let topic = async || bob.content(&room, "m.room.topic").await.ok();
    eventually("it is redacted", async || (topic().await == json!({})).then_some(())).await;
}

#[tokio::test]
async fn our_message_outlasts_its_age_until_a_peer_that_was_away_has_taken_it() {
    let world = World::new();
    let (mut hub, (mut away, _gate)) =
        (Server::new(&world), world.gated(Speaks::PlainMatrix).await);
    hub.set("retention.messages_for", "2s").start().await;
    let ((ada, room), bob) = (public_room(&hub).await, away.user("bob").await);
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    bob.sees(&room, &ada.say(&room, "zq-delivered").await).await;
    forgets(&hub, "zq-delivered").await;

    away.kill();
    let owed = ada.say(&room, "zq-owed").await;
    // When a later message has gone, the first has been looked at.
    ada.say(&ada.create_public_room().await, "zq-later").await;
    forgets(&hub, "zq-later").await;
    hub.crash_and_restart().await;
    away.start().await;
    assert_eq!(bob.sees(&room, &owed).await["content"]["body"], "zq-owed");
    forgets(&hub, "zq-owed").await;
}

#[tokio::test]
async fn our_message_outlasts_its_age_while_a_peer_fails_on_it() {
    let world = World::new();
    let (mut hub, peer) = (Server::new(&world), Puppet::new(&world).await);
    hub.set("retention.messages_for", "2s").start().await;
    let (ada, room) = public_room(&hub).await;
    peer.join(&room, hub.name()).await;
    peer.fail_on("zq-owed", 500);
    ada.say(&room, "zq-owed").await;
    hub.logs("is put aside").await;

    ada.say(&ada.create_public_room().await, "zq-later").await;
    forgets(&hub, "zq-later").await;
    peer.fail_on("zq-nothing", 500);

    peer.is_pushed(|event| event["content"]["body"] == "zq-owed").await;
    forgets(&hub, "zq-owed").await;
}

#[tokio::test]
async fn a_message_that_a_peer_has_failed_on_keeps_no_later_one_on_the_disk() {
    let world = World::new();
    let (mut hub, peer) = (Server::new(&world), Puppet::new(&world).await);
    hub.set("retention.messages_for", "2s").start().await;
    let (ada, room) = public_room(&hub).await;
    peer.join(&room, hub.name()).await;
    peer.fail_on("zq-owed", 500);
    ada.say(&room, "zq-owed").await;
    hub.logs("is put aside").await;

    ada.say(&room, "zq-later").await;
    peer.is_pushed(|event| event["content"]["body"] == "zq-later").await;
    forgets(&hub, "zq-later").await;

    peer.fail_on("zq-nothing", 500);
    peer.is_pushed(|event| event["content"]["body"] == "zq-owed").await;
    forgets(&hub, "zq-owed").await;
}

#[tokio::test]
async fn a_disk_budget_is_met_by_the_largest_room() {
    const BUDGET_MIB: u64 = 32;
    let mut server = Server::new(&World::new());
    server.set("retention.disk_budget_mib", BUDGET_MIB).set("retention.messages_at_least", "1s");
    server.start().await;
    let (ada, room) = public_room(&server).await;
    let quiet = ada.create_public_room().await;
    ada.say(&quiet, "The oldest of all").await;
    let first = ada.say(&room, "The first").await;
    // Random, since PostgreSQL would compress anything else.
    let text = String::from_iter(noise(3900).iter().map(|byte| char::from(b'#' + byte % 56)));
    chat(&ada, &room, 9000, &text).await;
    let last = ada.say(&room, "The last").await;

    server.logs("old messages have expired for the disk budget").await;
    let is_within = async || {
        let files = fs::read_dir(server.data_dir()).unwrap().flatten();
        let bytes: u64 = files.flat_map(|file| file.metadata()).map(|it| it.len()).sum();
        let has_expired = ada.event(&room, &escape(&first)).await.status == 404;
        (has_expired && bytes < BUDGET_MIB << 20).then_some(())
    };
    eventually("the folder is within the budget", is_within).await;
    ada.event(&room, &escape(&last)).await.ok();
    assert_eq!(ada.history(&quiet).await, ["The oldest of all"]);
}

#[tokio::test]
async fn another_servers_file_expires_and_an_upload_does_not() {
    let world = World::new();
    let (home, mut away) = (world.wade().await, Server::new(&world));
    away.set("retention.remote_media_for", "1s").start().await;
    let (ada, bob) = (home.user("ada").await, away.user("bob").await);
    let theirs = upload(&ada, "theirs", "x/y", &noise(5000)).await;
    let ours = upload(&bob, "ours", "x/y", &noise(300)).await;
    download(&bob, &theirs).await;

    let folder = away.data_dir().join("media");
    eventually("only the upload is left", async || (bytes_in(&folder) == 300).then_some(())).await;
    assert_eq!(download(&bob, &ours).await.body().len(), 300);
    assert_eq!(download(&bob, &theirs).await.body().len(), 5000);
}

/// A server, Ada, her quiet room of 2,500 messages, and the oldest of those.
async fn with_a_quiet_room(world: &World) -> (Server, User, String, String) {
    let mut server = Server::new(world);
    server.set("retention.messages_at_least", "1s").start().await;
    let (ada, quiet) = public_room(&server).await;
    let oldest = escape(&ada.say(&quiet, "The oldest of all").await);
    chat(&ada, &quiet, 2500, "A short entry").await;
    (server, ada, quiet, oldest)
}

/// Random, since PostgreSQL would compress anything else.
fn long_text() -> String {
    String::from_iter(noise(60_000).iter().map(|byte| char::from(b'#' + byte % 56)))
}

#[tokio::test]
async fn a_quiet_room_does_not_pay_for_a_room_that_cannot_free_its_space() {
    let (mut server, ada, quiet, oldest) = with_a_quiet_room(&World::new()).await;
    let lobby = ada.create_public_room().await;
    for _ in 0..200 {
        ada.set_topic(&lobby, &long_text()).await;
        ada.say(&lobby, &long_text()).await;
    }
    server.stop().await;
    server.set("retention.disk_budget_mib", 32).start().await;

    server.logs("no more messages may expire").await;
    // The first warning may come before any message is old enough. This one is given up after them.
    let (ada, busy) = (&ada, &ada.create_public_room().await);
    let first = escape(&ada.say(busy, "The first").await);
    chat(ada, busy, 3000, &long_text()[..3900]).await;
    let has_paid = async || (ada.event(busy, &first).await.status == 404).then_some(());
    eventually("a room that is above its share has paid", has_paid).await;
    ada.event(&quiet, &oldest).await.ok();
}

#[tokio::test]
async fn the_cache_of_media_goes_before_any_message() {
    let world = World::new();
    let (mut home, ada, quiet, oldest) = with_a_quiet_room(&world).await;
    let away = world.wade().await;
    let (bob, file) = (away.user("bob").await, noise(2 << 20));
    for _ in 0..12 {
        download(&ada, &upload(&bob, "theirs", "x/y", &file).await).await;
    }
    // With these, even a quarter of the budget is too much for the cache.
    for _ in 0..6 {
        upload(&ada, "ours", "x/y", &file).await;
    }
    home.stop().await;
    home.set("retention.disk_budget_mib", 32).start().await;

    let folder = home.data_dir().join("media");
    let is_settled = async || {
        (bytes_in(&folder) < 17 << 20 || ada.event(&quiet, &oldest).await.status != 200)
            .then_some(())
    };
    eventually("the budget has been applied", is_settled).await;
    ada.event(&quiet, &oldest).await.ok();
}

/// A room of the user's alone, which begins with so many megabytes, and the oldest message in it.
async fn room_of(user: &User, megabytes: usize) -> (String, String) {
    let room = user.create_public_room().await;
    let oldest = escape(&user.say(&room, "The oldest of all").await);
    for _ in 0..megabytes * 16 {
        user.say(&room, &long_text()).await;
    }
    chat(user, &room, 2500, "A short entry").await;
    (room, oldest)
}

/// It leaves the rooms 17 MB, and comes after every message has become old enough to go.
async fn meets_a_budget(server: &mut Server) {
    server.stop().await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    server.set("retention.disk_budget_mib", 32).start().await;
    server.logs("old messages have expired for the disk budget").await;
}

#[tokio::test]
async fn a_room_that_our_users_have_left_does_not_pay_for_a_larger_one() {
    let mut server = Server::new(&World::new());
    server.set("retention.messages_at_least", "1s").start().await;
    let ada = server.user("ada").await;
    let ((left, oldest), _) = tokio::join!(room_of(&ada, 6), room_of(&ada, 13));
    ada.leave(&left).await;

    meets_a_budget(&mut server).await;
    ada.event(&left, &oldest).await.ok();
}

#[tokio::test]
async fn the_largest_room_does_not_pay_for_a_user_who_fills_many() {
    let mut server = Server::new(&World::new());
    server.set("retention.messages_at_least", "1s").start().await;
    let (ada, mallory) = (server.user("ada").await, server.user("mallory").await);
    let flood = || room_of(&mallory, 4);
    let ((room, oldest), ..) = tokio::join!(room_of(&ada, 6), flood(), flood(), flood());

    meets_a_budget(&mut server).await;
    ada.event(&room, &oldest).await.ok();
}

#[tokio::test]
async fn a_room_pays_for_its_transaction_ids() {
    let mut server = Server::new(&World::new());
    server.set("retention.messages_at_least", "1s").start().await;
    let (ada, mallory) = (server.user("ada").await, server.user("mallory").await);
    let (flooded, id) = (mallory.create_public_room().await, escape(&long_text()[..4000]));
    let send = async |number| {
        mallory.put(&format!("/rooms/{flooded}/send/x/{number}{id}"), json!({})).await.ok()
    };
    let flood = stream::iter(0..4500).map(send).buffer_unordered(32).count();
    let ((room, oldest), _) = tokio::join!(room_of(&ada, 4), flood);

    meets_a_budget(&mut server).await;
    ada.event(&room, &oldest).await.ok();
}

/// A budget that is over for good, after every message has become old enough to go.
async fn outgrows_a_budget(server: &mut Server) {
    server.stop().await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    server.set("retention.disk_budget_mib", 32).start().await;
    server.logs("no more messages may expire").await;
}

#[tokio::test]
async fn no_room_pays_for_uploads_or_for_messages_that_wait_for_a_device() {
    for are_uploads in [true, false] {
        let (mut server, ada, room, oldest) = with_a_quiet_room(&World::new()).await;
        // That is more than half of what the budget leaves, and less than all.
        for _ in 0..190 {
            ada.say(&room, &long_text()).await;
        }
        let abandoned = ada.on_another_device().await;
        for number in 0..200 {
            if are_uploads {
                upload(&ada, "ours", "x/y", &noise(60_000)).await;
            } else {
                let messages =
                    json!({ &ada.id: { &abandoned.device_id: { "text": long_text() } } });
                let path = format!("/sendToDevice/org.example.note/{number}");
                ada.put(&path, json!({ "messages": messages })).await.ok();
            }
        }
        outgrows_a_budget(&mut server).await;
        ada.event(&room, &oldest).await.ok();
    }
}

#[tokio::test]
async fn uploads_keep_to_the_part_of_the_budget_that_is_set_aside_for_them() {
    let mut server = Server::new(&World::new());
    server.set("retention.disk_budget_mib", 1032).set("media.total_quota_mib", 1000);
    server.set("retention.messages_at_least", "1s").start().await;
    let (ada, room) = public_room(&server).await;
    chat(&ada, &room, 5000, &long_text()[..3900]).await;
    server.logs("old messages have expired for the disk budget").await;

    server.stop().await;
    server.set("media.total_quota_mib", 2).start().await;
    let (users, file) =
        ([ada, server.user("bob").await, server.user("cy").await], noise(900 << 10));
    let racing = users.iter().map(|user| try_upload(user, "file", "x/y", &file));
    let answers = futures_util::future::join_all(racing).await;
    assert_eq!(answers.iter().filter(|it| it.status == 200).count(), 2);
}

#[tokio::test]
async fn an_erased_reply_in_a_thread_marks_only_that_thread_as_read() {
    let mut server = Server::new(&World::new());
    server.set("retention.redacted_for", "1s").start().await;
    let ((ada, room), bob) = (public_room(&server).await, server.user("bob").await);
    bob.join(&room, server.name()).await;
    let mention = json!({ "body": "Look", "m.mentions": { "user_ids": [bob.id] } });
    let root = ada.send(&room, "m.room.message", mention).await;
    let related = |kind: &str, to: &str, text: &str| json!({ "body": text, "m.relates_to": { "rel_type": kind, "event_id": to, "key": "+" } });
    let asked = ada.send(&room, "m.room.message", related("m.thread", &root, "Well?")).await;
    let reply = bob.send(&room, "m.room.message", related("m.thread", &root, "zq-oops")).await;
    let reaction = bob.send(&room, "m.reaction", related("m.annotation", &asked, "zq-oops")).await;
    // This waits for the index.
    bob.get(&format!("/_matrix/client/v1/rooms/{room}/threads")).await.ok();
    for (n, event) in [reply, reaction].iter().enumerate() {
        bob.put(&format!("/rooms/{room}/redact/{}/{n}", escape(event)), json!({})).await.ok();
    }
    forgets(&server, "zq-oops").await;

    server.crash_and_restart().await;

    assert_eq!(crate::push::unread(&bob, &room).await, [1, 1]);
}

#[tokio::test]
async fn a_user_can_redact_their_own_expired_message() {
    let world = World::new();
    let (hub, mut tidy) = (world.wade().await, Server::new(&world));
    tidy.set("retention.messages_for", "2s").start().await;
    let ((ada, room), bob) = (public_room(&hub).await, tidy.user("bob").await);
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let regret = bob.say(&room, "A regret").await;
    ada.sees(&room, &regret).await;
    chat(&ada, &room, 2200, "Old news").await;
    ada.say(&room, "zq-the-last").await;
    eventually("the last has come", async || stores(&tidy, "zq-the-last").then_some(())).await;
    forgets(&tidy, "zq-the-last").await;

    let (path, cleo) =
        (format!("/rooms/{room}/redact/{}/1", escape(&regret)), tidy.user("cleo").await);
    cleo.join(&room, tidy.name()).await;
    cleo.put(&path, json!({})).await.refused(403, "M_FORBIDDEN");
    let redaction = bob.put(&path, json!({})).await.text("event_id");

    bob.sees(&room, &redaction).await;
    ada.sees(&room, &redaction).await;
    assert_eq!(ada.event(&room, &escape(&regret)).await.ok()["content"], json!({}));
}

#[tokio::test]
async fn an_expired_backlog_is_kept_until_a_plain_peer_has_stored_it_and_no_longer() {
    let world = World::new();
    let (mut hub, peer) = (Server::new(&world), Puppet::new(&world).await);
    hub.set("retention.messages_for", "1s").set("federation.repair", false).start().await;
    let (ada, room) = public_room(&hub).await;
    peer.join(&room, hub.name()).await;
    peer.go_down();
    let (texts, mut last) = (Vec::from_iter((0..120).map(|n| format!("zq-{n}."))), String::new());
    for text in &texts {
        last = ada.say(&room, text).await;
    }
    let has_expired = async || (ada.event(&room, &escape(&last)).await.status == 404).then_some(());
    eventually("the backlog has expired", has_expired).await;

    // The first attempt to make up for that is thrown away in part too.
    peer.discard(texts.len() + 30);
    peer.come_back();

    for text in &texts {
        peer.hears(|event| event["content"]["body"] == **text).await;
    }
    forgets(&hub, &texts[100]).await;
}
