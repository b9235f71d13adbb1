//! Who is owed what: the servers that must have our events, what those events must follow, and
//! what our users are told of their memberships.
//!
//! It makes no event, and changes neither the heads nor a timeline.

mod catching_up;
mod departures;
mod destinations;
mod exits;
mod holds;
mod hole_search;
mod kicks;
mod late_members;
mod lost_joins;
mod lost_removals;
mod memberships;
mod rejoin;
mod removals;
mod server_holds;
mod stale_templates;
mod unchecked_auth;

pub use self::stale_templates::JoinTemplate;
use self::{departures::Departures, exits::Exits, rejoin::LastSentByUser, removals::Removals};
pub(super) use self::{kicks::Outcome, rejoin::Citing};
use crate::{
    Result,
    cache::ReadCache,
    engine::{
        base::{Audience, Base, Present, Saved, impl_part},
        judge::{Judge, JudgeState},
    },
};

/// Decides who is owed which event.
pub(crate) struct Dispatch<'a> {
    pub(super) base: &'a mut Base,
    pub(super) present: &'a Present,
    pub(super) audience: &'a mut Audience,
    pub(super) judge: &'a mut JudgeState,
    pub(super) own: &'a mut OutboxState,
}

impl Dispatch<'_> {
    fn judge(&mut self) -> Judge<'_> {
        Judge { base: self.base, present: self.present, audience: self.audience, own: self.judge }
    }
}

/// The records that belong to this module.
pub(crate) struct OutboxState {
    pub(super) removals: Removals,
    pub(super) departures: Departures,
    pub(super) exits: Saved<Exits>,
    pub(super) last_sent: Saved<LastSentByUser>,
}

impl OutboxState {
    pub(super) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            removals: Removals::load(cache)?,
            departures: Departures::load(cache)?,
            exits: Saved::load(cache, "exits")?,
            last_sent: Saved::load(cache, "last sent")?,
        })
    }
}

impl_part!(OutboxState { parts: [removals, departures, exits, last_sent] });
