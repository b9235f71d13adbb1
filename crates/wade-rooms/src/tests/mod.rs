//! The engine against a model of the room that keeps whole states and resolves them with ruma,
//! or with Synapse.

mod arrival;
mod cases;
mod denied;
mod doubtful;
mod forks;
mod gaps;
mod hindsight;
mod hostile;
mod import;
mod late_edges;
mod latecomers;
mod model;
mod oracle;
mod partial;
mod random;
mod returns;
mod server;
mod stories;
mod synapse;
mod witnesses;
