//! Whom the [gate](crate::gate) keeps out as of the last commit.

use std::{collections::BTreeSet, sync::Arc};

use ruma::OwnedServerName;
use wade_graph::State;

use crate::{
    Result,
    cache::ReadCache,
    engine::base::saved::{Saved, impl_part},
    gate::Holds,
    restrictions::Restrictions,
};

pub(crate) struct Gated {
    pub(crate) holds: Saved<Holds>,
    /// It is kept only in a room that is small enough for EDUs.
    pub(crate) servers: Arc<BTreeSet<OwnedServerName>>,
    /// What the gate was last asked on. `None` after a load, and while nothing may restrict anybody.
    pub(crate) reviewed: Option<(State, Restrictions)>,
    /// Whether it has been asked since the room was loaded, and had nothing to go by.
    pub(crate) is_idle: bool,
}

impl Gated {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let holds = Saved::load(cache, "holds")?;
        Ok(Self { holds, servers: Arc::default(), reviewed: None, is_idle: false })
    }
}

impl_part!(Gated { parts: [holds], rest: [servers, reviewed, is_idle] });
