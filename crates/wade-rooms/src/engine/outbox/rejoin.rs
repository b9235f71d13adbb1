//! Keeping a user's events in order when their new join does not descend from their last event.
//!
//! A resident is [brought up to date](super::stale_templates) before we join through it. But it builds
//! on no message that has crossed its sender's kick, so their next event must (journal/rejoining.md).

use std::{collections::BTreeMap, sync::Arc};

use ruma::{OwnedUserId, UserId, events::StateEventType};
use serde::{Deserialize, Serialize};
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Membership, Pdu, Slot, State};
use wade_store::rooms::OutboxIndex;

use super::Dispatch;
use crate::{
    Result, ancestry,
    ancestry::Descent,
    engine::base::{Basis, Lineage, REACH},
};

/// How far back in the outbox a user's last event is sought. Older ones are ancestors of these.
const OUTBOX_ROWS: u32 = 1000;

/// For each of our users whose events may not yet descend from those of an earlier participation.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LastSentByUser(pub(crate) BTreeMap<OwnedUserId, LastSent>);

impl LastSentByUser {
    /// Every event that it names.
    pub(crate) fn named(&self) -> impl Iterator<Item = EventIndex> {
        self.0.values().flat_map(|sent| [Some(sent.last_event), sent.exit, sent.cited_by]).flatten()
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LastSent {
    pub(crate) last_event: EventIndex,
    /// Their leave or removal, if it descends from their last event. Whoever has it has that too.
    exit: Option<EventIndex>,
    cited_by: Option<EventIndex>,
}

/// What becomes of a user's last event.
pub(crate) enum Citing {
    Due(EventIndex),
    /// With whether the other parents descend from it.
    LeftOut(Descent),
}

impl Dispatch<'_> {
    /// Before a new participation begins. Only the disk is consulted, so a restart changes nothing.
    pub(crate) fn record_last_sent(&mut self) -> Result<()> {
        // Nobody could add an event that cited them to the graph either.
        if self.base.participation.confirmation.is_refuted() {
            self.own.last_sent.0.clear();
            return Ok(());
        }
        let end = self.audience.outbox.end();
        let start =
            OutboxIndex(end.0.saturating_sub(OUTBOX_ROWS)).max(self.audience.outbox.floor());
        let mut last = BTreeMap::<_, Arc<Event>>::new();
        let first_join = self.join_after_a_lost_disk()?;
        for index in first_join.into_iter().chain(self.base.cache().outbox(start..end)?) {
            let event = self.base.buffer.event(index)?;
            if self.may_skip_last_event(&event)? {
                continue;
            }
            if event.sender().server_name() == self.base.identity.server_name
                && last
                    .get(event.sender())
                    .map_or(Ok(true), |it| self.was_sent_after(&event, it))?
            {
                last.insert(event.sender().to_owned(), event);
            }
        }
        let mut oldest: Option<LastSent> = None;
        for (user, last_event) in last {
            let exit = self.exit_after(&last_event)?;
            let sent = LastSent { last_event: last_event.index, exit, cited_by: None };
            oldest = oldest.filter(|it| it.last_event < sent.last_event).or(Some(sent));
            self.own.last_sent.0.insert(user, sent);
        }
        // Whoever last spoke before those rows follows another user's event, which follows theirs.
        if let Some(sent) =
            oldest.filter(|_| start > self.audience.outbox.floor() || first_join.is_some())
        {
            self.have_the_others_follow(sent)?;
        }
        Ok(())
    }

    /// `lost` is our last event from before a lost disk. If it is shallower than our join it is no
    /// head, and our users must cite it all the same.
    pub(super) fn follow_if_below_join(&mut self, lost: EventIndex) -> Result<()> {
        if self.base.buffer.meta(lost)?.below_join {
            self.have_the_others_follow(LastSent { last_event: lost, exit: None, cited_by: None })?;
        }
        Ok(())
    }

    /// Makes `sent` the last event of each of our users who has none.
    fn have_the_others_follow(&mut self, sent: LastSent) -> Result<()> {
        for member in
            self.present.current.state().entries(&self.base.buffer, self.base.local_prefix())
        {
            if let Some(user) = self.base.buffer.event(member?.event)?.target() {
                self.own.last_sent.0.entry(user.to_owned()).or_insert(sent);
            }
        }
        Ok(())
    }

    /// Whether `event`, which was queued after `other`, was also sent after it.
    fn was_sent_after(&mut self, event: &Event, other: &Event) -> Result<bool> {
        let replaced = AuthEvents::load(&self.base.buffer, &event.auth)?;
        let replaced =
            replaced.in_slot(Slot::member(event.sender())).and_then(|it| it.membership());
        // A rejection goes by way of a resident, and can come back on any branch at any time.
        // So does a spare join, which a second resident took while the first was slow.
        if event.membership() == Some(Membership::Leave) && replaced != Some(Membership::Join)
            || event.membership() == Some(Membership::Join) && other.membership().is_none()
        {
            return Ok(ancestry::descends(&mut self.base.buffer, event, other)? == Descent::Yes);
        }
        // A join, or an event that was lost with a disk, can be queued after its descendants. We
        // have stated both depths ourselves.
        Ok(event.depth() >= other.depth())
    }

    /// Our first join, if the room counted users of ours in by then. It follows what they said before,
    /// of which the outbox knows nothing.
    fn join_after_a_lost_disk(&mut self) -> Result<Option<EventIndex>> {
        let first = self.base.latest_join()?.filter(|_| self.base.log.participation() == 1);
        let Some(first) = first else { return Ok(None) };
        let Some(before) = self.base.buffer.meta(first)?.state_before() else {
            return Ok(None);
        };
        let ours = before.known_on(&self.base.buffer, &self.base.identity.server_name)?;
        Ok((ours.joined > 0).then_some(first))
    }

    /// A resident chose the parents of a join, so it need not follow what is still uncited.
    fn may_skip_last_event(&mut self, event: &Event) -> Result<bool> {
        let sent = self.own.last_sent.0.get(event.sender()).copied();
        let is_join = event.membership() == Some(Membership::Join);
        let Some(sent) = sent.filter(|sent| is_join && sent.cited_by.is_none()) else {
            return Ok(false);
        };
        let before = self.base.buffer.meta(event.index)?.state_before();
        before.map_or(Ok(true), |before| Ok(!self.is_known_to_follow(sent, before.known())?))
    }

    /// The sender's member event, if it is `last_event` or descends from them.
    fn exit_after(&mut self, last_event: &Event) -> Result<Option<EventIndex>> {
        let member = self
            .present
            .current
            .state()
            .event(&self.base.buffer, Slot::member(last_event.sender()))?;
        let Some(exit) = member else { return Ok(None) };
        let follows = ancestry::descends(&mut self.base.buffer, &exit, last_event)? == Descent::Yes;
        Ok(follows.then_some(exit.index))
    }

    /// Whether whatever has `state` before it is known to descend from the user's last event.
    pub(crate) fn is_known_to_follow(&self, sent: LastSent, state: State) -> Result<bool> {
        let Some(exit) = sent.exit else { return Ok(false) };
        Lineage::of(state, REACH).includes(&self.base.buffer, &*self.base.buffer.event(exit)?)
    }

    /// See [`crate::Room::lacks_way_to_last_event`].
    pub(crate) fn lacks_way_to_last_event(&mut self, user: &UserId) -> Result<bool> {
        let heads = Vec::from_iter(self.present.heads.to_cite());
        let citing = self.weigh_last_event(user, &heads)?;
        Ok(matches!(citing, Some(Citing::LeftOut(Descent::Missing | Descent::TooLong))))
    }

    /// `None` if there is nothing to cite. An event whose state no peer would supply is left out, since all
    /// that followed it would wait for that (ruling 5).
    pub(crate) fn weigh_last_event(
        &mut self,
        user: &UserId,
        parents: &[EventIndex],
    ) -> Result<Option<Citing>> {
        let Some(&sent) = self.own.last_sent.0.get(user) else { return Ok(None) };
        let (last, meta) =
            (self.base.buffer.event(sent.last_event)?, self.base.buffer.meta(sent.last_event)?);
        let has_state = meta.under_full_state.is_some()
            || self.base.join.is_partial()
                && (meta.supplied_state.is_some() || self.base.has_assumed_state(last.index));
        let state = self.judge().state_after(parents)?;
        if !has_state || self.is_followed(sent)? || self.is_known_to_follow(sent, state)? {
            return Ok(None);
        }
        let descent = ancestry::any_descends(&mut self.base.buffer, parents.to_vec(), &last)?;
        let is_due = match descent {
            Descent::Yes => false,
            descent if self.base.join.is_partial() => {
                self.seems_safe_to_cite(&last, descent, state)?
            }
            descent => {
                let merged = self.judge().state_after(&[parents, &[last.index]].concat())?;
                let is_joined_in = |state: State| -> Result<_> {
                    let member = state.get(&self.base.buffer, Slot::member(user))?;
                    Ok(member.is_some_and(|it| it.membership == Some(Membership::Join)))
                };
                // To merge the present with its own past can put an old state back. And a branch that
                // puts the user out must count in our state before their events are refused for it.
                merged.digest(&self.base.buffer)? == state.digest(&self.base.buffer)?
                    || descent == Descent::No && (is_joined_in(merged)? || !is_joined_in(state)?)
            }
        };
        Ok(Some(if is_due { Citing::Due(last.index) } else { Citing::LeftOut(descent) }))
    }

    /// Whether, as far as the partial `state` can tell, a merge with the branch of `last` undoes no join.
    fn seems_safe_to_cite(&mut self, last: &Event, descent: Descent, state: State) -> Result<bool> {
        let Some(then) = self.base.buffer.meta(last.index)?.state_after() else { return Ok(false) };
        let mut has_same_rules = true;
        for slot in [StateEventType::RoomJoinRules, StateEventType::RoomPowerLevels].map(Slot::of) {
            has_same_rules &=
                then.get(&self.base.buffer, slot)? == state.get(&self.base.buffer, slot)?;
        }
        Ok(match last.membership() {
            Some(Membership::Leave) => {
                has_same_rules
                    && (self.base.is_public_in(state)? || self.is_invited_after(last, state)?)
            }
            _ => has_same_rules || descent == Descent::No,
        })
    }

    /// Whether the sender of `leave` has come into `state` by an invite that is dated after it. Under the
    /// same power levels resolution goes by date, so the invite lets them in again.
    fn is_invited_after(&self, leave: &Event, state: State) -> Result<bool> {
        let slot = Slot::member(leave.sender());
        let mut member = state.event(&self.base.buffer, slot)?;
        while let Some(join) = member.take_if(|it| it.membership() == Some(Membership::Join)) {
            member = AuthEvents::load(&self.base.buffer, &join.auth)?.in_slot(slot).cloned();
        }
        Ok(member.is_some_and(|it| {
            it.membership() == Some(Membership::Invite)
                && it.origin_server_ts() > leave.origin_server_ts()
        }))
    }

    /// Our events descend only from those of ours that are accepted.
    fn is_followed(&mut self, sent: LastSent) -> Result<bool> {
        let Some(citing) = sent.cited_by else { return Ok(false) };
        let (mode, meta) = (self.base.mode(), self.base.buffer.meta(citing)?);
        Ok(mode.auth_result(&meta).is_some() && !mode.rejects(&meta))
    }

    /// The state before an event of our own. A parent from an earlier participation has no
    /// provisional state, so it is left out until re-authorization. So is one that is sealed.
    pub(crate) fn derive_own(&mut self, event: &Pdu) -> Result<Option<Basis>> {
        let mut ids = event.prev_events().to_vec();
        if let Some(sent) = self.own.last_sent.0.get(event.sender()).copied()
            && (self.base.join.is_partial() || self.base.has_sealed_state(sent.last_event)?)
        {
            let last_event = self.base.buffer.event(sent.last_event)?;
            ids.retain(|id| id != last_event.id());
        }
        let mode = self.base.mode();
        let Some(parents) = self.judge().parents_among(mode, &ids)? else {
            return Ok(None);
        };
        Ok(Some(parents.resolved_to(self.base.resolve_now(&parents.states)?)))
    }

    /// We have admitted `event`, after the state `before`.
    pub(crate) fn record_sent(&mut self, event: &Event, before: State) -> Result<()> {
        let Some(mut sent) = self.own.last_sent.0.get(event.sender()).copied() else {
            return Ok(());
        };
        let last_event = self.base.buffer.event(sent.last_event)?;
        if event.prev_events().iter().any(|id| id == last_event.id()) {
            sent.cited_by = Some(event.index);
            self.base.participation.confirmation.extend_to(event.index);
            self.own.last_sent.0.insert(event.sender().to_owned(), sent);
        }
        // Re-authorization may yet reject the event that has cited it.
        if self.is_known_to_follow(sent, before)?
            || !self.base.join.is_partial() && self.is_followed(sent)?
        {
            self.own.last_sent.0.remove(event.sender());
        }
        Ok(())
    }
}
