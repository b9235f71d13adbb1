//! The one place where a room calls a state full (ruling 4).

use wade_graph::{FullState, State};

/// For a state that a peer has listed in full, or that was computed from such states alone.
#[expect(clippy::disallowed_methods, reason = "this is the room")]
pub(crate) fn full(state: State) -> FullState {
    FullState::declare(state)
}
