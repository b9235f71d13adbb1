//! Joining before we have the room's state, and correcting our verdicts once we have it.

pub(super) mod bridges;
pub(super) mod forgery;
mod forgone;
pub(super) mod from_creation;
pub(super) mod gather;
mod guesses;
pub(super) mod join;
mod known_parents;
mod late_parents;
mod leftovers;
mod passed_over;
pub(super) mod reauthorize;
pub(super) mod recent_ends;
mod sealing;
mod state_at_join;
pub(super) mod state_unavailable;
pub(super) mod supplied_state;
mod suspect_states;
pub(super) mod unchecked_auth;
pub(super) mod unconfirmed_auth;
pub(crate) mod unproven;
mod untold_auth;
pub(super) mod unused_states;
