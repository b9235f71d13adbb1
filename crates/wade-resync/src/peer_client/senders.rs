//! Fetching the member events that a page of history cites, while the page's keys are being found
//! (journal/the-first-screen.md).
//!
//! Under partial state a page of a busy room lacks nearly a hundred. A Wade server gives them in one
//! answer. A plain one gives them singly and limits the rate, so there each sender's own server is asked.

use std::{collections::BTreeMap, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use ruma::{OwnedEventId, OwnedServerName};
use serde_json::value::RawValue;
use tokio::time;
use wade_graph::Verified;
use wade_keys::verify::parse;
use wade_protocol::Extension;

use super::{Copies, PROMPT_PAGE, PeerClient, Question, outliers::REQUESTS_AT_ONCE};

/// Time for a cold connection and a few earlier memberships. The giver is asked for what is left.
const SENDERS_WITHIN: Duration = Duration::from_millis(1500);

impl PeerClient {
    /// It is only a short cut, and gives what it can. A few are left to the giver (ruling 10).
    pub(super) async fn members_cited_by(&self, page: Vec<Box<RawValue>>) -> Vec<Verified> {
        let status = self.room.status();
        if !status.state.is_partial() {
            return Vec::new();
        }
        let mut lacking = self.lacking_auth_events(page).await;
        if lacking.len() <= REQUESTS_AT_ONCE {
            return Vec::new();
        } else if self.clients.keys.shares(&self.server, Extension::AuthEvents) {
            let ids = lacking.into_keys().collect();
            return self.fetch_auth_events(ids, PROMPT_PAGE).await.unwrap_or_default();
        }
        // The page is not verified yet, so it must not send us to servers outside the room.
        lacking.retain(|_, server| status.destinations.contains(server));
        let ask = |(id, server)| {
            let sender = self.clients.source(&self.room, server).by(self.route);
            async move {
                let answer = sender.ask(Question::Event(id, Copies::Intact)).await;
                let mut events = answer.map_or(Vec::new(), |it| it.events);
                sender.add_earlier_memberships(&mut events).await;
                events
            }
        };
        let answers = FuturesUnordered::from_iter(lacking.into_iter().map(ask));
        answers.take_until(time::sleep(SENDERS_WITHIN)).concat().await
    }

    /// Each with the server of an event that cites it.
    async fn lacking_auth_events(
        &self,
        page: Vec<Box<RawValue>>,
    ) -> BTreeMap<OwnedEventId, OwnedServerName> {
        let view = self.room.view();
        let lacking = move |json: Box<RawValue>| {
            let event = parse(view.version(), view.id(), &json).ok()?;
            let mut cited = event.claimed().auth_events().iter();
            let id = cited.find(|id| matches!(view.find(id), Ok(None)))?;
            Some((id.clone(), event.claimed().sender().server_name().to_owned()))
        };
        self.clients.verifier.map(page, lacking).await.into_iter().flatten().collect()
    }
}
