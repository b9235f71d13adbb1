//! SIGHUP.

use std::fs;

use serde_json::{Value, json};

use crate::{
    appservices::bridge::{AS_TOKEN, Bridge, LOGIN_TYPE},
    harness::{Puppet, Server, User, World, eventually},
    joining::has_membership,
    push::unread,
};

#[tokio::test]
async fn a_raid_is_stopped_and_the_doors_are_opened_again_without_a_restart() {
    let world = World::new();
    let (mut home, eves) = tokio::join!(world.wade(), Puppet::on_another_host(&world));
    let room = home.user("ada").await.create_public_room().await;
    eves.make_join(&room, home.name()).await.ok();

    home.set("federation.denied_servers", ["localhost"]).set("registration.mode", "closed");
    assert!(home.reload().await.contains("reloaded"));
    eves.make_join(&room, home.name()).await.refused(403, "M_FORBIDDEN");
    User::try_to_register(&home.client(), "eve").await.refused(403, "M_FORBIDDEN");

    home.unset("federation.denied_servers").set("registration.mode", "token");
    home.set("registration.token", "friends").reload().await;
    eves.make_join(&room, home.name()).await.ok();
    User::register_by_token(&home.client(), "bob", "friends").await.ok();
    assert!(!home.log().contains("takes a restart"));
}

#[tokio::test]
async fn what_a_server_has_sent_before_it_was_denied_is_no_longer_shown_or_counted() {
    let world = World::new();
    let (mut home, hostile) =
        tokio::join!(world.wade(), Server::new(&world).on_another_host().started());
    let (ada, eve) = tokio::join!(home.user("ada"), hostile.user("eve"));
    let room = ada.create_public_room().await;
    eve.join(&room, home.name()).await;
    ada.sees(&room, &eve.say(&room, "Spam").await).await;
    assert_eq!(unread(&ada, &room).await, [1, 0]);

    home.set("federation.denied_servers", ["localhost"]).reload().await;

    assert_eq!(ada.history(&room).await, [""; 0]);
    assert_eq!(unread(&ada, &room).await, [0, 0]);
    has_membership(&ada, &room, &eve, "join").await;
}

#[tokio::test]
async fn the_level_of_the_log_follows_and_a_setting_that_needs_a_restart_is_named() {
    let mut server = Server::new(&World::new());
    server.set("log", "info").start().await;
    server.client().get("/login").await.ok();
    assert!(!server.log().contains("DEBUG"));

    server.set("log", "debug").set("presence.enabled", true).reload().await;

    assert!(server.log().contains("`presence.enabled` has changed, which takes a restart"));
    server.client().get("/login").await.ok();
    eventually("a request is logged", async || server.log().contains("DEBUG").then_some(())).await;
}

#[tokio::test]
async fn broken_settings_change_nothing() {
    let world = World::new();
    let mut home = world.wade().await;
    let (bridge, eves) =
        tokio::join!(Bridge::start(home.client()), Puppet::on_another_host(&world));
    let room = home.user("ada").await.create_public_room().await;
    let (file, broken) = (bridge.register(&world, ""), world.folder("broken").join("irc.yaml"));
    fs::write(&broken, "id: [").unwrap();
    home.set("federation.denied_servers", ["localhost"]).set("registration.mode", "closed");
    let cases = [
        ("appservices.registrations", json!([file, file]), "two application services"),
        ("appservices.registrations", json!([broken]), "irc.yaml"),
        ("moderation.ban_lists", json!(["#list:example.org"]), "not a room's ID"),
        ("federation.denid_servers", json!([]), "did you mean"),
        ("server_name", json!("other.test"), "can never be changed"),
    ];
    let name = home.name().to_owned();
    for (setting, value, complaint) in cases {
        let outcome = home.set(setting, value).reload().await;
        assert!(outcome.contains("keeping the old") && outcome.contains(complaint), "{outcome}");
        home.unset(setting);
        eves.make_join(&room, &name).await.ok();
        home.client()
            .with_token(AS_TOKEN)
            .get("/account/whoami")
            .await
            .refused(401, "M_UNKNOWN_TOKEN");
    }
    User::try_to_register(&home.client(), "bob").await.ok();
}

