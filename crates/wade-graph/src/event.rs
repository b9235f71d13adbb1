//! One event by itself: its format, its signatures, its redaction, and how the rules are to read it.

mod depth;
pub(crate) mod excerpt;
mod irregular;
pub(crate) mod level_values;
mod lost_target;
mod pdu;
pub(crate) mod receipt;
pub(crate) mod redaction;
pub(crate) mod restated;
pub(crate) mod storable;

pub use self::{
    depth::{GREATEST_DEPTH, extended_depth},
    level_values::spell_levels_as_integers,
    pdu::Pdu,
    receipt::{Body, Listed, MAX_PDU_BYTES, Malformed, Unverified, Verified},
};
