//! What is known of our stay in the room: whether the others have it, and what it may be shown.

mod join_confirmation;
mod recent_ends;
mod seals;

use self::{join_confirmation::JoinConfirmation, recent_ends::RecentEnds};
use super::saved::{Saved, impl_part};
use crate::{CatchingUp, Result, cache::ReadCache, seal::Seals};

/// How our stay in the room stands with the other servers.
pub(crate) struct Participation {
    pub(crate) seals: Saved<Seals>,
    pub(crate) confirmation: Saved<JoinConfirmation>,
    pub(crate) catching_up: Saved<Option<CatchingUp>>,
    pub(crate) recent_ends: Saved<RecentEnds>,
}

impl Participation {
    pub(super) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            seals: Saved::load(cache, "seals")?,
            confirmation: Saved::load(cache, "join confirmation")?,
            catching_up: Saved::load_or_upgrade(cache, CatchingUp::FIELD, CatchingUp::upgrade)?,
            recent_ends: Saved::load(cache, "recent ends")?,
        })
    }
}

impl_part!(Participation { parts: [seals, confirmation, catching_up, recent_ends] });
