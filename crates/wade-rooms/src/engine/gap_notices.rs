//! Telling clients that their timelines lack something.
//!
//! An event that is shown after its successors goes into no sync timeline. A *gap notice* makes the
//! next sync `limited`, so that a client scrolls back and finds it. Most clients then drop the
//! timeline that they have, so one notice covers all that has come since the one before.

use std::time::{Duration, Instant};

use ruma::events::StateEventType;
use wade_graph::{Event, EventIndex, HistoryVisibility, RoomState, State};
use wade_store::{
    Batch,
    rooms::{Display, EventMeta, LogIndex},
};

use super::{
    Engine, is_only_assumed, may_be_secret_below, may_predate_its_setting,
    saved::{Part, Saved},
};
use crate::{Result, cache::ReadCache, full_state::full};

/// The least time between two notices in a room.
const PAUSE: Duration = Duration::from_secs(5);

pub(crate) struct GapNotices {
    /// The earliest row that clients have yet to be told of.
    untold_from: Saved<Option<LogIndex>>,
    paused_until: Option<Instant>,
    /// The time of this turn.
    now: Option<Instant>,
}

impl GapNotices {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self { untold_from: Saved::load(cache, "untold rows")?, paused_until: None, now: None })
    }

    /// `row` is shown, and some client's timeline lacks it.
    pub(crate) fn owe(&mut self, row: LogIndex) {
        if self.untold_from.is_none_or(|first| row < first) {
            *self.untold_from = Some(row);
        }
    }

    pub(crate) fn untold_from(&self) -> Option<LogIndex> {
        *self.untold_from
    }

    pub(crate) fn set_time(&mut self, now: Instant) {
        self.now = Some(now);
        self.paused_until.take_if(|until| *until <= now);
    }

    pub(crate) fn is_due(&self) -> bool {
        self.untold_from.is_some() && self.paused_until.is_none()
    }

    pub(crate) fn next_due(&self) -> Option<Instant> {
        self.untold_from.and(self.paused_until)
    }
}

impl Part for GapNotices {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.untold_from.save(cache, batch);
    }
}

impl Engine {
    /// The state before `event` was taken to be `earlier`, and is `now`. If that opens a message to
    /// one of our users, their syncs may have passed over it.
    pub(crate) fn owe_notice_if_opened(
        &mut self,
        event: &Event,
        earlier: State,
        now: State,
    ) -> Result<()> {
        if earlier == now || event.state_key().is_some() {
            return Ok(());
        }
        let visibility =
            |state| HistoryVisibility::in_state(&self.buffer, RoomState::Full(full(state)));
        let was = visibility(earlier)?;
        if was >= HistoryVisibility::Shared {
            return Ok(());
        }
        let is_opened = visibility(now)? > was
            || earlier.diff(&self.buffer, now, self.local_prefix())?.iter().any(|change| {
                let [old, new] = [change.old, change.new].map(|entry| entry?.membership);
                was.shows_to(new) && !was.shows_to(old)
            });
        if is_opened
            && let Some(row) = self.row_of(event.index)?
            && row.display != Display::Hidden
        {
            self.gap_notices.owe(row.log_index);
        }
        Ok(())
    }

    /// `event` is about to get its first full state. It had `meta` until now.
    pub(crate) fn owe_notice_if_held_back(
        &mut self,
        event: &Event,
        meta: &EventMeta,
    ) -> Result<()> {
        if (may_predate_its_setting(&self.buffer, event, meta)?
            || event.state_key().is_none() && self.had_an_assumed_reader(meta)?)
            && let Some(row) = self.row_of(event.index)?
            && row.display != Display::Hidden
        {
            self.gap_notices.owe(row.log_index);
        }
        Ok(())
    }

    /// Whether a message was kept from one of our users whose join it was only assumed to follow.
    fn had_an_assumed_reader(&self, meta: &EventMeta) -> Result<bool> {
        let Some(state) = meta.provisional.map(|it| it.auth_result.before) else {
            return Ok(false);
        };
        let visibility = HistoryVisibility::in_state(&self.buffer, RoomState::Full(full(state)))?;
        if visibility >= HistoryVisibility::Shared {
            return Ok(false);
        }
        for member in state.entries(&self.buffer, self.local_prefix()) {
            let member = member?;
            if visibility.shows_to(member.membership)
                && is_only_assumed(&self.buffer, meta, member.slot)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A parent of `bridge` has turned up. The messages from `row` on may have been kept from a user
    /// while only a peer's word showed that they follow that user's join, or a more open setting.
    pub(crate) fn owe_notice_for_filled_gap(
        &mut self,
        bridge: EventIndex,
        row: LogIndex,
    ) -> Result<()> {
        let Some(state) = self.buffer.meta(bridge)?.state_before() else { return Ok(()) };
        let setting = state.event(&self.buffer, StateEventType::RoomHistoryVisibility)?;
        if setting.is_some_and(|setting| may_be_secret_below(&setting) > 0) {
            self.gap_notices.owe(row);
        }
        Ok(())
    }

    /// Only for a commit.
    pub(super) fn give_gap_notice_if_due(&mut self) {
        if self.gap_notices.is_due()
            && let Some(first_row) = self.gap_notices.untold_from.take()
        {
            self.gap_notices.paused_until = self.gap_notices.now.map(|now| now + PAUSE);
            self.buffer.batch.add_gap_notice(self.buffer.cache.number, first_row);
            self.log.count_correction();
        }
    }
}
