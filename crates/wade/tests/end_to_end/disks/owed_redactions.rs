//! A redaction that was lost with a disk is owed until it is in force again, and its target is hidden meanwhile.

use std::{fs, path::PathBuf};

use serde_json::{Value, json};

use super::backups::{back_up, restore};
use crate::harness::{Gate, Server, User, World, eventually};

/// Bob's room, and Ada's server, which is going to be restored.
struct Scene {
    world: World,
    home: Server,
    peer: Server,
    gates: [Gate; 2],
    ada: User,
    bob: User,
    room: String,
}

impl Scene {
    async fn new() -> Self {
        let world = World::on_sqlite();
        let ((home, home_gate), (peer, peer_gate)) =
            tokio::join!(world.gated_wade(), world.gated_wade());
        let (ada, bob) = tokio::join!(home.user("ada"), peer.user("bob"));
        let room = bob.create_public_room().await;
        Self { world, home, peer, gates: [home_gate, peer_gate], ada, bob, room }
    }

    async fn join(&self, user: &User) {
        user.join(&self.room, self.peer.name()).await;
        user.state(&self.room).await;
    }

    fn back_up(&self) -> PathBuf {
        back_up(&self.world, &self.home)
    }

    async fn ada_says_a_secret(&self) -> String {
        let secret = self.ada.say(&self.room, "Secret").await;
        self.bob.sees(&self.room, &secret).await;
        secret
    }

    async fn ada_redacts_unheard(&self, event: &str) {
        self.gates.iter().for_each(|gate| gate.answer_in_its_place(502, ""));
        self.ada.put(&format!("/rooms/{}/redact/{event}/1", self.room), json!({})).await.ok();
    }

    async fn restore(&mut self, backup: PathBuf) {
        restore(&mut self.home, &backup);
        self.gates.iter().for_each(Gate::release);
        self.home.start().await;
    }

    /// Gives the redaction.
    async fn is_redacted_for_bob(&self, event: &str) -> Value {
        let because = async || {
            let shown = self.bob.event(&self.room, event).await.ok();
            shown["unsigned"].get("redacted_because").cloned()
        };
        eventually("the peer has the redaction", because).await
    }
}

#[tokio::test]
async fn a_lost_redaction_is_signed_again_though_its_target_has_not_come_back() {
    let mut scene = Scene::new().await;
    let mut levels = scene.bob.content(&scene.room, "m.room.power_levels").await.ok();
    levels["users"][&*scene.ada.id] = json!(50);
    let secret = scene.bob.say(&scene.room, "Secret").await;
    for number in 0..150 {
        scene.bob.say(&scene.room, &number.to_string()).await;
    }
    scene.bob.set_state(&scene.room, "m.room.power_levels", levels).await;
    scene.join(&scene.ada).await;
    let backup = scene.back_up();
    assert!(scene.ada.history(&scene.room).await.contains(&"Secret".to_owned()));
    scene.ada_redacts_unheard(&secret).await;

    scene.restore(backup).await;

    assert_eq!(scene.is_redacted_for_bob(&secret).await["sender"], *scene.ada.id);
    assert!(!scene.ada.history(&scene.room).await.contains(&"Secret".to_owned()));
}

#[tokio::test]
async fn a_lost_redaction_whose_sender_was_kicked_is_signed_by_another_member() {
    let mut scene = Scene::new().await;
    let cy = scene.home.user("cy").await;
    scene.join(&scene.ada).await;
    scene.join(&cy).await;
    let (secret, backup) = (scene.ada_says_a_secret().await, scene.back_up());
    scene.ada_redacts_unheard(&secret).await;
    scene.bob.act(&scene.room, "kick", &scene.ada).await.ok();

    scene.restore(backup).await;

    assert_eq!(scene.is_redacted_for_bob(&secret).await["sender"], *cy.id);
}

#[tokio::test]
async fn what_comes_back_whole_is_hidden_until_its_lost_redaction_is_signed() {
    let mut scene = Scene::new().await;
    let mut levels = scene.bob.content(&scene.room, "m.room.power_levels").await.ok();
    levels["users"][&*scene.ada.id] = json!(50);
    scene.bob.set_state(&scene.room, "m.room.power_levels", levels).await;
    let (silent, silent_gate) = scene.world.gated_wade().await;
    scene.join(&silent.user("cy").await).await;
    scene.join(&scene.ada).await;
    let backup = scene.back_up();
    let secrets =
        [scene.ada.set_topic(&scene.room, "Secret").await, scene.ada_says_a_secret().await];
    // The room catches up for as long as this server does not answer.
    silent_gate.hold("/");
    for secret in &secrets {
        scene.ada_redacts_unheard(secret).await;
    }

    scene.restore(backup).await;

    for secret in &secrets {
        let is_back =
            async || Some(scene.ada.event(&scene.room, secret).await).filter(|it| it.status == 200);
        assert_eq!(eventually("it is back", is_back).await.ok()["content"], json!({}));
    }
    silent_gate.release();
    for secret in &secrets {
        scene.is_redacted_for_bob(secret).await;
    }
}

#[tokio::test]
async fn a_redaction_is_in_the_ledger_in_the_shape_that_9ad26035_reads_too() {
    let scene = Scene::new().await;
    let room = scene.ada.create_public_room().await;
    let said = scene.ada.say(&room, "Secret").await;
    scene.ada.put(&format!("/rooms/{room}/redact/{said}/1"), json!({})).await.ok();

    let files = fs::read_dir(scene.home.data_dir().with_extension("ledger")).unwrap();
    let text = String::from_iter(files.map(|it| fs::read_to_string(it.unwrap().path()).unwrap()));
    for entry in [json!([room, said]), json!([room, said, scene.ada.id])] {
        assert!(text.contains(&json!({ "Redacted": entry }).to_string()), "{text}");
    }
}

#[tokio::test]
async fn a_redaction_in_another_room_hides_nothing_after_a_restore() {
    let mut scene = Scene::new().await;
    let (eve, room) = (scene.home.user("eve").await, scene.ada.create_public_room().await);
    let (said, own) = (scene.ada.say(&room, "Hers").await, eve.create_public_room().await);
    let backup = scene.back_up();
    eve.put(&format!("/rooms/{own}/redact/{said}/1"), json!({})).await.ok();

    scene.restore(backup).await;

    assert_eq!(scene.ada.history(&room).await, ["Hers"]);
}

#[tokio::test]
async fn a_purge_that_is_redone_drops_no_later_redaction() {
    let mut scene = Scene::new().await;
    scene.join(&scene.ada).await;
    let backup = scene.back_up();
    super::first_start::run(&scene.home, "rooms", &["purge", "--force", &scene.room]);
    scene.home.crash_and_restart().await;
    scene.join(&scene.ada).await;
    let secret = scene.ada_says_a_secret().await;
    scene.ada_redacts_unheard(&secret).await;

    scene.restore(backup).await;

    scene.is_redacted_for_bob(&secret).await;
}
