//! Turning an age into a position in the stream.

use std::time::Duration;

use ruma::{MilliSecondsSinceUnixEpoch, UInt};
use wade_rooms::{LogIndex, Result, View};
use wade_store::{Batch, Store, StreamPosition};

/// All that was saved up to `position` was saved by `time`.
#[derive(Clone, Copy)]
pub(crate) struct Cutoff {
    pub(crate) position: StreamPosition,
    pub(crate) time: MilliSecondsSinceUnixEpoch,
}

impl Cutoff {
    /// `None` if nothing is known to be as old as `age`.
    pub(crate) async fn at(store: &Store, age: Duration) -> Result<Option<Self>> {
        let (then, now) = (ago(age), ago(Duration::ZERO));
        let position = store.read(move |store| store.position_at(then, now)).await?;
        let time = MilliSecondsSinceUnixEpoch(UInt::new_saturating(then));
        Ok(position.map(|position| Self { position, time }))
    }

    /// Where the room's log ended then.
    pub(crate) fn row_in(self, view: &View) -> Result<LogIndex> {
        Ok(view.mark(self.position)?.map_or(LogIndex::MIN, |mark| mark.log_end))
    }
}

/// Notes the time, unless nothing has been saved since the last note at `noted`.
pub(crate) async fn note_time(store: &Store, noted: &mut Option<StreamPosition>) -> Result<()> {
    if *noted != Some(store.position()) {
        let mut batch = Batch::default();
        batch.record_time(ago(Duration::ZERO));
        *noted = Some(store.commit(batch).await?);
    }
    Ok(())
}

/// Dates what was saved last, which would otherwise count its age from the next start.
pub async fn note_stop(store: &Store) -> Result<()> {
    note_time(store, &mut None).await
}

/// In milliseconds since 1970.
pub(crate) fn ago(age: Duration) -> u64 {
    let now = u64::from(MilliSecondsSinceUnixEpoch::now().get());
    now.saturating_sub(age.as_millis().try_into().unwrap_or(u64::MAX))
}
