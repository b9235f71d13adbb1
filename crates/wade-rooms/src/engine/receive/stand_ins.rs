//! Going on without an auth event whose key nobody serves (ruling 4).
//!
//! It may be a forgery, so it is not stored, and nothing can rest on it. An event that cites it is
//! stored as if it cited our own entry in that slot, which its sender was free to cite anyway.
//!
//! Servers that lack the event reject whatever cites it. So a change of state gets a stand-in only if
//! the event has some [`Credence`]. If the key turns up, that change is authorized and resolved by
//! [what it really cites](wade_graph::LateAuth), unless that would reject it: whoever held the key
//! back could otherwise undo all that has been built on it.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use ruma::{OwnedEventId, events::StateEventType};
use wade_graph::{Event, EventHash, EventIndex, Graph, LateAuth, Listed, Pdu, Slot};
use wade_store::rooms::LogIndex;

use super::outliers::Authorizers;
use crate::{Result, engine::Engine};

/// The searches that found them go on, and report them again after a restart or an overflow.
const MAX_KEYLESS: usize = 4096;

/// The lists of stand-ins are saved whole. Beyond this many, waiting or replaced, one stays for good.
const MAX_REPLACED: usize = 16_384;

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

/// The state events that peers serve and that no key verifies, each with its slot.
pub(crate) type Keyless = HashMap<OwnedEventId, (Slot, Credence)>;

/// Each such event, with the changes of state that are stored with a stand-in for it, and where the
/// log ended when the first event of any kind was.
pub(crate) type StandIns = BTreeMap<EventHash, (Vec<EventIndex>, LogIndex)>;

impl Engine {
    /// See [`crate::Room::go_on_without`].
    pub(crate) fn go_on_without(&mut self, events: Vec<(Listed, Credence)>) {
        if self.keyless.len() + events.len() > MAX_KEYLESS {
            self.keyless.clear();
        }
        for (Listed { hash, slot, .. }, credence) in events {
            let id = hash.event_id();
            let known = self.keyless.get(&id).map(|&(_, credence)| credence);
            self.keyless.insert(id.clone(), (slot, credence.max(known.unwrap_or(credence))));
            if known.is_none() {
                tracing::warn!(
                    room = %self.cache().id, event = %id,
                    "no key verifies this change of state, so it does not count until its server or one in `federation.notaries` gives one"
                );
            }
            self.pending.wake_waiters_of(&id);
        }
    }

    /// [`Self::authorizers`], with stand-ins if those allow the event. Otherwise it goes on waiting,
    /// since the events that it cites may allow it. Partial state has no entries to be sure of.
    pub(crate) fn authorizers_or_stand_ins(&mut self, pdu: &Pdu) -> Result<Authorizers> {
        let found = self.authorizers(pdu)?;
        let Err(lacking) = &found else { return Ok(found) };
        if self.join.is_partial() || !lacking.iter().all(|id| self.keyless.contains_key(id)) {
            return Ok(found);
        }
        let mut auth = Vec::new();
        for id in pdu.authorizers(self.version) {
            match (self.buffer.find(&id)?, self.keyless.get(&id)) {
                (Some(index), _) => auth.push(index),
                (None, Some(&(slot, credence))) if may_do_without(pdu, slot, credence) => {
                    auth.extend(self.current.state().get(&self.buffer, slot)?.map(|it| it.event));
                }
                (None, _) => return Ok(found),
            }
        }
        Ok(if self.check_cited(pdu, &auth)?.is_ok() { Ok(auth) } else { found })
    }

    /// `event` has just been stored. It may have stand-ins, and it may be what others stood in for.
    pub(super) fn follow_stand_ins(&mut self, event: &Event) -> Result<()> {
        for id in event.auth_events() {
            if self.keyless.contains_key(id)
                && self.buffer.find(id)?.is_none()
                && let Some(cited) = EventHash::of(id)
            {
                self.note_stand_in(cited, event);
            }
        }
        // Asking first spares us saving a list that has not changed.
        if !self.stand_ins.contains_key(&event.hash()) {
            return Ok(());
        }
        let (citers, since) = self.stand_ins.remove(&event.hash()).unwrap_or_default();
        if !citers.is_empty() {
            Arc::make_mut(&mut self.buffer.late_auth).add(event.index, &citers);
        }
        *self.last_late_auth = event.index.0;
        self.buffer.allowed.clear();
        if since < self.log.end() {
            self.buffer.amend(event.index, |meta| meta.first_cited = Some(since))?;
        }
        self.cascade(event.index)
    }

