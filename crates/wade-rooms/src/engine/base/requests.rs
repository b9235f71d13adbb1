//! Asking for the parents that an event lacks, and having it wait for them.

use ruma::{EventId, ServerName};
use wade_graph::{Body, Graph, Pdu, Verified};

use super::{Base, arrival::Arrival};
use crate::{MissingEvent, NeededAs, Result};

impl Base {
    pub(crate) fn request_join_parents(&mut self) -> Result<()> {
        let Some(partial) = &*self.join.partial else { return Ok(()) };
        let (join, resident) = (self.buffer.event(partial.join)?, partial.resident.clone());
        if self.buffer.meta(join.index)?.supplied_state.is_some() {
            return Ok(());
        }
        for parent in join.prev_events() {
            let found = self.buffer.find_meta(parent)?;
            if let Some((index, _)) = found {
                self.log.join_boundary_mut().correct_time_by(&*self.buffer.event(index)?);
            }
            // After a short absence we may know the state there already.
            if found.is_none_or(|(_, s)| s.under_full_state.is_none()) {
                self.request_parent(parent, &join, &resident)?;
            }
        }
        Ok(())
    }

    pub(crate) fn request_parents(&mut self, child: &Pdu, origin: &ServerName) -> Result<()> {
        child.prev_events().iter().try_for_each(|parent| self.request_parent(parent, child, origin))
    }

    pub(crate) fn request_parent(
        &mut self,
        parent: &EventId,
        child: &Pdu,
        origin: &ServerName,
    ) -> Result<()> {
        // A child is looked at again whenever any of its ten parents gets further.
        if !self.pending.is_needed_by(parent, child.id()) {
            self.begin_waiting(parent, child, origin)?;
        }
        // A child whose auth events are still missing may be anybody's.
        if self.pending.get(parent).is_some() && self.buffer.find(child.id())?.is_some() {
            self.pending.mark_cited(parent);
        }
        Ok(())
    }

    fn begin_waiting(&mut self, parent: &EventId, child: &Pdu, origin: &ServerName) -> Result<()> {
        let is_on_its_way =
            self.pending.get(parent).is_some() || self.pending.missing.contains_key(parent);
        if !is_on_its_way && let Some((index, meta)) = self.buffer.find_meta(parent)? {
            if self.mode().auth_result(&meta).is_some() {
                return Ok(());
            } else if self.agenda.shelf.has(index) || self.agenda.ahead.is_left_to_the_pull(&meta) {
                self.pending.wait(child.id(), parent);
                return Ok(());
            }
            // An outlier needs only to be added to the graph.
            if let Some(stored) = self.stored_as_received(index)? {
                self.pending.wait(child.id(), parent);
                self.pending.add(stored, origin, NeededAs::Parent, Arrival::Fetched);
            }
        }
        self.pending.request(parent, self.request(NeededAs::Parent, child, origin));
        Ok(())
    }

    /// A stored event, in the form in which it can be pending. An unproven one has no such form.
    #[expect(clippy::disallowed_methods, reason = "it was verified before it was stored")]
    pub(crate) fn stored_as_received(
        &mut self,
        index: wade_graph::EventIndex,
    ) -> Result<Option<Verified>> {
        let pdu = self.buffer.event(index)?.pdu.clone();
        let body = self.buffer.find_copy(pdu.id())?.map_or(Body::Redacted, |(_, body)| body);
        Ok((!self.evidence.unproven.contains(index)).then(|| Verified::from_storage(pdu, body)))
    }

    /// Who answers for an event whose origin is no longer known.
    pub(crate) fn author_or_us(&self, event: &Pdu) -> ruma::OwnedServerName {
        event.author().unwrap_or(&self.identity.server_name).to_owned()
    }

    pub(crate) fn request(
        &self,
        needed_as: NeededAs,
        by: &Pdu,
        origin: &ServerName,
    ) -> MissingEvent {
        let author = by.author().filter(|&it| it != self.identity.server_name);
        let author = author.unwrap_or(origin).to_owned();
        let (cited_by, depth) = (by.id().to_owned(), by.stated_depth());
        MissingEvent { needed_as, cited_by, depth, origin: origin.to_owned(), author }
    }
}
