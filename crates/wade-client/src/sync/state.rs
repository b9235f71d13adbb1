//! What a client must be told for its state to become the room's.

use std::collections::{BTreeMap, HashMap, HashSet};

use wade_graph::{Change, Entry, EventIndex, Graph, Membership, Prefix, RoomState, Slot, State};
use wade_rooms::{LogEntry, LogIndex, Mark, Result, View};
use wade_store::StreamPosition;

use super::{Style, room::Window, sent_members::SentInRoom, timeline::Timeline};

#[derive(Default)]
pub(super) struct StateUpdate {
    pub events: Vec<EventIndex>,
    /// The types and state keys that the client may have, and the room no longer does.
    pub removed: Vec<(String, String)>,
    /// The last event in each of those. A client of sliding sync may have had any, whatever it asks for now.
    pub emptied: Vec<EventIndex>,
}

impl StateUpdate {
    /// `heroes` are members whom a lazy-loading client needs besides the timeline's senders.
    pub(super) fn of(
        window: &Window,
        timeline: &Timeline,
        heroes: impl IntoIterator<Item = Slot>,
        sent: &mut SentInRoom,
    ) -> Result<Self> {
        let mut plan = Plan::new(window, timeline)?;
        let ask = window.ask;
        let (start, end) = (window.start.followed(), window.end);
        let same_participation =
            start.filter(|start| start.log_end.participation() == end.log_end.participation());
        // Only then do the two states differ by what happened, and not by every omitted member.
        let is_comparable = match end.state.is_partial() {
            true => same_participation.is_some_and(|start| start.state.is_partial()),
            false => start.is_some_and(|start| !start.state.is_partial()),
        };
        let scope = if ask.is_lazy() { Prefix::NOT_MEMBERS } else { Prefix::ALL };
        plan.add_changes(plan.base, if is_comparable { Prefix::ALL } else { scope })?;
        if ask.full_state {
            plan.add_all(if window.renews_members()? { Prefix::ALL } else { scope })?;
        }
        if let Some(at_since) = window.at_since.filter(|_| !is_comparable) {
            plan.correct(at_since)?;
        } else if plan.may_have_expired_members()? {
            plan.renew_expired_members()?;
        }
        for entry in window.changed_content()? {
            plan.add_content_change(entry)?;
        }
        if ask.is_lazy() {
            let mut wanted = Vec::from_iter(heroes);
            wanted.extend(ask.required_state.iter().flat_map(|required| required.members()));
            if same_participation.is_none() || ask.full_state {
                *sent = SentInRoom::default();
                wanted.push(Slot::member(&ask.session.user_id));
            }
            let is_due = !is_comparable || ask.full_state || plan.changes_settings();
            wanted.extend(super::moderators::of_a_crowd(window, is_due)?);
            plan.add_members(wanted, sent)?;
        }
        plan.finish()
    }
}

struct Plan<'w> {
    window: &'w Window<'w>,
    view: &'w View,
    timeline: &'w Timeline,
    /// What the client has, or would have if it did not load lazily.
    base: State,
    end: RoomState,
    /// The slots that the timeline itself will fill, each with what it held until then.
    in_timeline: HashMap<Slot, Option<EventIndex>>,
    events: Vec<(Slot, EventIndex)>,
    removed: BTreeMap<Slot, EventIndex>,
}

impl<'w> Plan<'w> {
    fn new(window: &'w Window<'w>, timeline: &'w Timeline) -> Result<Self> {
        let view = &window.viewer.view;
        let mut in_timeline = HashMap::new();
        if window.ask.style == Style::StateBefore {
            let mut as_they_came = Vec::from_iter(&timeline.entries);
            as_they_came.sort_by_key(|entry| entry.log_index);
            for LogEntry { event, state, .. } in as_they_came.into_iter().rev() {
                let Some(slot) = event.slot() else { continue };
                let before = state.known().get(view, slot)?.map(|entry| entry.event);
                // The log remembers provisional states too.
                let standing = before.map(|event| view.meta(event)).transpose()?;
                let is_sound = standing.is_some_and(|standing| !standing.is_rejected());
                in_timeline.insert(slot, before.filter(|_| is_sound));
            }
        }
        Ok(Self {
            window,
            view,
            timeline,
            base: window.start.followed().map_or(State::EMPTY, |mark| mark.state.known()),
            end: window.end.state,
            in_timeline,
            events: Vec::new(),
            removed: BTreeMap::new(),
        })
    }

