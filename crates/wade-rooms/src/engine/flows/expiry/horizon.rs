//! Moving the horizon, before which events have expired.

use ruma::MilliSecondsSinceUnixEpoch;
use wade_graph::Graph;
use wade_store::rooms::LogIndex;

use crate::{
    Result,
    engine::{Engine, judge::heads_before},
};

impl Engine {
    /// See [`crate::Room::expire_before`].
    pub(crate) fn expire_before(
        &mut self,
        row: LogIndex,
        received_before: MilliSecondsSinceUnixEpoch,
    ) -> Result<()> {
        let row = row.max(LogIndex::start_of(row.participation())).min(self.base.log.end());
        if self.base.join.is_partial()
            || self.base.agenda.reauth.is_under_way()
            || row <= self.base.horizon.shown_from
        {
            return Ok(());
        }
        self.base.horizon.shown_from = row;
        self.base.horizon.received_before = received_before.get().into();

        let last = row.min(self.base.log.end().previous());
        let checkpoint = LogIndex(last.0 - last.0 % self.base.cache().tuning.checkpoint_every);
        // A participation that ended under partial state has none.
        let Some(heads) = heads_before(self.base.cache(), checkpoint)? else {
            let start = LogIndex::start_of(row.participation());
            self.base.horizon.kept_from = self.base.horizon.kept_from.max(start);
            return Ok(());
        };
        self.base.horizon.kept_from = checkpoint;
        if checkpoint > self.base.log.start() {
            for head in heads.indexes() {
                let head = self.base.buffer.event(head)?;
                self.base.log.pass_join_boundary(&head, received_before);
            }
        }
        Ok(())
    }
}
