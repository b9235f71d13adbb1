//! Walks every route of a room as its admin, while the server is behind (ruling 36).
//!
//! As in [`standing`](super::standing), a new route is tested without being named here.

use futures_util::future::join_all;
use serde_json::json;

use super::{
    credentials::Route,
    restrictions::ask_every_route,
    standing::{call, needs_a_user},
};
use crate::{
    harness::{Dialler, Puppet, Server},
    repairing::behind::Scene,
};

const ONLY_TAKE_AWAY: [&str; 2] = ["/leave", "/ban"];

#[tokio::test]
async fn behind_a_backlog_no_route_changes_the_state_but_to_put_somebody_out() {
    let mut scene = Scene::new(0).await;
    let routes = Route::all_of(&mut Server::new(&scene.world)).await;
    let home = &scene.home;
    let (banned, stranger) = tokio::join!(home.server.user("eve"), home.server.user("stranger"));
    home.user.act(&scene.room, "ban", &banned).await.ok();
    let event = home.user.say(&scene.room, "Good night").await;
    scene.night_falls().await;
    scene.morning().await;
    let (admin, room) = (&scene.home.user, &scene.room);
    let before = admin.state(room).await;

    let is_walked = |route: &&Route| {
        let name = route.name();
        route.method != "GET"
            && name.contains(" /rooms/{}/")
            && !ONLY_TAKE_AWAY.iter().any(|it| name.ends_with(it))
    };
    let mut statuses = Vec::new();
    for user in [&banned, &stranger] {
        let body = &json!({ "user_id": user.id, "new_version": "12", "topic": "Lathes" });
        let ask = async |route: &Route| {
            let target =
                route.target(room, &user.id, &event).replace("m.room.create", "m.room.topic");
            call(admin, route, &target, body).await.status
        };
        statuses
            .extend(join_all(routes.iter().filter(needs_a_user).filter(is_walked).map(ask)).await);
    }

    assert_eq!(admin.state(room).await, before);
    assert!(statuses.iter().filter(|&&it| it == 503).count() >= 8, "{statuses:?}");
}

/// The evening's state would let the peer's user in, by a room from which the night has banned them.
#[tokio::test]
async fn behind_a_backlog_no_route_lets_another_server_in_or_tells_it_anything() {
    let mut scene = Scene::new(0).await;
    let (routes, peer) =
        (Route::all_of(&mut Server::new(&scene.world)).await, Puppet::new(&scene.world).await);
    let (space, admin) = (scene.room.clone(), &scene.home.user);
    peer.join(&space, scene.hub.name()).await;
    let allow = json!([{ "type": "m.room_membership", "room_id": space }]);
    let rules = json!({ "join_rule": "restricted", "allow": allow });
    let rules = json!([{ "type": "m.room.join_rules", "content": rules }]);
    let room = admin.create_room(json!({ "room_version": "12", "initial_state": rules })).await;
    let events = [admin.say(&room, "zqsecret").await];
    admin.sees(&space, &scene.hub.user.say(&space, "Welcome").await).await;
    peer.make_join(&room, scene.home.name()).await.ok();
    scene.night_falls().await;
    scene
        .hub
        .user
        .post(&format!("/rooms/{space}/ban"), json!({ "user_id": peer.user() }))
        .await
        .ok();
    scene.morning().await;
    let (admin, home) = (&scene.home.user, &scene.home.server);
    let before = (admin.state(&space).await, admin.state(&room).await);

    let asker = (&peer, &Dialler::new(&scene.world, home), home);
    let answers = ask_every_route(&routes, asker, &room, &events).await;
    ask_every_route(&routes, asker, &space, &events).await;

    let gives = |answer: &str| ["zqsecret", "join_authorised"].iter().any(|it| answer.contains(it));
    assert_eq!(answers.iter().find(|(_, answer)| gives(answer)), None);
    assert!(answers.iter().any(|(route, _)| route.contains("/make_join/")));
    assert_eq!((admin.state(&space).await, admin.state(&room).await), before);
}
