//! What a server shows its users, in a form that is the same for Synapse and for Wade.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::community::{Community, Rooms};
use crate::harness::User;

#[derive(Default)]
pub(super) struct Portrait(BTreeMap<String, Value>);

impl Portrait {
    pub(super) async fn of(community: &Community) -> Self {
        let Community { ada, bob, rooms: Rooms { local, shared, far, unseen, .. }, .. } = community;
        let mut portrait = Self::default();
        for room in [local, shared, far] {
            portrait.add(format!("state of {room}"), json!(Vec::from_iter(ada.state(room).await)));
        }
        for (user, room) in [(ada, local), (bob, local), (ada, shared)] {
            portrait.add(format!("{room} for {}", user.id), events(user, room).await);
        }
        let (user, rules) = (format!("/user/{}", ada.id), "/pushrules/global");
        for (asker, path, part) in [
            (ada, format!("/profile/{}", ada.id), ""),
            (ada, format!("/devices/{}", ada.device_id), "/display_name"),
            (ada, format!("{user}/account_data/org.example.theme"), ""),
            (ada, format!("{user}/rooms/{local}/account_data/org.example.draft"), ""),
            (ada, format!("{user}/rooms/{local}/tags"), ""),
            (ada, "/room_keys/version".into(), "/version"),
            (ada, "/room_keys/version".into(), "/count"),
            (ada, "/room_keys/keys?version=2".into(), ""),
            (ada, format!("{rules}/"), "/content/0"),
            (ada, format!("{rules}/"), "/content/1"),
            (ada, format!("{rules}/room/{shared}"), ""),
            (ada, format!("{rules}/override/quiet"), ""),
            (ada, format!("{rules}/underride/.m.rule.call/actions"), ""),
            (ada, format!("{rules}/override/.m.rule.suppress_notices/enabled"), ""),
            (ada, format!("/directory/room/%23hall:{}", community.name()), "/room_id"),
            (ada, format!("/directory/list/room/{local}"), ""),
            (bob, "/pushers".into(), "/pushers/0/data"),
            (bob, "/pushers".into(), "/pushers/0/pushkey"),
        ] {
            portrait.add_part(&path, &asker.get(&path).await.ok(), part);
        }
        let sync = ada.get("/sync").await.ok();
        for part in [
            "/device_one_time_keys_count/signed_curve25519".to_owned(),
            "/device_unused_fallback_key_types".to_owned(),
            format!("/rooms/join/{local}/unread_notifications/notification_count"),
            format!("/rooms/join/{local}/ephemeral/events/0/content"),
        ] {
            portrait.add_part("Ada's sync", &sync, &part);
        }
        let invite = &bob.get("/sync").await.ok()["rooms"]["invite"][unseen]["invite_state"];
        let contents = invite["events"].as_array().unwrap().iter().map(|event| &event["content"]);
        portrait.add("Bob's invite".into(), contents.cloned().collect());
        portrait
    }

    /// Adds the keys and signatures of `user`, as `asker` is shown them.
    pub(super) async fn with_keys(mut self, asker: &User, user: &str) -> Self {
        let keys = asker.post("/keys/query", json!({ "device_keys": { user: [] } })).await.ok();
        for kind in ["master_keys", "self_signing_keys"] {
            self.add_part("keys", &keys, &format!("/{kind}/{user}"));
        }
        for (device, keys) in keys["device_keys"][user].as_object().unwrap() {
            self.add_part(device, keys, "/keys");
            self.add_part(device, keys, "/signatures");
        }
        self
    }

    fn add(&mut self, what: String, value: Value) {
        self.0.insert(what, value);
    }

    #[track_caller]
    fn add_part(&mut self, what: &str, whole: &Value, part: &str) {
        let found = whole.pointer(part).unwrap_or_else(|| panic!("{what} has no {part}: {whole}"));
        self.add(format!("{what} {part}"), found.clone());
    }

    #[track_caller]
    pub(super) fn assert_same_as(&self, before: &Self) {
        assert!(self.0.keys().eq(before.0.keys()));
        for (what, value) in &self.0 {
            assert_eq!(*value, before.0[what], "{what}");
        }
    }
}

/// The events that `user` may read, by their IDs: Synapse puts a fork in another order.
async fn events(user: &User, room: &str) -> Value {
    let page = user.get(&format!("/rooms/{room}/messages?dir=b&limit=100")).await.ok();
    let events = page["chunk"].as_array().unwrap().iter().map(|event| {
        let unsigned = &event["unsigned"];
        let thread = &unsigned["m.relations"]["m.thread"]["count"];
        let shown = json!([event["content"], unsigned["replaces_state"], thread]);
        (event["event_id"].as_str().unwrap().to_owned(), shown)
    });
    Value::Object(events.collect())
}
