//! Taking the heads away that a new event descends from.

use wade_graph::Event;
use wade_store::rooms::LogIndex;

use super::HeadKeeper;
use crate::{Result, engine::base::Predecessors};

impl HeadKeeper<'_> {
    pub(crate) fn supersede_predecessors(&mut self, event: &Event) -> Result<Predecessors> {
        let mode = self.base.mode();
        let predecessors = Predecessors::of(
            &mut self.base.buffer,
            &self.present.heads,
            mode,
            event,
            LogIndex::MAX,
        )?;
        self.present.heads.supersede(&predecessors);
        predecessors.all.iter().for_each(|&cited| self.base.agenda.tips.remove(cited));
        Ok(predecessors)
    }

    /// How many events would be read to find the heads that `event` supersedes.
    #[cfg(test)]
    pub(crate) fn count_predecessors(&mut self, event: &Event) -> Result<usize> {
        let mode = self.base.mode();
        Ok(Predecessors::of(
            &mut self.base.buffer,
            &self.present.heads,
            mode,
            event,
            LogIndex::MAX,
        )?
        .all
        .len())
    }
}
