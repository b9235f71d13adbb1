//! How we came into the room, and what is still missing until its state is full.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use ruma::{EventId, OwnedServerName, ServerName};
use serde::{Deserialize, Serialize};
use wade_graph::{EventIndex, Slot, State};
use wade_store::rooms::LogIndex;

use super::{
    Base,
    auth_mode::AuthMode,
    saved::{Saved, impl_part},
};
use crate::{Result, Resync, cache::ReadCache};

#[derive(Serialize, Deserialize)]
pub(crate) struct PartialJoin {
    pub(crate) join: EventIndex,
    pub(crate) resident: OwnedServerName,
    /// The state before the join, which stands in for the state at every boundary event.
    pub(crate) assumed_state: State,
    /// The resident's state with our own users' changes: nothing that a third server could have
    /// forged. Our users' events cite it (ruling 5).
    pub(crate) confirmed: State,
    /// The boundary events that were added on an assumed state and await the true one, with their
    /// origins.
    pub(crate) assumed: BTreeMap<EventIndex, OwnedServerName>,
    pub(crate) last_supplied: State,
    /// See [`crate::engine::judge::gather`].
    pub(crate) gathered: State,
    pub(crate) unverified: BTreeSet<Slot>,
    pub(crate) has_only_settings: bool,
}

/// How the present participation began, and how far its resync has come.
pub(crate) struct Join {
    /// The resident, and then the other servers that the user named.
    pub(crate) via: Saved<Arc<[OwnedServerName]>>,
    /// `Some` exactly while the state is partial.
    pub(crate) partial: Saved<Option<PartialJoin>>,
    /// Whether an earlier participation had full state.
    pub(crate) had_full_state: Saved<bool>,
    /// Whether the last participation was given up while it lacked a parent, so that its states may be stale.
    pub(crate) follows_stale_states: Saved<bool>,
    /// What the status says of that.
    pub(crate) resync: Option<Resync>,
    /// Users for whom the resident has said that it has no member event. It is asked each time, so
    /// they are not saved.
    pub(crate) strangers: BTreeSet<Slot>,
    /// See [`crate::Room::set_awaits_second_list`]. A restart takes longer than the wait would.
    pub(crate) awaits_second_list: bool,
    /// The witness that first listed each server which the resident has left out, and after which join. The lists
    /// come within moments of each other, so this is not saved.
    first_listers: BTreeMap<(EventIndex, OwnedServerName), OwnedServerName>,
}

impl Join {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let (via, partial) = (Saved::load(cache, "via")?, Saved::load(cache, "partial join")?);
        let had_full_state = Saved::load(cache, "had full state")?;
        let follows_stale_states = Saved::load(cache, "follows stale states")?;
        Ok(Self {
            via,
            partial,
            had_full_state,
            follows_stale_states,
            resync: None,
            strangers: BTreeSet::new(),
            awaits_second_list: false,
            first_listers: BTreeMap::new(),
        })
    }

    pub(crate) fn via(&self) -> Arc<[OwnedServerName]> {
        self.via.clone()
    }

    pub(crate) fn is_partial(&self) -> bool {
        self.partial.is_some()
    }

    pub(crate) fn resync(&self) -> Option<&Resync> {
        self.resync.as_ref()
    }

    /// Records that `witness` lists `server` under partial state, and says whether another witness has done so.
    pub(crate) fn is_seconded(&mut self, server: &ServerName, witness: &ServerName) -> bool {
        let Some(join) = self.partial.as_ref().map(|it| it.join) else { return false };
        let first = self.first_listers.entry((join, server.to_owned()));
        *first.or_insert_with(|| witness.to_owned()) != witness
    }

    /// How new events are authorized.
    pub(crate) fn mode(&self) -> AuthMode {
        self.partial.as_ref().map_or(AuthMode::Full, |it| AuthMode::Provisional { join: it.join })
    }

    /// See [`PartialJoin::confirmed`]. Like the next three, it is `None` under full state.
    pub(crate) fn confirmed_state(&self) -> Option<State> {
        self.partial.as_ref().map(|partial| partial.confirmed)
    }

    pub(crate) fn assumed_state(&self) -> Option<State> {
        self.partial.as_ref().map(|partial| partial.assumed_state)
    }

    pub(crate) fn last_supplied(&self) -> Option<State> {
        self.partial.as_ref().map(|partial| partial.last_supplied)
    }

    pub(crate) fn gathered(&self) -> Option<State> {
        self.partial.as_ref().map(|partial| partial.gathered)
    }

    pub(crate) fn record_supplied(&mut self, state: State) {
        self.partial.iter_mut().for_each(|partial| partial.last_supplied = state);
    }

    pub(crate) fn set_gathered(&mut self, members: State) {
        self.partial.iter_mut().for_each(|partial| partial.gathered = members);
    }
}

impl_part!(Join {
    parts: [via, partial, had_full_state, follows_stale_states],
    rest: [resync, strangers, awaits_second_list, first_listers],
});

impl Base {
    pub(crate) fn has_had_full_state(&self) -> bool {
        *self.join.had_full_state || self.log.end() != LogIndex::MIN && !self.join.is_partial()
    }

    pub(crate) fn has_assumed_state(&self, event: EventIndex) -> bool {
        self.join.partial.as_ref().is_some_and(|partial| partial.assumed.contains_key(&event))
    }

    pub(crate) fn close_boundary_event(&mut self, index: EventIndex, id: &EventId) {
        self.pending.boundary_events.remove(id);
        if let Some(partial) = &mut *self.join.partial {
            partial.assumed.remove(&index);
        }
        self.agenda.reauth.unblock();
    }
}
