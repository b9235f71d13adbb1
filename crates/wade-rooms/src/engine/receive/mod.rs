//! Taking in an event: storing it, authorizing it, and adding it to the graph.

pub(super) mod add_to_graph;
pub(super) mod auth_substitutes;
pub(super) mod authorize;
pub(super) mod cascade;
mod doubtful_levels;
pub(super) mod early_messages;
mod early_order;
pub(super) mod faults;
pub(super) mod filled_gaps;
mod full_pool;
mod holes;
pub(super) mod intake;
pub(super) mod open_gaps;
pub(super) mod outliers;
pub(super) mod pending;
pub(super) mod policy;
pub(super) mod quotas;
mod ready;
pub(super) mod redacted_levels;
pub(super) mod sender_order;
mod senders_who_were_out;
pub(super) mod shelf;
pub(super) mod shelf_quota;
pub(super) mod soft_failure;
mod spooled;
pub(super) mod stalled_timeline;
pub(super) mod stuck;
