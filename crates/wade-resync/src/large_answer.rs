//! Answers that may hold a whole room, taken in bounded memory: `send_join`'s and `/state`'s.
//!
//! An answer is written to a file as it comes. A first pass notes where each event lies and whose
//! keys it needs. The second reads the events back, auth events first, and
//! verifies them on other threads while the room stores the batch before. A state takes so long to
//! download that what can be is stored [`ahead`] of both.

mod ahead;
mod first_list;
mod index;
mod progress;
mod race;
mod scanner;
mod usual;

use std::{fs::File, io, os::unix::fs::FileExt, path::Path, sync::Arc, time::Duration};

use futures_util::{StreamExt, TryFutureExt, stream};
use ruma::ServerName;
use serde_json::value::RawValue;
use tokio::task;
use wade_graph::{Body, EventHash, Listed, Unverified, Verified};
use wade_keys::{
    WayIn,
    verify::{Awaited, Verifier, parse, usable},
};
use wade_net::{Begun, FederationRequest, SpoolLimits, Transport};
use wade_rooms::{Room, View};
use wade_tasks::{joined, spawn};

pub(crate) use self::race::Rivals;
use self::{index::Place, progress::Progress};
pub use self::{
    index::{Index, Listing, MAX_EVENTS},
    scanner::Scanner,
};
use crate::{
    failure::{Failure, Result},
    report::ResyncReports,
};

/// Three times the largest room that we know of.
const MAX_BYTES: u64 = 1 << 30;
const STALL: Duration = Duration::from_secs(30);

/// Live events wait while the room stores a batch, and one from a stranger waits several times.
pub(crate) const BATCH: usize = 256;
const BATCHES_AHEAD: usize = 8;

/// Events that are ahead of their auth events. Any more are dropped, and asked for again.
const MAX_EARLY_BYTES: usize = 8 << 20;

/// So much of an answer is stored even if its room lacks space, so that a user can still join.
const ALWAYS_STORED_BYTES: usize = 4 << 20;

#[derive(Clone)]
pub struct LargeAnswers {
    transport: Transport,
    verifier: Verifier,
    reports: ResyncReports,
    /// Files in it have no name, so a crash leaves nothing behind.
    folder: Arc<Path>,
    rivals: Option<Rivals>,
}

/// An answer that has had its first pass.
pub struct Spooled {
    file: Arc<File>,
    pub index: Index,
}

impl LargeAnswers {
    pub fn new(
        transport: Transport,
        verifier: Verifier,
        reports: ResyncReports,
        folder: &Path,
    ) -> Self {
        Self { transport, verifier, reports, folder: folder.into(), rivals: None }
    }

    /// An empty file without a name.
    pub async fn new_file(&self) -> io::Result<File> {
        let folder = self.folder.clone();
        joined(task::spawn_blocking(|| tempfile::tempfile_in(folder))).await
    }

