//! One room's entry.

use std::sync::Arc;

use ruma::{
    EventId, OwnedEventId,
    api::{Direction, client::filter::RoomEventFilter},
};
use wade_account_data::IgnoredUsers;
use wade_graph::{Entry, Event, Membership, Slot};
use wade_rooms::{Display, LogIndex, Mark, MembershipRecord, Result, View};
use wade_store::{Moment, StreamPosition};

use super::{
    Ask, Style,
    redactions::Redactions,
    response::{
        Extras, RoomEntry, StateEvents, StateSection, StickySection, TimelineEvent,
        TimelineSection, Withdrawn,
    },
    sent_members::SentInRoom,
    state::StateUpdate,
    summary::Summary,
    timeline::Timeline,
};
use crate::reading::{Context, Listing, Scan, Token, Viewer, allows_event};

/// A state of up to this many events is read now, beside other rooms'. A larger one is read while
/// the answer is written, so that it does not push everything else out of the cache.
const MAX_PRELOADED: usize = 256;
/// How many of a room's withdrawn events are named to a user who returns to it.
const MAX_UNTOLD: u64 = 1000;

/// The stretch of a room's life that an entry covers.
pub(super) struct Window<'a> {
    pub ask: &'a Ask,
    pub viewer: Viewer,
    /// Where the room stood at the client's token.
    pub at_since: Option<Mark>,
    pub start: Start,
    pub end: Mark,
    /// A leave or ban that the client was shown before the room's graph had it.
    pub shown_outside: Option<OwnedEventId>,
}

fn shown_outside(ask: &Ask, record: &MembershipRecord) -> Option<OwnedEventId> {
    let (exit, position) = record.outside_exit.as_ref()?;
    (ask.position() >= Some(*position)).then(|| exit.clone())
}

/// What the client has of the room already.
#[derive(Clone, Copy)]
pub(super) enum Start {
    /// Everything up to this mark.
    Following(Mark),
    /// No state. But the user may have been in the room before, somewhere ahead of `log_end`.
    Returning {
        log_end: LogIndex,
        shown_until: LogIndex,
    },
    Afresh,
}

impl Start {
    fn of(view: &View, ask: &Ask, record: &MembershipRecord, at: Option<Mark>) -> Result<Self> {
        let Some(mark) = at else { return Ok(Self::Afresh) };
        let membership = mark.state.known_membership(view, &ask.session.user_id)?;
        let was_held_back = mark.state.is_partial() && !ask.was_lazy();
        Ok(if membership == Some(Membership::Join) && !was_held_back {
            match may_have_been_kept_out(view, ask, record, mark)? {
                true => Self::Returning { log_end: mark.log_end, shown_until: mark.log_end },
                false => Self::Following(mark),
            }
        } else {
            // Only the last departure is kept. If it came later, another may lie anywhere before.
            let left = record.departure.map_or(LogIndex::MIN, |left| left.log_end);
            Self::Returning { log_end: mark.log_end, shown_until: left.min(mark.log_end) }
        })
    }

    pub(super) fn followed(self) -> Option<Mark> {
        match self {
            Self::Following(mark) => Some(mark),
            Self::Returning { .. } | Self::Afresh => None,
        }
    }
}

/// Whether the user has joined since the token, when the state at `mark` had a join from before their departure.
/// Resolution can undo a user's own leave, and their clients are not told of that.
fn may_have_been_kept_out(
    view: &View,
    ask: &Ask,
    record: &MembershipRecord,
    mark: Mark,
) -> Result<bool> {
    let has_joined =
        record.membership == Membership::Join && Some(record.position) > ask.position();
    if has_joined && shown_outside(ask, record).is_some() {
        // The very join that the state had is back, as when a closed room is opened again.
        let join = mark.state.known().event(view, Slot::member(&ask.session.user_id))?;
        if join.is_some_and(|join| record.event_id.as_deref() == Some(join.id())) {
            return Ok(true);
        }
    }
    let Some(left) = record.departure.filter(|it| has_joined && it.log_end <= mark.log_end) else {
        return Ok(false);
    };
    let member_at = |mark: Mark| mark.state.known().get(view, Slot::member(&ask.session.user_id));
    // An event is numbered after its auth events.
    Ok(member_at(mark)?.zip(member_at(left)?).is_some_and(|(join, exit)| join.event < exit.event))
}

/// A client that asks for all members gets the room when it is full (ruling 7).
fn is_held_back(ask: &Ask, mark: Mark) -> bool {
    mark.state.is_partial() && !ask.is_lazy()
}

fn mark_at_since(view: &View, ask: &Ask) -> Result<Option<Mark>> {
    Ok(ask.position().map(|since| view.mark(since)).transpose()?.flatten())
}

