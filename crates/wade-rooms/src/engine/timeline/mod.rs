//! What clients are shown, and in which order.
//!
//! It changes neither the heads nor the destinations, so nothing that is shown or hidden here can
//! change the room's state.

pub(crate) mod ahead;
mod anchors;
pub(super) mod backdated;
mod crossed_redactions;
mod display;
pub(super) mod early_messages;
mod early_order;
mod evasion;
pub(super) mod filled_gaps;
pub(super) mod history_order;
pub(super) mod known_ancestors;
mod member_lines;
mod new_rows;
pub(super) mod open_gaps;
mod passed;
pub(super) mod policy;
pub(super) mod redaction;
mod removed_redactors;
mod sender_order;
pub(super) mod senders_who_were_out;
pub(super) mod stalled;
mod standing;
mod state_before_gap;
mod sticky;

use std::sync::Arc;

pub use self::ahead::Glimpse;
use self::{
    anchors::Anchors, backdated::Backdated, early_messages::EarlyMessages, filled_gaps::FilledGaps,
    open_gaps::OpenGaps, policy::Policy, removed_redactors::StateRedactions,
    sender_order::SenderOrder, stalled::StalledMessages,
};
pub(super) use self::{display::Finding, policy::unsent_field, standing::Standing};
use crate::{
    Result,
    cache::ReadCache,
    engine::{
        base::{Audience, Base, Present, Saved, impl_part},
        judge::{Judge, JudgeState},
    },
    sticky::StickyEvents,
};

/// Decides what is shown, and where.
pub(crate) struct Timeline<'a> {
    pub(super) base: &'a mut Base,
    pub(super) present: &'a Present,
    pub(super) audience: &'a Audience,
    pub(super) judge: &'a mut JudgeState,
    pub(super) own: &'a mut TimelineState,
}

impl Timeline<'_> {
    fn judge(&mut self) -> Judge<'_> {
        Judge { base: self.base, present: self.present, audience: self.audience, own: self.judge }
    }
}

/// The records that belong to this module.
pub(crate) struct TimelineState {
    pub(super) sender_order: SenderOrder,
    pub(super) early: EarlyMessages,
    pub(super) stalled: StalledMessages,
    pub(super) open_gaps: OpenGaps,
    pub(super) filled_gaps: FilledGaps,
    pub(super) policy: Policy,
    pub(super) sticky: Saved<Arc<StickyEvents>>,
    pub(super) anchors: Anchors,
    pub(super) backdated: Backdated,
    pub(super) state_redactions: StateRedactions,
}

impl TimelineState {
    pub(super) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            sender_order: SenderOrder::load(cache)?,
            early: EarlyMessages::default(),
            stalled: StalledMessages::default(),
            open_gaps: OpenGaps::load(cache)?,
            filled_gaps: FilledGaps::load(cache)?,
            policy: Policy::default(),
            sticky: Saved::load(cache, StickyEvents::FIELD)?,
            anchors: Anchors::load(cache)?,
            backdated: Backdated::load(cache)?,
            state_redactions: Default::default(),
        })
    }
}

impl_part!(TimelineState {
    parts: [sender_order, open_gaps, filled_gaps, policy, sticky, anchors, backdated],
    rest: [early, stalled, state_redactions],
});
