//! The states before events of the past (journal/authorizing-history.md).
//!
//! They are worked out forwards, as for live events, from wherever one is known: the room's
//! creation, an earlier participation, or a peer's answer. In a small room that covers everything.
//! In a large one it would cost several requests of tens of megabytes for each page, so a state is
//! asked for only where history visibility depends on it.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use ruma::{
    OwnedEventId,
    events::{StateEventType, TimelineEventType},
};
use wade_graph::{
    AuthEvents, Event, FullState, Graph, HistoryVisibility, Membership, RoomState, Slot, State,
};
use wade_store::rooms::EventMeta;

use super::{
    Backfill,
    authorize::{BackfillAuth, BackfillVerdict},
    backfill::{Giver, Stop},
};
use crate::{
    Result,
    engine::base::Merge,
    full_state::full,
    more_readers::admits_more_readers,
    who_reads::{LONGEST_FORK, has_never_had, may_be_secret_below},
};

/// For how many stored events states are worked out at once, which happens on the room's writer.
pub(crate) const MOST_DERIVED: usize = 2000;

/// A state, or else the event before which a peer must be asked for one.
pub(crate) type Derived = Result<State, (OwnedEventId, Stop)>;

impl Backfill<'_> {
    /// [`Self::derive_states`] for a page of history, going on from any state that we know or that
    /// a peer has `supplied`. Gives the page and its stored ancestors, parents first.
    pub(super) fn derive_page(
        &mut self,
        auth: &mut BackfillAuth,
        page: Vec<Arc<Event>>,
        supplied: &HashMap<OwnedEventId, Option<FullState>>,
    ) -> Result<Vec<Arc<Event>>> {
        let is_derived =
            |meta: &EventMeta| meta.under_full_state.is_some() && meta.supplied_state.is_none();
        let events = self.with_ancestors(page, is_derived)?;
        self.derive_states(auth, &events, Some(supplied))?;
        Ok(events)
    }

    /// Works out the states before `events`, and their verdicts. Parents must come first. Where a state does
    /// not follow from the events themselves, a stored or `supplied` one counts, unless that is `None`.
    pub(crate) fn derive_states(
        &mut self,
        auth: &mut BackfillAuth,
        events: &[Arc<Event>],
        supplied: Option<&HashMap<OwnedEventId, Option<FullState>>>,
    ) -> Result<()> {
        let mut states_after = HashMap::new();
        let keeps_seals =
            auth.participation() == self.base.log.participation() && self.base.may_be_made_up();
        for event in events {
            if keeps_seals && self.base.participation.seals.on(event).is_some() {
                auth.states.insert(event.index, Err((event.id().to_owned(), Stop::Visibility)));
                continue;
            }
            let before = match (self.after_parents(event, &states_after)?, supplied) {
                (Err(why), Some(supplied)) => {
                    self.stored_or_supplied(event, supplied, &states_after)?.ok_or(why)
                }
                (before, _) => before,
            };
            let after = match before {
                Ok(before) => self.authorize_exactly(auth, event, before)?,
                Err(_) => before.clone(),
            };
            auth.states.insert(event.index, before);
            states_after.insert(event.id().to_owned(), after);
        }
        Ok(())
    }

    /// A word that lets in a reader whom a known parent keeps out is none (ruling 16, who reads follows from a state).
    fn stored_or_supplied(
        &mut self,
        event: &Event,
        supplied: &HashMap<OwnedEventId, Option<FullState>>,
        states_after: &HashMap<OwnedEventId, Derived>,
    ) -> Result<Option<State>> {
        let stored = self.base.buffer.meta(event.index)?.state_for_reading().known();
        if let Some(state) = stored.and_then(RoomState::full) {
            return Ok(Some(state.state()));
        }
        let Some(told) = supplied.get(event.id()).copied().flatten().map(FullState::state) else {
            return Ok(None);
        };
        let parents =
            event.prev_events().iter().filter_map(|id| states_after.get(id)?.clone().ok());
        let parents = Vec::from_iter(parents);
        if !parents.is_empty()
            && let Some(known) = self.base.resolve_if_cheap(&Merge::from_iter(parents))?
            && admits_more_readers(&mut self.base.buffer, self.base.version, known, told)?
        {
            return Ok(None);
        }
        Ok(Some(told))
    }

    /// `events` and their stored ancestors, as far back as those that `will_do`. Parents come
    /// first, whatever depths they claim.
    pub(crate) fn with_ancestors(
        &mut self,
        mut events: Vec<Arc<Event>>,
        will_do: impl Fn(&EventMeta) -> bool,
    ) -> Result<Vec<Arc<Event>>> {
        let (mut seen, mut next) = (HashSet::<_>::from_iter(events.iter().map(|it| it.index)), 0);
        while let Some(event) = events.get(next).filter(|_| events.len() < MOST_DERIVED).cloned() {
            next += 1;
            if will_do(&self.base.buffer.meta(event.index)?) {
                continue;
            }
            for parent in event.prev_events() {
                if let Some(parent) = self.base.buffer.find(parent)?.filter(|&it| seen.insert(it)) {
                    events.push(self.base.buffer.event(parent)?);
                }
            }
        }
        events.sort_by_key(|event| (event.depth(), event.index));
        Ok(parents_first(&events))
    }

    fn after_parents(
        &mut self,
        event: &Event,
        states_after: &HashMap<OwnedEventId, Derived>,
    ) -> Result<Derived> {
        let ask_here = || (event.id().to_owned(), Stop::Visibility);
        let after = |id| states_after.get(id).cloned().unwrap_or_else(|| Err(ask_here()));
        Ok(match event.prev_events().iter().map(after).collect::<Result<Merge, _>>() {
            Ok(merge) => self.base.resolve_if_cheap(&merge)?.ok_or_else(ask_here),
            Err(why) => Err(why),
        })
    }

    /// Records the verdict on `event`, and gives the state after it. Any verdict that it has had
    /// before is ignored, since that may rest on a peer's lie.
    pub(crate) fn authorize_exactly(
        &mut self,
        auth: &mut BackfillAuth,
        event: &Event,
        before: State,
    ) -> Result<Derived> {
        // A peer's word against it counts only if nothing proves it.
        let is_disowned =
            self.base.evidence.unproven.contains(event.index) && auth.is_disowned(event);
        let mut is_allowed = !is_disowned && self.passes_at(event, before)?;
        for &cited in &event.auth {
            match self.authorize_chain(auth, &*self.base.buffer.event(cited)?)? {
                BackfillVerdict::Unconfirmed(link) if is_allowed => {
                    let link = self.base.buffer.event(link)?.id().to_owned();
                    return Ok(Err((link, Stop::UnconfirmedAuth)));
                }
                verdict => is_allowed &= verdict == BackfillVerdict::Good,
            }
        }
        auth.is_allowed.insert(event.index, is_allowed);
        Ok(Ok(match event.entry().filter(|_| is_allowed) {
            Some(entry) => before.with(&mut self.base.buffer, entry)?,
            None => before,
        }))
    }

    /// Whether the rules allow `event` both by its auth events and by `state`.
    pub(crate) fn passes_at(&mut self, event: &Event, state: State) -> Result<bool> {
        let cited = AuthEvents::load(&self.base.buffer, &event.auth)?;
        let mut passes_cited = !self.base.buffer.meta(event.index)?.fails_auth_events;
        if !passes_cited
            && !event.auth.is_empty()
            && !self.base.evidence.forgeries.contains(&event.index)
        {
            // It may have failed only because one of them was rejected.
            passes_cited = cited.check_cited(self.base.version, event).is_ok();
        }
        let Ok(slots) = event.auth_slots(self.base.version) else { return Ok(false) };
        let state = RoomState::Full(full(state));
        let actual = AuthEvents::select(&self.base.buffer, state, &slots, &cited)?;
        Ok(passes_cited
            && (actual.same_as(&cited) || actual.check(self.base.version, event).is_ok()))
    }

    /// The depth below which history may not have been visible to every member, going by the state
    /// at our join, a `page` and the stricter settings that we hold. Who may see an event then depends
    /// on the state before it.
    pub(super) fn visibility_varies_below(
        &mut self,
        auth: &mut BackfillAuth,
        page: &[Arc<Event>],
    ) -> Result<u64> {
        let slot = Slot::of(StateEventType::RoomHistoryVisibility);
        let mut settings = Vec::from_iter(auth.at_join.event(&self.base.buffer, slot)?);
        for event in page.iter().filter(|it| *it.kind() == TimelineEventType::RoomHistoryVisibility)
        {
            if self.authorize_backfilled(auth, event)? != BackfillVerdict::Bad {
                settings.push(event.clone());
            }
        }
        let mut below = 0;
        for setting in settings {
            let forks_until = setting.depth_after(LONGEST_FORK);
            let is_original = self.cites_first_levels(&setting)?;
            below = below.max(may_be_secret_below(&setting));
            below = below.max(if is_original { 0 } else { forks_until });
        }
        // One that has lost leaves no trace in the state, and may be in an earlier page.
        let held = self.base.evidence.restrictions.held().stricter_settings.clone();
        for &setting in &held {
            let setting = self.base.buffer.event(setting)?;
            if !self.base.came_as_news(&setting, auth.participation())?
                && self.authorize_backfilled(auth, &setting)? != BackfillVerdict::Bad
            {
                below = below.max(setting.depth_after(LONGEST_FORK));
            }
        }
        Ok(below)
    }

    /// Whether none of our users was joined or invited before `participation`, so that a peer gives us whole
    /// only what was shared. It takes full state to tell, but a resident with a feed has named all our members.
    pub(super) fn is_given_only_what_is_shared(
        &mut self,
        participation: u32,
        giver: Giver,
    ) -> Result<bool> {
        let at_join = self.base.state_at_start_of(participation)?;
        let Some(state) = at_join.filter(|it| giver == Giver::Feed || !it.is_partial()) else {
            return Ok(false);
        };
        let (us, entitling) =
            (&self.base.identity.server_name, [Membership::Join, Membership::Invite]);
        Ok(participation == 1 && has_never_had(&self.base.buffer, state.known(), us, &entitling)?)
    }

    /// Whether history is closed to later members in one of the states that a peer has `supplied`.
    pub(super) fn has_a_strict_setting(
        &self,
        supplied: &HashMap<OwnedEventId, Option<FullState>>,
    ) -> Result<bool> {
        for &state in supplied.values().flatten() {
            let setting = HistoryVisibility::in_state(&self.base.buffer, RoomState::Full(state))?;
            if setting < HistoryVisibility::Shared {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A small depth does not show that a `setting` came with the room's creation, since any member can
    /// pull depths down. Once the power levels have changed, there may have been other settings.
    fn cites_first_levels(&self, setting: &Event) -> Result<bool> {
        let slot = Slot::of(StateEventType::RoomPowerLevels);
        let cited = AuthEvents::load(&self.base.buffer, &setting.auth)?;
        let Some(levels) = cited.in_slot(slot) else { return Ok(true) };
        Ok(AuthEvents::load(&self.base.buffer, &levels.auth)?.in_slot(slot).is_none())
    }
}

/// Where to ask next for a state that leads to the one before `event`, if the peer has denied the one
/// where they break off. It knows none from before its own join, so that is sought by halves among
/// the `events`, which have parents first. `None` once it has been asked at `event` itself.
pub(super) fn next_to_ask(
    auth: &BackfillAuth,
    events: &[Arc<Event>],
    event: &Event,
    answers: &HashMap<OwnedEventId, Option<FullState>>,
) -> Option<OwnedEventId> {
    let (mut ancestors, mut unknown) = (HashSet::from([event.id()]), Vec::new());
    for it in events.iter().rev() {
        if ancestors.contains(it.id()) && auth.state_before(it.index).is_none() {
            if answers.contains_key(it.id()) {
                break;
            }
            ancestors.extend(it.prev_events().iter().map(|id| &**id));
            unknown.push(it.id());
        }
    }
    unknown.get(unknown.len() / 2).map(|&id| id.to_owned())
}

/// Keeps the order of `events`, except that each is preceded by its parents and its auth events.
fn parents_first(events: &[Arc<Event>]) -> Vec<Arc<Event>> {
    let mut unplaced = HashMap::<_, _>::from_iter(events.iter().map(|it| (it.id(), it)));
    let mut sorted = Vec::with_capacity(events.len());
    for event in events {
        let mut path = Vec::from_iter(unplaced.remove(event.id()));
        while let Some(&last) = path.last() {
            let mut cited = last.prev_events().iter().chain(last.auth_events());
            match cited.find_map(|id| unplaced.remove(&**id)) {
                Some(parent) => path.push(parent),
                None => sorted.extend(path.pop().cloned()),
            }
        }
    }
    sorted
}
