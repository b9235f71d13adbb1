//! The records that all the rules share, and the questions that these alone can answer.
//!
//! A record never calls a rule. What a rule cannot do at once, because that is for a module above its
//! own, it notes in the [`Agenda`]. [`Present`] and [`Audience`] lie beside [`Base`] and not in it, so that
//! a module can be lent them for reading only.

pub(super) mod agenda;
mod ancestry;
mod arrival;
mod audience;
mod auth_mode;
mod before_join;
mod buffer;
pub(super) mod evidence;
mod flags;
mod join;
mod levels;
mod lineage;
mod log;
mod participation;
mod pending;
mod piecewise;
mod present;
mod requests;
mod saved;
mod supplied;
mod way_back;

use std::sync::Arc;

use wade_graph::{Edits, Event, Graph, Identity, Pdu, Prefix, RoomState, RoomVersion, State};

use self::{
    agenda::Agenda,
    evidence::Evidence,
    log::Log,
    participation::Participation,
    pending::{Pending, quotas::Quotas},
    supplied::SuppliedStates,
};
pub use self::{agenda::absent_parents::Unstorable, arrival::Arrival, pending::KeySearch};
pub(super) use self::{
    agenda::{
        absent_parents::PassedThrough,
        ahead::{Unjudged, time_of},
        gaps::{DepthOrder, FRONTIER_LIMIT, GapRecords, Span},
        history_order::{AfterMissing, parents_of},
        merge_queue::{Payer, Waiter},
        merges::{Backlog, MEMO_LIFETIME, Merge, Merges, Resolved},
        overflow::{Branch, Overflow},
        reauthorizer::{PassedOver, Reauthorization},
    },
    audience::Audience,
    auth_mode::{AuthMode, Basis},
    buffer::WriteBuffer,
    evidence::{
        attested::{copy_field, is_own_leave},
        soft_failures::is_joined,
    },
    flags::Flags,
    join::{Join, PartialJoin},
    levels::{Levels, LevelsInForce, cited_levels, levels_before},
    lineage::{Lineage, NOT_FAR, REACH},
    pending::{
        quotas::{MISSING_WEIGHT, weight},
        waiting::Waiting,
    },
    present::{
        Present,
        room_heads::{Author, Behind, Bound, Heads, MAX_PARENTS, Predecessors},
    },
    saved::{NoPart, Part, Saved, impl_part, save_parts},
    way_back::{MOST_PASSED, WayBack},
};
pub(crate) use self::{
    agenda::{faults::Faults, merges::MergeJob},
    buffer::{Demand, stored_counts},
};
use crate::{
    Horizon, Result,
    cache::{Moderators, ReadCache},
    state_settings::{is_public_in, moderators_in},
};

/// The room's events and its log, and all else that any module may change.
pub(crate) struct Base {
    pub(crate) version: RoomVersion,
    pub(crate) identity: Arc<Identity>,
    pub(crate) buffer: WriteBuffer,
    pub(crate) log: Log,
    pub(crate) join: Join,
    pub(crate) horizon: Saved<Horizon>,
    pub(crate) pending: Pending,
    pub(crate) supplied: SuppliedStates,
    pub(crate) participation: Participation,
    pub(crate) agenda: Agenda,
    pub(crate) evidence: Evidence,
}

impl Base {
    pub(super) fn load(
        cache: ReadCache,
        identity: Arc<Identity>,
        join: Join,
        present: &Present,
        audience: &Audience,
    ) -> Result<Self> {
        let log = Log::load(&cache, join.mode().knowing(present.current.state()))?;
        Ok(Self {
            version: cache.version.get(),
            horizon: Saved::load(&cache, "horizon")?,
            pending: Pending::load(
                cache.store.pending(cache.number)?,
                Quotas::new(&cache, audience.outbox.destinations().clone()),
            ),
            supplied: SuppliedStates::load(&cache)?,
            participation: Participation::load(&cache)?,
            agenda: Agenda::load(&cache, &log)?,
            evidence: Evidence::load(&cache)?,
            identity,
            join,
            log,
            buffer: WriteBuffer::load(cache)?,
        })
    }

    /// Puts what has changed into the batch.
    pub(super) fn save(&mut self) {
        save_parts!(self, &buffer.cache, &mut buffer.batch, {
            parts: [log, join, horizon, pending, supplied, participation, agenda, evidence],
            rest: [version, identity, buffer],
        });
    }

    /// The target of `event`, if that is a state event which we hold.
    pub(crate) fn state_redacted_by(&mut self, event: &Pdu) -> Result<Option<Arc<Event>>> {
        let Some(target) = event.redacts(self.version) else { return Ok(None) };
        let target = self.buffer.find(&target)?.map(|it| self.buffer.event(it)).transpose()?;
        Ok(target.filter(|it| it.state_key().is_some()))
    }

    pub(crate) fn cache(&self) -> &ReadCache {
        &self.buffer.cache
    }

    pub(crate) fn edit_state(&mut self, state: State, edits: Edits) -> Result<State> {
        state.edited(&mut self.buffer, edits)
    }

    pub(crate) fn mode(&self) -> AuthMode {
        self.join.mode()
    }

    pub(crate) fn state(&self, present: &Present) -> RoomState {
        self.mode().knowing(present.current.state())
    }

    pub(crate) fn local_prefix(&self) -> Prefix {
        Prefix::server(&self.identity.server_name)
    }

    pub(crate) fn moderators_in(&self, state: State) -> Result<Moderators> {
        moderators_in(self.cache(), &self.buffer, state)
    }

    pub(crate) fn is_public_in(&self, state: State) -> Result<bool> {
        is_public_in(&self.buffer, state)
    }
}
