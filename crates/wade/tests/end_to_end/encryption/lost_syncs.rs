//! To-device messages that came with a sync which was then lost with a disk.

use serde_json::{Value, json};
use wade_http::SLIDING_SYNC_PATH;

use super::to_device::send;
use crate::{
    disks::backups::{back_up, restore},
    harness::{User, World, texts},
};

#[derive(Clone, Copy)]
enum Kind {
    Classic,
    Sliding,
}

/// The messages of a sync, and its token.
async fn sync(user: &User, kind: Kind, since: Option<&str>) -> (Vec<String>, String) {
    let parts = |events: &Value, token: &Value| {
        (texts(events, "/content/text"), token.as_str().unwrap().to_owned())
    };
    match kind {
        Kind::Classic => {
            let answer = user.sync(since).await;
            parts(&answer["to_device"]["events"], &answer["next_batch"])
        }
        Kind::Sliding => {
            let body =
                json!({ "extensions": { "to_device": { "enabled": true, "since": since } } });
            let section = &user.post(SLIDING_SYNC_PATH, body).await.ok()["extensions"]["to_device"];
            parts(&section["events"], &section["next_batch"])
        }
    }
}

#[tokio::test]
async fn a_token_that_was_lost_with_a_disk_acknowledges_just_what_came_with_it() {
    // On a quiet server the token's own moment is in the backup, and only the move of the rest is lost.
    let cases = [Kind::Classic, Kind::Sliding].map(|kind| [(kind, false), (kind, true)]);
    for (kind, is_quiet) in cases.into_iter().flatten() {
        let world = World::on_sqlite();
        let mut server = world.wade().await;
        let (ada, bob) = (server.user("ada").await, server.user("bob").await);
        let all = Vec::from_iter((0..130).map(|it| it.to_string()));
        for text in &all {
            send(&ada, &bob, text).await;
        }
        let backup = back_up(&world, &server);
        if !is_quiet {
            ada.create_public_room().await;
        }
        let (first, token) = sync(&bob, kind, None).await;
        assert_eq!(first, all[..100]);

        restore(&mut server, &backup);
        server.start().await;

        for _ in 0..2 {
            assert_eq!(sync(&bob, kind, Some(&token)).await.0, all[100..]);
        }
    }
}

#[tokio::test]
async fn a_lost_token_of_a_later_run_acknowledges_what_came_with_it_and_nothing_newer() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    send(&ada, &bob, "In the backup").await;
    let backup = back_up(&world, &server);
    server.crash_and_restart().await;
    send(&ada, &bob, "Lost").await;
    let (given, token) = sync(&bob, Kind::Classic, None).await;
    assert_eq!(given, ["In the backup", "Lost"]);

    restore(&mut server, &backup);
    server.start().await;
    send(&ada, &bob, "New").await;

    assert_eq!(sync(&bob, Kind::Classic, Some(&token)).await.0, ["New"]);
}

/// Both histories begin at the first backup, and each gives its message the same number.
#[tokio::test]
async fn a_lost_token_acknowledges_no_message_of_another_history() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let first = back_up(&world, &server);
    send(&ada, &bob, "Never given").await;
    let second = back_up(&world, &server);
    restore(&mut server, &first);
    server.start().await;
    send(&ada, &bob, "Given").await;
    let (given, token) = sync(&bob, Kind::Classic, None).await;
    assert_eq!(given, ["Given"]);

    restore(&mut server, &second);
    server.start().await;

    assert_eq!(sync(&bob, Kind::Classic, Some(&token)).await.0, ["Never given"]);
}
