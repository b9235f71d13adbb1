//! History from before our join, which never counts in the current state.

mod authorize;
mod backfill;
mod backlog;
pub(super) mod cut_off_rows;
mod disproved;
mod excerpts;
mod first_screen;
pub(super) mod hidden_before;
mod page;
mod side_branches;
mod state_requests;
mod states;
mod unknown_senders;
mod unserved;
mod unsettled;

pub use self::backfill::{Backfilled, Giver, History, Stop};
pub(super) use self::{authorize::BackfillAuth, backlog::Backlog, states::MOST_DERIVED};
use crate::{
    Result,
    cache::ReadCache,
    engine::{
        base::{Audience, Base, Flags, Present, Saved, impl_part},
        judge::{Judge, JudgeState},
        timeline::{Timeline, TimelineState},
    },
};

/// Takes in the events from before our join.
pub(crate) struct Backfill<'a> {
    pub(super) base: &'a mut Base,
    pub(super) present: &'a Present,
    pub(super) audience: &'a Audience,
    pub(super) judge: &'a mut JudgeState,
    pub(super) timeline: &'a mut TimelineState,
    pub(super) own: &'a mut HistoryState,
}

impl Backfill<'_> {
    fn judge(&mut self) -> Judge<'_> {
        Judge { base: self.base, present: self.present, audience: self.audience, own: self.judge }
    }

    fn timeline(&mut self) -> Timeline<'_> {
        Timeline {
            base: self.base,
            present: self.present,
            audience: self.audience,
            judge: self.judge,
            own: self.timeline,
        }
    }
}

/// The records that belong to this module.
pub(crate) struct HistoryState {
    pub(super) backlog: Saved<Backlog>,
    /// The old messages that [await full state](Backfill::reconsider_unknown_senders).
    pub(super) of_unknown_senders: Flags,
}

impl HistoryState {
    pub(super) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            backlog: Saved::load(cache, "backlog")?,
            of_unknown_senders: Flags::named("of unknown senders"),
        })
    }
}

impl_part!(HistoryState { parts: [backlog, of_unknown_senders] });
