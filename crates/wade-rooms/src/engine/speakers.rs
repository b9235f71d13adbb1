//! Keeping each sender's events in order when some arrive without their parents.

use std::collections::HashMap;

use ruma::OwnedUserId;
use wade_graph::Pdu;

const REMEMBERED: usize = 16_384;

/// The depth of each sender's latest event in the sync timeline. Only a sender who lies about
/// depths is misjudged by it.
pub(super) struct Speakers {
    depths: HashMap<OwnedUserId, u64>,
    /// Whether it goes back to the start of the stay.
    is_complete: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Turn {
    InOrder,
    /// A later event of the same sender has been shown.
    Overtaken,
    Unknown,
}

impl Speakers {
    pub(super) fn none_yet() -> Self {
        Self { depths: HashMap::new(), is_complete: true }
    }

    pub(super) fn forgotten() -> Self {
        Self { depths: HashMap::new(), is_complete: false }
    }

    pub(super) fn turn(&self, pdu: &Pdu) -> Turn {
        match self.depths.get(pdu.sender()) {
            Some(&latest) if latest > pdu.depth() => Turn::Overtaken,
            None if !self.is_complete => Turn::Unknown,
            _ => Turn::InOrder,
        }
    }

    pub(super) fn shown(&mut self, pdu: &Pdu) {
        if self.depths.len() == REMEMBERED {
            *self = Self::forgotten();
        }
        self.depths.insert(pdu.sender().to_owned(), pdu.depth());
    }
}
