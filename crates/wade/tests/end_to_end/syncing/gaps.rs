//! What no timeline has, a client finds between a `limited` sync and its last token.

use std::collections::HashSet;

use serde_json::json;

use super::{follower::Follower, partial::Scene};
use crate::{
    harness::{Puppet, User, World, escape, eventually, in_time, texts},
    joining::{Pen, converge, pdu, promote, public_room, push},
};

/// A client that fills each gap, and never scrolls beyond its last token.
struct Filler<'a> {
    user: &'a User,
    room: &'a str,
    follower: Follower,
    found: HashSet<String>,
}

impl<'a> Filler<'a> {
    async fn new(user: &'a User, room: &'a str) -> Self {
        let mut follower = Follower::lazy(user, room).limit(2);
        follower.sync().await;
        Self { user, room, follower, found: HashSet::new() }
    }

    async fn sync(&mut self, query: &str) {
        let to = escape(self.follower.since.as_deref().unwrap());
        let timeline = &self.follower.sync_with(query).await["timeline"];
        let from = timeline["prev_batch"].as_str().filter(|_| timeline["limited"] == true);
        let mut from = from.map(escape);
        while let Some(token) = from {
            let path = format!("/rooms/{}/messages?dir=b&limit=2&from={token}&to={to}", self.room);
            let page = self.user.get(&path).await.ok();
            self.found.extend(texts(&page["chunk"], "/event_id"));
            from = page["end"].as_str().map(escape);
        }
    }

    fn has(&self, event: &String) -> bool {
        self.found.contains(event) || self.follower.shown.contains(event)
    }
}

#[tokio::test]
async fn a_gap_has_a_late_branch_that_backfill_has_put_before_our_join() {
    let world = World::new();
    let (hub, home, far) = tokio::join!(world.wade(), world.wade(), Puppet::new(&world));
    let ((ada, room), dee) = tokio::join!(public_room(&hub), home.user("dee"));
    let sam = Pen::of(&far, &hub, &ada, &room).await;
    let (mut last, mut branch) = (ada.say(&room, "Go").await, Vec::new());
    for depth in 14..19 {
        branch.push(sam.clone().at_depth(depth).message("In a partition", &last));
        last = branch.last().unwrap().id().to_string();
    }
    for _ in 0..20 {
        ada.say(&room, "Meanwhile").await;
    }
    dee.join(&room, hub.name()).await;
    converge(&dee, &ada, &room).await;
    dee.history(&room).await;
    let mut client = Filler::new(&dee, &room).await;

    push(&far, &hub, &Vec::from_iter(branch.iter().map(pdu))).await.ok();
    ada.say(&room, "Welcome back").await;

    in_time("the client has the whole branch", async {
        while !branch.iter().all(|it| client.has(&it.id().to_string())) {
            client.sync("timeout=600000").await;
        }
    })
    .await;
}

#[tokio::test]
async fn a_gap_has_all_that_was_said_during_a_ban_that_full_state_has_overturned() {
    let Scene { world, hub, gate, newcomer, room, ada, bob, .. } = Scene::new(600).await;
    let far = Puppet::new(&world).await;
    far.join(&room, hub.name()).await;
    let mallory = far.user().to_string();
    let levels = promote(&ada, &room, &mallory).await;
    let pen = Pen::forging(&far.identity, &mallory, &ada, &room).await;
    // This puts her old join among the auth events that a newcomer is given.
    let avatar = pen.event("m.room.avatar", Some(""), json!({}), &levels);
    push(&far, &hub, &[pdu(&avatar)]).await.ok();
    ada.sees(&room, avatar.id().as_str()).await;
    let other = Puppet::new(&world).await;
    let sam = Pen::of(&other, &hub, &ada, &room).await;
    let old = sam.at_depth(5).message("Long ago", avatar.id().as_str());
    ada.post(&format!("/rooms/{room}/kick"), json!({ "user_id": mallory })).await.ok();
    ada.say(&room, "She has gone").await;
    bob.join(&room, hub.name()).await;
    let dan = newcomer.user("dan").await;
    dan.join(&room, hub.name()).await;
    let mut client = Filler::new(&bob, &room).await;
    let (hello, pen) = (bob.say(&room, "Hello").await, pen.at_depth(2000).citing(&ada, &bob.id));
    let ban = json!({ "membership": "ban" });
    let ban = pen.await.event("m.room.member", Some(&bob.id), ban, &hello);
    push(&far, &newcomer, &[pdu(&ban)]).await.ok();
    client.follower.until(|_| true).await;
    let is_in = async || bob.get("/joined_rooms").await.ok()["joined_rooms"] == json!([room]);
    eventually("the ban is obeyed", async || (!is_in().await).then_some(())).await;

    let mut said = Vec::new();
    for _ in 0..5 {
        said.push(ada.say(&room, "Where is Bob?").await);
    }
    dan.sees(&room, &said[4]).await;
    // The resync passes those messages and gives its notice, and then waits for the state before this one.
    push(&other, &newcomer, &[pdu(&old)]).await.ok();
    let mut dans_client = Follower::lazy(&dan, &room);
    dans_client.sync().await;
    gate.release();
    dans_client.until(|entry| entry["timeline"]["limited"] == true).await;
    client.sync("timeout=0").await;
    push(&other, &hub, &[pdu(&old)]).await.ok();
    eventually("the ban is overturned", async || is_in().await.then_some(())).await;
    client.sync("timeout=0").await;

    assert_eq!(Vec::from_iter(said.iter().filter(|it| !client.has(it))), [""; 0]);
}
