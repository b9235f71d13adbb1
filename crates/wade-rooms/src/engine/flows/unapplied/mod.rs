//! Keeping track of what the room knows of and has not applied, and flagging the state for it (ruling 39).
//!
//! Nothing here is told when an event has been applied. Each commit looks only at the entry that decides,
//! and drops it if it is done with. So no way out of the pending events can be forgotten, and nothing is scanned.

mod changes;
mod flag;
mod witnesses;

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use ruma::{OwnedServerName, ServerName};
use wade_graph::Pdu;

use self::{changes::Changes, flag::Flag, witnesses::Shown};
use crate::{
    Result,
    backlog::{Backlog, Sightings, Since, UnappliedChange},
    cache::ReadCache,
    engine::{
        Engine,
        base::{Audience, Base, Present, impl_part},
    },
    flagged_marks::{Delays, FlaggedMarks},
};

/// A live event is applied within this time.
const ON_ITS_WAY: Duration = Duration::from_secs(2);

pub(crate) struct Unapplied {
    /// When the turn began.
    now: Instant,
    /// That of the last commit since the engine was loaded.
    participation: Option<u32>,
    shown: Shown,
    changes: Changes,
    flag: Flag,
}

impl_part!(Unapplied { parts: [shown, changes, flag], rest: [now, participation] });

impl Unapplied {
    pub(super) fn load(cache: &ReadCache) -> Result<Self> {
        let now = Instant::now();
        let (shown, changes) = (Shown::load(cache, now)?, Changes::load(cache)?);
        Ok(Self { now, participation: None, shown, changes, flag: Flag::load(cache)? })
    }

    pub(super) fn backlog(&self) -> Backlog {
        self.shown.backlog().clone()
    }

    pub(super) fn delays(&self) -> Delays {
        Delays {
            has_late_change: self.changes.has_a_late_one(),
            has_change_before_our_join: self.changes.has_one_before_our_join(),
            is_lingering: self.flag.lingers(self.now),
        }
    }

    pub(super) fn keyless(&self) -> Arc<Vec<UnappliedChange>> {
        self.changes.keyless()
    }

    pub(super) fn doubtful_tellers(&self) -> Arc<BTreeMap<OwnedServerName, u64>> {
        self.changes.doubtful_tellers()
    }

    pub(super) fn flagged_marks(&self) -> FlaggedMarks {
        self.flag.marks()
    }

    /// Whether what was loaded is yet to be looked at.
    pub(super) fn has_work(&self) -> bool {
        self.flag.is_resuming()
    }

    /// When the flag or the backlog will change without any new input.
    pub(super) fn next_due(&self) -> Option<Instant> {
        let moments = self.shown.moments().chain(self.changes.moments()).chain(self.flag.moment());
        moments.filter(|&it| it > self.now).min()
    }
}

impl Since {
    /// When it stops passing for a live event.
    fn late_at(self) -> Option<Instant> {
        match self {
            Self::Long => None,
            Self::Then(then) => Some(then + ON_ITS_WAY),
        }
    }

    fn is_late(self, now: Instant) -> bool {
        self.late_at().is_none_or(|it| it <= now)
    }
}

/// The rules that keep [`Unapplied`] up to date.
pub(crate) struct Tracker<'a> {
    base: &'a mut Base,
    present: &'a Present,
    audience: &'a Audience,
    own: &'a mut Unapplied,
}

impl Engine {
    pub(crate) fn unapplied(&mut self) -> Tracker<'_> {
        let Self { base, present, audience, unapplied: own, .. } = self;
        Tracker { base, present, audience, own }
    }
}

impl Tracker<'_> {
    /// A turn begins `now`. The room has been taking events in bulk until `busy_until`.
    pub(crate) fn begin_turn(&mut self, now: Instant, busy_until: Option<Instant>) {
        self.own.now = now;
        busy_until.into_iter().for_each(|it| self.own.shown.note_progress(it.min(now)));
        if self.own.flag.is_resuming() {
            self.own.flag.linger_from(now);
        }
    }

    /// The room has been given some of what it lacked.
    pub(crate) fn note_progress(&mut self) {
        self.own.shown.note_progress(self.own.now);
    }

    /// `event` has been looked at, and is still pending. It `is_news` if `origin` has pushed it.
    pub(crate) fn note_waiting(
        &mut self,
        event: &Pdu,
        origin: &ServerName,
        is_news: bool,
    ) -> Result<()> {
        if self.base.is_boundary_event(event) {
            return Ok(());
        }
        // A witness also passes on what a member has given it, and what waits there too.
        if let Some(author) = event.author()
            && self.is_witness(author)?
        {
            self.own.shown.add_setting(event.slot().map(|slot| (slot, event.hash())));
            if is_news {
                self.own.shown.add_pushed(author, event.hash(), self.own.now);
            }
        }
        self.add_pending_change(event, origin);
        self.add_cited_changes(event, origin);
        Ok(())
    }

    /// The room wants nothing of an `event` that was spooled.
    pub(crate) fn note_unwanted(&mut self, event: &Pdu) {
        event.author().into_iter().for_each(|it| self.own.shown.remove_pushed(it, event.hash()));
    }

    pub(crate) fn take_in(&mut self, sightings: Sightings) -> Result<()> {
        let now = self.own.now;
        for (server, sighting) in sightings.0 {
            if self.is_witness(&server)? {
                let shown = &mut self.own.shown;
                sighting.heads.into_iter().for_each(|it| shown.set_heads(&server, it, now));
                shown.give_up_heads(&server, sighting.unusable);
                sighting.spooled.into_iter().for_each(|it| shown.add_pushed(&server, it.1, now));
                sighting.spooled_settings.into_iter().for_each(|it| shown.add_setting(Some(it)));
            } else {
                sighting.heads.into_iter().try_for_each(|it| self.hear_stand_in(&server, it))?;
                self.own.shown.give_up_heads(&server, sighting.unusable);
            }
            sighting.spooled_change.into_iter().for_each(|it| self.add_spooled_change(it));
        }
        Ok(())
    }

    /// What the witnesses have shown so far is known to be no live event.
    pub(crate) fn declare_overdue(&mut self) {
        self.own.shown.declare_overdue();
    }

    /// Drops what has been applied, and works out what follows from the rest.
    pub(super) fn review(&mut self) -> Result<()> {
        let participation = self.base.log.participation();
        let is_new =
            self.own.participation.replace(participation).is_some_and(|it| it != participation);
        let is_in = self.audience.announced.local_members() > 0;
        if is_new || !is_in && !self.base.join.is_partial() {
            self.own.shown.clear();
            self.own.changes.clear();
        }
        let was_delayed = self.is_delayed();
        self.review_shown()?;
        self.review_changes()?;
        if was_delayed && !self.is_delayed() {
            self.own.flag.linger_from(self.own.now);
        }
        if self.base.pending.ready() == 0 {
            self.own.flag.end_resuming();
        }
        Ok(())
    }

    fn is_delayed(&self) -> bool {
        self.own.shown.backlog().is_overdue || self.own.changes.has_a_late_one()
    }

    /// Records whether the state that is about to be committed `is_interim`. A change makes a new mark.
    pub(super) fn mark_flag(&mut self, is_interim: bool) {
        if self.own.flag.marks().is_up() != is_interim {
            self.base.log.count_notice();
            self.own.flag.set(is_interim, self.base.log.notices());
        }
    }
}
