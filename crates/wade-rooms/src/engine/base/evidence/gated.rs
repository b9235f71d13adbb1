//! Whom the [gate](crate::gate) keeps out as of the last commit.

use std::{collections::BTreeSet, sync::Arc};

use ruma::OwnedServerName;
use wade_graph::State;

use crate::{
    Result,
    cache::ReadCache,
    engine::base::saved::{Saved, impl_part},
    gate::{Holds, ServerHolds},
    restrictions::Restrictions,
};

pub(crate) struct Gated {
    pub(crate) holds: Saved<Holds>,
    pub(crate) server_holds: Saved<ServerHolds>,
    /// Whether the pending events have been looked at since the room was loaded. Until then no hold ends, since only
    /// they fill the list of waiting restrictions.
    pub(crate) has_resumed: bool,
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
        let server_holds = Saved::load(cache, "holds on servers")?;
        let (has_resumed, servers, reviewed, is_idle) = Default::default();
        Ok(Self { holds, server_holds, has_resumed, servers, reviewed, is_idle })
    }
}

impl_part!(Gated { parts: [holds, server_holds], rest: [has_resumed, servers, reviewed, is_idle] });
