//! Learning the state before an event, and whichever of its events the room lacks.

use std::{fs::File, io::BufReader, time::Duration};

use ruma::{
    EventId,
    api::federation::event::{get_room_state, get_room_state_ids},
};
use serde::Deserialize;
use wade_graph::EventHash;
use wade_rooms::{Arrival, Error, Telling};

use super::Source;
use crate::{
    bulk::Spooled,
    examine::KeySearch,
    failure::{Failure, Result},
};

/// What has no key by then is left for the next attempt.
const KEY_PATIENCE: Duration = Duration::from_secs(120);

/// When one in this many of a state's events is lacking, they are all asked for at once.
const WORTH_THE_WHOLE: usize = 10;

impl Source {
    /// Gives the room those parents of `event` that it wants and the server has, and says whether
    /// there were any. Being told the state instead would leave them unfetched for good.
    pub(crate) async fn offer_parents(&self, event: &EventId) -> Result<bool> {
        let id = event.to_owned();
        let wanted = self.room.read(move |view| -> Result<_> {
            let event = view.find(&id)?.ok_or(Error::Lacks(id))?;
            let parents = event.prev_events().iter().cloned();
            Ok(parents.filter(|parent| view.status().wants.contains_key(parent)).collect())
        });
        let parents = self.fetch(wanted.await?).await?;
        if parents.is_empty() {
            return Ok(false);
        }
        self.room.receive(parents, self.server.clone(), Arrival::Fetched).await?;
        Ok(true)
    }

    /// Tells the room the server's word on the state before `event`. It has `patience` to begin
    /// listing the state, and twice that for the events.
    pub(crate) async fn tell_state(&self, event: &EventId, patience: Duration) -> Result<()> {
        let (room, source) = (self.room.id(), &self.server);
        tracing::info!(%room, %source, %event, "asking for the state's event IDs");
        let request = get_room_state_ids::v1::Request::new(event.to_owned(), room.to_owned());
        let state = self.means.bulk.spool(source, request, patience, read_state_ids).await?;
        let tell = || self.room.tell(event, state.clone());
        let lacks_much = |telling: &Telling| match telling {
            Telling::Told => false,
            Telling::Lacks(lacking) => lacking.len() * WORTH_THE_WHOLE >= state.len(),
            Telling::LacksMany => true,
        };

        let mut telling = tell().await?;
        if lacks_much(&telling) {
            let is_second = self.means.whole_states.is_taken(room);
            let _turn = self.means.whole_states.take(room).await;
            if !is_second || lacks_much(&tell().await?) {
                self.load_state(event, 2 * patience).await?;
            }
            telling = tell().await?;
        }
        if let Telling::Lacks(lacking) = &telling {
            self.hold(self.fetch(lacking.iter().map(EventHash::event_id).collect()).await?).await?;
            telling = tell().await?;
        }
        let lacking = match telling {
            Telling::Told => return Ok(()),
            Telling::Lacks(lacking) => lacking.len().to_string(),
            Telling::LacksMany => "many".to_owned(),
        };
        Err(Failure::bad_answer(
            source,
            format!("{lacking} of its events cannot be had or verified"),
        ))
    }

    async fn load_state(&self, event: &EventId, patience: Duration) -> Result<()> {
        let (room, source, bulk) = (self.room.id(), &self.server, &self.means.bulk);
        tracing::info!(%room, %source, "downloading the state");
        let request = get_room_state::v1::Request::new(event.to_owned(), room.to_owned());
        let answer = bulk.spool(source, request, patience, Spooled::read).await?;

        tracing::info!(%room, %source, total = answer.index.len(), "finding the state's keys");
        bulk.load(&self.room, &answer, &KeySearch::new(&self.room, KEY_PATIENCE)).await?;
        tracing::info!(%room, %source, total = answer.index.len(), "stored the state");
        Ok(())
    }
}

/// The auth chain's IDs are skipped: a held event has its whole chain.
fn read_state_ids(file: File) -> serde_json::Result<Vec<EventHash>> {
    #[derive(Deserialize)]
    struct Answer {
        pdu_ids: Vec<Id>,
    }

    #[derive(Deserialize)]
    #[serde(try_from = "String")]
    struct Id(EventHash);

    impl TryFrom<String> for Id {
        type Error = &'static str;

        fn try_from(id: String) -> Result<Self, Self::Error> {
            EventHash::parse(&id).map(Self).ok_or("not an event ID")
        }
    }

    let answer: Answer = serde_json::from_reader(BufReader::new(file))?;
    Ok(answer.pdu_ids.into_iter().map(|id| id.0).collect())
}
