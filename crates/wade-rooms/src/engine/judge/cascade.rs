//! When an event turns out other than we took it to be, so may everything that cites it.

use wade_graph::{Event, EventIndex, Graph};
use wade_store::rooms::LogIndex;

use super::Judge;
use crate::Result;

impl Judge<'_> {
    /// The index of citing events leaves out messages, so each auth event records the first row that
    /// relied on it. Re-authorizing from there finds all the others.
    pub(crate) fn record_reliance(&mut self, event: &Event, log_index: LogIndex) -> Result<()> {
        for &cited in &event.auth {
            if self.base.buffer.meta(cited)?.first_cited.is_none_or(|first| first > log_index) {
                self.base.buffer.set_first_cited(cited, log_index)?;
            }
        }
        Ok(())
    }

    /// Checks all that cites `changed` against its auth events again, and has the log re-authorized
    /// from wherever any of it was relied on.
    pub(crate) fn cascade(&mut self, changed: EventIndex) -> Result<()> {
        self.base.agenda.merges.end_epoch();
        let mut unvisited = vec![(changed, changed)];
        while let Some((cited, after)) = unvisited.pop() {
            if let Some(first) = self.base.buffer.meta(cited)?.first_cited {
                self.base.reauthorize_from(first);
            }
            let mut citers = self.base.buffer.citers(cited, after)?;
            unvisited.extend(citers.last().map(|&last| (cited, last)));
            for late in
                Vec::from_iter(self.base.buffer.late_auth.citers(cited).filter(|_| after == cited))
            {
                self.reauthorize_at(late)?;
                citers.push(late);
            }
            for citer in citers {
                if self.reassess(&*self.base.buffer.event(citer)?)? {
                    unvisited.push((citer, citer));
                }
            }
        }
        Ok(())
    }

    /// Whether its auth events could now give another verdict. Running the rules is most of what it
    /// costs to re-authorize a message, and they give the same answer for the same events.
    pub(crate) fn may_be_misassessed(&mut self, event: &Event) -> Result<bool> {
        let mut doubtful = self.base.agenda.reauth.has_restored()
            || self.base.buffer.meta(event.index)?.fails_auth_events;
        for &cited in &event.auth {
            doubtful |= self.base.buffer.meta(cited)?.is_rejected();
        }
        Ok(doubtful)
    }

    /// Checks it against its auth events again, and says whether the verdict changed.
    pub(crate) fn reassess(&mut self, event: &Event) -> Result<bool> {
        let auth = self.true_auth_events(event)?;
        let fails_auth_events = self.base.evidence.forgeries.contains(&event.index)
            || self.check_cited(event, &auth)?.is_err();
        let before = self.base.buffer.meta(event.index)?;
        if before.fails_auth_events != fails_auth_events {
            self.base.buffer.set_fails_auth_events(event.index, fails_auth_events)?;
            self.base.pending.look_again(event.id());
        }
        Ok(before.is_rejected() != self.base.buffer.meta(event.index)?.is_rejected())
    }

    /// An intact copy has replaced a redacted one. Redaction removes fields that the rules read, such
    /// as a power-level event's `notifications`.
    pub(super) fn reconsider_restored(&mut self, index: EventIndex) -> Result<()> {
        let event = self.base.buffer.event(index)?;
        if !self.may_be_misjudged_if_stripped(&event)? {
            return Ok(());
        }
        self.base.agenda.merges.forget();
        let has_changed = self.reassess(&event)?;
        // Anybody can send such an event, and nothing has rested on it in either form.
        if !has_changed && self.base.buffer.meta(index)?.fails_auth_events {
            return Ok(());
        }
        self.base.agenda.reauth.record_restored();
        self.reauthorize_at(index)?;
        self.cascade(index)
    }

    /// Has the log re-authorized from wherever `index` may first have counted.
    fn reauthorize_at(&mut self, index: EventIndex) -> Result<()> {
        let meta = self.base.buffer.meta(index)?;
        if self.base.is_boundary_event(&self.base.buffer.event(index)?.pdu) {
            // It may be in the auth chain of a peer-supplied state, and so in any merge.
            self.base.reauthorize_from(self.base.log.floor());
        } else if let Some(log_index) = meta.log_index.filter(|_| meta.under_full_state.is_some()) {
            self.base.reauthorize_from(log_index);
        }
        Ok(())
    }
}
