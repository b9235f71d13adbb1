//! Judging a state that a peer has told, against what we hold and what others tell.

mod across_a_gap;
mod denials;
pub(super) mod disputed_past;
mod doubtful_words;
pub(super) mod from_a_cut;
mod future_entries;
mod later_states;
mod missing_entries;
mod moderators;
pub(super) mod peer_state;
pub(super) mod standing;
pub(super) mod supplied;
