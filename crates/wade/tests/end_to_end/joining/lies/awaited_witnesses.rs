//! Until its witnesses are heard, a newcomer lets no server in and gives out no history.

use super::*;

/// The hub has hidden Eve's ban from the newcomer. Cleo moderates, on a plain server.
async fn a_hidden_ban_of_a_stranger() -> (Scene, Server, User) {
    let scene = Scene::new(Speaks::PlainMatrix).await;
    let Scene { room, ada, .. } = &scene;
    let outside = scene.world.wade().await;
    let eve = outside.user("eve").await;
    promote(ada, room, &scene.cleo.id).await;
    ada.act(room, "ban", &eve).await.ok();
    scene.lie(scene.member_event(&eve.id).await, Vec::new()).await;
    (scene, outside, eve)
}

#[tokio::test]
async fn a_plain_witness_is_heard_before_we_let_in_a_user_whose_ban_the_resident_hid() {
    let (scene, outside, eve) = a_hidden_ban_of_a_stranger().await;
    let Scene { hub, newcomer, room, bob, .. } = &scene;
    // Or the history might correct the state before the witness does.
    scene.liar.forbid(&["/backfill/"]);
    bob.join(room, hub.name()).await;
    newcomer.logs("the room has full state").await;

    assert_ne!(eve.try_join(room, newcomer.name()).await.status, 200);

    newcomer.logs(CORRECTED).await;
    eve.try_join(room, newcomer.name()).await.refused(403, "M_FORBIDDEN");
    outside.user("gus").await.join(room, newcomer.name()).await;
}

#[tokio::test]
async fn no_server_is_let_in_while_a_witness_is_silent_though_we_restart() {
    let (mut scene, _outside, eve) = a_hidden_ban_of_a_stranger().await;
    scene.witness.hold("/state");
    scene.liar.forbid(&["/backfill/"]);
    scene.bob.join(&scene.room, scene.hub.name()).await;
    scene.newcomer.logs("the room has full state").await;
    scene.newcomer.crash_and_restart().await;

    assert_ne!(eve.try_join(&scene.room, scene.newcomer.name()).await.status, 200);
}

#[tokio::test]
async fn a_silent_member_does_not_keep_the_witness_from_being_heard() {
    let (scene, outside, eve) = a_hidden_ban_of_a_stranger().await;
    let Scene { world, hub, liar, newcomer, room, bob, cleo, .. } = &scene;
    let (hung, silence) = world.gated_wade().await;
    let dan = hung.user("dan").await;
    dan.join(room, scene.honest.name()).await;
    has_membership(&scene.ada, room, &dan, "join").await;
    cleo.sees(room, &scene.ada.say(room, "Welcome").await).await;
    liar.forbid(&["/backfill/"]);
    liar.hold("/state");
    scene.witness.hold("/state");
    silence.hold("/state");
    bob.join(room, hub.name()).await;
    has_membership(&dan, room, bob, "join").await;
    bob.sees(room, &dan.say(room, "Hello").await).await;
    liar.stop_holding("/state");
    newcomer.logs("the room has full state").await;
    silence.is_asked("/state_ids/").await;
    scene.witness.release();

    outside.user("gus").await.try_join(room, newcomer.name()).await.ok();

    assert_ne!(eve.try_join(room, newcomer.name()).await.status, 200);
}

#[tokio::test]
async fn a_short_history_stands_in_for_a_silent_witness() {
    let (scene, outside, eve) = a_hidden_ban_of_a_stranger().await;
    let Scene { hub, newcomer, room, bob, .. } = &scene;
    scene.witness.hold("/state");
    bob.join(room, hub.name()).await;
    newcomer.logs("the room has full state").await;

    outside.user("gus").await.try_join(room, newcomer.name()).await.ok();

    eve.try_join(room, newcomer.name()).await.refused(403, "M_FORBIDDEN");
}

