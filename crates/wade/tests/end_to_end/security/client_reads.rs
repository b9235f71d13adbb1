//! Every way in which a user can read a room, against history visibility and a ban.

use serde_json::{Value, json};

use super::attacker::{Member, event, push};
use crate::harness::{Puppet, Server, User, World, eventually};

/// It is in everything that Cleo must not see.
const SECRET: &str = "hushhush";

/// Ada's room, in which only those who were there may read a message.
struct Scene {
    server: Server,
    ada: User,
    cleo: User,
    room: String,
    member: Member,
    /// The IDs of the events that Cleo must not see.
    secrets: Vec<String>,
}

impl Scene {
    async fn new() -> Self {
        let world = World::new();
        let server = world.wade().await;
        let (ada, cleo) = tokio::join!(server.user("ada"), server.user("cleo"));
        let room = ada.create_public_room().await;
        let member = Member::join_through(Puppet::new(&world).await, &server, &ada, &room).await;
        let visibility = json!({ "history_visibility": "joined" });
        ada.set_state(&room, "m.room.history_visibility", visibility).await;
        Self { server, ada, cleo, room, member, secrets: Vec::new() }
    }

    /// Ada relates secrets to `parent` in every way that a server knows of.
    async fn whisper_about(&mut self, parent: &str) {
        for rel_type in ["m.thread", "m.replace", "m.reference", "m.annotation"] {
            let key = self.secrets.len().to_string();
            let content = json!({
                "body": format!("{SECRET} word"), "m.new_content": { "body": SECRET },
                "m.mentions": { "user_ids": [self.cleo.id] },
                "m.relates_to": { "rel_type": rel_type, "event_id": parent, "key": key },
            });
            self.secrets.push(self.ada.send(&self.room, "m.room.message", content).await);
        }
    }

    /// Cleo asks in every way about the room and about the event `seen`.
    async fn assert_cleo_learns_nothing(&self, seen: &str) {
        let Self { cleo, room, secrets, .. } = self;
        let (v1, v3) = (format!("/_matrix/client/v1/rooms/{room}"), format!("/rooms/{room}"));
        let mut paths = vec![
            "/sync".to_owned(),
            r#"/sync?filter={"room":{"include_leave":true}}"#.replace('"', "%22"),
            "/notifications".to_owned(),
            format!("{v3}/messages?dir=b&limit=100"),
            format!("{v3}/messages?dir=f&limit=100"),
            format!("{v3}/initialSync"),
            format!("{v3}/state"),
            format!("{v3}/state/m.room.topic?format=event"),
            format!("{v1}/threads"),
            format!("{v1}/timestamp_to_event?ts=9999999999999&dir=b"),
        ];
        for id in secrets.iter().map(String::as_str).chain([seen]) {
            paths.extend([
                format!("{v3}/event/{id}"),
                format!("{v3}/context/{id}?limit=100"),
                format!("{v1}/relations/{id}?recurse=true"),
            ]);
        }
        let mut answers = Vec::new();
        for path in paths {
            answers.push((cleo.get(&path).await.body, path));
        }
        let context = json!({ "before_limit": 10, "after_limit": 10, "include_profile": true });
        let search =
            json!({ "search_term": "word", "event_context": context, "include_state": true });
        let wanted = json!({ "timeline_limit": 100, "required_state": [["*", "*"]] });
        let sliding = json!({ "lists": { "all": wanted }, "room_subscriptions": { room: wanted } });
        for (path, body) in [
            ("/search", json!({ "search_categories": { "room_events": search } })),
            (wade_http::SLIDING_SYNC_PATH, sliding),
        ] {
            answers.push((cleo.post(path, body).await.ok(), path.to_owned()));
        }

        let has_secret = |answer: &Value| {
            let text = answer.to_string();
            text.contains(SECRET) || secrets.iter().any(|id| text.contains(id))
        };
        let leaks = Vec::from_iter(answers.iter().filter(|(answer, _)| has_secret(answer)));
        assert!(leaks.is_empty(), "{leaks:#?}");
    }
}

#[tokio::test]
async fn no_way_of_reading_shows_a_user_what_was_said_while_they_were_out_of_the_room() {
    let mut scene = Scene::new().await;
    let (ada, cleo, room) = (scene.ada.clone(), scene.cleo.clone(), scene.room.clone());
    let before = ada.say(&room, &format!("{SECRET} word")).await;
    scene.secrets.push(before.clone());
    scene.whisper_about(&before).await;
    scene.assert_cleo_learns_nothing(&before).await;
    ada.act(&room, "invite", &cleo).await.ok();
    scene.whisper_about(&before).await;
    scene.assert_cleo_learns_nothing(&before).await;

    cleo.join(&room, scene.server.name()).await;
    let seen = ada.say(&room, "An open word").await;
    ada.act(&room, "ban", &cleo).await.ok();
    scene.whisper_about(&seen).await;
    ada.set_topic(&room, SECRET).await;
    scene.assert_cleo_learns_nothing(&seen).await;

    // Whoever comes back learns the present state.
    ada.set_topic(&room, "Nothing").await;
    ada.act(&room, "unban", &cleo).await.ok();
    cleo.join(&room, scene.server.name()).await;
    scene.assert_cleo_learns_nothing(&seen).await;
    cleo.event(&room, &seen).await.ok();
}

