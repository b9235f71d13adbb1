//! Purges and redactions that the database has lost and the ledger has.

use std::fs;

use serde_json::json;

use super::{
    backups::{back_up, restore},
    complaint, copy_disk, put_data_back,
};
use crate::{
    harness::{Gate, Server, User, World, eventually, texts},
    joining::has_membership,
};

/// A server, its user, her room, and her message there.
async fn with_a_message(world: &World) -> (Server, User, String, String) {
    let server = world.wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let said = ada.say(&room, "Secret").await;
    (server, ada, room, said)
}

fn purge(server: &Server, room: &str) {
    assert!(server.command("rooms").args(["purge", room]).output().unwrap().status.success());
}

async fn redact(user: &User, room: &str, event: &str) {
    user.put(&format!("/rooms/{room}/redact/{event}/1"), json!({})).await.ok();
}

#[tokio::test]
async fn a_room_that_was_purged_after_the_backup_stays_purged() {
    let world = World::on_sqlite();
    let (mut server, ada, room, said) = with_a_message(&world).await;
    let (token, backup) = (ada.token_now().await, back_up(&world, &server));
    purge(&server, &room);
    assert_ne!(ada.event(&room, &said).await.status, 200);

    restore(&mut server, &backup);
    server.start().await;

    assert_ne!(ada.event(&room, &said).await.status, 200);
    assert!(ada.sync(Some(&token)).await["rooms"]["leave"][&room].is_object());
}

#[tokio::test]
async fn a_purge_that_is_redone_first_delivers_a_message_that_no_other_server_has() {
    let world = World::on_sqlite();
    let (mut home, mut hub) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(home.user("ada"), hub.user("bob"));
    let room = bob.create_public_room().await;
    ada.join(&room, hub.name()).await;
    ada.state(&room).await;
    hub.stop().await;
    let (said, backup) = (ada.say(&room, "Goodbye").await, back_up(&world, &home));
    purge(&home, &room);

    restore(&mut home, &backup);
    home.start().await;
    home.crash_and_restart().await;
    assert_ne!(ada.event(&room, &said).await.status, 200);
    ada.try_say(&room, "Still here").await.refused(403, "M_FORBIDDEN");
    home.kill();
    hub.start().await;
    home.start().await;

    bob.sees(&room, &said).await;
    has_membership(&bob, &room, &ada, "leave").await;
    assert_ne!(ada.event(&room, &said).await.status, 200);
    assert!(ada.sync(None).await["rooms"]["join"][&room].is_null());
}

async fn stays_purged_in_a_copy_that_is_put_back(world: World) -> bool {
    let (mut server, ada, room, said) = with_a_message(&world).await;
    let copy = copy_disk(&world, &mut server).await;
    purge(&server, &room);
    put_data_back(&copy, &mut server).await;
    ada.event(&room, &said).await.status != 200
}

#[tokio::test]
async fn a_purge_that_postgresql_has_lost_is_done_again() {
    assert!(stays_purged_in_a_copy_that_is_put_back(World::on_postgres()).await);
}

#[tokio::test]
async fn a_purged_room_is_not_shown_from_an_old_data_folder() {
    assert!(stays_purged_in_a_copy_that_is_put_back(World::on_sqlite()).await);
}

/// The same, once the room has been purged and an earlier data folder is back.
async fn with_a_closed_room(world: &World) -> (Server, User, String, String) {
    let (mut server, ada, room, said) = with_a_message(world).await;
    let listed = json!({ "visibility": "public" });
    ada.put(&format!("/directory/list/room/{room}"), listed).await.ok();
    let (token, copy) = (ada.token_now().await, copy_disk(world, &mut server).await);
    purge(&server, &room);
    put_data_back(&copy, server.set("federation.restored_wait_s", 0)).await;
    server.crash_and_restart().await;

    assert_ne!(ada.event(&room, &said).await.status, 200);
    assert!(ada.sync(Some(&token)).await["rooms"]["leave"][&room].is_object());
    assert!(ada.sync(None).await["rooms"]["join"][&room].is_null());
    assert_eq!(ada.get("/publicRooms").await.ok()["chunk"], json!([]));
    ada.try_join(&room, server.name()).await.refused(403, "M_FORBIDDEN");
    assert!(server.log().matches(&format!("{room} was purged")).count() >= 2);
    (server, ada, room, said)
}

