use serde_json::{Value, json};

use super::{chatter, ignore, redact, related, v1};
use crate::{
    harness::{User, World, texts},
    joining::public_room,
};

async fn search(user: &User, criteria: Value, from: Option<&str>) -> Value {
    let query = from.map(|token| format!("?next_batch={token}")).unwrap_or_default();
    let request = json!({ "search_categories": { "room_events": criteria } });
    user.post(&format!("/search{query}"), request).await.ok()["search_categories"]["room_events"]
        .take()
}

/// The texts of all the messages that match, the latest first, fetched a few at a time.
pub(crate) async fn bodies(user: &User, term: &str) -> Vec<String> {
    let criteria = json!({ "search_term": term, "order_by": "recent", "filter": { "limit": 2 } });
    let (mut bodies, mut page) = (Vec::new(), search(user, criteria.clone(), None).await);
    loop {
        bodies.extend(texts(&page["results"], "/result/content/body"));
        let Some(token) = page["next_batch"].as_str() else {
            assert_eq!(page["count"], bodies.len());
            return bodies;
        };
        page = search(user, criteria.clone(), Some(token)).await;
    }
}

#[tokio::test]
async fn words_are_found_across_rooms_both_in_indexed_blocks_and_in_the_latest_messages() {
    let mut server = World::new().wade().await;
    let ada = &server.user("ada").await;
    let one = &ada.create_room(json!({ "name": "Workshop" })).await;
    let other = &ada.create_public_room().await;
    ada.say(one, "Which SOLDER is best?").await;
    ada.say(other, "Soldering iron for sale").await;
    chatter(ada, one).await;
    ada.say(one, "Lead-free solder, 明天见").await;
    chatter(ada, one).await;
    // Reading waits for the index, so that the blocks so far have their filters.
    ada.get(&format!("/rooms/{one}/messages?dir=b")).await.ok();
    ada.say(one, "Solder").await;

    for _ in 0..2 {
        let all = [
            "Solder",
            "Lead-free solder, 明天见",
            "Soldering iron for sale",
            "Which SOLDER is best?",
        ];
        assert_eq!(bodies(ada, "solder").await, all);
        assert_eq!(bodies(ada, "best solder").await, [all[3]]);
        assert_eq!(bodies(ada, "明天").await, [all[1]]);
        assert!(bodies(ada, "flux").await.is_empty());
        server.crash_and_restart().await;
    }

    let by_rank =
        search(ada, json!({ "search_term": "solder", "filter": { "rooms": [one] } }), None).await;
    assert_eq!(
        texts(&by_rank["results"], "/result/content/body")[..2],
        ["Solder", "Which SOLDER is best?"]
    );
    let criteria = json!({
        "search_term": "workshop",
        "keys": ["content.name"],
        "include_state": true,
        "event_context": { "before_limit": 0, "after_limit": 1, "include_profile": true },
        "groupings": { "group_by": [{ "key": "room_id" }] },
    });
    let found = search(ada, criteria, None).await;
    let context = &found["results"][0]["context"];
    assert_eq!(texts(&context["events_after"], "/content/body"), ["Which SOLDER is best?"]);
    assert_eq!(context["profile_info"][&ada.id]["displayname"], "ada");
    assert_eq!(
        found["groups"]["room_id"][one]["results"][0],
        found["results"][0]["result"]["event_id"]
    );
    assert_eq!(texts(&found["state"][one], "/content/name"), ["Workshop"]);
}

#[tokio::test]
async fn a_search_finds_only_what_the_user_could_scroll_to() {
    let server = World::new().wade().await;
    let (ada, room) = &public_room(&server).await;
    let (bob, eve) = (server.user("bob").await, server.user("eve").await);
    ada.say(&ada.create_public_room().await, "Word elsewhere").await;
    ada.set_state(room, "m.room.history_visibility", json!({ "history_visibility": "joined" }))
        .await;
    ada.say(room, "Word before he came").await;
    tokio::join!(bob.join(room, server.name()), eve.join(room, server.name()));
    ada.say(room, "Word for all").await;
    let regretted = ada.say(room, "Word regretted").await;
    eve.say(room, "Word ignored").await;
    bob.leave(room).await;
    ada.say(room, "Word after he left").await;
    chatter(ada, room).await;
    ada.event(room, &regretted).await.ok();

    tokio::join!(redact(ada, room, &regretted), ignore(&bob, &eve));
    assert_eq!(bodies(&bob, "word").await, ["Word for all"]);
    bob.post(&format!("/rooms/{room}/forget"), json!({})).await.ok();
    assert!(bodies(&bob, "word").await.is_empty());
}

