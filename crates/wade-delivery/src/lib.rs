//! Getting each event to every server in its room, and taking in the events that others send.
//!
//! Events arrive through [`inbound`] and leave through [`outbound`]. In a large room Wade servers pass
//! them on by [`gossip`]. Whatever those miss, [`repair`] finds by comparing heads.

pub mod blank_copies;
pub mod gossip;
pub mod inbound;
pub mod outbound;
pub mod outside;
pub mod repair;
pub mod roster;
mod transaction;