    /// Whether the client is told of any state but members, such as a promotion.
    fn changes_settings(&self) -> bool {
        let in_timeline = self.timeline.entries.iter().filter_map(|entry| entry.event.slot());
        self.events.iter().map(|(slot, _)| *slot).chain(in_timeline).any(|slot| !slot.is_member())
    }

    fn add_changes(&mut self, base: State, scope: Prefix) -> Result<()> {
        base.visit_diff(self.view, self.end.known(), scope, &mut |change: Change| {
            self.replace(change.slot, change.old.map(|old| old.event), change.new);
        })
    }

    fn add_all(&mut self, scope: Prefix) -> Result<()> {
        for entry in self.end.known().entries(self.view, scope) {
            let entry = entry?;
            self.replace(entry.slot, None, Some(entry));
        }
        Ok(())
    }

    /// Gives again an entry that has got its content, or has lost it by a redaction that the timeline lacks.
    fn add_content_change(&mut self, entry: Entry) -> Result<()> {
        let redaction = self.view.shown(self.view.event(entry.event)?)?.redacted_because;
        if !self.timeline.has(entry.event)
            && redaction.is_none_or(|it| !self.timeline.has(it.index))
        {
            self.replace(entry.slot, None, Some(entry));
        }
        Ok(())
    }

    /// Empties the slots that the client may have from the state `had`, and the room no longer has.
    fn remove_what_is_gone(&mut self, had: RoomState) -> Result<()> {
        let skips_members = self.end.is_partial() || had.is_partial() && self.window.ask.is_lazy();
        let scope = if skips_members { Prefix::NOT_MEMBERS } else { Prefix::ALL };
        had.known().visit_diff(self.view, self.end.known(), scope, &mut |change: Change| {
            if let (Some(old), None) = (change.old, change.new) {
                self.removed.insert(change.slot, old.event);
            }
        })
    }

    /// Tells a client that has `old` in `slot` that the room has `new` there.
    fn replace(&mut self, slot: Slot, old: Option<EventIndex>, new: Option<Entry>) {
        match (self.to_tell(slot, new), old) {
            (Some(told), _) if Some(told) != old => self.events.push((slot, told)),
            (_, Some(old)) if new.is_none() => drop(self.removed.insert(slot, old)),
            _ => {}
        }
    }

    fn to_tell(&self, slot: Slot, at_end: Option<Entry>) -> Option<EventIndex> {
        self.in_timeline.get(&slot).copied().unwrap_or(at_end.map(|entry| entry.event))
    }

    /// Puts right what a client may have that the difference from its token's state does not cover.
    fn correct(&mut self, at_since: Mark) -> Result<()> {
        let Window { ask, start, .. } = self.window;
        let (followed, ends) =
            (start.followed(), &self.view.recent_ends_for(&ask.session.user_id)?);
        let may_have_any = followed.is_some_and(|it| self.view.has_forgotten_ends_before(it));
        // Sliding sync has the client drop a room that it gives afresh.
        if followed.is_none()
            && ask.required_state.is_none()
            && let Some(kept) = self.kept_state(at_since)?
        {
            self.remove_what_is_gone(kept)?;
        }
        if self.end.is_partial() {
            // Its members are brought to the end of the participation that it followed. That is
            // what they are corrected against when the new one has full state.
            // If that end is no longer kept, a later one with full state stands in for it.
            let its_own = at_since.log_end.participation();
            let will_do = |end: &&Mark| match end.state.is_partial() {
                true => end.log_end.participation() == its_own && !may_have_any,
                false => end.log_end.participation() >= its_own,
            };
            if let (Some(start), Some(end)) = (followed, ends.iter().find(will_do)) {
                self.correct_members(start, end.state)?;
                if may_have_any {
                    self.renew_members(end.state)?;
                }
            }
        } else if at_since.state.is_partial() && !ask.is_lazy() && followed.is_none() {
            // The room was held back from it, and it is now sent all the state.
            for end in ends.iter().filter(|end| !end.state.is_partial()) {
                self.remove_what_is_gone(end.state)?;
            }
        } else if let Some(start) = followed {
            for &had in [&start].into_iter().chain(ends).chain(&self.departure()?) {
                self.correct_members(had, self.end)?;
            }
            if may_have_any {
                self.renew_members(self.end)?;
            }
        } else if let Some(left) = self.departure()?.filter(|_| ask.is_lazy()) {
            // A client keeps the members of a room that it has left, and does not ask for them again.
            if left.log_end <= at_since.log_end {
                let earlier = ends.iter().filter(|_| left.state.is_partial());
                for &had in earlier.chain([&left]) {
                    self.correct_members(had, self.end)?;
                }
            } else if self.end_of_stay_before(at_since)?.is_some() {
                // Only the last departure is kept, and the client has the members of an earlier one.
                self.renew_members(self.end)?;
            }
        }
        Ok(())
    }

