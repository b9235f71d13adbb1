//! Ending a turn: what is caught up on before each commit, and what is left for the next turn.

use std::time::Instant;

use super::{invariants::Changes, older::Upgrade};
use crate::{
    Result,
    engine::{
        Engine,
        base::{Bound, Payer, WriteBuffer, save_parts},
    },
};

impl Engine {
    pub(super) fn needs_background_merge(&self) -> bool {
        self.present.current.is_interim()
            && self.present.current.background.running.is_none()
            && self.base.agenda.merges.is_idle(&Payer::Heads)
    }

    /// Puts what the records have changed into the batch.
    pub(super) fn save_parts(&mut self) {
        self.base.save();
        save_parts!(self, &base.buffer.cache, &mut base.buffer.batch, {
            parts: [
                present, audience, judge, outbox, timeline, history, transactions, expired_branches,
                older, unapplied,
            ],
            rest: [base, heads],
        });
    }

    /// What the next commit will write.
    pub(crate) fn batch(&mut self) -> &mut wade_store::Batch {
        &mut self.base.buffer.batch
    }

    /// Whether there is more to do without any new input.
    pub(crate) fn has_work(&self) -> bool {
        let may_resume =
            |it| self.base.pending.has_deferred(it) && self.present.heads.room_below(it) > 0;
        self.base.pending.ready() > 0
            || Bound::BOTH.into_iter().any(may_resume)
            || self.base.payer_to_resume().is_some()
            || self.base.agenda.reauth.has_work()
            || !self.base.agenda.redacted_levels.is_empty()
            || self.base.agenda.history_order.has_work()
            || self.timeline.backdated.has_work()
            || self.older.has_work()
            || self.unapplied.has_work()
            || self.timeline.filled_gaps.has_work()
            || self.base.agenda.ahead.has_work()
            || self.base.agenda.gap_notices.is_due()
            || self.needs_background_merge()
    }

    /// When there will be more to do without any new input, as of a turn that ended `now`.
    pub(crate) fn next_due(&self, now: Instant) -> Option<Instant> {
        let (notice, gap) =
            (self.base.agenda.gap_notices.next_due(), self.timeline.open_gaps.next_due());
        let fill = self
            .timeline
            .stalled
            .behind_until()
            .filter(|_| self.base.agenda.ahead.awaits_verdicts());
        [
            self.timeline.early.next_due(),
            self.timeline.stalled.next_due(),
            self.base.agenda.merges.next_due(now),
            self.unapplied.next_due(),
            notice,
            gap,
            fill,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Returns once everything is on disk.
    pub(crate) fn commit(&mut self) -> Result<()> {
        Upgrade(self).scan()?;
        self.timeline().flush_sender_order_if_due();
        self.timeline().review_held_back()?;
        let most = self.base.cache().tuning.moved_rows;
        self.timeline().move_rows(most)?;
        self.outbox().follow_removals()?;
        self.refresh_acl()?;
        self.timeline().refresh_policy()?;
        self.timeline().close_filled_gaps()?;
        self.told().review_attested()?;
        self.base.give_gap_notice_if_due();
        self.told().suspect_states_behind_losses()?;
        self.told().stop_awaiting_witnesses_if_checked();
        self.timeline().note_sticky_events()?;
        self.judge().review_stripped_state()?;
        self.judge().note_redacted_state()?;
        self.judge().prune_restrictions()?;
        self.outbox().review_holds()?;
        self.judge().note_closures()?;
        self.unapplied().review()?;
        let is_interim = self.status().is_interim();
        self.unapplied().mark_flag(is_interim);
        self.save_parts();
        let mark = self.base.mark(&self.present);
        let is_news = mark != self.base.log.marked().1;
        if is_news {
            let WriteBuffer { cache, batch, .. } = &mut self.base.buffer;
            batch.add_mark(cache.number, &cache.id, mark);
        }
        let changes = Changes::of(self);
        if let Some(position) = self.base.buffer.commit()?.filter(|_| is_news) {
            self.base.log.set_marked(position, mark);
        }
        if let Some(changes) = changes {
            changes.check(self);
        }
        Ok(())
    }
}
