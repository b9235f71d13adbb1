//! A first scroll has no event before its ancestors, though a page of history lacks a branch.

use std::iter;

use serde_json::json;
use wade_graph::Verified;
use wade_protocol::backfill;

use super::{
    Pen, converge, has_membership,
    history_gaps::{scroll_to_the_start, scroll_until_stopped},
    pdu, public_room, push,
};
use crate::harness::{Gate, Puppet, Server, Speaks, User, World, in_time};

/// Ada's room, with a second plain server that has all of its history, and a puppet that serves none.
struct Scene {
    servers: [(Server, Gate); 2],
    newcomer: Server,
    puppet: Puppet,
    room: String,
    ada: User,
    cy: User,
}

impl Scene {
    async fn new(world: &World) -> Self {
        let plain = || world.gated(Speaks::PlainMatrix);
        let (hub, other, newcomer, puppet) =
            tokio::join!(plain(), plain(), world.wade(), Puppet::new(world));
        let ((ada, room), cy) = tokio::join!(public_room(&hub.0), other.0.user("cy"));
        cy.join(&room, hub.0.name()).await;
        converge(&cy, &ada, &room).await;
        Self { servers: [hub, other], newcomer, puppet, room, ada, cy }
    }

    async fn pen(&self) -> Pen<'_> {
        Pen::of(&self.puppet, &self.servers[0].0, &self.ada, &self.room).await
    }

    async fn push(&self, events: &[Verified]) {
        for (server, _) in &self.servers {
            for some in events.chunks(50) {
                push(&self.puppet, server, &Vec::from_iter(some.iter().map(pdu))).await.ok();
            }
        }
    }

    /// Adds "Fork", then a message for each of `branches`, and "Merged".
    async fn fork(&self, branches: &[&str]) {
        let (pen, fork) = (self.pen().await, self.ada.say(&self.room, "Fork").await);
        let branch = |(text, depth): (&&str, _)| pen.clone().at_depth(depth).message(text, &fork);
        let mut events = Vec::from_iter(branches.iter().zip(21..).map(branch));
        events.push(merge(&pen.at_depth(30), "Merged", &events));
        self.push(&events).await;
    }

    /// Has one server's pages lack the message with this `text`. They lack the room's creation too, so
    /// that they span few generations and do not reach the start, like those of a busy room.
    fn leave_out(&self, server: usize, text: &'static str) {
        self.servers[server].1.falsify("/backfill/", move |answer| {
            let Some(events) = answer["pdus"].as_array_mut() else { return };
            let is_long = events.len() > 1;
            events.retain(|it| it["content"]["body"] != text && !(is_long && it["depth"] == 1));
        });
    }

    async fn bob_joins(&self) -> User {
        let Self { servers: [(hub, _), _], room, ada, cy, .. } = self;
        cy.sees(room, &ada.set_topic(room, "In the graph").await).await;
        let bob = self.newcomer.user("bob").await;
        bob.join(room, hub.name()).await;
        converge(&bob, ada, room).await;
        has_membership(cy, room, &bob, "join").await;
        bob
    }

    async fn scroll(&self, user: &User) -> Vec<String> {
        in_time("the scroll ends", scroll_to_the_start(user, &self.room, Some(String::new()))).await
    }
}

fn merge(pen: &Pen<'_>, text: &str, parents: &[Verified]) -> Verified {
    let parents = Vec::from_iter(parents.iter().map(|it| it.id().as_str()));
    pen.merge("m.room.message", None, json!({ "msgtype": "m.text", "body": text }), &parents)
}

#[tokio::test]
async fn a_branch_that_the_resident_lacks_is_in_its_place_in_a_page_of_few_generations() {
    let world = World::new();
    let scene = Scene::new(&world).await;
    scene.fork(&["Trunk", "Aside"]).await;
    scene.leave_out(0, "Aside");
    let bob = scene.bob_joins().await;

    assert_eq!(scene.scroll(&bob).await, ["Merged", "Aside", "Trunk", "Fork"]);
}

#[tokio::test]
async fn two_branches_are_in_their_places_though_each_server_lacks_one() {
    let world = World::new();
    let scene = Scene::new(&world).await;
    scene.fork(&["Left", "Right"]).await;
    scene.leave_out(0, "Left");
    scene.leave_out(1, "Right");
    let bob = scene.bob_joins().await;

    assert_eq!(scene.scroll(&bob).await, ["Merged", "Right", "Left", "Fork"]);
}