    /// Whether a lazy client may have members from a token whose mark has expired. It keeps those, though
    /// it is given the room afresh. Sliding sync has the client drop such a room.
    fn may_have_expired_members(&self) -> Result<bool> {
        let Window { ask, at_since, .. } = self.window;
        let is_expired =
            at_since.is_none() && self.view.status().horizon.shown_from > LogIndex::MIN;
        let Some(since) = ask.position().filter(|_| is_expired) else { return Ok(false) };
        if !ask.is_lazy() || ask.required_state.is_some() {
            return Ok(false);
        }
        let Some(record) = self.view.membership(&ask.session.user_id)? else { return Ok(false) };
        let member = self.end.known().event(self.view, Slot::member(&ask.session.user_id))?;
        let first_join = self.view.first_join_of_stay(member.clone())?;
        let is_first_join = first_join.map(|it| it.index) == member.map(|it| it.index);
        Ok(record.position <= since || record.departure.is_some() || !is_first_join)
    }

    /// A partial state omits the members, so the client is brought to the last one that was full.
    fn renew_expired_members(&mut self) -> Result<()> {
        let ends = self.view.recent_ends_for(&self.window.ask.session.user_id)?;
        let states = ends.iter().map(|end| end.state).chain([self.end]);
        self.renew_members(states.rev().find(|it| !it.is_partial()).unwrap_or(self.end))
    }

    /// Where the user last stopped being joined.
    fn departure(&self) -> Result<Option<Mark>> {
        Ok(self.view.membership(&self.window.ask.session.user_id)?.and_then(|it| it.departure))
    }

    /// The member event that ended the user's last stay before `mark`, or their join if that goes on there.
    fn end_of_stay_before(&self, mark: Mark) -> Result<Option<EventIndex>> {
        let slot = Slot::member(&self.window.ask.session.user_id);
        let (mut member, mut exit) = (mark.state.known().event(self.view, slot)?, None);
        while let Some(outside) = member.take_if(|it| it.membership() != Some(Membership::Join)) {
            member = self.view.find_in_slot(outside.auth_events(), slot)?;
            exit = Some(outside.index);
        }
        Ok(member.map(|join| exit.unwrap_or(join.index)))
    }

    /// What a client that does not follow the room still has from the user's last stay before its token.
    fn kept_state(&self, at_since: Mark) -> Result<Option<RoomState>> {
        let Some(left) = self.departure()? else { return Ok(None) };
        if left.log_end <= at_since.log_end {
            return Ok(Some(left.state));
        }
        let exit = self.end_of_stay_before(at_since)?.map(|exit| self.view.log_entry(exit));
        Ok(exit.transpose()?.flatten().map(|entry| entry.state))
    }

    /// Sends every member of the `full` state to a lazy client of which we cannot tell what it has.
    fn renew_members(&mut self, full: RoomState) -> Result<()> {
        for entry in full.known().entries(self.view, Prefix::MEMBERS) {
            let entry = entry?;
            let at_end = self.end.known().get(self.view, entry.slot)?;
            self.replace(entry.slot, None, at_end.or(Some(entry)));
        }
        Ok(())
    }

