//! A join waits for no silent server while another answers, and for nothing once it has been taken.

use std::{convert::Infallible, future, time::Duration};

use axum::{Json, Router, body::Body, routing::any};
use futures_util::{StreamExt, stream};
use http::StatusCode;
use serde_json::json;

use crate::{
    harness::{Puppet, Server, Speaks, World, eventually},
    joining::{converge, is_partial, public_room},
};

/// Well below the timeouts of requests, and well above what a busy machine needs.
async fn without_a_timeout<T>(what: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(15), what).await.expect("it waited for a timeout")
}

#[tokio::test]
async fn a_join_does_not_wait_for_an_earlier_one_through_a_silent_server() {
    let world = World::new();
    let (hub, (silent, gate), home) = tokio::join!(world.wade(), world.gated_wade(), world.wade());
    let ((ada, room), bob, cleo) =
        tokio::join!(public_room(&hub), home.user("bob"), home.user("cleo"));
    gate.hold("/");

    let later = async {
        gate.is_asked("/make_join/").await;
        for user in [&cleo, &bob] {
            user.join(&room, hub.name()).await;
            user.sees(&room, &ada.say(&room, "Welcome").await).await;
        }
    };
    tokio::select! {
        answer = bob.try_join(&room, silent.name()) => panic!("the others waited for {answer:?}"),
        () = later => {}
    }
}

#[tokio::test]
async fn joins_that_overtake_each_other_all_count() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), bob, cleo) =
        tokio::join!(public_room(&hub), home.user("bob"), home.user("cleo"));
    gate.hold("/send_join/");
    gate.hold("/state");

    // Bob's join is then older and shallower than the one with which we come in.
    tokio::join!(bob.join(&room, hub.name()), async {
        let bobs = gate.is_asked("/send_join/").await;
        gate.hold(&bobs);
        gate.stop_holding("/send_join/");
        ada.say(&room, "Meanwhile").await;
        without_a_timeout(cleo.join(&room, hub.name())).await;
        gate.stop_holding(&bobs);
    });

    ada.sees(&room, &without_a_timeout(bob.say(&room, "Hello")).await).await;
    gate.release();
    converge(&bob, &ada, &room).await;
}

#[tokio::test]
async fn a_join_moves_on_from_a_resident_that_stops_or_drips_in_mid_answer() {
    let world = World::new();
    let (hub, home) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(hub.user("ada"), home.user("bob"));
    for pause in [Duration::from_hours(1), Duration::from_millis(100)] {
        let room = ada.create_public_room().await;
        let mut offer = Puppet::new(&world).await.make_join(&room, hub.name()).await.ok();
        (offer["event"]["sender"], offer["event"]["state_key"]) = (json!(bob.id), json!(bob.id));
        let drip = async move || {
            let rest = stream::repeat(" ").then(move |space| async move {
                tokio::time::sleep(pause).await;
                space
            });
            Body::from_stream(stream::once(future::ready("{")).chain(rest).map(Ok::<_, Infallible>))
        };
        let routes = Router::new()
            .route("/_matrix/federation/v1/make_join/{*rest}", any(async move || Json(offer)))
            .route("/_matrix/federation/v2/send_join/{*rest}", any(drip));
        let first = Puppet::serving(&world, routes).await;

        without_a_timeout(bob.join(&room, &[first.name(), hub.name()].join("&via="))).await;
    }
}

#[tokio::test]
async fn a_server_that_cannot_authorize_a_join_does_not_leave_the_user_waiting_for_a_silent_one() {
    let world = World::new();
    let home = world.wade().await;
    let bob = home.user("bob").await;
    let refusal = json!({ "errcode": "M_UNABLE_TO_AUTHORISE_JOIN", "error": "No" });
    let refuse = any(async move || (StatusCode::BAD_REQUEST, Json(refusal)));
    let routes = Router::new().route("/_matrix/federation/v1/make_join/{*rest}", refuse);
    let unable = Puppet::serving(&world, routes).await;
    let (silent, gate) = world.gated_wade().await;
    gate.hold("/");

    let answer =
        without_a_timeout(bob.try_join("!club:hub", &[unable.name(), silent.name()].join("&via=")))
            .await;

    answer.refused(400, "M_UNABLE_TO_AUTHORISE_JOIN");
}

