//! History from before our join, which never counts in the current state.

pub(super) mod ancestry;
pub(super) mod anchors;
pub(super) mod authorize;
pub(super) mod backdated;
pub(super) mod backlog;
mod crossed_redactions;
mod cut_off_rows;
mod disproved;
pub(super) mod excerpts;
pub(super) mod first_screen;
mod hidden_before;
pub(super) mod history;
pub(super) mod import_holes;
pub(super) mod lineage;
mod overflow;
mod page;
pub(super) mod redaction;
pub(super) mod removed_redactors;
pub(super) mod replay;
mod side_branches;
pub(super) mod standing;
pub(super) mod states;
mod unknown_senders;
mod unserved;
pub(super) mod unsettled;
