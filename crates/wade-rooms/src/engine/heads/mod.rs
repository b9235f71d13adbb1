//! The room's heads: which events count as one, and the current state that they resolve to.

mod contested;
pub(super) mod current_state;
pub(super) mod merge_queue;
pub(super) mod non_members;
pub(super) mod removed_senders;
pub(super) mod resolve;
pub(super) mod room_heads;
pub(super) mod tips;
mod traced;
