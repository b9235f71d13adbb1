//! What a [`crate::Precheck`] hands to the room's writer.

use ruma::OwnedEventId;
use wade_graph::{EventHash, Membership, PackedPdu, Verified};

/// An event on its way to [`crate::Room::store_listed`].
pub struct Prechecked(pub(crate) Result<AllowedMember, Verified>);

impl Prechecked {
    /// Leaves all checks to the writer.
    pub fn skipped(event: Verified) -> Self {
        Self(Err(event))
    }

    pub fn is_packed(&self) -> bool {
        self.0.is_ok()
    }
}

/// A proven and intact member event that its auth events allow, unless one of those is rejected.
pub(crate) struct AllowedMember {
    pub(crate) id: OwnedEventId,
    pub(crate) hash: EventHash,
    pub(crate) membership: Membership,
    pub(crate) packed: PackedPdu,
}

impl AllowedMember {
    pub(crate) fn new(hash: EventHash, membership: Membership, packed: PackedPdu) -> Self {
        Self { id: hash.event_id(), hash, membership, packed }
    }
}
