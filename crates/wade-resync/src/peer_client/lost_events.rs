//! Looking for an event of our own on a branch that we would otherwise not follow.

use std::collections::BTreeSet;

use ruma::{
    OwnedEventId, OwnedUserId, ServerName, api::federation::event::get_missing_events,
    events::TimelineEventType,
};
use serde::Deserialize;
use wade_graph::{Unverified, Verified};

use super::{PeerClient, question::LIMITS};
use crate::failure::Result;

/// Synapse gives no more at once.
const EVENTS_IN_A_PAGE: usize = 20;
/// A member can invent ancestors without end, so after this many the caller decides whether to go on.
const PAGES_AT_A_TIME: usize = 50;

/// What lies behind some events.
pub enum Behind {
    OwnEvent(Box<Verified>),
    NoneOfOurs,
    /// None of ours as far back as these.
    More(Vec<OwnedEventId>),
}

#[derive(Deserialize)]
struct Outline {
    sender: OwnedUserId,
    #[serde(rename = "type")]
    kind: TimelineEventType,
    prev_events: Vec<OwnedEventId>,
}

impl PeerClient {
    /// The latest event by a user of ours among the ancestors of `heads`, other than a member event.
    pub async fn own_event_behind(
        &self,
        us: &ServerName,
        heads: Vec<OwnedEventId>,
    ) -> Result<Behind> {
        let (room, version) = (self.room.id(), self.room.version());
        let (mut seen, mut children) = (BTreeSet::from_iter(heads.iter().cloned()), heads);
        for _ in 0..PAGES_AT_A_TIME {
            let request = |limit| {
                let mut request =
                    get_missing_events::v1::Request::new(room.into(), Vec::new(), children.clone());
                request.limit = limit;
                request
            };
            let page = self.ask_for_page(EVENTS_IN_A_PAGE, request, LIMITS).await?.events;
            let (mut ours, mut new) = (Vec::new(), Vec::new());
            for pdu in page.into_iter().take(EVENTS_IN_A_PAGE) {
                if let Ok(event) = Unverified::parse(version, &pdu)
                    && let Ok(Outline { sender, kind, prev_events }) =
                        serde_json::from_str(pdu.get())
                    && seen.insert(event.id().to_owned())
                {
                    new.push((event.id().to_owned(), prev_events));
                    if sender.server_name() == us && kind != TimelineEventType::RoomMember {
                        ours.push(pdu);
                    }
                }
            }
            let ours = self.clients.verifier.parse_and_verify(&self.way_in(), version, ours).await;
            let ours = ours.into_iter().filter_map(|(_, outcome)| outcome.ok());
            let latest = ours.max_by_key(|event| event.depth());
            new.retain(|(_, parents)| parents.iter().any(|parent| !seen.contains(parent)));
            if latest.is_some() || new.is_empty() {
                return Ok(latest.map_or(Behind::NoneOfOurs, |it| Behind::OwnEvent(it.into())));
            }
            children = new.into_iter().map(|(id, _)| id).collect();
        }
        Ok(Behind::More(children))
    }
}
