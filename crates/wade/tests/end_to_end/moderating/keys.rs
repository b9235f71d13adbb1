use ruma::MilliSecondsSinceUnixEpoch;
use serde_json::json;

use super::{try_wade, wade};
use crate::{
    appservices::bridge::{AS_TOKEN, Bridge},
    harness::{Puppet, Server, World},
};

#[tokio::test]
async fn after_a_rotation_peers_take_the_new_key_and_what_the_old_one_signed() {
    let world = World::new();
    let (mut home, peer, newcomer) = tokio::join!(world.wade(), world.wade(), world.wade());
    let (ada, bob) = (home.user("ada").await, peer.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, home.name()).await;
    bob.sees(&room, &ada.say(&room, "Old key").await).await;

    let old = home.identity();
    assert!(try_wade(&home, "rotate-key").await.unwrap_err().contains("in use"));
    home.stop().await;
    wade(&home, "rotate-key").await;
    home.set("client.serve_federation", true).start().await;
    let document = home.client().get("/_matrix/key/v2/server").await.ok();
    assert!(document["verify_keys"].get(home.identity().key_id()).is_some(), "{document}");
    assert!(document["old_verify_keys"].get(old.key_id()).is_some(), "{document}");

    bob.sees(&room, &ada.say(&room, "New key").await).await;
    let cleo = newcomer.user("cleo").await;
    cleo.join(&room, home.name()).await;
    assert_eq!(cleo.history(&room).await, ["Old key", "New key"]);
}

fn in_half_an_hour() -> u64 {
    u64::from(MilliSecondsSinceUnixEpoch::now().get()) + 1_800_000
}

/// Gives the server another key, in the way that `replace` has, and restarts it twice. Says when the old one has expired.
async fn retirement(server: &mut Server, replace: impl AsyncFn(&Server)) -> u64 {
    let old = server.identity().key_id();
    server.kill();
    replace(server).await;
    server.set("client.serve_federation", true).start().await;
    server.crash_and_restart().await;
    let document = server.client().get("/_matrix/key/v2/server").await.ok();
    document["old_verify_keys"][old]["expired_ts"].as_u64().unwrap()
}

async fn rotate(server: &Server) {
    wade(server, "rotate-key").await;
}

async fn a_bridges_date_is_covered(replace: impl AsyncFn(&Server)) {
    let world = World::new();
    let mut home = Server::new(&world);
    let file = Bridge::start(home.client()).await.register(&world, "");
    home.set("appservices.registrations", [file]).start().await;
    let (bot, date) = (home.client().with_token(AS_TOKEN), in_half_an_hour());
    let room = bot.post("/createRoom", json!({})).await.text("room_id");
    bot.put(&format!("/rooms/{room}/send/m.reaction/1?ts={date}"), json!({})).await.ok();

    assert_eq!(retirement(&mut home, replace).await, date + 1);
}

#[tokio::test]
async fn a_rotated_key_is_retired_after_the_latest_date_that_it_has_signed() {
    a_bridges_date_is_covered(rotate).await;
}

#[tokio::test]
async fn a_lost_key_is_retired_after_the_latest_date_that_it_has_signed() {
    a_bridges_date_is_covered(async |server: &Server| server.lose_signing_key()).await;
}

#[tokio::test]
async fn a_key_is_retired_after_a_join_that_it_has_let_in_and_not_after_other_servers_events() {
    let world = World::new();
    let (mut home, puppet) = tokio::join!(world.wade(), Puppet::new(&world));
    let (ada, date) = (home.user("ada").await, in_half_an_hour());
    let (space, room) = (ada.create_public_room().await, ada.create_public_room().await);
    let allow = [json!({ "type": "m.room_membership", "room_id": space })];
    let rule = json!({ "join_rule": "restricted", "allow": allow });
    ada.set_state(&room, "m.room.join_rules", rule).await;
    for (room, date) in [(&space, date + 60_000), (&room, date)] {
        let mut template = puppet.make_join(room, home.name()).await.ok();
        template["event"]["origin_server_ts"] = date.into();
        puppet.ask(home.name(), puppet.send_join(room, &template)).await.ok();
    }

    assert_eq!(retirement(&mut home, rotate).await, date + 1);
}