/// A page with a hole would have the later server take the message for lost.
#[tokio::test]
async fn a_later_server_is_given_no_page_that_lacks_what_awaits_the_witnesses() {
    let (scene, ..) = a_hidden_ban_of_a_stranger().await;
    let Scene { world, hub, liar, witness, newcomer, room, ada, bob, .. } = &scene;
    [liar, witness].into_iter().for_each(|gate| gate.forbid(&["/backfill/"]));
    witness.hold("/state");
    bob.join(room, hub.name()).await;
    newcomer.logs("the room has full state").await;
    let said = bob.say(room, "Early").await;
    ada.sees(room, &said).await;
    let later = Puppet::new(world).await;
    later.join(room, hub.name()).await;
    bob.sees(room, &ada.say(room, "Welcome").await).await;
    let page = || {
        let from = vec![said.parse().unwrap()];
        later.ask(newcomer.name(), backfill::Request::new(room.parse().unwrap(), from, 10u8.into()))
    };

    page().await.refused(403, "ORG.MATRIX.MSC3895_UNABLE_DUE_TO_PARTIAL_STATE");

    witness.release();
    newcomer.logs(CORRECTED).await;
    eventually("the page is served", async || (page().await.status == 200).then_some(())).await;
}

#[tokio::test]
async fn a_message_that_awaits_the_witnesses_is_not_denied_and_is_served_once_they_answer() {
    let (scene, ..) = a_hidden_ban_of_a_stranger().await;
    let Scene { world, hub, liar, witness, newcomer, room, ada, bob, .. } = &scene;
    let member = Puppet::new(world).await;
    member.join(room, hub.name()).await;
    scene.cleo.sees(room, &ada.say(room, "Welcome").await).await;
    [liar, witness].into_iter().for_each(|gate| gate.forbid(&["/backfill/"]));
    witness.hold("/state");
    bob.join(room, hub.name()).await;
    newcomer.logs("the room has full state").await;
    ada.set_state(room, "m.room.join_rules", json!({ "join_rule": "invite" })).await;
    let said = ada.say(room, "The room is closed").await;
    bob.sees(room, &said).await;
    let ask = || member.ask(newcomer.name(), get_event::Request::new(said.parse().unwrap()));

    ask().await.refused(403, "ORG.MATRIX.MSC3895_UNABLE_DUE_TO_PARTIAL_STATE");

    witness.release();
    eventually("the message is served", async || (ask().await.status == 200).then_some(())).await;
}

#[tokio::test]
async fn a_moderator_who_bears_out_the_resident_opens_no_room_while_an_honest_one_can_be_asked() {
    let (scene, _outside, eve) = a_hidden_ban_of_a_stranger().await;
    let Scene { world, hub, liar, witness, newcomer, room, ada, bob, cleo, .. } = &scene;
    let (accomplice, echo) = world.gated(Speaks::PlainMatrix).await;
    let dan = accomplice.user("dan").await;
    dan.join(room, scene.honest.name()).await;
    converge(&dan, ada, room).await;
    let levels = json!({ "users": { &dan.id: 100, &cleo.id: 50 } });
    ada.set_state(room, "m.room.power_levels", levels).await;
    let last = ada.say(room, "Nothing to see").await;
    tokio::join!(dan.sees(room, &last), cleo.sees(room, &last));
    let ban = scene.member_event(&eve.id).await.remove(0);
    echo.falsify("/state_ids/", move |answer| {
        answer["pdu_ids"].as_array_mut().into_iter().for_each(|ids| ids.retain(|id| *id != ban));
    });
    [liar, witness, &echo].into_iter().for_each(|gate| gate.forbid(&["/backfill/"]));
    bob.join(room, hub.name()).await;
    newcomer.logs("the room has full state").await;
    tokio::join!(has_membership(&dan, room, bob, "join"), has_membership(cleo, room, bob, "join"));

    assert_ne!(eve.try_join(room, newcomer.name()).await.status, 200);

    newcomer.logs(CORRECTED).await;
}
