//! A parent that comes late may show that its children are not [below our join](crate::engine::judge::below_join).

use wade_graph::{Event, Graph};

use super::Corrections;
use crate::Result;

impl Corrections<'_> {
    /// Has a re-authorization count the children that were below our join only for want of `parent`, and
    /// their descendants.
    pub(crate) fn reconsider_children_below_join(&mut self, parent: &Event) -> Result<()> {
        for child in self.supplied_children_of(parent) {
            let child = self.base.buffer.event(child)?;
            // Partial state ends with one anyway.
            if !self.present.heads.behind().contains(&child.hash())
                && self.base.buffer.meta(child.index)?.under_full_state.is_some()
                && let Some(row) = self.judge().row_if_wrongly_below_join(&child)?
            {
                self.base.reauthorize_from(row);
            }
        }
        Ok(())
    }
}
