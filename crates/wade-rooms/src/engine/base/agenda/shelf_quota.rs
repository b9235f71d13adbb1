//! Who answers for the acknowledged events that have been [shelved](super::shelf).
//!
//! Their parents may never come, and they are never dropped. So they are counted, across restarts,
//! until they have a row in the log or have expired.

use std::collections::BTreeMap;

use ruma::OwnedServerName;
use wade_graph::EventIndex;
use wade_limits::members;
use wade_store::Batch;

use crate::{
    Result,
    cache::ReadCache,
    engine::base::saved::{Part, Saved},
};

#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Share {
    weight: usize,
    events: BTreeMap<EventIndex, usize>,
}

/// Each member's share, and under `None` the one that all strangers have.
pub(crate) struct ShelfQuota(Saved<BTreeMap<Option<OwnedServerName>, Share>>);

impl ShelfQuota {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self(Saved::load(cache, "shelf quota")?))
    }

    /// Counts `event` if it fits, and says whether it is counted now.
    pub(crate) fn charge(
        &mut self,
        payer: Option<OwnedServerName>,
        event: EventIndex,
        weight: usize,
    ) -> bool {
        if self.has(event) {
            return true;
        }
        let own = self.0.get(&payer).map_or(0, |share| share.weight);
        let all: usize = self.0.values().map(|share| share.weight).sum();
        let fits = members::SHELVED.allows(own + weight, all + weight);
        if fits {
            let share = self.0.entry(payer).or_default();
            share.weight += weight;
            share.events.insert(event, weight);
        }
        fits
    }

    pub(crate) fn refund(&mut self, event: EventIndex) {
        // Asking first spares us saving a list that has not changed.
        if self.has(event) {
            self.0.retain(|_, share| {
                share.weight -= share.events.remove(&event).unwrap_or(0);
                !share.events.is_empty()
            });
        }
    }

    fn has(&self, event: EventIndex) -> bool {
        self.0.values().any(|share| share.events.contains_key(&event))
    }
}

impl Part for ShelfQuota {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.0.save(cache, batch);
    }
}
