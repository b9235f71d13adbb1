//! Carrying on with a client whose token was lost with a disk (ruling 15).
//!
//! It is given each room once that has caught up, with its whole state and a gap. Whatever it may
//! have been shown in the lost time is in that gap, or in a later one, and never in a timeline.

use std::{borrow::Cow, collections::BTreeSet, sync::Arc};

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, api::Direction::Backward, events::StateEventType,
};
use wade_graph::{Event, Graph, Lookup, Membership, Prefix, Slot};
use wade_poll::UserRoom;
use wade_rooms::{Display, LogEntry, LogIndex, MadeUp, Result, View};
use wade_store::{Loss, Moment, StreamPosition, change_index::Cursor};

use super::{Ask, room::Window};
use crate::reading::{Since, allows_type};

/// A lazy client may have any member from the lost time, so it is sent them all unless there are more.
const MAX_MEMBERS: u32 = 2000;
/// How many of a window's rows are searched for rejected events.
const MAX_SEARCHED: usize = 10_000;
/// An event that is dated this long after a loss is taken for news, once so much time has passed.
const DOUBT_MS: u64 = 24 * 60 * 60 * 1000;
/// What users see of a room, and what every client takes to be unset if its content is empty.
/// These are emptied even if the ledger, which names all others, was lost too.
const APPEARANCE: [&str; 5] = [
    "m.room.name",
    "m.room.topic",
    "m.room.avatar",
    "m.room.canonical_alias",
    "m.room.pinned_events",
];

impl Window<'_> {
    /// Empty events for the slots that the lost time may have filled. A sync cannot say "and nothing else".
    pub(super) fn never_filled(&self, now: Moment) -> Result<Vec<MadeUp>> {
        let (view, filter, mut empty) =
            (&self.viewer.view, &self.ask.filter.room.state, Vec::new());
        let (state, mut emptied) = (self.end.state, BTreeSet::new());
        if self.ask.is_lost()
            && self.viewer.is_joined()
            && let Some(create) = state.event(view, StateEventType::RoomCreate)?
        {
            let usual = APPEARANCE.map(|kind| (kind.to_owned(), String::new()));
            for (kind, key) in view.store().lost_slots(view.id())?.into_iter().chain(usual) {
                let slot = Slot::new(&kind, &key);
                if allows_type(filter.types.as_deref(), &filter.not_types, &kind)
                    && emptied.insert(slot)
                    && matches!(view.lookup(state, slot)?, Lookup::Absent)
                {
                    empty.push(MadeUp::lost(&kind, &key, &create, now));
                }
            }
        }
        if self.viewer.is_joined()
            && allows_type(filter.types.as_deref(), &filter.not_types, "m.room.member")
        {
            for join in self.hidden_on_return(|it| Ok(it.membership() == Some(Membership::Join)))? {
                let slot = Slot::member(join.sender());
                if emptied.insert(slot) && matches!(view.lookup(state, slot)?, Lookup::Absent) {
                    empty.push(MadeUp::emptied(&join, now));
                }
            }
        }
        Ok(empty)
    }

    /// Whether even a lazy client is sent every member.
    pub(super) fn renews_members(&self) -> Result<bool> {
        let members = || self.end.state.known().tally(&self.viewer.view, Prefix::MEMBERS);
        Ok(self.ask.is_lost() && members()?.entries <= MAX_MEMBERS)
    }

    /// Events that have come back and been rejected. In the lost time they may have been shown.
    pub(super) fn rejected_on_return(&self) -> Result<Vec<OwnedEventId>> {
        let view = &self.viewer.view;
        let rejected = self.hidden_on_return(|it| Ok(view.meta(it.index)?.is_rejected()))?;
        Ok(rejected.iter().map(|event| event.id().to_owned()).collect())
    }

    /// The `wanted` events that have come back and are hidden, though the client may have been shown them.
    fn hidden_on_return(&self, wanted: impl Fn(&Event) -> Result<bool>) -> Result<Vec<Arc<Event>>> {
        let (view, mut hidden) = (&self.viewer.view, Vec::new());
        let Some(since) = self.at_since.filter(|_| self.ask.after_loss.is_some()) else {
            return Ok(hidden);
        };
        let (rows, may_be_repeated) =
            (since.log_end..self.end.log_end, self.ask.may_be_repeated(view)?);
        let rows =
            view.store().log(view.number(), rows, Backward, Display::Hidden, MAX_SEARCHED)?;
        for row in rows.into_iter().filter(|row| row.display == Display::Hidden) {
            let entry = LogEntry {
                log_index: row.log_index,
                event: view.event(row.event)?,
                state: row.state,
            };
            if wanted(&entry.event)? && may_be_repeated(&entry) {
                hidden.push(entry.event);
            }
        }
        Ok(hidden)
    }
}

