//! The [restrictions](crate::restrictions) that we hold, and that the current state may not have.

use ruma::events::StateEventType;
use serde::{Deserialize, Serialize};
use wade_graph::{Entry, Event, EventHash, EventIndex, Graph, Slot};
use wade_store::StreamPosition;

use crate::{
    ReportedRemoval, Result,
    cache::ReadCache,
    engine::base::{
        Base,
        saved::{Saved, impl_part},
    },
    restrictions::{MOST_EXAMINED, Restriction, Restrictions, is_stricter_setting},
};

pub(crate) struct HeldRestrictions {
    pub(crate) list: Restrictions,
    /// The waiting ones are not saved, since a restart takes up the pending events again.
    saved: Saved<Record>,
    reported: Saved<Reported>,
    /// The waiting one that was last seen to be still there.
    pub(crate) last_checked: Option<Restriction>,
    /// The kicks and bans that partial state has accepted since the heads were last resolved.
    pub(crate) recent_removals: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
enum Record {
    V1 { stricter_settings: Vec<EventIndex>, rejected: Vec<EventIndex> },
}

#[derive(Default, Serialize, Deserialize)]
struct Reported {
    removals: Vec<(Slot, EventHash)>,
    /// So many of the first stay, since messages that may follow them were left without a state.
    kept: usize,
}

impl Default for Record {
    fn default() -> Self {
        Self::V1 { stricter_settings: Vec::new(), rejected: Vec::new() }
    }
}

impl HeldRestrictions {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let (saved, mut list) = (Saved::load(cache, "restrictions")?, Restrictions::default());
        let Record::V1 { stricter_settings, rejected } = &*saved;
        list.stricter_settings.extend(stricter_settings.iter().copied());
        for &index in rejected {
            let event = cache.event(index)?;
            Restriction::of(&event).inspect(|&it| list.rejected.insert(it, &event, Some(index)));
        }
        let reported = Saved::load(cache, "reported removals")?;
        let mut held =
            Self { list, saved, reported, last_checked: None, recent_removals: Vec::new() };
        held.list_reported();
        if held.list.stricter_settings.is_empty() {
            held.note_replaced_settings(cache)?;
        }
        Ok(held)
    }

    /// An older database has no list, so the settings are followed back from the present one.
    fn note_replaced_settings(&mut self, cache: &ReadCache) -> Result<()> {
        let mut state =
            cache.store.mark(cache.number, StreamPosition(u64::MAX))?.map(|it| it.1.state);
        for _ in 0..MOST_EXAMINED {
            let setting = state.map(|it| it.event(cache, StateEventType::RoomHistoryVisibility));
            let Some(setting) = setting.transpose()?.flatten() else { break };
            self.note_stored(&setting);
            state = cache.store.meta(cache.number, setting.index)?.state_before();
        }
        Ok(())
    }

    pub(crate) fn held(&self) -> &Restrictions {
        &self.list
    }

    /// `event` has been stored, and its own auth events allow it.
    pub(crate) fn note_stored(&mut self, event: &Event) {
        if is_stricter_setting(event) && self.list.stricter_settings.len() <= MOST_EXAMINED {
            let Record::V1 { stricter_settings, .. } = &mut *self.saved;
            if self.list.stricter_settings.insert(event.index).is_none() {
                stricter_settings.push(event.index);
            }
        }
    }

    pub(crate) fn note_reported(&mut self, removals: &[ReportedRemoval]) {
        for ReportedRemoval { user_id, event_id } in removals {
            let event = event_id.as_deref().and_then(EventHash::of).unwrap_or(EventHash([0; 32]));
            let member = Slot::member(user_id);
            if self.list.reported.insert_unseen(Restriction::removal(member, event)) {
                self.list.awaited.insert_unseen(Restriction::removal(member, event));
                self.reported.removals.push((member, event));
            }
        }
    }

    pub(crate) fn count_reported(&self) -> usize {
        self.reported.removals.len()
    }

    /// The gap that they were reported from is not going to be filled.
    pub(crate) fn keep_reported(&mut self) {
        self.reported.kept = self.reported.removals.len();
        self.list.awaited = Default::default();
    }

    /// No message that was shown ahead lacks its state.
    pub(crate) fn forget_reported(&mut self) {
        let kept = self.reported.kept;
        if self.reported.removals.len() > kept {
            self.reported.removals.truncate(kept);
            self.list_reported();
        }
    }

    fn list_reported(&mut self) {
        (self.list.reported, self.list.awaited) = Default::default();
        for (nth, &(member, event)) in self.reported.removals.iter().enumerate() {
            self.list.reported.insert_unseen(Restriction::removal(member, event));
            if nth >= self.reported.kept {
                self.list.awaited.insert_unseen(Restriction::removal(member, event));
            }
        }
    }

    pub(crate) fn keep_until_full_state(&mut self, event: &Event) {
        if let Some(new) = Restriction::of(event).filter(|&it| !self.list.rejected.contains(it)) {
            let Record::V1 { rejected, .. } = &mut *self.saved;
            rejected.push(event.index);
            self.list.rejected.insert(new, event, Some(event.index));
        }
    }

    /// Full state has judged all that partial state had rejected, or has made it pending again.
    pub(crate) fn forget_rejected(&mut self) {
        if self.list.rejected.after(None).is_some() {
            let Record::V1 { rejected, .. } = &mut *self.saved;
            (self.list.rejected, *rejected) = Default::default();
        }
    }
}

impl_part!(HeldRestrictions {
    parts: [saved, reported],
    rest: [list, last_checked, recent_removals],
});

impl Base {
    /// Until the witnesses are heard, even a full state may reject `event` only by its source's lie.
    pub(crate) fn keep_if_one_peer_rejects(&mut self, event: &Event) -> Result<()> {
        if self.supplied.awaits_witnesses()
            && let meta = self.buffer.meta(event.index)?
            && meta.is_rejected()
            && !meta.fails_auth_events
        {
            self.evidence.restrictions.keep_until_full_state(event);
            if let Some(result) = meta.under_full_state {
                self.attest_if_state_is_behind(event, result.before)?;
            }
        }
        Ok(())
    }

    /// Old parents can bring an old `join` into a partial state, which omits its end. We may hold that all
    /// the same, from a page of history or a resync that is under way.
    pub(crate) fn keep_removals_that_end(&mut self, join: Entry) -> Result<()> {
        if !self.join.is_partial() {
            return Ok(());
        }
        for citer in self.buffer.citers(join.event, join.event)?.into_iter().take(MOST_EXAMINED) {
            let event = self.buffer.event(citer)?;
            if event.slot() == Some(join.slot) && !self.buffer.meta(citer)?.is_rejected() {
                self.evidence.restrictions.keep_until_full_state(&event);
            }
        }
        Ok(())
    }

    /// After a re-authorization, only what that has rejected may still be in doubt.
    pub(crate) fn review_rejected_restrictions(&mut self) -> Result<()> {
        let Record::V1 { rejected, .. } = &*self.evidence.restrictions.saved;
        let rejected = rejected.clone();
        self.evidence.restrictions.forget_rejected();
        rejected
            .into_iter()
            .try_for_each(|it| self.keep_if_one_peer_rejects(&*self.buffer.event(it)?))
    }
}
