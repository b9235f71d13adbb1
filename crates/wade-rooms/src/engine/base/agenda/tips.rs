//! The list of [tips](crate::engine::heads::tips).

use ruma::ServerName;
use wade_graph::EventHash;

use crate::{
    Result, Tips,
    cache::ReadCache,
    engine::base::saved::{Saved, impl_part},
    fair_list::{FairList, LastingTips},
    spare_tips::SpareTips,
};

pub(crate) struct TipTracker {
    pub(crate) lasting: Saved<LastingTips>,
    /// Those that are still pending. They come and go all the time, and a restart finds them again.
    pub(crate) waiting: FairList,
    pub(crate) spare: SpareTips,
    pub(crate) filed: Saved<u32>,
    /// How many spare tips were left waiting when they were last looked through.
    pub(crate) after_pruning: usize,
}

impl TipTracker {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let (lasting, filed) = (Saved::load(cache, "tips")?, Saved::load(cache, "spare tips")?);
        let (waiting, spare) = Default::default();
        Ok(Self { lasting, waiting, spare, filed, after_pruning: 0 })
    }

    pub(crate) fn list(&self) -> Tips {
        let mut spare = self.spare.clone();
        spare.filed = *self.filed;
        Tips { lasting: self.lasting.clone(), waiting: self.waiting.clone(), spare }
    }

    pub(crate) fn lasting(&self) -> &LastingTips {
        &self.lasting
    }

    pub(crate) fn remove_waiting(&mut self, event: EventHash) {
        self.waiting.remove(event);
        self.spare.remove_waiting(event);
    }

    pub(crate) fn remove(&mut self, event: EventHash) {
        self.remove_waiting(event);
        // Asking first spares us saving a list that has not changed.
        if self.lasting.server_of(event).is_some() {
            self.lasting.remove(event);
        }
    }

    pub(crate) fn is_charged_to(&self, tip: EventHash, payer: &ServerName) -> bool {
        [self.lasting.server_of(tip), self.waiting.server_of(tip)].contains(&Some(payer.as_str()))
    }
}

impl_part!(TipTracker { parts: [lasting, filed], rest: [waiting, spare, after_pruning] });
