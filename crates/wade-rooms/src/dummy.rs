//! Dummy events, which say nothing and only cite others.

use ruma::OwnedUserId;
use wade_graph::{Draft, Pdu};

/// The type that Synapse gives the events with which it merges heads, and hides from its clients.
const DUMMY_EVENT: &str = "org.matrix.dummy_event";

/// Whether it is a dummy event, which no client is shown.
pub fn is_dummy(event: &Pdu) -> bool {
    event.state_key().is_none() && event.type_name() == DUMMY_EVENT
}

pub(crate) fn dummy_of(sender: OwnedUserId) -> Draft {
    Draft { sender, kind: DUMMY_EVENT.into(), state_key: None, content: Default::default() }
}
