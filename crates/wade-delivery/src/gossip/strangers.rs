//! How many servers outside the room we ask for keys on our neighbours' word.
//!
//! A name is passed on before anything is checked, so one line from one member has every Wade
//! server in the room connect to it. A true newcomer is in the room a moment later (journal/gossip.md).

use std::time::{Duration, Instant};

use ruma::{OwnedServerName, ServerName};

/// While there are so many, each hop asks for a key only when the event has come.
pub(super) const MAX_UNPROVEN: usize = 16;
pub(super) const HELD_AGAINST_THE_ROOM: Duration = Duration::from_mins(10);

/// Those that were named and have not turned up, in one room.
#[derive(Default)]
pub(super) struct Strangers(Vec<(OwnedServerName, Instant)>);

impl Strangers {
    pub(super) fn may_ask(
        &mut self,
        now: Instant,
        server: &ServerName,
        is_in_room: impl Fn(&ServerName) -> bool,
    ) -> bool {
        self.0.retain(|(name, named)| !is_in_room(name) && now < *named + HELD_AGAINST_THE_ROOM);
        let is_new = self.0.len() < MAX_UNPROVEN && self.0.iter().all(|(name, _)| name != server);
        if is_new {
            self.0.push((server.to_owned(), now));
        }
        is_new || is_in_room(server)
    }
}
