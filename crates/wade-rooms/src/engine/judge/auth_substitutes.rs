//! Going on without an auth event whose key nobody serves (ruling 4).
//!
//! It may be a forgery, so it is not stored, and nothing can rest on it. An event that cites it is
//! stored as if it cited our own entry in that slot, which its sender was free to cite anyway.
//!
//! Servers that lack the event reject whatever cites it. So a change of state gets a substitute only if
//! the event has some [`Credence`]. If the key turns up, that change is authorized and resolved by
//! [what it really cites](wade_graph::LateAuth), and falls if that rejects it. Whoever holds the key back
//! can thus undo all that has been built on it, so that must not be a member without power.

use std::{
    collections::{BTreeMap, HashMap},
    mem,
    sync::Arc,
};

use ruma::{
    OwnedEventId,
    events::StateEventType::{RoomCreate, RoomJoinRules, RoomPowerLevels},
};
use wade_graph::{Event, EventHash, EventIndex, Graph, LateAuth, Listed, Pdu, Slot};
use wade_store::rooms::LogIndex;

use super::{Judge, outliers::Authorizers};
use crate::Result;

/// The searches that found them go on, and report them again after a restart or an overflow.
const MAX_KEYLESS: usize = 4096;

/// The list of them is saved whole. Messages may fill only [`MAX_KEYLESS`] of its places.
const MAX_SUBSTITUTED: usize = 16_384;

/// What speaks for an event that no key verifies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Credence {
    /// Whoever cites it may have made it up.
    None,
    /// It may be the work of a server that cannot be reached.
    Plausible,
    /// A witness other than its own server has it.
    Witnessed,
}

/// The state events that peers serve and that no key verifies, each with its slot, and whether the
/// operator has been told.
pub(crate) type Keyless = HashMap<OwnedEventId, (Slot, Credence, bool)>;

/// Each such event, with the changes of state that are stored with a substitute for it, and where the
/// log ended when the first event of any kind was.
pub(crate) type Substitutes = BTreeMap<EventHash, (Vec<EventIndex>, LogIndex)>;

