//! The engine against a model of the room that keeps whole states and resolves them with ruma,
//! or with Synapse.

#![allow(clippy::disallowed_methods, reason = "these events come from no peer")]

mod after_an_absence;
mod arrival;
mod backdated;
mod backfill_auth;
mod cases;
mod copy;
mod disclosure;
mod display;
mod early_messages;
mod expiry;
mod false_states;
mod forged_gaps;
mod forks;
mod gaps;
mod hearsay;
mod history_order;
mod history_states;
mod hostile;
mod import;
mod known_issues;
mod late_boundary_events;
mod latecomers;
mod later_servers;
mod long_gaps;
mod merging;
mod model;
mod open_gaps;
mod oracle;
mod other_rooms;
mod outlived_heads;
mod outsiders;
mod partial;
mod random;
mod redacted_levels;
mod redactions;
mod removals;
mod returns;
mod round_trips;
mod server;
mod shelf_quota;
mod soft_failure;
mod spare_tips;
mod stalled_timeline;
mod stand_ins;
mod state_unavailable;
mod stories;
mod synapse;
mod tips;
mod unconfirmed_auth;
mod unused_states;
mod visibility;
mod vouching;
mod witnesses;
