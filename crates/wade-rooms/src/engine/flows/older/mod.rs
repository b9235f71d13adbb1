//! What the engine does only because an earlier build may have written its database.
//!
//! Released data needs all of it, and no rule calls any of it. [Records](records) are converted as the room is
//! loaded. What takes a pass over the room is done a slice in each turn.
//!
//! A mere change of layout is converted where its record is loaded: see [`Saved::load_or_upgrade`].

mod forgotten_rows;
mod import_holes;
mod records;

use wade_graph::{EventIndex, Graph};
use wade_store::rooms::LogIndex;

use self::import_holes::ImportHoles;
use crate::{
    Result,
    cache::ReadCache,
    engine::{
        Engine,
        base::{Saved, impl_part},
    },
};

const EVENTS_IN_A_TURN: usize = 8192;
const ALL_EVENTS: u32 = u32::MAX;

/// How far each pass has come.
pub(crate) struct Older {
    /// For state events without their content, of which there was no list.
    events_scanned: Saved<u32>,
    /// For [`forgotten_rows`].
    rows_scanned: Saved<LogIndex>,
    pub(super) import_holes: ImportHoles,
}

impl Older {
    pub(super) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            events_scanned: Saved::load(cache, "scanned for stripped state")?,
            rows_scanned: Saved::load(cache, "scanned for hidden rows until")?,
            import_holes: ImportHoles::load(cache)?,
        })
    }

    /// For a room that this build has begun.
    pub(super) fn skip_scans(&mut self) {
        (*self.events_scanned, *self.rows_scanned) = (ALL_EVENTS, LogIndex::MAX);
    }

    pub(super) fn has_work(&self) -> bool {
        *self.events_scanned != ALL_EVENTS
            || *self.rows_scanned != LogIndex::MAX
            || self.import_holes.has_work()
    }
}

impl_part!(Older { parts: [events_scanned, rows_scanned, import_holes] });

/// Brings a room up to date with this build.
pub(super) struct Upgrade<'a>(pub(super) &'a mut Engine);

impl Upgrade<'_> {
    /// Takes each unfinished pass one slice further.
    pub(super) fn scan(&mut self) -> Result<()> {
        self.scan_for_import_holes()?;
        self.scan_for_forgotten_rows()?;
        self.scan_for_stripped_state()
    }

    fn scan_for_stripped_state(&mut self) -> Result<()> {
        let (cache, from) = (self.0.base.cache(), *self.0.older.events_scanned);
        if from == ALL_EVENTS {
            return Ok(());
        }
        let step = cache.store.stripped_state(cache.number, EventIndex(from), EVENTS_IN_A_TURN)?;
        let (found, next) = step.unwrap_or((Vec::new(), EventIndex(ALL_EVENTS)));
        *self.0.older.events_scanned = next.0;
        for index in found {
            let event = self.0.base.buffer.event(index)?;
            self.0.judge().note_stripped(&event)?;
        }
        Ok(())
    }
}
