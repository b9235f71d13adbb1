//! What the run of one seed came to.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outcome {
    /// The first broken promise, or whatever else went wrong.
    pub failure: Option<String>,
    /// Equal for two runs only if they went the same way.
    pub trace: u64,
    pub tally: Tally,
}

impl Outcome {
    pub(crate) fn failed(why: String) -> Self {
        Self { failure: Some(why), ..Self::default() }
    }
}

/// How often each thing happened. It shows that runs which pass were put to the test.
pub(crate) type Tally = BTreeMap<String, u64>;
