//! Who hears of the room's events. Only `outbox`, `told` and `flows` may change that.

mod announced;
mod outbox;

use ruma::ServerName;
use wade_graph::RoomState;

use self::{announced::Announced, outbox::Outbox};
use super::saved::impl_part;
use crate::{Result, cache::ReadCache};

/// The servers and the local users who are told of events.
pub(crate) struct Audience {
    pub(crate) outbox: Outbox,
    pub(crate) announced: Announced,
}

impl Audience {
    pub(crate) fn load(cache: &ReadCache, state: RoomState, us: &ServerName) -> Result<Self> {
        Ok(Self { outbox: Outbox::load(cache)?, announced: Announced::load(cache, state, us)? })
    }
}

impl_part!(Audience { parts: [outbox], rest: [announced] });