#[tokio::test]
async fn a_bridge_is_added_changed_and_removed_without_a_restart() {
    let world = World::new();
    let mut home = world.wade().await;
    let (bridge, ada) = tokio::join!(Bridge::start(home.client()), home.user("ada"));
    let (room, bot) = (ada.create_public_room().await, home.client().with_token(AS_TOKEN));

    home.set("appservices.registrations", [bridge.register(&world, "")]).reload().await;
    bot.post(&format!("/rooms/{room}/join"), json!({})).await.ok();
    let ghost = json!({ "type": LOGIN_TYPE, "username": "irc_gus" });
    let ghost = User::from_login(&home.client(), bot.post("/register", ghost).await);
    ghost.get("/account/whoami").await.ok();

    let said = Vec::from_iter((0..60).map(|n| n.to_string()));
    let talking = async {
        for text in &said {
            ada.say(&room, text).await;
        }
    };
    let changing = async {
        for round in 0..10 {
            let file = bridge.register(&world, &format!("# Edit {round}"));
            home.set("appservices.registrations", [file]).reload().await;
        }
    };
    tokio::join!(talking, changing);
    bridge.receives("events", |it| it["content"]["body"] == "59").await;
    assert_eq!(bridge.messages(), said);

    home.unset("appservices.registrations").reload().await;
    bot.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    ghost.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    ada.say(&room, "Behind its back").await;
    home.set("appservices.registrations", [bridge.register(&world, "")]).reload().await;
    bridge.receives_event(&ada.say(&room, "Welcome back").await).await;
    assert_eq!(bridge.messages()[60..], ["Welcome back"]);
}

/// A server on PostgreSQL, and its standby.
async fn two_processes(world: &World) -> [Server; 2] {
    let active = world.wade().await;
    let mut standby = active.second_process();
    standby.start_as_standby().await;
    [active, standby]
}

async fn take_over([active, standby]: &mut [Server; 2]) {
    active.stop().await;
    let is_ready = async || standby.client().is_ready().await.then_some(());
    eventually("the standby takes over", is_ready).await;
}

#[tokio::test]
async fn a_standby_takes_over_without_contacting_a_server_that_a_reload_has_denied() {
    let world = World::on_postgres();
    let (mut both, eves, friends) =
        tokio::join!(two_processes(&world), Puppet::on_another_host(&world), Puppet::new(&world));
    let ada = both[0].user("ada").await;
    let room = ada.create_public_room().await;
    eves.join(&room, both[0].name()).await;
    friends.join(&room, both[0].name()).await;
    friends.go_down();
    for process in &mut both {
        process.set("federation.denied_servers", ["localhost"]).reload().await;
    }
    ada.say(&room, "Between ourselves").await;

    take_over(&mut both).await;

    let is_it = |event: &Value| event["content"]["body"] == "Between ourselves";
    friends.come_back();
    friends.is_pushed(is_it).await;
    assert!(!eves.pushed().iter().any(is_it));
    // The denial counts as in force, so to take it back is a change.
    both[1].unset("federation.denied_servers").reload().await;
    let ada = User::log_in(&both[1].client(), "ada").await;
    ada.say(&room, "Welcome back").await;
    eves.is_pushed(|event| event["content"]["body"] == "Welcome back").await;
}

#[tokio::test]
async fn a_standby_takes_over_with_the_bridges_of_its_last_good_reload() {
    let world = World::on_postgres();
    let mut both = two_processes(&world).await;
    let file = Bridge::start(both[0].client()).await.register(&world, "");
    for process in &mut both {
        process.set("appservices.registrations", [&file]).reload().await;
    }
    let ghost = json!({ "type": LOGIN_TYPE, "username": "irc_gus" });
    let login = both[0].client().with_token(AS_TOKEN).post("/register", ghost).await;
    let outcome = both[1].set("appservices.registrations", [&file, &file]).reload().await;
    assert!(outcome.contains("two application services"), "{outcome}");

    take_over(&mut both).await;

    User::from_login(&both[1].client(), login).get("/account/whoami").await.ok();
}
