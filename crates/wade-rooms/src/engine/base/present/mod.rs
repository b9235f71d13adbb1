//! The room as it is now. Only `heads`, `told` and `flows` may change that.

mod current_state;
pub(super) mod room_heads;

use self::{current_state::CurrentState, room_heads::RoomHeads};
use super::saved::impl_part;
use crate::{Result, cache::ReadCache};

/// The heads, and the state that they resolve to.
pub(crate) struct Present {
    pub(crate) heads: RoomHeads,
    pub(crate) current: CurrentState,
}

impl Present {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self { heads: RoomHeads::load(cache)?, current: CurrentState::load(cache)? })
    }
}

impl_part!(Present { parts: [heads, current] });