#[tokio::test]
async fn pages_by_rank_give_each_match_once_though_more_are_sent_meanwhile() {
    let server = World::new().wade().await;
    let (ada, room) = &public_room(&server).await;
    for text in ["Flux a", "Flux b c d", "Flux", "Flux e", "Flux f g"] {
        ada.say(room, text).await;
    }
    let criteria = json!({ "search_term": "flux", "filter": { "limit": 2 } });
    let mut page = search(ada, criteria.clone(), None).await;
    let mut found = texts(&page["results"], "/result/content/body");
    ada.say(room, "Flux is what came too late").await;
    while let Some(token) = page["next_batch"].as_str() {
        page = search(ada, criteria.clone(), Some(token)).await;
        found.extend(texts(&page["results"], "/result/content/body"));
    }
    assert_eq!(found, ["Flux", "Flux e", "Flux a", "Flux f g", "Flux b c d"]);
}

#[tokio::test]
async fn an_index_that_is_far_behind_shortens_no_search_and_no_list_of_threads() {
    let server = World::on_postgres().wade().await;
    let (ada, room) = &public_room(&server).await;
    let (cluster, url) = server.postgres().unwrap();
    cluster.sql(url, "ALTER TABLE log_blocks ADD CONSTRAINT stuck CHECK (false)").unwrap();
    let root = ada.say(room, "Flux").await;
    for _ in 0..9 {
        chatter(ada, room).await;
    }
    ada.send(room, "m.room.message", related("Reply", "m.thread", &root)).await;

    assert_eq!(bodies(ada, "flux").await, ["Flux"]);
    assert!(ada.get(&v1(room, "threads")).await.status >= 500);

    cluster.sql(url, "ALTER TABLE log_blocks DROP CONSTRAINT stuck").unwrap();
    assert_eq!(texts(&ada.get(&v1(room, "threads")).await.ok()["chunk"], "/event_id"), [root]);
}

#[tokio::test]
async fn a_japanese_word_is_found_only_where_its_letters_stand_together() {
    let server = World::new().wade().await;
    let (ada, room) = &public_room(&server).await;
    ada.say(room, "すいかが好き").await;
    ada.say(room, "いいですか").await;
    assert_eq!(bodies(ada, "すいか").await, ["すいかが好き"]);
}

#[tokio::test]
async fn a_search_finds_what_was_said_since_the_last_one() {
    let server = World::new().wade().await;
    let (ada, room) = &public_room(&server).await;
    assert!(bodies(ada, "flux").await.is_empty());
    ada.say(room, "Flux").await;
    assert_eq!(bodies(ada, "flux").await, ["Flux"]);
    chatter(ada, room).await;
    ada.get(&v1(room, "threads")).await.ok();
    assert_eq!(bodies(ada, "flux").await, ["Flux"]);
    ada.say(&ada.create_public_room().await, "More flux").await;
    assert_eq!(bodies(ada, "flux").await, ["More flux", "Flux"]);
}

#[tokio::test]
async fn pages_give_each_match_once_though_the_first_does_not_count_them_all() {
    let server = World::new().wade().await;
    let ada = &server.user("ada").await;
    let mut said = Vec::new();
    for nth in 0..80 {
        let room = ada.create_room(json!({})).await;
        for text in ["Flux", &format!("Flux{}", " again".repeat(nth % 7))] {
            said.push(ada.say(&room, text).await);
        }
    }
    said.sort_unstable();

    for order in ["recent", "rank"] {
        let context = json!({ "before_limit": 0, "after_limit": 0 });
        let criteria = json!({
            "search_term": "flux", "order_by": order, "filter": { "limit": 30 }, "event_context": context,
        });
        let mut page = search(ada, criteria.clone(), None).await;
        let mut found = texts(&page["results"], "/result/event_id");
        assert_eq!(found.len(), 30);
        assert!((100..160).contains(&page["count"].as_u64().unwrap()), "{}", page["count"]);
        while let Some(token) = page["next_batch"].as_str() {
            page = search(ada, criteria.clone(), Some(token)).await;
            found.extend(texts(&page["results"], "/result/event_id"));
        }
        found.sort_unstable();
        assert_eq!(found, said, "{order}");
    }
}
