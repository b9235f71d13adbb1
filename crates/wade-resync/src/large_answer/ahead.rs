//! Storing the events of a resync while the rest of them are on their way (journal/fewer-lists.md).

use std::{
    convert::Infallible,
    fs::File,
    io::{self, Read},
    os::unix::fs::FileExt,
    sync::Arc,
    time::Duration,
};

use futures_util::future;
use ruma::ServerName;
use tokio::{sync::Notify, task};
use wade_keys::WayIn;
use wade_net::FederationRequest;
use wade_rooms::Room;
use wade_tasks::joined;

use super::{Index, LargeAnswers, Spooled};
use crate::failure::{Failure, Result};

/// It has room for several events of the greatest size.
const SHORTEST_STRETCH: u64 = 256 << 10;
/// A stretch is all that has come meanwhile, up to this. The longer it is, the more events share each key.
const LONGEST_STRETCH: u64 = 32 << 20;

impl LargeAnswers {
    /// [`Self::spool`] for an answer that lists events of `room`. The [usual](super::usual) ones that are stored
    /// meanwhile are left out of its index.
    pub(crate) async fn spool_and_store(
        &self,
        server: &ServerName,
        request: impl FederationRequest,
        first_byte: Duration,
        room: &Room,
        way: &WayIn,
    ) -> Result<Spooled> {
        let answer = self.begin(server, request, first_byte).await?;
        let (file, growth) = (self.new_file().await?, Arc::new(Notify::new()));
        let (growing, news, mut stored) = (Arc::new(file.try_clone()?), growth.clone(), Vec::new());
        let answer = answer.reporting_to(move |_| news.notify_one());
        let download = self.raced(answer, |answer| answer.spool(file));
        let storing = self.store_stretches(&growing, &growth, room, way, &mut stored);
        let file = tokio::select! {
            biased;
            file = download => file.map_err(Failure::at(server))?,
            Err(failure) = storing => return Err(failure),
        };
        let read = move || {
            let mut answer = Spooled::read(file)?;
            answer.index.leave_out(stored);
            serde_json::Result::Ok(answer)
        };
        joined(task::spawn_blocking(read)).await.map_err(|error| Failure::bad_answer(server, error))
    }

    /// Notes the offset of each event of `file` that the room holds as `stored`.
    async fn store_stretches(
        &self,
        file: &Arc<File>,
        growth: &Notify,
        room: &Room,
        way: &WayIn,
        stored: &mut Vec<u64>,
    ) -> Result<Infallible> {
        let mut start = 0;
        while room.status().state.is_partial() {
            while file.metadata()?.len() < start + SHORTEST_STRETCH {
                growth.notified().await;
            }
            let stretch = Tail { file: file.clone(), offset: start }.take(LONGEST_STRETCH);
            let index = joined(task::spawn_blocking(move || Index::of_stretch(stretch, start)));
            let places = index.await.places;
            // The next stretch begins with the last event of this one.
            match places.iter().map(|place| place.offset).max() {
                Some(last) if last > start => start = last,
                _ => break,
            }
            self.store_usual(room, file, &places, way, |some| stored.extend(some)).await?;
            tracing::debug!(room = %room.id(), events = stored.len(), "stored some of a download");
        }
        future::pending().await
    }
}

/// Reads a file without moving the position at which it is being written.
struct Tail {
    file: Arc<File>,
    offset: u64,
}

impl Read for Tail {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|&read| self.offset += read as u64)
    }
}
