//! Keeping the list of [restrictions](crate::restrictions) as events come and get their verdicts.

use ruma::events::StateEventType;
use serde::{Deserialize, Serialize};
use wade_graph::{Entry, Event, EventHash, EventIndex, Graph, Membership, Pdu, Slot, cites};
use wade_store::{Batch, StreamPosition, rooms::Verdict};

use crate::{
    ReportedRemoval, Result,
    cache::ReadCache,
    engine::{
        Engine,
        saved::{Part, Saved},
        send::merge::moderators_in,
    },
    open_room::is_open,
    restrictions::{MOST_EXAMINED, Restriction, Restrictions, is_stricter_setting},
};

pub(crate) struct HeldRestrictions {
    list: Restrictions,
    /// The waiting ones are not saved, since a restart takes up the pending events again.
    saved: Saved<Record>,
    reported: Saved<Reported>,
    /// The waiting one that was last seen to be still there.
    last_checked: Option<Restriction>,
    /// The kicks and bans that partial state has accepted since the heads were last resolved.
    recent_removals: Vec<Entry>,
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
            Restriction::of(&event).inspect(|&it| list.rejected.insert(it, &event));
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
        self.list.reported = Default::default();
        for &(member, event) in &self.reported.removals {
            self.list.reported.insert_unseen(Restriction::removal(member, event));
        }
    }

    fn keep_until_full_state(&mut self, event: &Event) {
        if let Some(new) = Restriction::of(event).filter(|&it| !self.list.rejected.contains(it)) {
            let Record::V1 { rejected, .. } = &mut *self.saved;
            rejected.push(event.index);
            self.list.rejected.insert(new, event);
        }
    }

    /// Full state has judged all that partial state had rejected, or has made it pending again.
    fn forget_rejected(&mut self) {
        if self.list.rejected.after(None).is_some() {
            let Record::V1 { rejected, .. } = &mut *self.saved;
            (self.list.rejected, *rejected) = Default::default();
        }
    }
}

impl Part for HeldRestrictions {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.saved.save(cache, batch);
        self.reported.save(cache, batch);
    }
}

impl Engine {
    /// See [`crate::open_room`].
    pub(crate) fn is_open(&self) -> Result<bool> {
        let current = self.current.state();
        let confirmed = self.join.confirmed_state().unwrap_or(current);
        is_open(&self.buffer, current, confirmed, (self.restrictions.held(), self.attested.list()))
    }

    /// `event` has to wait before it is added to the graph. It has an `index` if it is stored.
    pub(crate) fn note_waiting_restriction(
        &mut self,
        event: &Pdu,
        index: Option<EventIndex>,
    ) -> Result<()> {
        let Some(restriction) = Restriction::of(event) else { return Ok(()) };
        let is_listed = self.restrictions.list.waiting.contains(restriction);
        let may_count = match index {
            Some(index) => !self.buffer.meta(index)?.fails_auth_events,
            // Anybody can cite an auth event that does not exist.
            None => {
                is_listed
                    || event.target() == Some(event.sender())
                    || moderators_in(&self.buffer, self.version, self.current.state())?
                        .iter()
                        .any(|it| it == event.sender())
            }
        };
        match (is_listed, may_count) {
            (false, true) => self.restrictions.list.waiting.insert(restriction, event),
            (true, false) => self.restrictions.list.waiting.remove(restriction),
            _ => {}
        }
        Ok(())
    }

