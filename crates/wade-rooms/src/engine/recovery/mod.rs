//! Recovering from events that were lost with a disk, here or elsewhere.

pub(super) mod catching_up;
pub(super) mod join_confirmation;
mod lost_removals;
