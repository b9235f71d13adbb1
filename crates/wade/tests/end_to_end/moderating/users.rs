use axum::{Json, Router, routing::get};
use http::StatusCode;
use serde_json::json;
use tokio::net::TcpListener;

use super::{last_word, line_with, log_in, sees_leave, try_wade, wade};
use crate::{
    harness::{Puppet, User, World, eventually},
    joining::{Pen, pdu, push},
};

const USERS: &str = "/_synapse/admin/v2/users";

#[tokio::test]
async fn an_account_is_created_promoted_given_a_new_password_and_deactivated() {
    let world = World::new();
    let (home, hub) = tokio::join!(world.wade(), world.wade());
    let first = wade(&home, "users create ada").await;
    let ada = User::from_login(&home.client(), log_in(&home, "ada", last_word(&first)).await);
    assert!(try_wade(&home, "users create ada").await.unwrap_err().contains("exists already"));
    assert!(try_wade(&home, "users create @eve:other.test").await.is_err());
    assert!(try_wade(&home, "users promote adda").await.unwrap_err().contains("No such user"));

    ada.get(USERS).await.refused(403, "M_FORBIDDEN");
    wade(&home, "users promote ada").await;
    assert_eq!(ada.get(USERS).await.ok()["total"], 1);
    wade(&home, "users demote ada").await;
    ada.get(USERS).await.refused(403, "M_FORBIDDEN");

    let second = wade(&home, "users reset-password ada").await;
    ada.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    log_in(&home, "ada", last_word(&first)).await.refused(403, "M_FORBIDDEN");
    let ada = User::from_login(&home.client(), log_in(&home, "ada", last_word(&second)).await);

    let bob = hub.user("bob").await;
    let room = bob.create_public_room().await;
    ada.join(&room, hub.name()).await;
    wade(&home, "users deactivate ada").await;
    sees_leave(&bob, &room, &ada).await;
    ada.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    log_in(&home, "ada", last_word(&second)).await.refused(403, "M_USER_DEACTIVATED");
    assert!(line_with(&wade(&home, "users list").await, &ada.id).contains("deactivated"));
    let log = home.log();
    assert!(
        log.contains(&format!("has deactivated {}", ada.id)) && !log.contains(last_word(&second))
    );
}

#[tokio::test]
async fn a_suspended_user_may_read_and_withdraw_and_do_nothing_else() {
    let mut home = World::new().wade().await;
    let (eve, bob) = tokio::join!(home.user("eve"), home.user("bob"));
    let (room, other) = tokio::join!(eve.create_public_room(), bob.create_public_room());
    bob.join(&room, home.name()).await;
    let (own, bobs) = (eve.say(&room, "Buy now").await, bob.say(&room, "No").await);
    wade(&home, "users promote eve").await;
    wade(&home, "users suspend eve").await;

    let redact =
        async |event: &str| eve.put(&format!("/rooms/{room}/redact/{event}/1"), json!({})).await;
    for refused in [
        eve.try_say(&room, "Buy now").await,
        eve.try_join(&other, home.name()).await,
        eve.act(&room, "ban", &bob).await,
        eve.post("/createRoom", json!({})).await,
        eve.put(&format!("/profile/{}/displayname", eve.id), json!({ "displayname": "Buy" })).await,
        eve.post("/_matrix/media/v3/upload", json!({})).await,
        redact(&bobs).await,
    ] {
        refused.refused(403, "M_USER_SUSPENDED");
    }
    eve.get(USERS).await.refused(403, "M_FORBIDDEN");
    eve.sees(&room, &bobs).await;
    redact(&own).await.ok();

    home.crash_and_restart().await;
    eve.on_another_device().await.try_say(&room, "Buy now").await.refused(403, "M_USER_SUSPENDED");
    eve.leave(&room).await;
    wade(&home, "users unsuspend eve").await;
    eve.join(&other, home.name()).await;
}

