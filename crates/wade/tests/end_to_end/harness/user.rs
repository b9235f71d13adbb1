use std::{collections::BTreeMap, ops::Deref};

use ruma::TransactionId;
use serde_json::{Value, json};

use super::{Answer, Client, escape, in_time, texts};

pub(crate) const PASSWORD: &str = "correct horse";

/// How many events of each room a sync asks for, and how many if those may not have been all.
const TIMELINE: usize = 100;
const WHOLE_TIMELINE: usize = 10_000;

/// A logged-in user. What has no method here is a plain request: `ada.get("/joined_rooms")`.
#[derive(Clone, Debug)]
pub(crate) struct User {
    pub id: String,
    pub device_id: String,
    pub token: String,
    client: Client,
}

impl Deref for User {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

impl User {
    pub(crate) async fn register(client: Client, localpart: &str) -> Self {
        Self::from_login(&client, Self::try_to_register(&client, localpart).await)
    }

    pub(crate) async fn try_to_register(client: &Client, localpart: &str) -> Answer {
        let auth = json!({ "type": "m.login.dummy" });
        let body = json!({ "username": localpart, "password": PASSWORD, "auth": auth });
        client.post("/register", body).await
    }

    pub(crate) async fn register_by_token(client: &Client, localpart: &str, token: &str) -> Answer {
        let auth = json!({ "type": "m.login.registration_token", "token": token });
        let body = json!({ "username": localpart, "password": PASSWORD, "auth": auth });
        client.post("/register", body).await
    }

    /// The session that a successful registration or login started.
    #[track_caller]
    pub(crate) fn from_login(client: &Client, answer: Answer) -> Self {
        let body = answer.ok();
        let [id, device_id, token] = ["user_id", "device_id", "access_token"]
            .map(|field| body[field].as_str().unwrap().to_owned());
        Self { client: client.with_token(&token), id, device_id, token }
    }

    pub(crate) async fn on_another_device(&self) -> Self {
        Self::log_in(self, &self.id).await
    }

    pub(crate) async fn log_in(client: &Client, name: &str) -> Self {
        let identifier = json!({ "type": "m.id.user", "user": name });
        let body =
            json!({ "type": "m.login.password", "identifier": identifier, "password": PASSWORD });
        Self::from_login(client, client.post("/login", body).await)
    }

    /// Returns the room's ID.
    pub(crate) async fn create_room(&self, options: Value) -> String {
        self.post("/createRoom", options).await.text("room_id")
    }

    pub(crate) async fn create_public_room(&self) -> String {
        self.create_room(json!({ "preset": "public_chat" })).await
    }

    pub(crate) async fn leave(&self, room: &str) {
        self.post(&format!("/rooms/{room}/leave"), json!({})).await.ok();
    }

    /// `action` is `invite`, `kick`, `ban` or `unban`.
    pub(crate) async fn act(&self, room: &str, action: &str, target: &Self) -> Answer {
        self.post(&format!("/rooms/{room}/{action}"), json!({ "user_id": target.id })).await
    }

    /// Joins a room by its ID or alias, through the server called `via`.
    pub(crate) async fn join(&self, room: &str, via: &str) -> String {
        self.try_join(room, via).await.text("room_id")
    }

    pub(crate) async fn try_join(&self, room: &str, via: &str) -> Answer {
        self.post(&format!("/join/{}?via={via}", escape(room)), json!({})).await
    }

    /// Sends a text message, and returns its event ID.
    pub(crate) async fn say(&self, room: &str, text: &str) -> String {
        self.try_say(room, text).await.text("event_id")
    }

    pub(crate) async fn try_say(&self, room: &str, text: &str) -> Answer {
        let path = format!("/rooms/{room}/send/m.room.message/{}", TransactionId::new());
        self.put(&path, json!({ "msgtype": "m.text", "body": text })).await
    }

    /// Sends any event that is not state, and returns its ID.
    pub(crate) async fn send(&self, room: &str, event_type: &str, content: Value) -> String {
        let path = format!("/rooms/{room}/send/{event_type}/{}", TransactionId::new());
        self.put(&path, content).await.text("event_id")
    }

    pub(crate) async fn types(&self, room: &str, timeout_ms: u32) -> Answer {
        let body = json!({ "typing": true, "timeout": timeout_ms });
        self.put(&format!("/rooms/{room}/typing/{}", self.id), body).await
    }

    /// Sends a receipt.
    pub(crate) async fn reads(&self, room: &str, kind: &str, event: &str, body: Value) -> Answer {
        self.post(&format!("/rooms/{room}/receipt/{kind}/{event}"), body).await
    }

    /// Goes on syncing from the token `since`.
    pub(crate) fn following(&self, since: String) -> Following<'_> {
        Following { user: self, since: Some(since) }
    }

    /// Sets the state of `event_type` under the empty key, and returns the event's ID.
    pub(crate) async fn set_state(&self, room: &str, event_type: &str, content: Value) -> String {
        self.put(&format!("/rooms/{room}/state/{event_type}"), content).await.text("event_id")
    }

