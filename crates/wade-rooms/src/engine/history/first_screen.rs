//! The newest rows of history, which pages may have at once because [history ends](crate::HistoryEnd) with them.
//!
//! In a busy room the rest of the gap is [unsettled](super::unsettled) for seconds, by the events beside our
//! join. But each of those is either news, or too shallow to descend from these rows.

use ruma::OwnedEventId;
use wade_graph::{Event, EventHash, Graph};
use wade_store::rooms::LogIndex;

use super::Backfill;
use crate::{Gap, HistoryEnd, Result, history_end::ResidentsWord};

impl Backfill<'_> {
    /// For the turn of our first join. A later participation has earlier events
    /// of its own, of which the resident's word says nothing.
    pub(crate) fn end_history_at(&mut self, end: HistoryEnd) -> Result<()> {
        if self.base.log.participation() == 1
            && self.extent_of_gap(1)?.0 == self.base.log.start()
            && let Some(end) = end.if_plausible(self.base.log.join_boundary().depth)
        {
            let (heads, in_force) =
                (end.side_heads.clone(), self.base.levels_in(self.present.current.state())?);
            self.base.log.set_residents_word(Some(ResidentsWord { end, news: [].into() }));
            *self.base.agenda.gaps.first_screen = Some(self.base.log.start());
            self.add_to_frontier(1, &heads, in_force)?;
        }
        Ok(())
    }

    /// See [`crate::Room::note_news`].
    pub(crate) fn note_news(&mut self, ids: &[OwnedEventId]) -> Result<()> {
        let boundary = self.base.log.join_boundary();
        let Some(mut word) = boundary.word().cloned() else { return Ok(()) };
        for id in ids.iter().take(HistoryEnd::MOST_NEWS.saturating_sub(word.news.len())) {
            // What has been taken for history stays so.
            let is_history = match self.base.buffer.find(id)? {
                Some(index) if self.base.row_of(index)?.is_some() => {
                    boundary.is_after(&*self.base.buffer.event(index)?)
                }
                _ => self.base.pending.get(id).is_some_and(|it| boundary.is_after(&it.event)),
            };
            word.news.extend(EventHash::of(id).filter(|_| !is_history));
        }
        self.base.log.set_residents_word(Some(word));
        Ok(())
    }

    /// Whether the first screen has yet to get an event in the frontier of `gap` that is not `given`.
    pub(super) fn first_screen_lacks(
        &self,
        gap: &Gap,
        given: impl Fn(&OwnedEventId) -> bool,
    ) -> bool {
        let boundary = self.base.log.join_boundary();
        *self.base.agenda.gaps.first_screen == Some(gap.oldest)
            && gap.frontier.iter().any(|id| boundary.ends_with(id) && !given(id))
    }

    /// Backfill has put `event` in `row`, and has passed no event of the first screen for that.
    pub(super) fn extend_first_screen(&mut self, event: &Event, row: LogIndex) {
        let boundary = self.base.log.join_boundary();
        if *self.base.agenda.gaps.first_screen == Some(row.next())
            && boundary.word().is_some_and(|word| event.depth() >= word.end.rest_depth)
        {
            *self.base.agenda.gaps.first_screen = Some(row);
        }
    }

    /// Backfill is to show `event` or its parents. If that is news whose way back is lost, or the resident
    /// was wrong, it may descend from any row after all.
    pub(super) fn give_up_first_screen_for(&mut self, event: &Event) {
        let boundary = self.base.log.join_boundary();
        if self.base.agenda.gaps.first_screen.is_some()
            && !boundary.ends_with(event.id())
            && boundary.word().is_none_or(|word| event.depth() > word.end.rest_depth)
        {
            *self.base.agenda.gaps.first_screen = None;
        }
    }

    /// The row before which `event` belongs, if it is history from below the first screen.
    pub(super) fn first_screen_above(&mut self, event: &Event) -> Result<Option<LogIndex>> {
        let boundary = self.base.log.join_boundary();
        let Some((screen, word)) = self.base.agenda.gaps.first_screen.zip(boundary.word()) else {
            return Ok(None);
        };
        let is_below =
            !word.end.lists(event.id()) && self.plausible_depth(event)? <= word.end.rest_depth;
        Ok(is_below.then_some(screen))
    }

    /// Those of `ids` that backfill has not shown already, if there is a first screen. Any other would hold it up.
    pub(super) fn unless_shown_as_history(
        &mut self,
        ids: &[OwnedEventId],
    ) -> Result<Vec<OwnedEventId>> {
        let mut others = Vec::new();
        for id in ids {
            if self.base.agenda.gaps.first_screen.is_none() || !self.is_shown_as_history(id, 1)? {
                others.push(id.clone());
            }
        }
        Ok(others)
    }
}
