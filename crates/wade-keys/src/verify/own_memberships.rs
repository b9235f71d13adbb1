//! The short way in, for the joins and leaves that most of a snapshot is.

use wade_graph::{OwnMembership, VerifiedMembership};

use super::Verifier;
use crate::{WayIn, key_ring::Provenance};

impl Verifier {
    /// Lets in only what [`Self::check`] would let in as proven. All else comes back without a verdict, and is
    /// for that to decide. The outcomes are in order.
    #[expect(clippy::disallowed_methods, reason = "this is part of the one way in")]
    pub fn check_own_memberships(
        &self,
        way: &WayIn,
        events: Vec<OwnMembership>,
    ) -> Vec<Result<VerifiedMembership, OwnMembership>> {
        let (room, key_use, asker) = (&way.room_id, self.key_use(way), way.asker());
        let is_open = way.route.brings_state_at_join() && !way.is_banned();
        OwnMembership::verify_each(events, |server, id, at| {
            is_open.then_some(())?;
            let (key, provenance) = self.keys.event_key(room, server, id, at, key_use, asker)?;
            // Such an event gives no power, so a second-hand key needs only to be corroborated (ruling 32).
            let is_proof = provenance > Provenance::Witnesses
                || self.keys.is_corroborated(room, server, id, &way.origin);
            is_proof.then_some(key)
        })
    }
}
