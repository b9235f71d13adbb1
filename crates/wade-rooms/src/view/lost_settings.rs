//! Where a page of history may hide a stricter history visibility that lost in resolution
//! (journal/bugs/a-stricter-setting-that-lost-was-not-noticed.md).
//!
//! Neither the state at our join nor the page need show such a setting. But it is then in the state
//! before one of the events at which the page's branches begin, and a peer can be asked for those.

use std::{collections::HashSet, ops::Range, sync::Arc};

use ruma::{OwnedEventId, OwnedServerName, api::Direction::Backward, events::StateEventType};
use wade_graph::{Event, Graph, HistoryVisibility, Membership, Prefix, Slot};
use wade_store::rooms::{Display, LogIndex};

use super::{StateIds, visibility::MAX_PROFILE_CHANGES};
use crate::{MAX_MODERATORS, Result, View, who_reads::shows_no_stay};

/// So many event IDs take about as many bytes as a page of history.
const CHEAP_LISTS: usize = 2000;
/// With more users than this in the room, we take it that one of them was always there.
const MAX_USERS: usize = 64;

impl View {
    /// The events of a `page` from before `participation` whose states are to be asked for.
    ///
    /// In a large room those cost megabytes each. There it is enough to ask where one of our users may have
    /// been in the room, since anywhere else the peer withholds the content of what was not shared.
    pub fn branches_to_check(
        &self,
        participation: u32,
        page: &[OwnedEventId],
    ) -> Result<Vec<OwnedEventId>> {
        let (ids, mut starts) = (HashSet::<_>::from_iter(page), Vec::new());
        for id in page {
            let Some(event) = self.find(id)? else { continue };
            if !event.prev_events().iter().all(|parent| ids.contains(parent))
                && self.meta(event.index)?.under_full_state.is_none()
            {
                starts.push(id.clone());
            }
        }
        let now = self.status.state;
        let listed = starts.len() * now.known().tally(self, Prefix::ALL)?.entries as usize;
        let is_cheap = !now.is_partial() && listed <= CHEAP_LISTS;
        Ok(if is_cheap || self.was_attended(participation, page)? { starts } else { Vec::new() })
    }

