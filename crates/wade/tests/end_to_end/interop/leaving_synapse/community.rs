//! A Synapse that has been lived in, and its neighbours.

use ruma::serde::{Base64, base64::Standard};
use serde_json::{Value, json};
use wade_graph::Identity;

use crate::{
    appservices::bridge::{AS_TOKEN, Bridge, LOGIN_TYPE},
    harness::{Client, Gate, Puppet, Server, User, World, escape, eventually, texts},
    interop::{agree_on_state, synapse::Synapse},
    media::upload,
};

/// It has a ligature, which Synapse takes apart before hashing.
pub(super) const ODD_PASSWORD: &str = "\u{fb01}ne day";
pub(super) const FILE: &[u8] = b"\x00\xff is not text";
/// More than one backfill brings.
pub(super) const EARLY_MESSAGES: usize = 130;

pub(super) struct Community {
    pub world: World,
    pub synapse: Synapse,
    pub gate: Gate,
    /// A second Synapse, where Sam is.
    pub neighbour: Synapse,
    pub neighbours_gate: Gate,
    /// A third server, which is down when the first stops.
    pub puppet: Puppet,
    /// One of its users is in the shared room.
    pub bridge: Bridge,
    pub ada: User,
    pub bob: User,
    pub sam: User,
    pub rooms: Rooms,
    pub file: String,
}

#[derive(Default)]
pub(super) struct Rooms {
    /// Bob has left it.
    pub local: String,
    /// It has a fork, a soft-failed event and a rejected one.
    pub shared: String,
    /// Sam's, which Ada has joined late and scrolled back in for a page.
    pub far: String,
    /// Sam's, to which Bob is invited.
    pub unseen: String,
    /// Of a version that Wade refuses.
    pub ancient: String,
}

impl Community {
    pub(super) async fn new(world: World, database: Value) -> Self {
        let old_key = Identity::from_seed("old".try_into().unwrap(), "old".into(), &[7; 32]);
        let public = Base64::<Standard, _>::new(old_key.verify_key().as_bytes().to_vec());
        let bridge = Bridge::start(Client::new(([127, 0, 0, 1], 1).into())).await;
        let settings = json!({
            "app_service_config_files": [bridge.register(&world, "")],
            "database": database,
            "password_config": { "pepper": " a pinch " },
            "old_signing_keys": { "ed25519:old": { "key": public, "expired_ts": 1234 } },
            "room_list_publication_rules": [{ "action": "allow" }],
        });
        let ((synapse, gate), (neighbour, neighbours_gate), puppet) = tokio::join!(
            Synapse::start_with(&world, settings),
            Synapse::start(&world),
            Puppet::new(&world)
        );
        let (ada, bob, sam) = tokio::join!(
            User::register(synapse.client(), "ada"),
            User::register(synapse.client(), "bob"),
            User::register(neighbour.client(), "sam"),
        );
        let file = upload(&ada, "notes.bin", "application/x-notes", FILE).await;
        let rooms = Rooms::default();
        let mut community = Self {
            world,
            synapse,
            gate,
            neighbour,
            neighbours_gate,
            puppet,
            bridge,
            ada,
            bob,
            sam,
            rooms,
            file,
        };
        let (local, far) = tokio::join!(community.local_room(), community.far_room());
        let Self { ada, bob, sam, .. } = &community;
        community.rooms = Rooms {
            local,
            far,
            shared: community.shared_room().await,
            unseen: sam.create_room(json!({ "name": "Unseen", "invite": [bob.id] })).await,
            ancient: ada.create_room(json!({ "name": "Ancient", "room_version": "5" })).await,
        };
        community.settle_in().await;
        community
    }

    pub(super) fn name(&self) -> String {
        self.gate.address().to_string()
    }

    async fn local_room(&self) -> String {
        let Self { ada, bob, .. } = self;
        let options =
            json!({ "visibility": "public", "room_alias_name": "hall", "room_version": "12" });
        let room = ada.create_room(options).await;
        bob.join(&room, &self.name()).await;
        let root = bob.say(&room, "A question").await;
        let thread = json!({ "rel_type": "m.thread", "event_id": root });
        let reply = json!({ "msgtype": "m.text", "body": "An answer", "m.relates_to": thread });
        ada.send(&room, "m.room.message", reply).await;
        let mistake = escape(&bob.say(&room, "A mistake").await);
        ada.put(&format!("/rooms/{room}/redact/{mistake}/1"), json!({})).await.ok();
        for topic in ["First", "Second"] {
            ada.set_topic(&room, topic).await;
        }
        ada.reads(&room, "m.read", &escape(&bob.say(&room, "Read").await), json!({})).await.ok();
        bob.say(&room, "Unread").await;
        bob.leave(&room).await;
        room
    }

    async fn far_room(&self) -> String {
        let Self { ada, sam, .. } = self;
        let room = sam.create_room(json!({ "preset": "public_chat", "room_version": "10" })).await;
        for number in 0..EARLY_MESSAGES {
            sam.say(&room, &number.to_string()).await;
        }
        ada.join(&room, &self.neighbours_gate.address().to_string()).await;
        agree_on_state(&room, ada, sam).await;
        eventually("Synapse has backfilled", async || {
            let page = ada.get(&format!("/rooms/{room}/messages?dir=b")).await.ok();
            (!texts(&page["chunk"], "/content/body").is_empty()).then_some(())
        })
        .await;
        room
    }

