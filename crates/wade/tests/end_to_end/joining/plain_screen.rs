//! The first screen of history in a large room whose resident is plain.

use std::time::{Duration, Instant};

use ruma::MilliSecondsSinceUnixEpoch;
use serde_json::{Value, json};

use super::{Pen, converge, pdu, public_room, push, scroll_back};
use crate::harness::{Gate, Puppet, Speaks, World, texts};

/// How long a join waits to show a screen that it knows.
const PATIENCE: Duration = Duration::from_millis(400);

fn list_a_crowd(answer: &mut Value) {
    let servers = answer["servers_in_room"].as_array_mut().unwrap();
    servers.extend((1..=100).map(|number| json!(format!("127.0.1.{number}:1"))));
}

fn earlier(numbers: impl Iterator<Item = u32>) -> Vec<String> {
    numbers.map(|number| format!("Earlier {number}")).collect()
}

/// The answer lacks an event that the join cites, so the join can be held until it knows its screen.
#[tokio::test]
async fn the_first_screen_comes_with_the_join_and_what_the_resident_gets_later_is_news() {
    let world = World::new();
    let ((hub, gate), newcomer, slow) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    for action in ["ban", "unban"] {
        ada.act(&room, action, &bob).await.ok();
    }
    let (pen, mut late) = (Pen::of(&slow, &hub, &ada, &room).await, None);
    for number in 0..40 {
        let message = ada.say(&room, &format!("Earlier {number}")).await;
        if number == 35 {
            let next = slow.make_join(&room, hub.name()).await.ok();
            let pen = pen.clone().at_depth(next["event"]["depth"].as_u64().unwrap());
            late = Some(pen.dated(MilliSecondsSinceUnixEpoch::now()).message("Late", &message));
        }
    }
    let late = late.unwrap();
    gate.falsify("/send_join/", |answer| {
        list_a_crowd(answer);
        for list in ["state", "auth_chain"] {
            let events = answer[list].as_array_mut().unwrap();
            events.retain(|event| event["content"]["membership"] != "leave");
        }
    });
    gate.hold("/state");
    gate.hold("/event_auth/");
    let release = async {
        gate.is_asked("/event_auth/").await;
        newcomer.logs("the first screen is known").await;
        gate.hold("/backfill/");
        gate.stop_holding("/event_auth/");
        Instant::now()
    };

    let (_, released) = tokio::join!(bob.join(&room, hub.name()), release);

    assert!(newcomer.log().contains("the first screen is shown") || released.elapsed() >= PATIENCE);
    newcomer.logs("the first screen is shown").await;
    let page = bob.get(&format!("/rooms/{room}/messages?dir=b&limit=21")).await.ok();
    assert_eq!(texts(&page["chunk"], "/content/body"), earlier((20..40).rev()));
    // It is dated before the join, and descends from the screen.
    gate.release();
    push(&slow, &hub, &[pdu(&late)]).await.ok();
    ada.sees(&room, late.id().as_str()).await;
    ada.say(&room, "After").await;
    bob.sees(&room, late.id().as_str()).await;
    converge(&bob, &ada, &room).await;
    let all = [earlier(0..40), vec!["Late".into(), "After".into()]].concat();
    assert_eq!(scroll_back(&bob, &room).await, all);
}

#[tokio::test]
async fn a_page_that_is_refused_held_up_or_lacks_an_event_costs_no_history() {
    let spoil: [fn(&Gate); 3] = [
        |gate| gate.forbid(&["/backfill/"]),
        |gate| gate.hold("/backfill/"),
        |gate| {
            gate.falsify("/backfill/", |page| {
                let pdus = page["pdus"].as_array_mut().unwrap();
                pdus.retain(|event| event["content"]["body"] != "Earlier 25");
            });
        },
    ];
    for spoil in spoil {
        let world = World::new();
        let ((hub, gate), newcomer) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
        let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
        for number in 0..30 {
            ada.say(&room, &format!("Earlier {number}")).await;
        }
        gate.falsify("/send_join/", list_a_crowd);
        spoil(&gate);

        bob.join(&room, hub.name()).await;

        gate.forbid(&[]);
        gate.stop_falsifying();
        gate.release();
        converge(&bob, &ada, &room).await;
        assert_eq!(scroll_back(&bob, &room).await, earlier(0..30));
    }
}