    pub(crate) async fn set_topic(&self, room: &str, topic: &str) -> String {
        self.set_state(room, "m.room.topic", json!({ "topic": topic })).await
    }

    /// Asks for one piece of state, by its type or by `type/state_key`.
    pub(crate) async fn content(&self, room: &str, key: &str) -> Answer {
        self.get(&format!("/rooms/{room}/state/{key}")).await
    }

    pub(crate) async fn event(&self, room: &str, event_id: &str) -> Answer {
        self.get(&format!("/rooms/{room}/event/{event_id}")).await
    }

    /// Scrolls back as far as it goes, and returns the texts of the messages, oldest first.
    pub(crate) async fn history(&self, room: &str) -> Vec<String> {
        let (mut bodies, mut from) = (Vec::new(), Some(String::new()));
        while let Some(token) = from {
            let page = self.get(&format!("/rooms/{room}/messages?dir=b&from={token}")).await.ok();
            bodies.extend(texts(&page["chunk"], "/content/body"));
            from = page["end"].as_str().map(str::to_owned);
        }
        bodies.reverse();
        bodies
    }

    pub(crate) async fn token_now(&self) -> String {
        self.get("/sync").await.text("next_batch")
    }

    /// The room's whole state, as event IDs by type and state key.
    pub(crate) async fn state(&self, room: &str) -> BTreeMap<(String, String), String> {
        let events = self.get(&format!("/rooms/{room}/state")).await.ok();
        let entries = events.as_array().unwrap().iter().map(|event| {
            let text = |field| event[field].as_str().unwrap().to_owned();
            ((text("type"), text("state_key")), text("event_id"))
        });
        entries.collect()
    }

    /// One sync with lazy loading, which shows rooms in partial state. With `since`, it waits.
    pub(crate) async fn sync(&self, since: Option<&str>) -> Value {
        self.sync_up_to(TIMELINE, since).await
    }

    async fn sync_up_to(&self, limit: usize, since: Option<&str>) -> Value {
        let room =
            json!({ "state": { "lazy_load_members": true }, "timeline": { "limit": limit } });
        let filter = escape(&json!({ "room": room }).to_string());
        let since = since.map(|since| format!("&since={}&timeout=10000", escape(since)));
        self.get(&format!("/sync?filter={filter}{}", since.unwrap_or_default())).await.ok()
    }

    /// Starts with an initial sync, and goes on until `find` finds something in one.
    pub(crate) async fn sync_until<T>(
        &self,
        what: &str,
        find: impl FnMut(&Value) -> Option<T>,
    ) -> T {
        in_time(what, self.search_syncs(&mut None, find)).await
    }

    /// Moves `since` on. A sync with a full timeline is asked for again at length, since what is
    /// sought may have come just before a burst of other events.
    async fn search_syncs<T>(
        &self,
        since: &mut Option<String>,
        mut find: impl FnMut(&Value) -> Option<T>,
    ) -> T {
        loop {
            let mut sync = self.sync(since.as_deref()).await;
            let mut found = find(&sync);
            if found.is_none() && has_a_full_timeline(&sync) {
                sync = self.sync_up_to(WHOLE_TIMELINE, since.as_deref()).await;
                found = find(&sync);
            }
            *since = Some(sync["next_batch"].as_str().unwrap().to_owned());
            if let Some(found) = found {
                return found;
            }
        }
    }

    /// Waits for an event to show in a joined room's timeline, and returns it.
    pub(crate) async fn sees(&self, room: &str, event_id: &str) -> Value {
        self.sync_until(&format!("{} sees {event_id}", self.id), |sync| {
            let timeline = sync["rooms"]["join"][room]["timeline"]["events"].as_array()?;
            timeline.iter().find(|event| event["event_id"] == event_id).cloned()
        })
        .await
    }
}

/// A timeline leaves out state events that have lost, so one that is cut may have fewer than were asked for.
fn has_a_full_timeline(sync: &Value) -> bool {
    let sections = ["join", "leave"].iter().filter_map(|name| sync["rooms"][name].as_object());
    sections.flatten().map(|(_, room)| &room["timeline"]).any(|timeline| {
        let events = timeline["events"].as_array().map_or(0, Vec::len);
        timeline["limited"] == true && events > TIMELINE / 2
    })
}

/// A series of syncs, each from where the last one ended.
pub(crate) struct Following<'u> {
    user: &'u User,
    since: Option<String>,
}

impl Following<'_> {
    pub(crate) async fn next(&mut self) -> Value {
        let sync = self.user.sync(self.since.as_deref()).await;
        self.since = Some(sync["next_batch"].as_str().unwrap().to_owned());
        sync
    }

    pub(crate) async fn until(&mut self, is_it: impl Fn(&Value) -> bool) {
        let search = self.user.search_syncs(&mut self.since, |sync| is_it(sync).then_some(()));
        in_time("a sync has what is expected", search).await
    }
}