#[tokio::test]
async fn the_state_that_a_change_has_replaced_shows_a_user_nothing_from_while_they_were_out() {
    let Scene { server, ada, cleo, room, .. } = &Scene::new().await;
    let secret = ada.set_topic(room, SECRET).await;
    ada.set_topic(room, "Nothing").await;

    cleo.join(room, server.name()).await;

    cleo.event(room, &secret).await.refused(404, "M_NOT_FOUND");
    let topic = async |user: &User| user.content(room, "m.room.topic?format=event").await.ok();
    let shown = topic(cleo).await.to_string();
    assert!(!shown.contains(SECRET) && !shown.contains(&secret), "{shown}");
    assert_eq!(topic(ada).await["unsigned"]["prev_content"]["topic"], SECRET);

    // She is told what she could read as state, and what was set while she was there.
    let replaced = async || topic(cleo).await["unsigned"]["prev_content"]["topic"].clone();
    ada.set_topic(room, "Tides").await;
    assert_eq!(replaced().await, "Nothing");
    for (topics, expected) in [(&["Reefs"][..], json!("Tides")), (&[SECRET, "Fog"], Value::Null)] {
        cleo.leave(room).await;
        for topic in topics {
            ada.set_topic(room, topic).await;
        }
        cleo.join(room, server.name()).await;
        assert_eq!(replaced().await, expected);
    }
}

#[tokio::test]
async fn a_threads_count_does_not_tell_a_user_how_much_was_said_while_they_were_out() {
    let mut scene = Scene::new().await;
    let (cleo, room) = (scene.cleo.clone(), scene.room.clone());
    cleo.join(&room, scene.server.name()).await;
    let root = scene.ada.say(&room, "An open word").await;
    let content = json!({ "m.relates_to": { "rel_type": "m.thread", "event_id": root } });
    scene.ada.send(&room, "m.room.message", content.clone()).await;
    cleo.post(&format!("/rooms/{room}/leave"), json!({})).await.ok();
    scene.whisper_about(&root).await;
    cleo.join(&room, scene.server.name()).await;
    let reply = cleo.send(&room, "m.room.message", content).await;

    let count = async || {
        let thread = &cleo.event(&room, &root).await.ok()["unsigned"]["m.relations"]["m.thread"];
        thread["count"].as_u64().filter(|_| thread["latest_event"]["event_id"] == reply)
    };
    let count = eventually("the thread has her reply", count).await;

    assert_eq!(count, 2);
    let threads = format!("/_matrix/client/v1/rooms/{room}/threads");
    for (user, count) in [(&cleo, 2), (&scene.ada, 3)] {
        let listed = user.get(&threads).await.ok();
        assert_eq!(listed["chunk"][0]["unsigned"]["m.relations"]["m.thread"]["count"], count);
    }
}

#[tokio::test]
async fn a_threads_count_leaves_out_a_reply_that_has_crossed_its_readers_join() {
    let scene = Scene::new().await;
    let Scene { server, ada, cleo, room, member, .. } = &scene;
    let before = ada.say(room, "Who is coming?").await;
    cleo.join(room, server.name()).await;
    let root = ada.say(room, "An open word").await;
    let content = json!({ "m.relates_to": { "rel_type": "m.thread", "event_id": root } });
    let auth = [&member.join, &member.rules[0]];
    let fields = json!({ "auth_events": auth, "prev_events": [before], "content": content });
    let crossed = event(&member.server, room, fields);
    push(&member.server, server.name(), [crossed.clone()]).await.ok();
    ada.sees(room, &crossed.0).await;

    let reply = cleo.send(room, "m.room.message", content).await;

    let count = async || {
        let thread = &cleo.event(room, &root).await.ok()["unsigned"]["m.relations"]["m.thread"];
        thread["count"].as_u64().filter(|_| thread["latest_event"]["event_id"] == reply)
    };
    assert_eq!(eventually("the thread has her reply", count).await, 1);
}

#[tokio::test]
async fn a_message_from_before_a_users_join_does_not_notify_them_by_arriving_after_it() {
    let mut scene = Scene::new().await;
    let Scene { server, ada, cleo, room, member, .. } = &scene;
    let before = ada.say(room, "Just us").await;
    let fields = json!({
        "auth_events": [member.join, member.rules[0]], "prev_events": [before],
        "content": { "body": format!("{SECRET} word") },
    });
    let late = event(&member.server, room, fields);
    cleo.join(room, server.name()).await;
    push(&member.server, server.name(), [late.clone()]).await.ok();
    ada.sees(room, &late.0).await;
    let seen = ada.say(room, "An open word").await;

    assert_eq!(
        cleo.get("/notifications").await.ok()["notifications"][0]["event"]["event_id"],
        seen
    );
    scene.secrets.push(late.0);
    scene.assert_cleo_learns_nothing(&seen).await;
}
