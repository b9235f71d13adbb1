//! `/messages` and `/context` have events in their real order, however they came.

use serde_json::{Value, json};

use crate::{
    harness::{Puppet, User, World, escape, eventually, texts},
    joining::{Pen, pdu, public_room, push},
};

/// The bodies that pages of one event give, in the order in which they come.
async fn page_through(user: &User, room: &str, query: &str, from: &Value) -> Vec<String> {
    let (mut bodies, mut from) = (Vec::new(), from.clone());
    while let Some(token) = from.as_str() {
        let path = format!("/rooms/{room}/messages?limit=1&{query}&from={}", escape(token));
        let page = user.get(&path).await.ok();
        let events = page["chunk"].as_array().unwrap().iter();
        bodies.extend(events.filter_map(|it| it["content"]["body"].as_str()).map(str::to_owned));
        from = page["end"].clone();
    }
    bodies
}

#[tokio::test]
async fn a_message_that_comes_after_its_answers_were_shown_is_found_before_them() {
    let world = World::new();
    let (hub, north, south) = tokio::join!(world.wade(), Puppet::new(&world), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    let (bea, dov) =
        (Pen::of(&north, &hub, &ada, &room).await, Pen::of(&south, &hub, &ada, &room).await);
    let one = bea.message("One", &ada.say(&room, "Zero").await);
    let two = bea.at_depth(1001).message("Two", one.id().as_str());
    let three = dov.at_depth(1002).message("Three", two.id().as_str());
    push(&north, &hub, &[pdu(&two)]).await.ok();
    push(&south, &hub, &[pdu(&three)]).await.ok();
    ada.sees(&room, three.id().as_str()).await;
    let before_it_came = json!(ada.token_now().await);

    push(&north, &hub, &[pdu(&one)]).await.ok();

    let all = ["Zero", "One", "Two", "Three"];
    eventually("it is in place", async || (ada.history(&room).await == all).then_some(())).await;
    let around = format!("/rooms/{room}/context/{}?limit=2", escape(one.id().as_str()));
    let around = ada.get(&around).await.ok();
    assert_eq!(texts(&around["events_before"], "/content/body"), ["Zero"]);
    assert_eq!(texts(&around["events_after"], "/content/body"), ["Two"]);
    assert_eq!(page_through(&ada, &room, "dir=f", &around["end"]).await, ["Three"]);
    // No sync shows it, so it is on both sides of a sync's token.
    let back = page_through(&ada, &room, "dir=b", &before_it_came).await;
    assert_eq!(back, ["Three", "Two", "One", "Zero"]);
    assert_eq!(page_through(&ada, &room, "dir=f", &before_it_came).await, ["One"]);
    let to = format!("dir=b&to={}", escape(before_it_came.as_str().unwrap()));
    assert_eq!(page_through(&ada, &room, &to, &json!(ada.token_now().await)).await, ["One"]);
}
