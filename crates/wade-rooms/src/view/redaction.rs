//! Redactions, applied when an event is read: so the order in which a redaction and its target
//! arrive does not matter, and withdrawing a redaction undoes it.

use std::{collections::BTreeSet, sync::Arc};

use ruma::{OwnedEventId, events::TimelineEventType};
use wade_graph::{AuthEvents, Draft, Event, EventIndex, Graph, PackedPdu};

use crate::{
    KnownHashes, PackedEvent, Result, View,
    redactions::{is_by_same_server, may_be_withheld, may_redact, target_of},
};

const BULK: usize = 512;

/// An event in the form in which it may leave the server.
#[derive(Clone, Debug)]
pub struct Shown {
    /// Without its content if it is redacted.
    pub event: Arc<Event>,
    pub redacted_because: Option<Arc<Event>>,
    /// When it stops being sticky, if it still is.
    pub sticky_until_ms: Option<u64>,
}

impl View {
    /// Whether [`crate::SendCondition::MayRedact`] holds just now.
    pub fn allows_redaction(&self, draft: &Draft) -> Result<bool> {
        let target = target_of(draft).map(|id| self.find(id)).transpose()?.flatten();
        may_redact(self, self.version(), self.status().state, &draft.sender, target)
    }

    pub fn shown(&self, event: Arc<Event>) -> Result<Shown> {
        let Some(redaction) = self.cache.redaction_of(&event)? else {
            let sticky_until_ms = self.sticky_until_ms(&event)?;
            let is_hidden = self.withholds(event.index) || self.awaits_lost_redaction(&event);
            let event = if is_hidden { self.cache.redacted_copy(&event) } else { event };
            return Ok(Shown { event, redacted_because: None, sticky_until_ms });
        };
        // A redaction's reason can be redacted too.
        let is_redacted = self.cache.redaction_of(&redaction)?.is_some();
        let redaction = if is_redacted { self.cache.redacted_copy(&redaction) } else { redaction };
        Ok(Shown {
            event: self.cache.redacted_copy(&event),
            redacted_because: Some(redaction),
            sticky_until_ms: None,
        })
    }

    /// See [`crate::Status::withheld_state`].
    pub fn withholds(&self, event: EventIndex) -> bool {
        self.status.withheld_state.contains(&event)
    }

    /// Whether one of our users had redacted it, before a disk was lost.
    fn awaits_lost_redaction(&self, event: &Event) -> bool {
        self.store().is_redaction_owed(event.hash())
            && *event.kind() != TimelineEventType::RoomCreate
    }

    /// The form in which another server gets an event. An ACL stays in force though it is redacted, since
    /// what is left of it denies everybody. So a server that comes later needs all of it. A redaction without a reason
    /// would lose only its target, which a server that has missed it needs.
    pub(crate) fn for_servers(
        &self,
        Shown { event, redacted_because, .. }: Shown,
    ) -> Result<Arc<Event>> {
        if redacted_because.is_none() && self.awaits_lost_redaction(&event) {
            let whole = self.event(event.index)?;
            return Ok(if may_be_withheld(&whole) { event } else { whole });
        } else if redacted_because.is_none() || !event.is_server_acl() && !event.is_redaction() {
            return Ok(event);
        }
        let whole = self.event(event.index)?;
        let loses_only_its_target = || {
            let mut rest = whole.to_object();
            rest.remove("redacts").is_some()
                && whole.redacts(self.version()) != event.redacts(self.version())
                && rest == event.to_object()
        };
        Ok(if event.is_server_acl() || loses_only_its_target() { whole } else { event })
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
                visit(match record.is_targeted || self.withholds(event.index) {
                    true => self.shown(event)?,
                    false => Shown { event, redacted_because: None, sticky_until_ms: None },
                })?;
            }
        }
        Ok(())
    }

    /// As [`Self::visit_shown`], for events that are only to be passed on.
    pub fn visit_packed(
        &self,
        indexes: &[EventIndex],
        known: &mut KnownHashes,
        mut visit: impl FnMut(PackedEvent),
    ) -> Result<()> {
        let store = &self.cache.store;
        for some in indexes.chunks(BULK) {
            for mut packed in store.packed_events(self.cache.number, some, known)? {
                if store.may_be_targeted(packed.hash) || self.withholds(packed.index) {
                    packed.pdu = PackedPdu::of(
                        &self.for_servers(self.shown(self.event(packed.index)?)?)?.pdu,
                    );
                }
                visit(packed);
            }
        }
        Ok(())
    }

    /// The state events that other servers get redacted, and that are named by a redaction no older than `since`.
    pub fn state_redacted_since(&self, since: EventIndex) -> Result<BTreeSet<OwnedEventId>> {
        let mut redacted = BTreeSet::new();
        for target in self.cache.store.targets_since(self.cache.number, since)? {
            if let Some(event) = self.find(&target.event_id())?.filter(|e| e.state_key().is_some())
                && !event.is_server_acl()
                && self.cache.redaction_of(&event)?.is_some()
            {
                redacted.insert(event.id().to_owned());
            }
        }
        Ok(redacted)
    }

    /// Whether `event` is redacted, and we need no more of it. A redaction applies all the same, so we need its target.
    pub fn may_stay_stripped(&self, event: &Event) -> Result<bool> {
        Ok(self.cache.redaction_of(event)?.is_some()
            && (!event.is_redaction()
                || self.store().target_of(self.number(), event.index)?.is_some()))
    }

    /// Whether it is a redaction from our absence that has come without its target. A server that joined
    /// after that target cannot tell that we are owed it whole, but its own server can.
    pub fn may_redact_what_we_hold(&self, event: &Event) -> Result<bool> {
        Ok(event.is_redaction()
            && event.redacts(self.version()).is_none()
            && self.meta(event.index)?.log_index.is_some_and(|row| row.participation() > 1))
    }

    /// Whether it is a redaction that we do not apply. A client would, so none is given it.
    ///
    /// That includes one without a target: a client may look where other room versions name it.
    pub(super) fn is_void_redaction(&self, event: &Event) -> Result<bool> {
        let Some(target) = event.redacts(self.version()) else { return Ok(event.is_redaction()) };
        let is_own = match self.find(&target)? {
            Some(target) => is_by_same_server(event, &target),
            // Without the power, our user's is sent only once a peer has shown that the target is theirs.
            None => {
                event.sender().server_name() == self.status().us
                    && !AuthEvents::load(self, &event.auth)?
                        .may_redact(self.version(), event.sender())
            }
        };
        Ok(!is_own && !self.cache.has_power_to_redact(event)?)
    }
}
