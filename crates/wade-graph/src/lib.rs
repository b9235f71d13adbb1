//! Events, state, authorization and state resolution.
//!
//! This crate owns every rule on which servers must agree. It never knows a clock, a socket or a
//! disk: it reads a room through the [`Graph`] trait, and the same inputs give the same answer.
//!
//! An event moves through three types. [`Unverified`] is well-formed, [`Verified`] is also
//! properly signed, and an [`Event`] is held by a room together with its whole auth chain.

mod access;
mod auth;
mod canonical;
mod draft;
mod ed25519;
pub mod escaping;
mod graph;
mod hash;
mod keys;
mod membership;
mod packing;
mod pdu;
mod receipt;
mod reconcile;
mod redaction;
mod resolve;
mod state;
mod version;

pub use self::{
    access::{HistoryVisibility, ServerAcl},
    auth::{AuthEvents, Standpoint, Unauthorized},
    draft::{Citations, Draft},
    ed25519::VerifyKey,
    graph::{Event, EventIndex, Graph, GraphMut, NodeId},
    hash::EventHash,
    keys::{Identity, SignatureError, Signatures, verify_json},
    membership::Membership,
    packing::PackedPdu,
    pdu::Pdu,
    receipt::{Body, Listed, MAX_PDU_BYTES, Malformed, Unverified, Verified},
    reconcile::{Trust, reconcile},
    resolve::{Memo, Resolution, resolve, resolve_partial},
    state::{
        Change, Digest, Edits, Entries, Entry, FullState, Lookup, Node, PartialState, Prefix,
        RoomState, Slot, State, Subtree, Tally,
    },
    version::{RoomVersion, UnsupportedVersion},
};
