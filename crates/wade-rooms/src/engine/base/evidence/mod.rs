//! What has been learnt about events and states, beside their verdicts.

pub(super) mod attested;
mod bridges;
mod gated;
mod guesses;
pub(crate) mod hidden_rows;
mod known_ancestors;
mod restrictions;
mod signatures;
pub(super) mod soft_failures;
mod unconfirmed_auth;
mod unproven_power;

use std::sync::Arc;

use self::{
    attested::AttestedChanges, bridges::Bridges, gated::Gated, restrictions::HeldRestrictions,
    soft_failures::SoftFailures, unconfirmed_auth::UnconfirmedAuth, unproven_power::UnprovenPower,
};
use super::{
    piecewise::PiecewiseSaved,
    saved::{Saved, impl_part},
};
use crate::{Forgeries, Result, Unproven, cache::ReadCache};

/// Which events and states are in doubt, and why.
pub(crate) struct Evidence {
    pub(crate) bridges: PiecewiseSaved<Bridges>,
    pub(crate) unproven: Saved<Arc<Unproven>>,
    pub(crate) unproven_power: Saved<UnprovenPower>,
    pub(crate) unconfirmed_auth: Saved<UnconfirmedAuth>,
    pub(crate) forgeries: Saved<Forgeries>,
    pub(crate) restrictions: HeldRestrictions,
    pub(crate) attested: AttestedChanges,
    pub(crate) gated: Gated,
    pub(crate) soft_failures: SoftFailures,
}

impl Evidence {
    pub(super) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            bridges: PiecewiseSaved::load(cache, "bridges")?,
            unproven: Saved::load(cache, "unproven")?,
            unproven_power: Saved::load(cache, "unproven power")?,
            unconfirmed_auth: Saved::load(cache, "unconfirmed auth events")?,
            forgeries: Saved::load(cache, "forgeries")?,
            restrictions: HeldRestrictions::load(cache)?,
            attested: AttestedChanges::load(cache)?,
            gated: Gated::load(cache)?,
            soft_failures: SoftFailures::load(cache)?,
        })
    }
}

impl_part!(Evidence {
    parts: [
        bridges,
        unproven,
        unproven_power,
        unconfirmed_auth,
        forgeries,
        restrictions,
        attested,
        gated,
        soft_failures,
    ],
});