/// A room that the user is in, between the token and now.
pub(super) struct Joined<'a> {
    window: Window<'a>,
    /// Whether the user has left once, and the client has not followed the room since.
    is_return: bool,
    now: Moment,
}

impl<'a> Joined<'a> {
    /// `None` if the client is not to be shown the room yet.
    pub(super) fn of(
        view: &View,
        ask: &'a Ask,
        record: &MembershipRecord,
        now: Moment,
        ignored: IgnoredUsers,
    ) -> Result<Option<Self>> {
        let Some(end) = view.mark(now.position)?.filter(|&end| !is_held_back(ask, end)) else {
            return Ok(None);
        };
        let at_since = mark_at_since(view, ask)?;
        let start = Start::of(view, ask, record, at_since)?;
        let viewer = Viewer::joined(view, ask.session.clone(), ignored);
        let window =
            Window { ask, viewer, at_since, start, end, shown_outside: shown_outside(ask, record) };
        let is_return = record.departure.is_some() && start.followed().is_none();
        Ok(Some(Self { window, is_return, now }))
    }

    /// Whether the client does not follow the room yet, and so needs all that there is of it.
    pub(super) fn is_new(&self) -> bool {
        self.window.start.followed().is_none()
    }

    pub(super) fn end(&self) -> Mark {
        self.window.end
    }

    /// `None` if there is nothing to say.
    pub(super) fn entry(self, extras: Extras, sent: &mut SentInRoom) -> Result<Option<RoomEntry>> {
        let Self { window: ref window @ Window { ask, at_since, end, .. }, is_return, now } = self;
        let wants_more = ask.full_state || ask.expands_timeline || ask.lacks_sticky_events;
        let is_released = end.state.is_partial() && ask.has_turned_lazy();
        if at_since == Some(end) && !wants_more && !is_released && extras.is_empty() {
            return Ok(None);
        }
        let timeline = Timeline::of(window)?;
        let summary = Summary::of(window)?;
        let heroes = summary.iter().flat_map(|summary| summary.heroes()).map(Slot::member);
        let sticky = window.sticky_beside(&timeline)?;
        let members = heroes.chain(sticky.iter().map(|event| Slot::member(event.sender())));
        let state = StateUpdate::of(window, &timeline, members, sent)?;
        let has_state = !state.events.is_empty();
        // Sliding sync names the room, whatever state it was asked for.
        let has_naming = ask.required_state.is_some()
            && (summary.is_some() || !window.changed_content()?.is_empty());

        let has_withdrawals = at_since.is_none_or(|mark| mark.withdrawals != end.withdrawals);
        let is_told = has_withdrawals && (is_return || !window.was_joined_after_forgetting()?);
        let withdrawn_since = ask.withdrawals_after().filter(|_| is_told);
        let mut withdrawn = window.withdrawn(withdrawn_since, now)?;
        if let (Some(since), Some(at_since), true) = (
            ask.position().or(ask.forgotten_at),
            at_since.or(ask.forgotten_at.map(|_| end)),
            is_return,
        ) {
            // No notice reaches a client while the room is an invite, a knock or held back. That
            // may include notices from before the departure, so some are given a second time.
            let untold = at_since.withdrawals.min(MAX_UNTOLD);
            let view = &window.viewer.view;
            let untold = view.store().latest_withdrawals(view.number(), since, untold as u32)?;
            withdrawn.extend(untold);
        }
        let mut entry = window.entry(timeline, state, withdrawn, now)?;
        // In a time that was lost with a disk, any room may have been.
        let was_partial = at_since.is_some_and(|mark| mark.state.is_partial()) || ask.is_lost();
        // A room that the user has left has no entries, so it may have become full unannounced.
        let is_owed = was_partial || is_return && ask.withdrawals_after().is_some();
        entry.partial_state = entry.partial_state.or(is_owed.then_some(false));
        let status = window.viewer.view.status();
        entry.interim_state = status.is_interim_at(end);
        (entry.summary, entry.extras) = (summary, extras);
        entry.sticky.0.events = window
            .viewer
            .present_each(sticky, Context::InRoom)?
            .into_iter()
            .filter(|it| it.is_sticky())
            .map(|it| it.formatted(&ask.format))
            .collect();
        let is_news = has_state
            || has_naming
            || !entry.sticky.0.is_empty()
            || !entry.timeline.events.is_empty()
            || entry.timeline.limited
            || !entry.withdrawn.is_empty()
            || !entry.extras.is_empty()
            || end.state.is_partial() != was_partial
            || at_since.is_some_and(|mark| status.has_flag_changed_since(mark))
            || window.has_redaction()?;
        Ok(is_news.then_some(entry))
    }
}

