//! Telling clients of a message that their syncs passed over, once its state lets them read it.
//!
//! A message can have its row before the state there is known, or while a wrong one is. The
//! [view](crate::View::user_may_see) then keeps it from users who may turn out to be entitled to it.

use ruma::events::StateEventType;
use serde::Serialize;
use wade_graph::{Event, EventIndex, Graph, HistoryVisibility, Membership, RoomState, State};
use wade_store::rooms::{Display, EventMeta, Grounds, LogIndex, LogRow};

use super::{Judge, is_removal};
use crate::{
    Result,
    cache::ReadCache,
    engine::base::{Saved, impl_part},
    room_fields::{was_withheld, withheld_field},
    who_reads::may_predate,
};

#[derive(Serialize)]
enum Withheld {
    V1,
}

/// Where the log stood when syncs last stopped passing over rows without a state, or `MAX` while they do.
/// A sync decides that when it runs, which may be at any time between a row and its verdict.
pub(crate) struct Closures {
    /// A removal of one of our users had no final verdict.
    restricted_until: Saved<LogIndex>,
    /// The room was not open. That keeps nobody from a message that lacks no ancestor.
    closed_until: Saved<LogIndex>,
}

impl Closures {
    pub(super) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            restricted_until: Saved::load(cache, "restricted until")?,
            closed_until: Saved::load(cache, "closed until")?,
        })
    }
}

impl_part!(Closures { parts: [restricted_until, closed_until] });

