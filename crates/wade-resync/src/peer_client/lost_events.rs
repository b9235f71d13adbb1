//! Looking for an event of our own on a branch that we would otherwise not follow.

use ruma::{
    OwnedEventId, OwnedUserId, ServerName, api::federation::event::get_missing_events,
    events::TimelineEventType,
};
use serde::Deserialize;
use serde_json::value::RawValue;
use wade_graph::{Unverified, Verified, extended_depth};

use super::{PeerClient, question::LIMITS};
use crate::{
    failure::Result,
    walk::{Step, Walk},
};

/// Synapse gives no more at once.
const EVENTS_IN_A_PAGE: usize = 20;
/// A walk from our join is long in a busy room, and a user waits for it. A peer may give fewer.
const EVENTS_IN_A_LONG_PAGE: usize = 100;
/// A member can invent ancestors without end, so after this many the caller decides whether to go on.
const PAGES_AT_A_TIME: usize = 50;

#[derive(Deserialize)]
struct Outline {
    sender: OwnedUserId,
    #[serde(rename = "type")]
    kind: TimelineEventType,
    prev_events: Vec<OwnedEventId>,
    depth: u64,
    origin_server_ts: u64,
}

impl PeerClient {
    /// Takes `walk` some way on, as far as the latest event by a user of ours other than a member event.
    /// `passed` is called after each page that has none.
    pub async fn own_event_on(
        &self,
        walk: &mut Walk,
        us: &ServerName,
        passed: impl Fn(&Walk),
    ) -> Result<Option<Verified>> {
        let is_ours = |it: &Outline| {
            it.sender.server_name() == us && it.kind != TimelineEventType::RoomMember
        };
        for _ in 0..PAGES_AT_A_TIME {
            if walk.has_ended() {
                break;
            }
            let page = self.next_page(walk, EVENTS_IN_A_PAGE).await?.into_iter();
            let ours =
                Vec::from_iter(page.filter_map(|(outline, pdu)| is_ours(&outline).then_some(pdu)));
            let (way_in, version) = (self.way_in(), self.room.version());
            let ours = self.clients.verifier.parse_and_verify(&way_in, version, ours).await;
            let ours = ours.into_iter().filter_map(|(_, outcome)| outcome.ok());
            if let Some(latest) = ours.max_by_key(|event| event.depth()) {
                return Ok(Some(latest));
            }
            passed(walk);
        }
        Ok(None)
    }

    /// Takes `walk` as far back as `other` has come, and says whether it leads to all the rest of that.
    pub async fn leads_to(&self, walk: &mut Walk, other: &Walk) -> Result<bool> {
        loop {
            match walk.leads_to(other) {
                Some(answer) => return Ok(answer),
                None => drop(self.next_page(walk, EVENTS_IN_A_LONG_PAGE).await?),
            }
        }
    }

    async fn next_page(
        &self,
        walk: &mut Walk,
        length: usize,
    ) -> Result<Vec<(Outline, Box<RawValue>)>> {
        let request = |limit| {
            let mut request = get_missing_events::v1::Request::new(
                self.room.id().into(),
                Vec::new(),
                walk.oldest(),
            );
            request.limit = limit;
            request
        };
        let pdus = self.ask_for_page(length, request, LIMITS).await?.events;
        let (mut page, mut steps) = (Vec::new(), Vec::new());
        for pdu in pdus.into_iter().take(length) {
            if let Ok(event) = Unverified::parse(self.room.version(), &pdu)
                && let Ok(outline) = serde_json::from_str::<Outline>(pdu.get())
            {
                steps.push(Step {
                    id: event.id().to_owned(),
                    depth: extended_depth(outline.depth, outline.origin_server_ts),
                    parents: outline.prev_events.clone(),
                });
                page.push((outline, pdu));
            }
        }
        walk.advance(steps);
        Ok(page)
    }
}
