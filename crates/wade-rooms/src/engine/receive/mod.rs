//! Taking in an event: storing it, authorizing it, adding it to the graph, and following the heads.

pub(super) mod add_to_graph;
pub(super) mod authorize;
pub(super) mod cascade;
pub(super) mod current_state;
pub(super) mod early_messages;
mod early_order;
pub(super) mod early_readers;
pub(super) mod faults;
pub(super) mod heads;
pub(super) mod intake;
pub(super) mod merge_queue;
pub(super) mod open_gaps;
pub(super) mod outliers;
pub(super) mod outsiders;
pub(super) mod pending;
pub(super) mod policy;
pub(super) mod quotas;
pub(super) mod raced_heads;
pub(super) mod resolve;
pub(super) mod sender_order;
pub(super) mod shelf;
pub(super) mod soft_failure;
pub(super) mod stalled_timeline;
pub(super) mod stand_ins;
pub(super) mod stuck;
pub(super) mod tips;
pub(super) mod trace;
