//! The order in which pending events are looked at.
//!
//! An event that can go on comes before those that have only just arrived, which mostly descend from
//! it. At the back of a long queue it would make them all wait too, and each be looked at several times.

use std::collections::VecDeque;

use ruma::OwnedEventId;

/// After so many that were woken, a new one has its turn. A long cascade must not keep news from being shown.
const WOKEN_IN_A_ROW: u8 = 16;

#[derive(Default)]
pub(super) struct Ready {
    woken: VecDeque<OwnedEventId>,
    new: VecDeque<OwnedEventId>,
    woken_in_a_row: u8,
}

impl Ready {
    pub(crate) fn len(&self) -> usize {
        self.woken.len() + self.new.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(super) fn push_woken(&mut self, event: OwnedEventId) {
        self.woken.push_back(event);
    }

    pub(super) fn push_new(&mut self, event: OwnedEventId) {
        self.new.push_back(event);
    }

    pub(crate) fn pop(&mut self) -> Option<OwnedEventId> {
        if self.woken.is_empty() || self.woken_in_a_row == WOKEN_IN_A_ROW {
            self.woken_in_a_row = 0;
            return self.new.pop_front().or_else(|| self.woken.pop_front());
        }
        self.woken_in_a_row += 1;
        self.woken.pop_front()
    }
}
