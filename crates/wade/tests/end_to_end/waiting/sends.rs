//! The messages that wait to be sent in a room are bounded (ruling 22).

use std::{collections::BTreeSet, pin::pin};

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use serde_json::json;
use wade_limits::users::WAITING_SENDS;

use crate::harness::{PolicyServer, Port, Server, World, eventually, in_time, metric};

#[tokio::test]
async fn a_burst_of_messages_is_not_refused() {
    let world = World::new();
    let server = world.wade().await;
    let ada = server.user("ada").await;
    let room = &ada.create_public_room().await;

    join_all((0..400).map(|_| ada.say(room, "One of many"))).await;
}

#[tokio::test]
async fn a_room_that_stands_still_refuses_messages_beyond_its_bound_but_not_a_quiet_users() {
    let (world, metrics) = (World::new(), Port::reserve());
    let mut server = Server::new(&world);
    server.set("metrics.listen", metrics.address()).start().await;
    let (ada, bob, cat) = tokio::join!(server.user("ada"), server.user("bob"), server.user("cat"));
    let room = &ada.create_room(json!({ "preset": "public_chat", "room_version": "12" })).await;
    let other_room = &bob.create_public_room().await;
    for user in [&bob, &cat] {
        user.join(room, server.name()).await;
    }
    let policy_server = PolicyServer::new(&world).await;
    policy_server.take_charge_of(room, &ada).await;
    policy_server.set_silent(true);
    let (bound, beyond) = (WAITING_SENDS.each, 10);

    let flood = (0..bound + beyond).map(|nth| [&ada, &bob][nth % 2].try_say(room, "Flood"));
    let mut flood = FuturesUnordered::from_iter(flood);

    for _ in 0..beyond {
        in_time("one is refused", flood.next()).await.unwrap().refused(429, "M_LIMIT_EXCEEDED");
    }
    bob.say(other_room, "Elsewhere").await;
    let mut modest = pin!(cat.say(room, "Just one"));
    let waiting = async || metric(&metrics, "wade_limit_used{limit=\"user_waiting_sends\"}").await;
    let has_a_place = async || (waiting().await as usize > bound).then_some(());
    tokio::select! {
        _ = &mut modest => panic!("it was sent without the policy server"),
        () = eventually("the quiet user has a place", has_a_place) => {}
    }
    policy_server.set_silent(false);
    modest.await;
}

#[tokio::test]
async fn a_message_that_is_repeated_while_it_waits_takes_no_second_place() {
    let (world, metrics) = (World::new(), Port::reserve());
    let mut server = Server::new(&world);
    server.set("metrics.listen", metrics.address()).start().await;
    let ada = server.user("ada").await;
    let room = &ada.create_room(json!({ "preset": "public_chat", "room_version": "12" })).await;
    let policy_server = PolicyServer::new(&world).await;
    policy_server.take_charge_of(room, &ada).await;
    policy_server.set_silent(true);
    let path = format!("/rooms/{room}/send/m.room.message/the-same");
    let used =
        async |limit| metric(&metrics, &format!("wade_limit_used{{limit=\"{limit}\"}}")).await;
    let message = json!({ "msgtype": "m.text", "body": "x".repeat(10_000) });

    let tries = join_all((0..5).map(|_| ada.put(&path, message.clone())));
    let count_places = async {
        let have_all_come = async || (used("user_request_bytes").await >= 50_000.0).then_some(());
        eventually("all five are being handled", have_all_come).await;
        let places = used("user_waiting_sends").await;
        policy_server.set_silent(false);
        places
    };
    let (answers, places) = tokio::join!(tries, count_places);

    assert!(places <= 1.0, "they took {places} places");
    assert_eq!(BTreeSet::from_iter(answers.into_iter().map(|it| it.text("event_id"))).len(), 1);
}
