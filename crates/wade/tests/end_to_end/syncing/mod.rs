//! `/sync`, as seen by clients that add their syncs up.

mod account_data;
mod corrections;
mod filters;
mod follower;
mod gaps;
mod held_on_return;
mod hidden_successors;
mod late;
mod long_polls;
mod partial;
mod redacted_state;
mod sleepers;
mod sliding;
mod stream;
