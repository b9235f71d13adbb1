//! Joining before we have the room's state, and going on to full state.

mod further_joins;
mod leftovers;
pub(super) mod partial_state;
mod participation;
mod returning;
