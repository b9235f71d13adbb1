//! How far one user's rules have been applied to one room's log.

use std::ops::Range;

use ruma::{UserId, api::Direction, events::TimelineEventType};
use serde_json::{json, value::to_raw_value};
use wade_graph::{EventIndex, RoomState, Slot};
use wade_index::mentions;
use wade_rooms::{Display, LogIndex, Mark, Result, View};
use wade_store::StreamPosition;

use super::{
    MAX_PER_ROOM, Notification, Preferences,
    backlog::{self, Backlog},
    late::LateRows,
    stay::Stay,
};
use crate::{
    evaluation::{ParsedEvent, RoomContext, RoomRules, Rule},
    timeline::{Rows, TimelineEvent, Timelines},
    unread::{Counted, ReadUpTo, Unread},
};

pub(super) struct RoomProgress {
    pub unread: Unread,
    pub evaluated_until: LogIndex,
    pub stay: Stay,
    late: LateRows,
    /// The newest message that has changed what is unread.
    pub last_counted: Option<LogIndex>,
    /// How far the changes in memory had come when expiry or the backlog last changed what is unread.
    pub recounted_at: Option<u64>,
    backlog: Backlog,
    /// Where the log stood when the present preferences were set.
    preferences_from: LogIndex,
    /// The end of the rows that were passed over, if their mentions had not all been filed by then.
    unfiled_until: Option<LogIndex>,
    revision: u64,
    /// What was withdrawn up to here is not among the unread.
    position: StreamPosition,
    /// The state in which `member` was last looked up.
    state: RoomState,
    member: Option<EventIndex>,
}

impl RoomProgress {
    /// Goes on from `known`, unless a correction or the user's new join has made
    /// that untrue, the index now has mentions that it lacked, or the members can now be counted.
    pub(super) fn resume(
        known: Option<Self>,
        view: &View,
        preferences: &Preferences,
        mark: Mark,
    ) -> Result<Self> {
        let user = &*preferences.user_id;
        let (revision, position) = (view.status().revision, view.status().position);
        let mut known = known.map(|it| it.without_the_withdrawn(view, user)).transpose()?.flatten();
        if let Some(end) = known.as_ref().and_then(|known| known.unfiled_until)
            && mentions::filed_until(view, end)? >= end
        {
            known = None;
        }
        if known.as_ref().is_some_and(|known| known.state.is_partial())
            && preferences.may_go_by_size(view, mark)?
        {
            known = None;
        }
        let is_ahead = |known: &mut Self| known.evaluated_until > mark.log_end;
        if let Some(known) = known.take_if(|known| known.state == mark.state || is_ahead(known)) {
            return Ok(known);
        }
        let member = mark.state.known().get(view, Slot::member(user))?.map(|entry| entry.event);
        if let Some(known) = known.take_if(|known| known.member == member) {
            return Ok(Self { state: mark.state, ..known });
        }

        let stay = Stay::read(view, member, mark)?;
        if let Some(known) = known.filter(|it| it.stay.joined_at == stay.joined_at) {
            return Ok(Self { stay, revision, position, state: mark.state, member, ..known });
        }
        Ok(Self {
            unread: Unread::default(),
            evaluated_until: stay.joined_at,
            stay,
            late: LateRows::default(),
            last_counted: None,
            recounted_at: None,
            backlog: Backlog::default(),
            preferences_from: row_at(view, preferences.set_at)?,
            unfiled_until: None,
            revision,
            position,
            state: mark.state,
            member,
        })
    }

