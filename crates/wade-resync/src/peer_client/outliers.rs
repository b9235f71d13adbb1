//! Fetching events that are only to be held, together with their auth chains.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use ruma::OwnedEventId;
use wade_graph::Verified;

use super::{Copies, PeerClient, Question, STEPS_BEFORE_ASKING_FOR_ALL};
use crate::failure::Result;

const REQUESTS_AT_ONCE: usize = 8;

impl PeerClient {
    /// Those of `ids` that the server gives us a good copy of.
    pub async fn fetch(&self, ids: Vec<OwnedEventId>) -> Result<Vec<Verified>> {
        self.ask_each(ids.into_iter().map(|id| Question::Event(id, Copies::Any)).collect()).await
    }

    /// Has the room hold those of `events` whose auth chains it has or the server gives us.
    pub async fn hold(&self, events: Vec<Verified>) -> Result<()> {
        let mut early = self.room.store_outliers(events).await?;
        for step in 0..=STEPS_BEFORE_ASKING_FOR_ALL {
            if early.is_empty() {
                break;
            }
            let (citers, cited) = self.missing_links(&early).await?;
            let more = match step {
                _ if cited.is_empty() => break,
                STEPS_BEFORE_ASKING_FOR_ALL => {
                    self.ask_each(citers.into_iter().map(Question::AuthChain).collect()).await?
                }
                _ => self.fetch(cited).await?,
            };
            early.extend(more);
            early = self.room.store_outliers(early).await?;
        }
        Ok(())
    }

    /// The events that cite one which is neither held nor among `early`, and those they cite.
    pub(super) async fn missing_links(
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

    /// A server that refuses one question may still answer the others. One that is silent will not.
    async fn ask_each(&self, questions: Vec<Question>) -> Result<Vec<Verified>> {
        let answers = stream::iter(questions).map(|question| self.ask(question));
        let events = answers.buffer_unordered(REQUESTS_AT_ONCE).map(|answer| match answer {
            Err(failure) if failure.refusal().is_some() => Ok(Vec::new()),
            answer => answer.map(|answer| answer.events),
        });
        events.try_concat().await
    }
}
