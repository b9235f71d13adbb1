//! The short cuts of a join between Wade servers, and what strangers and liars get out of them.

use std::{
    ops::Range,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use futures_util::future::join_all;
use ruma::MilliSecondsSinceUnixEpoch;
use serde_json::{Value, json};
use tokio::time::timeout;
use wade_protocol::feed;

use super::{Pen, converge, pdu, promote, public_room, push};
use crate::harness::{Gate, Puppet, Speaks, User, World, escape, eventually, texts};

/// Ada speaks after the hub has made its offer, so that the join does not cite her message, and
/// nobody pushes it to Bob.
async fn a_message_beside_the_join(gate: &Gate, ada: &User, bob: &User, room: &str) -> String {
    gate.hold("/send_join/");
    let via = gate.address().to_string();
    let speak = async {
        gate.is_asked("/send_join/").await;
        let beside = ada.say(room, "Beside").await;
        gate.stop_holding("/send_join/");
        beside
    };
    tokio::join!(bob.join(room, &via), speak).1
}

#[tokio::test]
async fn a_newcomer_is_fed_what_was_said_beside_its_join_and_just_before() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob, gus) =
        tokio::join!(public_room(&hub), newcomer.user("bob"), hub.user("gus"));
    gus.join(&room, hub.name()).await;
    for number in 0..30 {
        ada.say(&room, &format!("Earlier {number}")).await;
    }
    for other_way in ["/event", "/get_missing_events/", "/backfill/", "/state", ".heads/"] {
        gate.hold(other_way);
    }

    let beside = a_message_beside_the_join(&gate, &gus, &bob, &room).await;

    bob.sees(&room, &beside).await;
    let page = bob.get(&format!("/rooms/{room}/messages?dir=b&limit=5")).await.ok();
    let screen = ["Beside", "Earlier 29", "Earlier 28", "Earlier 27"];
    assert_eq!(texts(&page["chunk"], "/content/body"), screen);
}

/// A server that lags has made two messages long ago: one on a parent from the first screen, and one from below it.
#[tokio::test]
async fn what_reaches_the_resident_after_its_offer_is_news_and_holds_up_no_first_screen() {
    let world = World::new();
    let ((hub, gate), newcomer, slow) =
        tokio::join!(world.gated_wade(), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let (pen, mut late) = (Pen::of(&slow, &hub, &ada, &room).await, Vec::new());
    for number in 0..40 {
        let earlier = ada.say(&room, &format!("Earlier {number}")).await;
        if [5, 35].contains(&number) {
            let next = slow.make_join(&room, hub.name()).await.ok();
            let pen = pen.clone().at_depth(next["event"]["depth"].as_u64().unwrap());
            let pen = pen.dated(MilliSecondsSinceUnixEpoch::now());
            late.push(pen.message(&format!("After {number}"), &earlier));
        }
    }
    for way in ["/send_join/", "/event", "/get_missing_events/", "/backfill/", "/state", ".heads/"]
    {
        gate.hold(way);
    }
    let arrive = async {
        newcomer.logs("sending the join").await;
        push(&slow, &hub, &Vec::from_iter(late.iter().map(pdu))).await.ok();
        ada.sees(&room, late[1].id().as_str()).await;
        gate.stop_holding("/send_join/");
    };
    tokio::join!(bob.join(&room, hub.name()), arrive);

    for message in &late {
        bob.sees(&room, message.id().as_str()).await;
    }
    let path = format!("/rooms/{room}/messages?dir=b&limit=23");
    let screen = async || {
        let bodies = texts(&bob.get(&path).await.ok()["chunk"], "/content/body").join(", ");
        bodies.contains("Earlier").then_some(bodies)
    };
    let earlier = Vec::from_iter((20..40).rev().map(|number| format!("Earlier {number}")));
    let expected = format!("After 35, After 5, {}", earlier.join(", "));
    assert_eq!(eventually("the first screen comes", screen).await, expected);
}

#[tokio::test]
async fn a_wade_witness_feeds_a_newcomer_whose_resident_is_plain_though_another_is_silent() {
    for silent in 0..2 {
        a_witness_feeds_a_newcomer(silent).await;
    }
}

async fn a_witness_feeds_a_newcomer(silent: usize) {
    let world = World::new();
    let ((hub, gate), (one, first_gate), (other, second_gate), newcomer) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        world.gated_wade(),
        world.gated_wade(),
        world.wade()
    );
    let ((ada, room), cleo, dan, bob) =
        tokio::join!(public_room(&hub), one.user("cleo"), other.user("dan"), newcomer.user("bob"));
    for moderator in [&cleo, &dan] {
        moderator.join(&room, hub.name()).await;
        moderator.sees(&room, &promote(&ada, &room, &moderator.id).await).await;
        converge(moderator, &ada, &room).await;
    }
    for other_way in ["/event", "/get_missing_events/", "/backfill/", "/state", ".heads/"] {
        [&gate, &first_gate, &second_gate].into_iter().for_each(|gate| gate.hold(other_way));
    }
    [&first_gate, &second_gate][silent].hold(".feed/");

    gate.hold("/send_join/");
    let speak = async {
        newcomer.logs("sending the join").await;
        let beside = ada.say(&room, "Beside").await;
        tokio::join!(cleo.sees(&room, &beside), dan.sees(&room, &beside));
        gate.stop_holding("/send_join/");
        beside
    };
    let (_, beside) = tokio::join!(bob.join(&room, hub.name()), speak);
    ada.say(&room, "After").await;

    bob.sees(&room, &beside).await;
}

