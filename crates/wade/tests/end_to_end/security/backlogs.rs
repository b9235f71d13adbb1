//! Walks every route of a room as its admin, while the server is behind (ruling 36).
//!
//! As in [`standing`](super::standing), a new route is tested without being named here.

use futures_util::future::join_all;
use serde_json::json;

use super::{
    credentials::Route,
    standing::{call, needs_a_user},
};
use crate::{harness::Server, repairing::behind::Scene};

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
