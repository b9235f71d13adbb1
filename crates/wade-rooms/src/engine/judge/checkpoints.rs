//! Noting the heads now and then, so that a re-authorization can start from there.

use wade_store::rooms::LogIndex;

use super::Judge;
use crate::{
    Result,
    cache::ReadCache,
    engine::base::{Behind, Heads},
};

impl Judge<'_> {
    /// Saves the re-authorization's heads, or else the room's own, as they are just before
    /// `log_index`.
    pub(crate) fn checkpoint_if_due(
        &mut self,
        log_index: LogIndex,
        of_reauth: Option<(&Heads, &Behind)>,
    ) {
        if log_index.0.is_multiple_of(self.base.cache().tuning.checkpoint_every)
            || log_index == self.base.log.floor()
        {
            let heads = of_reauth.unwrap_or((&self.present.heads, self.present.heads.behind()));
            let room = self.base.buffer.cache.number;
            self.base.buffer.batch.set_room_field(room, &checkpoint_field(log_index), &heads);
        }
    }
}

pub(crate) fn checkpoint_field(log_index: LogIndex) -> String {
    format!("heads before {}", log_index.0)
}

/// The heads that were saved just before `checkpoint`, if it is one.
pub(crate) fn heads_before(cache: &ReadCache, checkpoint: LogIndex) -> Result<Option<Heads>> {
    let saved = cache.store.room_field(cache.number, &checkpoint_field(checkpoint))?;
    Ok(saved.map(|(heads, _): (Heads, Behind)| heads))
}