    /// For a lazy client with members from `start`. What it is now being shown outranks `later`.
    fn correct_members(&mut self, start: Mark, later: RoomState) -> Result<()> {
        let suspects: Vec<_> = if start.state.is_partial() && !later.is_partial() {
            self.partial_members(start)?
        } else {
            let changes = start.state.known().diff(self.view, later.known(), Prefix::MEMBERS)?;
            changes.into_iter().map(|it| (it.slot, it.old.map(|old| old.event))).collect()
        };
        if start.withdrawals != self.window.end.withdrawals || start.state.is_partial() {
            // A partial state lacks the members that were only cited, so their changes were not told.
            let told_until = match start.state.is_partial() {
                true => LogIndex::start_of(start.log_end.participation()),
                false => start.log_end,
            };
            let had: HashSet<_> = suspects.iter().filter_map(|(_, had)| *had).collect();
            for entry in
                self.window.changed_content_after(position_before(self.view, told_until)?)?
            {
                if had.contains(&entry.event)
                    || start.state.known().get(self.view, entry.slot)? == Some(entry)
                {
                    self.add_content_change(entry)?;
                }
            }
        }
        for (slot, had) in suspects {
            let at_end = self.end.known().get(self.view, slot)?;
            self.replace(slot, had, at_end.or(later.known().get(self.view, slot)?));
        }
        Ok(())
    }

    /// During partial state the client was given members of that state, and members that senders
    /// cited. Both are few beside the full state, which is never walked.
    fn partial_members(&self, start: Mark) -> Result<Vec<(Slot, Option<EventIndex>)>> {
        let base = start.state.known();
        let rows = LogIndex::start_of(start.log_end.participation())..start.log_end;
        let mut suspects = Vec::new();
        for (slot, event) in self.view.cited_members(rows)? {
            // Where the partial state had an entry, the client was given that one.
            if base.get(self.view, slot)?.is_none() {
                suspects.push((slot, Some(event)));
            }
        }
        for entry in base.entries(self.view, Prefix::MEMBERS) {
            suspects.push(entry.map(|entry| (entry.slot, Some(entry.event)))?);
        }
        Ok(suspects)
    }

    /// The members whom a lazy-loading client needs in order to show this answer.
    fn add_members(&mut self, wanted: Vec<Slot>, sent: &mut SentInRoom) -> Result<()> {
        let senders = self.timeline.entries.iter().rev().map(|entry| &entry.event);
        let senders = senders.map(|event| (Slot::member(event.sender()), Some(event)));
        let mut seen = HashSet::new();
        for (slot, spoke) in senders.chain(wanted.into_iter().map(|slot| (slot, None))) {
            if !seen.insert(slot) {
                continue;
            }
            let at_end = self.end.known().get(self.view, slot)?;
            let member = match spoke.filter(|_| at_end.is_none() && self.end.is_partial()) {
                Some(event) => self.window.viewer.cited_member(event)?.map(|cited| cited.index),
                None => self.to_tell(slot, at_end),
            };
            if let Some(member) = member
                && (self.removed.remove(&slot).is_some() | sent.add(member))
            {
                self.events.push((slot, member));
            }
        }
        Ok(())
    }

    fn finish(mut self) -> Result<StateUpdate> {
        // A member whom the timeline is about is not always among the changes, or the senders.
        if self.window.ask.style != Style::StateBefore {
            for slot in self.timeline.entries.iter().filter_map(|entry| entry.event.slot()) {
                self.replace(slot, None, self.end.known().get(self.view, slot)?);
            }
        }
        let key = |&event| {
            let event = self.view.event(event)?;
            Ok((event.type_name().to_owned(), event.state_key().unwrap_or_default().to_owned()))
        };
        let removed = self.removed.values().map(key).collect::<Result<_>>()?;
        let required = self.window.ask.required_state.as_ref();
        let mut events = Vec::new();
        for (slot, event) in self.events {
            if required.map_or(Ok(true), |required| required.wants(self.view, slot, event))? {
                events.push(event);
            }
        }
        Ok(StateUpdate { events, removed, emptied: self.removed.into_values().collect() })
    }
}

/// The last position at which the room's log ended before `log_end`.
fn position_before(view: &View, log_end: LogIndex) -> Result<StreamPosition> {
    let (mut low, mut high) = (0, view.store().position().0);
    while low + 1 < high {
        let middle = u64::midpoint(low, high);
        match view.mark(StreamPosition(middle))?.is_none_or(|mark| mark.log_end < log_end) {
            true => low = middle,
            false => high = middle,
        }
    }
    Ok(StreamPosition(low))
}
