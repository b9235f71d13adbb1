//! What a key may do that we have only from a room's witnesses (ruling 32).
//!
//! It gives no power, and verifies nothing after our join. An operator who has no notary can lift both rules.

use ruma::ServerName;
use wade_graph::Unverified;
use wade_rooms::is_own_membership_or_message;

use super::Verifier;
use crate::{Route, WayIn, key_ring::KeyUse};

impl Verifier {
    /// Which keys are sought for the events that come by `way`.
    pub(super) fn key_use(&self, way: &WayIn) -> KeyUse {
        let is_second_hand_of_use =
            || self.keys.trusts_witnesses() || way.is_before_our_join || way.is_during_resync();
        match way.route.key_use() {
            KeyUse::NewEvents if !is_second_hand_of_use() => KeyUse::FirstHandOnly,
            key_use => key_use,
        }
    }

    /// Whether a second-hand key of `signer` is tried on `event` at all.
    pub(super) fn may_try(&self, way: &WayIn, event: &Unverified, signer: &ServerName) -> bool {
        self.keys.trusts_witnesses()
            || way.route.key_use() == KeyUse::OldEvents
            || gives_no_power(event, signer)
                && (way.is_before_our_join || way.is_parent_of_our_join(event))
    }

    /// Whether `event` is proven once the second-hand key `id` of `signer` has verified it. If not, it can count
    /// only as a part of the state at our join.
    pub(super) fn is_proof(
        &self,
        way: &WayIn,
        event: &Unverified,
        signer: &ServerName,
        id: &str,
    ) -> bool {
        if !self.keys.trusts_witnesses() && !gives_no_power(event, signer) {
            false
        } else if event.claimed().state_key().is_none() {
            true
        } else if way.route.brings_state_at_join() {
            self.keys.is_corroborated(&way.room_id, signer, id, &way.origin)
        } else {
            // History comes from any member, so a witness's key proves no change of state in it.
            way.route != Route::Backfill
        }
    }
}

/// Another server than the sender's signs a join only in order to authorize it.
fn gives_no_power(event: &Unverified, signer: &ServerName) -> bool {
    event.claimed_sender().server_name() == signer && is_own_membership_or_message(event.claimed())
}
