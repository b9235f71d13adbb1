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
mod event;
mod hash;
mod keys;
mod membership;
mod packing;
mod policy;
mod reconcile;
mod resolve;
mod slot;
mod state;
mod sticky;
mod version;

pub use self::{
    access::{HistoryVisibility, ServerAcl},
    auth::{AuthEvents, Standpoint, Unauthorized},
    draft::{Citations, Draft},
    ed25519::VerifyKey,
    event::{
        Body, GREATEST_DEPTH, Listed, MAX_PDU_BYTES, Malformed, Pdu, Unverified, Verified,
        extended_depth, spell_levels_as_integers,
    },
    hash::EventHash,
    keys::{Identity, SignatureError, Signatures, verify_json},
    membership::Membership,
    packing::{
        PackedPdu,
        glance::Glance,
        own_membership::{CitedMembership, OwnMembership, VerifiedMembership},
    },
    policy::PolicyServer,
    reconcile::{
        Trust, allowed_on, cites, filled, newer_entries, reconcile, repeats_first_join,
        without_forbidden,
    },
    resolve::{Memo, Resolution, SlotResolver, resolve, resolve_partial},
    slot::{Prefix, Slot},
    state::{
        Change, Digest, Edits, Entries, Entry, Event, EventIndex, FullState, Graph, GraphMut,
        Lookup, Node, NodeId, PartialState, RoomState, State, Subtree, Tally, late_auth::LateAuth,
    },
    version::{RoomVersion, UnsupportedVersion},
};