    /// Has each change of state with a stand-in for `late` go by what it really cites if that allows it,
    /// and by its stand-ins if not. `late` may be rejected long after it was stored.
    pub(super) fn review_stand_ins_for(&mut self, late: EventIndex) -> Result<()> {
        let mut changes = Vec::new();
        for citer in Vec::from_iter(self.buffer.late_auth.citers(late)) {
            let citer = self.buffer.event(citer)?;
            let real = self.with_late_auth_events(&citer)?;
            let auth = self.check_cited(&citer, &real)?.is_ok().then_some(real);
            if auth.as_deref().unwrap_or(&citer.auth) != self.buffer.late_auth.of(&citer) {
                changes.push((citer.index, auth));
            }
        }
        if !changes.is_empty() {
            let mut late_auth = LateAuth::clone(&*self.buffer.late_auth()?);
            late_auth.correct(&self.buffer, changes)?;
            *self.buffer.late_auth = Arc::new(late_auth);
            self.merges.forget();
        }
        Ok(())
    }

    /// The auth events in its record, with each that has come late in the place of its stand-in.
    fn with_late_auth_events(&mut self, citer: &Event) -> Result<Vec<EventIndex>> {
        let (mut auth, mut slots) = (Vec::new(), Vec::new());
        for id in citer.auth_events() {
            if let Some(late) = self.buffer.find(id)?
                && self.buffer.late_auth.has(late, citer.index)
            {
                auth.push(late);
                slots.push(self.buffer.event(late)?.slot());
            }
        }
        for &cited in &citer.auth {
            auth.extend((!slots.contains(&self.buffer.event(cited)?.slot())).then_some(cited));
        }
        Ok(auth)
    }

    fn note_stand_in(&mut self, cited: EventHash, citer: &Event) {
        let waiting = self.stand_ins.values().map(|(citers, _)| citers.len());
        let is_change = citer.state_key().is_some();
        let is_to_be_noted = match is_change {
            true => waiting.sum::<usize>() + self.buffer.late_auth.count() < MAX_REPLACED,
            false => self.stand_ins.len() < MAX_KEYLESS && !self.stand_ins.contains_key(&cited),
        };
        if is_to_be_noted {
            let (citers, _) = self.stand_ins.entry(cited).or_insert((Vec::new(), self.log.end()));
            citers.extend(is_change.then_some(citer.index));
        }
    }

    /// Whether `event` is a message that may have a stand-in for an event which has come since.
    /// Messages are too many to list, and nothing is resolved by what they cite.
    pub(super) fn may_have_outlasted_a_key(&self, event: &Event) -> bool {
        event.state_key().is_none() && event.index.0 < *self.last_late_auth
    }

    /// What `event` cites, with stand-ins only for what has yet to come or would reject it.
    pub(super) fn true_auth_events(&mut self, event: &Event) -> Result<Vec<EventIndex>> {
        if self.may_have_outlasted_a_key(event)
            && let Ok(real) = self.authorizers(event)?
            && real != event.auth
            && self.check_cited(event, &real)?.is_ok()
        {
            return Ok(real);
        }
        Ok(self.buffer.late_auth.of(event).to_vec())
    }

    /// `event` has been checked against `auth`. If it has kept a stand-in, that verdict must not be
    /// reused for a new message that cites the same events.
    pub(super) fn forget_if_stood_in(&mut self, event: &Event, auth: &[EventIndex]) -> Result<()> {
        if self.may_have_outlasted_a_key(event)
            && self.authorizers(event)?.is_ok_and(|it| it != auth)
        {
            self.buffer.allowed.clear();
        }
        Ok(())
    }
}

fn may_do_without(citer: &Pdu, slot: Slot, credence: Credence) -> bool {
    let needed = match citer.state_key() {
        None => Credence::None,
        // Its server can be reached, and could make this one up. Our ban of that user would cite it.
        Some(_) if slot == Slot::member(citer.sender()) => Credence::Witnessed,
        Some(_) => Credence::Plausible,
    };
    credence >= needed && slot != Slot::of(StateEventType::RoomCreate)
}
