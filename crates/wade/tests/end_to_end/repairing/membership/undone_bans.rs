//! Users whose ban turns out not to count, after their server has gone.

use serde_json::json;

use super::{Scene, has_left, is_back};
use crate::{
    harness::{Puppet, Speaks},
    joining::{Pen, converge, pdu, promote, push, scroll_back},
};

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