#[tokio::test]
async fn a_second_user_joins_and_speaks_before_the_ancestors_of_their_join_have_come() {
    let world = World::new();
    let ((hub, gate), (mut home, home_gate)) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.gated_wade());
    let ((ada, room), bob, cleo) =
        tokio::join!(public_room(&hub), home.user("bob"), home.user("cleo"));
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    home_gate.hold("/v1/send/");
    ["/event", "/get_missing_events/", "/backfill/"].into_iter().for_each(|it| gate.hold(it));
    ada.set_topic(&room, "Soldering").await;
    let missed = ada.say(&room, "Meanwhile").await;

    without_a_timeout(cleo.join(&room, hub.name())).await;
    let said = without_a_timeout(cleo.say(&room, "Hello")).await;
    ada.sees(&room, &said).await;
    assert!(is_partial(&cleo, &room).await);

    home.crash_and_restart().await;
    [&gate, &home_gate].into_iter().for_each(|gate| gate.release());
    converge(&cleo, &ada, &room).await;
    let has = async |event: &str| (bob.event(&room, event).await.status == 200).then_some(());
    eventually("what was missed has come", async || has(&missed).await.and(has(&said).await)).await;
}

/// Bob is in with partial state. Cleo can join only through a member that he did not name, and that
/// has a message which we lack, and which `is_slow` to be fetched. If it `lags`, it lacks one of Bob's too.
async fn a_second_join_through_another_member(speaks: Speaks, is_slow: bool, lags: bool) {
    let world = World::new();
    let ((hub, hubs_gate), (member, gate), (home, homes_gate)) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        world.gated(speaks),
        world.gated(Speaks::PlainMatrix)
    );
    let ((ada, room), dan, bob, cleo) =
        tokio::join!(public_room(&hub), member.user("dan"), home.user("bob"), home.user("cleo"));
    dan.join(&room, hub.name()).await;
    converge(&dan, &ada, &room).await;
    ada.say(&room, "Welcome").await;
    [&hubs_gate, &gate].into_iter().for_each(|gate| gate.hold("/state"));
    bob.join(&room, hub.name()).await;
    dan.sees(&room, &bob.say(&room, "Hello").await).await;
    hubs_gate.forbid(&["/make_join/"]);
    homes_gate.hold("/v1/send/");
    if lags {
        [&hubs_gate, &gate].into_iter().for_each(|gate| gate.hold("/v1/send/"));
        bob.say(&room, "Not yet heard").await;
    }
    if is_slow {
        for path in ["/event", "/get_missing_events/", "/backfill/"] {
            [&hubs_gate, &gate].into_iter().for_each(|gate| gate.hold(path));
        }
    }
    dan.say(&room, "Meanwhile").await;

    let join = tokio::time::timeout(Duration::from_secs(15), cleo.join(&room, member.name())).await;
    join.expect("known issue: a second join waits for its ancestors");
    let said = without_a_timeout(cleo.say(&room, "Hello too")).await;
    let sent = gate.requests().iter().filter(|it| it.contains("/send_join/")).count();
    assert_eq!(sent, 1 + usize::from(lags));

    [&hubs_gate, &gate, &homes_gate].into_iter().for_each(|gate| gate.release());
    ada.sees(&room, &said).await;
    for user in [&cleo, &dan] {
        converge(user, &ada, &room).await;
    }
    let page = dan.get(&format!("/rooms/{room}/messages?dir=b&limit=100")).await.ok();
    let joins = page["chunk"].as_array().unwrap().iter().filter(|it| it["state_key"] == cleo.id);
    assert_eq!(joins.count(), 1, "a kick might follow only one of two joins");
}

#[tokio::test]
async fn a_second_user_speaks_at_once_after_joining_through_a_member_that_the_first_did_not_name() {
    tokio::join!(
        a_second_join_through_another_member(Speaks::Wade, true, false),
        a_second_join_through_another_member(Speaks::PlainMatrix, true, false)
    );
}

