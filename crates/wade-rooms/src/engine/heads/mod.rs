//! The room's heads: which events count as one, and the current state that they resolve to.
//!
//! It knows nothing of timelines, and does not change who is owed what.

mod advance;
mod contested;
pub(super) mod current_state;
pub(crate) mod non_members;
pub(super) mod removed_senders;
pub(super) mod tips;
mod traced;

use self::non_members::Outsiders;
pub(super) use self::{removed_senders::Pass, tips::strangers};
use crate::engine::{
    base::{Audience, Base, Present},
    judge::{Judge, JudgeState},
};

/// Decides which events count, and resolves the current state.
pub(crate) struct HeadKeeper<'a> {
    pub(super) base: &'a mut Base,
    pub(super) present: &'a mut Present,
    pub(super) audience: &'a Audience,
    pub(super) judge: &'a mut JudgeState,
    pub(super) own: &'a mut HeadsState,
}

impl HeadKeeper<'_> {
    fn judge(&mut self) -> Judge<'_> {
        Judge { base: self.base, present: self.present, audience: self.audience, own: self.judge }
    }
}

/// The records that belong to this module.
#[derive(Default)]
pub(crate) struct HeadsState {
    pub(super) outsiders: Outsiders,
}