/// Whether the client follows the room, though its user has left it since.
pub(super) fn has_missed_departure(
    view: &View,
    ask: &Ask,
    record: &MembershipRecord,
) -> Result<bool> {
    let followed = Start::of(view, ask, record, mark_at_since(view, ask)?)?.followed();
    Ok(followed.zip(record.departure).is_some_and(|(at, left)| at.log_end < left.log_end))
}

/// The room up to where the user left it, and then any member event that keeps them out.
pub(super) fn left(
    view: &View,
    ask: &Ask,
    record: &MembershipRecord,
    now: Moment,
) -> Result<RoomEntry> {
    let at_since = mark_at_since(view, ask)?;
    let seen = at_since.map_or(LogIndex::MIN, |mark| mark.log_end);
    let start = Start::of(view, ask, record, at_since)?;
    let viewer = Viewer::new(view, ask.session.clone())?.without_waiting();
    let shown_outside = shown_outside(ask, record);
    let is_untold = |left: &Mark| left.log_end > seen || start.followed().is_some();

    let (window, mut timeline, mut state);
    if let Some(end) = record.departure.filter(|left| is_untold(left) || ask.full_state) {
        window = Window { ask, viewer, at_since, start, end, shown_outside };
        timeline = Timeline::of(&window)?;
        state = StateUpdate::of(&window, &timeline, [], &mut SentInRoom::default())?;
    } else {
        // An invite or a knock has ended, or a ban has followed a leave.
        let end = Mark { log_end: seen, state: view.status().state, withdrawals: 0 };
        window = Window { ask, viewer, at_since, start, end, shown_outside };
        (timeline, state) = (Timeline::empty(seen), StateUpdate::default());
    }

    let last = record.event_id.as_deref().filter(|_| record.membership != Membership::Join);
    let last = last.map(|id| view.find(id)).transpose()?.flatten();
    if let Some(last) = last.filter(|last| !timeline.has(last.index)) {
        // What the state said of the user at their departure is out of date.
        let outdated = window.end.state.known().get(view, Slot::member(&ask.session.user_id))?;
        state.events.retain(|&event| outdated.is_none_or(|outdated| outdated.event != event));
        let entry =
            view.live_entry(last.index)?.filter(|entry| entry.log_index >= window.end.log_end);
        // One from before our join has been shown, even if that was before we had the room's graph.
        let is_shown = view.status().join_boundary.is_after(&last)
            || window.shown_outside.as_deref() == Some(last.id());
        let entry = entry.filter(|entry| entry.log_index >= seen && !is_shown);
        let entry = entry.filter(|entry| allows_event(&ask.filter.room.timeline, &entry.event));
        let may_be_repeated = ask.may_be_repeated(view)?;
        let entry = entry.filter(|entry| !may_be_repeated(entry));
        if entry.is_none() || ask.style != Style::StateBefore {
            state.events.push(last.index);
        }
        timeline.entries.extend(entry);
    }
    let mut withdrawn = Vec::new();
    for id in window.withdrawn(ask.withdrawals_after(), now)? {
        if came_before(view, &id, record.departure)? {
            withdrawn.push(id);
        }
    }
    window.entry(timeline, state, withdrawn, now)
}

/// A correction says who sent an event, and may repeat state. So it is not for those who had gone.
fn came_before(view: &View, id: &EventId, departure: Option<Mark>) -> Result<bool> {
    let (Some(event), Some(departure)) = (view.find(id)?, departure) else { return Ok(false) };
    let meta = view.meta(event.index)?;
    Ok(meta.shown_early.into_iter().chain(meta.log_index).any(|row| row < departure.log_end))
}