#[tokio::test]
async fn a_scroll_that_waits_for_the_resident_ends_when_the_feed_brings_its_page() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    for number in 0..30 {
        ada.say(&room, &format!("Earlier {number}")).await;
    }
    [".feed/", "/backfill/", "/state"].into_iter().for_each(|way| gate.hold(way));
    bob.join(&room, hub.name()).await;

    let path = format!("/rooms/{room}/messages?dir=b&limit=3");
    let release = async {
        gate.is_asked("/backfill/").await;
        gate.stop_holding(".feed/");
    };
    // The wait for the resident would last ten seconds.
    let (page, ()) = tokio::join!(timeout(Duration::from_secs(9), bob.get(&path)), release);

    let page = page.expect("the scroll has gone on waiting").ok();
    assert_eq!(texts(&page["chunk"], "/content/body"), ["Earlier 29", "Earlier 28"]);
}

/// In a storm that key is another newcomer's, which the whole room is calling for.
#[tokio::test]
async fn the_feed_completes_the_first_screen_when_a_late_key_comes() {
    let world = World::new();
    let ((hub, gate), (slow, slow_gate), newcomer) =
        tokio::join!(world.gated_wade(), world.gated_wade(), world.wade());
    let ((ada, room), sam, bob) =
        tokio::join!(public_room(&hub), slow.user("sam"), newcomer.user("bob"));
    for number in 0..30 {
        if number == 25 {
            sam.join(&room, hub.name()).await;
            converge(&sam, &ada, &room).await;
            ada.sees(&room, &sam.say(&room, "Hello").await).await;
        }
        ada.say(&room, &format!("Earlier {number}")).await;
    }
    for way in ["/event", "/get_missing_events/", "/backfill/", "/state", ".heads/"] {
        gate.hold(way);
        slow_gate.hold(way);
    }
    gate.falsify("/key/v2/query", |answer| answer["server_keys"] = json!([]));
    slow_gate.hold("/key/v2/server");
    bob.join(&room, hub.name()).await;
    ada.say(&room, "Welcome").await;
    newcomer.logs("the feed has added history").await;

    slow_gate.stop_holding("/key/v2/server");

    let path = format!("/rooms/{room}/messages?dir=b&limit=15");
    let screen = async || {
        let bodies = texts(&bob.get(&path).await.ok()["chunk"], "/content/body").join(", ");
        (bodies.contains("Welcome") && bodies.contains("Earlier 24")).then_some(bodies)
    };
    let earlier = |numbers: Range<u32>| {
        Vec::from_iter(numbers.rev().map(|number| format!("Earlier {number}"))).join(", ")
    };
    let expected = format!("Welcome, {}, Hello, {}", earlier(25..30), earlier(19..25));
    assert_eq!(eventually("the first screen is whole", screen).await, expected);
}

#[tokio::test]
async fn the_feed_completes_the_first_screen_by_a_witnesses_key_if_a_sender_stalls() {
    let world = World::new();
    let ((hub, gate), (slow, slow_gate), newcomer) =
        tokio::join!(world.gated_wade(), world.gated_wade(), world.wade());
    let ((ada, room), sam, bob) =
        tokio::join!(public_room(&hub), slow.user("sam"), newcomer.user("bob"));
    sam.join(&room, hub.name()).await;
    for number in 0..30 {
        let earlier = ada.say(&room, &format!("Earlier {number}")).await;
        if number == 27 {
            sam.sees(&room, &earlier).await;
            ada.sees(&room, &sam.say(&room, "Hello").await).await;
        }
    }
    for way in ["/event", "/get_missing_events/", "/backfill/", "/state", ".heads/"] {
        gate.hold(way);
    }
    slow_gate.hold("/_matrix/");

    bob.join(&room, hub.name()).await;

    let path = format!("/rooms/{room}/messages?dir=b&limit=5");
    let screen = async || {
        let bodies = texts(&bob.get(&path).await.ok()["chunk"], "/content/body").join(", ");
        bodies.contains("Earlier 27").then_some(bodies)
    };
    let screen = eventually("the first screen is whole", screen).await;
    assert_eq!(screen, "Earlier 29, Earlier 28, Hello, Earlier 27");
}

