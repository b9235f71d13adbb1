//! Redactions, applied when an event is read: so the order in which a redaction and its target
//! arrive does not matter, and withdrawing a redaction undoes it.

use std::{collections::BTreeSet, sync::Arc};

use ruma::{
    OwnedEventId,
    events::{StateEventType, TimelineEventType},
};
use wade_graph::{AuthEvents, Event, EventIndex, Graph, PackedPdu, Slot};

use crate::{Display, PackedEvent, Result, View, engine::too_late_field};

const BULK: usize = 512;

/// An event in the form in which it may leave the server.
#[derive(Clone, Debug)]
pub struct Shown {
    /// Without its content if it is redacted.
    pub event: Arc<Event>,
    pub redacted_because: Option<Arc<Event>>,
}

impl View {
    pub fn shown(&self, event: Arc<Event>) -> Result<Shown> {
        let Some(redaction) = self.redaction_of(&event)? else {
            return Ok(Shown { event, redacted_because: None });
        };
        // A redaction's reason can be redacted too.
        let is_redacted = self.redaction_of(&redaction)?.is_some();
        let redaction = if is_redacted { self.redacted_copy(&redaction) } else { redaction };
        Ok(Shown { event: self.redacted_copy(&event), redacted_because: Some(redaction) })
    }

    /// Visits any number of distinct events, in no particular order, in bounded memory and
    /// without pushing anything out of the caches. Ascending indexes are the fastest.
    pub fn visit_shown<E: From<crate::Error>>(
        &self,
        indexes: impl IntoIterator<Item = EventIndex>,
        mut visit: impl FnMut(Shown) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut indexes = indexes.into_iter().peekable();
        while indexes.peek().is_some() {
            let mut some = Vec::new();
            for index in indexes.by_ref().take(BULK) {
                match self.cache.at_hand(index) {
                    Some(event) => visit(self.shown(event)?)?,
                    None => some.push(index),
                }
            }
            let records = self.cache.store.event_records(self.cache.number, &self.cache.id, &some);
            for record in records.map_err(crate::Error::from)? {
                let event = Arc::new(record.event);
                visit(match record.is_targeted {
                    true => self.shown(event)?,
                    false => Shown { event, redacted_because: None },
                })?;
            }
        }
        Ok(())
    }

    /// As [`Self::visit_shown`], for events that are only to be passed on.
    pub fn visit_packed(
        &self,
        indexes: &[EventIndex],
        mut visit: impl FnMut(PackedEvent),
    ) -> Result<()> {
        let store = &self.cache.store;
        for some in indexes.chunks(BULK) {
            for mut packed in store.packed_events(self.cache.number, some)? {
                if store.may_be_targeted(packed.hash) {
                    packed.pdu = PackedPdu::of(&self.shown(self.event(packed.index)?)?.event);
                }
                visit(packed);
            }
        }
        Ok(())
    }

    /// The state events that are redacted, and are named by a redaction no older than `since`.
    pub fn state_redacted_since(&self, since: EventIndex) -> Result<BTreeSet<OwnedEventId>> {
        let mut redacted = BTreeSet::new();
        for target in self.cache.store.targets_since(self.cache.number, since)? {
            if let Some(event) = self.find(&target.event_id())?.filter(|e| e.state_key().is_some())
                && self.redaction_of(&event)?.is_some()
            {
                redacted.insert(event.id().to_owned());
            }
        }
        Ok(redacted)
    }

    pub(crate) fn redacted_copy(&self, event: &Event) -> Arc<Event> {
        let pdu = event.redacted(self.version());
        Arc::new(Event::new(event.index, pdu, event.auth.clone()))
    }

    pub(crate) fn redaction_of(&self, target: &Event) -> Result<Option<Arc<Event>>> {
        // As in Synapse: before version 11 it would lose the room's version.
        if *target.kind() == TimelineEventType::RoomCreate {
            return Ok(None);
        }
        for index in self.cache.store.redactions(self.cache.number, target.hash())? {
            // One that has expired is no longer shown, but counts for as long as it has its row.
            let row = self.meta(index)?.log_index.map(|it| self.store().log_row(self.number(), it));
            if row.transpose()?.flatten().is_none_or(|row| row.display == Display::Hidden) {
                continue;
            }
            let redaction = self.event(index)?;
            if is_by_same_server(&redaction, target) || self.has_power_to_redact(&redaction)? {
                return Ok(Some(redaction));
            }
        }
        Ok(None)
    }

    /// Whether it is a redaction that we do not apply. A client would, so none is given it.
    pub(super) fn is_void_redaction(&self, event: &Event) -> Result<bool> {
        let Some(target) = event.redacts(self.version()) else { return Ok(false) };
        let is_own = self.find(&target)?.is_some_and(|target| is_by_same_server(event, &target));
        Ok(!is_own && !self.has_power_to_redact(event)?)
    }

    /// No authorization rule asks this, so an accepted redaction may hark back to levels that are
    /// long gone. As in Synapse, it is asked of all three states by which an event is checked.
    fn has_power_to_redact(&self, event: &Event) -> Result<bool> {
        let allows = |levels: &AuthEvents| levels.may_redact(self.version(), event.sender());
        let cited = AuthEvents::load(self, &event.auth)?;
        let slots = [StateEventType::RoomCreate, StateEventType::RoomPowerLevels].map(Slot::of);
        if let Some(before) = self.meta(event.index)?.state_before()
            && !allows(&AuthEvents::select(self, before, &slots, &cited)?)
        {
            return Ok(false);
        }
        let too_late =
            self.cache.store.room_field(self.cache.number, &too_late_field(event.index))?;
        Ok(allows(&cited) && too_late != Some(true))
    }
}

fn is_by_same_server(redaction: &Event, target: &Event) -> bool {
    redaction.sender().server_name() == target.sender().server_name()
}