impl Judge<'_> {
    /// See [`crate::Room::go_on_without`].
    pub(crate) fn go_on_without(&mut self, events: Vec<(Listed, Credence)>) {
        // A state that goes without them must not be kept, since a key may come at any moment.
        self.base.agenda.merges.end_epoch();
        if self.own.keyless.len() + events.len() > MAX_KEYLESS {
            self.own.keyless.clear();
        }
        for (Listed { hash, slot, .. }, credence) in events {
            let id = hash.event_id();
            let (_, best, is_told) =
                self.own.keyless.entry(id.clone()).or_insert((slot, credence, false));
            *best = credence.max(*best);
            // Under partial state the key may only be waiting for the state at our join.
            if !self.base.join.is_partial() && !mem::replace(is_told, true) {
                tracing::warn!(
                    room = %self.base.cache().id, event = %id,
                    "no key verifies this change of state, so it does not count until its server or one in `federation.notaries` gives one"
                );
            }
            self.base.pending.wake_waiters_of(&id);
        }
    }

    /// [`Self::authorizers`], with substitutes if those allow the event. Otherwise it goes on waiting,
    /// since the events that it cites may allow it. Partial state has no entries to be sure of.
    pub(crate) fn authorizers_or_substitutes(&mut self, pdu: &Pdu) -> Result<Authorizers> {
        let found = self.authorizers(pdu)?;
        let Err(lacking) = &found else { return Ok(found) };
        if self.base.join.is_partial()
            || !lacking.iter().all(|id| self.own.keyless.contains_key(id))
        {
            return Ok(found);
        }
        // A change whose substitute could never be replaced waits instead.
        if pdu.state_key().is_some()
            && self.own.substitutes.len() >= MAX_SUBSTITUTED
            && lacking.iter().any(|id| {
                EventHash::of(id).is_none_or(|it| !self.own.substitutes.contains_key(&it))
            })
        {
            return Ok(found);
        }
        let mut auth = Vec::new();
        for id in pdu.authorizers(self.base.version) {
            match (self.base.buffer.find(&id)?, self.own.keyless.get(&id)) {
                (Some(index), _) => auth.push(index),
                (None, Some(&(slot, credence, _))) if may_do_without(pdu, slot, credence) => {
                    auth.extend(
                        self.present
                            .current
                            .state()
                            .get(&self.base.buffer, slot)?
                            .map(|it| it.event),
                    );
                }
                (None, _) => return Ok(found),
            }
        }
        Ok(if self.check_cited(pdu, &auth)?.is_ok() { Ok(auth) } else { found })
    }

    /// `event` has just been stored. It may have substitutes, and it may be what others stood in for.
    pub(super) fn follow_substitutes(&mut self, event: &Event) -> Result<()> {
        for id in event.auth_events() {
            if self.own.keyless.contains_key(id)
                && self.base.buffer.find(id)?.is_none()
                && let Some(cited) = EventHash::of(id)
            {
                self.note_substitute(cited, event)?;
            }
        }
        // Asking first spares us saving a list that has not changed.
        if !self.own.substitutes.contains_key(&event.hash()) {
            return Ok(());
        }
        let (mut citers, since) = self.own.substitutes.remove(&event.hash()).unwrap_or_default();
        if let Some(&last) = citers.last() {
            for citer in self
                .base
                .supplied
                .further_substitutes
                .within(&self.base.buffer.cache, last..event.index)?
            {
                let cites_it =
                    self.base.buffer.event(citer)?.auth_events().iter().any(|id| id == event.id());
                citers.extend(cites_it.then_some(citer));
            }
            citers.dedup();
        }
        if !citers.is_empty() {
            let mut late_auth = LateAuth::clone(&*self.base.buffer.late_auth()?);
            late_auth.add(&self.base.buffer, event, &citers)?;
            *self.base.buffer.late_auth = Arc::new(late_auth);
            self.base.agenda.merges.forget();
        }
        *self.own.last_late_auth = event.index.0;
        self.base.buffer.allowed.clear();
        if since < self.base.log.end() {
            self.base.buffer.set_first_cited(event.index, since)?;
        }
        self.cascade(event.index)
    }

    fn note_substitute(&mut self, cited: EventHash, citer: &Event) -> Result<()> {
        let listed = self.own.substitutes.get(&cited).map(|(citers, _)| citers.len());
        let all: usize = self.own.substitutes.values().map(|(citers, _)| citers.len()).sum();
        let is_change = citer.state_key().is_some();
        if is_change && listed > Some(0) && all >= self.base.cache().tuning.listed_substitutes {
            self.base.supplied.further_substitutes.add(&self.base.buffer.cache, citer.index)?;
        } else if is_change || listed.is_none() && self.own.substitutes.len() < MAX_KEYLESS {
            let (citers, _) =
                self.own.substitutes.entry(cited).or_insert((Vec::new(), self.base.log.end()));
            citers.extend(is_change.then_some(citer.index));
        }
        Ok(())
    }

    /// Whether `event` is a message that may have a substitute for an event which has come since.
    /// Messages are too many to list, and nothing is resolved by what they cite.
    pub(super) fn may_have_outlasted_a_key(&self, event: &Event) -> bool {
        event.state_key().is_none() && event.index.0 < *self.own.last_late_auth
    }

    /// What `event` cites, with substitutes only for what has yet to come.
    pub(super) fn true_auth_events(&mut self, event: &Event) -> Result<Vec<EventIndex>> {
        Ok(match self.may_have_outlasted_a_key(event) {
            true => self.authorizers(event)?.unwrap_or_else(|_| event.auth.clone()),
            false => self.base.buffer.late_auth.of(event).to_vec(),
        })
    }
}

fn may_do_without(citer: &Pdu, slot: Slot, credence: Credence) -> bool {
    let needed = match citer.state_key() {
        None => Credence::None,
        Some(_) if [RoomPowerLevels, RoomJoinRules].map(Slot::of).contains(&slot) => {
            Credence::Plausible
        }
        // Any member can fill the other slots, under a second server name.
        Some(_) => Credence::Witnessed,
    };
    credence >= needed && slot != Slot::of(RoomCreate)
}
