//! Parents that an import left out, and for which it opened no gap (journal/bugs/an-import-kept-a-hole-in-a-side-branch.md).
//!
//! No gap can be opened afterwards, since clients' tokens name the rows. So a room that an earlier version
//! has imported is read once, and such parents are fetched as missing events and placed like late ones.

use std::collections::BTreeSet;

use ruma::api::Direction;
use wade_graph::{EventHash, EventIndex, Graph};
use wade_store::rooms::{Display, HistoryIndex, LogIndex};

use super::Upgrade;
use crate::{
    NeededAs, Result,
    ancestry::parents,
    cache::ReadCache,
    engine::base::{Saved, impl_part},
};

const SCANNED_IN_A_TURN: usize = 256;

pub(crate) struct ImportHoles {
    scanned_until: Saved<LogIndex>,
    pub(super) end_of_import: LogIndex,
    /// Each with its child. Those that have come are forgotten at the next start.
    found: Saved<BTreeSet<(EventHash, EventIndex)>>,
}

impl ImportHoles {
    pub(super) fn load(cache: &ReadCache) -> Result<Self> {
        let imported = cache.store.mark(cache.number, cache.store.last_reserved_position())?;
        Ok(Self {
            scanned_until: Saved::load(cache, "scanned for holes until")?,
            end_of_import: imported.map_or(LogIndex::MIN, |(_, mark)| mark.log_end),
            found: Saved::load(cache, "holes of an import")?,
        })
    }

    pub(crate) fn skip_scan(&mut self) {
        *self.scanned_until = LogIndex::MAX;
    }

    pub(super) fn has_work(&self) -> bool {
        *self.scanned_until < self.end_of_import
    }
}

impl_part!(ImportHoles { parts: [scanned_until, found], rest: [end_of_import] });

impl Upgrade<'_> {
    pub(super) fn scan_for_import_holes(&mut self) -> Result<()> {
        if !self.0.older.import_holes.has_work() {
            return Ok(());
        }
        let (cache, holes) = (self.0.base.cache(), &self.0.older.import_holes);
        let rest = *holes.scanned_until..holes.end_of_import;
        let rows = cache.store.log(
            cache.number,
            rest,
            Direction::Forward,
            Display::Hidden,
            SCANNED_IN_A_TURN,
        )?;
        // Once history expires, a parent that we lack may be one that we have had.
        let Some(last) = rows.last().filter(|_| !self.0.base.horizon.closes_gap(1)) else {
            self.0.older.import_holes.skip_scan();
            return Ok(());
        };
        *self.0.older.import_holes.scanned_until = last.log_index.next();
        let left_to_backfill = self.0.base.agenda.gaps.frontiers();
        let is_imported = |row: LogIndex| row >= LogIndex::start_of(row.participation());
        for row in rows.iter().filter(|row| is_imported(row.log_index)) {
            let child = self.0.base.buffer.event(row.event)?;
            for parent in parents(&child).filter(|it| !left_to_backfill.contains(it)) {
                if !self.0.base.buffer.meta(child.index)?.is_rejected()
                    && self.seek_import_hole(parent, child.index)?
                {
                    self.0.older.import_holes.found.insert((parent, child.index));
                    self.0
                        .base
                        .agenda
                        .history_order
                        .put_parents_before(&child, HistoryIndex::of(row.log_index));
                    self.0.heads().supersede_predecessors(&child)?;
                }
            }
        }
        Ok(())
    }

    pub(crate) fn resume_seeking_import_holes(&mut self) -> Result<()> {
        for (parent, child) in self.0.older.import_holes.found.clone() {
            if self.0.base.horizon.closes_gap(1) || !self.seek_import_hole(parent, child)? {
                self.0.older.import_holes.found.remove(&(parent, child));
            }
        }
        Ok(())
    }

    /// Says whether `parent` has no row, and so is a hole.
    fn seek_import_hole(&mut self, parent: EventHash, child: EventIndex) -> Result<bool> {
        let stored = self.0.base.buffer.find_meta_of(parent)?;
        if stored.is_some_and(|(_, meta)| meta.log_index.is_some()) {
            return Ok(false);
        }
        let (child, id) = (self.0.base.buffer.event(child)?, parent.event_id());
        let origin = self.0.base.author_or_us(&child);
        match stored {
            Some(_) => self.0.base.request_parent(&id, &child, &origin)?,
            None => {
                let request = self.0.base.request(NeededAs::Hole, &child, &origin);
                self.0.base.pending.seek(&id, request)
            }
        }
        Ok(true)
    }
}
