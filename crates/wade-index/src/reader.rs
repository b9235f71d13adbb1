//! On whose behalf a question is answered.

use std::sync::Arc;

use ruma::{UserId, api::Direction};
use wade_graph::{Event, EventHash};
use wade_rooms::{Display, LogEntry, LogIndex, Result, View};

/// One user's view of one room.
pub trait Reader {
    fn view(&self) -> &View;

    fn user(&self) -> &UserId;

    fn ignores(&self, sender: &UserId) -> bool;

    /// The user may see nothing from here on, as when they have left the room.
    fn log_end(&self) -> Result<LogIndex>;

    /// Whether history visibility and the user's ignore list show them the entry.
    fn may_see(&self, entry: &LogEntry) -> Result<bool>;

    /// The entry for an event, if the user may see it.
    fn find(&self, event: EventHash) -> Result<Option<LogEntry>> {
        let Some(event) = self.view().find(&event.event_id())? else { return Ok(None) };
        let Some(entry) = self.view().entry_of(event.index)? else { return Ok(None) };
        Ok(self.may_see(&entry)?.then_some(entry))
    }

    /// The entry at a place, if the user may see it and it has not been redacted.
    fn intact_at(&self, place: LogIndex) -> Result<Option<LogEntry>> {
        let Some(entry) = shown_at(self.view(), place)? else { return Ok(None) };
        Ok(self.sees_intact(&entry)?.then_some(entry))
    }

    fn sees_intact(&self, entry: &LogEntry) -> Result<bool> {
        Ok(!is_redacted(self.view(), &entry.event)? && self.may_see(entry)?)
    }
}

/// `None` if the row is hidden.
pub(crate) fn shown_at(view: &View, place: LogIndex) -> Result<Option<LogEntry>> {
    Ok(view.log(place..place.next(), Direction::Forward, Display::Quiet, 1)?.pop())
}

/// One that has been erased may outlast its redaction.
pub(crate) fn is_redacted(view: &View, event: &Arc<Event>) -> Result<bool> {
    Ok(event.content().get() == "{}" || view.shown(event.clone())?.redacted_because.is_some())
}