    /// Writes the answer to `request` into a file, and makes sense of that with `read`.
    pub(crate) async fn spool<T: Send + 'static>(
        &self,
        server: &ServerName,
        request: impl FederationRequest,
        first_byte: Duration,
        read: impl FnOnce(File) -> serde_json::Result<T> + Send + 'static,
    ) -> Result<T> {
        self.finish(server, self.begin(server, request, first_byte).await?, read).await
    }

    /// The first half of [`Self::spool`], for a caller that may prefer another server's answer.
    pub async fn begin(
        &self,
        server: &ServerName,
        request: impl FederationRequest,
        first_byte: Duration,
    ) -> Result<Begun> {
        let answer = self.transport.begin(server, request, Self::limits(first_byte));
        answer.await.map_err(Failure::at(server))
    }

    fn limits(first_byte: Duration) -> SpoolLimits {
        let body = (2 * first_byte).max(2 * STALL);
        SpoolLimits { first_byte, body, stall: STALL, max_bytes: MAX_BYTES }
    }

    pub async fn finish<T: Send + 'static>(
        &self,
        server: &ServerName,
        answer: Begun,
        read: impl FnOnce(File) -> serde_json::Result<T> + Send + 'static,
    ) -> Result<T> {
        let file = answer.spool(self.new_file().await?).await.map_err(Failure::at(server))?;
        let outcome = joined(task::spawn_blocking(|| read(file))).await;
        outcome.map_err(|error| Failure::bad_answer(server, error))
    }

    /// Has `room` hold every event of `answer` that verifies and whose auth events do. Gives the
    /// well-formed events that the answer lists as state, held or not.
    pub async fn load(
        &self,
        room: &Room,
        answer: &Spooled,
        way: &WayIn,
        awaited: Awaited,
    ) -> Result<Vec<Listed>> {
        let store = |events| room.store_outliers(events).err_into();
        self.load_by(store, room, answer, way, awaited).await
    }

    /// The same, where `store` does the work of [`Room::store_outliers`].
    pub(crate) async fn load_by<F: Future<Output = Result<Vec<Verified>>>>(
        &self,
        store: impl Fn(Vec<Verified>) -> F,
        room: &Room,
        answer: &Spooled,
        way: &WayIn,
        awaited: Awaited,
    ) -> Result<Vec<Listed>> {
        let mut progress = Progress::new(&self.reports, room.id(), answer.index.places.len());
        self.verifier.find_keys(way, answer.index.keys()).await;
        progress.has_keys();
        tracing::debug!("the keys are found");

        let places = &answer.index.places;
        let parse_and_verify = |start: usize| {
            let places = places[start..places.len().min(start + BATCH)].to_vec();
            let (file, room) = (answer.file.clone(), room.clone());
            let read = move || {
                let read = |place| read_event(&room, &file, place).transpose();
                sort_out(&room.view(), places.into_iter().filter_map(read))
            };
            let (verifier, way) = (self.verifier.clone(), way.clone());
            joined(spawn(async move { verifier.verify_in_bulk(&way, read, awaited).await }))
        };
        let starts = (0..places.len()).step_by(BATCH);
        let mut batches = stream::iter(starts).map(parse_and_verify).buffered(BATCHES_AHEAD);

        let (mut state, mut early, mut stored) = (Vec::new(), Vec::new(), 0);
        let mut stripped = Vec::new();
        while let Some(batch) = batches.next().await {
            let (new, (listed, blank)) = batch?;
            state.extend(listed);
            stripped.extend(blank);
            stored += new.iter().map(|event| event.size()).sum::<usize>();
            if stored > ALWAYS_STORED_BYTES {
                room.check_space_to_fetch()?;
            }
            early.extend(store(new).await?);
            let mut bytes = 0;
            early.retain(|event| {
                bytes += event.size();
                bytes <= MAX_EARLY_BYTES
            });
            progress.advance(BATCH);
        }
        // Only a lie about depth, or an auth event that did not verify, leaves any.
        if !early.is_empty() {
            store(early).await?;
        }
        let way = way.clone();
        if !stripped.is_empty() && room.read(move |view| way.is_from_a_witness(view)).await? {
            for some in stripped.chunks(BATCH) {
                room.hear_of_stripped_state(some.to_vec()).await?;
            }
        }
        Ok(state)
    }
}

/// The events that are listed as state, and those that have come without their content.
type Named = (Vec<Listed>, Vec<EventHash>);

/// Also gives the events that the room lacks.
fn sort_out(
    view: &View,
    events: impl Iterator<Item = Result<(Listing, Unverified)>>,
) -> Result<(Vec<Unverified>, Named)> {
    let (mut new, mut state, mut stripped) = (Vec::with_capacity(BATCH), Vec::new(), Vec::new());
    for event in events {
        let (listing, event) = event?;
        state.extend((listing == Listing::State).then(|| event.listed()).flatten());
        stripped.extend((event.body() == Body::Redacted).then(|| event.hash()));
        new.extend((!view.has_intact(event.id())?).then_some(event));
    }
    Ok((new, (state, stripped)))
}

impl Spooled {
    /// The first pass.
    pub fn read(file: File) -> serde_json::Result<Self> {
        Ok(Self { index: Index::of(&file)?, file: Arc::new(file) })
    }
}

fn read_event(room: &Room, file: &File, place: Place) -> Result<Option<(Listing, Unverified)>> {
    let mut bytes = vec![0; place.length as usize];
    file.read_exact_at(&mut bytes, place.offset)?;
    let json: &RawValue = serde_json::from_slice(&bytes).map_err(io::Error::from)?;
    Ok(usable(parse(room.version(), room.id(), json)).map(|event| (place.listing, event)))
}
