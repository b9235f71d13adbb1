//! Keeping the list of [restrictions](crate::restrictions) as events come and get their verdicts.

use wade_graph::{Entry, Event, EventIndex, Graph, Membership, Pdu, cites};
use wade_store::rooms::Verdict;

use super::Judge;
use crate::{Result, open_room::is_open, restrictions::Restriction};

impl Judge<'_> {
    /// See [`crate::open_room`].
    pub(crate) fn is_open(&self) -> Result<bool> {
        let current = self.present.current.state();
        let confirmed = self.base.join.confirmed_state().unwrap_or(current);
        is_open(
            &self.base.buffer,
            current,
            confirmed,
            (self.base.evidence.restrictions.held(), self.base.evidence.attested.list()),
        )
    }

    /// `event` has to wait before it is added to the graph. It has an `index` if it is stored.
    pub(crate) fn note_waiting_restriction(
        &mut self,
        event: &Pdu,
        index: Option<EventIndex>,
    ) -> Result<()> {
        let Some(restriction) = Restriction::of(event) else { return Ok(()) };
        let is_listed = self.base.evidence.restrictions.list.waiting.contains(restriction);
        let may_count = match index {
            Some(index) => !self.base.buffer.meta(index)?.fails_auth_events,
            // Anybody can cite an auth event that does not exist.
            None => {
                is_listed
                    || event.target() == Some(event.sender())
                    || self
                        .base
                        .moderators_in(self.present.current.state())?
                        .iter()
                        .any(|it| it == event.sender())
            }
        };
        match (is_listed, may_count) {
            (false, true) => {
                self.base.evidence.restrictions.list.waiting.insert(restriction, event, index)
            }
            (true, false) => self.base.evidence.restrictions.list.waiting.remove(restriction),
            _ => {}
        }
        Ok(())
    }

    /// `event` has been added to the graph.
    pub(crate) fn settle_restriction(&mut self, event: &Event, verdict: Verdict) -> Result<()> {
        self.base.evidence.attested.note_arrival(event);
        let Some(restriction) = Restriction::of(event) else { return Ok(()) };
        let target =
            event.target().filter(|&it| self.base.join.is_partial() && it != event.sender());
        let is_ours = target.is_some_and(|it| it.server_name() == self.base.identity.server_name);
        // A bridge may pass the removal of our user, and a forgery may undo it. One from below our join is
        // no head under any state, so it must not keep them from what follows that join.
        let may_be_passed = is_ours
            && (!self.base.buffer.meta(event.index)?.below_join
                || self.base.has_bridges()
                || self.base.buffer.is_from_outside(event.index)?);
        self.base.keep_if_one_peer_rejects(event)?;
        let (is_final, held) = (
            self.base.buffer.meta(event.index)?.is_rejected(),
            &mut self.base.evidence.restrictions,
        );
        held.list.awaited.remove(restriction);
        // Until a costly fork is resolved, the current state may lack even an accepted one.
        if verdict == Verdict::Rejected || !self.present.current.is_interim() {
            held.list.waiting.remove(restriction);
        } else {
            held.list.waiting.insert(restriction, event, Some(event.index));
        }
        if verdict == Verdict::Accepted {
            held.note_stored(event);
        }
        if (verdict == Verdict::Rejected || may_be_passed) && !is_final {
            held.keep_until_full_state(event);
        } else if verdict == Verdict::Accepted && target.is_some() && !is_ours {
            held.recent_removals.extend(event.entry());
        }
        Ok(())
    }

    /// Call it once the current state has followed the heads.
    pub(crate) fn check_recent_removals(&mut self) -> Result<()> {
        if self.present.current.is_interim() {
            return Ok(());
        }
        let recent = std::mem::take(&mut self.base.evidence.restrictions.recent_removals);
        recent.into_iter().try_for_each(|removal| self.keep_if_undone(removal))
    }

    /// Keeps a kick or a ban that partial state does not count, since it may have lost to a forgery.
    pub(crate) fn keep_if_undone(&mut self, member: Entry) -> Result<()> {
        let is_out = |it: Entry| matches!(it.membership, Some(Membership::Leave | Membership::Ban));
        if !self.base.join.is_partial() || !is_out(member) {
            return Ok(());
        }
        if let Some(now) = self.present.current.state().get(&self.base.buffer, member.slot)?
            && (is_out(now) || cites(&self.base.buffer, now, member)?)
        {
            return Ok(());
        }
        let removal = self.base.buffer.event(member.event)?;
        if removal.target() != Some(removal.sender()) {
            self.base.evidence.restrictions.keep_until_full_state(&removal);
        }
        Ok(())
    }

    /// An event can stop waiting without a verdict, in several ways. So each turn goes round the list
    /// as far as the next one that does still wait.
    pub(crate) fn prune_restrictions(&mut self) -> Result<()> {
        if !self.base.join.is_partial() && !self.base.supplied.awaits_witnesses() {
            self.base.evidence.restrictions.forget_rejected();
        }
        while !self.present.current.is_interim()
            && let Some(next) = self
                .base
                .evidence
                .restrictions
                .list
                .waiting
                .after(self.base.evidence.restrictions.last_checked)
        {
            self.base.evidence.restrictions.last_checked = Some(next);
            if self.base.pending.get(&next.event.event_id()).is_some()
                || self
                    .base
                    .buffer
                    .find_hash(next.event)?
                    .is_some_and(|it| self.base.agenda.shelf.has(it))
            {
                break;
            }
            self.base.evidence.restrictions.list.waiting.remove(next);
        }
        Ok(())
    }
}