    /// `None` if the log has changed in a way that bears on other events too.
    fn without_the_withdrawn(mut self, view: &View, user: &UserId) -> Result<Option<Self>> {
        let status = view.status();
        if self.revision >= status.revision {
            return Ok(Some(self));
        } else if self.revision < status.last_correction {
            return Ok(None);
        }
        for id in view.withdrawn(self.position, status.position)? {
            let Some(event) = view.find(&id)? else { return Ok(None) };
            if event.is_redaction()
                || [Some(event.sender()), event.target()].contains(&Some(user))
                || *event.kind() == TimelineEventType::RoomHistoryVisibility
            {
                return Ok(None);
            }
            let meta = view.meta(event.index)?;
            // It may have been given another row since, in which it is shown.
            for row in meta.shown_early.into_iter().chain(meta.log_index) {
                let row = view.store().log_row(view.number(), row)?;
                if let Some(row) = row.filter(|row| row.display == Display::Hidden) {
                    self.unread.remove(row.log_index);
                }
            }
        }
        Ok(Some(Self { revision: status.revision, position: status.position, ..self }))
    }

    /// Adds the mentions among the rows that are `passed_over`, and all later events up to `mark`.
    pub(super) fn evaluate(
        &mut self,
        timelines: &Timelines,
        preferences: &Preferences,
        view: &View,
        passed_over: Range<LogIndex>,
        mark: Mark,
    ) -> Result<()> {
        let start = passed_over.end;
        if !passed_over.is_empty() && mentions::filed_until(view, start)? < start {
            self.unfiled_until = Some(start);
        }
        if !passed_over.is_empty() && self.is_notified_of_talk(preferences, view, mark)? {
            self.backlog.add(passed_over.clone());
        }
        if start < mark.log_end {
            let mut rows = self.rows(preferences, view, passed_over.clone())?;
            // Behind the rows of a long gap lie the room's newest messages.
            if !passed_over.is_empty() {
                let all = passed_over.start..mark.log_end;
                let newest =
                    view.shown_rows(all, Direction::Backward, Display::Live, MAX_PER_ROOM)?;
                let newest = newest.iter().map(|it| it.log_index).filter(|&row| row < start);
                rows.earlier.extend(newest.map(|row| row..row.next()));
                rows.earlier.sort_by_key(|it| it.start);
            }
            let earlier = self.earlier(preferences, view, &rows, mark)?;
            let evaluator = Evaluator::new(preferences, &earlier, view, &self.stay);
            timelines.visit(view, rows, mark, |event| {
                event.redacts.iter().for_each(|&target| self.unread.remove(target));
                // Whoever speaks has read what came before ("Receiving notifications").
                if event.parsed.sender == preferences.user_id && event.is_speech {
                    let until = self.late.add_speech(view, event)?;
                    if !self.backlog.is_empty() {
                        self.backlog.spoken.add_speech(&event.thread, until);
                    }
                    if self.unread.read_thread(&event.thread, until) {
                        self.last_counted = Some(event.log_index);
                    }
                } else if let Some(counted) = evaluator.counting(event)? {
                    self.unread.add(&event.thread, counted);
                    self.last_counted = Some(event.log_index);
                }
                Ok(())
            })?;
        }
        self.evaluated_until = self.evaluated_until.max(mark.log_end);
        Ok(())
    }

