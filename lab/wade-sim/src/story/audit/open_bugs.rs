//! Violations that have the marks of a known issue.
//!
//! Each fails its seed, but only at the end of the audit, so that it hides no other violation.

use anyhow::{Result, ensure};

use crate::story::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum OpenBug {
    /// A server had been lied to, and the state that it had for the message was still a false one.
    FalseState,
    /// Outside an open room, a server with partial state lacked that for a message of its own.
    ProvisionalState,
    /// A redaction of a state event applies on some servers only.
    UnevenRedaction,
}

impl OpenBug {
    fn words(self) -> &'static str {
        match self {
            Self::FalseState => "on a state that a peer had lied about",
            Self::ProvisionalState => "by the partial state of its sender's server",
            Self::UnevenRedaction => "since only one has applied its redaction",
        }
    }

    pub(super) fn note(self, world: &World, violation: String) {
        world.tally.borrow_mut().insert(format!("seeds that met an open bug: {self:?}"), 1);
        world.open_bugs.borrow_mut().entry(self.words()).or_insert(violation);
    }
}

/// Fails with the first violation of each kind.
pub(super) fn check_none_was_met(world: &World) -> Result<()> {
    let met = world.open_bugs.borrow();
    let met = Vec::from_iter(met.iter().map(|(words, violation)| format!("{violation}, {words}")));
    ensure!(met.is_empty(), met.join("; "));
    Ok(())
}
