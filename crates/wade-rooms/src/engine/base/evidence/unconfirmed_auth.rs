//! The list of [auth events that nothing vouches for](crate::engine::judge::unconfirmed_auth).

use std::collections::BTreeMap;

use ruma::OwnedServerName;
use serde::{Deserialize, Serialize};
use wade_graph::EventIndex;

use crate::engine::base::Base;

/// The unconfirmed auth events, each with the server that first cited it.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct UnconfirmedAuth(pub(crate) BTreeMap<EventIndex, OwnedServerName>);

impl UnconfirmedAuth {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The server that first cited `event`, if it is unconfirmed.
    pub(crate) fn cited_by(&self, event: EventIndex) -> Option<OwnedServerName> {
        self.0.get(&event).cloned()
    }
}

impl Base {
    /// Whether any unconfirmed auth event may yet be rejected without a new event. An unproven one is not checked.
    pub(crate) fn checks_auth_events(&self) -> bool {
        !self.supplied.has_given_up_on_auth
            && self
                .evidence
                .unconfirmed_auth
                .0
                .keys()
                .any(|&it| !self.evidence.unproven.contains(it))
    }
}
