//! The events before which the state is a guess, so that a witness is to be asked (ruling 17).

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use wade_graph::EventIndex;
use wade_store::rooms::LogIndex;

/// Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Guesses {
    /// Only the events at which a guess begins, and not those that inherit it.
    pub(crate) at: Arc<BTreeSet<EventIndex>>,
    /// The witnesses have told what they can of the guesses before this row.
    pub(crate) settled_until: Option<LogIndex>,
    /// Whatever descends from all of these no longer inherits those guesses.
    pub(crate) settled_heads: Arc<[EventIndex]>,
}

impl Guesses {
    pub fn is_empty(&self) -> bool {
        self.at.is_empty()
    }

    pub fn has_more_than(&self, earlier: &Self) -> bool {
        !Arc::ptr_eq(&self.at, &earlier.at) && !self.at.is_subset(&earlier.at)
    }
}

#[derive(Serialize, Deserialize)]
enum Stored {
    V1(Arc<BTreeSet<EventIndex>>, Option<LogIndex>, Arc<[EventIndex]>),
}

impl From<Stored> for Guesses {
    fn from(Stored::V1(at, settled_until, settled_heads): Stored) -> Self {
        Self { at, settled_until, settled_heads }
    }
}

impl From<Guesses> for Stored {
    fn from(Guesses { at, settled_until, settled_heads }: Guesses) -> Self {
        Self::V1(at, settled_until, settled_heads)
    }
}
