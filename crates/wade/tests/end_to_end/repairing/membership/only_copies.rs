//! Events that only one server has, though it is out of the room or has rejected them.

use ruma::api::federation::event::get_event;
use serde_json::json;

use super::{Scene, has_left};
use crate::{
    harness::{Puppet, Speaks, World, escape, eventually},
    joining::{Pen, converge, has_membership, pdu, push},
};

#[tokio::test]
async fn a_leave_that_could_not_be_pushed_is_fetched_from_the_server_that_is_out() {
    let Scene { room, hub, other, home, .. } = &Scene::with_all_inside().await;
    [hub, other].into_iter().for_each(|member| member.gate.hold("/send/"));
    home.user.leave(room).await;

    has_membership(&hub.user, room, &home.user, "leave").await;
    has_left(&home.user, room).await;
}

/// Gives the message that only the leaver has, besides its own server, which the hub cannot reach.
async fn a_server_leaves_with_the_only_copy(speaks: Speaks, repairs: bool) -> (Scene, String) {
    let mut scene = Scene::new(speaks).await;
    let Scene { room, hub, other, home, .. } = &mut scene;
    home.server.stop().await;
    home.server.set("federation.repair", repairs).start().await;
    home.user.join(room, hub.name()).await;
    for member in [&*home, &*other] {
        converge(&member.user, &hub.user, room).await;
    }
    hub.cut_off_from(other);
    home.gate.shut_out(other.name());
    let message = other.user.say(room, "Only to the leaver").await;
    home.user.leave(room).await;
    has_membership(&hub.user, room, &home.user, "leave").await;

    home.gate.release();
    (scene, message)
}

#[tokio::test]
async fn a_server_that_has_left_hands_over_an_event_that_only_it_was_sent() {
    let (scene, message) = a_server_leaves_with_the_only_copy(Speaks::Wade, true).await;
    scene.hub.gets(&scene.room, &message).await;
}

#[tokio::test]
async fn a_server_without_extensions_that_has_left_hands_over_an_event_that_only_it_was_sent() {
    let (scene, message) = a_server_leaves_with_the_only_copy(Speaks::PlainMatrix, true).await;
    scene.hub.gets(&scene.room, &message).await;
}

#[tokio::test]
async fn an_event_that_a_plain_leaver_does_not_name_comes_once_its_own_server_is_in_reach() {
    let (scene, message) = a_server_leaves_with_the_only_copy(Speaks::PlainMatrix, false).await;
    let Scene { room, hub, other, .. } = &scene;
    let path = format!("/rooms/{room}/event/{}", escape(&message));
    assert_eq!(hub.user.get(&path).await.status, 404);

    [hub, other].into_iter().for_each(|member| member.gate.release());

    hub.gets(room, &message).await;
}

/// The event is a head there and no tip, and nobody follows up the heads of a server that is out.
#[tokio::test]
async fn a_server_that_was_kicked_hands_over_a_head_that_only_it_has() {
    let Scene { room, hub, other, home, .. } = &Scene::with_all_inside().await;
    hub.cut_off_from(other);
    hub.gate.shut_out(home.name());
    let message = other.user.say(room, "Only to the one who is kicked").await;
    home.gets(room, &message).await;
    hub.user.act(room, "kick", &home.user).await.ok();
    has_left(&home.user, room).await;

    hub.gate.release();
    hub.gate.shut_out(other.name());

    hub.gets(room, &message).await;
}

#[tokio::test]
async fn a_rejected_event_that_only_one_server_has_reaches_the_others() {
    let Scene { world, room, hub, other, .. } = &Scene::new(Speaks::Wade).await;
    let member = Puppet::new(world).await;
    let pen = Pen::of(&member, &hub.server, &hub.user, room).await;
    let welcome = hub.user.say(room, "Welcome").await;
    other.gets(room, &welcome).await;
    let rejected = pen.event("m.room.name", Some(""), json!({ "name": "Mine" }), &welcome);

    push(&member, &hub.server, &[pdu(&rejected)]).await.ok();

    let ask = || member.ask(other.name(), get_event::v1::Request::new(rejected.id().into()));
    eventually("it is stored", async || (ask().await.status == 200).then_some(())).await;
}

/// A peer takes for lost what a page lacks.
#[tokio::test]
async fn a_page_does_not_leave_out_a_message_whose_state_is_still_being_sought() {
    a_page_has_a_message_without_a_state(10).await;
}

#[tokio::test]
async fn a_page_does_not_leave_out_such_a_message_though_it_is_far_ahead() {
    a_page_has_a_message_without_a_state(100).await;
}

#[tokio::test]
async fn a_page_does_not_leave_out_a_message_that_is_spooled() {
    a_page_has_a_message_without_a_state(1000).await;
}