impl Ask {
    /// Whether `since` stands in for a token that was lost.
    pub(super) fn is_lost(&self) -> bool {
        self.after_loss.is_some_and(|since| since.is_lost)
    }

    /// A lost token acknowledges nothing by its position.
    pub(super) fn acknowledged(&self) -> Option<StreamPosition> {
        self.position().filter(|_| !self.is_lost())
    }

    /// What is asked about one room. `None` while it catches up, or the client would go backwards.
    pub(super) fn about(&self, room: &UserRoom, now: Moment) -> Result<Option<Cow<'_, Self>>> {
        let (Some(since), Some(graph)) = (self.after_loss, &room.graph) else {
            return Ok(Some(Cow::Borrowed(self)));
        };
        let view = graph.view();
        if room.is_joined() {
            let caught_up = view.caught_up()?;
            if view.mark(now.position)?.is_some_and(|end| caught_up.is_after_mark(end)) {
                return Ok(None);
            }
        } else {
            // A room that the user has left since the token may have been held back until then.
            let stay = since.token.mark(&view)?.zip(room.record.departure);
            if stay.is_none_or(|(at_since, left)| left.log_end <= at_since.log_end) {
                return Ok(Some(Cow::Borrowed(self)));
            }
        }
        Ok(Some(since.untold_loss(&view)?.map_or(Cow::Borrowed(self), |loss| {
            Cow::Owned(Self {
                since: Some(Cursor { position: loss.shared, ..Cursor::default() }),
                after_loss: Some(Since { is_lost: true, ..since }),
                full_state: true,
                ..self.clone()
            })
        })))
    }

    /// Tells the entries that the client may have been shown in the lost time. What came while the
    /// room caught up is among them whatever its date, since other servers' clocks may be wrong.
    pub(super) fn may_be_repeated(&self, view: &View) -> Result<impl Fn(&LogEntry) -> bool> {
        let loss = self.after_loss.and_then(|since| since.loss);
        let caught_up = loss.map(|_| view.caught_up()).transpose()?.unwrap_or_default();
        let on_the_copy = loss.map(|loss| view.mark(view.store().last_position_before(loss)));
        let on_the_copy =
            on_the_copy.transpose()?.flatten().map_or(LogIndex::MIN, |mark| mark.log_end);
        let latest_lost = self.after_loss.map_or(0, |since| since.latest_lost_date);
        let (now, is_lost) = (u64::from(MilliSecondsSinceUnixEpoch::now().get()), self.is_lost());
        Ok(move |entry: &LogEntry| {
            let sent = u64::from(entry.event.origin_server_ts().get());
            let is_old = |Loss { time, .. }| {
                // Or one event from the far future would keep all news out of a silent user's timelines.
                let is_news = sent.min(now).saturating_sub(time) >= DOUBT_MS;
                (sent < time || sent <= latest_lost && !is_news)
                    && !view.follows_one_sent_here(&entry.event, on_the_copy).unwrap_or(false)
            };
            caught_up.is_after_row(entry.log_index)
                || loss.is_some_and(is_old)
                || is_lost && sent > now
        })
    }
}
