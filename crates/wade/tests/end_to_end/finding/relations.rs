use futures_util::future::join_all;
use serde_json::{Value, json};

use super::{chatter, ignore, redact, related, search::bodies, v1};
use crate::{
    harness::{Puppet, User, World, texts},
    joining::{Pen, converge, pdu, promote, public_room, push},
};

async fn reply(user: &User, room: &str, root: &str, text: &str) -> String {
    user.send(room, "m.room.message", related(text, "m.thread", root)).await
}

async fn edit(user: &User, room: &str, original: &str, text: &str) -> String {
    let mut content = related(text, "m.replace", original);
    content["m.new_content"] = json!({ "msgtype": "m.text", "body": text });
    user.send(room, "m.room.message", content).await
}

fn reaction(parent: &str, key: &str) -> Value {
    json!({ "m.relates_to": { "rel_type": "m.annotation", "event_id": parent, "key": key } })
}

async fn bundle(user: &User, room: &str, event: &str) -> Value {
    user.event(room, event).await.ok()["unsigned"]["m.relations"].clone()
}

/// The IDs in all the pages, fetched two at a time.
async fn all_pages(user: &User, path: &str) -> Vec<String> {
    let (mut ids, mut from) = (Vec::new(), Some(String::new()));
    while let Some(token) = from {
        let page = user.get(&format!("{path}&limit=2&from={token}")).await.ok();
        ids.extend(texts(&page["chunk"], "/event_id"));
        from = page["next_batch"].as_str().map(str::to_owned);
    }
    ids
}

#[tokio::test]
async fn children_are_listed_by_type_in_both_directions_and_recursively() {
    let mut server = World::new().wade().await;
    let (ada, room) = &public_room(&server).await;
    let root = ada.say(room, "Root").await;
    let first = reply(ada, room, &root, "First").await;
    let like = ada.send(room, "m.reaction", reaction(&root, "👍")).await;
    let fix = edit(ada, room, &first, "Fixed").await;
    let deep = ada.send(room, "m.reaction", reaction(&fix, "👍")).await;
    let gone = reply(ada, room, &root, "Gone").await;
    let last = reply(ada, room, &root, "Last").await;
    redact(ada, room, &gone).await;
    server.crash_and_restart().await;

    for (query, expected) in [
        ("?", vec![&last, &like, &first]),
        ("?dir=f", vec![&first, &like, &last]),
        ("/m.thread?", vec![&last, &first]),
        ("/m.annotation/m.reaction?", vec![&like]),
        ("/m.annotation/m.room.message?", vec![]),
        ("?dir=f&recurse=true", vec![&first, &like, &fix, &deep, &last]),
    ] {
        let listed = all_pages(ada, &v1(room, &format!("relations/{root}{query}"))).await;
        assert_eq!(Vec::from_iter(&listed), expected, "{query}");
    }
}

#[tokio::test]
async fn every_way_of_reading_an_event_bundles_its_edit_thread_and_references() {
    let server = World::new().wade().await;
    let ((ada, room), eve) = (&public_room(&server).await, server.user("eve").await);
    eve.join(room, server.name()).await;
    let root = ada.say(room, "Root").await;
    let older = edit(ada, room, &root, "Older").await;
    let newer = edit(ada, room, &root, "Newer").await;
    edit(&eve, room, &root, "Not hers to edit").await;
    ada.send(room, "m.room.message", related("No new content", "m.replace", &root)).await;
    let vote = eve.send(room, "m.poll.response", related("", "m.reference", &root)).await;
    let answer = reply(&eve, room, &root, "Answer").await;
    let fix = edit(&eve, room, &answer, "Fixed").await;

    let expected = |event: &Value| {
        let relations = &event["unsigned"]["m.relations"];
        let latest = &relations["m.thread"]["latest_event"];
        assert_eq!(relations["m.replace"]["event_id"], newer, "{event}");
        assert_eq!(texts(&relations["m.reference"]["chunk"], "/event_id"), [&*vote]);
        assert_eq!(latest["unsigned"]["m.relations"]["m.replace"]["event_id"], fix);
    };
    let among = |list: &Value| {
        list.as_array().unwrap().iter().find(|it| it["event_id"] == root).unwrap().clone()
    };
    expected(&ada.event(room, &root).await.ok());
    expected(&among(&ada.get(&format!("/rooms/{room}/messages?dir=b")).await.ok()["chunk"]));
    expected(&ada.get(&format!("/rooms/{room}/context/{root}")).await.ok()["event"]);
    expected(&among(&ada.get(&v1(room, "threads")).await.ok()["chunk"]));
    expected(&ada.sees(room, &root).await);

    redact(ada, room, &newer).await;
    assert_eq!(bundle(ada, room, &root).await["m.replace"]["event_id"], older);
    redact(ada, room, &root).await;
    let bundle = bundle(ada, room, &root).await;
    assert_eq!((&bundle["m.replace"], &bundle["m.thread"]["count"]), (&Value::Null, &json!(1)));
}

