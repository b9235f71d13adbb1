//! State events that we hold without their content (ruling 26).
//!
//! A peer strips an event because it was redacted, or because it thinks that we may not read it. The copy
//! does not say which. So each is noted as it is stored, whatever brought it, and is sought whole once
//! it is in the current state or a verdict may turn on it.
//!
//! A witness's state strips only what was redacted. So what comes stripped in it is *withheld*: if we have its
//! content from before an absence, or from a server that has missed the redaction, only that search can release it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use ruma::events::TimelineEventType;
use wade_graph::{Event, EventHash, EventIndex, Graph, Pdu, Prefix, RoomState};
use wade_store::rooms::LogIndex;

use super::Judge;
use crate::{
    ContentSearch, Display, Result,
    cache::ReadCache,
    engine::base::{Saved, impl_part},
    redactions::may_be_withheld,
};

pub(crate) struct StrippedState {
    sought: Saved<Arc<BTreeMap<EventIndex, ContentSearch>>>,
    /// Those on which nothing rests so far.
    unused: Saved<BTreeSet<EventIndex>>,
    withheld: Saved<Arc<BTreeSet<EventIndex>>>,
    /// A current state that has none of the `unused`.
    reviewed: Option<RoomState>,
}

impl StrippedState {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            sought: Saved::load(cache, "sought stripped state")?,
            unused: Saved::load(cache, "unused stripped state")?,
            withheld: Saved::load(cache, "withheld state")?,
            reviewed: None,
        })
    }

    pub(crate) fn sought(&self) -> Arc<BTreeMap<EventIndex, ContentSearch>> {
        Arc::clone(&self.sought)
    }

    pub(crate) fn withheld(&self) -> Arc<BTreeSet<EventIndex>> {
        Arc::clone(&self.withheld)
    }

    pub(crate) fn has_a_dispute(&self) -> bool {
        self.sought.values().any(|search| *search == ContentSearch::Disputed)
    }

    fn seek(&mut self, event: EventIndex) {
        self.unused.remove(&event);
        Arc::make_mut(&mut self.sought).insert(event, ContentSearch::Due);
    }

    fn forget(&mut self, event: EventIndex) {
        self.unused.remove(&event);
        Arc::make_mut(&mut self.sought).remove(&event);
    }
}

impl_part!(StrippedState { parts: [sought, unused, withheld], rest: [reviewed] });

