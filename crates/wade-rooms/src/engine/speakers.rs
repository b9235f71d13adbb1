//! Keeping each sender's events in order when some arrive without their parents.

use std::{collections::HashMap, hash::BuildHasher};

use ruma::MilliSecondsSinceUnixEpoch;
use wade_graph::Pdu;

/// More than the largest room has members. It takes about 7 MB.
const REMEMBERED: usize = 220_000;

/// The depth and time of each sender's latest event in the sync timeline. Depth alone would not
/// do: honest servers count on from their parents' depths, so one liar can pull everyone's down.
pub(super) struct Speakers {
    /// By a keyed hash of the sender, which is a fraction of the size.
    latest: HashMap<u64, (u64, MilliSecondsSinceUnixEpoch)>,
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
        Self { latest: HashMap::new(), is_complete: true }
    }

    pub(super) fn forgotten() -> Self {
        Self { latest: HashMap::new(), is_complete: false }
    }

    pub(super) fn turn(&self, pdu: &Pdu) -> Turn {
        match self.latest.get(&self.key(pdu)) {
            Some(&(depth, time)) if depth > pdu.depth() && time >= pdu.origin_server_ts() => {
                Turn::Overtaken
            }
            None if !self.is_complete => Turn::Unknown,
            _ => Turn::InOrder,
        }
    }

    pub(super) fn shown(&mut self, pdu: &Pdu) {
        if self.latest.len() == REMEMBERED {
            *self = Self::forgotten();
        }
        self.latest.insert(self.key(pdu), (pdu.depth(), pdu.origin_server_ts()));
    }

    fn key(&self, pdu: &Pdu) -> u64 {
        self.latest.hasher().hash_one(pdu.sender())
    }
}
