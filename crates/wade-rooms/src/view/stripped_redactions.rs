//! Finding the targets of redactions that came without them.
//!
//! A peer strips a redaction that history visibility keeps from us, or that is redacted itself. Before room
//! version 11 that takes its target too. But the peer now strips the target as well, though we may read it.

use std::{ops::Range, sync::Arc};

use ruma::{OwnedEventId, ServerName, api::Direction};
use wade_graph::{Event, EventIndex, Membership};
use wade_store::rooms::{Display, LogIndex};

use crate::{
    Result, View,
    redactions::{is_by_same_server, targets_found_field},
};

const ROWS_AT_ONCE: usize = 1000;

impl View {
    /// Whether that has been done for the absence before `participation`.
    pub fn has_found_targets(&self, participation: u32) -> Result<bool> {
        Ok(self.store().room_field(self.number(), &targets_found_field(participation))?
            == Some(true))
    }

    pub fn lacks_its_target(&self, event: &Event) -> Result<bool> {
        Ok(event.is_redaction()
            && !self.version().rules().redaction.content_field_redacts
            && !self.has_intact(event.id())?
            && self.store().target_of(self.number(), event.index)?.is_none())
    }

    pub fn redactions_without_targets(&self, mut rows: Range<LogIndex>) -> Result<Vec<Arc<Event>>> {
        let mut found = Vec::new();
        while !rows.is_empty() {
            for event in self.take_newest(&mut rows)? {
                if self.lacks_its_target(&event)? {
                    found.push(event);
                }
            }
        }
        Ok(found)
    }

    /// Takes some of the newest `rows`, and gives those of their events that `server` would strip for us only
    /// if they had been redacted: both of us may read them.
    pub fn whole_on_both(
        &self,
        server: &ServerName,
        rows: &mut Range<LogIndex>,
    ) -> Result<Vec<OwnedEventId>> {
        let mut found = Vec::new();
        for event in self.take_newest(rows)? {
            // A server strips all that its own erased users have sent, and those have left.
            let may_be_erased = event.sender().server_name() == server
                && self.status.state.known_membership(self, event.sender())?
                    != Some(Membership::Join);
            if !may_be_erased
                && self.is_shown_whole(&event)?
                && self.is_visible_to_us(&event)?
                && self.readable_copy_for(server, event.clone())?.is_some()
            {
                found.push(event.id().to_owned());
            }
        }
        Ok(found)
    }

    /// Gives each of the `stripped` events one of the `redactions` that has the power to redact it. `None` if
    /// that cannot be done, so that the peer must have another reason to strip some.
    pub fn pair_with_targets(
        &self,
        mut redactions: Vec<Arc<Event>>,
        stripped: &[OwnedEventId],
    ) -> Result<Option<Vec<(EventIndex, EventIndex)>>> {
        let (mut targets, mut pairs) = (Vec::new(), Vec::new());
        for id in stripped {
            if let Some(event) = self.find(id)?
                && self.is_shown_whole(&event)?
            {
                targets.push(event);
            }
        }
        type Test<'a> = &'a dyn Fn(&Event, &Event) -> Result<bool>;
        let likeliest_first: [Test<'_>; 3] = [
            &|redaction, target| Ok(redaction.sender() == target.sender()),
            &|redaction, target| Ok(is_by_same_server(redaction, target)),
            &|redaction, _| self.cache.has_power_to_redact(redaction),
        ];
        // A moderator's will do for any target, so they choose last.
        redactions.sort_by_cached_key(|it| self.cache.has_power_to_redact(it).ok());
        for redaction in redactions {
            'search: for fits in likeliest_first {
                for nth in 0..targets.len() {
                    if fits(&redaction, &targets[nth])? {
                        pairs.push((redaction.index, targets.swap_remove(nth).index));
                        break 'search;
                    }
                }
            }
        }
        Ok(targets.is_empty().then_some(pairs))
    }

    fn is_shown_whole(&self, event: &Event) -> Result<bool> {
        Ok(self.has_intact(event.id())? && self.cache.redaction_of(event)?.is_none())
    }

    fn take_newest(&self, rows: &mut Range<LogIndex>) -> Result<Vec<Arc<Event>>> {
        let entries = self.log(rows.clone(), Direction::Backward, Display::Quiet, ROWS_AT_ONCE)?;
        rows.end = entries.last().map_or(rows.start, |it| it.log_index);
        Ok(entries.into_iter().map(|it| it.event).collect())
    }
}
