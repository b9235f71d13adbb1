//! Whose state counts behind a parent that never comes (journal/told-states.md).
//!
//! Servers may be told different states there, and each guards what it is told with its own state of that moment.
//! No exchange among mere members ends every such difference, since it would let a liar add or remove entries.
//! So all take the state of one server, the *arbiter*: that of the member whom the room has given the most power.

use ruma::{OwnedEventId, OwnedServerName, OwnedUserId, ServerName};
use wade_graph::{Edits, Event, Prefix, State, Trust, resolve};

use crate::{MAX_MODERATORS, Result, View, guesses::known_state_after, scratch::Scratch};

/// A supplied state on which an arbiter may be heard.
pub struct StateBehindGap {
    pub event: OwnedEventId,
    pub state: State,
    /// The parents that we lack and have not asked for, because the event is older than our join. The
    /// arbiter is heard only if one of them is lost, since otherwise some witness knows the true state.
    pub unsought_parents: Vec<OwnedEventId>,
}

impl View {
    /// The servers of the members whom no other outranks, if those may change the power levels. The first that
    /// answers decides. Every server has the same order and ends it before itself, so no two follow each other.
    pub fn arbiters(&self) -> Result<Vec<OwnedServerName>> {
        let (levels, mut arbiters) = (self.confirmed_levels()?, Vec::new());
        for user in self.most_powerful_members()? {
            let server = user.server_name().to_owned();
            if !levels.may_change_levels(self.version(), &user) || server == self.status.us {
                break;
            } else if !arbiters.contains(&server) {
                arbiters.push(server);
            }
        }
        Ok(arbiters)
    }

    /// At least one for each server that has any.
    fn most_powerful_members(&self) -> Result<Vec<OwnedUserId>> {
        let (levels, mut ranked) = (self.confirmed_levels()?, Vec::<(_, OwnedUserId)>::new());
        for user in self.moderators()? {
            // Before version 12 the creator, who comes first, may have been outranked.
            let is_listed =
                ranked.iter().skip(1).any(|(_, it)| it.server_name() == user.server_name());
            if !is_listed && ranked.len() < MAX_MODERATORS && self.may_be_in(&user)? {
                ranked.push((levels.power_of(self.version(), &user), user));
            }
        }
        let highest = ranked.iter().map(|(power, _)| *power).max();
        Ok(ranked
            .into_iter()
            .filter_map(|(power, user)| (Some(power) == highest).then_some(user))
            .collect())
    }

    /// Oldest first.
    pub fn states_behind_gaps(&self) -> Result<Vec<StateBehindGap>> {
        let mut states = Vec::new();
        for event in self.events_with_supplied_state()? {
            let Some(state) = self.state_behind_gap(&event)? else { continue };
            let (is_old, mut unsought_parents) = (self.is_at_join(&event)?, Vec::new());
            for parent in event.prev_events().iter().filter(|_| is_old) {
                unsought_parents.extend(self.find(parent)?.is_none().then(|| parent.clone()));
            }
            if !is_old || !unsought_parents.is_empty() {
                states.push(StateBehindGap { event: event.id().into(), state, unsought_parents });
            }
        }
        Ok(states)
    }

    /// The state at our join is not among them: there one honest witness must be enough, whoever contradicts it.
    fn state_behind_gap(&self, event: &Event) -> Result<Option<State>> {
        let is_behind_gap = !self.status.state.is_partial()
            && (self.is_earlier_guess(event)?
                || self.behind_state_at_join(&[event.index])?.is_empty())
            && self.states_of_parents(event, known_state_after)?.len() < event.prev_events().len();
        Ok(self.meta(event.index)?.supplied_state.filter(|_| is_behind_gap))
    }

