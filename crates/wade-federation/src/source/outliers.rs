//! Fetching events that are only to be held, together with their auth chains.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{StreamExt, TryStreamExt, stream};
use ruma::{
    OwnedEventId,
    api::federation::{authorization::get_event_authorization, event::get_event},
};
use serde_json::value::RawValue;
use wade_graph::Verified;
use wade_net::FederationRequest;

use super::Source;
use crate::{
    examine::KeySearch,
    failure::{Failure, Result},
};

const REQUESTS_AT_ONCE: usize = 8;
const KEY_PATIENCE: Duration = Duration::from_secs(30);

/// Most chains are short. One that goes on for longer than this is asked for whole.
pub(crate) const STEPS_BEFORE_WHOLE_CHAIN: u32 = 3;

impl Source {
    /// Those of `ids` that the server gives us a good copy of.
    pub(crate) async fn fetch(&self, ids: Vec<OwnedEventId>) -> Result<Vec<Verified>> {
        let requests = ids.into_iter().map(get_event::v1::Request::new).collect();
        self.ask_about_each(requests, |answer| vec![answer.pdu]).await
    }

    /// Has the room hold those of `events` whose auth chains it has or the server gives us.
    pub(crate) async fn hold(&self, events: Vec<Verified>) -> Result<()> {
        let mut early = self.room.hold(events).await?;
        for step in 0..=STEPS_BEFORE_WHOLE_CHAIN {
            let (citers, cited) = self.missing_links(&early).await?;
            let more = match step {
                _ if cited.is_empty() => break,
                STEPS_BEFORE_WHOLE_CHAIN => self.fetch_chains(citers).await?,
                _ => self.fetch(cited).await?,
            };
            early.extend(more);
            early = self.room.hold(early).await?;
        }
        Ok(())
    }

    async fn fetch_chains(&self, ids: Vec<OwnedEventId>) -> Result<Vec<Verified>> {
        let request = |id| get_event_authorization::v1::Request::new(self.room.id().into(), id);
        self.ask_about_each(ids.into_iter().map(request).collect(), |answer| answer.auth_chain)
            .await
    }

    /// The events that cite one which is neither held nor among `early`, and those they cite.
    async fn missing_links(
        &self,
        early: &[Verified],
    ) -> Result<(Vec<OwnedEventId>, Vec<OwnedEventId>)> {
        let at_hand: BTreeSet<_> = early.iter().map(|event| event.id()).collect();
        let mut links = Vec::new();
        for event in early {
            let cited = event.authorizers(self.room.version()).into_iter();
            let cited = cited.filter(|id| !at_hand.contains(&**id));
            links.extend(cited.map(|id| (event.id().to_owned(), id)));
        }
        let missing = move |view: &wade_rooms::View| {
            let (mut citers, mut missing) = (BTreeSet::new(), BTreeSet::new());
            for (citer, cited) in links {
                if view.find(&cited)?.is_none() {
                    citers.insert(citer);
                    missing.insert(cited);
                }
            }
            Ok((Vec::from_iter(citers), Vec::from_iter(missing)))
        };
        self.room.read(missing).await
    }

    async fn ask_about_each<R: FederationRequest>(
        &self,
        requests: Vec<R>,
        events_of: fn(R::IncomingResponse) -> Vec<Box<RawValue>>,
    ) -> Result<Vec<Verified>> {
        let answers = stream::iter(requests).map(|request| self.ask_about(request, events_of));
        answers.buffer_unordered(REQUESTS_AT_ONCE).try_concat().await
    }

    /// A server that refuses one event may still give the others. One that is silent will not.
    async fn ask_about<R: FederationRequest>(
        &self,
        request: R,
        events_of: fn(R::IncomingResponse) -> Vec<Box<RawValue>>,
    ) -> Result<Vec<Verified>> {
        let events = match self.means.transport.send(&self.server, request).await {
            Ok(answer) => events_of(answer),
            Err(wade_net::Error::Refused(_)) => return Ok(Vec::new()),
            Err(error) => return Err(Failure::at(&self.server)(error)),
        };
        let search = KeySearch::new([self.server.clone()], KEY_PATIENCE);
        Ok(self.means.examiner.sift(&self.room, events, &search).await?)
    }
}
