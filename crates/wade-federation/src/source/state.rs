//! Learning the state before an event, and whichever of its events the room lacks.

use std::{fs::File, io::BufReader, time::Duration};

use ruma::{
    EventId,
    api::federation::event::{get_room_state, get_room_state_ids},
};
use serde::Deserialize;
use wade_graph::EventHash;
use wade_rooms::Telling;

use super::Source;
use crate::{
    bulk::Spooled,
    examine::KeySearch,
    failure::{Failure, Result},
};

/// Synapse builds each answer whole before it sends any of it: in a huge room, for minutes.
const IDS_FIRST_BYTE: Duration = Duration::from_secs(90);
const STATE_FIRST_BYTE: Duration = Duration::from_secs(600);

/// What has no key by then is left for the next attempt.
const KEY_PATIENCE: Duration = Duration::from_secs(120);

/// When one in this many of a state's events is lacking, they are all asked for at once.
const WORTH_THE_WHOLE: usize = 10;

impl Source {
    /// Tells the room the server's word on the state before `event`.
    pub(crate) async fn tell_state(&self, event: &EventId) -> Result<()> {
        let (room, source) = (self.room.id(), &self.server);
        let id = event.to_owned();
        self.room.read(move |view| view.find(&id)?.ok_or(wade_rooms::Error::Lacks(id))).await?;
        tracing::info!(%room, %source, %event, "asking for the state's event IDs");
        let request = get_room_state_ids::v1::Request::new(event.to_owned(), room.to_owned());
        let state = self.means.bulk.spool(source, request, IDS_FIRST_BYTE, read_state_ids).await?;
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
                self.load_state(event).await?;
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

    async fn load_state(&self, event: &EventId) -> Result<()> {
        let (room, source, bulk) = (self.room.id(), &self.server, &self.means.bulk);
        tracing::info!(%room, %source, "downloading the state");
        let request = get_room_state::v1::Request::new(event.to_owned(), room.to_owned());
        let answer = bulk.spool(source, request, STATE_FIRST_BYTE, Spooled::read).await?;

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
