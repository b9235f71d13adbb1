//! Whoever is out of the room cannot change it by citing old parents (ruling 3).
//!
//! An event is *set aside* if the current state does not allow it and has no joined user of its
//! sender's server. It is then a tip and no head, and counts once an event that counts descends from
//! it. As a head it would resolve an old state into the present one, which can put every member out
//! who joined before the room was closed. [`super::removed_senders`] applies the same test to heads.
//!
//! The order of arrival decides what is set aside, so two things keep that as little as is safe. A
//! tip that would change nothing is merged away. And a tip counts after all once its server is in
//! the room, whose members can cite old parents anyway, or once what kept it out has been undone.

use std::collections::BTreeSet;

use ruma::events::StateEventType;
use wade_graph::{
    AuthEvents, Digest, Event, EventIndex, Graph, Lookup, Membership, Prefix, Slot, State,
    repeats_first_join,
};
use wade_store::rooms::{AuthResult, LogIndex};

use super::{HeadKeeper, contested::Contest};
use crate::{
    Result,
    engine::base::{AuthMode, Heads, MAX_PARENTS, Merge, Predecessors},
    fair_list::LastingTips,
};

/// Through how many member events a stranger's claim to be joined is followed under partial state.
const MAX_FOLLOWED: usize = 32;

/// What has been done about the tips that are set aside. After a restart it is done again.
#[derive(Default)]
pub(crate) struct Outsiders {
    /// The current state and the tips, when these were last looked through.
    pub(crate) reviewed: Option<(State, LastingTips)>,
    /// Each has had its one chance to be merged away, which costs a resolution.
    offered: BTreeSet<EventIndex>,
    /// Whether to cite the uncounted heads would change the state, as of `checked`.
    pub(crate) would_merge_change: bool,
    /// The heads' states and the uncounted heads, when all of the latter were found safe to cite.
    checked: Option<(Merge, Vec<EventIndex>)>,
    /// Those that have come to count since the log ended there. None does so twice without a new
    /// event, or two that put each other out would take turns for ever.
    pub(crate) readmitted: (LogIndex, BTreeSet<EventIndex>),
    pub(super) contest: Contest,
}

impl Outsiders {
    pub(crate) fn contest_the_state(&self) -> bool {
        self.contest.is_open()
    }

    pub(crate) fn start_over(&mut self) {
        *self = Self::default();
    }
}

