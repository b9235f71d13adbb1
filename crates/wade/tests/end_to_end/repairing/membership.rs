//! Users whom the room counts in while their own server does not, and the other way round.

use axum::{Router, routing::any};
use http::StatusCode;
use ruma::api::federation::event::get_event;
use serde_json::json;
use wade_graph::Verified;
use wade_store::{Batch, Store};

use super::Member;
use crate::{
    disks::{keep_only_the_key, start_with_only_the_key},
    harness::{Puppet, Speaks, User, World, escape, eventually},
    joining::{Pen, converge, has_membership, pdu, promote, push, scroll_back},
};

/// A hub and one more member, with a third server that is yet to join and has a short timeout.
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
        let (room, home) = (
            hub.user
                .create_room(
                    json!({ "preset": "public_chat", "name": "Workshop", "room_version": "12" }),
                )
                .await,
            Member::of(home, gate).await,
        );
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

async fn is_back(user: &User, room: &str) {
    user.sync_until("the room is back", |sync| sync["rooms"]["join"].get(room).cloned()).await;
}

#[tokio::test]
async fn a_join_whose_state_nobody_knows_is_made_again() {
    let mut scene = Scene::new(Speaks::PlainMatrix).await;
    scene.other.gate.hold("/state");
    scene.join_on_a_limb().await;
    scene.lose_the_resident().await;
}