#[tokio::test]
async fn a_feed_outlasts_a_lull_while_few_servers_know_of_the_join() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    for other_way in ["/event", "/get_missing_events/", "/backfill/", "/state", ".heads/"] {
        gate.hold(other_way);
    }
    let pages = AtomicU32::new(0);
    gate.falsify(".feed/", move |page| {
        if page["history"][0].is_null() && pages.fetch_add(1, Relaxed) < 5 {
            (page["news"], page["support"], page["next"]) = (json!([]), json!([]), json!(0));
        }
    });

    let beside = a_message_beside_the_join(&gate, &ada, &bob, &room).await;

    bob.sees(&room, &beside).await;
}

#[tokio::test]
async fn a_feed_that_is_silent_or_forged_keeps_nothing_from_the_newcomer() {
    let spoil: [fn(&Gate); 2] = [
        |gate| gate.hold(".feed/"),
        |gate| {
            gate.falsify(".feed/", |page| {
                let news = page["news"].as_array_mut().unwrap();
                news.iter_mut().for_each(forge);
                page["support"] = json!([{}, 7]);
            });
        },
    ];
    for (spoil, is_forged) in spoil.into_iter().zip([false, true]) {
        let world = World::new();
        let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
        let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
        spoil(&gate);

        a_message_beside_the_join(&gate, &ada, &bob, &room).await;

        if is_forged {
            newcomer.logs("JoinFeed refuses").await;
        }
        bob.sees(&room, &ada.say(&room, "After").await).await;
        converge(&bob, &ada, &room).await;
        assert_eq!(super::scroll_back(&bob, &room).await, ["Beside", "After"]);
    }
}

#[tokio::test]
async fn a_newcomer_pushes_its_own_join_when_the_resident_falls_silent() {
    let world = World::new();
    let ((hub, gate), (other, others_gate), newcomer) =
        tokio::join!(world.gated_wade(), world.gated_wade(), world.wade());
    let ((ada, room), cleo, bob) =
        tokio::join!(public_room(&hub), other.user("cleo"), newcomer.user("bob"));
    cleo.join(&room, hub.name()).await;
    converge(&cleo, &ada, &room).await;
    others_gate.shut_out(hub.name());
    for way in [".feed/", "/state", ".heads/"] {
        gate.hold(way);
    }
    // Comparing heads would bring the join too, but to a few servers only.
    others_gate.hold(".heads/");

    bob.join(&room, hub.name()).await;

    let membership = format!("/rooms/{room}/state/m.room.member/{}", escape(&bob.id));
    eventually("Cleo sees the join", async || {
        (cleo.get(&membership).await.status == 200).then_some(())
    })
    .await;
    newcomer.logs("so we push our join").await;
}

#[tokio::test]
async fn a_feed_that_is_late_once_many_servers_push_to_us_sets_off_no_second_broadcast() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let puppets = join_all((0..feed::WELL_KNOWN).map(|_| Puppet::new(&world))).await;
    join_all(puppets.iter().map(|puppet| puppet.join(&room, hub.name()))).await;
    // Empty pages would end the feed.
    gate.falsify(".feed/", |page| page["support"].as_array_mut().unwrap().push(json!({})));
    bob.join(&room, hub.name()).await;
    let pushed = [json!({ "room_id": room })];
    join_all(puppets.iter().map(|puppet| push(puppet, &newcomer, &pushed))).await;

    gate.forbid(&[".feed/"]);

    newcomer.logs("the feed has ended").await;
    converge(&bob, &ada, &room).await;
    assert!(!newcomer.log().contains("so we push our join"));
}

#[tokio::test]
async fn a_feed_that_breaks_off_once_the_join_is_well_known_sets_off_no_second_broadcast() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let ((_, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let pages_of_news = AtomicU32::new(0);
    gate.falsify(".feed/", move |page| {
        if page["history"][0].is_null() {
            match pages_of_news.fetch_add(1, Relaxed) {
                0 => page["is_little_known"] = json!(false),
                _ => page["next"] = json!("no number"),
            }
        }
    });

    bob.join(&room, hub.name()).await;

    newcomer.logs("the feed has ended").await;
    bob.say(&room, "Hello").await;
    assert!(!newcomer.log().contains("so we push our join"));
}

/// Gives a message other content and the right hash for it, so that only its signature is wrong.
fn forge(event: &mut Value) {
    event["content"]["body"] = json!("Forged");
    let hash = ruma::signatures::content_hash(&serde_json::from_value(event.clone()).unwrap());
    event["hashes"]["sha256"] = json!(hash.unwrap().encode());
}

#[tokio::test]
async fn a_plain_resident_of_a_large_room_is_asked_for_the_events_beside_the_join_in_bulk() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    gate.falsify("/send_join/", |answer| {
        let servers = answer["servers_in_room"].as_array_mut().unwrap();
        servers.extend((1..=100).map(|number| json!(format!("127.0.1.{number}:1"))));
    });
    for other_way in ["/event", "/get_missing_events/", "/state"] {
        gate.hold(other_way);
    }

    let beside = a_message_beside_the_join(&gate, &ada, &bob, &room).await;
    ada.say(&room, "After").await;

    bob.sees(&room, &beside).await;
}

