//! Joining before we have the room's state, and correcting our verdicts once we have it.

pub(super) mod forgery;
pub(super) mod gather;
pub(super) mod join;
mod leftovers;
mod passed_over;
pub(super) mod reauthorize;
pub(super) mod recent_ends;
mod sealing;
pub(super) mod unchecked_auth;
pub(super) mod unconfirmed_auth;
pub(crate) mod unproven;
pub(super) mod unproven_power;
mod untold_auth;
