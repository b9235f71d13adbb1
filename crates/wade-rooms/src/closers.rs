//! The events that wait, and that may close the messages after them to other servers.
//!
//! Only a few ancestors of a message without a state are looked at before it is given out. These are
//! listed, so that they are found however far back they lie.

use ruma::{OwnedServerName, ServerName, events::TimelineEventType};
use wade_graph::{Event, EventIndex, HistoryVisibility, Membership};

/// Leaves and bans, under their target's server, and ACLs and stricter history visibilities, under `None`.
/// Cheap to clone.
#[derive(Clone, Debug, Default)]
pub(crate) struct Closers(imbl::OrdSet<(Option<OwnedServerName>, EventIndex)>);

impl Closers {
    pub(crate) fn insert(&mut self, event: &Event) {
        self.0.extend(entry(event));
    }

    pub(crate) fn remove(&mut self, event: &Event) {
        entry(event).map(|entry| self.0.remove(&entry));
    }

    pub(crate) fn of(&self, server: Option<&ServerName>) -> impl Iterator<Item = EventIndex> {
        let key = |index| (server.map(ToOwned::to_owned), EventIndex(index));
        self.0.range(key(0)..=key(u32::MAX)).map(|&(_, index)| index)
    }
}

fn entry(event: &Event) -> Option<(Option<OwnedServerName>, EventIndex)> {
    if matches!(event.membership(), Some(Membership::Leave | Membership::Ban)) {
        return Some((Some(event.target()?.server_name().to_owned()), event.index));
    }
    let may_close = match event.kind() {
        TimelineEventType::RoomHistoryVisibility => {
            HistoryVisibility::set_by(event) < HistoryVisibility::Shared
        }
        kind => *kind == TimelineEventType::RoomServerAcl,
    };
    (may_close && event.state_key() == Some("")).then_some((None, event.index))
}