#[tokio::test]
async fn a_purged_room_of_an_old_data_folder_is_closed_until_the_operator_brings_it_back() {
    let world = World::on_sqlite();
    let (mut server, ada, room, _) = with_a_closed_room(&world).await;
    let other = ada.create_public_room().await;
    ada.say(&other, "Meanwhile").await;
    let token = ada.token_now().await;

    server.kill();
    assert!(server.command("restored").arg("--undo-removals").output().unwrap().status.success());
    server.start().await;

    ada.say(&room, "Back").await;
    assert_eq!(ada.history(&room).await, ["Secret", "Back"]);
    assert_eq!(ada.history(&other).await, ["Meanwhile"]);
    let sync = ada.sync(Some(&token)).await;
    assert!(sync["rooms"]["join"][&room].to_string().contains("m.room.create"), "{sync}");
}

#[tokio::test]
async fn a_users_export_is_refused_while_a_closed_room_may_have_their_events() {
    let world = World::on_sqlite();
    let (mut server, _, room, _) = with_a_closed_room(&world).await;
    server.stop().await;
    let folder = world.folder("export").join("ada");

    let said = complaint(server.command("export").args(["user", "ada"]).arg(&folder));

    assert!(said.contains(&format!("{room} is closed")) && !folder.exists(), "{said}");
}

#[tokio::test]
async fn a_closed_room_that_is_purged_once_more_is_erased() {
    let world = World::on_sqlite();
    let (mut server, ada, room, said) = with_a_closed_room(&world).await;

    purge(&server, &room);
    server.kill();
    assert!(server.command("restored").arg("--undo-removals").output().unwrap().status.success());
    server.start().await;

    let operator = server.client().with_token(&server.operator_token());
    let status = format!("/_synapse/admin/v2/rooms/delete_status/{room}");
    let is_erased =
        async || (operator.get(&status).await.text("status") == "complete").then_some(());
    eventually("the room is erased", is_erased).await;
    assert_ne!(ada.event(&room, &said).await.status, 200);
    assert!(ada.sync(None).await["rooms"]["join"][&room].is_null());
}

#[tokio::test]
async fn a_lost_purge_takes_no_room_in_which_somebody_has_spoken_since() {
    let world = World::on_postgres();
    let (mut server, ada, room, _) = with_a_message(&world).await;
    let copy = copy_disk(&world, &mut server).await;
    purge(&server, &room);
    server.stop().await;
    let (ledger, away) = (server.data_dir().with_extension("ledger"), world.folder("away"));
    fs::rename(&ledger, &away).unwrap();
    put_data_back(&copy, server.set("federation.restored_wait_s", 0)).await;
    ada.say(&room, "Newer").await;

    server.stop().await;
    server.lose_ledger();
    fs::rename(away, ledger).unwrap();
    server.start().await;

    assert_eq!(ada.history(&room).await, ["Secret", "Newer"]);
}

#[tokio::test]
async fn a_message_that_was_redacted_after_the_backup_stays_so_without_a_peer() {
    let world = World::on_sqlite();
    let (mut server, ada, room, said) = with_a_message(&world).await;
    let edit = json!({
        "body": "Edited",
        "m.new_content": { "body": "Edited" },
        "m.relates_to": { "rel_type": "m.replace", "event_id": said },
    });
    ada.put(&format!("/rooms/{room}/send/m.room.message/edit"), edit).await.ok();
    let backup = back_up(&world, &server);
    redact(&ada, &room, &said).await;
    assert_eq!(ada.event(&room, &said).await.ok()["content"], json!({}));

    restore(&mut server, &backup);
    server.start().await;

    let shown = ada.event(&room, &said).await.ok();
    assert_eq!(shown["content"], json!({}));
    assert!(!shown.to_string().contains("Edited"), "{shown}");
}

#[tokio::test]
async fn an_operator_can_restore_a_backup_to_undo_a_purge_and_a_redaction() {
    let world = World::on_sqlite();
    let (mut server, ada, room, said) = with_a_message(&world).await;
    let backup = back_up(&world, &server);
    redact(&ada, &room, &said).await;
    purge(&server, &room);
    restore(&mut server, &backup);
    server.start().await;

    server.kill();
    fs::remove_dir_all(server.data_dir()).unwrap();
    let output = server.command("restore").arg(backup).arg("--undo-removals").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    server.set("federation.restored_wait_s", 0).start().await;
    server.crash_and_restart().await;

    ada.say(&room, "Back").await;
    assert_eq!(ada.history(&room).await, ["Secret", "Back"]);
}

