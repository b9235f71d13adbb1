//! A room that knows of a change which it has not applied flags its state (ruling 39).

use serde_json::{Value, json};

use super::behind::Scene;
use crate::{
    harness::{Puppet, User, World, escape, eventually},
    joining::{Pen, converge, is_interim, pdu, public_room, push, until_unflagged},
};

const INTERIM: &str = "org.riverbendcommons.interim_state";

async fn until_flagged(user: &User, room: &str) {
    eventually("the state is flagged", async || is_interim(user, room).await.then_some(())).await;
}

#[tokio::test]
async fn a_known_backlog_stays_flagged_after_a_restart_at_which_no_peer_answers() {
    let mut scene = Scene::new(0).await;
    scene.night_falls().await;
    scene.hub.user.set_topic(&scene.room, "Lathes").await;
    scene.morning().await;
    scene.hub.gate.shut_out(scene.home.name());

    scene.home.server.crash_and_restart().await;

    let Scene { home, room, .. } = &scene;
    assert_eq!(home.user.sync(None).await["rooms"]["join"][room][INTERIM], true);
    scene.let_the_gap_fill();
    until_unflagged(&home.user, room).await;
    assert_eq!(home.user.content(room, "m.room.topic").await.text("topic"), "Lathes");
}

#[tokio::test]
async fn a_members_change_that_waits_for_its_parent_is_flagged_and_a_quiet_rooms_client_is_told() {
    let world = World::new();
    let (hub, member) = tokio::join!(world.wade(), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    let pen = Pen::of(&member, &hub, &ada, &room).await.citing_join_rules(&ada).await;
    let name = member.user().to_string();
    // The first is near enough to be pending, and the second is spooled.
    for depth in [20, 100_000] {
        let (pen, last) = (pen.clone().at_depth(depth), ada.say(&room, "Hello").await);
        let mut following = ada.following(ada.token_now().await);
        let parent = pen.message("On its way", &last);
        let content = json!({ "membership": "join", "displayname": format!("At {depth}") });
        let change = pen.event("m.room.member", Some(&name), content, parent.id().as_str());

        push(&member, &hub, &[pdu(&change)]).await.ok();

        following.until(|sync| sync["rooms"]["join"][&room][INTERIM] == true).await;
        let context = ada.get(&format!("/rooms/{room}/context/{}", escape(&last))).await;
        assert!(context.headers.contains_key(INTERIM));
        push(&member, &hub, &[pdu(&parent)]).await.ok();
        let has_ended = |entry: &Value| entry.is_object() && entry.get(INTERIM).is_none();
        following.until(|sync| has_ended(&sync["rooms"]["join"][&room])).await;
        let member = ada.content(&room, &format!("m.room.member/{name}")).await;
        assert_eq!(member.text("displayname"), format!("At {depth}"));
    }
}

/// The hub has never met Dan's server, which is down. A member builds on his join, and so then does the hub.
#[tokio::test]
async fn a_state_that_goes_without_a_keyless_join_is_flagged_also_where_it_is_told() {
    let world = World::new();
    let (hub, mut away, newcomer, member) =
        tokio::join!(world.wade(), world.wade(), world.wade(), Puppet::new(&world));
    let ((ada, room), bob, dan) =
        tokio::join!(public_room(&hub), newcomer.user("bob"), away.user("dan"));
    let pen = Pen::of(&member, &hub, &ada, &room).await.citing_join_rules(&ada).await;
    let identity = away.identity();
    away.stop().await;
    let dans_pen =
        Pen::forging(&identity, &dan.id, &ada, &room).await.citing_join_rules(&ada).await;
    let (joins, last) = (json!({ "membership": "join" }), ada.say(&room, "Hello").await);
    let join = dans_pen.at_depth(20).event("m.room.member", Some(&dan.id), joins, &last);
    let (name, content) =
        (member.user().to_string(), json!({ "membership": "join", "displayname": "Past it" }));
    let child = pen.at_depth(21).event("m.room.member", Some(&name), content, join.id().as_str());
    member.keep(pdu(&join));

    push(&member, &hub, &[pdu(&child)]).await.ok();

    ada.sees(&room, child.id().as_str()).await;
    assert!(is_interim(&ada, &room).await);
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let other = Puppet::new(&world).await;
    let lets_in =
        async || (other.make_join(&room, newcomer.name()).await.status == 200).then_some(());
    eventually("no witness is awaited", lets_in).await;
    assert!(is_interim(&bob, &room).await);

    away.start().await;

    for user in [&ada, &bob] {
        until_unflagged(user, &room).await;
        let member = user.content(&room, &format!("m.room.member/{}", dan.id)).await;
        assert_eq!(member.text("membership"), "join");
    }
}

#[tokio::test]
async fn a_keyless_change_that_a_member_pushes_is_flagged_and_a_strangers_is_not() {
    let world = World::new();
    let (hub, member, stranger) =
        tokio::join!(world.wade(), Puppet::new(&world), Puppet::new(&world));
    let ((ada, room), gone) = (public_room(&hub).await, Puppet::unreachable(&world));
    member.join(&room, hub.name()).await;
    let (user, last) = (gone.user().to_string(), ada.say(&room, "Hello").await);
    let pen = Pen::forging(&gone.identity, &user, &ada, &room).await.citing_join_rules(&ada).await;
    let join = pen.event("m.room.member", Some(&user), json!({ "membership": "join" }), &last);

    push(&stranger, &hub, &[pdu(&join)]).await.ok();
    assert!(!is_interim(&ada, &room).await);

    push(&member, &hub, &[pdu(&join)]).await.ok();
    until_flagged(&ada, &room).await;
    ada.set_topic(&room, "It only flags").await;

    let ban = json!({ "user_id": member.user() });
    ada.post(&format!("/rooms/{room}/ban"), ban).await.ok();
    until_unflagged(&ada, &room).await;
}

#[tokio::test]
async fn a_change_from_before_our_join_that_nothing_cites_is_flagged_until_it_counts() {
    let world = World::new();
    let (hub, newcomer, member) = tokio::join!(world.wade(), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let pen = Pen::of(&member, &hub, &ada, &room).await.citing_join_rules(&ada).await;
    let (name, fork) = (member.user().to_string(), ada.say(&room, "Hello").await);
    let content = json!({ "membership": "join", "displayname": "From the side" });
    let change = pen.at_depth(14).event("m.room.member", Some(&name), content, &fork);
    for _ in 0..20 {
        ada.say(&room, "Meanwhile").await;
    }
    bob.join(&room, hub.name()).await;
    until_unflagged(&bob, &room).await;

    push(&member, &newcomer, &[pdu(&change)]).await.ok();

    until_flagged(&bob, &room).await;
    let slot = format!("m.room.member/{name}");
    for _ in 0..10 {
        ada.sees(&room, &bob.say(&room, "Still apart").await).await;
        let answer = bob.content(&room, &slot).await;
        assert!(answer.headers.contains_key(INTERIM) || answer.body["displayname"].is_string());
    }
    push(&member, &hub, &[pdu(&change)]).await.ok();
    ada.say(&room, "Merged").await;
    until_unflagged(&bob, &room).await;
    assert_eq!(bob.content(&room, &slot).await.text("displayname"), "From the side");
}

#[tokio::test]
async fn a_ban_ends_the_flag_for_its_users_own_change_whatever_depth_that_claims() {
    let world = World::new();
    let (hub, member) = tokio::join!(world.wade(), Puppet::new(&world));
    let ((ada, room), gone) = (public_room(&hub).await, Puppet::unreachable(&world));
    member.join(&room, hub.name()).await;
    let (user, last) = (gone.user().to_string(), ada.say(&room, "Hello").await);
    let pen = Pen::forging(&gone.identity, &user, &ada, &room).await.at_depth(1 << 30);
    let join = pen.event("m.room.member", Some(&user), json!({ "membership": "join" }), &last);
    push(&member, &hub, &[pdu(&join)]).await.ok();
    until_flagged(&ada, &room).await;

    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": user })).await.ok();

    until_unflagged(&ada, &room).await;
}
