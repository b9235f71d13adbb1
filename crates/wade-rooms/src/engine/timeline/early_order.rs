//! The order in which messages are [shown early](super::early_messages).
//!
//! Each message has a time of its own until which it may wait. Whichever is due first, it is shown
//! after its ancestors that we hold, and after its sender's earlier messages. One that passes a missing
//! event may descend from anybody's earlier messages by way of that, so it is shown after those too.

use std::collections::BTreeMap;

use ruma::{EventId, MilliSecondsSinceUnixEpoch, OwnedEventId};
use wade_graph::{EventHash, Pdu};
use wade_store::rooms::SenderKey;

use super::Timeline;
use crate::Result;

/// The pending events that have not been considered for showing, and some that are no longer pending.
#[derive(Default)]
pub(crate) struct Unshown {
    by_sender: BTreeMap<Key, MilliSecondsSinceUnixEpoch>,
    /// The messages among them, each with its time.
    by_depth: BTreeMap<(u64, EventHash), MilliSecondsSinceUnixEpoch>,
}

/// Its sender, whether it is a message, its depth and its hash.
type Key = (SenderKey, bool, u64, EventHash);

fn key(event: &Pdu) -> Key {
    (SenderKey::of(event.sender()), event.state_key().is_none(), event.depth(), event.hash())
}

impl Unshown {
    fn insert(&mut self, event: &Pdu) {
        let (key @ (_, is_message, depth, hash), time) = (key(event), event.origin_server_ts());
        self.by_sender.insert(key, time);
        self.by_depth.extend(is_message.then_some(((depth, hash), time)));
    }

    /// Says whether it was there.
    fn remove(&mut self, key @ &(.., depth, hash): &Key) -> bool {
        self.by_depth.remove(&(depth, hash));
        self.by_sender.remove(key).is_some()
    }

    /// The messages that are shallower than `event` and no later, by depth. None is given twice.
    fn take_older_than(&mut self, event: &Pdu) -> Vec<EventHash> {
        let shallower = ..(event.depth(), EventHash([0; 32]));
        let older =
            self.by_depth.extract_if(shallower, |_, time| *time <= event.origin_server_ts());
        older.map(|((_, hash), _)| hash).collect()
    }

    /// Takes the shallowest message of the same sender, if both its depth and its time say that it is
    /// the earlier. Anybody can pull depths down.
    fn take_earlier_than(&mut self, event: &Pdu) -> Option<OwnedEventId> {
        let (sender, lowest) = (SenderKey::of(event.sender()), EventHash([0; 32]));
        let shallower = (sender, true, 0, lowest)..(sender, true, event.depth(), lowest);
        let (&key, &time) = self.by_sender.range(shallower).next()?;
        (time <= event.origin_server_ts()).then(|| {
            self.remove(&key);
            key.3.event_id()
        })
    }
}

impl Timeline<'_> {
    /// `event` is stored, and has to wait before it is added to the graph.
    pub(crate) fn record_unshown(&mut self, event: &Pdu) {
        let (unshown, pending) = (&mut self.own.early.unshown, &self.base.pending);
        if unshown.by_sender.len() > 2 * pending.len() {
            let is_pending = |hash: &EventHash| pending.get(&hash.event_id()).is_some();
            unshown.by_sender.retain(|(.., hash), _| is_pending(hash));
            unshown.by_depth.retain(|(_, hash), _| is_pending(hash));
        }
        unshown.insert(event);
    }

    /// Shows the `due` messages early. Before each come all that are shallower and no later, by depth.
    pub(super) fn show_across_gaps(&mut self, due: &[OwnedEventId]) -> Result<()> {
        let due = Vec::from_iter(
            due.iter().filter_map(|id| Some(self.base.pending.get(id)?.event.clone())),
        );
        for message in due {
            let older = self.own.early.unshown.take_older_than(&message);
            for hash in older.into_iter().chain([message.hash()]) {
                self.show_early_in_order(&hash.event_id())?;
            }
        }
        Ok(())
    }

    /// Shows `message` early if it may be, and first all that must come before it. They all count as
    /// waiting only for a state from now on, so that later messages pass them too.
    pub(super) fn show_early_in_order(&mut self, message: &EventId) -> Result<()> {
        self.take_up(message);
        // Each with whether an event is missing between it and the last of its ancestors to be shown.
        let mut path = vec![(message.to_owned(), false)];
        while let Some((id, follows_a_gap)) = path.pop() {
            let Some(event) = self.base.pending.get(&id).map(|it| it.event.clone()) else {
                continue;
            };
            let parent = event.prev_events().iter().find(|parent| self.take_up(parent)).cloned();
            let earlier = parent.or_else(|| {
                self.own.early.unshown.take_earlier_than(&event).inspect(|id| _ = self.take_up(id))
            });
            if let Some(earlier) = earlier {
                path.extend([(id, follows_a_gap), (earlier, false)]);
                continue;
            }
            self.show_early_if_allowed(&id)?;
            if (follows_a_gap || self.lacks_a_parent(&event)?)
                && !self.open_gap_before(&id)?
                && let Some((_, follows_a_gap)) = path.last_mut()
            {
                *follows_a_gap = true;
            }
        }
        Ok(())
    }

    /// Says whether `id` is pending and was yet to be considered.
    fn take_up(&mut self, id: &EventId) -> bool {
        let Some(waiting) = self.base.pending.get(id) else { return false };
        let was_unshown = self.own.early.unshown.remove(&key(&waiting.event));
        self.base.pending.mark_waiting_for_state(id) || was_unshown
    }
}
