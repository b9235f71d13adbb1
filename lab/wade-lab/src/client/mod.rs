//! The Matrix client API, as far as the lab's users need it.

mod http;
mod sync;

use ::http::Method;
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, de::DeserializeOwned, de::IgnoredAny};
use serde_json::{Value, json};
use sha1::Sha1;
use wade_lab_check::history::{Failure, Id, Question};

use self::http::Response;
pub(crate) use self::{
    http::{Http, escape},
    sync::{StateField, SyncResponse},
};

/// A logged-in user, and the one room that the run is about.
#[derive(Clone)]
pub(crate) struct User {
    pub(crate) id: String,
    room: String,
    token: String,
    http: Http,
}

/// What a user puts into the room.
#[derive(Clone)]
pub(crate) enum Draft {
    /// Sending one twice makes one event, since the transaction ID is part of the draft.
    Message {
        transaction: String,
        body: String,
    },
    State {
        kind: &'static str,
        key: String,
        content: Value,
    },
}

impl Draft {
    pub(crate) fn membership(user: &str, membership: &str) -> Self {
        let content = json!({ "membership": membership });
        Self::State { kind: "m.room.member", key: user.to_owned(), content }
    }
}

/// The event IDs, or for `/joined_members` the user IDs, that answer a [`Question`].
pub(crate) struct Listing {
    pub(crate) ids: Vec<Id>,
    pub(crate) flagged_partial: bool,
}

/// One page of `/messages`, newest first.
#[derive(Deserialize)]
pub(crate) struct Page<E = PagedEvent> {
    pub(crate) chunk: Vec<E>,
    pub(crate) end: Option<String>,
}

#[derive(Deserialize)]
pub(crate) struct PagedEvent {
    pub(crate) event_id: String,
    content: serde_json::Map<String, Value>,
}

impl PagedEvent {
    /// The lab redacts nothing, so an empty message is one whose server lost the content.
    pub(crate) fn has_content(&self) -> bool {
        !self.content.is_empty()
    }
}

/// The little that the lab reads of an event in its client form.
#[derive(Deserialize)]
pub(crate) struct Event {
    pub(crate) event_id: String,
    pub(crate) state_key: Option<String>,
}

impl Event {
    pub(crate) fn id(&self) -> Id {
        Id::of(&self.event_id)
    }
}

impl User {
    /// It gets no password, since hashing one is slow.
    pub(crate) async fn register(
        http: &Http,
        localpart: &str,
        room: &str,
    ) -> Result<Self, Failure> {
        #[derive(Deserialize)]
        struct Challenge {
            session: String,
        }

        let mut body = json!({ "username": localpart });
        let mut response = http.request(Method::POST, "/v3/register", None, Some(&body)).await?;
        if let Ok(Challenge { session }) = serde_json::from_slice(&response.body) {
            body["auth"] = json!({ "type": "m.login.dummy", "session": session });
            response = http.request(Method::POST, "/v3/register", None, Some(&body)).await?;
        }
        Self::registered(&response, http, room)
    }

    /// Through Synapse's endpoint for scripts, on a server that has `shared_secret`.
    pub(crate) async fn register_admin(
        http: &Http,
        (localpart, password): (&str, &str),
        shared_secret: &str,
        room: &str,
    ) -> Result<Self, Failure> {
        const PATH: &str = "/_synapse/admin/v1/register";
        #[derive(Deserialize)]
        struct Offer {
            nonce: String,
        }

        let Offer { nonce } = http.request(Method::GET, PATH, None, None).await?.json()?;
        let mac = Hmac::<Sha1>::new_from_slice(shared_secret.as_bytes()).expect("any key will do");
        let mac = mac.chain_update([&nonce, localpart, password, "admin"].join("\0")).finalize();
        let body = json!({
            "nonce": nonce,
            "username": localpart,
            "password": password,
            "admin": true,
            "mac": hex::encode(mac.into_bytes()),
        });
        Self::registered(&http.request(Method::POST, PATH, None, Some(&body)).await?, http, room)
    }

    fn registered(response: &Response, http: &Http, room: &str) -> Result<Self, Failure> {
        #[derive(Deserialize)]
        struct Registered {
            user_id: String,
            access_token: String,
        }

        let Registered { user_id, access_token } = response.json()?;
        Ok(Self { id: user_id, room: room.to_owned(), token: access_token, http: http.clone() })
    }

    pub(crate) fn token(&self) -> &str {
        &self.token
    }

    pub(crate) fn http(&self) -> &Http {
        &self.http
    }

    /// A shared pool keeps few idle connections, so a crowd would keep opening new ones.
    pub(crate) fn on_its_own_connection(self) -> Self {
        Self { http: Http::new(self.http.address), ..self }
    }

    /// Makes a room that anyone may join, and returns its ID.
    pub(crate) async fn create_room(&self) -> Result<String, Failure> {
        #[derive(Deserialize)]
        struct Created {
            room_id: String,
        }

        let body = json!({ "preset": "public_chat" });
        let response = self.request(Method::POST, "/v3/createRoom", Some(&body)).await?;
        Ok(response.json::<Created>()?.room_id)
    }

