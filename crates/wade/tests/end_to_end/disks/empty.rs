use serde_json::json;

use super::keep_only_the_key;
use crate::{
    harness::{Puppet, Server, Speaks, World, eventually},
    joining::{Pen, converge, pdu, promote, public_room, push},
};

#[tokio::test]
async fn a_member_whom_the_resident_omitted_is_not_told_that_they_are_outside() {
    let world = World::new();
    let ((hub, gate), mut home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ada = hub.user("ada").await;
    let room = ada.create_room(json!({ "preset": "public_chat", "name": "Workshop" })).await;
    for name in ["bob", "cleo"] {
        let user = home.user(name).await;
        user.join(&room, hub.name()).await;
        ada.sees(&room, &user.say(&room, "Hello").await).await;
    }

    home.set("rooms.partial_state_wait_s", 0).set("federation.rejoin_after_s", u16::MAX);
    keep_only_the_key(&mut home).await;
    let (bob, cleo) = (home.user("bob").await, home.user("cleo").await);
    let stranger = home.user("sam").await;
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    for answer in [
        cleo.try_say(&room, "Am I here?").await,
        cleo.get(&format!("/rooms/{room}/messages?dir=b")).await,
        cleo.content(&room, "m.room.name").await,
        cleo.post(&format!("/rooms/{room}/leave"), json!({})).await,
    ] {
        answer.refused(503, "ORG.RIVERBENDCOMMONS.PARTIAL_STATE");
    }

    gate.release();
    cleo.sync_until("the room is back", |sync| sync["rooms"]["join"].get(&room).cloned()).await;
    ada.sees(&room, &cleo.say(&room, "Still here").await).await;
    stranger.try_say(&room, "And me?").await.refused(403, "M_FORBIDDEN");
}

#[tokio::test]
async fn through_a_wade_resident_a_second_user_speaks_again_before_the_state_is_full() {
    let world = World::new();
    let ((hub, gate), mut home) = tokio::join!(world.gated_wade(), world.wade());
    let ada = hub.user("ada").await;
    let room = ada.create_room(json!({ "preset": "public_chat", "name": "Workshop" })).await;
    for name in ["bob", "cleo"] {
        let user = home.user(name).await;
        user.join(&room, hub.name()).await;
        ada.sees(&room, &user.say(&room, "Hello").await).await;
    }

    home.set("rooms.partial_state_wait_s", 0).set("federation.rejoin_after_s", u16::MAX);
    keep_only_the_key(&mut home).await;
    let (bob, cleo) = (home.user("bob").await, home.user("cleo").await);
    gate.hold("/state");
    bob.join(&room, hub.name()).await;

    ada.sees(&room, &cleo.say(&room, "Still here").await).await;
    let members = cleo.get(&format!("/rooms/{room}/members")).await;
    members.refused(503, "ORG.RIVERBENDCOMMONS.PARTIAL_STATE");
}

#[tokio::test]
async fn through_a_plain_resident_they_do_too_and_a_user_who_had_left_stays_out() {
    let world = World::new();
    let ((hub, gate), mut home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ada = hub.user("ada").await;
    let room = ada.create_room(json!({ "preset": "public_chat", "name": "Workshop" })).await;
    for name in ["bob", "dora", "cleo"] {
        let user = home.user(name).await;
        user.join(&room, hub.name()).await;
        if name == "dora" {
            user.post(&format!("/rooms/{room}/leave"), json!({})).await.ok();
        } else {
            ada.sees(&room, &user.say(&room, "Hello").await).await;
        }
    }

    home.set("rooms.partial_state_wait_s", 4).set("federation.rejoin_after_s", u16::MAX);
    keep_only_the_key(&mut home).await;
    let (bob, cleo, dora) = tokio::join!(home.user("bob"), home.user("cleo"), home.user("dora"));
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    gate.hold("/send_join/");

    ada.sees(&room, &cleo.say(&room, "Still here").await).await;
    dora.try_say(&room, "And me?").await.refused(403, "M_FORBIDDEN");
}

#[tokio::test]
async fn a_witness_keeps_a_resident_from_having_a_member_refused() {
    let world = World::new();
    let ((hub, gate), (other, other_gate), mut home) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        world.gated(Speaks::PlainMatrix),
        world.wade()
    );
    let ((ada, room), moderator) = tokio::join!(public_room(&hub), other.user("mo"));
    moderator.join(&room, hub.name()).await;
    promote(&ada, &room, &moderator.id).await;
    home.user("cleo").await.join(&room, hub.name()).await;
    converge(&moderator, &ada, &room).await;

    home.set("rooms.partial_state_wait_s", 4).set("federation.rejoin_after_s", u16::MAX);
    keep_only_the_key(&mut home).await;
    let (bob, cleo, sam) = tokio::join!(home.user("bob"), home.user("cleo"), home.user("sam"));
    [&gate, &other_gate].into_iter().for_each(|gate| gate.hold("/state"));
    bob.join(&room, hub.name()).await;
    gate.falsify("/make_join/", |answer| answer["event"]["auth_events"] = json!([]));

    sam.try_say(&room, "Am I here?").await.refused(403, "M_FORBIDDEN");
    cleo.try_say(&room, "And I?").await.refused(503, "ORG.RIVERBENDCOMMONS.PARTIAL_STATE");
}

#[tokio::test]
async fn what_was_pushed_to_an_empty_server_before_it_joined_again_is_in_its_history() {
    let world = World::new();
    let ((mut home, gate), hub) = tokio::join!(world.gated_wade(), world.wade());
    let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, hub.name()).await;
    ada.sees(&room, &bob.say(&room, "Before").await).await;

    keep_only_the_key(&mut home).await;
    // A peer has one transaction in flight, so each shows that the one before was answered.
    let pushes = || gate.requests().iter().filter(|request| request.contains("/send/")).count();
    for text in ["One", "Two"] {
        let before = pushes();
        ada.say(&room, text).await;
        eventually("it is pushed", async || (pushes() > before).then_some(())).await;
    }

    let bob = home.user("bob").await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    bob.sees(&room, &ada.say(&room, "After").await).await;
    assert_eq!(bob.history(&room).await, ["Before", "One", "Two", "After"]);
}