    async fn shared_room(&self) -> String {
        let (Self { ada, bob, sam, puppet, .. }, name) = (self, &self.name());
        let tom = User::register(self.neighbour.client(), "tom").await;
        let levels = json!({ "events": { "m.room.topic": 0 } });
        let options = json!({
            "preset": "public_chat", "room_version": "11", "power_level_content_override": levels,
        });
        let room = ada.create_room(options).await;
        for user in [bob, sam, &tom] {
            user.join(&room, name).await;
            agree_on_state(&room, ada, user).await;
        }
        let ghost = json!({ "type": LOGIN_TYPE, "username": "irc_gus" });
        let ghost = ada.with_token(AS_TOKEN).post("/register", ghost).await;
        User::from_login(ada, ghost).join(&room, name).await;
        puppet.join(&room, name).await;
        agree_on_state(&room, ada, sam).await;

        // An event that is rejected, since its sender lacks the power.
        let mut template = puppet.make_join(&room, name).await.ok();
        let event = &mut template["event"];
        (event["type"], event["state_key"]) = ("m.room.name".into(), "".into());
        event["content"] = json!({ "name": "Rejected" });
        let pdus = json!({ "origin": puppet.name(), "origin_server_ts": 1, "pdus": [puppet.sign(&template).1] });
        puppet.put(name, "/_matrix/federation/v1/send/1", pdus.to_string()).await.ok();

        self.gate.hold("/send/");
        self.neighbours_gate.hold("/send/");
        ada.act(&room, "ban", &tom).await.ok();
        ada.set_topic(&room, "Ada's").await;
        tom.say(&room, "Soft-failed").await;
        sam.set_topic(&room, "Sam's").await;
        self.gate.release();
        self.neighbours_gate.release();
        ada.sees(&room, &sam.say(&room, "After the split").await).await;
        agree_on_state(&room, ada, sam).await;
        room
    }

    /// What users keep on a server beside rooms.
    async fn settle_in(&self) {
        let (Self { ada, bob, .. }, Rooms { local, shared, .. }) = (self, &self.rooms);
        let backup =
            json!({ "algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {} });
        for _ in 0..2 {
            ada.post("/room_keys/version", backup.clone()).await.ok();
        }
        let key = json!({
            "first_message_index": 1, "forwarded_count": 0, "is_verified": true,
            "session_data": { "ciphertext": "abc" },
        });
        let (user, rules) = (format!("/user/{}", ada.id), "/pushrules/global");
        let condition = json!({ "kind": "event_match", "key": "type", "pattern": "org.example.*" });
        for (path, body) in [
            (format!("/room_keys/keys/{shared}/session?version=2"), key),
            (format!("/profile/{}/displayname", ada.id), json!({ "displayname": "Ada L." })),
            (format!("/profile/{}/avatar_url", ada.id), json!({ "avatar_url": self.file })),
            (format!("/devices/{}", ada.device_id), json!({ "display_name": "Laptop" })),
            (format!("{user}/account_data/org.example.theme"), json!({ "dark": true })),
            (format!("{user}/rooms/{local}/account_data/org.example.draft"), json!({ "a": 1 })),
            (format!("{user}/rooms/{local}/tags/m.favourite"), json!({ "order": 0.5 })),
            (format!("{rules}/content/cake"), json!({ "pattern": "cake", "actions": ["notify"] })),
            (format!("{rules}/content/pie"), json!({ "pattern": "pie", "actions": ["notify"] })),
            (format!("{rules}/content/pie/enabled"), json!({ "enabled": false })),
            (format!("{rules}/room/{shared}"), json!({ "actions": [] })),
            (
                format!("{rules}/override/quiet"),
                json!({ "conditions": [condition], "actions": [] }),
            ),
            (format!("{rules}/underride/.m.rule.call/actions"), json!({ "actions": [] })),
            (
                format!("{rules}/override/.m.rule.suppress_notices/enabled"),
                json!({ "enabled": false }),
            ),
        ] {
            ada.put(&path, body).await.ok();
        }
        let pusher = json!({
            "kind": "http", "app_id": "org.example", "pushkey": "key", "lang": "en",
            "app_display_name": "App", "device_display_name": "Phone",
            "data": { "url": "http://127.0.0.1:1/_matrix/push/v1/notify", "format": "event_id_only" },
        });
        bob.post("/pushers/set", pusher).await.ok();
        let keys = json!({
            "one_time_keys": { "signed_curve25519:a": { "key": "once", "signatures": {} } },
            "fallback_keys": { "signed_curve25519:b": { "key": "again", "fallback": true, "signatures": {} } },
        });
        ada.post("/keys/upload", keys).await.ok();
        let auth = json!({ "type": "m.login.dummy" });
        let cleo = json!({ "username": "cleo", "password": ODD_PASSWORD, "auth": auth });
        self.synapse.client().post("/register", cleo).await.ok();
    }

    /// Kills Synapse, and gives a Wade that has never run and that will answer on the same ports.
    pub(super) fn stop(&mut self, world: &World) -> Server {
        let mut wade = Server::on_ports(world, self.synapse.hand_over_ports());
        wade.set("server_name", self.name());
        wade.set("appservices.registrations", [self.bridge.register(world, "")]);
        wade
    }
}