impl Judge<'_> {
    /// `event` is stored without its content.
    pub(crate) fn note_stripped(&mut self, event: &Event) -> Result<()> {
        if event.state_key().is_none() {
            return Ok(());
        } else if self.may_be_misjudged_if_stripped(event)? || self.is_in_current_state(event)? {
            self.own.stripped.seek(event.index);
        } else {
            self.own.stripped.unused.insert(event.index);
        }
        Ok(())
    }

    /// See [`crate::Room::hear_of_stripped_state`].
    pub(crate) fn hear_of_stripped_state(&mut self, events: &[EventHash]) -> Result<()> {
        for &hash in events {
            let Some(index) = self.base.buffer.find_hash(hash)? else { continue };
            let event = self.base.buffer.event(index)?;
            self.vouch_for_stripped_join(&event)?;
            if self.is_joining() {
                self.withhold(index)?;
            }
        }
        Ok(())
    }

    /// See [`crate::Room::withhold`].
    pub(crate) fn withhold(&mut self, index: EventIndex) -> Result<()> {
        let event = self.base.buffer.event(index)?;
        if may_be_withheld(&event)
            && !self.own.stripped.withheld.contains(&index)
            && self.base.cache().redaction_of(&event)?.is_none()
        {
            Arc::make_mut(&mut self.own.stripped.withheld).insert(index);
            if !event.lacks_content() {
                self.note_stripped(&event)?;
                self.give_again_if_current(&event)?;
            }
        }
        Ok(())
    }

    /// See [`crate::Room::take_content`].
    pub(crate) fn release(&mut self, index: EventIndex) -> Result<()> {
        let event = self.base.buffer.event(index)?;
        if self.own.stripped.withheld.contains(&index) && !event.lacks_content() {
            Arc::make_mut(&mut self.own.stripped.withheld).remove(&index);
            self.show_content_of(&event)?;
        }
        Ok(())
    }

    fn show_content_of(&mut self, state_event: &Event) -> Result<()> {
        self.own.stripped.forget(state_event.index);
        self.owe_notice_of_content(state_event.index)?;
        // Whoever has given it whole may have missed its redaction, which would then lie before our join.
        if self.give_again_if_current(state_event)? && self.base.is_boundary_event(state_event) {
            self.base.request_recent_history()?;
        }
        Ok(())
    }

    /// Clients have `event` blank, and no timeline may repeat it. Gives its row, if it is shown.
    fn owe_notice_of_content(&mut self, event: EventIndex) -> Result<Option<LogIndex>> {
        let row = self.base.row_of(event)?.filter(|row| row.display != Display::Hidden);
        Ok(row.map(|row| row.log_index).inspect(|&row| self.base.agenda.gap_notices.owe(row)))
    }

    pub(crate) fn give_again_if_current(&mut self, event: &Event) -> Result<bool> {
        let is_current = self.is_in_current_state(event)?;
        if is_current {
            self.base.buffer.batch.add_content_change(self.base.buffer.cache.number, event.hash());
            self.base.log.count_correction();
        }
        Ok(is_current)
    }

    /// Whether its verdict, or that of an event which cites it, may turn on what a redaction strips.
    pub(super) fn may_be_misjudged_if_stripped(&mut self, event: &Event) -> Result<bool> {
        Ok(event.loses_rules_when_redacted()
            || event.is_join_that_can_lose_its_authorizer(self.base.version)
                && self.base.buffer.meta(event.index)?.fails_auth_events)
    }

    fn is_in_current_state(&self, event: &Event) -> Result<bool> {
        let Some(entry) = event.entry() else { return Ok(false) };
        Ok(self.present.current.state().get(&self.base.buffer, entry.slot)? == Some(entry))
    }

    /// Puts the `whole` event in the place of its stripped copy, and corrects what rested on that.
    pub(super) fn restore(&mut self, index: EventIndex, whole: &Pdu) -> Result<()> {
        let had_target = self.base.buffer.event(index)?.redacts(self.base.version).is_some();
        self.base.buffer.restore(index, whole.clone())?;
        let (event, was_rejected) =
            (self.base.buffer.event(index)?, self.base.buffer.meta(index)?.is_rejected());
        self.reconsider_restored(index)?;
        self.base.review_if_levels(&event);
        self.base.review_if_levels_are_redacted_by(&event)?;
        self.note_state_redacted_by(&event)?;
        if event.state_key().is_none() {
            if let Some(row) = self.owe_notice_of_content(index)? {
                self.mark_withheld(index);
                if !had_target {
                    // Bridges have a message blank, and were not given a redaction without a target at all.
                    self.base.buffer.batch.add_reinstatement(self.base.buffer.cache.number, row);
                    self.base.log.count_correction();
                }
            }
            return Ok(());
        } else if self.own.stripped.withheld.contains(&index) {
            self.own.stripped.seek(index);
        } else {
            self.show_content_of(&event)?;
        }
        // What we rejected was left out of the states that peers told us. The witnesses' lists put it back.
        if was_rejected && !self.base.buffer.meta(index)?.fails_auth_events
            || *event.kind() == TimelineEventType::RoomThirdPartyInvite
        {
            for told in self.base.supplied.at().clone() {
                self.base.supplied.check(told, &self.base.identity.server_name);
            }
        }
        Ok(())
    }

    /// See [`crate::Room::record_content_searches`].
    pub(crate) fn record_content_searches(&mut self, searches: Vec<(EventIndex, ContentSearch)>) {
        for (event, search) in searches {
            if search == ContentSearch::Over {
                self.own.stripped.forget(event);
            } else if self.own.stripped.sought.get(&event).is_some_and(|it| *it != search) {
                Arc::make_mut(&mut self.own.stripped.sought).insert(event, search);
            }
        }
    }

    /// Seeks those that have entered the current state. Only for a commit.
    pub(crate) fn review_stripped_state(&mut self) -> Result<()> {
        let now = self.base.state(self.present);
        if !now.is_partial() && self.own.stripped.reviewed.is_some_and(|then| then.is_partial()) {
            // Nobody could be asked while we were out.
            let sought = self.own.stripped.sought();
            sought.keys().for_each(|&event| self.own.stripped.seek(event));
        }
        let candidates = match self.own.stripped.reviewed.replace(now) {
            _ if self.own.stripped.unused.is_empty() => return Ok(()),
            Some(then) if then.is_partial() == now.is_partial() => {
                let changes = then.known().diff(&self.base.buffer, now.known(), Prefix::ALL)?;
                let entered = changes.iter().filter_map(|change| Some(change.new?.event));
                entered.filter(|event| self.own.stripped.unused.contains(event)).collect()
            }
            _ => self.own.stripped.unused.clone(),
        };
        for event in candidates {
            if self.is_in_current_state(&*self.base.buffer.event(event)?)? {
                self.own.stripped.seek(event);
            }
        }
        Ok(())
    }

    /// A client may never be given the redactions that this commit shows, so it is given their targets again.
    pub(crate) fn note_redacted_state(&mut self) -> Result<()> {
        for event in Vec::from_iter(self.base.buffer.uncommitted_rows().map(|row| row.event)) {
            self.note_state_redacted_by(&*self.base.buffer.event(event)?)?;
        }
        Ok(())
    }

    fn note_state_redacted_by(&mut self, event: &Event) -> Result<()> {
        if let Some(target) = self.base.state_redacted_by(event)? {
            self.base.buffer.batch.add_content_change(self.base.buffer.cache.number, target.hash());
            self.base.log.count_notice();
        }
        Ok(())
    }
}
