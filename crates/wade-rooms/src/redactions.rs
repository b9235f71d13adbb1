//! Which redactions are in force. Readers apply them, and the writer erases what they name.

use std::sync::Arc;

use ruma::{
    EventId, UserId,
    events::{StateEventType, TimelineEventType},
};
use wade_graph::{AuthEvents, Draft, Event, EventIndex, Graph, RoomState, RoomVersion, Slot};
use wade_store::rooms::Display;

use crate::{Error, Result, cache::ReadCache};

pub(crate) fn target_of(redaction: &Draft) -> Option<&EventId> {
    redaction.content.get("redacts")?.as_str()?.try_into().ok()
}

/// Whether `state` lets one of our own users redact `target`.
pub(crate) fn may_redact(
    graph: &impl Graph<Error = Error>,
    version: RoomVersion,
    state: RoomState,
    sender: &UserId,
    target: Option<Arc<Event>>,
) -> Result<bool> {
    let slots = [StateEventType::RoomCreate, StateEventType::RoomPowerLevels].map(Slot::of);
    let powers = AuthEvents::select(graph, state, &slots, &AuthEvents::default())?;
    Ok(target.is_some_and(|it| it.sender() == sender) || powers.may_redact(version, sender))
}

/// Whether a witness's word can have `event` shown stripped. What the rules read is needed whole, and so is an ACL.
pub(crate) fn may_be_withheld(event: &Event) -> bool {
    event.state_key().is_some() && !event.loses_rules_when_redacted() && !event.is_server_acl()
}

/// The name of the saved field that says whether a redaction came after its sender lost the power.
pub(crate) fn too_late_field(redaction: EventIndex) -> String {
    format!("too late {}", redaction.0)
}

/// The name of the saved field that says that nobody vouches for an old redaction whose sender is shut out.
pub(crate) fn backdated_field(redaction: EventIndex) -> String {
    format!("backdated redaction {}", redaction.0)
}

/// The name of the saved field that says that a redaction was in force on the server from which the room
/// was copied. That server's rules differ, and what it had hidden must stay hidden.
pub(crate) fn inherited_field(redaction: EventIndex) -> String {
    format!("inherited redaction {}", redaction.0)
}

impl ReadCache {
    pub(crate) fn redacted_copy(&self, event: &Event) -> Arc<Event> {
        let pdu = event.redacted(self.version.get());
        Arc::new(Event::new(event.index, pdu, event.auth.clone()))
    }

    /// The first redaction of `target` that is in force.
    pub(crate) fn redaction_of(&self, target: &Event) -> Result<Option<Arc<Event>>> {
        // As in Synapse: before version 11 it would lose the room's version.
        if *target.kind() == TimelineEventType::RoomCreate {
            return Ok(None);
        }
        for index in self.store.redactions(self.number, target.hash())? {
            if self.store.room_field(self.number, &inherited_field(index))? == Some(true) {
                return self.event(index).map(Some);
            }
            // One that has expired is no longer shown, but counts for as long as it has its row.
            let row = self
                .store
                .meta(self.number, index)?
                .log_index
                .map(|it| self.store.log_row(self.number, it));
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

    /// No authorization rule asks this, so an accepted redaction may hark back to levels that are
    /// long gone. As in Synapse, it is asked of all three states by which an event is checked.
    pub(crate) fn has_power_to_redact(&self, event: &Event) -> Result<bool> {
        let allows = |levels: &AuthEvents| levels.may_redact(self.version.get(), event.sender());
        let cited = AuthEvents::load(self, &event.auth)?;
        let slots = [StateEventType::RoomCreate, StateEventType::RoomPowerLevels].map(Slot::of);
        if let Some(before) = self.store.meta(self.number, event.index)?.state_before()
            && !allows(&AuthEvents::select(self, before, &slots, &cited)?)
        {
            return Ok(false);
        }
        let too_late = self.store.room_field(self.number, &too_late_field(event.index))?;
        let backdated = self.store.room_field(self.number, &backdated_field(event.index))?;
        Ok(allows(&cited) && too_late != Some(true) && backdated != Some(true))
    }
}

pub(crate) fn is_by_same_server(redaction: &Event, target: &Event) -> bool {
    redaction.sender().server_name() == target.sender().server_name()
}
