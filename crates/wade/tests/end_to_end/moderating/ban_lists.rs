//! Ban lists that the server follows by itself. Bob keeps one on the hub, and Eve's server is `localhost`.

use serde_json::{Value, json};

use crate::harness::{Answer, Server, User, World, escape, eventually};

struct Scene {
    home: Server,
    hub: Server,
    hostile: Server,
    list: String,
    ada: User,
    bob: User,
    eve: User,
}

impl Scene {
    async fn new(world: &World) -> Self {
        let hostile = Server::new(world).on_another_host().started();
        let (mut home, hub, hostile) = tokio::join!(world.wade(), world.wade(), hostile);
        let (ada, bob, eve) = tokio::join!(home.user("ada"), hub.user("bob"), hostile.user("eve"));
        let list = bob.create_public_room().await;
        home.set("moderation.ban_lists", [&list]).reload().await;
        home.logs("is not followed until a user of this server joins it").await;
        ada.join(&list, hub.name()).await;
        Self { home, hub, hostile, list, ada, bob, eve }
    }

    async fn set_rule(&self, subject: &str, key: &str, content: Value) -> String {
        let path = format!("/rooms/{}/state/m.policy.rule.{subject}/{}", self.list, escape(key));
        self.bob.put(&path, content).await.text("event_id")
    }

    async fn ban(&self, subject: &str, entity: &str) -> String {
        let rule = json!({ "entity": entity, "recommendation": "m.ban", "reason": "spam" });
        self.set_rule(subject, &format!("rule:{entity}"), rule).await
    }

    async fn is_invited_by(&self, inviter: &User) -> Answer {
        inviter.act(&inviter.create_room(json!({})).await, "invite", &self.ada).await
    }

    /// Waits until the `inviter`'s invites get that status. They are for one room, so they fill no quota.
    async fn invites_get(&self, inviter: &User, status: u16) -> Answer {
        let room = inviter.create_room(json!({})).await;
        let attempt = async || {
            let answer = inviter.act(&room, "invite", &self.ada).await;
            (answer.status == status).then_some(answer)
        };
        eventually(&format!("an invite gets {status}"), attempt).await
    }
}

#[tokio::test]
async fn a_listed_user_can_neither_invite_nor_join_until_the_rule_is_taken_back() {
    let world = World::new();
    let mut scene = Scene::new(&world).await;
    let (eve, ada, home) = (scene.eve.clone(), scene.ada.clone(), scene.home.name().to_owned());
    let (old_room, room) = (ada.create_public_room().await, ada.create_public_room().await);
    eve.join(&old_room, &home).await;
    scene.is_invited_by(&eve).await.ok();

    let rule = scene.ban("user", "@ev?:*").await;
    let refusal = scene.invites_get(&eve, 403).await.body;
    assert!(refusal["error"].as_str().unwrap().contains("ban list"), "{refusal}");
    eve.try_join(&room, &home).await.refused(403, "M_FORBIDDEN");
    assert_eq!(ada.sync(None).await["rooms"]["invite"].as_object().map_or(0, |it| it.len()), 0);
    scene.hostile.user("cy").await.join(&room, &home).await;
    ada.sees(&old_room, &eve.say(&old_room, "A list puts no member out").await).await;
    let ours = scene.home.user("eva").await;
    ours.try_join(&room, &home).await.refused(403, "M_FORBIDDEN");
    ours.post("/createRoom", json!({ "invite": [ada.id] })).await.refused(403, "M_FORBIDDEN");
    ours.try_join(&scene.list, scene.hub.name()).await.refused(403, "M_FORBIDDEN");

    scene.hub.kill();
    scene.home.crash_and_restart().await;
    scene.is_invited_by(&eve).await.refused(403, "M_FORBIDDEN");

    scene.hub.start().await;
    scene.bob.put(&format!("/rooms/{}/redact/{rule}/1", scene.list), json!({})).await.ok();
    _ = scene.invites_get(&eve, 200).await;
    ours.join(&room, &home).await;
}

#[tokio::test]
async fn a_forced_join_of_a_listed_user_sends_no_invite() {
    let world = World::new();
    let scene = Scene::new(&world).await;
    let (admin, eva) = (super::admin(&scene.home, "root").await, scene.home.user("eva").await);
    let room = admin.create_public_room().await;
    scene.ban("user", "@ev?:*").await;
    _ = scene.invites_get(&scene.eve, 403).await;

    let path = format!("/_synapse/admin/v1/join/{}", escape(&room));
    admin.post(&path, json!({ "user_id": eva.id })).await.refused(403, "M_FORBIDDEN");

    admin.content(&room, &format!("m.room.member/{}", eva.id)).await.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn a_listed_room_cannot_be_entered_and_a_listed_server_is_no_peer() {
    let world = World::new();
    let mut scene = Scene::new(&world).await;
    let Scene { ada, bob, eve, hub, .. } = &scene;
    let room = bob.create_public_room().await;
    scene.ban("room", &room).await;
    scene.ban("server", "LOCAL*").await;

    _ = scene.invites_get(eve, 403).await;
    let profile = format!("/profile/{}", eve.id);
    ada.get(&profile).await.refused(502, "M_UNKNOWN");
    let doctor = scene.home.command("doctor").arg(scene.hostile.name()).output().unwrap();
    let report = String::from_utf8(doctor.stdout).unwrap();
    assert!(report.starts_with("FAIL") && !report.contains("connection"), "{report}");
    ada.try_join(&room, hub.name()).await.refused(403, "M_FORBIDDEN");
    bob.act(&room, "invite", ada).await.refused(403, "M_FORBIDDEN");
    scene.is_invited_by(bob).await.ok();

    scene.set_rule("server", "rule:LOCAL*", json!({})).await;
    _ = scene.invites_get(eve, 200).await;
    scene.home.unset("moderation.ban_lists").reload().await;
    let join =
        async || (scene.ada.try_join(&room, scene.hub.name()).await.status == 200).then_some(());
    eventually("the room can be joined", join).await;
}

#[tokio::test]
async fn a_rule_that_covers_everybody_or_is_no_ban_is_ignored() {
    let world = World::new();
    let scene = Scene::new(&world).await;
    for subject in ["user", "room", "server"] {
        scene.ban(subject, "*").await;
    }
    let praise = json!({ "entity": scene.eve.id, "recommendation": "org.example.praise" });
    scene.set_rule("user", "praise", praise).await;
    scene.set_rule("user", "odd", json!({ "entity": 7, "recommendation": "m.ban" })).await;
    scene.ban("user", &format!("@*:{}", scene.home.name())).await;
    scene.ban("server", scene.hostile.name()).await;
    scene.ban("user", "@cy:*").await;

    _ = scene.invites_get(&scene.hostile.user("cy").await, 403).await;

    scene.is_invited_by(&scene.eve).await.ok();
    scene.ada.join(&scene.bob.create_public_room().await, scene.hub.name()).await;
    scene.home.logs("a server is banned without its port").await;
    scene.home.logs("the rule `*`, which is ignored since it covers 127.0.0.1").await;
}
