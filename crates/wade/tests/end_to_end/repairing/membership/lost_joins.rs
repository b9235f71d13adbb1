//! Joins that the room's other servers cannot add to their graphs, since the resident is lost.

use std::time::Duration;

use ruma::api::federation::event::get_event;
use serde_json::json;

use super::{Member, Scene, has_left};
use crate::{
    harness::{Puppet, Speaks, eventually},
    joining::{converge, has_membership, promote},
};

impl Scene {
    /// The join follows events that only the resident has.
    async fn join_on_a_limb(&self) {
        let Self { room, hub, other, home, .. } = self;
        hub.cut_off_from(other);
        hub.cut_off_from(home);
        // More than a joiner fetches.
        for _ in 0..30 {
            other.user.say(room, "Soon to be lost").await;
        }
        home.user.join(room, other.name()).await;
    }

    /// The resident dies for good, and the joiner finds its way to the hub.
    async fn lose_the_resident(&mut self) {
        let Self { world, room, hub, other, home } = self;
        let said = home.user.say(room, "Is anybody there?").await;
        let missed = hub.user.say(room, "Nobody is here").await;
        other.server.kill();
        [&hub.gate, &home.gate].into_iter().for_each(|gate| gate.release());

        home.server.logs("nobody has our join in their graph").await;
        has_membership(&hub.user, room, &home.user, "join").await;
        converge(&home.user, &hub.user, room).await;
        hub.gets(room, &home.user.say(room, "Here I am").await).await;
        let (as_hub, as_home) =
            (Puppet::in_place_of(world, &hub.server), Puppet::in_place_of(world, &home.server));
        for (asker, holder, event) in [(as_home, &hub, said), (as_hub, &home, missed)] {
            let request = || get_event::v1::Request::new(event.parse().unwrap());
            let is_held =
                async || (asker.ask(holder.name(), request()).await.status == 200).then_some(());
            eventually(&format!("{} holds {event}", holder.name()), is_held).await;
        }
    }
}

#[tokio::test]
async fn a_join_whose_state_nobody_knows_is_made_again() {
    let mut scene = Scene::new(Speaks::PlainMatrix).await;
    scene.other.gate.hold("/state");
    scene.join_on_a_limb().await;
    scene.lose_the_resident().await;
}

#[tokio::test]
async fn a_change_that_only_came_with_a_lost_join_is_handed_to_those_who_deny_it() {
    let mut scene = Scene::new(Speaks::PlainMatrix).await;
    let Scene { world, room, hub, other, home } = &scene;
    other.gets(room, &promote(&hub.user, room, &other.user.id).await).await;
    hub.cut_off_from(other);
    let topic = other.user.set_topic(room, "Only here").await;
    scene.join_on_a_limb().await;
    converge(&home.user, &other.user, room).await;
    let (as_home, name) = (Puppet::in_place_of(world, &home.server), hub.name().to_owned());

    scene.other.server.kill();
    [&scene.hub.gate, &scene.home.gate].into_iter().for_each(|gate| gate.release());

    let request = || get_event::v1::Request::new(topic.parse().unwrap());
    let is_held = async || (as_home.ask(&name, request()).await.status == 200).then_some(());
    eventually("the hub holds the topic", is_held).await;
}

#[tokio::test]
async fn a_join_that_nobody_can_add_to_the_graph_is_made_again_for_all_who_were_not_removed() {
    let mut scene = Scene::new(Speaks::Wade).await;
    scene.join_on_a_limb().await;
    let Scene { room, hub, other, home, .. } = &scene;
    converge(&home.user, &other.user, room).await;
    let (bob, cleo) = (home.server.user("bob").await, home.server.user("cleo").await);
    for user in [&bob, &cleo] {
        user.join(room, other.name()).await;
    }
    for action in ["ban", "unban"] {
        hub.user.act(room, action, &cleo).await.ok();
    }

    scene.lose_the_resident().await;
    let Scene { room, hub, home, .. } = &scene;
    has_membership(&hub.user, room, &bob, "join").await;
    converge(&bob, &hub.user, room).await;
    has_membership(&home.user, room, &cleo, "leave").await;
}

