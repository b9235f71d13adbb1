//! Looking for an event of our own on a branch that we would otherwise not follow.

use ruma::{ServerName, api::federation::event::get_missing_events, events::TimelineEventType};
use serde_json::value::RawValue;
use wade_graph::{Pdu, Unverified, Verified};

use super::{PeerClient, question::LIMITS};
use crate::{
    failure::Result,
    walk::{Step, Walk},
};

/// Synapse gives no more at once.
const EVENTS_IN_A_PAGE: usize = 20;
/// A walk from our join is long in a busy room, and a user waits for it. A peer may give fewer.
pub(super) const EVENTS_IN_A_LONG_PAGE: usize = 100;
/// A member can invent ancestors without end, so after this many the caller decides whether to go on.
const PAGES_AT_A_TIME: usize = 50;

impl PeerClient {
    /// Takes `walk` some way on, as far as the latest event by a user of ours other than a member event.
    /// `passed` is called after each page that has none.
    pub async fn own_event_on(
        &self,
        walk: &mut Walk,
        us: &ServerName,
        passed: impl Fn(&Walk),
    ) -> Result<Option<Verified>> {
        let is_ours = |it: &Pdu| {
            it.sender().server_name() == us && *it.kind() != TimelineEventType::RoomMember
        };
        for _ in 0..PAGES_AT_A_TIME {
            if walk.has_ended() {
                break;
            }
            let mut ours = self.next_page(walk, EVENTS_IN_A_PAGE).await?;
            ours.retain(|it| is_ours(it.claimed()));
            if let Some(latest) = self.verified(ours).await.into_iter().max_by_key(|it| it.depth())
            {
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

    pub(super) async fn verified(&self, events: Vec<Unverified>) -> Vec<Verified> {
        let pdus = Vec::from_iter(events.iter().map(|it| it.json().to_owned()));
        let (way_in, version) = (self.way_in(), self.room.version());
        let outcomes = self.clients.verifier.parse_and_verify(&way_in, version, pdus).await;
        outcomes.into_iter().filter_map(|(_, outcome)| outcome.ok()).collect()
    }

    pub(super) async fn next_page(
        &self,
        walk: &mut Walk,
        length: usize,
    ) -> Result<Vec<Unverified>> {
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
        let parse = |pdu: Box<RawValue>| Unverified::parse(self.room.version(), &pdu).ok();
        let page = Vec::from_iter(pdus.into_iter().take(length).filter_map(parse));
        let step = |it: &Unverified| Step {
            id: it.id().to_owned(),
            depth: it.claimed().depth(),
            parents: it.prev_events().to_vec(),
        };
        walk.advance(page.iter().map(step).collect());
        Ok(page)
    }
}
