//! Keeping a user's events in order when they rejoin through a resident that may not have their last
//! event. The join does not descend from that, so their next event must (journal/lost-disks.md).

use std::{collections::BTreeMap, sync::Arc};

use ruma::{OwnedUserId, ServerName, UserId};
use serde::{Deserialize, Serialize};
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Membership, Pdu, Slot, State};
use wade_store::rooms::OutboxIndex;

use crate::{
    Result,
    engine::{
        Engine,
        backfill::lineage::Lineage,
        receive::{authorize::Basis, intake::Arrival},
    },
};

/// How far back in the outbox a user's last event is sought. Older ones are ancestors of these.
const OUTBOX_ROWS: u32 = 1000;
/// How many changes of a user's membership are looked through, for the one that took them out.
const REACH: usize = 32;

/// For each of our users whose events may not yet descend from those of an earlier participation.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LastSentByUser(BTreeMap<OwnedUserId, LastSent>);

impl LastSentByUser {
    /// Every event that it names.
    pub(crate) fn named(&self) -> impl Iterator<Item = EventIndex> {
        self.0.values().flat_map(|sent| [Some(sent.last_event), sent.exit, sent.cited_by]).flatten()
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LastSent {
    last_event: EventIndex,
    /// Their leave or removal, if it descends from their last event. Whoever has it has that too.
    exit: Option<EventIndex>,
    cited_by: Option<EventIndex>,
}

impl Engine {
    /// Before a new participation begins. Only the disk is consulted, so a restart changes nothing.
    pub(crate) fn record_last_sent(&mut self) -> Result<()> {
        // Nobody could add an event that cited them to the graph either.
        if self.confirmation.is_refuted() {
            self.last_sent.0.clear();
            return Ok(());
        }
        let end = self.outbox.end();
        let start = OutboxIndex(end.0.saturating_sub(OUTBOX_ROWS)).max(self.outbox.floor());
        let mut last = BTreeMap::<_, Arc<Event>>::new();
        let first_join = self.join_after_a_lost_disk()?;
        for index in first_join.into_iter().chain(self.cache().outbox(start..end)?) {
            let event = self.buffer.event(index)?;
            if self.may_skip_last_event(&event)? {
                continue;
            }
            if event.sender().server_name() == self.identity.server_name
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
            self.last_sent.0.insert(user, sent);
        }
        // Whoever last spoke before those rows follows another user's event, which follows theirs.
        if let Some(sent) = oldest.filter(|_| start > self.outbox.floor() || first_join.is_some()) {
            for member in self.current.state().entries(&self.buffer, self.local_prefix()) {
                if let Some(user) = self.buffer.event(member?.event)?.target() {
                    self.last_sent.0.entry(user.to_owned()).or_insert(sent);
                }
            }
        }
        Ok(())
    }

    /// Whether `event`, which was queued after `other`, was also sent after it.
    fn was_sent_after(&mut self, event: &Event, other: &Event) -> Result<bool> {
        // A join, or an event that was lost with a disk, can be queued after its descendants.
        if event.depth() < other.depth() {
            return Ok(false);
        }
        // A leave that a resident took can come back on a deeper branch, after what was sent since.
        let is_leave =
            event.membership() == Some(Membership::Leave) && event.target() == Some(event.sender());
        if !is_leave || event.origin_server_ts() >= other.origin_server_ts() {
            return Ok(true);
        }
        // Or our clock has gone back.
        let Some(row) = self.buffer.meta(other.index)?.log_index else { return Ok(false) };
        let ancestors = self.trace(event, row)?.unwrap_or_default().in_graph;
        Ok(ancestors.iter().any(|(_, ancestor)| ancestor.index == other.index))
    }

    /// Our first join, if the room counted users of ours in by then. It follows what they said before,
    /// of which the outbox knows nothing.
    fn join_after_a_lost_disk(&mut self) -> Result<Option<EventIndex>> {
        let first =
            self.buffer.log_row(self.log.start())?.filter(|_| self.log.participation() == 1);
        let Some(first) = first else { return Ok(None) };
        let Some(before) = self.buffer.meta(first.event)?.state_before() else { return Ok(None) };
        let ours = before.known_on(&self.buffer, &self.identity.server_name)?;
        Ok((ours.joined > 0).then_some(first.event))
    }

    /// A resident chose the parents of a join, so it need not follow what is still uncited.
    fn may_skip_last_event(&mut self, event: &Event) -> Result<bool> {
        let sent = self.last_sent.0.get(event.sender()).copied();
        let is_join = event.membership() == Some(Membership::Join);
        let Some(sent) = sent.filter(|sent| is_join && sent.cited_by.is_none()) else {
            return Ok(false);
        };
        let before = self.buffer.meta(event.index)?.state_before();
        before.map_or(Ok(true), |before| Ok(!self.is_known_to_follow(sent, before.known())?))
    }

    /// The sender's member event, if it is `last_event` or descends from them.
    fn exit_after(&mut self, last_event: &Event) -> Result<Option<EventIndex>> {
        let member = self.current.state().event(&self.buffer, Slot::member(last_event.sender()))?;
        let (Some(exit), Some(log_index)) = (member, self.buffer.meta(last_event.index)?.log_index)
        else {
            return Ok(None);
        };
        // With too many events between them, the two did not cross.
        let follows = exit.index == last_event.index
            || self.trace(&exit, log_index)?.is_none_or(|trace| {
                trace.in_graph.iter().any(|(_, ancestor)| ancestor.index == last_event.index)
            });
        Ok(follows.then_some(exit.index))
    }

    /// Whether whatever has `state` before it is known to descend from the user's last event.
    fn is_known_to_follow(&self, sent: LastSent, state: State) -> Result<bool> {
        let Some(exit) = sent.exit else { return Ok(false) };
        Lineage::of(state, REACH).includes(&self.buffer, &*self.buffer.event(exit)?)
    }

    /// Just after the join, which had `state` before it. Events that we sent during an earlier
    /// partial join have no known state. They are treated as boundary events, so that a peer supplies
    /// it before re-authorization needs it.
    pub(crate) fn assume_state_at_last_events(
        &mut self,
        state: State,
        resident: &ServerName,
    ) -> Result<()> {
        for sent in self.last_sent.0.clone().into_values() {
            let last_event = self.buffer.event(sent.last_event)?;
            if self.buffer.meta(last_event.index)?.under_full_state.is_none()
                && !self.is_join_parent(&last_event)
                && !self.is_known_to_follow(sent, state)?
            {
                self.record_skip(&last_event);
                self.add_with_assumed_state(&last_event, resident, Arrival::Fetched)?;
            }
        }
        Ok(())
    }

    /// What `user` must cite beside parents that resolve to `state`. An event whose state no peer
    /// would supply is left out, since all that followed it would wait for that (ruling 5).
    pub(crate) fn uncited_last_event(
        &mut self,
        user: &UserId,
        state: State,
    ) -> Result<Option<EventIndex>> {
        let Some(&sent) = self.last_sent.0.get(user) else { return Ok(None) };
        let (last_event, meta) = (sent.last_event, self.buffer.meta(sent.last_event)?);
        let has_state = meta.under_full_state.is_some()
            || self.join.is_partial()
                && (meta.supplied_state.is_some() || self.has_assumed_state(last_event));
        let is_due =
            has_state && !self.is_followed(sent)? && !self.is_known_to_follow(sent, state)?;
        Ok(is_due.then_some(last_event))
    }

    /// Whether the sender of `event` has since come in again, by a way that knew nothing of the
    /// membership under which it was sent. Nothing that they say now descends from it (journal/lost-disks.md).
    pub(crate) fn predates_senders_rejoin(&self, event: &Event) -> Result<bool> {
        let (state, slot) = (self.current.state(), Slot::member(event.sender()));
        let entry = state.get(&self.buffer, slot)?;
        let Some(entry) = entry.filter(|entry| !event.auth.contains(&entry.event)) else {
            return Ok(false);
        };
        let current = self.buffer.event(entry.event)?;
        if current.sender() != event.sender()
            || current.origin_server_ts() <= event.origin_server_ts()
        {
            return Ok(false);
        }
        let cited = AuthEvents::load(&self.buffer, &event.auth)?;
        let own = if event.slot() == Some(slot) {
            Some(event)
        } else {
            cited.in_slot(slot).map(|it| &**it)
        };
        own.map_or(Ok(false), |own| Ok(!Lineage::of(state, REACH).includes(&self.buffer, own)?))
    }

    /// Our events descend only from those of ours that are accepted.
    fn is_followed(&mut self, sent: LastSent) -> Result<bool> {
        let Some(citing) = sent.cited_by else { return Ok(false) };
        let (mode, meta) = (self.mode(), self.buffer.meta(citing)?);
        Ok(mode.auth_result(&meta).is_some() && !mode.rejects(&meta))
    }

    /// The state before an event of our own. A parent from an earlier participation has no
    /// provisional state, so it is left out until re-authorization. So is one that is sealed.
    pub(crate) fn derive_own(&mut self, event: &Pdu) -> Result<Option<Basis>> {
        let mut ids = event.prev_events().to_vec();
        if let Some(sent) = self.last_sent.0.get(event.sender()).copied()
            && (self.join.is_partial() || self.has_sealed_state(sent.last_event)?)
        {
            let last_event = self.buffer.event(sent.last_event)?;
            ids.retain(|id| id != last_event.id());
        }
        let Some(parents) = self.parents_among(self.mode(), &ids)? else { return Ok(None) };
        Ok(Some(parents.resolved_to(self.resolve_now(&parents.states)?)))
    }

    /// We have admitted `event`, after the state `before`.
    pub(crate) fn record_sent(&mut self, event: &Event, before: State) -> Result<()> {
        let Some(mut sent) = self.last_sent.0.get(event.sender()).copied() else { return Ok(()) };
        let last_event = self.buffer.event(sent.last_event)?;
        if event.prev_events().iter().any(|id| id == last_event.id()) {
            sent.cited_by = Some(event.index);
            self.confirmation.extend_to(event.index);
            self.last_sent.0.insert(event.sender().to_owned(), sent);
        }
        // Re-authorization may yet reject the event that has cited it.
        if self.is_known_to_follow(sent, before)?
            || !self.join.is_partial() && self.is_followed(sent)?
        {
            self.last_sent.0.remove(event.sender());
        }
        Ok(())
    }
}