    /// Whether an ordinary message would notify the user. If not, their backlog has only what the index gives.
    fn is_notified_of_talk(
        &self,
        preferences: &Preferences,
        view: &View,
        mark: Mark,
    ) -> Result<bool> {
        let members = mark.state.full().map(|state| state.member_counts(view)).transpose()?;
        let context = RoomContext { id: view.id(), view: None, display_name: None };
        let rules = preferences.rules.in_room(view.id());
        for kind in ["m.room.message", "m.room.encrypted"] {
            let content = json!({ "msgtype": "m.text", "body": "" });
            let talk =
                json!({ "type": kind, "sender": "@someone:example.org", "content": content });
            let talk = to_raw_value(&talk).ok().and_then(|json| ParsedEvent::new(&json));
            let mut talk = talk.expect("it is an event");
            talk.member_count = members.as_ref().map(|counts| counts.joined.into());
            if rules.notifying(&talk, &context)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether older notifications are yet to be counted.
    pub(super) fn is_counting(&self) -> bool {
        !self.backlog.is_empty() && self.unread.len() < backlog::ENOUGH
    }

    /// Drops what has been `read` or has expired, and counts about `budget` rows of the backlog. Says
    /// whether expiry or the backlog has changed what is unread.
    pub(super) fn settle(
        &mut self,
        timelines: &Timelines,
        preferences: &Preferences,
        (view, mark): (&View, Mark),
        read: &ReadUpTo,
        mut budget: u64,
    ) -> Result<bool> {
        let horizon = view.status().horizon.shown_from;
        self.drop_what_is_read(view, preferences, read)?;
        let has_expired = self.unread.expire(horizon);
        let before = self.unread.len();
        self.backlog.drop_before(horizon.max(read.everywhere));
        while budget > 0 && self.is_counting() {
            let step = self.backlog.step(view, &preferences.user_id, read)?;
            budget = budget.saturating_sub(step.cost);
            let rows = Rows { earlier: step.rows, start: mark.log_end };
            self.count_old(timelines, preferences, (view, mark), rows)?;
            self.drop_what_is_read(view, preferences, read)?;
        }
        Ok(has_expired || self.unread.len() != before)
    }

    fn drop_what_is_read(&mut self, view: &View, of: &Preferences, read: &ReadUpTo) -> Result<()> {
        self.unread.trim(read);
        self.late.settle(view, &of.user_id, read, &mut self.unread)
    }

    /// Evaluates `rows` after those that follow them. They are read afresh, so their redactions show.
    fn count_old(
        &mut self,
        timelines: &Timelines,
        preferences: &Preferences,
        (view, mark): (&View, Mark),
        mut rows: Rows,
    ) -> Result<()> {
        rows.earlier.sort_unstable_by_key(|it| it.start);
        let earlier = self.earlier(preferences, view, &rows, mark)?;
        let (evaluator, mut found) =
            (Evaluator::new(preferences, &earlier, view, &self.stay), Vec::new());
        timelines.visit(view, rows, mark, |event| {
            if event.parsed.sender == preferences.user_id && event.is_speech {
                self.backlog.spoken.add_speech(&event.thread, self.late.add_speech(view, event)?);
            } else if let Some(counted) = evaluator.counting(event)? {
                found.push((event.thread.clone(), counted));
            }
            Ok(())
        })?;
        for (thread, counted) in found {
            if counted.row >= self.backlog.spoken.in_thread(&thread) {
                self.unread.add(&thread, counted);
            }
        }
        Ok(())
    }

    /// The replaced rules under which some of `rows` came. They are rarely needed twice, and are not kept.
    fn earlier(
        &self,
        present: &Preferences,
        view: &View,
        rows: &Rows,
        mark: Mark,
    ) -> Result<Vec<Earlier>> {
        let (first, mut found) =
            (rows.earlier.first().map_or(rows.start, |it| it.start), Vec::new());
        if first >= self.preferences_from || present.set_at == StreamPosition::default() {
            return Ok(found);
        }
        for then in
            view.store().earlier_push_settings(&present.user_id, StreamPosition::default())?
        {
            let (start, end) = (row_at(view, then.during.start)?, row_at(view, then.during.end)?);
            if start.max(first) < end.min(mark.log_end) {
                let (rules, ignored) = (then.rules.as_deref(), present.ignored.clone());
                found.push((start..end, Preferences::new(&present.user_id, rules, ignored)));
            }
        }
        Ok(found)
    }

    /// The rows after those that are `passed_over`, and any of those that may have a mention or a keyword.
    pub(super) fn rows(
        &self,
        Preferences { user_id, rules, .. }: &Preferences,
        view: &View,
        passed_over: Range<LogIndex>,
    ) -> Result<Rows> {
        let start = passed_over.end;
        let earlier = match passed_over.is_empty() {
            true => Vec::new(),
            false => {
                mentions::rows_for(view, user_id, rules.in_room(view.id()).keywords(), passed_over)?
            }
        };
        Ok(Rows { earlier, start })
    }

    /// Adds the notifications in `rows` up to `mark`, which must have been evaluated, to those `found` before them.
    pub(super) fn list(
        &self,
        timelines: &Timelines,
        preferences: &Preferences,
        view: &View,
        rows: Rows,
        mark: Mark,
        mut found: Vec<Notification>,
    ) -> Result<Vec<Notification>> {
        let earlier = self.earlier(preferences, view, &rows, mark)?;
        let evaluator = Evaluator::new(preferences, &earlier, view, &self.stay);
        timelines.visit(view, rows, mark, |event| {
            event.redacts.iter().for_each(|&target| found.retain(|it| it.log_index != target));
            found.extend(evaluator.listing(event)?.map(|rule| Notification {
                log_index: event.log_index,
                time: event.time,
                actions: rule.actions.clone(),
                is_highlight: rule.highlights,
            }));
            Ok(())
        })?;
        Ok(found)
    }

    /// The notification in one row, if any.
    pub(super) fn list_row(
        &self,
        timelines: &Timelines,
        preferences: &Preferences,
        view: &View,
        row: LogIndex,
        mark: Mark,
    ) -> Result<Vec<Notification>> {
        let rows = Rows { earlier: Vec::new(), start: row };
        self.list(
            timelines,
            preferences,
            view,
            rows,
            Mark { log_end: row.next(), ..mark },
            Vec::new(),
        )
    }

    pub(super) fn weight(&self) -> usize {
        2 * size_of::<Self>()
            + self.unread.weight()
            + self.late.weight()
            + self.stay.weight()
            + self.backlog.spoken.weight()
    }
}

/// Replaced preferences, with the rows that came under them.
type Earlier = (Range<LogIndex>, Preferences);

fn row_at(view: &View, position: StreamPosition) -> Result<LogIndex> {
    if position == StreamPosition::default() {
        return Ok(LogIndex::MIN);
    }
    Ok(view.mark(position)?.map_or(LogIndex::MIN, |mark| mark.log_end))
}

/// One user's rules in one room.
struct Evaluator<'e> {
    preferences: &'e Preferences,
    view: &'e View,
    rules: RoomRules<'e>,
    stay: &'e Stay,
    earlier: Vec<(&'e Range<LogIndex>, Self)>,
}

impl<'e> Evaluator<'e> {
    fn new(
        preferences: &'e Preferences,
        earlier: &'e [Earlier],
        view: &'e View,
        stay: &'e Stay,
    ) -> Self {
        let earlier = earlier.iter().map(|(rows, then)| (rows, Self::new(then, &[], view, stay)));
        let rules = preferences.rules.in_room(view.id());
        Self { preferences, view, rules, stay, earlier: earlier.collect() }
    }

    fn at_arrival_of(&self, event: &TimelineEvent) -> Option<&Self> {
        self.earlier.iter().find(|(rows, _)| rows.contains(&event.log_index)).map(|(_, it)| it)
    }

    /// How the event counts, if it does. A new rule can silence it, but cannot make it notify.
    fn counting(&self, event: &TimelineEvent) -> Result<Option<Counted>> {
        let Some(now) = self.notifying(event)? else { return Ok(None) };
        let then = self.at_arrival_of(event).map_or(Ok(Some(now)), |it| it.notifying(event))?;
        let (row, is_late) = (event.log_index, event.is_late);
        Ok(then.map(|then| Counted { row, highlights: then.highlights && now.highlights, is_late }))
    }

    /// The rule by which the event notified when it came.
    fn listing(&self, event: &TimelineEvent) -> Result<Option<&'e Rule>> {
        self.at_arrival_of(event).unwrap_or(self).notifying(event)
    }

    fn notifying(&self, event: &TimelineEvent) -> Result<Option<&'e Rule>> {
        let (Preferences { user_id, ignored, .. }, sender) =
            (self.preferences, &event.parsed.sender);
        if event.is_redacted || sender == user_id || ignored.contains(sender) {
            return Ok(None);
        }
        let display_name = self.stay.name_at(event.log_index);
        let context = RoomContext { id: self.view.id(), view: Some(self.view), display_name };
        match self.rules.notifying(&event.parsed, &context)? {
            Some(rule) if event.is_visible_to(self.view, user_id)? => Ok(Some(rule)),
            _ => Ok(None),
        }
    }
}
