//! Storing events, and giving them their verdicts: what allows an event, and what that rests on.
//!
//! It changes neither the heads nor the destinations, and does not decide where an event is shown.

mod auth_substitutes;
mod authorize;
pub(super) mod below_join;
mod cascade;
mod checkpoints;
mod claimed_levels;
mod create_event;
mod doubtful_levels;
pub(super) mod expired;
mod forgery;
pub(super) mod gather;
mod grounds;
mod outliers;
mod outside_tips;
mod replaced_states;
mod restrictions;
pub(super) mod soft_failure;
mod state_at_join;
mod stripped_state;
pub(super) mod unconfirmed_auth;
mod unproven;
mod untold_auth;
mod withheld;

pub use self::{auth_substitutes::Credence, forgery::Authenticity, gather::MemberBatch};
use self::{
    auth_substitutes::{Keyless, Substitutes},
    stripped_state::StrippedState,
    withheld::Closures,
};
pub(super) use self::{
    authorize::Parents,
    checkpoints::{checkpoint_field, heads_before},
    soft_failure::is_removal,
};
use crate::{
    ClaimedLevels, Result,
    cache::ReadCache,
    engine::base::{Audience, Base, Present, Saved, impl_part},
};

/// Stores and authorizes events.
pub(crate) struct Judge<'a> {
    pub(super) base: &'a mut Base,
    pub(super) present: &'a Present,
    pub(super) audience: &'a Audience,
    pub(super) own: &'a mut JudgeState,
}

/// The records that belong to this module.
pub(crate) struct JudgeState {
    pub(super) keyless: Keyless,
    pub(super) substitutes: Saved<Substitutes>,
    /// The number of the last event that came after something had stood in for it.
    pub(super) last_late_auth: Saved<u32>,
    pub(super) stripped: StrippedState,
    pub(super) claimed_levels: Saved<ClaimedLevels>,
    closures: Closures,
}

impl JudgeState {
    pub(super) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            keyless: Keyless::new(),
            substitutes: Saved::load(cache, "stand-ins")?,
            last_late_auth: Saved::load(cache, "last late auth event")?,
            stripped: StrippedState::load(cache)?,
            claimed_levels: Saved::load(cache, "claimed levels")?,
            closures: Closures::load(cache)?,
        })
    }
}

impl_part!(JudgeState {
    parts: [substitutes, last_late_auth, stripped, claimed_levels, closures],
    rest: [keyless],
});
