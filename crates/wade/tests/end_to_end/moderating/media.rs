use std::fs;

use image::ImageFormat;
use serde_json::json;

use super::{last_word, line_with, try_wade, wade};
use crate::{
    harness::{Server, User, Wire, World, eventually},
    media::{download, picture, thumbnail, thumbnail_path, upload},
};

async fn is_gone_for(user: &User, uri: &str) {
    user.get(&format!("/_matrix/client/v1/media/download/{uri}")).await.refused(404, "M_NOT_FOUND");
    user.get(&thumbnail_path(uri, (32, 32), "crop")).await.refused(404, "M_NOT_FOUND");
}

fn count_files(server: &Server) -> usize {
    let folders = fs::read_dir(server.data_dir().join("media")).unwrap();
    folders.map(|folder| fs::read_dir(folder.unwrap().path()).unwrap().count()).sum()
}

#[tokio::test]
async fn a_file_in_quarantine_is_served_to_nobody_and_a_deleted_one_leaves_the_disk() {
    let world = World::new();
    let (home, away) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(home.user("ada"), away.user("bob"));
    let png = picture(100, 100, ImageFormat::Png);
    let ours = upload(&ada, "ours.png", "image/png", &png).await;
    let theirs = upload(&bob, "theirs.png", "image/png", &png).await;
    for uri in [&ours, &theirs] {
        thumbnail(&ada, uri, (32, 32), "crop").await;
    }

    wade(&home, "media quarantine ada").await;
    assert!(line_with(&wade(&home, "media list ada").await, &ours).contains("quarantined"));
    is_gone_for(&ada, &ours).await;
    is_gone_for(&bob, &ours).await;
    wade(&home, &format!("media unquarantine mxc://{ours}")).await;
    download(&ada, &ours).await;

    let room = ada.create_public_room().await;
    let content = json!({ "msgtype": "m.image", "body": "", "url": format!("mxc://{theirs}") });
    ada.send(&room, "m.room.message", content).await;
    assert_eq!(last_word(&wade(&home, &format!("media quarantine {room}")).await), "1");

    assert_eq!(count_files(&home), 4);
    for uri in [&ours, &theirs] {
        wade(&home, &format!("media delete mxc://{uri}")).await;
        is_gone_for(&ada, uri).await;
    }
    assert_eq!(count_files(&home), 0);
}

#[tokio::test]
async fn the_quarantine_of_a_room_covers_every_way_to_name_a_file() {
    let world = World::new();
    let (home, hub) = tokio::join!(world.wade(), world.wade());
    let (ada, eve) = (home.user("ada").await, hub.user("eve").await);
    let room = eve.create_public_room().await;
    let avatar = json!({ "avatar_url": "mxc://a.test/avatar" });
    eve.put(&format!("/profile/{}/avatar_url", eve.id), avatar).await.ok();
    ada.join(&room, hub.name()).await;
    ada.state(&room).await;
    let html = r#"<img src="mxc://a.test/in-line_1"><img src='mxc://[::1]:8448/inline2'>"#;
    let edit = json!({ "m.new_content": { "url": "mxc://a.test/edit" }, "formatted_body": html });
    ada.send(&room, "m.room.message", edit).await;
    assert_eq!(last_word(&wade(&home, &format!("media quarantine {room}")).await), "4");
}

#[tokio::test]
async fn the_quarantine_of_a_misspelt_upload_is_refused_but_not_of_one_that_is_yet_to_come() {
    let home = World::new().wade().await;
    let reserved = home.user("eve").await.post("/_matrix/media/v1/create", json!({})).await;
    let uri = reserved.text("content_uri");
    let complaint = try_wade(&home, &format!("media quarantine {uri}x")).await.unwrap_err();
    assert!(complaint.contains("no such file"), "{complaint}");
    wade(&home, &format!("media quarantine {uri}")).await;
    wade(&home, "media quarantine mxc://other.test/unfetched").await;
}

#[tokio::test]
async fn no_upload_that_a_quarantined_room_names_is_served() {
    let home = World::new().wade().await;
    let eve = home.user("eve").await;
    let (room, mut files) = (eve.create_public_room().await, Vec::new());
    for width in 1..=4 {
        files.push(upload(&eve, "a.png", "image/png", &picture(width, 1, ImageFormat::Png)).await);
    }
    let [image, edit, inline, avatar] = [0, 1, 2, 3].map(|nth| format!("mxc://{}", files[nth]));
    let first =
        eve.send(&room, "m.room.message", json!({ "msgtype": "m.image", "url": image })).await;
    let replaces = json!({ "rel_type": "m.replace", "event_id": first });
    for content in [
        json!({ "m.relates_to": replaces, "m.new_content": { "url": edit } }),
        json!({ "formatted_body": format!(r#"<img src="{inline}">"#) }),
    ] {
        eve.send(&room, "m.room.message", content).await;
    }
    let member = format!("/rooms/{room}/state/m.room.member/{}", eve.id);
    eve.put(&member, json!({ "membership": "join", "avatar_url": avatar })).await.ok();
    for file in &files {
        download(&eve, file).await;
    }
    wade(&home, &format!("media quarantine {room}")).await;
    for file in &files {
        is_gone_for(&eve, file).await;
    }
}

#[tokio::test]
async fn the_quarantine_of_a_room_fetches_its_history_or_says_that_it_could_not() {
    let world = World::new();
    let (home, (hub, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let (ada, eve) = (home.user("ada").await, hub.user("eve").await);
    let room = eve.create_public_room().await;
    for number in 0..300 {
        eve.send(&room, "m.room.message", json!({ "url": format!("mxc://a.test/{number}") })).await;
    }
    gate.hold("/backfill");
    ada.join(&room, hub.name()).await;
    ada.state(&room).await;
    ada.leave(&room).await;
    let quarantine = format!("media quarantine {room}");
    for command in [&quarantine, &format!("users redact {}", eve.id)] {
        let complaint = try_wade(&home, command).await.unwrap_err();
        assert!(complaint.contains("was not searched"), "{complaint}");
    }
    // Our own user has sent nothing before this server's join.
    wade(&home, "users redact ada").await;

    gate.release();
    ada.join(&room, hub.name()).await;

    assert_eq!(last_word(&wade(&home, &quarantine).await), "300");
}

#[tokio::test]
async fn the_quarantine_of_a_user_covers_what_they_have_reserved_or_are_uploading() {
    let home = World::new().wade().await;
    let eve = home.user("eve").await;
    let reserved = eve.post("/_matrix/media/v1/create", json!({})).await.text("content_uri");
    let (mut wire, token) =
        (Wire::plain(eve.address()).await, format!("Authorization: Bearer {}", eve.token));
    wire.send_head("POST", "/_matrix/media/v3/upload", &[&token, "Content-Length: 4"]).await;
    wire.send(b"Sp").await;

    let covers_both =
        async || (last_word(&wade(&home, "media quarantine eve").await) == "2").then_some(());
    eventually("the upload has begun", covers_both).await;

    wire.send(b"am").await;
    let uploaded = wire.answer().await.unwrap().text("content_uri");
    let [reserved, uploaded] = [&reserved, &uploaded].map(|it| it.trim_start_matches("mxc://"));
    eve.put(&format!("/_matrix/media/v3/upload/{reserved}"), json!({})).await.ok();
    for uri in [reserved, uploaded] {
        is_gone_for(&eve, uri).await;
    }
}