async fn a_page_has_a_message_without_a_state(depth: u64) {
    let world = World::new();
    let (hub, author, reader) =
        tokio::join!(world.wade(), Puppet::new(&world), Puppet::new(&world));
    let ada = hub.user("ada").await;
    let room = &ada.create_public_room().await;
    reader.join(room, hub.name()).await;
    let pen = Pen::of(&author, &hub, &ada, room).await.at_depth(depth);
    let lost = pen.message("Lost", &ada.say(room, "Welcome").await);
    let child = pen.message("What follows it", lost.id().as_str());
    push(&author, &hub, &[pdu(&child)]).await.ok();

    let page = eventually("a page is given", async || {
        let from = vec![child.id().to_owned()];
        let request =
            wade_protocol::backfill::Request::new(room.parse().unwrap(), from, 10_u32.into());
        Some(reader.ask(hub.name(), request).await).filter(|answer| answer.status == 200)
    });

    let page = page.await.ok();
    assert_eq!(
        page["pdus"][0]["content"]["body"], "What follows it",
        "the page leaves it out: {page}"
    );
}

/// Every event is pending for a moment before it is stored. This one stays so, for want of an auth event.
#[tokio::test]
async fn a_page_does_not_name_as_lacking_an_event_that_is_yet_to_be_stored() {
    let world = World::new();
    let (hub, author) = tokio::join!(world.wade(), Puppet::new(&world));
    let ada = hub.user("ada").await;
    let room = &ada.create_public_room().await;
    let pen = Pen::of(&author, &hub, &ada, room).await.at_depth(10);
    let welcome = ada.say(room, "Welcome").await;
    let withheld = pen.event("m.room.power_levels", Some(""), json!({}), &welcome);
    let message = pen.under_levels(&withheld).message("Acknowledged", &welcome);
    push(&author, &hub, &[pdu(&message)]).await.ok();

    let from = vec![message.id().to_owned()];
    let request = wade_protocol::backfill::Request::new(room.parse().unwrap(), from, 10_u32.into());
    let page = author.ask(hub.name(), request).await;

    page.refused(403, "ORG.MATRIX.MSC3895_UNABLE_DUE_TO_PARTIAL_STATE");
}

/// The holder has long been shown its ban, and pushes nothing. The event's own server has lost it.
#[tokio::test]
async fn a_banned_server_is_asked_for_an_event_that_no_member_has() {
    let world = World::new();
    let (mut hub, author, holder) =
        tokio::join!(world.wade(), Puppet::new(&world), Puppet::new(&world));
    let ada = hub.user("ada").await;
    let room = &ada.create_public_room().await;
    holder.join(room, hub.name()).await;
    let pen = Pen::of(&author, &hub, &ada, room).await;
    let lost = pen.message("The only copy", &ada.say(room, "Welcome").await);
    let child = pen.message("What follows it", lost.id().as_str());
    let transaction =
        json!({ "origin": author.name(), "origin_server_ts": 1, "pdus": [pdu(&lost)] });
    author.put(holder.name(), "/_matrix/federation/v1/send/1", transaction.to_string()).await.ok();
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": holder.user() })).await.ok();
    holder.is_pushed(|pdu| pdu["content"]["membership"] == "ban").await;
    hub.crash_and_restart().await;

    push(&author, &hub, &[pdu(&child)]).await.ok();

    let id = escape(lost.id().as_str());
    let is_held = async || (ada.event(room, &id).await.status == 200).then_some(());
    eventually("the only copy is fetched", is_held).await;
}

/// Wade servers are named a few of them at random in each comparison.
#[tokio::test]
async fn more_branches_with_lost_parents_than_the_list_of_tips_has_room_for_reach_the_others() {
    let Scene { world, room, hub, other, .. } = &Scene::new(Speaks::Wade).await;
    let member = Puppet::new(world).await;
    let pen = Pen::of(&member, &hub.server, &hub.user, room).await;
    let welcome = hub.user.say(room, "Welcome").await;
    other.gets(room, &welcome).await;
    let pen = pen.at_depth(100);
    let survivors =
        Vec::from_iter((0..36).map(|n| {
            pen.message("Saved", pen.message(&format!("Lost {n}"), &welcome).id().as_str())
        }));

    push(&member, &hub.server, &Vec::from_iter(survivors.iter().map(pdu))).await.ok();

    for event in survivors {
        let ask = || member.ask(other.name(), get_event::v1::Request::new(event.id().into()));
        eventually("it is stored", async || (ask().await.status == 200).then_some(())).await;
    }
}

#[tokio::test]
async fn a_ban_is_fetched_from_a_plain_server_that_passes_nothing_on_and_refuses_its_target() {
    for target in 0..2 {
        let world = World::new();
        let (mut hub, (mut passive, _gate), (mut home, _homes_gate)) =
            tokio::join!(world.wade(), world.gated(Speaks::PlainMatrix), world.gated(Speaks::Wade));
        passive.stop().await;
        passive.set("federation.repair", false).start().await;
        let (ada, cleo) = tokio::join!(hub.user("ada"), passive.user("cleo"));
        let (room, ours) =
            (&ada.create_public_room().await, [home.user("bob").await, home.user("dov").await]);
        for user in [&cleo, &ours[0], &ours[1]] {
            user.join(room, hub.name()).await;
            converge(user, &ada, room).await;
        }
        home.stop().await;
        ada.act(room, "ban", &ours[target]).await.ok();
        has_membership(&cleo, room, &ours[target], "ban").await;
        hub.kill();

        home.start().await;

        has_membership(&ours[1 - target], room, &ours[target], "ban").await;
    }
}
