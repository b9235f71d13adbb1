//! The unproven events that use power in the room (ruling 32).
//!
//! A witness could have made one up in a dead server's name. It counts like any other unproven event, so that no
//! join waits for its key, but the state is flagged until that key comes from its owner or a notary.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use wade_graph::{Event, EventIndex};

use crate::{engine::base::Base, is_own_membership_or_message};

/// `None` in a database from before they were listed.
pub(crate) type UnprovenPower = Option<Arc<BTreeSet<EventIndex>>>;

impl Base {
    pub(crate) fn note_if_it_uses_power(&mut self, unproven: &Event) {
        if !is_own_membership_or_message(unproven) || names_an_authorizer(unproven) {
            Arc::make_mut(self.evidence.unproven_power.get_or_insert_default())
                .insert(unproven.index);
        }
    }

    pub(crate) fn forget_unproven_power(&mut self, proven: EventIndex) {
        // Asking first spares us saving a list that has not changed.
        if self.evidence.unproven_power.as_ref().is_some_and(|all| all.contains(&proven)) {
            Arc::make_mut(self.evidence.unproven_power.get_or_insert_default()).remove(&proven);
        }
    }

    /// None, if the operator has chosen to trust the witnesses.
    pub(crate) fn power_to_prove(&self) -> Arc<BTreeSet<EventIndex>> {
        let is_wanted = !self.cache().caches.trusts_witnesses.load(Relaxed);
        self.evidence.unproven_power.clone().filter(|_| is_wanted).unwrap_or_default()
    }
}

/// It may be that server's key which is missing.
fn names_an_authorizer(join: &Event) -> bool {
    let content = join.content_as::<serde_json::Value>();
    content.is_some_and(|it| it.get("join_authorised_via_users_server").is_some())
}