#[tokio::test]
async fn all_messages_of_a_user_are_redacted_by_themselves_or_by_an_admin_who_may() {
    let world = World::new();
    let (home, away) = tokio::join!(world.wade(), world.wade());
    let (ada, eve, mal) = tokio::join!(home.user("ada"), home.user("eve"), away.user("mal"));
    let room = ada.create_public_room().await;
    eve.join(&room, home.name()).await;
    eve.say(&room, "Spam").await;
    eve.leave(&room).await;
    eve.join(&room, home.name()).await;
    mal.join(&room, home.name()).await;
    for _ in 0..150 {
        eve.say(&room, "Spam").await;
    }
    ada.sees(&room, &mal.say(&room, "Scam").await).await;
    ada.say(&room, "Stop").await;
    let both_read = async |texts: &[&str]| {
        for user in [&ada, &mal] {
            eventually("they are redacted", async || {
                (user.history(&room).await == texts).then_some(())
            })
            .await;
        }
    };

    assert_eq!(last_word(&wade(&home, "users redact eve --reason spam").await), "151");
    both_read(&["Scam", "Stop"]).await;
    assert_eq!(last_word(&wade(&home, "users redact eve").await), "0");

    // Ada has the power, but only an admin is spoken for.
    let redact_mal = format!("users redact {} --room {room}", mal.id);
    assert!(try_wade(&home, &redact_mal).await.unwrap_err().contains("no admin of this server"));
    wade(&home, "users promote ada").await;
    wade(&home, &redact_mal).await;
    both_read(&["Stop"]).await;
}

#[tokio::test]
async fn a_muted_users_messages_are_redacted_by_an_admin_and_a_misspelt_name_is_refused() {
    let home = World::new().wade().await;
    let (ada, eve) = (home.user("ada").await, home.user("eve").await);
    wade(&home, "users promote ada").await;
    let room = ada.create_public_room().await;
    eve.join(&room, home.name()).await;
    eve.say(&room, "Spam").await;
    ada.set_state(&room, "m.room.power_levels", json!({ "users": { &eve.id: -1 } })).await;
    wade(&home, "users redact eve").await;
    assert!(ada.history(&room).await.is_empty());
    for name in ["evw", "@eve:other.test"] {
        let complaint = try_wade(&home, &format!("users redact {name}")).await.unwrap_err();
        assert!(complaint.contains("No such user"), "{complaint}");
    }
    let complaint = try_wade(&home, &format!("users redact eve --room {room}x")).await.unwrap_err();
    assert!(complaint.contains("does not have that room"), "{complaint}");
}

#[tokio::test]
async fn registrations_and_logins_are_in_the_log_but_no_name_that_may_be_a_password() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    for name in ["ada", "hunter2"] {
        log_in(&server, name, "guess").await.refused(403, "M_FORBIDDEN");
    }
    let log = server.log();
    for what in ["registered", "logged in", "a login failed"] {
        assert!(super::line_with(&log, what).contains(&ada.id), "{log}");
    }
    assert!(log.matches("a login failed").count() == 2 && !log.contains("hunter2"), "{log}");
}