impl HeadKeeper<'_> {
    /// The test of ruling 3: whether `state` has a joined user of the sender's server, or allows
    /// `event`.
    pub(crate) fn lets_in(&mut self, mode: AuthMode, state: State, event: &Event) -> Result<bool> {
        match mode {
            AuthMode::Full => Ok(self.has_server_of(state, event)?
                || !self.judge().soft_fails_against(event, state)?),
            AuthMode::Provisional { .. } => self.seems_to_let_in(mode, state, event),
        }
    }

    pub(crate) fn has_server_of(&self, state: State, event: &Event) -> Result<bool> {
        let Some(author) = event.author() else { return Ok(false) };
        Ok(state.tally(&self.base.buffer, Prefix::server(author))?.joined > 0)
    }

    /// A partial state takes a sender's word for a membership that it omits. That is enough for a
    /// server that the resident has listed. Anybody else's membership must pass the test itself.
    fn seems_to_let_in(&mut self, mode: AuthMode, state: State, event: &Event) -> Result<bool> {
        let mut event = self.base.buffer.event(event.index)?;
        for _ in 0..MAX_FOLLOWED {
            if self.has_server_of(state, &event)? {
                return Ok(true);
            } else if self.judge().check_at(mode, &event, &event.auth, state)?.is_err()
                || repeats_first_join(&self.base.buffer, state, &event)?
            {
                return Ok(false);
            }
            let slot = Slot::member(event.sender());
            let is_omitted =
                mode.knowing(state).lookup(&self.base.buffer, slot)? == Lookup::Unknown;
            let cited = AuthEvents::load(&self.base.buffer, &event.auth)?;
            let Some(member) = cited.in_slot(slot).filter(|_| is_omitted) else { return Ok(true) };
            if member.membership() == Some(Membership::Join)
                && self.audience.outbox.destinations().contains(event.sender().server_name())
                && !self.base.buffer.is_from_outside(member.index)?
            {
                return Ok(true);
            }
            event = member.clone();
        }
        Ok(false)
    }

    /// Whether `event` is a message that is set aside, and has only a member's word for its state. That may be
    /// stale and undo a ban. An older database has some from after our join, by servers that are in the room.
    pub(crate) fn is_set_aside_on_a_guess(&mut self, event: &Event) -> Result<bool> {
        let meta = self.base.buffer.meta(event.index)?;
        Ok(meta.supplied_state.is_some()
            && meta.grounds.told.is_none()
            && event.state_key().is_none()
            && self.base.buffer.is_from_outside(event.index)?)
    }

    /// Spares a re-authorization the resolution of its `heads` for nearly every event.
    pub(crate) fn every_head_lets_in(
        &mut self,
        heads: &Heads,
        event: &Event,
        result: AuthResult,
    ) -> Result<bool> {
        for state in BTreeSet::from_iter(heads.states().filter(|&it| it != result.before)) {
            if !self.lets_in(AuthMode::Full, state, event)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Sets aside an event that is no head.
    pub(crate) fn keep_outside(&mut self, event: &Event) -> Result<()> {
        tracing::debug!(id = %event.id(), "set aside an event from outside the room");
        self.base.buffer.mark_from_outside(event.index)?;
        self.add_lasting_tip(event)
    }

    /// A re-authorization has found that `event` counts, and with it its `predecessors`.
    pub(crate) fn note_counted(
        &mut self,
        event: &Event,
        predecessors: &Predecessors,
    ) -> Result<()> {
        if self.base.buffer.unmark_from_outside(event.index)? {
            self.base.agenda.tips.remove(event.hash());
        }
        if predecessors.has_any_from_outside {
            predecessors.all.iter().for_each(|&cited| self.base.agenda.tips.remove(cited));
        }
        Ok(())
    }

    /// If `event` closes a gap, its child may have been set aside only because we were behind.
    pub(crate) fn note_parent_of_outsider(&mut self, event: &Event) {
        if self.base.is_bridged(event.hash()) {
            self.own.outsiders.reviewed = None;
        }
    }

    /// Whether the sender came in by the join rule that `state` has, and from the membership that it
    /// has. So whatever kept them out has lost in resolution, and not merely been replaced.
    pub(crate) fn enters_as_it_would_now(&self, state: State, event: &Event) -> Result<bool> {
        let (member, rules) =
            (Slot::member(event.sender()), Slot::of(StateEventType::RoomJoinRules));
        let (mut event, present) =
            (self.base.buffer.event(event.index)?, state.get(&self.base.buffer, member)?);
        for _ in 0..MAX_FOLLOWED {
            let cited = AuthEvents::load(&self.base.buffer, &event.auth)?;
            let entry = |slot| cited.in_slot(slot).and_then(|it| it.entry());
            if entry(member) == present {
                return Ok(entry(rules) == state.get(&self.base.buffer, rules)?);
            }
            let Some(earlier) = cited.in_slot(member) else { break };
            event = earlier.clone();
        }
        Ok(false)
    }

    /// Such an invite would count if it came now and were allowed, so an earlier copy must too.
    pub(crate) fn is_unsigned_in_a_members_name(
        &self,
        state: State,
        event: &Event,
    ) -> Result<bool> {
        let claimed = Prefix::server(event.sender().server_name());
        Ok(event.author().is_none() && state.tally(&self.base.buffer, claimed)?.joined > 0)
    }

    pub(crate) fn follows_a_head(&mut self, event: &Event) -> Result<bool> {
        for parent in event.prev_events() {
            if self
                .base
                .buffer
                .find(parent)?
                .is_some_and(|parent| self.present.heads.contains(parent))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn offer_for_merging(&mut self, tips: &BTreeSet<EventIndex>) -> Result<()> {
        let gone =
            Vec::from_iter(self.own.outsiders.offered.extract_if(.., |it| !tips.contains(it)));
        if !gone.is_empty() {
            self.present.heads.retain_uncounted(|head| !gone.contains(&head));
        }
        for &tip in tips {
            if !self.own.outsiders.offered.contains(&tip) {
                self.present.heads.add_uncounted(tip);
                self.own
                    .outsiders
                    .offered
                    .extend(self.present.heads.is_uncounted(tip).then_some(tip));
            }
        }
        Ok(())
    }

    pub(crate) fn drop_harmful_uncounted_heads(&mut self) -> Result<()> {
        let heads = |heads: &Heads| Some((heads.merge(), Vec::from_iter(heads.uncounted())));
        if self.present.heads.uncounted().next().is_some()
            && self.own.outsiders.checked != heads(&self.present.heads)
        {
            let parents = self.parents_to_merge()?;
            self.present.heads.retain_uncounted(|head| parents.contains(&head));
            self.own.outsiders.checked = heads(&self.present.heads);
            let counted = self.present.heads.to_cite();
            self.own.outsiders.would_merge_change = !self.branches_to_merge()?.is_empty()
                && (self.digest_after(&parents)?.zip(self.digest_after(&counted)?))
                    .is_none_or(|(merged, counted)| merged != counted);
        }
        Ok(())
    }

    /// The parents for a dummy event. A branch below our join must pass the test too, whoever names it.
    pub(crate) fn parents_to_merge(&mut self) -> Result<Vec<EventIndex>> {
        let mut parents = self.branches_to_merge()?;
        parents.extend(self.present.heads.to_cite());
        parents.truncate(MAX_PARENTS);
        self.add_harmless(parents, Vec::from_iter(self.present.heads.uncounted()))
    }

    /// The uncounted heads that a dummy event cites whatever they change.
    pub(crate) fn branches_to_merge(&mut self) -> Result<Vec<EventIndex>> {
        let (mode, state, mut branches) =
            (self.base.mode(), self.present.current.state(), Vec::new());
        for head in Vec::from_iter(self.present.heads.uncounted()) {
            if !self.base.buffer.is_from_outside(head)?
                && self.lets_in(mode, state, &*self.base.buffer.event(head)?)?
            {
                branches.push(head);
            }
        }
        Ok(branches)
    }

    /// The `parents` of a new event, and those tips from outside that it can merge away.
    pub(crate) fn with_harmless_outsiders(
        &mut self,
        parents: Vec<EventIndex>,
    ) -> Result<Vec<EventIndex>> {
        let offered =
            self.present.heads.uncounted().filter(|it| self.own.outsiders.offered.contains(it));
        self.add_harmless(parents, Vec::from_iter(offered))
    }

    /// Adds each of `others` that leaves the state after `parents` as it is. If that is costly to
    /// find out, it is left out.
    fn add_harmless(
        &mut self,
        mut parents: Vec<EventIndex>,
        mut others: Vec<EventIndex>,
    ) -> Result<Vec<EventIndex>> {
        others.retain(|other| !parents.contains(other));
        if others.is_empty() {
            return Ok(parents);
        }
        let Some(state) = self.digest_after(&parents)? else { return Ok(parents) };
        for other in others {
            parents.push(other);
            if parents.len() > MAX_PARENTS || self.digest_after(&parents)? != Some(state) {
                parents.pop();
            }
        }
        Ok(parents)
    }

    /// `None` if it is costly to find out.
    pub(crate) fn digest_after(&mut self, parents: &[EventIndex]) -> Result<Option<Digest>> {
        let merge = self.judge().merge_of(parents)?;
        self.base.resolve_if_cheap(&merge)?.map(|state| state.digest(&self.base.buffer)).transpose()
    }
}
