//! Reading the room's [sticky events](crate::sticky).

use ruma::ServerName;
use wade_graph::{Event, EventIndex};

use crate::{
    LogEntry, Mark, Result, View,
    room_fields::entry_index_field,
    sticky::{Stickiness, StickyEvents},
};

impl View {
    /// The sticky events that have come to be shown after `since` and up to `until`, the oldest first.
    pub fn sticky_entries(&self, since: Option<Mark>, until: Mark) -> Result<Vec<LogEntry>> {
        let notices = since.map_or(0, |it| it.withdrawals) + 1..=until.withdrawals;
        // The disk may be ahead of the status.
        let all = match notices.is_empty() || until.withdrawals <= self.status.mark.withdrawals {
            true => self.status.sticky.clone(),
            false => self.stored_sticky_events()?.into(),
        };
        let mut entries = Vec::new();
        for it in all.0.values().filter(|it| it.notice.is_some_and(|it| notices.contains(&it))) {
            if it.is_unexpired()
                && let Some(event) = self.find(&it.hash.event_id())?
                && self.is_sticky(&event)?
            {
                entries.extend(self.log_entry(event.index)?);
            }
        }
        Ok(entries)
    }

    /// Our users' sticky events from before `server` came into the room.
    pub fn sticky_events_missed_by(&self, server: &ServerName) -> Result<Vec<EventIndex>> {
        let mut ours = Vec::from_iter(&self.status.sticky.0);
        ours.retain(|(_, it)| it.sender.server_name() == self.status.us && it.is_unexpired());
        let mut missed = Vec::new();
        if !ours.is_empty() && self.is_open_to(server)? {
            let entry = self.store().room_field(self.number(), &entry_index_field(server))?;
            for (&index, it) in ours.into_iter().filter(|&(&index, _)| Some(index) < entry) {
                if let Some(event) = self.find(&it.hash.event_id())?
                    && self.is_sticky(&event)?
                    && !self.is_erased(&event)
                {
                    missed.push(index);
                }
            }
        }
        Ok(missed)
    }

    /// Whether a sticky event from before our join waits for backfill to show it.
    pub fn has_sticky_events_to_backfill(&self) -> Result<bool> {
        for it in
            self.status.sticky.0.values().filter(|it| it.notice.is_none() && it.is_unexpired())
        {
            let event = self.find(&it.hash.event_id())?;
            if event.is_some_and(|event| self.status.join_boundary.is_after(&event)) {
                return Ok(!self.status.to_backfill.is_empty());
            }
        }
        Ok(false)
    }

    pub(super) fn is_sticky(&self, event: &Event) -> Result<bool> {
        Ok(self.sticky_until_ms(event)?.is_some() && self.cache.redaction_of(event)?.is_none())
    }

    /// `None` once that time has passed. It does not look for a redaction.
    pub(super) fn sticky_until_ms(&self, event: &Event) -> Result<Option<u64>> {
        let until = |it: &Stickiness| it.is_unexpired().then_some(it.until_ms);
        Ok(match self.status.sticky.0.get(&event.index) {
            _ if Stickiness::of(event).is_none() => None,
            Some(stickiness) => until(stickiness),
            None => self.stored_sticky_events()?.0.get(&event.index).and_then(until),
        })
    }

    fn stored_sticky_events(&self) -> Result<StickyEvents> {
        Ok(self.store().room_field(self.number(), StickyEvents::FIELD)?.unwrap_or_default())
    }
}
