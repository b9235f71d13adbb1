//! When an event turns out other than we took it to be, so may everything that cites it.

use wade_graph::{Event, EventIndex, Graph};
use wade_store::rooms::LogIndex;

use super::Engine;
use crate::Result;

impl Engine {
    /// Messages are not in the index of citers, so each auth event notes the first row that
    /// relied on it. A review from there finds all the others.
    pub(super) fn note_reliance(&mut self, event: &Event, place: LogIndex) -> Result<()> {
        for &cited in &event.auth {
            if self.ledger.standing(cited)?.first_cited.is_none_or(|first| first > place) {
                self.ledger.amend(cited, |standing| standing.first_cited = Some(place))?;
            }
        }
        Ok(())
    }

    /// Repeats check 4 on all that cites `changed`, and has the log reviewed from wherever any of
    /// it was relied on.
    pub(super) fn cascade(&mut self, changed: EventIndex) -> Result<()> {
        let mut unvisited = vec![(changed, changed)];
        while let Some((cited, after)) = unvisited.pop() {
            if let Some(first) = self.ledger.standing(cited)?.first_cited {
                self.review_from(first);
            }
            let citers = self.ledger.citers(cited, after)?;
            unvisited.extend(citers.last().map(|&last| (cited, last)));
            for citer in citers {
                if self.reassess(&*self.ledger.event(citer)?)? {
                    unvisited.push((citer, citer));
                }
            }
        }
        Ok(())
    }

    /// Whether check 4 could come out otherwise than it did. Running the rules is most of what it
    /// costs to review a message, and they give the same answer for the same events.
    pub(super) fn may_be_misassessed(&mut self, event: &Event) -> Result<bool> {
        let mut doubtful = self.progress.has_restored || self.ledger.standing(event.index)?.unsound;
        for &cited in &event.auth {
            doubtful |= self.ledger.standing(cited)?.is_rejected();
        }
        Ok(doubtful)
    }

    /// Repeats check 4, and says whether that changed if the event is rejected.
    pub(super) fn reassess(&mut self, event: &Event) -> Result<bool> {
        let unsound =
            self.forgeries.contains(&event.index) || self.check_cited(event, &event.auth)?.is_err();
        let before = self.ledger.standing(event.index)?;
        if before.unsound != unsound {
            self.ledger.amend(event.index, |standing| standing.unsound = unsound)?;
            self.pending.look_again(event.id());
        }
        Ok(before.is_rejected() != self.ledger.standing(event.index)?.is_rejected())
    }

    /// An intact copy has replaced a stripped one. A redaction strips fields that the rules read,
    /// such as a power-level event's `notifications`.
    pub(super) fn reconsider_restored(&mut self, index: EventIndex) -> Result<()> {
        let event = self.ledger.event(index)?;
        if !event.loses_rules_when_redacted() {
            return Ok(());
        }
        self.merges.forget();
        self.progress.has_restored = true;
        self.reassess(&event)?;
        let standing = self.ledger.standing(index)?;
        if self.is_edge(&event) {
            // It may be in the auth chain of a state that we were told, and so in any merge.
            self.review_from(LogIndex::MIN);
        } else if let Some(place) = standing.place.filter(|_| standing.settled.is_some()) {
            self.review_from(place);
        }
        self.cascade(index)
    }
}
