//! Storing an event once its auth chain is stored, and checking that its own auth events allow it.

use std::{collections::HashMap, sync::Arc};

use ruma::{OwnedEventId, events::TimelineEventType};
use wade_graph::{
    AuthEvents, Body, Entry, Event, EventIndex, Graph, Membership, Pdu, Slot, Unauthorized,
    Verified,
};

use super::Judge;
use crate::{Error, Result, engine::base::Demand};

/// Where an event's auth events are, or which of them are not stored.
pub(crate) type Authorizers = Result<Vec<EventIndex>, Vec<OwnedEventId>>;

impl Judge<'_> {
    /// Stores as many of `events` as it can, and gives back the rest.
    pub(crate) fn store_outliers(
        &mut self,
        mut events: Vec<Verified>,
        demand: Demand,
    ) -> Result<Vec<Verified>> {
        events.retain(|event| event.room_id() == self.base.cache().id);
        // With honest depths nothing has to wait. With others it costs a little more.
        events.sort_by_key(|event| std::cmp::Reverse(event.depth()));
        let mut waiting: HashMap<OwnedEventId, Vec<Verified>> = HashMap::new();
        while let Some(event) = events.pop() {
            if self.stored_copy(&event)?.is_some()
                || !event.is_proven() && !self.takes_unproven(&event)
            {
                continue;
            }
            match self.authorizers_or_substitutes(&event)? {
                Ok(auth) => {
                    let stored = self.store_event(event, auth, demand)?;
                    // The state at our join is its witnesses' word.
                    if self.is_joining() {
                        self.vouch_if_doubtful(&stored)?;
                    }
                    events.extend(waiting.remove(stored.id()).into_iter().flatten());
                }
                Err(mut lacking) => waiting.entry(lacking.swap_remove(0)).or_default().push(event),
            }
        }
        Ok(waiting.into_values().flatten().collect())
    }

    /// Stores an event whose auth events must be stored already.
    pub(crate) fn store_outlier(&mut self, event: Verified) -> Result<Arc<Event>> {
        if let Some(index) = self.stored_copy(&event)? {
            return self.base.buffer.event(index);
        }
        let auth = self.stored_authorizers(&event)?;
        self.store_event(event, auth, Demand::Soon)
    }

    /// The event's number if it is stored. If this copy is the better one, it is kept instead.
    pub(crate) fn stored_copy(&mut self, event: &Verified) -> Result<Option<EventIndex>> {
        let Some((index, body)) = self.base.buffer.find_copy(event.id())? else { return Ok(None) };
        let is_unproven = self.base.evidence.unproven.contains(index);
        if (body, event.body()) == (Body::Redacted, Body::Intact)
            && (event.is_proven() || is_unproven)
        {
            self.restore(index, event)?;
        }
        if is_unproven && event.is_proven() {
            self.prove(index, event)?;
            self.wake_waiters_of(event)?;
        }
        Ok(Some(index))
    }

    pub(crate) fn authorizers(&mut self, pdu: &Pdu) -> Result<Authorizers> {
        let (mut stored, mut lacking) = (Vec::new(), Vec::new());
        let ids = pdu.authorizers(self.base.version);
        if ids.iter().any(|id| !self.base.buffer.has_at_hand(id))
            && let Some(join) = self.senders_join(pdu)?
        {
            self.base.buffer.note_number(join.hash, join.event);
        }
        for id in ids {
            match self.base.buffer.find(&id)? {
                Some(index) => stored.push(index),
                None => lacking.push(id),
            }
        }
        Ok(if lacking.is_empty() { Ok(stored) } else { Err(lacking) })
    }

    /// If `pdu` is a message: its sender's join in the current state, which it nearly always cites. Most
    /// speakers of a large room are in no cache, and their entries spare three reads each.
    fn senders_join(&self, pdu: &Pdu) -> Result<Option<Entry>> {
        if !pdu.is_plain_message() {
            return Ok(None);
        }
        let entry =
            self.present.current.state().get(&self.base.buffer, Slot::member(pdu.sender()))?;
        Ok(entry.filter(|entry| entry.membership == Some(Membership::Join)))
    }

    pub(crate) fn stored_authorizers(&mut self, pdu: &Pdu) -> Result<Vec<EventIndex>> {
        if pdu.room_id() != self.base.cache().id {
            return Err(Error::invalid(format!("{} belongs to another room", pdu.id())));
        }
        self.authorizers(pdu)?.map_err(|mut lacking| Error::Lacks(lacking.swap_remove(0)))
    }

    /// An event that fails its auth events is stored all the same, since later events may cite it.
    pub(crate) fn store_event(
        &mut self,
        event: Verified,
        auth: Vec<EventIndex>,
        demand: Demand,
    ) -> Result<Arc<Event>> {
        let by_auth_events = self.check_cited(&event, &auth)?;
        let (body, is_proven) = (event.body(), event.is_proven());
        let event = self.base.buffer.add_event(event.into_pdu(), auth, body, demand)?;
        if !is_proven {
            self.note_unproven(&event);
        }
        if let Err(why) = by_auth_events {
            tracing::debug!(event = %event.id(), "rejected by its own auth events: {why}");
            self.base.buffer.set_fails_auth_events(event.index, true)?;
            self.list_if_doubtful(&event)?;
            // Only such an event can cite a message.
            for &cited in &event.auth {
                if self.base.buffer.event(cited)?.state_key().is_none() {
                    self.base.buffer.pin(cited)?;
                }
            }
        } else {
            self.base.evidence.restrictions.note_stored(&event);
        }
        if body == Body::Redacted {
            self.note_stripped(&event)?;
        }
        if self.base.cache().store.may_be_targeted(event.hash()) {
            self.base.review_if_levels(&event);
        }
        self.follow_substitutes(&event)?;
        self.wake_waiters_of(&event)?;
        Ok(event)
    }

    /// `event` has been stored or proven, so whatever needs it can get further.
    fn wake_waiters_of(&mut self, event: &Pdu) -> Result<()> {
        // First, since its children then stop waiting for it, and no longer show where it belongs.
        if self.base.pending.get(event.id()).is_some() {
            self.base.order_across(event);
        }
        self.base.pending.stored(event.id());
        self.base.seek_if_bridged(event)?;
        // The join is not pending, so it would not notice that its parent came as an outlier.
        if self.base.is_join_parent(event) {
            self.base.request_join_parents()?;
        }
        Ok(())
    }

    pub(crate) fn check_cited(
        &mut self,
        pdu: &Pdu,
        auth: &[EventIndex],
    ) -> Result<Result<(), Unauthorized>> {
        for &cited in auth {
            if self.base.buffer.meta(cited)?.is_rejected() {
                return Ok(Err(Unauthorized("it cites a rejected event".to_owned())));
            }
        }
        if *pdu.kind() == TimelineEventType::RoomCreate && !self.is_our_create(pdu)? {
            return Ok(Err(Unauthorized("it is not this room's create event".to_owned())));
        }
        let standpoint = pdu.standpoint();
        if standpoint.is_some_and(|it| self.base.buffer.allowed.get(&it).is_some()) {
            return Ok(Ok(()));
        }
        let (buffer, version) = (&self.base.buffer, self.base.version);
        let in_full = || Ok::<_, Error>(AuthEvents::load(buffer, auth)?.check_cited(version, pdu));
        let verdict = if self.is_allowed_by_senders_entry(pdu, auth)? {
            debug_assert!(!matches!(in_full(), Ok(Err(_))), "{} is allowed only so", pdu.id());
            Ok(())
        } else {
            in_full()?
        };
        standpoint
            .filter(|_| verdict.is_ok())
            .inspect(|&it| self.base.buffer.allowed.insert(it, ()));
        Ok(verdict)
    }

    fn is_allowed_by_senders_entry(&self, pdu: &Pdu, auth: &[EventIndex]) -> Result<bool> {
        let Some(join) = self.senders_join(pdu)?.filter(|join| auth.contains(&join.event)) else {
            return Ok(false);
        };
        let others = Vec::from_iter(auth.iter().copied().filter(|&cited| cited != join.event));
        let others = AuthEvents::load(&self.base.buffer, &others)?;
        Ok(others.allow_after(self.base.version, pdu, join.hash))
    }
}
