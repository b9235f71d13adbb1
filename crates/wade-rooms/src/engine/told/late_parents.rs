//! What a [bridge](super::bridges) has passed over under partial state counts once its parent comes.
//!
//! The bridge was added on a state that stood in for its parents', and the heads have inherited that.
//! The parent is no head, and nothing is authorized again before full state. So a kick in the gap would
//! not count until then.

use wade_graph::{Edits, Event, Graph, State, newer_entries};

use super::Corrections;
use crate::{
    Result,
    ancestry::{Descent, any_descends},
    engine::base::{Author, Basis, MAX_PARENTS, Predecessors},
};

impl Corrections<'_> {
    /// Gives the newest heads that follow `parent` what the state `after` it adds to theirs. Resolution
    /// takes it from there to the others.
    pub(crate) fn carry_past_bridges(&mut self, parent: &Event, after: State) -> Result<()> {
        if !self.base.join.is_partial() || !self.base.is_bridged(parent.hash()) {
            return Ok(());
        }
        let heads = Vec::from_iter(self.present.heads.with_states());
        for (head, state) in heads.into_iter().rev().take(MAX_PARENTS) {
            let filled = self.with_changes_from(state, after)?;
            if filled != state
                && any_descends(&mut self.base.buffer, [head], parent)? != Descent::No
                && let Some(mut provisional) = self.base.buffer.meta(head)?.provisional
            {
                provisional.auth_result.after = filled;
                self.base.buffer.set_provisional(head, provisional)?;
                // It stays among the heads that our users follow, if it was.
                let after = Basis { state: filled, provenance: provisional.provenance };
                self.present.heads.add(head, after, Author::Theirs, &Predecessors::default());
            }
        }
        Ok(())
    }

    /// A head may have merged a branch that overrules a change, such as its sender's demotion. So each
    /// must be allowed by `state`, either as it is or with all of them.
    fn with_changes_from(&mut self, state: State, other: State) -> Result<State> {
        let edits = newer_entries(&mut self.base.buffer, self.base.version, state, other)?;
        let (mode, with_all) = (self.base.mode(), self.base.edit_state(state, edits.clone())?);
        let mut allowed = Edits::new();
        for entry in edits.into_values().flatten() {
            let change = self.base.buffer.event(entry.event)?;
            if self.judge().check_at(mode, &change, &change.auth, state)?.is_ok()
                || self.judge().check_at(mode, &change, &change.auth, with_all)?.is_ok()
            {
                allowed.insert(entry.slot, Some(entry));
            }
        }
        self.base.edit_state(state, allowed)
    }
}