#[tokio::test]
async fn a_scroll_waits_at_a_branch_whose_only_holder_is_restarting() {
    let world = World::new();
    let scene = Scene::new(&world).await;
    scene.fork(&["Trunk", "Aside"]).await;
    scene.leave_out(0, "Aside");
    let (bob, holder) = (scene.bob_joins().await, &scene.servers[1].1);
    holder.shut_out(scene.newcomer.name());

    let (first, end) = scroll_until_stopped(&bob, &scene.room, String::new()).await;

    assert_eq!(first, ["Merged"]);
    holder.shut_out_nobody();
    let rest = in_time("history comes", scroll_to_the_start(&bob, &scene.room, end)).await;
    assert_eq!(rest, ["Aside", "Trunk", "Fork"]);
}

#[tokio::test]
async fn a_scroll_passes_a_branch_that_every_server_lacks() {
    let world = World::new();
    let scene = Scene::new(&world).await;
    scene.fork(&["Trunk", "Aside"]).await;
    (0..2).for_each(|server| scene.leave_out(server, "Aside"));
    let bob = scene.bob_joins().await;

    assert_eq!(scene.scroll(&bob).await, ["Merged", "Trunk", "Fork"]);
}

#[tokio::test]
async fn a_first_scroll_is_in_order_though_one_request_cannot_name_all_branches() {
    let world = World::new();
    let scene = Scene::new(&world).await;
    let pen = scene.pen().await;
    let root = scene.ada.say(&scene.room, "Root").await;
    let fork = scene.ada.say(&scene.room, "Fork").await;
    // Each event of a line merges nine leaves, all of which are shallower than the whole line.
    let mut events = Vec::<Verified>::new();
    for step in 0..90 {
        let leaves = if step < 15 { 0..9 } else { 0..0 };
        let first = events.len().saturating_sub(1);
        events.extend(leaves.map(|leaf| pen.message(&format!("Leaf {step} {leaf}"), &fork)));
        events.push(merge(&pen.clone().at_depth(1001 + step), "Line", &events[first..]));
    }
    scene.push(&events).await;
    // The root is met first, and takes the place of a leaf in the request.
    let last = events.last().unwrap().id().as_str();
    let content = json!({ "msgtype": "m.text", "body": "Line" });
    scene.push(&[pen.at_depth(2000).merge("m.room.message", None, content, &[&root, last])]).await;
    let bob = scene.bob_joins().await;

    let read = scene.scroll(&bob).await;

    let expected =
        iter::repeat_n("Line", 91).chain(iter::repeat_n("Leaf", 135)).chain(["Fork", "Root"]);
    assert_eq!(Vec::from_iter(read.iter().map(|it| &it[..4])), Vec::from_iter(expected));
}

#[tokio::test]
async fn a_branch_that_turns_up_while_a_page_is_on_its_way_is_in_its_place() {
    let world = World::new();
    let scene = Scene::new(&world).await;
    let Scene { servers: [(_, gate), (_, others_gate)], newcomer, puppet, room, ada, .. } = &scene;
    let (pen, fork) = (scene.pen().await, ada.say(room, "Fork").await);
    let first = pen.clone().at_depth(100).message("First", &fork);
    let second = pen.clone().at_depth(101).message("Second", first.id().as_str());
    scene.push(&[pen.at_depth(2000).message("Trunk", &fork)]).await;
    let bob = scene.bob_joins().await;
    bob.sees(room, &ada.say(room, "Welcome").await).await;
    gate.hold("/backfill/");
    others_gate.hold("/backfill/");
    let turn_up = async {
        gate.is_asked("/backfill/").await;
        scene.push(&[first.clone(), second.clone()]).await;
        push(puppet, newcomer, &[pdu(&second)]).await.ok();
        newcomer.logs(&format!("added an event to the graph id={}", second.id())).await;
        gate.release();
        others_gate.release();
    };

    let (mut read, ()) = tokio::join!(scene.scroll(&bob), turn_up);

    // That one came after the scroll had begun, so a sync may have it instead.
    read.retain(|text| text != "Second");
    assert_eq!(read, ["Welcome", "Trunk", "First", "Fork"]);
}

#[tokio::test]
async fn a_branch_is_in_its_place_though_the_resident_cannot_tell_the_state_there() {
    let world = World::new();
    let scene = Scene::new(&world).await;
    let (pen, Scene { room, ada, .. }) = (scene.pen().await, &scene);
    for setting in ["joined", "world_readable"] {
        let content = json!({ "history_visibility": setting });
        ada.set_state(room, "m.room.history_visibility", content).await;
    }
    let fork = ada.say(room, "Fork").await;
    let lost = pen.clone().at_depth(20).message("Lost", &fork);
    let aside = pen.clone().at_depth(21).message("Aside", lost.id().as_str());
    let events = [lost, aside, pen.clone().at_depth(20).message("Trunk", &fork)];
    scene.push(&events).await;
    scene.push(&[merge(&pen.at_depth(22), "Merged", &events[1..])]).await;
    (0..2).for_each(|server| scene.leave_out(server, "Lost"));
    scene.servers[0].1.forbid(&[&format!("event_id=%24{}", &events[1].id().as_str()[1..])]);
    let bob = scene.bob_joins().await;

    assert_eq!(scene.scroll(&bob).await, ["Merged", "Aside", "Trunk", "Fork"]);
}

