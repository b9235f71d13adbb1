use std::collections::{BTreeMap, HashSet};

use serde_json::{Value, json};

use crate::harness::{User, escape, in_time};

pub(super) const PARTIAL: &str = "org.riverbendcommons.partial_state";
pub(super) const WITHDRAWN: &str = "org.riverbendcommons.withdrawn";
const MADE_UP: &str = "org.riverbendcommons.made_up";

/// A client that follows one room, and fails the test if it is ever shown an event twice.
/// Like a real one, it takes its state from standard fields alone.
pub(super) struct Follower {
    user: User,
    room: String,
    pub filter: Value,
    /// The field of a room's entry that has the state.
    pub field: &'static str,
    pub since: Option<String>,
    pub state: BTreeMap<(String, String), String>,
    pub shown: HashSet<String>,
    pub withdrawn: HashSet<String>,
    /// The targets of made-up redactions, by the redactions' IDs.
    pub redacted: BTreeMap<String, String>,
}

impl Follower {
    pub(super) fn eager(user: &User, room: &str) -> Self {
        Self {
            user: user.clone(),
            room: room.to_owned(),
            filter: json!({ "timeline": { "limit": 50 } }),
            field: "state",
            since: None,
            state: BTreeMap::new(),
            shown: HashSet::new(),
            withdrawn: HashSet::new(),
            redacted: BTreeMap::new(),
        }
    }

    pub(super) fn lazy(user: &User, room: &str) -> Self {
        let mut follower = Self::eager(user, room);
        follower.filter["state"] = json!({ "lazy_load_members": true });
        follower
    }

    pub(super) fn is_lazy(&self) -> bool {
        self.filter.get("state").is_some()
    }

    pub(super) fn limit(mut self, limit: usize) -> Self {
        self.filter["timeline"]["limit"] = limit.into();
        self
    }

    /// Lazy and eager, with and without `state_after`, each on a device of its own.
    pub(super) async fn of_every_kind(user: &User, room: &str) -> Vec<Self> {
        let mut followers = Vec::new();
        for field in ["state", "state_after", "org.matrix.msc4222.state_after"] {
            for new in [Self::eager, Self::lazy] {
                followers.push(Self { field, ..new(&user.on_another_device().await, room) });
            }
        }
        followers
    }

    /// The room's entry in a sync that does not wait, or null.
    pub(super) async fn sync(&mut self) -> Value {
        self.sync_with("timeout=0").await
    }

    /// Long-polls until the room has an entry that is `wanted`.
    pub(super) async fn until(&mut self, wanted: impl Fn(&Value) -> bool) -> Value {
        let syncing = async {
            loop {
                let entry = self.sync_with("timeout=600000").await;
                if !entry.is_null() && wanted(&entry) {
                    return entry;
                }
            }
        };
        in_time("a follower gets what it waits for", syncing).await
    }

    pub(super) async fn sync_with(&mut self, query: &str) -> Value {
        let filter = escape(&json!({ "room": self.filter }).to_string());
        let style = self.field.replace("state_after", "use_state_after");
        let since = self.since.as_deref().unwrap_or_default();
        let path = format!("/sync?filter={filter}&{style}=true&since={since}&{query}");
        let sync = self.user.get(&path).await.ok();
        self.since = sync["next_batch"].as_str().map(str::to_owned);
        let (joined, left) =
            (&sync["rooms"]["join"][&self.room], &sync["rooms"]["leave"][&self.room]);
        let entry = if left.is_null() { joined } else { left };
        self.add(entry);
        entry.clone()
    }

    fn add(&mut self, entry: &Value) {
        let items = |list: &Value| list.as_array().cloned().unwrap_or_default();
        let text = |value: &Value| value.as_str().unwrap().to_owned();
        self.withdrawn.extend(items(&entry[WITHDRAWN]["events"]).iter().map(text));
        let mut state = items(&entry[self.field]["events"]);
        for event in items(&entry["timeline"]["events"]) {
            assert!(self.shown.insert(text(&event["event_id"])), "shown twice: {event}");
            if event["unsigned"][MADE_UP] == true {
                self.redacted.insert(text(&event["event_id"]), text(&event["redacts"]));
            } else if self.field == "state" && event.get("state_key").is_some() {
                state.push(event);
            }
        }
        for event in state {
            let key = (text(&event["type"]), text(&event["state_key"]));
            if event["unsigned"][MADE_UP] == true {
                assert!([json!({}), json!({ "membership": "leave" })].contains(&event["content"]));
                assert!(items(&entry[WITHDRAWN]["state"]).contains(&json!(key)));
                self.state.remove(&key);
            } else {
                self.state.insert(key, text(&event["event_id"]));
            }
        }
    }

    /// A lazy client may lack members, but none that it has may be wrong.
    pub(super) async fn assert_agrees_with_server(&self) {
        let mut expected = self.user.state(&self.room).await;
        let is_owed = |key: &(String, String)| {
            !self.is_lazy() || key.0 != "m.room.member" || key.1 == self.user.id
        };
        expected.retain(|key, _| is_owed(key) || self.state.contains_key(key));
        assert_eq!(self.state, expected, "with `{}` and {}", self.field, self.filter);
    }
}

pub(super) async fn sync_all(followers: &mut [Follower]) {
    for follower in followers {
        follower.sync().await;
    }
}

pub(super) async fn assert_all_catch_up(followers: &mut [Follower]) {
    for follower in followers {
        follower.sync().await;
        follower.assert_agrees_with_server().await;
    }
}
