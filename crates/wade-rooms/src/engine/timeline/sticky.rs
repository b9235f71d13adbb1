//! Keeping the list of [sticky events](crate::sticky) up with each commit. Nothing else in the engine reads it.

use std::sync::Arc;

use wade_store::rooms::Display;

use super::Timeline;
use crate::{Result, sticky::Stickiness};

impl Timeline<'_> {
    /// An event may get its row long after it was stored, or its content long after its row.
    pub(crate) fn note_sticky_events(&mut self) -> Result<()> {
        let mut changed = Vec::new();
        for event in self.base.buffer.uncommitted_events() {
            if let Some(stickiness) = Stickiness::of(event) {
                changed.push((event.index, Some(stickiness)));
            }
        }
        changed.sort_by_key(|(event, _)| *event);
        let rows = self
            .base
            .buffer
            .uncommitted_rows()
            .filter(|it| self.own.sticky.0.contains_key(&it.event));
        changed.extend(rows.map(|row| (row.event, None)));
        for (event, new) in changed {
            let is_shown =
                self.base.row_of(event)?.is_some_and(|row| row.display != Display::Hidden);
            let all = Arc::make_mut(&mut self.own.sticky);
            new.into_iter().for_each(|new| all.add(event, new));
            if let Some(stickiness) = all.0.get_mut(&event).filter(|_| is_shown) {
                self.base.log.count_notice();
                stickiness.notice = Some(self.base.log.notices());
            }
        }
        Ok(())
    }
}
