//! What a commit tells the room's readers.

use std::sync::Arc;

use wade_graph::Identity;

use crate::{
    Status,
    engine::{Engine, base::GapRecords},
};

impl Engine {
    /// See [`crate::Status::to_backfill`].
    fn to_backfill(&self) -> Vec<u32> {
        let needs_more = |(&participation, GapRecords { gap, .. }): (&u32, &GapRecords)| {
            let is_owed = !self.base.horizon.closes_gap(participation)
                && (gap.is_shallow() && gap.ancestry.needs_more(&gap.frontier)
                    || self.judge.stripped.has_a_dispute() && !gap.frontier.is_empty());
            is_owed.then_some(participation)
        };
        self.base.agenda.gaps.each.iter().rev().filter_map(needs_more).collect()
    }

    pub(crate) fn identity(&self) -> &Arc<Identity> {
        &self.base.identity
    }

    pub(crate) fn status(&self) -> Status {
        let (position, mark) = self.base.log.marked();
        Status {
            us: self.base.identity.server_name.clone(),
            position,
            state: self.base.state(&self.present),
            log_end: self.base.log.end(),
            untold_from: self.base.agenda.gap_notices.untold_from(),
            revision: self.base.log.revision(),
            last_correction: self.base.log.last_correction(),
            horizon: *self.base.horizon,
            sticky: Arc::clone(&self.timeline.sticky),
            local_members: self.audience.announced.local_members(),
            heads: self.present.heads.indexes().collect(),
            uncounted_heads: self.present.heads.uncounted().collect(),
            join_boundary: self.base.log.join_boundary(),
            via: self.base.join.via(),
            catching_up: *self.base.participation.catching_up,
            outbox_floor: self.audience.outbox.floor(),
            outbox_end: self.audience.outbox.end(),
            recent_ends: self.base.participation.recent_ends.marks(),
            unconfirmed: self.base.participation.confirmation.unconfirmed(),
            was_confirmed: self.base.participation.confirmation.was_confirmed(),
            destinations: self.audience.outbox.destinations().clone(),
            acl: self.audience.announced.acl().clone(),
            acl_event: self.audience.announced.acl_event.clone(),
            has_policy: self.timeline.policy.is_set(),
            mark,
            missing: self.base.pending.missing.clone(),
            boundary_events: self.base.pending.boundary_events.clone(),
            overdue: self.base.pending.overdue.clone(),
            restrictions: self.base.evidence.restrictions.held().clone(),
            attested: self.base.evidence.attested.list().clone(),
            holds: self.base.evidence.gated.holds.clone(),
            server_holds: self.base.evidence.gated.server_holds.clone(),
            restricted_servers: Arc::clone(&self.base.evidence.gated.servers),
            tips: self.base.agenda.tips.list(),
            removed: self.outbox.removals.due(),
            unchecked: self.base.supplied.unchecked(),
            told_by_us: Arc::clone(&self.base.supplied.told_by_us),
            suspects: Arc::clone(&self.base.supplied.suspects),
            disputes: self.base.supplied.disputes.clone(),
            guesses: self.base.supplied.guesses.clone(),
            forgone: Arc::clone(&self.base.supplied.forgone),
            claimed_levels: Arc::clone(&self.judge.claimed_levels),
            stripped: self.judge.stripped.sought(),
            expired_branches: Arc::clone(&self.expired_branches),
            withheld_state: self.judge.stripped.withheld(),
            has_doubtful_levels: !self.base.supplied.doubtful_levels.is_empty(),
            awaits_witnesses: self.base.supplied.awaits_witnesses() && !self.base.join.is_partial(),
            awaits_second_list: self.base.join.awaits_second_list,
            to_backfill: self.to_backfill(),
            forgeries: self.base.evidence.forgeries.clone(),
            unproven: Arc::clone(&self.base.evidence.unproven),
            power_to_prove: self.base.power_to_prove(),
            seals: self.base.participation.seals.clone(),
            pending: self.base.pending.len(),
            queued: self.base.pending.ready(),
            resync: self.base.join.resync().cloned(),
            downloaded_members: self.base.join.gathered(),
            is_steady: !self.base.agenda.reauth.is_under_way()
                && !self.present.current.is_interim(),
            has_changes_waiting: self.base.pending.changes_awaiting_a_state().any(|it| {
                !self.base.is_boundary_event(it) && !self.base.agenda.absent.is_cut_off(it.hash())
            }),
            backlog: self.unapplied.backlog(),
            delays: self.unapplied.delays(),
            keyless_changes: self.unapplied.keyless(),
            doubtful_tellers: self.unapplied.doubtful_tellers(),
            flagged_marks: self.unapplied.flagged_marks(),
            has_unplaced_parent: self.base.agenda.absent.has_unplaced(),
            cut_off: self.base.agenda.absent.count_cut_off(),
            checks_auth_events: self.base.checks_auth_events(),
            is_contested: self.heads.outsiders.contest_the_state(),
            has_uncounted_change: self.heads.outsiders.would_merge_change
                && self.present.heads.uncounted().next().is_some(),
            state_epoch: self.base.agenda.merges.epoch,
            reference_state: self.base.join.last_supplied().unwrap_or(self.present.current.state()),
            confirmed_state: self
                .base
                .join
                .confirmed_state()
                .unwrap_or(self.present.current.state()),
        }
    }
}