    /// Makes another room the one that this user acts in.
    pub(crate) fn turn_to(&mut self, room: &str) {
        room.clone_into(&mut self.room);
    }

    /// Makes `alias` lead to the room.
    pub(crate) async fn publish(&self, alias: &str) -> Result<(), Failure> {
        let (path, body) =
            (format!("/v3/directory/room/{}", escape(alias)), json!({ "room_id": self.room }));
        self.request(Method::PUT, &path, Some(&body)).await?.json::<IgnoredAny>().map(drop)
    }

    pub(crate) async fn join(&self, via: &[String]) -> Result<(), Failure> {
        let via: Vec<_> = via.iter().map(|server| format!("via={}", escape(server))).collect();
        let path = format!("/v3/join/{}?{}", escape(&self.room), via.join("&"));
        self.request(Method::POST, &path, Some(&json!({}))).await?.json::<IgnoredAny>().map(drop)
    }

    /// Returns the event's ID.
    pub(crate) async fn send(&self, draft: &Draft) -> Result<String, Failure> {
        let response = match draft {
            Draft::Message { transaction, body } => {
                let path = self.room_path(&format!("send/m.room.message/{}", escape(transaction)));
                let content = json!({ "msgtype": "m.text", "body": body });
                self.request(Method::PUT, &path, Some(&content)).await?
            }
            Draft::State { kind, key, content } => {
                let path = self.room_path(&format!("state/{kind}/{}", escape(key)));
                self.request(Method::PUT, &path, Some(content)).await?
            }
        };
        Ok(response.json::<Event>()?.event_id)
    }

    /// Succeeds if the server shows the event.
    pub(crate) async fn event(&self, event_id: &str) -> Result<(), Failure> {
        self.get::<IgnoredAny>(&format!("event/{}", escape(event_id))).await.map(drop)
    }

    /// Pages backwards from `from`, or from the newest event.
    pub(crate) async fn messages(&self, from: Option<&str>) -> Result<Page, Failure> {
        self.page_back(from, 1000).await
    }

    pub(crate) async fn page_back<E: DeserializeOwned + Send + 'static>(
        &self,
        from: Option<&str>,
        limit: usize,
    ) -> Result<Page<E>, Failure> {
        let from = from.map(|token| format!("&from={}", escape(token))).unwrap_or_default();
        self.get(&format!("messages?dir=b&limit={limit}{from}")).await
    }

    pub(crate) async fn messages_after(&self, token: &str) -> Result<Page, Failure> {
        self.get(&format!("messages?dir=f&limit=1000&from={}", escape(token))).await
    }

    pub(crate) async fn ask(&self, question: &Question) -> Result<Listing, Failure> {
        #[derive(Deserialize)]
        struct Members {
            #[serde(default)]
            chunk: Vec<Event>,
            #[serde(default)]
            joined: std::collections::HashMap<String, IgnoredAny>,
            event_id: Option<String>,
            #[serde(default, rename = "org.riverbendcommons.partial_state")]
            partial: bool,
        }

        let path = match question {
            Question::State => {
                let state: Vec<Event> = self.get("state").await?;
                let ids = state.iter().map(Event::id).collect();
                return Ok(Listing { ids, flagged_partial: false });
            }
            Question::Members => "members".to_owned(),
            Question::JoinedMembers => "joined_members".to_owned(),
            Question::Member { user } => {
                format!("state/m.room.member/{}?format=event", escape(user))
            }
        };
        let Members { chunk, joined, event_id, partial } = self.get(&path).await?;
        let names = joined.keys().chain(&event_id).map(|name| Id::of(name));
        let ids = chunk.iter().map(Event::id).chain(names).collect();
        Ok(Listing { ids, flagged_partial: partial })
    }

    /// The IDs in `/state`, and each [with its content](Id::with_content).
    pub(crate) async fn state_with_contents(&self) -> Result<(Vec<Id>, Vec<Id>), Failure> {
        #[derive(Deserialize)]
        #[serde(from = "PagedEvent")]
        struct Names(Id, Id);

        impl From<PagedEvent> for Names {
            fn from(event: PagedEvent) -> Self {
                let id = Id::of(&event.event_id);
                Self(id, id.with_content(event.content.into()))
            }
        }

        let state: Vec<Names> = self.get("state").await?;
        Ok(state.into_iter().map(|Names(id, with_content)| (id, with_content)).unzip())
    }

    async fn get<T: DeserializeOwned + Send + 'static>(&self, rest: &str) -> Result<T, Failure> {
        let response = self.request(Method::GET, &self.room_path(rest), None).await?;
        response.json_aside().await
    }

    fn room_path(&self, rest: &str) -> String {
        format!("/v3/rooms/{}/{rest}", escape(&self.room))
    }

    async fn request(
        &self,
        method: Method,
        path: &str,
        body: Option<&Value>,
    ) -> Result<Response, Failure> {
        self.http.request(method, path, Some(&self.token), body).await
    }
}