#[tokio::test]
async fn threads_follow_their_latest_reply_as_each_reader_sees_it() {
    let server = World::new().wade().await;
    let (ada, room) = &public_room(&server).await;
    let (bob, eve) = (server.user("bob").await, server.user("eve").await);
    tokio::join!(bob.join(room, server.name()), eve.join(room, server.name()));
    let [a, b, c] = [ada.say(room, "A").await, ada.say(room, "B").await, ada.say(room, "C").await];
    for root in [&a, &b, &c] {
        reply(ada, room, root, "Ada's").await;
    }
    let bobs = reply(&bob, room, &b, "Bob's").await;
    reply(&eve, room, &a, "Eve's").await;
    let threads = async |user, include: &str| {
        all_pages(user, &v1(room, &format!("threads?include={include}"))).await
    };
    let summary = async |user, root| {
        let thread = &bundle(user, room, root).await["m.thread"];
        json!([
            thread["count"],
            thread["latest_event"]["content"]["body"],
            thread["current_user_participated"]
        ])
    };
    assert_eq!(threads(&bob, "all").await, [&*a, &b, &c]);
    assert_eq!(threads(&bob, "participated").await, [&*b]);
    assert_eq!(summary(&bob, &a).await, json!([2, "Eve's", false]));

    ignore(&bob, &eve).await;
    assert_eq!(threads(&bob, "all").await, [&*b, &c, &a]);
    assert_eq!(summary(&bob, &a).await, json!([1, "Ada's", false]));
    redact(&bob, room, &bobs).await;
    assert_eq!(threads(&bob, "all").await, [&*c, &b, &a]);

    eve.leave(room).await;
    let secret = reply(ada, room, &a, "After Eve left").await;
    assert_eq!(summary(&eve, &a).await, json!([2, "Eve's", true]));
    assert!(!all_pages(&eve, &v1(room, &format!("relations/{a}?"))).await.contains(&secret));

    let nested = related("Nested", "m.thread", &secret);
    ada.put(&format!("/rooms/{room}/send/m.room.message/t"), nested)
        .await
        .refused(400, "M_UNKNOWN");
}

#[tokio::test]
async fn a_second_reaction_is_refused_but_a_repeated_request_is_not() {
    let server = World::new().wade().await;
    let (ada, room) = &public_room(&server).await;
    let message = ada.say(room, "Hello").await;
    let react = async |key, transaction: &str| {
        ada.put(&format!("/rooms/{room}/send/m.reaction/{transaction}"), reaction(&message, key))
            .await
    };
    let first = react("👍", "1").await.text("event_id");
    assert_eq!(react("👍", "1").await.text("event_id"), first);
    react("👍", "2").await.refused(400, "M_DUPLICATE_ANNOTATION");
    react("🎉", "3").await.ok();
    redact(ada, room, &first).await;
    react("👍", "4").await.ok();
}

#[tokio::test]
async fn a_newcomer_finds_threads_and_words_in_backfilled_history() {
    let world = World::new();
    let (hub, newcomer) = tokio::join!(world.wade(), world.wade());
    let ((ada, room), bob) = (&public_room(&hub).await, newcomer.user("bob").await);
    let root = ada.say(room, "An old question").await;
    reply(ada, room, &root, "An old answer").await;
    chatter(ada, room).await;
    bob.join(room, hub.name()).await;
    bob.sees(room, &reply(ada, room, &root, "A new answer").await).await;

    bob.history(room).await;
    assert_eq!(bundle(&bob, room, &root).await["m.thread"]["count"], 2);
    assert_eq!(bodies(&bob, "answer").await, ["A new answer", "An old answer"]);
}

