//! One event by itself: its format, its signatures, its redaction, and how the rules are to read it.

pub(crate) mod excerpt;
mod pdu;
pub(crate) mod receipt;
pub(crate) mod redaction;
pub(crate) mod restated;

pub use self::{
    pdu::Pdu,
    receipt::{Body, Listed, MAX_PDU_BYTES, Malformed, Unverified, Verified},
};
