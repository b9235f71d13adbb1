//! What is still to be done. A module that cannot call upwards leaves a note here.

pub(super) mod absent_parents;
pub(super) mod ahead;
pub(super) mod faults;
pub(crate) mod gap_notices;
pub(super) mod gaps;
pub(super) mod history_order;
pub(super) mod merge_queue;
pub(super) mod merges;
pub(crate) mod overflow;
pub(super) mod reauthorizer;
mod redacted_levels;
pub(super) mod shelf;
mod shelf_quota;
mod tips;

use self::{
    absent_parents::AbsentParents, ahead::Ahead, faults::Faults, gap_notices::GapNotices,
    gaps::Gaps, history_order::HistoryOrder, merges::Merges, reauthorizer::Reauthorizer,
    redacted_levels::LevelsToReview, shelf::Shelf, shelf_quota::ShelfQuota, tips::TipTracker,
};
use super::{
    log::Log,
    saved::{Saved, impl_part},
};
use crate::{Result, cache::ReadCache};

/// What waits, beside the pending events themselves.
pub(crate) struct Agenda {
    pub(crate) absent: AbsentParents,
    pub(crate) ahead: Ahead,
    pub(crate) shelf: Shelf,
    pub(crate) shelf_quota: ShelfQuota,
    pub(crate) faults: Faults,
    pub(crate) reauth: Reauthorizer,
    pub(crate) merges: Merges,
    pub(crate) gap_notices: GapNotices,
    pub(crate) redacted_levels: Saved<LevelsToReview>,
    pub(crate) gaps: Gaps,
    pub(crate) tips: TipTracker,
    pub(crate) history_order: HistoryOrder,
}

impl Agenda {
    pub(super) fn load(cache: &ReadCache, log: &Log) -> Result<Self> {
        Ok(Self {
            absent: AbsentParents::default(),
            ahead: Ahead::load(cache, log.end())?,
            shelf: Shelf::default(),
            shelf_quota: ShelfQuota::load(cache)?,
            faults: Faults::default(),
            reauth: Reauthorizer::load(cache)?,
            merges: Merges::new(cache.version.get()),
            gap_notices: GapNotices::load(cache)?,
            redacted_levels: Saved::load(cache, "levels to review")?,
            gaps: Gaps::load(cache, log.participation())?,
            tips: TipTracker::load(cache)?,
            history_order: HistoryOrder::load(cache)?,
        })
    }
}

impl_part!(Agenda {
    parts: [
        ahead,
        shelf,
        shelf_quota,
        reauth,
        gap_notices,
        redacted_levels,
        gaps,
        tips,
        history_order,
    ],
    rest: [absent, faults, merges],
});