#[tokio::test]
async fn what_is_withdrawn_leaves_its_thread_and_the_search_results() {
    let world = World::new();
    let ((hub, gate), newcomer, rogue) =
        tokio::join!(world.gated_wade(), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = (&public_room(&hub).await, newcomer.user("bob").await);
    promote(ada, room, rogue.user().as_str()).await;
    let pen = Pen::of(&rogue, &hub, ada, room).await;
    // This puts the rogue's old join among the auth events that a newcomer is given.
    let avatar = pen.event("m.room.avatar", Some(""), json!({}), &ada.say(room, "Welcome").await);
    push(&rogue, &hub, &[pdu(&avatar)]).await.ok();
    ada.sees(room, avatar.id().as_str()).await;
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": rogue.user() })).await.ok();
    ada.say(room, "Good riddance").await;
    gate.hold("/state");
    bob.join(room, hub.name()).await;

    let root = bob.say(room, "Question").await;
    let spam = pen.event("m.room.message", None, related("Spam", "m.thread", &root), &root);
    push(&rogue, &newcomer, &[pdu(&spam)]).await.ok();
    bob.sees(room, spam.id().as_str()).await;
    reply(&bob, room, &root, "Answer").await;
    assert_eq!(bundle(&bob, room, &root).await["m.thread"]["count"], 2);
    assert_eq!(bodies(&bob, "spam").await, ["Spam"]);

    gate.release();
    converge(&bob, ada, room).await;
    assert_eq!(bundle(&bob, room, &root).await["m.thread"]["count"], 1);
    assert_eq!(all_pages(&bob, &v1(room, &format!("relations/{root}?"))).await.len(), 1);
    assert!(bodies(&bob, "spam").await.is_empty());
}

#[tokio::test]
async fn the_edits_of_a_redacted_message_are_not_listed() {
    let server = World::new().wade().await;
    let (ada, room) = &public_room(&server).await;
    let root = ada.say(room, "Root").await;
    let secret = reply(ada, room, &root, "My pasword").await;
    edit(ada, room, &secret, "My password").await;
    let like = ada.send(room, "m.reaction", reaction(&secret, "👍")).await;
    redact(ada, room, &secret).await;

    let listed =
        async |query: String| all_pages(ada, &v1(room, &format!("relations/{query}"))).await;
    assert_eq!(listed(format!("{secret}?")).await, [like]);
    assert_eq!(listed(format!("{secret}/m.replace?")).await, [""; 0]);
    assert_eq!(listed(format!("{root}/m.replace?recurse=true")).await, [""; 0]);
}

#[tokio::test]
async fn a_thread_is_counted_in_full_however_long_the_others_on_its_page_are() {
    let server = World::on_sqlite().wade().await;
    let (ada, room) = &public_room(&server).await;
    let roots = [ada.say(room, "A").await, ada.say(room, "B").await, ada.say(room, "C").await];
    redact(ada, room, &reply(ada, room, &roots[0], "Taken back").await).await;
    for (root, replies) in roots.iter().zip([5050, 5000, 250]) {
        for _ in 0..replies / 50 {
            join_all((0..50).map(|_| reply(ada, room, root, "Hear, hear"))).await;
        }
    }
    assert_eq!(bundle(ada, room, &roots[2]).await["m.thread"]["count"], 250);
    assert_eq!(bundle(ada, room, &roots[0]).await["m.thread"]["count"], 5050);

    let page = ada.get(&format!("/rooms/{room}/messages?dir=f&limit=30")).await.ok();

    let last = page["chunk"].as_array().unwrap().iter().find(|it| it["event_id"] == roots[2]);
    let count = &last.unwrap()["unsigned"]["m.relations"]["m.thread"]["count"];
    assert_eq!(count, 250);
}

#[tokio::test]
async fn a_newcomers_count_of_a_long_thread_has_every_reply_that_they_may_see_and_no_other() {
    let server = World::new().wade().await;
    let ((ada, room), bob) = (&public_room(&server).await, server.user("bob").await);
    let set =
        |to| ada.set_state(room, "m.room.history_visibility", json!({ "history_visibility": to }));
    let root = ada.say(room, "Root").await;
    for _ in 0..10_100 / 50 {
        join_all((0..50).map(|_| reply(ada, room, &root, "Hear, hear"))).await;
    }
    set("joined").await;
    reply(ada, room, &root, "Secret").await;
    bob.join(room, server.name()).await;
    reply(ada, room, &root, "Welcome").await;

    assert_eq!(bundle(&bob, room, &root).await["m.thread"]["count"], 10_101);
}

#[tokio::test]
async fn a_thread_that_an_ignored_user_began_is_listed_without_their_words() {
    let server = World::new().wade().await;
    let (ada, eve) = (server.user("ada").await, server.user("eve").await);
    let room = ada.create_public_room().await;
    eve.join(&room, server.name()).await;
    let root = eve.say(&room, "Rude words").await;
    edit(&eve, &room, &root, "Ruder words").await;
    reply(&ada, &room, &root, "Steady on").await;
    reply(&eve, &room, &root, "More words").await;
    ignore(&ada, &eve).await;

    let listed = &ada.get(&v1(&room, "threads")).await.ok()["chunk"];

    assert_eq!(texts(listed, "/event_id"), [root]);
    assert_eq!(listed[0]["unsigned"]["m.relations"]["m.thread"]["count"], 1);
    assert!(!listed.to_string().contains(" words"), "{listed}");
}

#[tokio::test]
async fn replies_are_found_though_their_root_is_an_ignored_or_erased_users() {
    let server = World::new().wade().await;
    let ((ada, room), eve) = (&public_room(&server).await, server.user("eve").await);
    eve.join(room, server.name()).await;
    let root = eve.say(room, "zqsecret").await;
    edit(&eve, room, &root, "zqsecret too").await;
    let answer = reply(ada, room, &root, "Indeed").await;
    let ignored = json!({ "ignored_users": { &eve.id: {} } });
    ada.put(&format!("/user/{}/account_data/m.ignored_user_list", ada.id), ignored).await.ok();
    let operator = server.client().with_token(&server.operator_token());
    let erase = format!("/_synapse/admin/v1/deactivate/{}", eve.id);
    operator.post(&erase, json!({ "erase": true })).await.ok();
    let bob = server.user("bob").await;
    bob.join(room, server.name()).await;

    for user in [ada, &bob] {
        for (path, id) in [("threads".to_owned(), &root), (format!("relations/{root}"), &answer)] {
            let page = user.get(&format!("/_matrix/client/v1/rooms/{room}/{path}")).await.ok();
            assert_eq!(texts(&page["chunk"], "/event_id"), [&**id]);
            assert!(!page.to_string().contains("zqsecret"), "{page}");
        }
    }
}

#[tokio::test]
async fn a_thread_does_not_count_the_replies_that_a_redaction_or_an_erasure_has_taken() {
    let server = World::new().wade().await;
    let (ada, room) = &public_room(&server).await;
    let (eve, gil) = (server.user("eve").await, server.user("gil").await);
    let root = ada.say(room, "Root").await;
    let mut replies = Vec::new();
    for user in [&eve, &gil] {
        user.join(room, server.name()).await;
        replies.push(reply(user, room, &root, "Gone soon").await);
    }
    reply(ada, room, &root, "Last").await;
    redact(ada, room, &replies[0]).await;
    let erase = format!("/_synapse/admin/v1/deactivate/{}", gil.id);
    server
        .client()
        .with_token(&server.operator_token())
        .post(&erase, json!({ "erase": true }))
        .await
        .ok();
    let bob = server.user("bob").await;
    bob.join(room, server.name()).await;

    for (user, count) in [(ada, 2), (&bob, 1)] {
        let listed = user.get(&v1(room, "threads")).await.ok();
        assert_eq!(listed["chunk"][0]["unsigned"]["m.relations"]["m.thread"]["count"], count);
    }
}

#[tokio::test]
async fn a_list_of_threads_goes_on_past_hundreds_of_replies_to_one_and_has_their_edits() {
    let server = World::new().wade().await;
    let (ada, room) = &public_room(&server).await;
    let [quiet, busy] = [ada.say(room, "Quiet").await, ada.say(room, "Busy").await];
    let fix = edit(ada, room, &reply(ada, room, &quiet, "Typo").await, "Fixed").await;
    // The first read of the index ends with the last of them.
    for _ in 0..8 {
        join_all((0..32).map(|_| reply(ada, room, &busy, "Hear, hear"))).await;
    }

    let listed = &ada.get(&v1(room, "threads")).await.ok()["chunk"];

    assert_eq!(texts(listed, "/event_id"), [busy, quiet]);
    let [busy, quiet] = [0, 1].map(|nth| &listed[nth]["unsigned"]["m.relations"]["m.thread"]);
    assert_eq!([&busy["count"], &quiet["count"]], [256, 1]);
    assert_eq!(quiet["latest_event"]["unsigned"]["m.relations"]["m.replace"]["event_id"], fix);
}
