//! Writing lists of events that may be too long to hold in memory.

use std::{
    collections::HashMap,
    io::{self, Write},
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use ruma::{OwnedServerName, ServerName};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use wade_graph::EventIndex;
use wade_http::{JsonStream, MatrixError};
use wade_rooms::View;

use super::pace::UploadRate;

/// Of each [`Length`]. Every stream takes a thread, and whole states share the uplink, so more of
/// them would only make all of them late.
const MAX_STREAMS: [usize; 2] = [128, 16];
const MAX_STREAMS_PER_SERVER: usize = 4;

/// The two never wait for each other's turns.
#[derive(Clone, Copy)]
pub(super) enum Length {
    /// It does not grow with the members, and a user or a live event is waiting for it.
    Modest,
    WholeState,
}

/// Takes long answers in turns, so that one slow reader cannot keep the others waiting.
#[derive(Clone)]
pub(crate) struct Streams {
    turns: [Arc<Semaphore>; 2],
    by_server: Arc<Mutex<HashMap<OwnedServerName, Weak<Semaphore>>>>,
    pub(super) pace: UploadRate,
}

/// Either the room could not be read or the peer stopped reading.
pub(super) type Interrupted = Box<dyn std::error::Error + Send + Sync>;

impl Streams {
    pub(crate) fn new() -> Self {
        Self {
            turns: MAX_STREAMS.map(|n| Semaphore::new(n).into()),
            by_server: Arc::default(),
            pace: UploadRate::new(),
        }
    }

    /// Waits for a turn, and then has `write` produce the answer.
    pub(super) async fn answer(
        &self,
        server: &ServerName,
        length: Length,
        write: impl FnOnce(&mut dyn Write) -> Result<(), Interrupted> + Send + 'static,
    ) -> wade_http::Result<JsonStream> {
        let own = self.turn_of(server).await?;
        let shared = self.turns[length as usize]
            .clone()
            .acquire_owned()
            .await
            .map_err(MatrixError::internal)?;
        let pace = self.pace.clone();
        Ok(JsonStream::spawn(move |out| {
            let _turn = (own, shared);
            match length {
                Length::Modest => write(out),
                Length::WholeState => write(&mut pace.slow_down(out)),
            }
            .map_err(io::Error::other)
        }))
    }

    /// Waits for one of the few turns that `server` has to itself.
    pub(super) async fn turn_of(
        &self,
        server: &ServerName,
    ) -> wade_http::Result<OwnedSemaphorePermit> {
        self.turns_of(server).acquire_owned().await.map_err(MatrixError::internal)
    }

    fn turns_of(&self, server: &ServerName) -> Arc<Semaphore> {
        let mut by_server = self.by_server.lock();
        by_server.retain(|_, turns| turns.strong_count() > 0);
        by_server.get(server).and_then(Weak::upgrade).unwrap_or_else(|| {
            let turns = Arc::new(Semaphore::new(MAX_STREAMS_PER_SERVER));
            by_server.insert(server.to_owned(), Arc::downgrade(&turns));
            turns
        })
    }
}

/// Writes the JSON member `"name":[PDU,...]`.
pub(super) fn write_events(
    out: &mut dyn Write,
    name: &str,
    view: &View,
    events: impl IntoIterator<Item = EventIndex>,
) -> Result<(), Interrupted> {
    let mut separator = "";
    write!(out, r#""{name}":["#)?;
    view.visit_shown(events, |shown| -> Result<(), Interrupted> {
        write!(out, "{separator}{}", shown.event.json())?;
        separator = ",";
        Ok(())
    })?;
    Ok(write!(out, "]")?)
}