impl Window<'_> {
    /// Whether events have been shown that no timeline has, and it is time to tell the client.
    pub(super) fn lacks_late_events(&self) -> Result<bool> {
        let (Some(since), Some(at_since)) = (self.ask.position(), self.at_since) else {
            return Ok(false);
        };
        let view = &self.viewer.view;
        if self.viewer.is_joined() {
            let may_have_notice = at_since.withdrawals != self.end.withdrawals;
            return Ok(may_have_notice && view.noticed_from(since)?.is_some());
        }
        // This is the last that the client hears of the room, so it cannot wait for the notice.
        let mut rows = view.noticed_from(since)?.into_iter().chain(view.status().untold_from);
        Ok(rows.any(|row| row < self.end.log_end))
    }

    /// Whether a redaction has come since the token. It may lower the unread counts, even if the
    /// filter leaves it out.
    fn has_redaction(&self) -> Result<bool> {
        let Some(start) = self.start.followed() else { return Ok(false) };
        let mut filter = RoomEventFilter::default();
        filter.types = Some(vec!["m.room.redaction".into()]);
        let scan = Scan {
            direction: Direction::Backward,
            display: Display::Live,
            filter: &filter,
            limit: 1,
        };
        let page =
            self.viewer.clone().ignoring_nobody().page(start.log_end..self.end.log_end, scan)?;
        Ok(!page.entries.is_empty())
    }

    /// The entries of the state that have got or lost their content since the token.
    pub(super) fn changed_content(&self) -> Result<Vec<Entry>> {
        let may_have = self.at_since.is_some_and(|it| it.withdrawals != self.end.withdrawals);
        let since = self.ask.position().filter(|_| may_have);
        since.map_or(Ok(Vec::new()), |since| self.changed_content_after(since))
    }

    pub(super) fn changed_content_after(&self, since: StreamPosition) -> Result<Vec<Entry>> {
        let (view, mut entries) = (&self.viewer.view, Vec::new());
        for hash in view.store().content_changes(view.number(), since)? {
            if let Some(entry) = view.find(&hash.event_id())?.and_then(|event| event.entry())
                && self.end.state.known().get(view, entry.slot)? == Some(entry)
            {
                entries.push(entry);
            }
        }
        Ok(entries)
    }

    /// The sticky events that are new to the client, and that `timeline` lacks.
    fn sticky_beside(&self, timeline: &Timeline) -> Result<Vec<Arc<Event>>> {
        let mut events = Vec::new();
        let since = self.start.followed().filter(|_| !self.ask.lacks_sticky_events);
        for entry in self.viewer.view.sticky_entries(since, self.end)? {
            if !timeline.has(entry.event.index) && self.viewer.may_see(&entry)? {
                events.push(entry.event);
            }
        }
        Ok(events)
    }

    /// Whether the client cannot have the room from before we forgot what it had been sent.
    fn was_joined_after_forgetting(&self) -> Result<bool> {
        let (None, Some(at)) = (self.ask.position(), self.ask.forgotten_at) else {
            return Ok(false);
        };
        let (view, user) = (&self.viewer.view, &self.ask.session.user_id);
        let then = view.mark(at)?.map(|mark| mark.state.known_membership(view, user));
        Ok(then.transpose()?.flatten() != Some(Membership::Join))
    }

    fn withdrawn(&self, since: Option<StreamPosition>, now: Moment) -> Result<Vec<OwnedEventId>> {
        since.map_or(Ok(Vec::new()), |since| self.viewer.view.withdrawn(since, now.position))
    }

    fn entry(
        &self,
        mut timeline: Timeline,
        mut state: StateUpdate,
        mut withdrawn: Vec<OwnedEventId>,
        now: Moment,
    ) -> Result<RoomEntry> {
        let Self { ask, viewer, .. } = self;
        withdrawn.extend(self.rejected_on_return()?);
        withdrawn.sort();
        withdrawn.dedup();
        let redactions = Redactions::of(self, &withdrawn, timeline.start, now)?;
        timeline.limited |= redactions.needs_gap;
        state.events.extend(redactions.restored);
        let latest_date = timeline.entries.iter().map(|it| it.event.origin_server_ts()).max();
        let rows = timeline.entries.iter().map(|entry| entry.log_index).collect();
        let events = timeline.entries.into_iter().map(|entry| entry.event);
        // A client that has missed nothing is shown every child, and aggregates them itself.
        let events = match timeline.limited || ask.since.is_none() || ask.expands_timeline {
            true => viewer.present_bundled(events, Context::InRoom)?,
            false => viewer.present_each(events.collect(), Context::InRoom)?,
        };
        let events =
            events.into_iter().map(|event| TimelineEvent::InLog(event.formatted(&ask.format)));
        let events = redactions.events.into_iter().map(TimelineEvent::MadeUp).chain(events);
        if state.events.len() <= MAX_PRELOADED {
            viewer.view.preload(state.events.iter().copied())?;
        }
        let listing = Listing::new(viewer, state.events, Context::InRoom)
            .with_made_up(self.never_filled(now)?)
            .with_emptied(state.emptied, now)
            .for_viewer(self.end.state.known())?;
        let listing = Box::new(listing.filtered(ask.filter.room.state.clone(), ask.format.clone()));
        Ok(RoomEntry {
            timeline: TimelineSection {
                events: events.collect(),
                limited: timeline.limited,
                prev_batch: Some(Token::Place(timeline.start, now)),
                latest_date: latest_date.map_or(0, |date| date.get().into()),
                rows,
            },
            state: StateSection::new(ask.style, StateEvents::Held(listing)),
            sticky: StickySection::default(),
            summary: None,
            partial_state: self.end.state.is_partial().then_some(true),
            interim_state: false,
            withdrawn: Withdrawn { events: withdrawn, state: state.removed },
            extras: Extras::default(),
        })
    }
}
