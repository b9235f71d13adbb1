use serde_json::{Value, json};

use crate::harness::{User, World, escape, texts};

async fn page(user: &User, room: &str, query: &str) -> Value {
    user.get(&format!("/rooms/{room}/messages?{query}")).await.ok()
}

fn bodies(page: &Value) -> Vec<String> {
    texts(&page["chunk"], "/content/body")
}

async fn count(user: &User, room: &str, numbers: impl Iterator<Item = u32>) {
    for number in numbers {
        user.say(room, &number.to_string()).await;
    }
}

#[tokio::test]
async fn pages_go_both_ways_between_any_two_tokens() {
    let hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let room = ada.create_public_room().await;
    count(&ada, &room, 1..3).await;
    let early = ada.token_now().await;
    count(&ada, &room, 3..7).await;
    let late = ada.token_now().await;
    count(&ada, &room, 7..9).await;

    let first = page(&ada, &room, &format!("dir=b&limit=3&from={late}")).await;
    assert_eq!(bodies(&first), ["6", "5", "4"]);
    assert_eq!(first["start"], late);
    let turn = first["end"].as_str().unwrap();
    assert_eq!(bodies(&page(&ada, &room, &format!("dir=b&from={turn}&to={early}")).await), ["3"]);
    let back = page(&ada, &room, &format!("dir=f&from={turn}&to={late}")).await;
    assert_eq!(bodies(&back), ["4", "5", "6"]);
    let rest = page(&ada, &room, &format!("dir=f&from={}", back["end"].as_str().unwrap())).await;
    assert_eq!(bodies(&rest), ["7", "8"]);

    let none = page(&ada, &room, &format!("dir=b&from={early}&to={late}")).await;
    assert_eq!((&none["chunk"], none.get("end")), (&json!([]), None));
    let bad = ada.get(&format!("/rooms/{room}/messages?dir=b&from=yesterday")).await;
    bad.refused(400, "M_INVALID_PARAM");
}

#[tokio::test]
async fn a_filter_chooses_events_and_brings_their_senders() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, hub.name()).await;
    bob.say(&room, "Words").await;
    let picture = json!({ "body": "Picture", "url": "mxc://example.org/1" });
    ada.put(&format!("/rooms/{room}/send/org.example.picture/1"), picture).await.ok();
    let filtered = async |filter: Value| {
        page(&ada, &room, &format!("dir=b&limit=1&filter={}", escape(&filter.to_string()))).await
    };

    assert_eq!(bodies(&filtered(json!({ "not_types": ["org.*"] })).await), ["Words"]);
    assert_eq!(bodies(&filtered(json!({ "contains_url": false })).await), ["Words"]);
    assert_eq!(bodies(&filtered(json!({ "contains_url": true })).await), ["Picture"]);
    let lazy = filtered(json!({ "senders": [bob.id], "lazy_load_members": true })).await;
    assert_eq!(texts(&lazy["state"], "/state_key"), [bob.id]);
}

#[tokio::test]
async fn history_visibility_decides_what_a_newcomer_reads_on_either_server() {
    let world = World::new();
    let (hub, other) = tokio::join!(world.wade(), world.wade());
    let (ada, eve) = (hub.user("ada").await, hub.user("eve").await);
    let said = ["Before", "Invited", "Joined"];
    for guest in [hub.user("bob").await, other.user("cat").await] {
        for (visibility, first) in
            [("world_readable", 0), ("shared", 0), ("invited", 1), ("joined", 2)]
        {
            let room = ada.create_room(json!({})).await;
            let content = json!({ "history_visibility": visibility });
            ada.set_state(&room, "m.room.history_visibility", content).await;
            let before = ada.say(&room, said[0]).await;
            ada.act(&room, "invite", &guest).await.ok();
            ada.say(&room, said[1]).await;
            guest.join(&room, hub.name()).await;
            guest.sees(&room, &ada.say(&room, said[2]).await).await;

            assert_eq!(guest.history(&room).await, said[first..], "{visibility}");
            assert_eq!(guest.event(&room, &before).await.status == 200, first == 0);
            assert_eq!(
                eve.event(&room, &before).await.status == 200,
                visibility == "world_readable"
            );
            let timeline = &guest.sync(None).await["rooms"]["join"][&room]["timeline"]["events"];
            let synced = texts(timeline, "/content/body");
            assert!(synced.iter().all(|body| said[first..].contains(&&**body)), "{synced:?}");
        }
    }
}

#[tokio::test]
async fn scrolling_back_fetches_what_came_before_the_join_and_between_two_participations() {
    let world = World::new();
    let (hub, other) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (hub.user("ada").await, other.user("bob").await);
    let room = ada.create_public_room().await;

    count(&ada, &room, 0..120).await;
    bob.join(&room, hub.name()).await;
    bob.state(&room).await;
    count(&bob, &room, 120..125).await;
    bob.leave(&room).await;
    let has_left = |sync: &Value| {
        let timeline = &sync["rooms"]["join"][&room]["timeline"]["events"];
        texts(timeline, "/content/membership").contains(&"leave".to_owned()).then_some(())
    };
    ada.sync_until("Bob has left", has_left).await;
    count(&ada, &room, 125..245).await;
    bob.join(&room, hub.name()).await;
    count(&bob, &room, 245..250).await;

    let all = Vec::from_iter((0..250).map(|number| number.to_string()));
    assert_eq!(bob.history(&room).await, all);
    assert_eq!(bodies(&page(&bob, &room, "dir=f&limit=1000").await), all);
}

#[tokio::test]
async fn the_members_of_a_time_that_a_user_may_not_see_are_not_listed() {
    let server = World::new().wade().await;
    let (ada, bob, eve) = tokio::join!(server.user("ada"), server.user("bob"), server.user("eve"));
    let room = ada.create_public_room().await;
    let while_shared = eve.token_now().await;
    ada.set_state(&room, "m.room.history_visibility", json!({ "history_visibility": "joined" }))
        .await;
    bob.join(&room, server.name()).await;
    let before_she_came = eve.token_now().await;
    eve.join(&room, server.name()).await;
    let since_she_came = eve.token_now().await;
    bob.leave(&room).await;

    let members = async |at| eve.get(&format!("/rooms/{room}/members?at={at}")).await;
    members(before_she_came).await.refused(403, "M_FORBIDDEN");
    assert_eq!(texts(&members(while_shared).await.ok()["chunk"], "/state_key"), [&*ada.id]);
    assert_eq!(texts(&members(since_she_came).await.ok()["chunk"], "/state_key").len(), 3);
}
