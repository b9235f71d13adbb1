//! Keeping the list of [attested changes](crate::attested).

use std::collections::BTreeSet;

use ruma::{OwnedServerName, ServerName};
use wade_graph::{EventHash, Graph, Pdu, Prefix, cites};

use super::Corrections;
use crate::{
    Disputes, Result,
    attested::{AttestedChange, Obstacle},
    engine::base::{copy_field, is_own_leave},
    more_readers::{Access, access},
    restrictions::Restriction,
};

impl Corrections<'_> {
    /// See [`crate::Room::attest_keyless`].
    pub(crate) fn attest_keyless(&mut self, event: Pdu, awaited: EventHash, witness: &ServerName) {
        let flags_the_state = !is_own_leave(&event);
        self.base.attest(
            event,
            Obstacle::Key { awaited, flags_the_state },
            witness,
            self.base.log.end(),
        );
    }

    /// `witness` has `event` in a state that it disputes.
    pub(super) fn attest_disputed(&mut self, event: Pdu, witness: &ServerName) {
        self.base.attest(event, Obstacle::Dispute, witness, self.base.log.start());
    }

    /// After a rejoin we are a witness ourselves, of the removals that we saw and that the told state has not replaced.
    pub(crate) fn attest_earlier_removals(&mut self) -> Result<()> {
        let earlier =
            self.base.participation.recent_ends.marks().iter().rev().find_map(|it| it.state.full());
        let Some(earlier) = earlier.filter(|_| self.base.supplied.awaits_witnesses()) else {
            return Ok(());
        };
        let us = self.base.identity.server_name.clone();
        for change in earlier.state().diff(
            &self.base.buffer,
            self.present.current.state(),
            Prefix::MEMBERS,
        )? {
            if let Some((old, new)) = change.old.zip(change.new)
                && access(change.old) == Access::Out
                && access(change.new) > Access::Out
                && !self.base.local_prefix().contains(&change.slot)
                && !cites(&self.base.buffer, new, old)?
                && let removal = self.base.buffer.event(old.event)?
                && Restriction::of(&removal).is_some()
            {
                self.attest_disputed(removal.pdu.clone(), &us);
            }
        }
        Ok(())
    }

    /// See [`crate::Room::review_keyless`].
    pub(crate) fn review_keyless(&mut self, unfounded: &[Pdu], replaced: &[Pdu]) {
        for event in replaced {
            match self.base.evidence.attested.list.get(event).cloned() {
                // It still closes what lies between it and its successor.
                Some(mut change) if Restriction::of(event).is_some() => {
                    if let Obstacle::Key { flags_the_state, .. } = &mut change.attestation.obstacle
                        && std::mem::take(flags_the_state)
                    {
                        self.base.evidence.attested.insert(change);
                    }
                }
                _ => self.end_attestation(event),
            }
        }
        unfounded.iter().for_each(|event| self.end_attestation(event));
        self.base.evidence.attested.reviewed = None;
    }

    /// Takes off the list what now counts, or is known not to. The states that this changes must have changed first.
    pub(crate) fn review_attested(&mut self) -> Result<()> {
        let (disputes, is_awaiting) =
            (Disputes::clone(&self.base.supplied.disputes), self.base.supplied.awaits_witnesses());
        if self.base.evidence.attested.list.is_empty()
            || self.base.evidence.attested.reviewed == Some((disputes.clone(), is_awaiting))
            || self.base.agenda.reauth.is_under_way()
            || self.present.current.is_interim()
        {
            return Ok(());
        }
        let disputers: BTreeSet<&OwnedServerName> = disputes.iter().map(|it| it.1).collect();
        self.base.evidence.attested.awaited.clear();
        for AttestedChange { event, attestation } in self.base.evidence.attested.list.clone().iter()
        {
            match attestation.obstacle {
                Obstacle::Dispute
                    if is_awaiting
                        || attestation.witnesses.iter().any(|it| disputers.contains(it)) => {}
                Obstacle::Key { awaited, .. } if !self.has_its_place(awaited)? => {
                    self.base.evidence.attested.awaited.insert(awaited);
                }
                _ => self.end_attestation(event),
            }
        }
        self.base.evidence.attested.reviewed = Some((disputes.clone(), is_awaiting));
        Ok(())
    }

    /// Whether `event` is in the graph, or is stored and not wanted there.
    fn has_its_place(&mut self, event: EventHash) -> Result<bool> {
        let Some((index, meta)) = self.base.buffer.find_meta_of(event)? else { return Ok(false) };
        Ok(meta.under_full_state.is_some()
            || self.base.pending.get(&event.event_id()).is_none()
                && !self.base.agenda.shelf.has(index)
                && !self.base.is_bridged(event))
    }

    fn end_attestation(&mut self, event: &Pdu) {
        let Some(since) =
            self.base.evidence.attested.list.get(event).map(|it| it.attestation.since)
        else {
            return;
        };
        let was_on_us =
            self.base.evidence.attested.list.has_a_removal_on(&self.base.identity.server_name);
        self.base.evidence.attested.list.remove(event);
        self.base.evidence.attested.has_changed = true;
        self.base
            .buffer
            .batch
            .remove_room_field(self.base.buffer.cache.number, &copy_field(event.hash()));
        if Restriction::of(event).is_some() {
            *self.base.evidence.attested.lifted += 1;
            self.base.evidence.attested.list.lifted = *self.base.evidence.attested.lifted;
            self.base.log.count_correction();
        }
        let is_on_us =
            event.target().is_some_and(|it| it.server_name() == self.base.identity.server_name);
        if was_on_us && is_on_us && since < self.base.log.end() {
            self.base.agenda.gap_notices.owe(since);
        }
    }
}
