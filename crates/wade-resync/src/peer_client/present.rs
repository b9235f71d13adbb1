//! Asking a witness for the room's newest messages, however much we lack before them.

use std::time::Duration;

use ruma::OwnedEventId;
use serde_json::value::RawValue;
use wade_graph::{Body, Verified};
use wade_keys::Route;
use wade_net::Limits;
use wade_protocol::present;
use wade_rooms::View;

use super::{MAX_HEADS, PeerClient};
use crate::failure::Result;

/// Another witness is asked after this time, which is enough for a cold request.
const LIMITS: Limits = Limits { timeout: Duration::from_secs(3), max_bytes: 4 << 20 };

impl PeerClient {
    /// The first request of a reading.
    pub async fn request_for_the_present(&self) -> Result<present::Request> {
        let list = |view: &View| -> Result<_> {
            Ok([view.head_ids(MAX_HEADS)?, view.milestones()?].concat())
        };
        Ok(present::Request::new(self.room.id().to_owned(), self.room.read(list).await?))
    }

    pub async fn present(&self, request: present::Request) -> Result<present::Response> {
        let mut answer = self.send_within(request, LIMITS).await?;
        answer.heads.truncate(MAX_HEADS);
        Ok(answer)
    }

    /// Those of `pdus` that are intact messages and verify, and the ID of the last of all.
    pub async fn verify_messages(
        &self,
        pdus: Vec<Box<RawValue>>,
    ) -> (Vec<Verified>, Option<OwnedEventId>) {
        let (way, verifier) = (self.by(Route::Repair).way_in(), &self.clients.verifier);
        let outcomes = verifier.parse_and_verify(&way, self.room.version(), pdus).await;
        let last = outcomes.last().map(|(id, _)| id.clone());
        let events = outcomes.into_iter().filter_map(|(_, outcome)| outcome.ok());
        let is_message = |it: &Verified| it.state_key().is_none() && it.body() == Body::Intact;
        (events.filter(is_message).collect(), last)
    }
}
