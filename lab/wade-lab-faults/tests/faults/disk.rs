use std::{io::Read, time::Duration};

use wade_lab_faults::{Fsync, Limits, Lost};

use crate::subject::Subject;

/// Ten safe rows, then five that are committed with `synchronous` as given.
async fn after_commits(synchronous: &str) -> Subject {
    let subject = Subject::start().await;
    subject.tell("commit 10");
    subject.tell(&format!("pragma synchronous={synchronous}"));
    subject.tell("commit 5");
    subject
}

#[tokio::test]
async fn power_loss_drops_commits_that_were_not_synced() {
    let mut subject = after_commits("OFF").await;
    assert_ne!(subject.server.lose_power().await.unwrap(), Lost::default());
    subject.restart().await;
    assert_eq!((subject.ask("rows"), subject.ask("integrity")), ("10".into(), "ok".into()));
}

#[tokio::test]
async fn the_time_in_fsync_is_counted() {
    let each = Duration::from_millis(2);
    let subject = Subject::with(Limits::default(), Fsync::Takes(each)).await;
    let before = subject.server.time_in_fsync();
    subject.tell("commit 10");
    assert!(subject.server.time_in_fsync() - before >= 10 * each);
}

#[tokio::test]
async fn a_kill_alone_drops_nothing() {
    let mut subject = after_commits("OFF").await;
    subject.server.kill().await.unwrap();
    subject.restart().await;
    assert_eq!(subject.ask("rows"), "15");
}

#[tokio::test]
async fn power_loss_in_mid_stream_keeps_every_synced_commit() {
    for fsync in [Fsync::Real, Fsync::Takes(Duration::from_micros(100))] {
        let mut subject = Subject::with(Limits::default(), fsync).await;
        let mut acknowledged = 0;
        for round in 1..=12 {
            let mut acks = subject.send("keep-committing");
            let mut dots = vec![0; round];
            acks.read_exact(&mut dots).unwrap();
            subject.server.lose_power().await.unwrap();
            acks.read_to_end(&mut dots).unwrap();
            acknowledged += dots.len();

            subject.restart().await;
            let rows: usize = subject.ask("rows").parse().unwrap();
            assert!(
                rows == acknowledged || rows == acknowledged + 1,
                "{rows} rows of {acknowledged}"
            );
            assert_eq!(subject.ask("integrity"), "ok");
            acknowledged = rows;
        }
    }
}

#[tokio::test]
async fn power_loss_puts_plain_files_back_as_they_were_last_synced() {
    let mut subject = Subject::start().await;
    let changed = ["write", "overwrite", "append"];
    for how in changed {
        subject.tell(&format!("write {how} old-text"));
        subject.tell(&format!("sync {how}"));
        subject.tell(&format!("{how} {how} new"));
    }
    subject.tell("write draft never-synced");
    subject.tell("rename draft renamed");
    let read_all = |subject: &Subject| changed.map(|file| subject.ask(&format!("read {file}")));
    assert_eq!(read_all(&subject), ["new", "new-text", "old-textnew"]);

    subject.server.lose_power().await.unwrap();
    subject.restart().await;
    assert_eq!(read_all(&subject), ["old-text"; 3]);
    assert_eq!(subject.ask("read renamed"), "");
}

#[tokio::test]
async fn a_full_disk_refuses_writes_until_there_is_room() {
    let subject = after_commits("FULL").await;
    subject.server.fill_disk();
    assert_eq!(subject.ask("commit 1"), "database or disk is full");
    assert!(subject.ask("write note text").ends_with("(os error 28)"));
    assert_eq!(subject.ask("rows"), "15");
    subject.tell("write ../elsewhere text");

    assert_eq!(subject.server.free_disk(), 2);
    subject.tell("commit 1");
    assert_eq!((subject.ask("rows"), subject.ask("integrity")), ("16".into(), "ok".into()));
}

#[tokio::test]
async fn an_old_disk_knows_only_what_came_before_the_copy() {
    let mut subject = after_commits("FULL").await;
    let copy = subject.server.copy_disk().await.unwrap();
    subject.tell("commit 30");
    subject.server.restore_disk(&copy).await.expect_err("it is still running");

    subject.server.kill().await.unwrap();
    subject.server.restore_disk(&copy).await.unwrap();
    subject.restart().await;
    assert_eq!((subject.ask("rows"), subject.ask("integrity")), ("15".into(), "ok".into()));
}

#[tokio::test]
async fn an_empty_disk_keeps_only_the_key() {
    let mut subject = after_commits("FULL").await;
    subject.tell("write signing.key secret");
    subject.server.kill().await.unwrap();
    subject.server.empty_disk(&["signing.key"]).await.unwrap();
    subject.restart().await;
    assert_eq!(
        (subject.ask("rows"), subject.ask("read signing.key")),
        ("0".into(), "secret".into())
    );
}
