//! The member event of a handshake, which passes between two servers before any room has it.

use serde_json::value::RawValue;
use wade_graph::Pdu;

/// The JSON of a join, leave, knock or invite, for the other server in its handshake.
#[expect(clippy::disallowed_methods, reason = "the other server made the event, or is to sign it")]
pub(crate) fn json(event: &Pdu) -> &RawValue {
    debug_assert!(event.membership().is_some(), "only member events have handshakes");
    event.json()
}