impl Judge<'_> {
    /// Only for a commit.
    pub(crate) fn note_closures(&mut self) -> Result<()> {
        let lists = self.base.evidence.restrictions.held().unsettled();
        let may_be_out =
            lists.iter().any(|it| it.has_a_removal_on(&self.base.identity.server_name));
        let lasting = [may_be_out, self.is_closed_without_state()?];
        let Closures { restricted_until, closed_until } = &mut self.own.closures;
        for (until, lasts) in [restricted_until, closed_until].into_iter().zip(lasting) {
            if lasts != (**until == LogIndex::MAX) {
                **until = if lasts { LogIndex::MAX } else { self.base.log.end() };
            }
        }
        Ok(())
    }

    /// Whether a sync may have passed over `row` at some time, for lack of its state.
    fn has_seen_a_closure(&mut self, row: LogRow) -> Result<bool> {
        let Closures { restricted_until, closed_until } = &self.own.closures;
        Ok(row.display >= Display::Late
            && (row.log_index < **restricted_until
                || row.log_index < **closed_until
                    && !self.base.buffer.meta(row.event)?.grounds.lacks_no_ancestor))
    }

    /// `message` has just been given a row in the timeline.
    pub(crate) fn mark_if_withheld(&mut self, message: &Event) -> Result<()> {
        let is_withheld = match self.base.buffer.meta(message.index)?.state_for_reading().known() {
            _ if self
                .base
                .evidence
                .attested
                .list()
                .has_a_removal_on(&self.base.identity.server_name) =>
            {
                true
            }
            _ if message.state_key().is_some() => false,
            Some(state) => {
                self.keep_our_removals_in(state)?;
                self.may_lack_our_removal(state)
            }
            None => self.withholds_without_state(message)?,
        };
        if is_withheld {
            self.mark_withheld(message.index);
        }
        Ok(())
    }

    /// A kick or a ban that has crossed our join closes nothing until a message follows it, and so has it in a
    /// provisional `state`. From then on it is held like any other, since a lie may yet reject it.
    fn keep_our_removals_in(&mut self, state: RoomState) -> Result<()> {
        if !state.is_partial() {
            return Ok(());
        }
        let ours = state.known().entries(&self.base.buffer, self.base.local_prefix());
        for member in ours.collect::<Result<Vec<_>>>()? {
            if member.membership != Some(Membership::Join)
                && self.base.buffer.meta(member.event)?.log_index > Some(self.base.log.start())
                && let removal = self.base.buffer.event(member.event)?
                && is_removal(&removal)
            {
                self.base.evidence.restrictions.keep_until_full_state(&removal);
            }
        }
        Ok(())
    }

    /// Whether `state` is provisional, and a removal of one of our users has only been rejected by such a state.
    fn may_lack_our_removal(&self, state: RoomState) -> bool {
        state.is_partial()
            && self
                .base
                .evidence
                .restrictions
                .held()
                .rejected
                .has_a_removal_on(&self.base.identity.server_name)
    }

    pub(super) fn mark_withheld(&mut self, message: EventIndex) {
        let room = self.base.cache().number;
        self.base.buffer.batch.set_room_field(room, &withheld_field(message), &Withheld::V1);
    }

    /// Whether one of our joined users may be kept from `message` while its state is unknown.
    pub(crate) fn withholds_without_state(&mut self, message: &Event) -> Result<bool> {
        Ok(self.holds_a_restriction_on_us()
            || !self.base.buffer.meta(message.index)?.grounds.lacks_no_ancestor
                && self.is_closed_without_state()?)
    }

    fn is_closed_without_state(&mut self) -> Result<bool> {
        Ok(!self.is_open()? || self.may_predate_the_setting()?)
    }

    /// Whether an event that has no final verdict may put one of our users out, or undo their join.
    pub(crate) fn holds_a_restriction_on_us(&self) -> bool {
        let (lists, us) =
            (self.base.evidence.restrictions.held().unsettled(), &self.base.identity.server_name);
        lists.iter().any(|it| it.has_a_closing() || it.has_a_removal_on(us))
    }

    pub(crate) fn may_predate_the_setting(&mut self) -> Result<bool> {
        let setting = self
            .base
            .state(self.present)
            .event(&self.base.buffer, StateEventType::RoomHistoryVisibility)?;
        setting.map_or(Ok(false), |it| Ok(may_predate(&it, &self.base.buffer.meta(it.index)?)))
    }

    /// `event` has been authorized, which turns its record from `earlier` into `now`.
    pub(super) fn review_readers(
        &mut self,
        event: &Event,
        earlier: &EventMeta,
        now: &EventMeta,
    ) -> Result<()> {
        let has_a_row = earlier.log_index.or(earlier.shown_early).is_some();
        let Some(now) = now.state_for_reading().known().filter(|_| has_a_row) else {
            return Ok(());
        };
        // A state that has been told since its last verdict has had no notice yet.
        let earlier = EventMeta { grounds: Grounds { told: None, ..earlier.grounds }, ..*earlier };
        let earlier = match earlier.state_for_reading().known() {
            Some(state)
                if self.may_lack_our_removal(state)
                    && was_withheld(self.base.cache(), event.index)? =>
            {
                None
            }
            earlier => earlier,
        };
        self.owe_notice_if_opened(event, earlier, now)
    }

    /// Who reads `message` went by the state `earlier`, if any, and goes by `now` from here on.
    fn owe_notice_if_opened(
        &mut self,
        message: &Event,
        earlier: Option<RoomState>,
        now: RoomState,
    ) -> Result<()> {
        if message.state_key().is_some() || earlier.map(RoomState::known) == Some(now.known()) {
            return Ok(());
        }
        let was =
            earlier.map(|it| HistoryVisibility::in_state(&self.base.buffer, it)).transpose()?;
        if was >= Some(HistoryVisibility::Shared) {
            return Ok(());
        }
        let Some(row) = self.base.row_of(message.index)?.filter(|it| it.display != Display::Hidden)
        else {
            return Ok(());
        };
        if earlier.is_none()
            && !self.withholds_without_state(message)?
            && !self.has_seen_a_closure(row)?
            && !was_withheld(self.base.cache(), message.index)?
        {
            return Ok(());
        }
        let (was, is) = (
            was.unwrap_or(HistoryVisibility::Joined),
            HistoryVisibility::in_state(&self.base.buffer, now)?,
        );
        let earlier = earlier.map_or(State::EMPTY, RoomState::known);
        if is > was
            || earlier.diff(&self.base.buffer, now.known(), self.base.local_prefix())?.iter().any(
                |change| {
                    let [old, new] = [change.old, change.new].map(|entry| entry?.membership);
                    is.shows_to(new) && !was.shows_to(old)
                },
            )
        {
            self.mark_withheld(message.index);
            self.base.agenda.gap_notices.owe(row.log_index);
        }
        Ok(())
    }

    /// Hides the row in which an earlier participation showed `message` early. Nobody reads that without a state,
    /// so the message needs a row of history, and clients need no notice.
    pub(crate) fn hide_abandoned_row(&mut self, message: EventIndex) -> Result<()> {
        let meta = self.base.buffer.meta(message)?;
        if let Some(row) = self.base.early_row(message)?
            && row.log_index.participation() < self.base.log.participation()
            && meta.log_index.is_none()
            && !meta.has_known_full_state()
        {
            self.base.buffer.set_display(row, Display::Hidden);
        }
        Ok(())
    }

    /// History gives the `state` before an `event` from a participation that ended under partial state. No
    /// peer is then asked for it, so the event may never get another.
    pub(crate) fn read_by_derived_state(&mut self, event: &Event, state: RoomState) -> Result<()> {
        let meta = self.base.buffer.meta(event.index)?;
        if meta.under_full_state.is_none() && meta.state_for_reading().known().is_none() {
            self.base.buffer.set_told_state(event.index, Some(state.known()))?;
            self.owe_notice_if_opened(event, None, state)?;
        }
        Ok(())
    }

    /// Backfill has reached `message`, which will not be added to the graph if it is only shown early.
    /// `state` is as in the rows that backfill adds.
    pub(crate) fn place_early_message(
        &mut self,
        message: EventIndex,
        state: RoomState,
    ) -> Result<()> {
        let Some(row) = self.base.early_row(message)?.filter(|_| !state.is_partial()) else {
            return Ok(());
        };
        if self.base.buffer.meta(message)?.state_before().is_none() {
            let earlier = self.base.buffer.meta(message)?.state_for_reading().known();
            self.base.buffer.set_row_state(row, state);
            self.base.buffer.set_told_state(message, Some(state.known()))?;
            let message = self.base.buffer.event(message)?;
            self.owe_notice_if_opened(&message, earlier, state)?;
        }
        Ok(())
    }
}
