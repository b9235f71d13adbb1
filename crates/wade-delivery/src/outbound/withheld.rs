//! Events that were left out for a peer because our state was in doubt.
//!
//! The peer's cursor moves on, so that it gets all else. It goes back for them each time that the state
//! becomes surer, and until then they count as undelivered, also on disk.

use std::collections::HashMap;

use ruma::{OwnedServerName, ServerName};
use wade_rooms::{OutboxIndex, Status};

/// How sure we are of a room's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Certainty {
    /// No witness has yet said which servers are in the room.
    Unlisted,
    Partial,
    Unwitnessed,
    /// We know of restrictions that we cannot count. So many others have been lifted.
    Restricted(u64),
    #[default]
    Witnessed,
}

impl Certainty {
    pub(super) fn of(status: &Status) -> Self {
        match (status.state.is_partial(), status.is_unwitnessed()) {
            (_, true) if status.awaits_second_list => Self::Unlisted,
            (true, _) => Self::Partial,
            (false, true) => Self::Unwitnessed,
            _ if status.withholds_from_a_server() => Self::Restricted(status.restrictions_lifted()),
            (false, false) => Self::Witnessed,
        }
    }
}

/// The first event that was left out, and how sure we were then.
#[derive(Clone, Copy, Debug)]
pub(super) struct Omission {
    pub(super) from: OutboxIndex,
    pub(super) certainty: Certainty,
}

#[derive(Default)]
pub(super) struct Withheld(HashMap<OwnedServerName, Omission>);

impl Withheld {
    pub(super) fn note(&mut self, peer: OwnedServerName, new: Omission) {
        let Omission { from, certainty } = self.0.entry(peer).or_insert(new);
        (*from, *certainty) = (new.from.min(*from), new.certainty.min(*certainty));
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&OwnedServerName, OutboxIndex)> {
        self.0.iter().map(|(peer, omission)| (peer, omission.from))
    }

    /// Where `peer` must go back to, if we are surer `now`. A transaction that is still under way
    /// would undo that, so its `cursor` must have passed the place.
    pub(super) fn take_if_due(
        &mut self,
        peer: &ServerName,
        cursor: OutboxIndex,
        now: Certainty,
    ) -> Option<OutboxIndex> {
        self.0.get(peer).filter(|it| it.certainty < now && it.from < cursor)?;
        self.0.remove(peer).map(|it| it.from)
    }
}