/// Ada redacts a topic and a message after a backup, and her server is restored while its peer is cut off.
/// Both servers must then show each without its content, and have one redaction of it.
async fn redactions_outlast_a_restore(has_peer_had_them: bool) {
    let world = World::on_sqlite();
    let ((mut home, home_gate), (peer, peer_gate)) =
        tokio::join!(world.gated_wade(), world.gated_wade());
    let (ada, bob) = tokio::join!(home.user("ada"), peer.user("bob"));
    let room = ada.create_public_room().await;
    bob.join(&room, home.name()).await;
    bob.state(&room).await;
    let secrets = [ada.set_topic(&room, "Secret").await, bob.say(&room, "Secret").await];
    tokio::join!(bob.sees(&room, &secrets[0]), ada.sees(&room, &secrets[1]));
    let backup = back_up(&world, &home);
    let is_redacted = async |user: &User, event: &str| {
        let is_so = async || {
            let shown = user.event(&room, event).await.ok();
            let is_blank = shown["content"] == json!({});
            (is_blank && shown["unsigned"]["redacted_because"]["sender"] == *ada.id).then_some(())
        };
        eventually("it is redacted", is_so).await;
    };
    let gates = [home_gate, peer_gate];
    let cut_off = || gates.iter().for_each(|gate| gate.answer_in_its_place(502, ""));
    if !has_peer_had_them {
        cut_off();
    }
    for event in &secrets {
        redact(&ada, &room, event).await;
        if has_peer_had_them {
            is_redacted(&bob, event).await;
        }
    }
    cut_off();

    restore(&mut home, &backup);
    home.start().await;
    assert!(!ada.content(&room, "m.room.topic").await.body.to_string().contains("Secret"));
    home.crash_and_restart().await;
    gates.iter().for_each(Gate::release);

    for event in &secrets {
        tokio::join!(is_redacted(&ada, event), is_redacted(&bob, event));
    }
    bob.sees(&room, &ada.say(&room, "After").await).await;
    let page = bob.get(&format!("/rooms/{room}/messages?dir=b&limit=100")).await.ok();
    let kinds = texts(&page["chunk"], "/type");
    assert_eq!(kinds.iter().filter(|it| *it == "m.room.redaction").count(), 2, "{kinds:?}");
}

#[tokio::test]
async fn a_lost_redaction_that_had_reached_no_peer_is_signed_again() {
    redactions_outlast_a_restore(false).await;
}

#[tokio::test]
async fn a_lost_redaction_that_comes_back_holds_meanwhile_and_is_not_signed_again() {
    redactions_outlast_a_restore(true).await;
}

#[tokio::test]
async fn a_lost_redaction_whose_sender_has_lost_the_power_holds_here_and_is_named_in_the_log() {
    let world = World::on_sqlite();
    let ((mut home, home_gate), (peer, peer_gate)) =
        tokio::join!(world.gated_wade(), world.gated_wade());
    let (ada, bob) = tokio::join!(home.user("ada"), peer.user("bob"));
    let room = bob.create_public_room().await;
    let usual = bob.content(&room, "m.room.power_levels").await.ok();
    let mut promoted = usual.clone();
    promoted["users"][&*ada.id] = json!(50);
    bob.set_state(&room, "m.room.power_levels", promoted).await;
    ada.join(&room, peer.name()).await;
    ada.state(&room).await;
    let backup = back_up(&world, &home);
    let secret = bob.say(&room, "Secret").await;
    ada.sees(&room, &secret).await;
    let gates = [home_gate, peer_gate];
    gates.iter().for_each(|gate| gate.answer_in_its_place(502, ""));
    redact(&ada, &room, &secret).await;
    bob.set_state(&room, "m.room.power_levels", usual).await;

    restore(&mut home, &backup);
    gates.iter().for_each(Gate::release);
    home.start().await;

    let warns = |line: &str| line.contains("a moderator must") && line.contains(&secret);
    eventually("the log names it", async || home.log().lines().any(warns).then_some(())).await;
    assert!(!ada.event(&room, &secret).await.body.to_string().contains("Secret"));
}