#[tokio::test]
async fn a_feed_is_for_the_server_that_joined_and_shows_only_what_it_may_see() {
    let world = World::new();
    let (hub, member, other) = tokio::join!(world.wade(), Puppet::new(&world), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    let strict = json!({ "history_visibility": "joined" });
    ada.set_state(&room, "m.room.history_visibility", strict).await;
    ada.say(&room, "A secret").await;
    let template = member.make_join(&room, hub.name()).await.ok();
    ada.say(&room, "Another secret").await;
    let join = member.send_join(&room, &template);
    let request = |from| feed::Request::new(join.room_id.clone(), join.event_id.clone(), from);
    member.ask(hub.name(), join.clone()).await.ok();

    let page = member.ask(hub.name(), request(0)).await.ok();
    assert_eq!(texts(&page["news"], "/type"), ["m.room.message"]);
    assert!(!page.to_string().contains("secret"), "{page}");
    other.ask(hub.name(), request(1)).await.refused(403, "M_FORBIDDEN");
    other.join(&room, hub.name()).await;
    other.ask(hub.name(), request(0)).await.refused(404, "M_NOT_FOUND");
}

/// Whether a server that cannot prove its name gets as far as sending a join.
async fn an_impostor_is_made_an_offer(allow: &str) -> bool {
    let world = World::new();
    let ((hub, gate), (impostor, keys)) = tokio::join!(world.gated_wade(), world.gated_wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), impostor.user("bob"));
    ada.set_state(&room, "m.room.server_acl", json!({ "allow": [allow] })).await;
    keys.falsify("/key/v2/server", |document| *document = json!({}));

    assert_ne!(bob.try_join(&room, hub.name()).await.status, 200);

    ada.content(&room, &format!("m.room.member/{}", bob.id)).await.refused(404, "M_NOT_FOUND");
    gate.requests().iter().any(|request| request.contains("/send_join/"))
}

#[tokio::test]
async fn an_offer_goes_ahead_of_the_proof_only_where_anyone_could_join() {
    assert!(an_impostor_is_made_an_offer("*").await);
    assert!(!an_impostor_is_made_an_offer("127.0.0.1").await);
}

#[tokio::test]
async fn a_page_of_the_feed_is_small_however_heavy_the_members_that_it_rests_on() {
    let world = World::new();
    let (hub, member) = tokio::join!(world.wade(), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    for number in 0..80 {
        let heavy =
            json!({ "membership": "join", "number": number, "padding": "-".repeat(60_000) });
        ada.set_state(&room, &format!("m.room.member/{}", ada.id), heavy).await;
    }
    let join = member.send_join(&room, &member.make_join(&room, hub.name()).await.ok());
    member.ask(hub.name(), join.clone()).await.ok();

    let page = member.ask(hub.name(), feed::Request::new(join.room_id, join.event_id, 0)).await;

    assert!(page.ok().to_string().len() < 3 << 20);
}

#[tokio::test]
async fn a_message_that_the_feed_redacts_gets_its_content_from_its_own_server() {
    let world = World::new();
    let ((hub, gate), author, newcomer) =
        tokio::join!(world.gated_wade(), world.wade(), world.wade());
    let ((ada, room), cleo, bob) =
        tokio::join!(public_room(&hub), author.user("cleo"), newcomer.user("bob"));
    cleo.join(&room, hub.name()).await;
    converge(&cleo, &ada, &room).await;
    gate.falsify(".feed/", |page| {
        let news = page["news"].as_array_mut().unwrap();
        news.iter_mut().for_each(|event| event["content"] = json!({}));
    });
    gate.hold("/send_join/");

    let speak = async {
        newcomer.logs("sending the join").await;
        let beside = cleo.say(&room, "Beside").await;
        ada.sees(&room, &beside).await;
        gate.stop_holding("/send_join/");
        beside
    };
    let (_, beside) = tokio::join!(bob.join(&room, hub.name()), speak);

    let body = async || bob.event(&room, &escape(&beside)).await.body["content"]["body"].take();
    eventually("the content is there", async || (body().await == "Beside").then_some(())).await;
}