    /// Our state before `event`, if it must give way to the one that `source` has `told`. A plain server gets the `trust`
    /// of a stranger, since it passes on whatever the event's origin has told it.
    pub(crate) fn state_overruled_by(
        &self,
        source: &ServerName,
        event: &Event,
        told: State,
        trust: Trust,
    ) -> Result<Option<State>> {
        let Some(ours) = self.state_behind_gap(event)? else { return Ok(None) };
        // A newcomer would have our resident's state in place of such a guess, even if that is plain.
        let is_trusted =
            trust == Trust::Vouched || self.is_resident(source) && self.is_earlier_guess(event)?;
        let gives_way = ours.digest(self)? != told.digest(self)?
            && self.arbiters()?.iter().any(|it| it == source)
            && !self.erases_what_parents_have(event, told)?
            && (is_trusted && self.outranks_every_other(source)?
                || self.needs_no_guarding(event, told)?);
        Ok(gives_way.then_some(ours))
    }

    /// Whether our state before `event` is a guess from an earlier stay. The state at our rejoin may derive
    /// from it, but that does not make it a witness's word.
    fn is_earlier_guess(&self, event: &Event) -> Result<bool> {
        let (meta, present) = (self.meta(event.index)?, self.status.log_end.participation());
        Ok(meta.grounds.told.is_none()
            && !meta.below_join
            && meta.log_index.is_some_and(|row| row.participation() < present))
    }

    /// One of several equals could otherwise drop the others' promotions.
    fn outranks_every_other(&self, server: &ServerName) -> Result<bool> {
        Ok(self.most_powerful_members()?.iter().all(|user| user.server_name() == server))
    }

    /// Whether we would have taken `told` unchanged from any member, and it has nothing that has been forbidden since.
    fn needs_no_guarding(&self, event: &Event, told: State) -> Result<bool> {
        let scratch = &mut Scratch::over(&self.cache);
        let unbeaten = self.without_beaten(scratch, told, self.status.state.known())?;
        Ok(unbeaten.digest(scratch)? == told.digest(scratch)?
            && self.edits_to_believe(event, told, None)?.is_some_and(|edits| edits.is_empty()))
    }

    /// Our state before `event`, and the one that its parents give, if a witness has told ours at a descendant of a
    /// guess and it has nothing that our graph lacks. The witness had only weighed the same events by a guess of its own,
    /// and servers that derive the state there could never learn of it.
    pub(crate) fn state_overruled_by_parents(
        &self,
        event: &Event,
    ) -> Result<Option<(State, Edits)>> {
        let parents =
            self.states_of_parents(event, |meta, _| Some(meta.under_full_state?.after))?;
        let has_all = parents.len() == event.prev_events().len() && !self.is_at_join(event)?;
        let Some(ours) = self.state_behind_gap(event)?.filter(|_| has_all) else { return Ok(None) };
        let (at_join, scratch) =
            (self.state_at_join()?.unwrap_or(State::EMPTY), &mut Scratch::over(&self.cache));
        let derived = resolve(scratch, self.version(), &parents)?.write(scratch)?;
        let changes = ours.diff(scratch, derived, Prefix::ALL)?;
        for told in changes.iter().filter_map(|it| it.old) {
            if self.meta(told.event)?.under_full_state.is_none()
                && at_join.get(self, told.slot)? != Some(told)
            {
                return Ok(None);
            }
        }
        let edits = Edits::from_iter(changes.iter().map(|it| (it.slot, it.new)));
        Ok((!edits.is_empty()).then_some((ours, edits)))
    }

    /// Whether `told` lacks a present entry that the known parents of `event` have, and that would survive if `told`
    /// were the state after its other parent. No fork could take that out, and so no arbiter may.
    fn erases_what_parents_have(&self, event: &Event, told: State) -> Result<bool> {
        let (mut states, scratch) =
            (self.own_states_of_parents(event)?, &mut Scratch::over(&self.cache));
        states.push(told);
        let merged = resolve(scratch, self.version(), &states)?.write(scratch)?;
        for entry in told.diff(scratch, merged, Prefix::ALL)?.iter().filter_map(|it| it.new) {
            if self.status.state.known().get(self, entry.slot)? == Some(entry)
                && self.has_fallen_behind(told, entry)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
