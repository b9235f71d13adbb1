//! A server joins again if the room builds on a gap that nobody serves, and only then (ruling 31).

use ruma::api::federation::event::get_event;
use serde_json::json;

use crate::{
    harness::{Gate, Puppet, Server, Speaks, User, World, escape, eventually, texts},
    joining::{Pen, converge, pdu, public_room, push},
    push::unread,
    security::attacker::invented_id,
};

const DENIAL: &str = r#"{"errcode":"M_NOT_FOUND","error":"Not found"}"#;

/// Has the server behind `gate` act as if the event `id` had expired.
fn let_expire(gate: &Gate, id: &str) {
    let path = format!("/event/%24{}", &id[1..]);
    let plain = format!("/event/{id}");
    gate.answer_some(move |asked| {
        (asked.contains(&path) || asked.contains(&plain) || asked.contains("/get_missing_events/"))
            .then_some((404, DENIAL))
    });
}

async fn member_event(user: &User, room: &str) -> String {
    user.state(room).await[&("m.room.member".to_owned(), user.id.clone())].clone()
}

/// `server` alone is sent a message, and then serves it to nobody.
async fn lose_a_message(
    author: &Puppet,
    pen: &Pen<'_>,
    server: &Server,
    gate: &Gate,
    parent: &str,
) {
    let lost = pen.message("Soon gone", parent);
    let_expire(gate, lost.id().as_str());
    push(author, server, &[pdu(&lost)]).await.ok();
}

#[tokio::test]
async fn we_join_again_once_the_witness_has_built_on_a_gap_that_nobody_serves() {
    let world = World::new();
    let ((hub, gate), newcomer, author) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), Puppet::new(&world));
    let ((ada, room), bob, cy) =
        tokio::join!(public_room(&hub), newcomer.user("bob"), newcomer.user("cy"));
    let pen = Pen::of(&author, &hub, &ada, &room).await;
    for user in [&bob, &cy] {
        user.join(&room, hub.name()).await;
    }
    converge(&bob, &ada, &room).await;
    let last = ada.say(&room, "Hello").await;
    bob.sees(&room, &last).await;

    lose_a_message(&author, &pen, &hub, &gate, &last).await;
    ada.set_topic(&room, "Lathes").await;

    converge(&bob, &ada, &room).await;
    let said = ada.say(&room, "Welcome back").await;
    tokio::join!(bob.sees(&room, &said), cy.sees(&room, &said));
    ada.sees(&room, &cy.say(&room, "Thanks").await).await;
}

/// One of the two joins again, and the other's member event stays as it was.
#[tokio::test]
async fn what_was_unread_before_a_gap_stays_so_after_our_new_join_and_a_restart() {
    let world = World::new();
    let ((hub, gate), mut newcomer, author) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), Puppet::new(&world));
    let ((ada, room), bob, cy) =
        tokio::join!(public_room(&hub), newcomer.user("bob"), newcomer.user("cy"));
    let pen = Pen::of(&author, &hub, &ada, &room).await;
    for user in [&bob, &cy] {
        // No index has this, so a sync would wait for a walk over the unused rows between two joins.
        let keyword = json!({ "pattern": "*zq*", "actions": ["notify"] });
        user.put("/pushrules/global/content/part", keyword).await.ok();
        user.join(&room, hub.name()).await;
    }
    converge(&bob, &ada, &room).await;
    let both_have = async |said: &str, counts| {
        for user in [&bob, &cy] {
            user.sees(&room, said).await;
            assert_eq!(unread(user, &room).await, counts);
        }
    };
    let mention = json!({ "body": "Hello", "m.mentions": { "user_ids": [bob.id, cy.id] } });
    let last = ada.send(&room, "m.room.message", mention).await;
    both_have(&last, [1, 1]).await;

    lose_a_message(&author, &pen, &hub, &gate, &last).await;
    ada.set_topic(&room, "Lathes").await;
    converge(&bob, &ada, &room).await;

    let said = ada.say(&room, "Welcome back").await;
    both_have(&said, [2, 1]).await;
    newcomer.crash_and_restart().await;
    both_have(&said, [2, 1]).await;
    let listed = cy.get("/notifications").await.ok();
    assert_eq!(texts(&listed["notifications"], "/event/event_id"), [&*said, &*last]);
    cy.reads(&room, "m.read", &last, json!({})).await.ok();
    assert_eq!(unread(&cy, &room).await, [1, 0]);
}

/// The witness's head then has a way back to our graph.
#[tokio::test]
async fn we_join_again_though_the_witness_has_merged_what_we_sent_on_our_old_state() {
    let world = World::new();
    let ((hub, gate), (newcomer, our_gate), author) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        world.gated(Speaks::Wade),
        Puppet::new(&world)
    );
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let pen = Pen::of(&author, &hub, &ada, &room).await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let last = ada.say(&room, "Hello").await;
    bob.sees(&room, &last).await;
    our_gate.hold("/send/");
    gate.hold("/make_join/");

    lose_a_message(&author, &pen, &hub, &gate, &last).await;
    ada.set_topic(&room, "Lathes").await;
    ada.sees(&room, &bob.say(&room, "Anybody there?").await).await;
    ada.say(&room, "Both").await;
    our_gate.stop_holding("/send/");
    gate.stop_holding("/make_join/");

    converge(&bob, &ada, &room).await;
}