#[tokio::test]
async fn a_join_that_ends_after_a_deactivation_is_followed_by_a_leave() {
    let world = World::new();
    let (home, (hub, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let (eve, bob) = (home.user("eve").await, hub.user("bob").await);
    let room = bob.create_public_room().await;
    gate.hold("/send_join");

    let (join, ()) = tokio::join!(eve.try_join(&room, hub.name()), async {
        gate.is_asked("/send_join").await;
        wade(&home, "users deactivate eve").await;
        gate.release();
    });

    assert_ne!(join.status, 200);
    sees_leave(&bob, &room, &eve).await;
}

#[tokio::test]
async fn a_message_that_is_soft_failed_here_is_redacted_for_the_servers_that_show_it() {
    let world = World::new();
    let (home, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    let ada = super::admin(&home, "ada").await;
    let room = ada.create_public_room().await;
    let pen = Pen::of(&peer, &home, &ada, &room).await;
    let spam = pen.message("Spam", &ada.say(&room, "Welcome").await);
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": peer.user() })).await.ok();
    push(&peer, &home, &[pdu(&spam)]).await.ok();

    for count in ["1", "0"] {
        assert_eq!(last_word(&wade(&home, &format!("users redact {}", peer.user())).await), count);
    }
}

#[tokio::test]
async fn an_address_that_an_admin_has_set_logs_in_by_the_older_form_too() {
    let server = World::new().wade().await;
    let ada = super::admin(&server, "ada").await;
    let address = json!({ "medium": "email", "address": "ada@mail.test" });
    let change = json!({ "threepids": [address], "password": "hush" });
    ada.put(&format!("{USERS}/{}", ada.id), change).await.ok();
    let login = json!({
        "type": "m.login.password", "medium": "email", "address": "ada@mail.test", "password": "hush",
    });
    assert_eq!(server.client().post("/login", login).await.text("user_id"), ada.id);
}

#[tokio::test]
async fn a_new_user_is_joined_to_the_first_rooms_despite_a_crash_but_not_to_one_that_they_have_left()
 {
    let world = World::new();
    let (mut home, (hub, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let (ada, bob) = (home.user("ada").await, hub.user("bob").await);
    let lobby = json!({ "preset": "public_chat", "room_alias_name": "lobby" });
    let (near, far) = (ada.create_room(lobby.clone()).await, bob.create_room(lobby).await);
    let aliases = [home.name(), hub.name()].map(|server| format!("#lobby:{server}"));
    home.set("registration.join_rooms", aliases).crash_and_restart().await;
    gate.hold("/query/directory");
    let eve = home.user("eve").await;
    gate.is_asked("/query/directory").await;
    eve.leave(&near).await;

    home.kill();
    gate.release();
    home.start().await;

    let rooms = async || eve.get("/joined_rooms").await.ok()["joined_rooms"].clone();
    eventually("she is in the far room alone", async || {
        (rooms().await == json!([far])).then_some(())
    })
    .await;
}

/// The request that creates an account would replace the password of one that exists.
#[tokio::test]
async fn no_account_is_created_unless_the_server_has_said_that_there_is_none() {
    let mut server = World::new().wade().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    server.set("client.listen", listener.local_addr().unwrap());
    let failure = (StatusCode::SERVICE_UNAVAILABLE, Json(json!({ "error": "No database" })));
    let routes = Router::new().route(&format!("{USERS}/{{id}}"), get(failure).put(Json(json!({}))));
    tokio::spawn(axum::serve(listener, routes).into_future());

    let complaint = try_wade(&server, "users create ada").await.unwrap_err();

    assert!(complaint.contains("No database"), "{complaint}");
}

#[tokio::test]
async fn a_job_that_redacts_a_user_goes_on_after_a_restart() {
    let world = World::new();
    let (mut home, (hub, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let (ada, mal) = (super::admin(&home, "ada").await, hub.user("mal").await);
    let room = mal.create_public_room().await;
    mal.set_state(&room, "m.room.power_levels", json!({ "users": { &ada.id: 50 } })).await;
    for _ in 0..30 {
        mal.say(&room, "Spam").await;
    }
    gate.hold(".feed/");
    gate.hold("/backfill/");
    ada.join(&room, hub.name()).await;
    let start = format!("/_synapse/admin/v1/user/{}/redact", mal.id);
    let job = ada.post(&start, json!({ "rooms": [] })).await.text("redact_id");
    let progress = async || ada.get(&format!("/_synapse/admin/v1/user/redact_status/{job}")).await;
    assert_eq!(progress().await.text("status"), "active");

    home.crash_and_restart().await;
    gate.release();

    assert_ne!(progress().await.status, 404, "a restart ends a job of redactions");
    let is_done = async || (progress().await.text("status") == "complete").then_some(());
    eventually("the job is done", is_done).await;
    assert!(ada.history(&room).await.is_empty());
}

#[tokio::test]
async fn a_resumed_job_keeps_to_its_limit_and_spares_what_was_said_since() {
    let world = World::new();
    let (mut home, (hub, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let (ada, mal) = (super::admin(&home, "ada").await, hub.user("mal").await);
    let (near, far) = (ada.create_public_room().await, mal.create_public_room().await);
    mal.join(&near, home.name()).await;
    let has = async |text: &str| ada.history(&near).await.iter().any(|it| it == text);
    mal.say(&near, "Hello").await;
    mal.say(&near, "Spam").await;
    eventually("the spam is here", async || has("Spam").await.then_some(())).await;
    mal.set_state(&far, "m.room.power_levels", json!({ "users": { &ada.id: 50 } })).await;
    mal.say(&far, "Spam").await;
    for number in 0..30 {
        mal.set_state(&far, "m.room.topic", json!({ "topic": number.to_string() })).await;
    }
    gate.hold(".feed/");
    gate.hold("/backfill/");
    ada.join(&far, hub.name()).await;
    let start = format!("/_synapse/admin/v1/user/{}/redact", mal.id);
    let job = ada.post(&start, json!({ "rooms": [], "limit": 1 })).await.text("redact_id");
    let progress = async || ada.get(&format!("/_synapse/admin/v1/user/redact_status/{job}")).await;
    eventually("the spam is gone", async || (!has("Spam").await).then_some(())).await;
    mal.say(&near, "Sorry").await;
    eventually("the apology is here", async || has("Sorry").await.then_some(())).await;
    assert_eq!(progress().await.text("status"), "active");

    home.crash_and_restart().await;
    gate.release();

    let is_done = async || (progress().await.text("status") == "complete").then_some(());
    eventually("the job is done", is_done).await;
    assert!(has("Hello").await && has("Sorry").await);
    home.crash_and_restart().await;
    assert_eq!(progress().await.ok()["redacted"], 2);
}
