//! The gap before each participation, which [backfill](crate::engine::history) fills.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use serde::{Deserialize, Serialize};
use wade_graph::{EventHash, EventIndex};
use wade_store::rooms::LogIndex;

use super::overflow::Overflow;
use crate::{
    Gap, Result,
    cache::ReadCache,
    engine::base::{
        Base,
        flags::Flags,
        levels::LevelsInForce,
        saved::{Saved, impl_part},
    },
    history_gap::{FIRST_SCREEN_FIELD, Unsettled, gap_field, unsettled_field},
};

/// Parents that nobody serves would otherwise pile up. Any more [wait their turn](super::overflow).
pub(crate) const FRONTIER_LIMIT: usize = 500;

/// How far the rows of a gap are in the order of their depths, which spares most gaps the
/// [sorting](crate::engine::history::cut_off_rows).
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum DepthOrder {
    V1 {
        least_depth: u64,
        /// Since the last sorting, a row has been put before a shallower one.
        is_broken: bool,
    },
}

/// The gap before each participation.
pub(crate) struct Gaps {
    pub(crate) each: BTreeMap<u32, GapRecords>,
    pub(crate) waiting: WaitingBranches,
    /// See [`FIRST_SCREEN_FIELD`].
    pub(crate) first_screen: Saved<Option<LogIndex>>,
}

pub(crate) struct GapRecords {
    pub(crate) gap: Saved<Gap>,
    pub(crate) levels: Saved<LevelsInForce>,
    pub(crate) unsettled: Saved<Option<Unsettled>>,
    pub(crate) depths: Saved<Option<DepthOrder>>,
    pub(crate) overflow: Overflow,
}

impl Gaps {
    pub(crate) fn load(cache: &ReadCache, participation: u32) -> Result<Self> {
        let (waiting, first_screen) =
            (WaitingBranches::load(cache)?, Saved::load(cache, FIRST_SCREEN_FIELD)?);
        let mut gaps = Self { each: BTreeMap::new(), waiting, first_screen };
        (1..=participation).try_for_each(|it| gaps.get(cache, it).map(drop))?;
        Ok(gaps)
    }

    pub(crate) fn frontiers(&self) -> BTreeSet<EventHash> {
        let ids = self.each.values().flat_map(|GapRecords { gap, .. }| &gap.frontier);
        ids.filter_map(|id| EventHash::of(id)).collect()
    }

    pub(crate) fn get(&mut self, cache: &ReadCache, participation: u32) -> Result<&mut GapRecords> {
        Ok(match self.each.entry(participation) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(GapRecords {
                gap: Saved::load(cache, &gap_field(participation))?,
                levels: Saved::load(cache, &format!("levels in gap {participation}"))?,
                unsettled: Saved::load(cache, &unsettled_field(participation))?,
                depths: Saved::load(cache, &format!("depths in gap {participation}"))?,
                overflow: Overflow::load(cache, participation)?,
            }),
        })
    }
}

impl_part!(GapRecords { parts: [gap, levels, unsettled, depths, overflow] });

impl_part!(Gaps { parts: [waiting, first_screen, each] });

pub(crate) struct WaitingBranches {
    pub(crate) events: Flags,
    pub(crate) span: Saved<Option<Span>>,
}

/// No event outside it waits.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Span {
    V1 { first: EventIndex, last: EventIndex },
}

impl WaitingBranches {
    pub(super) fn load(cache: &ReadCache) -> Result<Self> {
        let span = Saved::load(cache, "span of waiting branches")?;
        Ok(Self { events: Flags::named("waiting branches"), span })
    }
}

impl_part!(WaitingBranches { parts: [events, span] });

impl Base {
    /// Has history fetched back to the previous participation, or for [so many events](crate::history_gap::MOST_UNASKED).
    pub(crate) fn request_recent_history(&mut self) -> Result<()> {
        self.agenda.gaps.get(&self.buffer.cache, self.log.participation())?.gap.ancestry.want_all();
        Ok(())
    }
}