#[tokio::test]
async fn a_user_whose_join_nobody_can_add_and_who_is_banned_meanwhile_does_not_stay_joined_at_home()
{
    let mut scene = Scene::new(Speaks::Wade).await;
    scene.other.gate.hold("/state");
    scene.join_on_a_limb().await;
    let Scene { room, hub, other, home, .. } = &mut scene;
    hub.user.act(room, "ban", &home.user).await.ok();
    other.server.kill();

    [&hub.gate, &home.gate].into_iter().for_each(|gate| gate.release());

    home.server.logs("nobody has our join in their graph").await;
    has_left(&home.user, room).await;
}

#[tokio::test]
async fn a_user_who_leaves_while_a_denier_takes_its_time_is_not_joined_again() {
    let mut scene = Scene::new(Speaks::Wade).await;
    scene.join_on_a_limb().await;
    let Scene { room, hub, other, home, .. } = &mut scene;
    converge(&home.user, &other.user, room).await;
    let (quitter, cleo) = (home.server.user("quitter").await, home.server.user("cleo").await);
    quitter.join(room, other.name()).await;
    other.server.kill();
    hub.gate.hold("quitter");
    [&hub.gate, &home.gate].into_iter().for_each(|gate| gate.shut_out_nobody());

    home.server.logs("nobody has our join in their graph").await;
    hub.gate.is_asked("quitter").await;
    quitter.leave(room).await;
    hub.gate.release();

    has_membership(&hub.user, room, &home.user, "join").await;
    // Joins take turns, so by the end of this one the others are over.
    cleo.join(room, hub.name()).await;
    converge(&home.user, &hub.user, room).await;
    assert_eq!(quitter.get("/joined_rooms").await.ok()["joined_rooms"], json!([]));
}

#[tokio::test]
async fn a_member_cannot_become_our_resident_by_denying_our_join_while_the_witnesses_are_away() {
    let (scene, stranger) = with_only_a_member_left_to_deny_our_join(async |_| ()).await;

    scene.home.server.logs("no witness is among those that deny our join").await;
    assert!(stranger.gate.requests().iter().all(|request| !request.contains("/send_join/")));
}

#[tokio::test]
async fn a_user_whose_witnesses_stay_away_is_out_and_can_join_through_the_member_that_denied_them()
{
    let prepare = async |scene: &mut Scene| {
        scene.other.gate.hold("/state");
        scene.home.server.set("federation.rejoin_after_s", 1).crash_and_restart().await;
    };
    let (Scene { room, home, .. }, stranger) =
        &with_only_a_member_left_to_deny_our_join(prepare).await;

    has_left(&home.user, room).await;
    assert!(stranger.gate.requests().iter().all(|request| !request.contains("/send_join/")));

    home.user.join(room, stranger.name()).await;
    converge(&home.user, &stranger.user, room).await;
}

/// Before [`with_only_a_member_left_to_deny_our_join`] loses the resident.
async fn get_the_state(scene: &mut Scene) {
    scene.home.server.set("federation.rejoin_after_s", 1).crash_and_restart().await;
    scene.join_on_a_limb().await;
    converge(&scene.home.user, &scene.other.user, &scene.room).await;
}

#[tokio::test]
async fn a_user_is_out_whose_lost_resident_lived_long_enough_to_give_us_the_state() {
    let (Scene { room, home, .. }, stranger) =
        &with_only_a_member_left_to_deny_our_join(get_the_state).await;
    home.server.logs("no witness is among those that deny our join").await;

    let is_out = tokio::time::timeout(Duration::from_secs(11), has_left(&home.user, room));
    is_out.await.expect("the user stays joined only at home");
    assert!(stranger.gate.requests().iter().all(|request| !request.contains("/send_join/")));

    home.user.join(room, stranger.name()).await;
    converge(&home.user, &stranger.user, room).await;
    stranger.gets(room, &home.user.say(room, "Here I am").await).await;
}

