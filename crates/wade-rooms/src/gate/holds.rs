//! The times for which the [gate](super) has kept each of our users out, though the state had them in.

use std::{collections::BTreeMap, sync::Arc};

use ruma::UserId;
use serde::{Deserialize, Serialize};
use wade_graph::Slot;
use wade_store::{StreamPosition, rooms::LogIndex};

/// How many of one user's holds are told apart. A client that has slept through more is sent some events again.
const MOST_KEPT: usize = 16;

/// While it lasts the room stands still for the user, and we sign nothing for them but a leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hold {
    /// The room's last mark before it.
    pub(crate) after: StreamPosition,
    /// That of the same mark.
    pub(crate) log_end: LogIndex,
    /// The `withdrawals` of the first mark without it.
    pub(crate) ended: Option<u64>,
}

/// Each user's, the oldest first. Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Holds(Arc<BTreeMap<Slot, Vec<Hold>>>);

impl Holds {
    pub(crate) fn of(&self, user: &UserId) -> &[Hold] {
        let holds = (!self.0.is_empty()).then(|| self.0.get(&Slot::member(user))).flatten();
        holds.map_or(&[], Vec::as_slice)
    }

    /// The one that still lasts.
    pub(crate) fn on(&self, member: Slot) -> Option<Hold> {
        self.0.get(&member)?.last().copied().filter(|it| it.ended.is_none())
    }

    pub(crate) fn on_user(&self, user: &UserId) -> Option<Hold> {
        self.of(user).last().copied().filter(|it| it.ended.is_none())
    }

    pub(crate) fn held(&self) -> impl Iterator<Item = Slot> {
        self.0.keys().copied().filter(|&it| self.on(it).is_some())
    }

    pub(crate) fn begin(&mut self, member: Slot, after: StreamPosition, log_end: LogIndex) {
        let holds = Arc::make_mut(&mut self.0).entry(member).or_default();
        if holds.len() == MOST_KEPT {
            holds[0].ended = holds.remove(1).ended;
        }
        holds.push(Hold { after, log_end, ended: None });
    }

    pub(crate) fn end(&mut self, member: Slot, withdrawals: u64) {
        let last = Arc::make_mut(&mut self.0).get_mut(&member).and_then(|it| it.last_mut());
        last.into_iter().for_each(|it| it.ended = Some(withdrawals));
    }
}
