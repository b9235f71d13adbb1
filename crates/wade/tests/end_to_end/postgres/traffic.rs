//! Clients that talk through a load balancer, and retry as real ones do.

use std::{
    cell::{Cell, RefCell},
    net::SocketAddr,
    time::Duration,
};

use futures_util::future::{join_all, select_all};
use http::Method;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::harness::{Client, User, escape, eventually, in_time, texts};

const SENDERS: usize = 4;
const PAUSE: Duration = Duration::from_millis(20);

/// A balancer gives up on a process that is silent for this long, and the client tries again.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Traffic {
    processes: Vec<SocketAddr>,
    token: String,
    room: String,
    /// The texts that each sender has had acknowledged.
    acknowledged: RefCell<[Vec<String>; SENDERS]>,
    is_ending: Cell<bool>,
}

impl Traffic {
    pub(super) fn new(processes: Vec<SocketAddr>, user: &User, room: &str) -> Self {
        let (token, room) = (user.token.clone(), room.to_owned());
        Self {
            processes,
            token,
            room,
            acknowledged: RefCell::default(),
            is_ending: Cell::new(false),
        }
    }

    /// Sends and syncs while `faults` runs. Then checks that one stream of syncs has shown each
    /// acknowledged message once and in its sender's order, and returns them as shown.
    pub(super) async fn during(&self, faults: impl Future<Output = ()>) -> Vec<String> {
        let since = self.request(Method::GET, "/sync", json!({})).await["next_batch"].clone();
        let sending = async {
            tokio::join!(join_all((0..SENDERS).map(|sender| self.keep_sending(sender))), async {
                self.flows().await;
                faults.await;
                self.flows().await;
                self.is_ending.set(true);
            });
            self.say("end").await;
        };
        let ((), shown) = tokio::join!(sending, self.follow(since));
        for (sender, acknowledged) in self.acknowledged.borrow().iter().enumerate() {
            let theirs = shown.iter().filter(|text| text.starts_with(&format!("{sender}-")));
            assert_eq!(&Vec::from_iter(theirs.cloned()), acknowledged);
        }
        shown
    }

    /// Waits until every sender has had a few more messages acknowledged.
    pub(super) async fn flows(&self) {
        let counts = || self.acknowledged.borrow().each_ref().map(Vec::len);
        let before = counts();
        let has_moved = || counts().iter().zip(before).all(|(now, before)| *now > before + 5);
        eventually("messages are acknowledged", async || has_moved().then_some(())).await;
    }

    async fn keep_sending(&self, sender: usize) {
        for number in (0..).take_while(|_| !self.is_ending.get()) {
            let text = format!("{sender}-{number}");
            self.say(&text).await;
            self.acknowledged.borrow_mut()[sender].push(text);
            sleep(PAUSE).await;
        }
    }

    /// The text is also the transaction ID.
    pub(super) async fn say(&self, text: &str) {
        let path = format!("/rooms/{}/send/m.room.message/{text}", self.room);
        self.request(Method::PUT, &path, json!({ "msgtype": "m.text", "body": text })).await;
    }

    async fn follow(&self, mut since: Value) -> Vec<String> {
        let filter = escape(&json!({ "room": { "timeline": { "limit": 1000 } } }).to_string());
        let mut shown = Vec::new();
        while shown.last().is_none_or(|last| last != "end") {
            let path = format!(
                "/sync?filter={filter}&timeout=500&since={}",
                escape(since.as_str().unwrap())
            );
            let sync = self.request(Method::GET, &path, json!({})).await;
            let events = &sync["rooms"]["join"][&self.room]["timeline"]["events"];
            if !events.is_null() {
                shown.extend(texts(events, "/content/body"));
            }
            since = sync["next_batch"].clone();
        }
        shown
    }

    /// Only a 503 or silence is retried. Any other failure fails the test.
    async fn request(&self, method: Method, path: &str, body: Value) -> Value {
        eventually(&format!("{method} {path} succeeds"), async || {
            let client = self.ready_process().await.with_token(&self.token);
            let answer = client.try_request(method.clone(), path, body.to_string());
            let answer = timeout(REQUEST_TIMEOUT, answer).await.ok()?.ok()?;
            (answer.status != 503).then(|| answer.ok())
        })
        .await
    }

    async fn ready_process(&self) -> Client {
        let checks = self.processes.iter().map(|&address| {
            Box::pin(async move {
                let client = Client::new(address);
                while client.readiness().await != Some(200) {
                    sleep(Duration::from_millis(100)).await;
                }
                client
            })
        });
        in_time("a process is ready", select_all(checks)).await.0
    }
}
