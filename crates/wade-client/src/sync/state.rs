//! What a client must be told for its state to become the room's.

use std::collections::{BTreeMap, HashMap, HashSet};

use wade_graph::{Change, Entry, EventIndex, Graph, Membership, Prefix, RoomState, Slot, State};
use wade_rooms::{LogEntry, LogIndex, Mark, Result, View};

use super::{Style, room::Window, sent_members::SentInRoom, timeline::Timeline};

#[derive(Default)]
pub(super) struct StateUpdate {
    pub events: Vec<EventIndex>,
    /// The types and state keys that the client may have, and the room no longer does.
    pub removed: Vec<(String, String)>,
    /// The last event in each of those that the client has asked for.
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
        }
        if window.at_since.is_some_and(|it| it.withdrawals != end.withdrawals) {
            plan.add_content_changes(timeline)?;
        }
        if ask.is_lazy() {
            let mut wanted = Vec::from_iter(heroes);
            wanted.extend(ask.required_state.iter().flat_map(|required| required.members()));
            if same_participation.is_none() || ask.full_state {
                *sent = SentInRoom::default();
                wanted.push(Slot::member(&ask.session.user_id));
            }
            plan.add_members(timeline, wanted, sent)?;
        }
        plan.finish(timeline)
    }
}

struct Plan<'w> {
    window: &'w Window<'w>,
    view: &'w View,
    /// What the client has, or would have if it did not load lazily.
    base: State,
    end: RoomState,
    /// The slots that the timeline itself will fill, each with what it held until then.
    in_timeline: HashMap<Slot, Option<EventIndex>>,
    events: Vec<(Slot, EventIndex)>,
    removed: BTreeMap<Slot, EventIndex>,
}

impl<'w> Plan<'w> {
    fn new(window: &'w Window<'w>, timeline: &Timeline) -> Result<Self> {
        let view = &window.viewer.view;
        let mut in_timeline = HashMap::new();
        if window.ask.style == Style::StateBefore {
            for LogEntry { event, state, .. } in timeline.entries.iter().rev() {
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
            base: window.start.followed().map_or(State::EMPTY, |mark| mark.state.known()),
            end: window.end.state,
            in_timeline,
            events: Vec::new(),
            removed: BTreeMap::new(),
        })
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

    /// Gives again the entries that have got their content, or have lost it by a redaction that the
    /// `timeline` lacks.
    fn add_content_changes(&mut self, timeline: &Timeline) -> Result<()> {
        let (view, Some(since)) = (self.view, self.window.ask.position()) else { return Ok(()) };
        for hash in view.store().content_changes(view.number(), since)? {
            if let Some(event) = view.find(&hash.event_id())?
                && let Some(entry) = event.entry().filter(|it| !timeline.has(it.event))
                && self.end.known().get(view, entry.slot)? == Some(entry)
                && view.shown(event)?.redacted_because.is_none_or(|it| !timeline.has(it.index))
            {
                self.replace(entry.slot, None, Some(entry));
            }
        }
        Ok(())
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
        } else if at_since.state.is_partial() && !ask.is_lazy() {
            // The room was held back from it, and it is now sent all the state.
            for end in ends.iter().filter(|end| !end.state.is_partial()) {
                let changes = end.state.known().diff(self.view, self.end.known(), Prefix::ALL)?;
                let gone = changes.into_iter().filter(|change| change.new.is_none());
                self.removed.extend(gone.filter_map(|it| Some((it.slot, it.old?.event))));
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
            } else if self.had_been_joined(at_since)? {
                // Only the last departure is kept, and the client has the members of an earlier one.
                self.renew_members(self.end)?;
            }
        }
        Ok(())
    }

    /// Where the user last stopped being joined.
    fn departure(&self) -> Result<Option<Mark>> {
        Ok(self.view.membership(&self.window.ask.session.user_id)?.and_then(|it| it.departure))
    }

    /// Whether the user had been in the room at any time before `mark`.
    fn had_been_joined(&self, mark: Mark) -> Result<bool> {
        let slot = Slot::member(&self.window.ask.session.user_id);
        let mut member = mark.state.known().event(self.view, slot)?;
        while let Some(outside) = member.take_if(|it| it.membership() != Some(Membership::Join)) {
            member = self.view.find_in_slot(outside.auth_events(), slot)?;
        }
        Ok(member.is_some())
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
        let suspects = if start.state.is_partial() && !later.is_partial() {
            self.partial_members(start)?
        } else {
            let changes = start.state.known().diff(self.view, later.known(), Prefix::MEMBERS)?;
            changes.into_iter().map(|it| (it.slot, it.old.map(|old| old.event))).collect()
        };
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
    fn add_members(
        &mut self,
        timeline: &Timeline,
        wanted: Vec<Slot>,
        sent: &mut SentInRoom,
    ) -> Result<()> {
        let senders = timeline.entries.iter().rev().map(|entry| &entry.event);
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

    fn finish(mut self, timeline: &Timeline) -> Result<StateUpdate> {
        // A member whom the timeline is about is not always among the changes, or the senders.
        if self.window.ask.style != Style::StateBefore {
            for slot in timeline.entries.iter().filter_map(|entry| entry.event.slot()) {
                self.replace(slot, None, self.end.known().get(self.view, slot)?);
            }
        }
        let key = |&event| {
            let event = self.view.event(event)?;
            Ok((event.type_name().to_owned(), event.state_key().unwrap_or_default().to_owned()))
        };
        let removed = self.removed.values().map(key).collect::<Result<_>>()?;
        let required = self.window.ask.required_state.as_ref();
        let wanted = |all: Vec<(Slot, EventIndex)>| -> Result<_> {
            let mut events = Vec::new();
            for (slot, event) in all {
                if required.map_or(Ok(true), |required| required.wants(self.view, slot, event))? {
                    events.push(event);
                }
            }
            Ok(events)
        };
        let emptied = wanted(Vec::from_iter(self.removed))?;
        Ok(StateUpdate { events: wanted(self.events)?, removed, emptied })
    }
}
