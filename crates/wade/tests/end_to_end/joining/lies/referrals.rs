//! A resident that cannot let a user in yet refers the join to its witnesses.

use super::*;
use crate::joining::{is_interim, is_partial};

/// Bob's server has full state, and awaits Cleo's list, which never comes. Eve's ban is hidden from it.
async fn awaiting_a_plain_witness(pieces_of_state: usize) -> (Scene, Server, User) {
    let scene = Scene::new(Speaks::PlainMatrix).await;
    let Scene { world, hub, liar, witness, newcomer, room, ada, bob, cleo, .. } = &scene;
    let outside = world.wade().await;
    let eve = outside.user("eve").await;
    let tools = Vec::from_iter((0..pieces_of_state).map(|it| format!("org.example.tool/{it}")));
    join_all(tools.iter().map(|tool| ada.set_state(room, tool, json!({})))).await;
    promote(ada, room, &cleo.id).await;
    ada.act(room, "ban", &eve).await.ok();
    scene.lie(scene.member_event(&eve.id).await, Vec::new()).await;
    [liar, witness].into_iter().for_each(|gate| gate.forbid(&["/backfill/"]));
    witness.hold("/state");
    bob.join(room, hub.name()).await;
    newcomer.logs("the room has full state").await;
    (scene, outside, eve)
}

fn was_asked(gate: &Gate, route: &str, about: &str) -> bool {
    gate.requests().iter().any(|it| it.contains(route) && it.contains(about))
}

#[tokio::test]
async fn a_user_joins_by_way_of_a_newcomer_that_awaits_its_witnesses_in_a_small_or_a_large_room() {
    for pieces_of_state in [0, 200] {
        let (scene, outside, _) = awaiting_a_plain_witness(pieces_of_state).await;
        let Scene { witness, newcomer, room, ada, bob, .. } = &scene;
        let gus = outside.user("gus").await;

        gus.try_join(room, newcomer.name()).await.ok();

        assert!(was_asked(witness, "/make_join/", "gus"));
        assert!(is_interim(bob, room).await);
        ada.sees(room, &gus.say(room, "Hello").await).await;
    }
}

#[tokio::test]
async fn a_witness_that_asks_a_referred_join_to_wait_has_not_refused_it() {
    let (scene, outside, _) = awaiting_a_plain_witness(200).await;
    let Scene { witness, newcomer, room, .. } = &scene;
    let (gus, is_busy) = (outside.user("gus").await, std::sync::atomic::AtomicBool::new(true));
    witness.answer_some(move |request| {
        let is_first = request.contains("/make_join/")
            && request.contains("gus")
            && is_busy.swap(false, std::sync::atomic::Ordering::Relaxed);
        is_first.then_some((429, r#"{"errcode":"M_LIMIT_EXCEEDED","retry_after_ms":100}"#))
    });

    gus.try_join(room, newcomer.name()).await.refused(429, "M_LIMIT_EXCEEDED");
    gus.try_join(room, newcomer.name()).await.ok();
}

#[tokio::test]
async fn a_referral_lets_in_no_user_whose_ban_the_resident_hid_though_it_offers_a_template() {
    let (scene, outside, eve) = awaiting_a_plain_witness(200).await;
    let Scene { world, hub, liar, witness, newcomer, room, .. } = &scene;
    let mut offer = Puppet::new(world).await.make_join(room, hub.name()).await.ok();
    for field in ["sender", "state_key"] {
        offer["event"][field] = json!(eve.id);
    }
    liar.invent("/make_join/", offer);

    eve.try_join(room, newcomer.name()).await.refused(404, "M_NOT_FOUND");

    assert!(was_asked(liar, "/make_join/", "eve") && was_asked(witness, "/make_join/", "eve"));
    assert!(!outside.log().contains("sending the join"));
}

/// Bob's server stays partial, and Cleo moderates.
async fn awaiting_the_state() -> (Scene, User, Server) {
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { world, hub, liar, witness, room, ada, bob, cleo, .. } = &scene;
    let outside = world.wade().await;
    promote(ada, room, &cleo.id).await;
    converge(cleo, ada, room).await;
    for gate in [liar, witness] {
        gate.hold("/state");
        gate.forbid(&["/backfill/"]);
    }
    bob.join(room, hub.name()).await;
    (scene, outside.user("gus").await, outside)
}

#[tokio::test]
async fn a_user_who_is_referred_by_a_partial_newcomer_joins_through_a_wade_witness() {
    let (scene, gus, _outside) = awaiting_the_state().await;
    let Scene { witness, newcomer, room, ada, bob, .. } = &scene;

    gus.try_join(room, newcomer.name()).await.ok();

    assert!(was_asked(witness, "/send_join/", "") && is_partial(bob, room).await);
    has_membership(ada, room, &gus, "join").await;
}

#[tokio::test]
async fn a_referral_is_not_followed_on_the_word_of_one_witness_of_two() {
    let (scene, gus, _outside) = awaiting_the_state().await;
    let Scene { liar, witness, newcomer, room, .. } = &scene;
    witness.answer_in_its_place(502, "Bad Gateway");

    gus.try_join(room, newcomer.name()).await.refused(404, "M_NOT_FOUND");

    assert!(was_asked(liar, "/make_join/", "gus"));
}

#[tokio::test]
async fn a_referral_is_not_followed_on_the_residents_word_while_the_rest_of_its_via_is_silent() {
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { world, hub, liar, honest, witness, newcomer, room, bob, .. } = &scene;
    let outside = world.wade().await;
    witness.answer_in_its_place(502, "Bad Gateway");
    liar.hold("/state");
    liar.forbid(&["/backfill/"]);
    let via = format!("via={}&via={}", hub.name(), honest.name());
    bob.post(&format!("/join/{room}?{via}"), json!({})).await.ok();

    outside.user("gus").await.try_join(room, newcomer.name()).await.refused(404, "M_NOT_FOUND");

    assert!(was_asked(liar, "/make_join/", "gus") && was_asked(witness, "/make_join/", "gus"));
}

#[tokio::test]
async fn a_room_that_is_not_open_names_no_witnesses() {
    let (scene, gus, _outside) = awaiting_the_state().await;
    let Scene { liar, newcomer, room, ada, bob, .. } = &scene;
    let joined = json!({ "history_visibility": "joined" });
    ada.set_state(room, "m.room.history_visibility", joined).await;
    bob.sees(room, &ada.say(room, "For members only").await).await;

    gus.try_join(room, newcomer.name()).await.refused(404, "M_NOT_FOUND");

    assert!(!was_asked(liar, "/make_join/", "gus"));
}
