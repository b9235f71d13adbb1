//! Calling a push gateway (Push Gateway API, `POST /_matrix/push/v1/notify`).

use std::time::Duration;

use http::StatusCode;
use ruma::{
    api::client::push::{Pusher, PusherKind},
    push::{HttpPusherData, PushFormat},
};
use serde::Deserialize;
use serde_json::{Map, Value, json};
use wade_http::{MatrixError, Result};
use wade_net::{Limits, Url, WebClient};
use wade_store::pushers::{PusherKey, PusherRecord};

use super::pending::Push;

/// Fixing the path keeps a user from making us post to just any address.
const PATH: &str = "/_matrix/push/v1/notify";
const LIMITS: Limits = Limits { timeout: Duration::from_secs(30), max_bytes: 64 * 1024 };

pub(super) struct Gateway {
    web: WebClient,
    url: Url,
    key: PusherKey,
    time: u64,
    data: HttpPusherData,
}

pub(super) enum Outcome {
    /// The gateway has taken it, or never will.
    Done,
    /// The device is gone, and the pusher must be removed.
    KeyRejected,
}

impl Gateway {
    pub(super) fn parse_url(url: &str) -> Result<Url> {
        let is_valid = |url: &Url| matches!(url.scheme(), "http" | "https") && url.path() == PATH;
        Url::parse(url).ok().filter(is_valid).ok_or_else(|| {
            MatrixError::invalid_param(format!("`url` must be an HTTP URL with the path {PATH}"))
        })
    }

    pub(super) fn new(web: WebClient, record: &PusherRecord) -> Result<Self> {
        let pusher: Pusher = serde_json::from_str(&record.json).map_err(MatrixError::bad_json)?;
        let PusherKind::Http(data) = pusher.kind else {
            return Err(MatrixError::invalid_param("It is not of kind `http`"));
        };
        let url = Self::parse_url(&data.url)?;
        Ok(Self { web, url, key: record.key.clone(), time: record.time, data })
    }

    /// Without a push, it only updates the number on the app's icon. An error is worth a retry.
    pub(super) async fn notify(
        &self,
        push: Option<&Push>,
        unread_rooms: usize,
    ) -> Result<Outcome, wade_net::Error> {
        #[derive(Default, Deserialize)]
        struct Answer {
            rejected: Vec<String>,
        }
        let body = json!({ "notification": self.notification(push, unread_rooms) });
        match self.web.post_json(&self.url, &body, LIMITS).await {
            Ok(answer) => {
                let Answer { rejected } = serde_json::from_slice(&answer).unwrap_or_default();
                let is_rejected = rejected.contains(&self.key.pushkey);
                Ok(if is_rejected { Outcome::KeyRejected } else { Outcome::Done })
            }
            // One notification that it cannot take must not hold up all the later ones. After a bare
            // status, the worker finds that out by trying others beside it.
            Err(error) if error.denial().is_some_and(is_about_the_body) => {
                tracing::warn!(user = %self.key.user_id, "a gateway refused a push: {error}");
                Ok(Outcome::Done)
            }
            Err(error) => Err(error),
        }
    }

    fn notification(&self, push: Option<&Push>, unread_rooms: usize) -> Value {
        let mut data = json!(self.data);
        data.as_object_mut().map(|data| data.remove("url"));
        let PusherKey { app_id, pushkey, .. } = &self.key;
        let mut device =
            json!({ "app_id": app_id, "pushkey": pushkey, "pushkey_ts": self.time, "data": data });
        let mut fields = Map::new();
        fields.insert("counts".into(), json!({ "unread": unread_rooms }));
        fields.insert("prio".into(), "low".into());

        if let Some(push) = push {
            fields.insert("event_id".into(), json!(push.event_id));
            fields.insert("room_id".into(), json!(push.room_id));
            fields.insert("prio".into(), if push.is_urgent() { "high" } else { "low" }.into());
            if self.data.format != Some(PushFormat::EventIdOnly) {
                device["tweaks"] = push.tweaks().into();
                fields.extend(push.details());
            }
        }
        fields.insert("devices".into(), json!([device]));
        fields.into()
    }
}

fn is_about_the_body(status: StatusCode) -> bool {
    [StatusCode::BAD_REQUEST, StatusCode::PAYLOAD_TOO_LARGE].contains(&status)
}