#[tokio::test]
async fn a_server_without_a_record_of_the_room_refuses_its_events_and_fetches_them_once_it_is_back()
{
    let world = World::new();
    let ((hub, gate), mut home, far) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    let pen = Pen::of(&far, &hub, &ada, &room).await;
    home.user("bob").await.join(&room, hub.name()).await;
    keep_only_the_key(home.set("federation.rejoin_after_s", u16::MAX)).await;
    let message = pen.message("Meanwhile", &ada.say(&room, "Hello").await);

    let answer = push(&far, &home, &[pdu(&message)]).await.ok();

    assert!(answer["pdus"][message.id().as_str()]["error"].is_string(), "{answer}");
    push(&far, &hub, &[pdu(&message)]).await.ok();
    ada.say(&room, "And then").await;
    let bob = home.user("bob").await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    // Even a page that needs no history shows that some is owed.
    bob.get(&format!("/rooms/{room}/messages?dir=b&limit=1")).await.ok();
    gate.is_asked("/backfill/").await;
}

#[tokio::test]
async fn a_room_whose_only_moderator_lost_the_disk_is_joined_again_unasked() {
    let world = World::new();
    let (mut home, other) = tokio::join!(world.wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&home), other.user("bob"));
    bob.join(&room, home.name()).await;
    converge(&bob, &ada, &room).await;

    keep_only_the_key(home.set("federation.rejoin_after_s", 2)).await;

    let ada = home.user("ada").await;
    ada.sync_until("the room is back", |sync| sync["rooms"]["join"].get(&room).cloned()).await;
    ada.sees(&room, &bob.say(&room, "Welcome back").await).await;
    bob.sees(&room, &ada.set_topic(&room, "Still mine").await).await;
}