    /// `event` has been added to the graph.
    pub(crate) fn settle_restriction(&mut self, event: &Event, verdict: Verdict) -> Result<()> {
        self.attested.note_arrival(event);
        let Some(restriction) = Restriction::of(event) else { return Ok(()) };
        let target = event.target().filter(|&it| self.join.is_partial() && it != event.sender());
        let is_ours = target.is_some_and(|it| it.server_name() == self.identity.server_name);
        // A bridge may pass the removal of our user, and a forgery may undo it. One from below our join is
        // no head under any state, so it must not keep them from what follows that join.
        let may_be_passed = is_ours
            && (!self.buffer.meta(event.index)?.below_join
                || self.has_bridges()
                || self.buffer.is_from_outside(event.index)?);
        self.keep_if_one_peer_rejects(event)?;
        let (is_final, held) =
            (self.buffer.meta(event.index)?.is_rejected(), &mut self.restrictions);
        // Until a costly fork is resolved, the current state may lack even an accepted one.
        if verdict == Verdict::Rejected || !self.current.is_interim() {
            held.list.waiting.remove(restriction);
        } else {
            held.list.waiting.insert(restriction, event);
        }
        if verdict == Verdict::Accepted {
            held.note_stored(event);
        }
        if (verdict == Verdict::Rejected || may_be_passed) && !is_final {
            held.keep_until_full_state(event);
        } else if verdict == Verdict::Accepted && target.is_some() && !is_ours {
            held.recent_removals.extend(event.entry());
        }
        Ok(())
    }

    /// Until the witnesses are heard, even a full state may reject `event` only by its source's lie.
    pub(crate) fn keep_if_one_peer_rejects(&mut self, event: &Event) -> Result<()> {
        if self.supplied.awaits_witnesses()
            && let meta = self.buffer.meta(event.index)?
            && meta.is_rejected()
            && !meta.fails_auth_events
        {
            self.restrictions.keep_until_full_state(event);
        }
        Ok(())
    }

    /// Call it once the current state has followed the heads.
    pub(crate) fn check_recent_removals(&mut self) -> Result<()> {
        if self.current.is_interim() {
            return Ok(());
        }
        let recent = std::mem::take(&mut self.restrictions.recent_removals);
        recent.into_iter().try_for_each(|removal| self.keep_if_undone(removal))
    }

    /// Keeps a kick or a ban that partial state does not count, since it may have lost to a forgery.
    pub(crate) fn keep_if_undone(&mut self, member: Entry) -> Result<()> {
        let is_out = |it: Entry| matches!(it.membership, Some(Membership::Leave | Membership::Ban));
        if !self.join.is_partial() || !is_out(member) {
            return Ok(());
        }
        if let Some(now) = self.current.state().get(&self.buffer, member.slot)?
            && (is_out(now) || cites(&self.buffer, now, member)?)
        {
            return Ok(());
        }
        let removal = self.buffer.event(member.event)?;
        if removal.target() != Some(removal.sender()) {
            self.restrictions.keep_until_full_state(&removal);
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
                self.restrictions.keep_until_full_state(&event);
            }
        }
        Ok(())
    }

    /// After a re-authorization, only what that has rejected may still be in doubt.
    pub(crate) fn review_rejected_restrictions(&mut self) -> Result<()> {
        let Record::V1 { rejected, .. } = &*self.restrictions.saved;
        let rejected = rejected.clone();
        self.restrictions.forget_rejected();
        rejected
            .into_iter()
            .try_for_each(|it| self.keep_if_one_peer_rejects(&*self.buffer.event(it)?))
    }

    /// An event can stop waiting without a verdict, in several ways. So each turn goes round the list
    /// as far as the next one that does still wait.
    pub(crate) fn prune_restrictions(&mut self) -> Result<()> {
        if !self.join.is_partial() && !self.supplied.awaits_witnesses() {
            self.restrictions.forget_rejected();
        }
        while !self.current.is_interim()
            && let Some(next) = self.restrictions.list.waiting.after(self.restrictions.last_checked)
        {
            self.restrictions.last_checked = Some(next);
            if self.pending.get(&next.event.event_id()).is_some()
                || self.buffer.find_hash(next.event)?.is_some_and(|it| self.shelf.has(it))
            {
                break;
            }
            self.restrictions.list.waiting.remove(next);
        }
        Ok(())
    }
}
