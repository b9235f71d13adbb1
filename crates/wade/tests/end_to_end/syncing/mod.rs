//! `/sync`, as seen by clients that add their syncs up.

mod corrections;
mod follower;
mod partial;
mod stream;
