//! A peer's word fills only what we cannot know (ruling 9).
//!
//! It is heard only on a state beside our join. But any member can backdate an event, and have a second server
//! name tell us the state before it. So that state is not taken as it is told. What it adds is replayed
//! onto our own state, and what it omits removes nothing.

use ruma::{EventId, ServerName, api::Direction, events::StateEventType::RoomPowerLevels};
use wade_graph::{
    AuthEvents, Change, Edits, Entry, Event, Graph, Prefix, Slot, State, cites, filled, resolve,
    without_forbidden,
};
use wade_store::rooms::{Display, EventMeta, LogIndex};

use crate::{
    Error, Result, View,
    join_boundary::seems_newer,
    our_join::{known_state_after, own_state_after},
    restrictions::Restriction,
    scratch::Scratch,
};

/// Among how many of the last rows, or of the last changes of one slot, a change is sought.
const MAX_SEARCHED: usize = 256;

impl View {
    /// Whether we are out of the room by a kick or ban before which the state is a guess or a peer's word.
    /// The room's servers may be unable to count it.
    pub fn is_out_across_a_gap(&self) -> Result<bool> {
        for &head in self.status.heads.iter().filter(|_| self.status.local_members == 0) {
            let event = self.event(head)?;
            if self.meta(head)?.supplied_state.is_some()
                && event.target().is_some_and(|user| user.server_name() == self.status.us)
                && Restriction::of(&event).is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The edits that make `told`, which is the word of `source` on the state before `event`, into a
    /// state that we may build on. `None` if that takes another server's word. A peer's guess is nobody's word.
    pub(crate) fn edits_to_believe(
        &self,
        event: &Event,
        told: State,
        source: Option<&ServerName>,
    ) -> Result<Option<Edits>> {
        let is_at_join = self.has_only_a_told_state(event)? && !self.has_events_since_join(told)?;
        let ours = self.state_to_guard(event)?;
        let voucher = match source.filter(|_| is_at_join || ours.is_none()) {
            Some(source) if self.vouches_for_the_past(source)? => Some(source),
            _ => None,
        };
        let is_final = |it| {
            Ok::<_, Error>(ours.is_none() || self.is_resident(it) || self.is_outranked_by_none(it)?)
        };
        if self.is_in_resync(event) || voucher.map_or(Ok(false), is_final)? {
            return Ok(Some(Edits::new()));
        }
        let Some(ours) = ours else { return Ok(None) };

        let (version, scratch) = (self.version(), &mut Scratch::over(&self.cache));
        // Other servers would refuse these in a cross-check, and we would differ from them for good.
        // Ours is no better if it is later still, as every change is beside a backdated event.
        let mut too_new = Edits::new();
        for change in ours.diff(self, told, Prefix::ALL)? {
            if let Some(new) = change.new
                && seems_newer(&*self.event(new.event)?, event)
                && !self.is_later(change.old, new)?
            {
                too_new.insert(change.slot, change.old);
            }
        }
        let theirs = told.edited(scratch, too_new)?;
        let is_witness = source.map_or(Ok(false), |it| self.is_present_witness(it))?;
        // What a guess has put into a parent's state does not bind a witness.
        let after = if is_witness { known_state_after } else { own_state_after };
        let (theirs, is_true_fork) = match &self.states_of_parents(event, after)?[..] {
            [] => (theirs, false),
            parents => {
                let known = resolve(scratch, version, parents)?.write(scratch)?;
                let theirs = filled(scratch, version, known, theirs)?;
                (theirs, theirs.digest(scratch)? == known.digest(scratch)?)
            }
        };
        // A word that adds nothing to the known parents leaves the fork that the sender could have made by
        // citing only those. To guard against that would make the outcome depend on when we hear the word.
        let safe = if is_true_fork { theirs } else { filled(scratch, version, ours, theirs)? };
        // Our state may have changes that the event does not descend from, and that must not decide
        // its verdict. They are left out if merging the two branches brings them back.
        let implied = self.implied_by_levels(scratch, event, theirs, safe)?;
        let theirs = theirs.edited(scratch, implied)?;
        let (as_told, theirs) =
            (theirs.digest(scratch)?, self.without_beaten(scratch, theirs, safe)?);
        if let Some(source) = voucher {
            let merged = resolve(scratch, version, &[ours, told])?.write(scratch)?;
            let mut at_stake = safe.diff(scratch, merged, Prefix::ALL)?;
            at_stake.extend(theirs.diff(scratch, told, Prefix::ALL)?);
            if self.could_have_made(source, &at_stake)? {
                return Ok(Some(Edits::new()));
            }
        }
        let digest = safe.digest(scratch)?;
        let is_harmless = theirs.digest(scratch)? == digest
            || resolve(scratch, version, &[ours, theirs])?.write(scratch)?.digest(scratch)?
                == digest;
        if is_at_join && !(is_harmless && theirs.digest(scratch)? == as_told) {
            // Our state says nothing of what was allowed before our join.
            return Ok(None);
        }
        let mut believed = if is_harmless { theirs } else { safe };
        if let Some(source) = source.filter(|_| is_witness)
            && let Some(levels) = self.winner_among_redacted_levels(event, told, source)?
        {
            believed = believed.edited(scratch, Edits::from([(levels.slot, Some(levels))]))?;
        }
        if self.would_come_back(scratch, event, believed, ours)? {
            return Ok(None);
        }
        let changes = told.diff(scratch, believed, Prefix::ALL)?;
        Ok(Some(changes.iter().map(|change| (change.slot, change.new)).collect()))
    }

    /// Whether `event` seems to follow our join, and our present state allows it. A word on the state before
    /// it is then held to our own, and makes nothing valid that its sender could not send openly.
    pub fn allows_across_a_gap(&self, event: &EventId) -> Result<bool> {
        let Some(event) = self.find(event)? else { return Ok(false) };
        let (present, none) = (self.status.state, AuthEvents::default());
        let Ok(slots) = event.auth_slots(self.version()) else { return Ok(false) };
        Ok(!present.is_partial()
            && !self.has_only_a_told_state(&event)?
            && AuthEvents::select(self, present, &slots, &none)?
                .check(self.version(), &event)
                .is_ok())
    }

    /// The power levels in `told`, if a parent of `event` has them, and we have those of some parent
    /// only as a redacted copy. We cannot tell which win, and no server is heard in its own cause.
    fn winner_among_redacted_levels(
        &self,
        event: &Event,
        told: State,
        source: &ServerName,
    ) -> Result<Option<Entry>> {
        let slot = Slot::of(RoomPowerLevels);
        let (mut winner, mut has_redacted) = (None, false);
        for parent in self.states_of_parents(event, |meta, _| meta.state_after())? {
            let Some(levels) = parent.event(self, slot)? else { continue };
            has_redacted |= !self.has_intact(levels.id())?;
            if told.get(self, slot)? == levels.entry()
                && (levels.sender().server_name() != source || self.is_outranked_by_none(source)?)
            {
                winner = levels.entry();
            }
        }
        let derived = self.meta(event.index)?.under_full_state.map(|it| it.before.get(self, slot));
        Ok(match (winner, derived.transpose()?.flatten()) {
            (Some(winner), Some(ours)) if has_redacted && !cites(self, ours, winner)? => {
                Some(winner)
            }
            _ => None,
        })
    }

    /// Our own state, which a word on the state before `event` must not harm. If that word replaces a guess,
    /// it is the state from before the guess, or else we would defend whatever that has brought in.
    fn state_to_guard(&self, event: &Event) -> Result<Option<State>> {
        let meta = self.meta(event.index)?;
        if let Some(row) = meta.log_index.filter(|&row| row >= self.row_of_join())
            && meta.supplied_state.is_some()
            && let Some(then) =
                self.store().log_row(self.number(), row)?.and_then(|it| it.state.full())
        {
            return Ok(Some(then.state()));
        }
        self.latest_full_state()
    }

    /// `state`, with the entry of `present` wherever that forbids its own, unless that is merely an earlier entry of the same branch.
    fn without_beaten(
        &self,
        scratch: &mut Scratch<'_>,
        state: State,
        present: State,
    ) -> Result<State> {
        let allowed = without_forbidden(scratch, self.version(), state, present, present)?;
        let mut old = Edits::new();
        for change in allowed.diff(scratch, state, Prefix::ALL)? {
            if change.new.map_or(Ok(false), |it| self.was_made_on_top_of(change.old, it))? {
                old.insert(change.slot, change.new);
            }
        }
        allowed.edited(scratch, old)
    }

    /// Whether `entry` was in the state before `change`, or before an earlier change of that slot.
    fn was_made_on_top_of(&self, mut change: Option<Entry>, entry: Entry) -> Result<bool> {
        for _ in 0..MAX_SEARCHED {
            let Some(Entry { slot, event, .. }) = change else { break };
            let Some(result) = self.meta(event)?.under_full_state else { break };
            if result.before.get(self, entry.slot)? == Some(entry) {
                return Ok(true);
            }
            change = result.before.get(self, slot)?;
        }
        Ok(false)
    }

    /// Whether what `source` has `told` of the state before `event` may decide who reads. The state at our
    /// join does whoever gave it, since the witnesses have had their say on it.
    pub(crate) fn is_word_of_a_witness(
        &self,
        event: &Event,
        told: State,
        source: Option<&ServerName>,
    ) -> Result<bool> {
        Ok(self.is_in_resync(event)
            || source.map_or(Ok(false), |it| self.is_present_witness(it))?
                && !self.opens_too_much(event, told)?)
    }

    /// Whether `server` is a witness, and has not left the room since our join.
    pub fn is_present_witness(&self, server: &ServerName) -> Result<bool> {
        Ok(server != self.status.us
            && self.is_witness(server)?
            && !self.has_gone_since_our_join(server)?)
    }

    fn is_in_resync(&self, event: &Event) -> bool {
        self.status.resync.as_ref().is_some_and(|resync| resync.join == event.id())
            || self.is_join_parent(event)
    }

    /// The edits that take out of `state` those changes by the target of `removal` that are neither
    /// shallower nor earlier than it. Resolution must weigh them against it, as on other servers.
    /// Depth and time are only claims, so a change stays unless the removal was allowed just before it.
    pub(crate) fn undo_changes_since(&self, removal: &Event, state: State) -> Result<Edits> {
        let (rows, mut edits) = (self.row_of_join()..self.status.log_end, Edits::new());
        let Ok(slots) = removal.auth_slots(self.version()) else { return Ok(edits) };
        for row in self.log(rows, Direction::Backward, Display::Hidden, MAX_SEARCHED)? {
            if let Some((entry, before)) = row.event.entry().zip(row.state.full())
                && Some(row.event.sender()) == removal.target()
                && Some(entry.slot) != removal.slot()
                && row.event.depth() >= removal.depth()
                && row.event.origin_server_ts() >= removal.origin_server_ts()
                && !removal.auth.contains(&entry.event)
                && *edits.get(&entry.slot).unwrap_or(&state.get(self, entry.slot)?) == Some(entry)
                && AuthEvents::select(self, row.state, &slots, &AuthEvents::default())?
                    .check(self.version(), removal)
                    .is_ok()
            {
                edits.insert(entry.slot, before.state().get(self, entry.slot)?);
            }
        }
        Ok(edits)
    }

    pub(in crate::view) fn is_later(&self, ours: Option<Entry>, theirs: Entry) -> Result<bool> {
        let Some(ours) = ours else { return Ok(false) };
        Ok(cites(self, ours, theirs)?
            || seems_newer(&*self.event(ours.event)?, &*self.event(theirs.event)?))
    }

    /// Whether a moderator on `server` has the power to make all these `changes` openly, so that a lie
    /// about them would gain it nothing.
    fn could_have_made(&self, server: &ServerName, changes: &[Change]) -> Result<bool> {
        let (levels, moderators) = (self.confirmed_levels()?, self.moderators_on(server)?);
        for entry in changes.iter().filter_map(|change| change.new.or(change.old)) {
            let event = self.event(entry.event)?;
            if !moderators.iter().any(|user| levels.may_overrule(self.version(), user, &event)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether `event` would win against what has replaced it in `ours`, if `before` were the state
    /// before it. A ban that was lifted does so on top of any state from after that.
    fn would_come_back(
        &self,
        scratch: &mut Scratch<'_>,
        event: &Event,
        before: State,
        ours: State,
    ) -> Result<bool> {
        let Some(entry) = event.entry() else { return Ok(false) };
        match ours.get(self, entry.slot)? {
            Some(held) if held != entry && cites(self, held, entry)? => {}
            _ => return Ok(false),
        }
        let after = before.edited(scratch, Edits::from([(entry.slot, Some(entry))]))?;
        let merged = resolve(scratch, self.version(), &[ours, after])?.write(scratch)?;
        Ok(merged.get(scratch, entry.slot)? == Some(entry))
    }

    /// The current state if it is full, and otherwise the state at our join, once that is known.
    pub fn latest_full_state(&self) -> Result<Option<State>> {
        self.status.state.full().map_or_else(|| self.state_at_join(), |it| Ok(Some(it.state())))
    }

    /// The full state just after our join, once that is known, or the oldest that has not expired.
    pub(super) fn state_at_join(&self) -> Result<Option<State>> {
        let (join, forward) = (self.row_of_join(), Direction::Forward);
        let (store, room) = (&self.cache.store, self.cache.number);
        let rows = store.log(room, join..join.next(), forward, Display::Hidden, 1)?;
        let Some(row) = rows.first() else { return Ok(None) };
        Ok(self.meta(row.event)?.under_full_state.map(|result| result.after))
    }

    pub(in crate::view) fn own_states_of_parents(&self, event: &Event) -> Result<Vec<State>> {
        self.states_of_parents(event, own_state_after)
    }

    pub(super) fn states_of_parents(
        &self,
        event: &Event,
        after: fn(&EventMeta, LogIndex) -> Option<State>,
    ) -> Result<Vec<State>> {
        let mut states = Vec::new();
        for parent in event.prev_events() {
            if let Some(parent) = self.find(parent)? {
                states.extend(after(&self.meta(parent.index)?, self.row_of_join()));
            }
        }
        Ok(states)
    }

    /// No true state from before our join has any.
    fn has_events_since_join(&self, state: State) -> Result<bool> {
        let Some(ours) = self.status.state.full() else { return Ok(false) };
        let Some(at_join) = self.state_at_join()? else { return Ok(false) };
        for change in at_join.diff(self, ours.state(), Prefix::ALL)? {
            if let Some(new) = change.new
                && state.get(self, new.slot)? == Some(new)
                && own_state_after(&self.meta(new.event)?, self.row_of_join()).is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
