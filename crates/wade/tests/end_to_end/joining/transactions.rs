//! What becomes of the events that peers push.

use serde_json::{Value, json};

use super::{Pen, pdu, public_room, push, scroll_back, state_ids};
use crate::harness::{Puppet, Server, World, escape, eventually};

#[tokio::test]
async fn bad_events_change_nothing_and_hold_up_no_good_one() {
    let world = World::new();
    let (hub, puppet) = tokio::join!(world.wade(), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    let parent = ada.say(&room, "First").await;
    let before = ada.state(&room).await;

    let spoiled = |text, spoil: fn(&mut Value)| {
        let mut pdu = pdu(&pen.message(text, &parent));
        spoil(&mut pdu);
        pdu
    };
    let impostor = puppet.impostor(&world);
    let forger = Pen { identity: &impostor.identity, ..pen.clone() };
    let forged = forger.message("Forged", &parent);
    let rejected = pen.event("m.room.name", Some(""), json!({ "name": "Mine" }), &parent);
    let orphan = pen.message("Orphan", &format!("${}", "A".repeat(43)));
    let good = pen.message("Good", &parent);
    let pdus = [
        json!("not an event"),
        json!({ "room_id": room }),
        spoiled("Malformed", |pdu| pdu["prev_events"] = 7.into()),
        spoiled("Oversized", |pdu| pdu["content"]["body"] = "a".repeat(70_000).into()),
        spoiled("Unsigned", |pdu| pdu["signatures"] = json!({})),
        spoiled("Elsewhere", |pdu| pdu["room_id"] = "!unknown:room".into()),
        pdu(&forged),
        pdu(&rejected),
        pdu(&orphan),
        pdu(&good),
    ];
    let report = push(&puppet, &hub, &pdus).await.ok();

    assert!(report["pdus"][forged.id().as_str()]["error"].is_string());
    for taken in [&rejected, &orphan, &good] {
        assert_eq!(report["pdus"][taken.id().as_str()], json!({}));
    }
    ada.say(&room, "Last").await;
    assert_eq!(scroll_back(&ada, &room).await, ["First", "Good", "Last"]);
    assert_eq!(ada.state(&room).await, before);
}

#[tokio::test]
async fn nothing_is_taken_from_a_banned_server_or_an_overfull_transaction() {
    let world = World::new();
    let (hub, puppet) =
        tokio::join!(Server::new(&world).on_another_host().started(), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    let spam = pen.message("Spam", &ada.say(&room, "First").await);

    push(&puppet, &hub, &vec![pdu(&spam); 51]).await.refused(400, "M_BAD_JSON");

    let acl = json!({ "allow": ["*"], "allow_ip_literals": false });
    ada.set_state(&room, "m.room.server_acl", acl).await;
    let report = push(&puppet, &hub, &[pdu(&spam)]).await.ok();
    assert!(report["pdus"][spam.id().as_str()]["error"].is_string());
    assert_eq!(scroll_back(&ada, &room).await, ["First"]);
}

#[tokio::test]
async fn an_event_whose_key_is_unavailable_outlives_a_crash_and_counts_once_the_key_is_back() {
    let world = World::new();
    let (mut hub, mut absent, relay) =
        tokio::join!(world.wade(), world.wade(), Puppet::new(&world));
    absent.stop().await;
    let (ada, room) = public_room(&hub).await;
    let cites = [("m.room.power_levels", ""), ("m.room.join_rules", "")];
    let (identity, sender) = (absent.identity(), format!("@hal:{}", absent.name()));
    let auth_events = state_ids(&ada, &room, &cites).await;
    let pen = Pen {
        identity: &identity,
        sender: sender.clone(),
        room: room.clone(),
        auth_events,
        depth: 1000,
        date: None,
    };
    let parent = ada.say(&room, "Anyone?").await;
    let join = pen.event("m.room.member", Some(&sender), json!({ "membership": "join" }), &parent);

    let report = push(&relay, &hub, &[pdu(&join)]).await.ok();
    assert_eq!(report["pdus"][join.id().as_str()], json!({}));
    hub.kill();
    absent.start().await;
    hub.start().await;

    ada.sees(&room, join.id().as_str()).await;
}

#[tokio::test]
async fn a_server_that_floods_a_room_is_told_to_wait_and_holds_up_nobody_else() {
    let world = World::new();
    let (hub, flooder, other) =
        tokio::join!(world.wade(), Puppet::new(&world), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    let side_room = ada.create_public_room().await;
    // Near the heads. What is far ahead has the larger quota of the spool first.
    let flooding = Pen::of(&flooder, &hub, &ada, &room).await.at_depth(100);
    let elsewhere = Pen::of(&flooder, &hub, &ada, &side_room).await;
    let honest = Pen::of(&other, &hub, &ada, &room).await;

    let never_sent = format!("${}", "A".repeat(43));
    let mut orphans = (0..).map(|n| pdu(&flooding.message(&format!("{n:60000}"), &never_sent)));
    for transactions in 0.. {
        assert!(transactions < 20, "there is no end to what it may make us keep");
        let answer = push(&flooder, &hub, &Vec::from_iter(orphans.by_ref().take(50))).await;
        if answer.status != 200 {
            assert!(answer.refused(429, "M_LIMIT_EXCEEDED")["retry_after_ms"].is_u64());
            break;
        }
    }

    // Another server's events may even wait for each other.
    let first = honest.message("First", &ada.say(&room, "Anyone?").await);
    let second = honest.message("Second", first.id().as_str());
    push(&other, &hub, &[pdu(&second)]).await.ok();
    push(&other, &hub, &[pdu(&first)]).await.ok();
    ada.sees(&room, second.id().as_str()).await;

    let aside = elsewhere.message("Aside", &ada.say(&side_room, "And here?").await);
    push(&flooder, &hub, &[pdu(&aside)]).await.ok();
    ada.sees(&side_room, aside.id().as_str()).await;
}

/// A flood whose parent is given up is shown all at once, at a time that no test can tell.
#[tokio::test]
async fn a_message_is_in_a_long_enough_timeline_though_a_flood_has_followed_it() {
    let world = World::new();
    let (hub, flooder) = tokio::join!(world.wade(), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    let pen = Pen::of(&flooder, &hub, &ada, &room).await.at_depth(100);
    let message = ada.say(&room, "Anyone?").await;

    let never_sent = format!("${}", "A".repeat(43));
    let flood = Vec::from_iter((0..150).map(|n| pen.message(&n.to_string(), &never_sent)));
    for some in flood.chunks(50) {
        push(&flooder, &hub, &Vec::from_iter(some.iter().map(pdu))).await.ok();
    }
    for orphan in &flood {
        let is_shown = async || ada.event(&room, &escape(orphan.id().as_str())).await.status == 200;
        eventually("the flood is shown", async || is_shown().await.then_some(())).await;
    }

    ada.sees(&room, &message).await;
}