/// The member may be lying, and the user could not come back by themselves.
#[tokio::test]
async fn in_a_closed_room_the_witnesses_are_awaited_for_much_longer() {
    let prepare = async |scene: &mut Scene| {
        let Scene { room, hub, other, home, .. } = &*scene;
        hub.user.act(room, "invite", &home.user).await.ok();
        let rule = json!({ "join_rule": "invite" });
        other.gets(room, &hub.user.set_state(room, "m.room.join_rules", rule).await).await;
        get_the_state(scene).await;
    };
    let (Scene { room, home, .. }, stranger) =
        &with_only_a_member_left_to_deny_our_join(prepare).await;
    home.server.logs("no witness is among those that deny our join").await;

    // In a public room they would have left by now.
    tokio::time::sleep(Duration::from_secs(10)).await;

    assert!(stranger.gate.requests().iter().any(|request| request.contains("/state_ids/")));
    assert_eq!(home.user.get("/joined_rooms").await.ok()["joined_rooms"], json!([room]));
}

async fn with_only_a_member_left_to_deny_our_join(
    prepare: impl AsyncFnOnce(&mut Scene),
) -> (Scene, Member) {
    let mut scene = Scene::new(Speaks::Wade).await;
    let stranger = Member::new(&scene.world, Speaks::Wade).await;
    stranger.user.join(&scene.room, scene.hub.name()).await;
    for member in [&stranger, &scene.other] {
        converge(&member.user, &scene.hub.user, &scene.room).await;
    }
    [&scene.other, &scene.home].into_iter().for_each(|far| stranger.cut_off_from(far));
    prepare(&mut scene).await;
    scene.join_on_a_limb().await;
    [&mut scene.hub, &mut scene.other].into_iter().for_each(|witness| witness.server.kill());
    stranger.gate.release();
    (scene, stranger)
}

#[tokio::test]
async fn a_join_that_only_its_dead_resident_had_is_pushed_by_the_joiner() {
    let Scene { room, hub, other, home, .. } = &mut Scene::new(Speaks::Wade).await;
    [&*other, &*home].into_iter().for_each(|far| hub.cut_off_from(far));
    home.user.join(room, other.name()).await;
    converge(&home.user, &other.user, room).await;
    other.server.kill();

    [&hub.gate, &home.gate].into_iter().for_each(|gate| gate.shut_out_nobody());

    has_membership(&hub.user, room, &home.user, "join").await;
}

#[tokio::test]
async fn a_join_that_is_given_up_during_a_ban_that_loses_does_not_end_a_later_one() {
    let Scene { room, hub, other, home, .. } = &Scene::new(Speaks::Wade).await;
    let levels = json!({ "users": { &other.user.id: 50 } });
    let promotion = hub.user.set_state(room, "m.room.power_levels", levels).await;
    other.gets(room, &promotion).await;
    let late = home.server.user("late").await;
    hub.gate.hold("/send_join/");
    let overtake = async {
        let is_sent = async || hub.gate.waiting().into_iter().find(|it| it.contains("/send_join/"));
        eventually("the first join is sent", is_sent).await;
        late.join(room, other.name()).await;
        home.user.join(room, other.name()).await;
        for member in [home, other] {
            converge(&member.user, &hub.user, room).await;
        }
        [other, home].into_iter().for_each(|far| hub.cut_off_from(far));
        other.user.act(room, "ban", &late).await.ok();
        has_membership(&home.user, room, &late, "ban").await;
        hub.gate.stop_holding("/send_join/");
    };
    let (first, ()) = tokio::join!(late.try_join(room, hub.name()), overtake);
    assert_ne!(first.status, 200);

    hub.user.set_state(room, "m.room.power_levels", json!({})).await;
    [hub, other, home].into_iter().for_each(|member| member.gate.release());

    converge(&home.user, &hub.user, room).await;
    assert_eq!(late.get("/joined_rooms").await.ok()["joined_rooms"], json!([room]));
}