/// The witness takes nothing until we have joined again.
#[tokio::test]
#[should_panic(expected = "known issue: a late hand-over leaves a user's messages unordered")]
async fn a_message_after_our_new_join_follows_one_that_the_witness_was_slow_to_take() {
    let world = World::new();
    let ((mut hub, gate), author) =
        tokio::join!(world.gated(Speaks::PlainMatrix), Puppet::new(&world));
    hub.set("federation.repair", false).crash_and_restart().await;
    let mut newcomer = Server::new(&world);
    newcomer.set("federation.rejoin_after_s", 4).start().await;
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let pen = Pen::of(&author, &hub, &ada, &room).await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let last = ada.say(&room, "Hello").await;
    bob.sees(&room, &last).await;
    lose_a_message(&author, &pen, &hub, &gate, &last).await;
    gate.invent("/v1/send/", json!({ "pdus": {} }));
    let first = bob.say(&room, "Anybody there?").await;
    ada.set_topic(&room, "Lathes").await;
    converge(&bob, &ada, &room).await;

    let mut unvisited = vec![bob.say(&room, "There you are").await];

    let mut follows = false;
    while let Some(id) = unvisited.pop() {
        follows |= id == first;
        let request = get_event::v1::Request::new(id.try_into().unwrap());
        let answer = author.ask(newcomer.name(), request).await;
        if answer.status == 200 {
            let parents = answer.ok()["pdus"][0]["prev_events"].take();
            unvisited.extend(serde_json::from_value::<Vec<String>>(parents).unwrap());
        }
    }
    assert!(follows, "known issue: a late hand-over leaves a user's messages unordered");
}

/// The witness acknowledges transactions and drops them, as Synapse can after a purge, and never asks for anything.
#[tokio::test]
async fn what_we_said_before_we_joined_again_reaches_a_witness_that_dropped_it_until_afterwards() {
    let world = World::new();
    let ((mut hub, gate), author) =
        tokio::join!(world.gated(Speaks::PlainMatrix), Puppet::new(&world));
    hub.set("federation.repair", false).crash_and_restart().await;
    let mut newcomer = Server::new(&world);
    newcomer.set("federation.rejoin_after_s", 4).start().await;
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let pen = Pen::of(&author, &hub, &ada, &room).await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let last = ada.say(&room, "Hello").await;
    bob.sees(&room, &last).await;
    let join = member_event(&bob, &room).await;
    lose_a_message(&author, &pen, &hub, &gate, &last).await;
    gate.invent("/v1/send/", json!({ "pdus": {} }));
    let said = bob.say(&room, "Anybody there?").await;

    ada.set_topic(&room, "Lathes").await;
    converge(&bob, &ada, &room).await;
    assert_ne!(member_event(&bob, &room).await, join);
    let pushes = || gate.requests().iter().filter(|it| it.contains("/v1/send/")).count();
    let before = pushes();
    eventually("it has dropped more", async || (pushes() > before + 1).then_some(())).await;
    gate.invent_nothing();

    let has_it = async || (ada.event(&room, &escape(&said)).await.status == 200).then_some(());
    eventually("the witness has the message", has_it).await;
}

#[tokio::test]
async fn we_join_again_through_a_member_if_no_witness_knows_the_room_any_more() {
    let world = World::new();
    let ((hub, hubs_gate), (member, gate), author) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        world.gated(Speaks::PlainMatrix),
        Puppet::new(&world)
    );
    let mut newcomer = Server::new(&world);
    newcomer.set("federation.rejoin_after_s", 4).start().await;
    let ((ada, room), bob, cleo) =
        tokio::join!(public_room(&hub), newcomer.user("bob"), member.user("cleo"));
    let pen = Pen::of(&author, &hub, &ada, &room).await;
    for user in [&cleo, &bob] {
        user.join(&room, hub.name()).await;
        converge(user, &ada, &room).await;
    }
    let last = ada.say(&room, "Goodbye").await;
    tokio::join!(bob.sees(&room, &last), cleo.sees(&room, &last));
    hubs_gate.answer_in_its_place(404, DENIAL);

    lose_a_message(&author, &pen, &member, &gate, &last).await;
    let name = json!({ "membership": "join", "displayname": "Cleo" });
    cleo.set_state(&room, &format!("m.room.member/{}", cleo.id), name).await;

    converge(&bob, &cleo, &room).await;
}

#[tokio::test]
async fn a_member_that_cuts_its_own_events_off_does_not_have_us_join_again() {
    let world = World::new();
    let ((hub, gate), newcomer, author) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let pen = Pen::of(&author, &hub, &ada, &room).await.citing_join_rules(&ada).await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let (join, user) = (member_event(&bob, &room).await, author.user().to_string());
    let name = json!({ "membership": "join", "displayname": "Mal" });
    let renaming = pen.event("m.room.member", Some(&user), name, &invented_id());
    let head = ada.say(&room, "Hello").await;
    let is_about_head = |line: &&String| line.contains("/state_ids/") && line.contains(&head[1..]);

    push(&author, &newcomer, &[pdu(&renaming)]).await.ok();

    // The second question shows that the first answer has been weighed.
    let has_asked_twice =
        async || (gate.requests().iter().filter(is_about_head).count() >= 2).then_some(());
    eventually("the witness is asked again", has_asked_twice).await;
    assert_eq!(member_event(&bob, &room).await, join);
    assert_eq!(bob.state(&room).await, ada.state(&room).await);
}
