//! The database goes back in time under a running server, as after a failover to a replica that lagged.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Server, User, World, eventually};

/// Ada has one one-time key, and a room that another server may have joined.
struct Scene {
    active: Server,
    ada: User,
    room: String,
    /// The database before the key was claimed and Ada spoke.
    old: String,
}

impl Scene {
    async fn new() -> Self {
        let mut active = Server::new(&World::on_postgres());
        active.set("rooms.partial_state_wait_s", 0).start().await;
        let ada = active.user("ada").await;
        let room = ada.create_public_room().await;
        let key = json!({ "signed_curve25519:once": { "key": "k", "signatures": {} } });
        ada.post("/keys/upload", json!({ "one_time_keys": key })).await.ok();
        let (cluster, url) = active.postgres().unwrap();
        let old = cluster.dump(url).unwrap();
        let scene = Self { active, ada, room, old };
        assert!(!scene.claim(&scene.active).await.is_null());
        scene.ada.say(&scene.room, "Lost").await;
        scene
    }

    async fn claim(&self, server: &Server) -> Value {
        let Self { ada, .. } = self;
        let wanted =
            json!({ "one_time_keys": { &ada.id: { &ada.device_id: "signed_curve25519" } } });
        let answer = server.client().with_token(&ada.token).post("/keys/claim", wanted).await.ok();
        answer["one_time_keys"][&ada.id][&ada.device_id].clone()
    }

    fn lose_commits(&self) {
        let (cluster, url) = self.active.postgres().unwrap();
        // Nobody may see it half done.
        let script = format!("BEGIN; {} COMMIT;", self.old);
        let mut attempts = (0..20).map(|_| cluster.sql(url, &script));
        assert!(attempts.any(|outcome| outcome.is_ok()), "each attempt met a deadlock");
    }

    async fn is_as_after_a_restore(&self, server: &Server) {
        let client = server.client().with_token(&self.ada.token);
        let send = format!("/rooms/{}/send/m.room.message/next", self.room);
        let answer = client.put(&send, json!({ "body": "Next" })).await;
        answer.refused(503, "ORG.RIVERBENDCOMMONS.CATCHING_UP");
        assert_eq!(self.claim(server).await, Value::Null);
    }
}

async fn is_ready_for_the(times: usize, server: &Server) {
    let is_ready = async || (server.log().matches("is ready").count() >= times).then_some(());
    eventually("the process is active", is_ready).await;
}

#[tokio::test]
async fn a_process_that_finds_commits_lost_goes_on_as_after_a_restore() {
    let mut scene = Scene::new().await;
    scene.lose_commits();
    is_ready_for_the(2, &scene.active).await;
    scene.is_as_after_a_restore(&scene.active).await;

    // It is done once, and not at every start.
    scene.active.stop().await;
    assert!(scene.active.command("sign-anyway").output().unwrap().status.success());
    scene.active.start().await;
    scene.ada.say(&scene.room, "Next").await;
}

#[tokio::test]
async fn a_standby_that_has_seen_the_lost_commits_goes_on_as_after_a_restore() {
    let mut scene = Scene::new().await;
    let mut standby = scene.active.second_process();
    standby.start_as_standby().await;
    // Or it might take over while the script that loses the commits is still running.
    standby.signal(Signal::STOP);
    scene.active.kill();
    scene.lose_commits();
    standby.signal(Signal::CONT);
    is_ready_for_the(1, &standby).await;
    scene.is_as_after_a_restore(&standby).await;
}

#[tokio::test]
async fn a_process_that_loses_the_lease_while_it_starts_stands_by_again() {
    let mut scene = Scene::new().await;
    scene.active.stop().await;
    let (cluster, url) = scene.active.postgres().map(|(it, url)| (it, url.to_owned())).unwrap();
    let locks = "FROM pg_locks WHERE relation = 'runs'::regclass";
    let script = format!(
        "BEGIN; LOCK TABLE runs;
         DO $$ BEGIN
             WHILE NOT EXISTS (SELECT {locks} AND mode = 'AccessShareLock' AND NOT granted)
             LOOP PERFORM pg_sleep(0.05); END LOOP;
         END $$;
         UPDATE wade_lease SET term = term + 1; UPDATE wade_writer SET term = term + 1; COMMIT;"
    );
    let other_url = url.clone();
    let takeover = std::thread::spawn(move || cluster.sql(&other_url, &script));
    let held = format!("SELECT 1 {locks} AND mode = 'AccessExclusiveLock' AND granted");
    let is_held = async || (!cluster.sql(&url, &held).unwrap().trim().is_empty()).then_some(());
    eventually("a table that the start reads is locked", is_held).await;

    scene.active.start().await;

    takeover.join().unwrap().unwrap();
    scene.active.logs("starts over").await;
    scene.ada.say(&scene.room, "Next").await;
}