#[tokio::test]
async fn a_wade_server_says_which_events_of_a_request_for_history_it_lacks() {
    let world = World::new();
    let (hub, puppet) = tokio::join!(world.wade(), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    let (pen, held) = (Pen::of(&puppet, &hub, &ada, &room).await, ada.say(&room, "Held").await);
    let unsent = pen.message("Unsent", &held).id().to_owned();
    let from = vec![held.parse().unwrap(), unsent.clone()];

    let request = backfill::Request::new(room.parse().unwrap(), from, 1_u8.into());
    let answer = puppet.ask(hub.name(), request).await.ok();

    assert_eq!(answer["org.riverbendcommons.lacking"], json!([unsent]));
}

#[tokio::test]
async fn no_other_server_is_asked_after_a_page_that_only_places_a_message_which_is_shown() {
    let world = World::new();
    let scene = Scene::new(&world).await;
    let Scene { servers: [_, (_, others_gate)], newcomer, puppet, room, ada, .. } = &scene;
    let (pen, mut last) = (scene.pen().await, ada.say(room, "Go").await);
    let line = Vec::from_iter((1000..1400).map(|depth| {
        let event = pen.clone().at_depth(depth).message("Line", &last);
        last = event.id().to_string();
        event
    }));
    scene.push(&line).await;
    let old = [pen.at_depth(1400).message("Old", &last)];
    let bob = scene.bob_joins().await;
    bob.get(&format!("/rooms/{room}/messages?dir=b&limit=150")).await.ok();
    scene.push(&old).await;
    push(puppet, newcomer, &[pdu(&old[0])]).await.ok();
    newcomer.logs(&format!("added an event to the graph id={}", old[0].id())).await;

    assert_eq!(scene.scroll(&bob).await.len(), line.len() + 2);

    assert!(others_gate.requests().iter().all(|it| !it.contains("/backfill/")));
}

#[tokio::test]
async fn a_scroll_gives_no_empty_page_while_a_long_branch_that_has_turned_up_is_fetched() {
    let world = World::new();
    let scene = Scene::new(&world).await;
    let Scene { servers: [(_, gate), _], newcomer, puppet, room, ada, .. } = &scene;
    let (pen, mut last) = (scene.pen().await, ada.say(room, "Fork").await);
    scene.push(&[pen.clone().at_depth(2000).message("Trunk", &last)]).await;
    let branch = Vec::from_iter((100..110).map(|depth| {
        let event = pen.clone().at_depth(depth).message("Aside", &last);
        last = event.id().to_string();
        event
    }));
    let bob = scene.bob_joins().await;
    scene.scroll(&bob).await;
    let at_join = bob.get(&format!("/rooms/{room}/messages?dir=b&limit=1")).await.text("end");
    gate.falsify("/backfill/", |answer| answer["pdus"].as_array_mut().unwrap().truncate(1));
    scene.push(&branch).await;
    push(puppet, newcomer, &[pdu(&branch[9])]).await.ok();
    newcomer.logs(&format!("added an event to the graph id={last}")).await;

    let (read, _) = scroll_until_stopped(&bob, room, at_join).await;

    assert_eq!(read.last().map(String::as_str), Some("Fork"));
}

#[tokio::test]
async fn a_branch_that_turns_up_after_a_scroll_follows_its_fork_though_every_server_lacks_its_start()
 {
    let world = World::new();
    let scene = Scene::new(&world).await;
    let Scene { newcomer, puppet, room, ada, .. } = &scene;
    let (pen, fork) = (scene.pen().await, ada.say(room, "Fork").await);
    scene.push(&[pen.clone().at_depth(2000).message("Trunk", &fork)]).await;
    let lost = pen.clone().at_depth(100).message("Lost", &fork);
    let first = pen.clone().at_depth(101).message("First", lost.id().as_str());
    let second = pen.at_depth(102).message("Second", first.id().as_str());
    (0..2).for_each(|server| scene.leave_out(server, "Lost"));
    let bob = scene.bob_joins().await;
    scene.scroll(&bob).await;
    scene.push(&[lost, first, second.clone()]).await;
    push(puppet, newcomer, &[pdu(&second)]).await.ok();
    newcomer.logs(&format!("added an event to the graph id={}", second.id())).await;

    let mut read = scene.scroll(&bob).await;

    read.retain(|text| text != "Trunk");
    assert_eq!(read, ["Second", "First", "Fork"]);
}