#[tokio::test]
async fn after_an_empty_disk_a_room_of_plain_servers_is_joined_again_once_somebody_speaks_there() {
    let world = World::new();
    let (mut hub, _gate) = world.behind_a_gate(Speaks::PlainMatrix);
    hub.set("federation.repair", false);
    let (hub, mut home) = tokio::join!(hub.started(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    keep_only_the_key(home.set("federation.rejoin_after_s", 2)).await;
    let bob = home.user("bob").await;

    ada.say(&room, "Anyone there?").await;

    bob.sync_until("the room is back", |sync| sync["rooms"]["join"].get(&room).cloned()).await;
    assert_eq!(bob.history(&room).await, ["Anyone there?"]);
}

#[tokio::test]
async fn what_an_emptied_server_had_yet_to_deliver_reaches_a_plain_peer_from_another() {
    let world = World::new();
    let (hub, mut home, (plain, gate)) =
        tokio::join!(world.wade(), world.wade(), world.gated(Speaks::PlainMatrix));
    let (ada, bob, cleo) =
        (hub.user("ada").await, home.user("bob").await, plain.user("cleo").await);
    let room = ada.create_public_room().await;
    for user in [&cleo, &bob] {
        user.join(&room, hub.name()).await;
        converge(user, &ada, &room).await;
    }
    gate.shut_out(home.name());
    let last_words = bob.say(&room, "Last words").await;
    ada.sees(&room, &last_words).await;

    keep_only_the_key(&mut home).await;
    home.user("bob").await.join(&room, hub.name()).await;

    cleo.sees(&room, &last_words).await;
}

#[tokio::test]
async fn a_member_cannot_have_its_events_broadcast_by_joining_again() {
    let world = World::new();
    let (hub, member, bystander) =
        tokio::join!(world.wade(), Puppet::new(&world), Puppet::new(&world));
    let ada = hub.user("ada").await;
    let room = ada.create_room(json!({ "preset": "public_chat", "room_version": "12" })).await;
    bystander.join(&room, hub.name()).await;
    let pen = Pen::of(&member, &hub, &ada, &room).await;
    let bulk = pen.message("Bulk", &ada.say(&room, "Welcome").await);
    push(&member, &hub, &[pdu(&bulk)]).await.ok();

    member.join(&room, hub.name()).await;

    // The hub delivers in order, so all that the join made it send comes before this.
    ada.say(&room, "After").await;
    let pushed = bystander.is_pushed(|event| event["content"]["body"] == "After").await;
    assert!(pushed.iter().all(|event| event["content"]["body"] != "Bulk"), "{pushed:?}");
}

/// Bob was in a room of the hub's, which has yet to come back to his server.
async fn after_bobs_account_was_lost(world: &World) -> (Server, Server, String) {
    let (hub, mut home) = tokio::join!(world.wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    bob.join(&room, hub.name()).await;
    ada.sees(&room, &bob.say(&room, "Hello").await).await;
    home.set("federation.rejoin_after_s", u16::MAX);
    keep_only_the_key(&mut home).await;
    (hub, home, room)
}

fn wish_to_be_bob() -> serde_json::Value {
    json!({ "username": "bob", "auth": { "type": "m.login.dummy" } })
}

#[tokio::test]
async fn only_an_admin_gives_out_the_name_of_a_lost_account_that_a_room_knows() {
    let world = World::new();
    let (hub, home, room) = after_bobs_account_was_lost(&world).await;
    let cleo = home.user("cleo").await;
    cleo.join(&room, hub.name()).await;
    cleo.state(&room).await;

    home.client().post("/register", wish_to_be_bob()).await.refused(400, "M_USER_IN_USE");
    home.client().get("/register/available?username=BOB").await.refused(400, "M_USER_IN_USE");
    let bob = home.returning_user("bob").await;
    cleo.sees(&room, &bob.say(&room, "Back").await).await;
}

#[tokio::test]
async fn nobody_takes_the_name_of_a_lost_account_before_its_rooms_are_back() {
    let world = World::new();
    let (_hub, home, _) = after_bobs_account_was_lost(&world).await;
    home.client().post("/register", wish_to_be_bob()).await.refused(403, "M_FORBIDDEN");
}
