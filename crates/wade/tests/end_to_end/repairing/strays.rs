//! Users whom the room counts in while their own server does not, and the other way round.

use ruma::api::federation::event::get_event;
use serde_json::json;

use super::Member;
use crate::{
    disks::{keep_only_the_key, start_with_only_the_key},
    harness::{Puppet, Speaks, User, World, eventually},
    joining::{converge, has_membership, promote, push},
};

/// A hub and one more member, with a third server that is yet to join and has little timeout.
struct Scene {
    world: World,
    room: String,
    hub: Member,
    other: Member,
    home: Member,
}

impl Scene {
    async fn new(speaks: Speaks) -> Self {
        let world = World::new();
        let (mut home, gate) = world.behind_a_gate(speaks);
        home.set("federation.rejoin_after_s", 4);
        let (hub, other, home) = tokio::join!(
            Member::new(&world, Speaks::Wade),
            Member::new(&world, Speaks::Wade),
            home.started()
        );
        let (room, home) = (hub.user.create_public_room().await, Member::of(home, gate).await);
        other.user.join(&room, hub.name()).await;
        converge(&other.user, &hub.user, &room).await;
        Self { world, room, hub, other, home }
    }

    async fn with_all_inside() -> Self {
        let scene = Self::new(Speaks::Wade).await;
        scene.home.user.join(&scene.room, scene.hub.name()).await;
        for member in [&scene.home, &scene.other] {
            converge(&member.user, &scene.hub.user, &scene.room).await;
        }
        scene
    }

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

        home.server.logs("nobody has placed our join").await;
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

async fn is_back(user: &User, room: &str) {
    user.sync_until("the room is back", |sync| sync["rooms"]["join"].get(room).cloned()).await;
}

#[tokio::test]
async fn a_join_whose_state_nobody_can_tell_is_made_again() {
    let mut scene = Scene::new(Speaks::PlainMatrix).await;
    scene.other.gate.hold("/state");
    scene.join_on_a_limb().await;
    scene.lose_the_resident().await;
}

#[tokio::test]
async fn a_join_that_nobody_can_place_is_made_again_for_all_who_were_not_removed() {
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

    home.server.logs("nobody has placed our join").await;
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
    let mut scene = Scene::new(Speaks::Wade).await;
    let stranger = Member::new(&scene.world, Speaks::Wade).await;
    stranger.user.join(&scene.room, scene.hub.name()).await;
    for member in [&stranger, &scene.other] {
        converge(&member.user, &scene.hub.user, &scene.room).await;
    }
    [&scene.other, &scene.home].into_iter().for_each(|far| stranger.cut_off_from(far));
    scene.join_on_a_limb().await;
    let Scene { hub, other, home, .. } = &mut scene;
    [hub, other].into_iter().for_each(|witness| witness.server.kill());
    stranger.gate.release();

    home.server.logs("no witness is among those that deny our join").await;
    assert!(stranger.gate.requests().iter().all(|request| !request.contains("/send_join/")));
}

#[tokio::test]
async fn a_server_that_lost_a_join_with_its_disk_is_reminded_in_a_silent_room() {
    let Scene { room, hub, home, .. } = &mut Scene::with_all_inside().await;
    keep_only_the_key(&mut home.server).await;

    let user = home.server.user("ada").await;
    is_back(&user, room).await;
    user.sees(room, &hub.user.say(room, "Welcome back").await).await;
}

#[tokio::test]
async fn a_user_whose_ban_is_undone_after_their_server_has_gone_is_back() {
    let Scene { room, hub, other, home, .. } = &Scene::with_all_inside().await;
    let levels = hub.user.content(room, "m.room.power_levels").await.ok();
    other.gets(room, &promote(&hub.user, room, &other.user.id).await).await;
    hub.cut_off_from(other);
    hub.cut_off_from(home);
    hub.user.set_state(room, "m.room.power_levels", levels).await;
    other.user.act(room, "ban", &home.user).await.ok();
    has_left(&home.user, room).await;

    [hub, other, home].into_iter().for_each(|member| member.gate.release());
    is_back(&home.user, room).await;
    converge(&home.user, &hub.user, room).await;
}

#[tokio::test]
async fn a_user_whose_leave_the_room_has_not_had_leaves_again() {
    let Scene { room, hub, other, home, .. } = &Scene::with_all_inside().await;
    [hub, other].into_iter().for_each(|member| member.gate.hold("/send/"));
    ["missed", "/event/"].into_iter().for_each(|request| home.gate.hold(request));
    home.user.leave(room).await;

    has_membership(&hub.user, room, &home.user, "leave").await;
    has_left(&home.user, room).await;
}

#[tokio::test]
async fn one_members_word_and_an_old_join_put_nobody_in_a_room() {
    let Scene { room, hub, other, home, .. } = &mut Scene::with_all_inside().await;
    hub.cut_off_from(other);
    // Or it would learn of the kick, and pass it on.
    home.server.kill();
    hub.user.act(room, "kick", &home.user).await.ok();
    start_with_only_the_key(&mut home.server).await;

    home.server.logs("it does not count that join").await;
    has_left(&home.server.user("ada").await, room).await;
}

#[tokio::test]
async fn an_invite_does_not_help_the_only_witness_to_bring_back_a_user_who_has_left() {
    let Scene { world, room, hub, other, home } = &Scene::with_all_inside().await;
    let join = hub.user.state(room).await[&("m.room.member".into(), home.user.id.clone())].clone();
    let liar = Puppet::in_place_of(world, &hub.server);
    let copy = liar.ask(other.name(), get_event::v1::Request::new(join.parse().unwrap())).await;
    home.user.leave(room).await;
    for member in [hub, other] {
        has_membership(&member.user, room, &home.user, "leave").await;
    }
    hub.user.act(room, "invite", &home.user).await.ok();

    hub.gate.falsify("/make_join/", move |offer| offer["event"]["auth_events"] = json!([join]));
    push(&liar, &home.server, &[copy.ok()["pdus"][0].clone()]).await.ok();

    home.server.logs("the room counts in a user who has left it").await;
    assert!(home.user.sync(None).await["rooms"]["invite"].get(room).is_some());
}

async fn has_left(user: &User, room: &str) {
    let is_out =
        async || (user.get("/joined_rooms").await.ok()["joined_rooms"] == json!([])).then_some(());
    eventually(&format!("{} is not in {room}", user.id), is_out).await;
}
