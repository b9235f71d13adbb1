//! Whether an event in our server's name is known to be ours.

use wade_graph::{Event, Pdu, Unverified};

use crate::engine::base::Base;

impl Base {
    /// Whether we cannot tell that we signed `join`, which is in the name of one of our users. If it is
    /// unproven only for want of its authoriser's key, we can.
    pub(crate) fn may_not_be_ours(&self, join: &Event) -> bool {
        self.evidence.unproven.contains(join.index) && !self.is_signed_by_us(join)
    }

    pub(crate) fn is_signed_by_us(&self, event: &Pdu) -> bool {
        let us = &self.identity;
        Unverified::of_stored(self.version, event).is_ok_and(|copy| {
            copy.is_signed_by(&us.server_name, |id| (id == us.key_id()).then(|| us.verify_key()))
        })
    }
}