#[tokio::test]
async fn a_successor_that_hears_of_lost_commits_after_taking_over_goes_on_as_after_a_restore() {
    let scene = Scene::new().await;
    scene.active.signal(Signal::STOP);
    scene.lose_commits();
    let successor = scene.active.second_process().started().await;
    // It soon has as many commits as were lost.
    for name in ["bob", "cy", "dee", "eve"] {
        successor.user(name).await;
    }
    scene.active.signal(Signal::CONT);
    scene.active.logs("starts over").await;

    let is_next = |server: &Server| server.log().matches("is ready").count() >= 2;
    let find = async || [&scene.active, &successor].into_iter().find(|it| is_next(it));
    scene.is_as_after_a_restore(eventually("a process has started afresh", find).await).await;
}

#[tokio::test]
async fn no_key_is_given_twice_though_every_process_ended_before_the_loss() {
    let mut scene = Scene::new().await;
    scene.active.stop().await;
    scene.lose_commits();
    scene.active.start().await;
    scene.is_as_after_a_restore(&scene.active).await;
}

/// The database is the same bytes with and without the lost claim (P7).
#[tokio::test]
async fn a_key_is_given_twice_if_no_process_and_no_folder_knows_of_the_loss() {
    let mut scene = Scene::new().await;
    scene.active.stop().await;
    scene.lose_commits();
    let again = scene.claim(&scene.active.second_process().started().await).await;
    assert!(!again.is_null());
}

#[tokio::test]
async fn a_loss_that_another_process_has_dealt_with_is_not_dealt_with_again() {
    let mut scene = Scene::new().await;
    // The folder's note is of a run that the dump has nothing of.
    scene.active.stop().await;
    scene.active.start().await;
    scene.ada.say(&scene.room, "Lost too").await;
    scene.active.stop().await;
    scene.lose_commits();
    let mut other = scene.active.second_process();
    // It has no ledger.
    assert!(other.command("restored").arg("--keep-sessions").output().unwrap().status.success());
    assert!(other.command("sign-anyway").output().unwrap().status.success());
    other.start().await;
    let key = json!({ "signed_curve25519:later": { "key": "l", "signatures": {} } });
    let ada = other.client().with_token(&scene.ada.token);
    ada.post("/keys/upload", json!({ "one_time_keys": key })).await.ok();
    other.stop().await;
    let (cluster, url) = other.postgres().unwrap();
    scene.old = cluster.dump(url).unwrap();

    scene.active.start().await;
    assert_eq!(scene.claim(&scene.active).await, key);
    scene.ada.say(&scene.room, "After the failover").await;

    // The first restore does not answer for a second loss.
    scene.active.stop().await;
    scene.lose_commits();
    scene.active.start().await;
    scene.is_as_after_a_restore(&scene.active).await;
}

#[tokio::test]
async fn a_standby_that_wakes_late_reports_no_old_loss_again() {
    let mut scene = Scene::new().await;
    // More commits than are made after the loss.
    for _ in 0..100 {
        scene.ada.say(&scene.room, "Lost too").await;
    }
    let mut standby = scene.active.second_process();
    standby.start_as_standby().await;
    standby.signal(Signal::STOP);
    scene.active.stop().await;
    scene.lose_commits();
    let mut other = scene.active.second_process();
    assert!(other.command("restored").arg("--keep-sessions").output().unwrap().status.success());
    other.start().await;
    let key = json!({ "signed_curve25519:later": { "key": "l", "signatures": {} } });
    let ada = other.client().with_token(&scene.ada.token);
    ada.post("/keys/upload", json!({ "one_time_keys": key })).await.ok();
    other.stop().await;

    standby.signal(Signal::CONT);
    is_ready_for_the(1, &standby).await;
    assert_eq!(scene.claim(&standby).await, key);
}