#[tokio::test]
async fn a_change_of_state_that_only_came_with_such_a_join_is_handed_to_those_who_deny_it() {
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
async fn if_they_stay_away_the_user_is_out_and_can_choose_that_member_themselves() {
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

#[tokio::test]
#[should_panic(expected = "known issue: a user with full state stays joined only at home")]
async fn so_is_a_user_whose_resident_lived_long_enough_to_give_us_the_state() {
    let prepare = async |scene: &mut Scene| {
        scene.home.server.set("federation.rejoin_after_s", 1).crash_and_restart().await;
        scene.join_on_a_limb().await;
        converge(&scene.home.user, &scene.other.user, &scene.room).await;
    };
    let (Scene { room, home, .. }, _stranger) =
        &with_only_a_member_left_to_deny_our_join(prepare).await;
    home.server.logs("no witness is among those that deny our join").await;

    let is_out =
        tokio::time::timeout(std::time::Duration::from_secs(11), has_left(&home.user, room));
    is_out.await.expect("known issue: a user with full state stays joined only at home");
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
async fn a_server_that_lost_a_join_with_its_disk_is_reminded_in_a_silent_room() {
    let Scene { room, hub, home, .. } = &mut Scene::with_all_inside().await;
    keep_only_the_key(&mut home.server).await;

    let user = home.server.user("ada").await;
    is_back(&user, room).await;
    user.sees(room, &hub.user.say(room, "Welcome back").await).await;
}

/// A restricted join is also signed by the server that authorised it, whose key went with the disk.
#[tokio::test]
async fn it_is_reminded_of_a_restricted_join_though_the_authoriser_is_gone() {
    let Scene { room, hub, other, home, .. } = &mut Scene::new(Speaks::Wade).await;
    let lobby = hub.user.create_public_room().await;
    let allow = json!([{ "type": "m.room_membership", "room_id": lobby }]);
    let rule = json!({ "join_rule": "restricted", "allow": allow });
    other.gets(room, &promote(&hub.user, room, &other.user.id).await).await;
    other.user.join(&lobby, hub.name()).await;
    hub.gets(room, &other.user.set_state(room, "m.room.join_rules", rule).await).await;
    home.user.join(&lobby, hub.name()).await;
    has_membership(&other.user, &lobby, &home.user, "join").await;
    home.user.join(room, other.name()).await;
    has_membership(&hub.user, room, &home.user, "join").await;
    other.server.kill();
    keep_only_the_key(&mut home.server).await;

    is_back(&home.server.user("ada").await, room).await;
}

/// Only one user joins again. The other's join comes with the state, and cannot be fully verified.
#[tokio::test]
async fn so_is_a_second_user_though_nobody_has_the_authorisers_key() {
    let Scene { room, hub, other, home, .. } = &mut Scene::new(Speaks::Wade).await;
    let (lobby, bob) = (hub.user.create_public_room().await, home.server.user("bob").await);
    let allow = json!([{ "type": "m.room_membership", "room_id": lobby }]);
    let rule = json!({ "join_rule": "restricted", "allow": allow });
    other.gets(room, &promote(&hub.user, room, &other.user.id).await).await;
    other.user.join(&lobby, hub.name()).await;
    hub.gets(room, &other.user.set_state(room, "m.room.join_rules", rule).await).await;
    other.gate.hold("/state");
    for user in [&home.user, &bob] {
        user.join(&lobby, hub.name()).await;
        has_membership(&other.user, &lobby, user, "join").await;
        user.join(room, other.name()).await;
        has_membership(&hub.user, room, user, "join").await;
    }
    other.server.kill();
    hub.gate.falsify("/key/v2/query", |answer| answer["server_keys"] = json!([]));
    keep_only_the_key(&mut home.server).await;

    for name in ["ada", "bob"] {
        is_back(&home.server.user(name).await, room).await;
    }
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
async fn a_leave_that_could_not_be_pushed_is_fetched_from_the_server_that_is_out() {
    let Scene { room, hub, other, home, .. } = &Scene::with_all_inside().await;
    [hub, other].into_iter().for_each(|member| member.gate.hold("/send/"));
    home.user.leave(room).await;

    has_membership(&hub.user, room, &home.user, "leave").await;
    has_left(&home.user, room).await;
}

async fn a_server_leaves_with_the_only_copy(speaks: Speaks) {
    let Scene { room, hub, other, home, .. } = &mut Scene::new(speaks).await;
    home.server.stop().await;
    home.server.set("federation.repair", true).start().await;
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

    hub.gets(room, &message).await;
}

#[tokio::test]
async fn a_server_that_has_left_hands_over_an_event_that_only_it_was_sent() {
    a_server_leaves_with_the_only_copy(Speaks::Wade).await;
}

#[tokio::test]
async fn so_does_one_without_extensions() {
    a_server_leaves_with_the_only_copy(Speaks::PlainMatrix).await;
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

/// The hub has no witness to ask for the key, so it must have fetched that beforehand.
#[tokio::test]
async fn a_moderator_who_came_and_died_while_the_founder_was_away_counts_there_too() {
    let Scene { room, hub, other, home, .. } = &mut Scene::new(Speaks::Wade).await;
    other.gets(room, &promote(&hub.user, room, &home.user.id).await).await;
    let is_asked = async || home.gate.requests().into_iter().find(|line| line.contains("/key/"));
    eventually("the hub fetches the key", is_asked).await;
    other.gets(room, &hub.user.say(room, "Back soon").await).await;
    hub.server.stop().await;
    home.user.join(room, other.name()).await;
    let last_words = home.user.say(room, "Last words").await;
    other.gets(room, &last_words).await;
    home.server.kill();

    hub.server.start().await;

    hub.gets(room, &last_words).await;
    converge(&hub.user, &other.user, room).await;
}

/// Only a member that is no witness has ever had the key, or a witness has the events and has lost
/// the key. The hub cannot tell them from forgeries, so it goes on without them.
#[tokio::test]
async fn the_room_goes_on_without_a_member_whose_key_neither_we_nor_a_witness_have() {
    for is_witness in [false, true] {
        let Scene { room, hub, other, home, .. } = &mut Scene::new(Speaks::Wade).await;
        if is_witness {
            other.gets(room, &promote(&hub.user, room, &other.user.id).await).await;
            other.gate.falsify("/key/v2/query", |answer| answer["server_keys"] = json!([]));
        }
        hub.server.stop().await;
        home.user.join(room, other.name()).await;
        let last_words = home.user.say(room, "Last words").await;
        other.gets(room, &last_words).await;
        home.server.kill();
        let bob = other.server.user("bob").await;
        bob.join(room, other.name()).await;

        hub.server.start().await;

        has_membership(&hub.user, room, &bob, "join").await;
        let mut theirs = other.user.state(room).await;
        theirs.remove(&("m.room.member".to_owned(), home.user.id.clone())).unwrap();
        assert_eq!(hub.user.state(room).await, theirs);
        hub.user.event(room, &escape(&last_words)).await.refused(404, "M_NOT_FOUND");

        home.server.start().await;
        hub.gets(room, &last_words).await;
        converge(&hub.user, &other.user, room).await;
    }
}

/// There are so many that the whole state is fetched, and not each by itself.
#[tokio::test]
async fn the_room_goes_on_without_hundreds_of_members_whose_key_nobody_has() {
    let Scene { world, room, hub, other, home } = &mut Scene::new(Speaks::Wade).await;
    hub.server.stop().await;
    home.user.join(room, other.name()).await;
    let (identity, bridge) = (home.server.identity(), Puppet::in_place_of(world, &home.server));
    let pen = Pen::forging(&identity, "@nobody:here", &other.user, room).await;
    let pen = pen.citing_join_rules(&other.user).await;
    let mut parent = other.user.say(room, "Welcome").await;
    let joins = Vec::from_iter((0..520).map(|number| {
        let user = format!("@guest{number}:{}", home.name());
        let pen = pen.clone().of_user(&user).at_depth(1000 + number);
        let join =
            pen.event("m.room.member", Some(&user), json!({ "membership": "join" }), &parent);
        parent = join.id().to_string();
        pdu(&join)
    }));
    for some in joins.chunks(50) {
        push(&bridge, &other.server, some).await.ok();
    }
    other.gets(room, &parent).await;
    home.server.kill();
    let bob = other.server.user("bob").await;
    bob.join(room, other.name()).await;

    hub.server.start().await;

    has_membership(&hub.user, room, &bob, "join").await;
}

/// Every later event cites the moderator's power levels, which the hub cannot verify.
#[tokio::test]
async fn the_room_goes_on_without_the_levels_of_a_moderator_whom_we_cannot_reach() {
    let Scene { room, hub, other, home, .. } = &mut Scene::new(Speaks::Wade).await;
    home.gate.hold("/key/");
    let mut levels = json!({ "users": { &home.user.id: 100 }, "events": { "m.room.topic": 0 } });
    other.gets(room, &hub.user.set_state(room, "m.room.power_levels", levels.clone()).await).await;
    hub.server.stop().await;
    home.gate.release();
    home.user.join(room, other.name()).await;
    converge(&home.user, &other.user, room).await;
    levels["ban"] = 60.into();
    other.gets(room, &home.user.set_state(room, "m.room.power_levels", levels).await).await;
    home.server.kill();
    let topic = other.user.set_topic(room, "After").await;
    let message = other.user.say(room, "Still here").await;

    hub.server.start().await;

    hub.gets(room, &message).await;
    let slot = ("m.room.topic".to_owned(), String::new());
    let counts = async || (hub.user.state(room).await.get(&slot) == Some(&topic)).then_some(());
    eventually("the later topic counts", counts).await;
    let ours = hub.user.content(room, "m.room.power_levels").await.ok();
    assert_eq!((ours.get("ban"), &ours["users"][&home.user.id]), (None, &json!(100)));

    home.server.start().await;
    converge(&hub.user, &other.user, room).await;
}

/// The hub does not know of the join when it bans, and its ban is shallower than the join.
async fn a_ban_crosses_the_join(speaks: Speaks) {
    let Scene { room, hub, other, home, .. } = &Scene::new(speaks).await;
    [other, home].into_iter().for_each(|far| hub.cut_off_from(far));
    hub.user.act(room, "ban", &home.user).await.ok();
    for _ in 0..3 {
        other.user.say(room, "Meanwhile").await;
    }
    home.user.join(room, other.name()).await;
    converge(&home.user, &other.user, room).await;

    [hub, other, home].into_iter().for_each(|member| member.gate.release());

    has_left(&home.user, room).await;
}

#[tokio::test]
async fn a_user_whose_join_crossed_their_ban_does_not_stay_joined_at_home() {
    a_ban_crosses_the_join(Speaks::Wade).await;
}

#[tokio::test]
async fn nor_do_they_on_a_server_that_never_asks_anybody() {
    a_ban_crosses_the_join(Speaks::PlainMatrix).await;
}

#[tokio::test]
async fn a_user_whose_join_lost_to_a_join_rule_is_told_before_the_turn_of_plain_peers() {
    let mut scene = Scene::new(Speaks::Wade).await;
    // It would find out by comparing heads, but does that ever more rarely while it hears nothing.
    scene.home.server.set("federation.repair", false).crash_and_restart().await;
    let Scene { room, hub, other, home, .. } = &scene;
    other.server.logs("the feed has ended").await;
    [other, home].into_iter().for_each(|far| hub.cut_off_from(far));
    let rule =
        hub.user.set_state(room, "m.room.join_rules", json!({ "join_rule": "invite" })).await;
    for _ in 0..5 {
        other.user.say(room, "Deeper than the rule").await;
    }
    home.user.join(room, other.name()).await;
    converge(&home.user, &other.user, room).await;

    [hub, other].into_iter().for_each(|member| member.gate.release());
    other.gets(room, &rule).await;
    other.user.say(room, "This merges the two").await;

    let is_told =
        tokio::time::timeout(std::time::Duration::from_secs(15), has_left(&home.user, room));
    is_told.await.expect("the first round among plain peers is after 30 s");
}

/// A plain server gives neither events nor states to a server whose last user is out.
#[tokio::test]
async fn a_ban_or_a_kick_counts_though_we_are_refused_its_parent_and_the_state_before_it() {
    let world = World::new();
    let home = world.wade().await;
    let (ada, bob) = (home.user("ada").await, home.user("bob").await);
    for membership in ["ban", "leave"] {
        let refusing =
            ["state_ids", "get_missing_events"].iter().fold(Router::new(), |all, path| {
                all.route(
                    &format!("/_matrix/federation/v1/{path}/{{room}}"),
                    any(StatusCode::FORBIDDEN),
                )
            });
        let (moderator, room) =
            (Puppet::serving(&world, refusing).await, &ada.create_public_room().await);
        bob.join(room, home.name()).await;
        let powerless = Pen::of(&moderator, &home, &ada, room).await.citing(&ada, &bob.id).await;
        promote(&ada, room, moderator.user().as_str()).await;
        let pen = Pen::of(&moderator, &home, &ada, room).await.citing(&ada, &bob.id).await;
        let (missed, content) =
            (format!("${}", "A".repeat(43)), json!({ "membership": membership }));
        let [void, removal] = [powerless, pen]
            .map(|pen| pen.event("m.room.member", Some(&bob.id), content.clone(), &missed));

        push(&moderator, &home, &[pdu(&void), pdu(&removal)]).await.ok();

        has_left(&bob, room).await;
        let member = &ada.state(room).await[&("m.room.member".to_owned(), bob.id.clone())];
        assert_eq!(member, removal.id().as_str());
    }
}

/// A plain resident, and a server whose join through it has been confirmed.
async fn with_a_confirmed_join(world: &World) -> (Member, Member, String) {
    let (mut home, gate) = world.behind_a_gate(Speaks::Wade);
    home.set("federation.rejoin_after_s", 1);
    let (resident, home) = tokio::join!(Member::new(world, Speaks::PlainMatrix), home.started());
    let (home, room) = (Member::of(home, gate).await, resident.user.create_public_room().await);
    home.user.join(&room, resident.name()).await;
    home.server.logs("the room's servers count our join").await;
    (resident, home, room)
}

/// Waits until `resident` has denied the join `times` more, or `home` has given that join up.
async fn is_denied(resident: &Member, home: &Member, room: &str, times: usize) {
    let count = |what| resident.gate.requests().iter().filter(|it| it.contains(what)).count();
    let (before, join) = (count("/state_ids/"), count("/send_join/"));
    let is_over = async || {
        let rooms = home.user.get("/joined_rooms").await.ok();
        assert_eq!(rooms["joined_rooms"], json!([room]), "the user has left");
        assert_eq!(count("/send_join/"), join, "the user joins again");
        (count("/state_ids/") >= before + times).then_some(())
    };
    eventually("the join is denied", is_over).await;
}

#[tokio::test]
async fn a_resident_cannot_make_our_user_leave_while_a_later_member_counts_the_join() {
    let world = World::new();
    let ((resident, home, room), later) =
        tokio::join!(with_a_confirmed_join(&world), Member::new(&world, Speaks::Wade));
    later.user.join(&room, resident.name()).await;
    home.gets(&room, &later.user.say(&room, "Hello").await).await;
    converge(&later.user, &home.user, &room).await;

    resident.gate.forbid(&["/make_join/", "/state_ids/"]);

    is_denied(&resident, &home, &room, 20).await;
}

#[tokio::test]
async fn a_resident_without_power_over_our_user_cannot_make_them_leave() {
    let world = World::new();
    let (mut home, gate) = world.behind_a_gate(Speaks::Wade);
    home.set("federation.rejoin_after_s", 1);
    let (resident, home) = tokio::join!(Member::new(&world, Speaks::PlainMatrix), home.started());
    let home = Member::of(home, gate).await;
    let levels = json!({ "users": { &resident.user.id: 100, &home.user.id: 100 } });
    let options = json!({ "preset": "public_chat", "room_version": "11", "power_level_content_override": levels });
    let room = resident.user.create_room(options).await;
    home.user.join(&room, resident.name()).await;
    home.server.logs("the room's servers count our join").await;

    resident.gate.forbid(&["/make_join/", "/state_ids/"]);

    is_denied(&resident, &home, &room, 20).await;
}

/// A new join would begin with whatever state the resident gives.
#[tokio::test]
async fn a_resident_cannot_make_us_join_again_once_our_join_is_confirmed() {
    let world = World::new();
    let (resident, home, room) = with_a_confirmed_join(&world).await;
    let join =
        home.user.state(&room).await[&("m.room.member".into(), home.user.id.clone())].clone();
    resident.gate.falsify("/make_join/", move |offer| {
        offer["event"]["auth_events"].as_array_mut().unwrap().retain(|id| *id != join);
    });
    resident.gate.forbid(&["/make_join/", "/state_ids/"]);
    is_denied(&resident, &home, &room, 1).await;

    resident.gate.forbid(&["/state_ids/"]);

    is_denied(&resident, &home, &room, 20).await;
}

/// Sends `to` the invite, and keeps it from the room.
async fn send_invite(from: &Puppet, to: &Member, room: &str, invite: &Verified) {
    let target = format!("/_matrix/federation/v2/invite/{room}/{}", escape(invite.id().as_str()));
    let body = json!({ "room_version": "12", "event": pdu(invite), "invite_room_state": [] });
    from.put(to.name(), &target, body.to_string()).await.ok();
}

#[tokio::test]
async fn an_invite_that_overtakes_a_kick_and_its_own_senders_join_is_shown() {
    let world = World::new();
    let (hub, home, newcomer) = tokio::join!(
        Member::new(&world, Speaks::PlainMatrix),
        Member::new(&world, Speaks::PlainMatrix),
        Puppet::new(&world)
    );
    let room = &hub.user.create_public_room().await;
    home.user.join(room, hub.name()).await;
    converge(&home.user, &hub.user, room).await;
    home.gate.hold("/send/");
    hub.user.act(room, "kick", &home.user).await.ok();
    let pen = Pen::of(&newcomer, &hub.server, &hub.user, room).await;
    let pen = pen.citing(&hub.user, &home.user.id).await;
    let (parent, content) = (hub.user.say(room, "Hi").await, json!({ "membership": "invite" }));
    let invite = pen.event("m.room.member", Some(&home.user.id), content, &parent);
    send_invite(&newcomer, &home, room, &invite).await;

    home.gate.release();

    home.user.sync_until("the invite shows", |it| it["rooms"]["invite"].get(room).cloned()).await;
}

#[tokio::test]
async fn a_deep_invite_hides_neither_a_leave_of_the_users_own_nor_a_ban() {
    for (is_member, leaves) in [(true, true), (true, false), (false, false)] {
        let world = World::new();
        let (home, puppet) = tokio::join!(Member::new(&world, Speaks::Wade), Puppet::new(&world));
        let (ada, bob) = (&home.user, home.server.user("bob").await);
        let room = &ada.create_public_room().await;
        bob.join(room, home.name()).await;
        if is_member {
            puppet.join(room, home.name()).await;
        }
        let pen = Pen::forging(&puppet.identity, puppet.user().as_str(), ada, room).await;
        let (parent, content) = (ada.say(room, "Hi").await, json!({ "membership": "invite" }));
        let invite = pen.event("m.room.member", Some(&bob.id), content, &parent);
        send_invite(&puppet, &home, room, &invite).await;

        match leaves {
            true => bob.post(&format!("/rooms/{room}/leave"), json!({})).await.ok(),
            false => ada.act(room, "ban", &bob).await.ok(),
        };

        assert_eq!(bob.sync(None).await["rooms"]["invite"].get(room), None);
    }
}

/// An invite goes straight to the user's server, while the events before it wait in a queue.
#[tokio::test]
async fn an_invite_that_overtakes_a_kick_or_a_ban_and_its_end_is_shown() {
    for actions in [&["kick"][..], &["ban", "unban"]] {
        let world = World::new();
        let (hub, home) = tokio::join!(
            Member::new(&world, Speaks::PlainMatrix),
            Member::new(&world, Speaks::PlainMatrix)
        );
        let room = &hub.user.create_room(json!({ "preset": "private_chat" })).await;
        let is_invited = async || {
            home.user
                .sync_until("the invite shows", |it| it["rooms"]["invite"].get(room).cloned())
                .await
        };
        hub.user.act(room, "invite", &home.user).await.ok();
        home.user.join(room, hub.name()).await;
        converge(&home.user, &hub.user, room).await;
        home.gate.hold("/send/");
        for action in actions.iter().chain(&["invite"]) {
            hub.user.act(room, action, &home.user).await.ok();
        }

        home.gate.release();

        is_invited().await;
        home.user.join(room, hub.name()).await;
        hub.gets(room, &home.user.say(room, "I am back").await).await;
    }
}

/// Each side of the partition has put the other out, so neither has a reason to talk to it.
#[tokio::test]
async fn a_user_banned_by_a_moderator_who_was_banned_meanwhile_is_back_and_the_moderator_is_out() {
    let Scene { room, hub, other, home, .. } = &Scene::with_all_inside().await;
    let promotion = promote(&hub.user, room, &other.user.id).await;
    for member in [other, home] {
        member.gets(room, &promotion).await;
        hub.cut_off_from(member);
    }
    other.user.act(room, "ban", &home.user).await.ok();
    has_left(&home.user, room).await;
    hub.user.act(room, "ban", &other.user).await.ok();

    [hub, other, home].into_iter().for_each(|member| member.gate.release());

    has_left(&other.user, room).await;
    is_back(&home.user, room).await;
    converge(&home.user, &hub.user, room).await;
}

#[tokio::test]
async fn a_newcomer_whose_only_user_is_banned_by_a_forgery_misses_nothing_and_does_not_join_again()
{
    let Scene { world, room, hub, other, home } = &Scene::new(Speaks::Wade).await;
    let mallory = Puppet::new(world).await;
    promote(&hub.user, room, mallory.user().as_str()).await;
    let pen = Pen::of(&mallory, &hub.server, &hub.user, room).await;
    hub.user.post(&format!("/rooms/{room}/ban"), json!({ "user_id": mallory.user() })).await.ok();
    hub.user.say(room, "Before").await;
    [hub, other].into_iter().for_each(|member| member.gate.hold("/state"));
    home.user.join(room, hub.name()).await;
    let hello = home.user.say(room, "Hello").await;
    let pen = pen.citing(&hub.user, &home.user.id).await;
    let ban =
        pen.event("m.room.member", Some(&home.user.id), json!({ "membership": "ban" }), &hello);
    push(&mallory, &home.server, &[pdu(&ban)]).await.ok();
    has_left(&home.user, room).await;
    hub.gets(room, &hello).await;
    let meanwhile = hub.user.say(room, "Meanwhile").await;
    // Long enough for this server to have acted on a reminder.
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;

    [hub, other].into_iter().for_each(|member| member.gate.release());

    is_back(&home.user, room).await;
    home.user.sees(room, &meanwhile).await;
    assert_eq!(scroll_back(&home.user, room).await, ["Before", "Hello", "Meanwhile"]);
    let requests = [hub, other].map(|member| member.gate.requests()).concat();
    let joins = requests.iter().filter(|request| request.contains("/send_join/")).count();
    assert_eq!(joins, 3, "one for each member but the hub");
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

/// The resident takes the join and pretends to fail. The user then turns its invite down.
#[tokio::test]
async fn a_second_invite_does_not_help_a_resident_to_put_in_a_user_who_has_declined() {
    let Scene { world, room, hub, home, .. } = &Scene::new(Speaks::Wade).await;
    hub.user.act(room, "invite", &home.user).await.ok();
    hub.gate.falsify("/send_join/", |answer| *answer = json!({}));
    assert_ne!(home.user.try_join(room, hub.name()).await.status, 200);
    let join = hub.user.state(room).await[&("m.room.member".into(), home.user.id.clone())].clone();
    let as_home = Puppet::in_place_of(world, &home.server);
    let copy = as_home.ask(hub.name(), get_event::v1::Request::new(join.parse().unwrap())).await;
    home.user.leave(room).await;
    hub.user.act(room, "invite", &home.user).await.ok();

    hub.gate.falsify("/make_join/", move |offer| offer["event"]["auth_events"] = json!([join]));
    let liar = Puppet::in_place_of(world, &hub.server);
    push(&liar, &home.server, &[copy.ok()["pdus"][0].clone()]).await.ok();

    home.server.logs("the room counts in a user who has left it").await;
    assert!(home.user.sync(None).await["rooms"]["invite"].get(room).is_some());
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

    // The push was answered, and a room that we know is never polled about.
    assert!(home.user.sync(None).await["rooms"]["invite"].get(room).is_some());
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert_eq!(home.user.get("/joined_rooms").await.ok()["joined_rooms"], json!([]));
}

async fn has_left(user: &User, room: &str) {
    let is_out =
        async || (user.get("/joined_rooms").await.ok()["joined_rooms"] == json!([])).then_some(());
    eventually(&format!("{} is not in {room}", user.id), is_out).await;
}

#[tokio::test]
async fn a_pushed_join_counts_though_its_key_takes_a_month_to_come() {
    let world = World::on_sqlite();
    let (mut hub, far, relay) =
        tokio::join!(world.wade(), Member::new(&world, Speaks::PlainMatrix), Puppet::new(&world));
    let (ada, identity) = (hub.user("ada").await, far.server.identity());
    let room = &ada.create_public_room().await;
    relay.join(room, hub.name()).await;
    far.gate.forbid(&["/key/"]);
    let pen = Pen::forging(&identity, &far.user.id, &ada, room).await.citing_join_rules(&ada).await;
    let (parent, content) = (ada.say(room, "Hi").await, json!({ "membership": "join" }));
    let join = pen.event("m.room.member", Some(&far.user.id), content, &parent);
    push(&relay, &hub, &[pdu(&join)]).await.ok();
    hub.stop().await;
    let (store, mut batch) = (Store::open_in(&hub.data_dir()).unwrap(), Batch::default());
    let mut ticket = store.parked().unwrap().remove(0);
    batch.dequeue(&ticket);
    ticket.since.0 -= (30 * 86_400_000_u32).into();
    batch.queue_for_key(&ticket, join.json());
    // As old, and enough to fill the relay's quota.
    for n in 0..wade_limits::members::AWAITING_KEYS.each {
        let other = pen.message(&n.to_string(), &parent);
        ticket.event = other.hash();
        batch.queue_for_key(&ticket, other.json());
    }
    store.commit(batch).await.unwrap();
    drop(store);
    let asked = far.gate.requests().len();
    hub.start().await;
    let is_sought = async || (far.gate.requests().len() > asked).then_some(());
    eventually("the key is sought again", is_sought).await;
    let late = pen.message("Still no key", &parent);
    let is_taken = async || (push(&relay, &hub, &[pdu(&late)]).await.status == 200).then_some(());
    eventually("the old events have given up their places", is_taken).await;
    hub.stop().await;
    let kept = Store::open_in(&hub.data_dir()).unwrap().parked().unwrap().len();
    assert_eq!(kept, wade_limits::members::AWAITING_KEYS.each + 2);

    far.gate.forbid(&[]);
    hub.start().await;

    has_membership(&ada, room, &far.user, "join").await;
}