#[tokio::test]
async fn a_member_that_lacks_our_heads_is_given_the_join_on_its_own() {
    a_second_join_through_another_member(Speaks::Wade, false, true).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: a second join waits for its ancestors")]
async fn a_join_on_a_lagging_members_own_heads_does_not_wait_for_its_ancestors() {
    a_second_join_through_another_member(Speaks::Wade, true, true).await;
}

#[tokio::test]
async fn a_join_is_pushed_to_the_room_if_a_plain_resident_stops_before_it_has_done_so() {
    let world = World::new();
    let ((mut hub, _gate), home, peer) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), Puppet::new(&world));
    let ((_, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    peer.join(&room, hub.name()).await;
    peer.shut_out(hub.name());
    bob.join(&room, hub.name()).await;

    hub.kill();

    without_a_timeout(peer.is_pushed(|pdu| pdu["state_key"] == bob.id)).await;
}

#[tokio::test]
async fn a_join_that_is_sent_as_a_state_event_does_not_wait_for_full_state() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), bob, cleo) =
        tokio::join!(public_room(&hub), home.user("bob"), home.user("cleo"));
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    let member = format!("m.room.member/{}", cleo.id);

    // The second time, the partial state has her as one who has left.
    for name in ["Cleo", "Cleo again"] {
        let join = json!({ "membership": "join", "displayname": name });
        ada.sees(&room, &without_a_timeout(cleo.set_state(&room, &member, join)).await).await;
        assert_eq!(ada.content(&room, &member).await.ok()["displayname"], name);
        ada.sees(&room, &cleo.set_state(&room, &member, json!({ "membership": "leave" })).await)
            .await;
    }
    assert!(is_partial(&bob, &room).await);
}

#[tokio::test]
#[should_panic(expected = "known issue: a newcomer whom nobody announces reads nothing")]
async fn a_newcomer_reads_though_its_plain_resident_has_not_told_the_room_of_it() {
    loop {
        let world = World::new();
        let [(mut hub, hubs_gate), (mut far, fars_gate)] =
            [(); 2].map(|()| world.behind_a_gate(Speaks::PlainMatrix));
        let mut home = Server::new(&world);
        for server in [&mut hub, &mut far, &mut home] {
            server.set("federation.repair", false).start().await;
        }
        let (ada, bob, cleo) = tokio::join!(hub.user("ada"), far.user("bob"), home.user("cleo"));
        let room = ada.create_public_room().await;
        bob.join(&room, hub.name()).await;
        bob.state(&room).await;
        fars_gate.shut_out(hub.name());
        hubs_gate.shut_out(far.name());

        cleo.join(&room, hub.name()).await;
        let key = format!("m.room.member/{}", cleo.id);
        let is_known = async || (bob.content(&room, &key).await.status == 200).then_some(());
        let known = eventually("the room knows of Cleo", is_known);
        let is_prompt = tokio::time::timeout(Duration::from_secs(3), known).await.is_ok();

        // A resident that a busy machine has made slow is another case.
        if !home.log().contains("the resident is silent") {
            return assert!(
                is_prompt,
                "known issue: a newcomer whom nobody announces reads nothing"
            );
        }
    }
}

#[tokio::test]
async fn a_rejoin_is_told_to_ask_again_if_one_resident_is_behind_and_the_others_silent() {
    let world = World::new();
    let ((hub, gate), (home, _gate)) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.gated(Speaks::PlainMatrix));
    let ((_, room), cleo) = tokio::join!(public_room(&hub), home.user("cleo"));
    cleo.join(&room, hub.name()).await;
    cleo.state(&room).await;
    gate.invent("/send/", json!({ "pdus": {} }));
    cleo.leave(&room).await;
    let mut via = hub.name().to_owned();
    for _ in 0..5 {
        let silent = world.site(Router::new().fallback(future::pending::<()>)).await;
        via = format!("{silent}&via={via}");
    }

    let began = std::time::Instant::now();
    let answer = without_a_timeout(cleo.try_join(&room, &via)).await;

    assert!(began.elapsed() < Duration::from_secs(3), "it took {:?}", began.elapsed());
    assert_eq!(answer.status, 503);
}
