//! `synadm`, the command line that Synapse's operators use, against Wade.

use std::{fs, path::PathBuf, process::Command};

use serde_json::{Value, json};

use super::installed;
use crate::{
    harness::{Server, User, World, eventually, texts},
    media::{download, upload},
    moderating::{log_in, sees_leave},
};

struct Synadm {
    home: PathBuf,
}

/// A server whose admin, Ada, has set `synadm` up with her access token.
async fn set_up(world: &World) -> (Server, User, Synadm) {
    let mut server = Server::new(world);
    server.set("registration.mode", "token").start().await;
    let (ada, home) = (server.admin("ada").await, world.folder("synadm"));
    let settings = json!({
        "user": ada.id,
        "token": ada.token,
        "protocol": "http",
        "base_url": format!("http://{}", ada.address()),
        "admin_path": "/_synapse/admin",
        "matrix_path": "/_matrix",
        "timeout": 60,
        "server_discovery": "well-known",
        "homeserver": server.name(),
        "ssl_verify": true,
        "format": "json",
    });
    fs::write(home.join("synadm.yaml"), settings.to_string()).unwrap();
    (server, ada, Synadm { home })
}

impl Synadm {
    /// Runs it with the words of `line`, and gives the JSON that it printed last.
    async fn run(&self, line: &str) -> Value {
        let mut command = Command::new(installed("synadm/bin/synadm"));
        command.env_clear().env("HOME", &self.home).current_dir(&self.home);
        command.args(["--batch", "-o", "minified", "-c", "synadm.yaml"]).args(line.split(' '));
        let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap();
        let [printed, complaint] =
            [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        assert!(output.status.success(), "{line}: {printed}{complaint}");
        printed.lines().rev().find_map(|line| serde_json::from_str(line).ok()).unwrap_or_default()
    }

    async fn create_user(&self, server: &Server, name: &str) -> User {
        self.run(&format!("user modify {name} --password first --display-name Dr.{name}")).await;
        User::from_login(&server.client(), log_in(server, name, "first").await)
    }
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn synadm_manages_users_and_tokens() {
    let (server, ada, synadm) = set_up(&World::new()).await;
    assert!(synadm.run("version").await["server_version"].as_str().unwrap().starts_with("Wade"));
    let eve = synadm.create_user(&server, "eve").await;
    let room = ada.create_public_room().await;
    eve.join(&room, server.name()).await;
    eve.say(&room, "Spam").await;

    assert_eq!(texts(&synadm.run("user list").await["users"], "/name"), [&*ada.id, &eve.id]);
    assert_eq!(synadm.run("user list --limit 1").await["next_token"], "1");
    assert_eq!(synadm.run("user list --name dr.").await["total"], 1);
    assert_eq!(synadm.run("user details eve").await["displayname"], "Dr.eve");
    assert_eq!(synadm.run("user membership eve --ids").await["joined_rooms"], json!([room]));

    synadm.run(&format!("notice send {} Behave", eve.id)).await;
    assert_eq!(eve.sync(None).await["rooms"]["invite"].as_object().unwrap().len(), 1);

    synadm.run("user suspend eve").await;
    eve.try_say(&room, "Spam").await.refused(403, "M_USER_SUSPENDED");
    let job = synadm.run("user redact eve").await["redact_id"].as_str().unwrap().to_owned();
    let is_done = async || {
        (synadm.run(&format!("user redact-status {job}")).await["status"] == "complete")
            .then_some(())
    };
    eventually("the messages are redacted", is_done).await;
    assert_eq!(ada.history(&room).await, [""; 0]);

    synadm.run(&format!("user prune-devices {} -s 0 -i {}", eve.id, eve.device_id)).await;
    eve.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    synadm.run("user password eve --password second").await;
    log_in(&server, "eve", "second").await.ok();
    synadm.run("user deactivate eve").await;
    log_in(&server, "eve", "second").await.refused(403, "M_USER_DEACTIVATED");
    sees_leave(&ada, &room, &eve).await;

    let register = async |name| User::register_by_token(&server.client(), name, "party").await;
    synadm.run("regtok new --token party --uses-allowed 1").await;
    register("bob").await.ok();
    register("cy").await.refused(401, "M_FORBIDDEN");
    assert_eq!(synadm.run("regtok list --invalid").await["registration_tokens"][0]["completed"], 1);
    synadm.run("regtok update party --uses-allowed -1").await;
    register("cy").await.ok();
    assert_eq!(synadm.run("regtok details party").await["completed"], 2);
    synadm.run("regtok delete party").await;
    register("dee").await.refused(401, "M_FORBIDDEN");
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn synadm_manages_rooms_and_media() {
    let (server, ada, synadm) = set_up(&World::new()).await;
    let eve = synadm.create_user(&server, "eve").await;
    let room = eve.create_room(json!({ "preset": "public_chat", "name": "Bargains" })).await;
    let file = upload(&eve, "offer.txt", "text/plain", b"Buy now").await;
    let content = json!({ "msgtype": "m.file", "body": "", "url": format!("mxc://{file}") });
    let offer = eve.send(&room, "m.room.message", content).await;

    assert_eq!(synadm.run("room list --name bargain").await["rooms"][0]["room_id"], room);
    assert_eq!(synadm.run(&format!("room details {room}")).await["joined_members"], 1);
    assert_eq!(synadm.run(&format!("room members {room}")).await["members"], json!([eve.id]));
    let state = synadm.run(&format!("room state {room}")).await;
    assert_eq!(state["state"].as_array().unwrap().len(), eve.state(&room).await.len());
    assert_eq!(synadm.run("room power-levels").await["rooms_w_power_levels_curr_batch"], 1);
    eve.post(&format!("/rooms/{room}/report/{offer}"), json!({ "reason": "Oops" })).await.ok();
    assert_eq!(synadm.run("raw v1/event_reports").await["event_reports"][0]["event_id"], offer);

    let (id, path) =
        (file.rsplit('/').next().unwrap(), format!("/_matrix/client/v1/media/download/{file}"));
    assert_eq!(synadm.run("user media eve").await["media"][0]["media_id"], id);
    assert_eq!(
        synadm.run(&format!("media list -r {room}")).await["local"][0],
        format!("mxc://{file}")
    );
    for which in [format!("-i {id}"), format!("-r {room}"), "-u eve".to_owned()] {
        synadm.run(&format!("media quarantine {which}")).await;
        ada.get(&path).await.refused(404, "M_NOT_FOUND");
        synadm.run(&format!("media unquarantine -i {id}")).await;
        download(&ada, &file).await;
    }
    assert_eq!(synadm.run(&format!("media delete -i {id}")).await["total"], 1);
    ada.get(&path).await.refused(404, "M_NOT_FOUND");

    synadm.run(&format!("room block {room}")).await;
    assert_eq!(synadm.run(&format!("room block-status {room}")).await["user_id"], ada.id);
    ada.try_join(&room, server.name()).await.refused(403, "M_FORBIDDEN");
    synadm.run(&format!("room delete {room}")).await;
    assert_eq!(eve.get("/joined_rooms").await.ok()["joined_rooms"], json!([]));
    assert_eq!(synadm.run("room list").await["total_rooms"], 0);
    let statuses = synadm.run(&format!("room delete-status -r {room}")).await;
    assert_eq!(statuses["results"][0]["status"], "scheduled");
}