    /// Whether one of our users may have been joined or invited at some event of a `page` from before `participation`.
    pub fn was_attended(&self, participation: u32, page: &[OwnedEventId]) -> Result<bool> {
        let stays = self.stays_before(participation, &[Membership::Join, Membership::Invite])?;
        for id in page.iter().take_while(|_| !stays.is_empty()) {
            if let Some(event) = self.find(id)?
                && stays.iter().any(|stay| stay.contains(&event.depth()))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `message` is history that a peer gave us whole though none of our users was there or invited.
    /// It does so only with what every member may read.
    pub(super) fn was_given_as_shared(&self, message: &Event) -> Result<bool> {
        let status = &self.status;
        let row = self.meta(message.index)?.log_index;
        let Some(at) = row.filter(|&at| at < LogIndex::start_of(at.participation())) else {
            return Ok(false);
        };
        let Some(row) = self.store().log_row(self.number(), at)? else { return Ok(false) };
        let stays =
            || self.stays_before(at.participation(), &[Membership::Join, Membership::Invite]);
        Ok(row.display != Display::Hidden
            && !status.state.is_partial()
            && !status.awaits_witnesses
            && status.restrictions.stricter_settings.is_empty()
            && HistoryVisibility::in_state(self, row.state)? >= HistoryVisibility::Shared
            && (self.has_intact(message.id())?
                || self.shown(self.event(message.index)?)?.redacted_because.is_some())
            && stays()?.iter().all(|stay| !stay.contains(&message.depth())))
    }

    /// Whether this database has had every event that was signed in the room with its key.
    pub fn has_an_unbroken_record(&self) -> Result<bool> {
        let store = self.store();
        Ok(store.time_since_restore()?.is_none()
            && store.import()?.is_none()
            && store.purge_of(self.id())?.is_none())
    }

    /// Who may tell the states for a page that `giver` has given us. A mere member's word opens nothing
    /// that we hold for the sake of an earlier stay (ruling 16).
    pub fn tellers_for(
        &self,
        participation: u32,
        giver: OwnedServerName,
    ) -> Result<Vec<OwnedServerName>> {
        let at_join = self.state_at_start_of(participation)?;
        if self.is_present_witness(&giver)?
            || participation == 1 && shows_no_stay(self, at_join, &self.status.us)?
        {
            return Ok(vec![giver]);
        }
        self.tellers_of_verdicts()
    }

    /// Who may overrule an estimate. A banned user's own server would like to. The sources of
    /// unchecked states come last, since the estimate is their word already.
    pub fn tellers_of_verdicts(&self) -> Result<Vec<OwnedServerName>> {
        let mut witnesses = Vec::new();
        for server in
            self.status.via.iter().cloned().chain(self.moderators_servers(MAX_MODERATORS)?)
        {
            if self.is_present_witness(&server)? && !witnesses.contains(&server) {
                witnesses.push(server);
            }
        }
        witnesses.sort_by_key(|it| self.status.unchecked.values().any(|source| source == it));
        Ok(witnesses)
    }

    /// Whether a peer's list has the history visibility that was in force when `participation` began.
    pub fn has_setting_of(&self, participation: u32, state: &StateIds) -> Result<bool> {
        let slot = Slot::of(StateEventType::RoomHistoryVisibility);
        let at_join = self.state_at_start_of(participation)?;
        let Some(setting) = at_join.map(|it| it.known().get(self, slot)).transpose()?.flatten()
        else {
            return Ok(false);
        };
        Ok(match state {
            StateIds::Whole(events) => events.contains(&setting.hash),
            StateIds::Relative { base, removed, added } => {
                added.contains(&setting.hash)
                    || !removed.contains(&setting.hash)
                        && base.state().get(self, slot)? == Some(setting)
            }
        })
    }

    /// The depths at which a branch may have had one of our users before `participation`, with one of `memberships`.
    fn stays_before(
        &self,
        participation: u32,
        memberships: &[Membership],
    ) -> Result<Vec<Range<u64>>> {
        // A partial state may omit those whom an earlier participation knew.
        let earlier = LogIndex::MIN..LogIndex::floor_of(participation);
        let last = self.store().log(self.number(), earlier, Backward, Display::Hidden, 1)?.pop();
        let first = self.state_at_start_of(participation)?;
        // That of a participation which has ended stays partial, so the present one stands in.
        let stays_partial = first.is_some_and(|it| it.is_partial())
            && participation < self.status.log_end.participation();
        let states = [first, last.map(|row| row.state), stays_partial.then_some(self.status.state)];
        let mut stays = Vec::new();
        for state in states.into_iter().flatten() {
            let ours = state.known().entries(self, Prefix::server(&self.status.us));
            for (nth, entry) in ours.take(MAX_USERS + 1).enumerate() {
                stays.push(match nth {
                    MAX_USERS => 0..u64::MAX,
                    _ => self.stay_until(self.event(entry?.event)?, memberships)?,
                });
            }
        }
        Ok(stays)
    }

    /// From a user's first member event onwards. Their `last` ends nothing, as a branch beside it may be of any length.
    fn stay_until(&self, last: Arc<Event>, memberships: &[Membership]) -> Result<Range<u64>> {
        let line = self.member_line(last, MAX_PROFILE_CHANGES)?;
        let first = line.last().filter(|_| line.len() < MAX_PROFILE_CHANGES);
        let mut held = line.iter().filter_map(|it| it.membership());
        if first.is_some() && !held.any(|it| memberships.contains(&it)) {
            return Ok(0..0);
        }
        Ok(first.map_or(0, |it| it.depth())..u64::MAX)
    }
}
