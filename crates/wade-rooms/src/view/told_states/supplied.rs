//! The events before which the state is a peer's word, and where to check many of them at once.

use std::{collections::HashMap, sync::Arc};

use roaring::{MultiOps, RoaringBitmap};
use ruma::{OwnedEventId, api::Direction};
use wade_graph::{Event, EventIndex, Graph, Membership, Slot, State};
use wade_store::rooms::{Display, EventMeta, FullGround, LogIndex, StateBefore};

use crate::{
    Result, View,
    room_fields::{SUPPLIED_FIELD, SuppliedAt},
    state_settings::moderators_in,
    who_reads::decides_who_reads,
};

/// The heads that a join leaves uncited are merged within seconds, even at hundreds a second.
const ROWS_TO_SEARCH: usize = 8192;

/// An event whose state derives from some peer-supplied states. If a server agrees with us about it,
/// no difference in those states could change the room's.
#[derive(Debug)]
pub struct CommonDescendant {
    pub event: Arc<Event>,
    /// Oldest first.
    pub supplied: Vec<Arc<Event>>,
}

impl View {
    /// The state before `event`, as far as it may decide who reads (ruling 16).
    pub fn state_before(&self, event: EventIndex) -> Result<StateBefore> {
        Ok(self.meta(event)?.state_for_reading())
    }

    /// Whether the state before `event` lacks a parent's say, or is a guess that the witnesses could not replace.
    pub fn no_witness_can_tell(&self, event: EventIndex) -> Result<bool> {
        let meta = self.meta(event)?;
        let is_settled = |since| Some(since) < self.status.guesses.settled_until;
        Ok(!meta.has_known_full_state()
            && match meta.grounds.full {
                FullGround::Unknown { since } => is_settled(since),
                ground => ground == FullGround::LacksAParent,
            })
    }

    /// Whether the witnesses are yet to be heard on some guess.
    pub fn has_unsettled_guess(&self) -> Result<bool> {
        for &guess in self.status.guesses.at.iter().rev() {
            if !self.no_witness_can_tell(guess)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The events at which a guess begins: first those since our join, and of each kind the oldest.
    pub fn guessed(&self) -> Result<Vec<OwnedEventId>> {
        self.unknown_among(self.status.guesses.at.iter())
    }

    /// The heads before which the state is unknown, the newest first.
    pub fn unknown_heads(&self) -> Result<Vec<OwnedEventId>> {
        self.unknown_among(self.status.heads.iter().rev())
    }

    fn unknown_among<'a>(
        &self,
        events: impl Iterator<Item = &'a EventIndex>,
    ) -> Result<Vec<OwnedEventId>> {
        let mut unknown = Vec::new();
        for &event in events {
            let meta = self.meta(event)?;
            unknown.extend((!meta.has_known_full_state()).then_some((event, meta.below_join)));
        }
        unknown.sort_by_key(|&(_, below_join)| below_join);
        let hashes = self.hashes(unknown.into_iter().map(|(event, _)| event))?;
        Ok(hashes.iter().map(|hash| hash.event_id()).collect())
    }

    /// The events before which a peer supplied the state. Every other state is
    /// derived from theirs. The oldest come first and should be compared first: a lie about one can
    /// make us reject events that the true state at a later one has.
    pub fn events_with_supplied_state(&self) -> Result<Vec<Arc<Event>>> {
        let supplied =
            self.cache.store.room_field::<SuppliedAt>(self.cache.number, SUPPLIED_FIELD)?;
        self.oldest_first(supplied.into_iter().flatten())
    }

    /// The first event that clients are shown which descends from as many of `supplied` as any does.
    /// Failing that it is the oldest of them, alone. So is one whose state rejects an old event, since no
    /// later state shows whether a message was accepted, and one that is suspect. `None` only if there are none.
    pub fn common_descendant(&self, supplied: &[EventIndex]) -> Result<Option<CommonDescendant>> {
        let supplied = self.oldest_first(supplied.iter().copied())?;
        let Some(oldest) = supplied.first() else { return Ok(None) };
        let alone = |event: &Arc<Event>| {
            Ok(Some(CommonDescendant { event: event.clone(), supplied: vec![event.clone()] }))
        };
        for event in &supplied {
            if self.status.suspects.contains(&event.index)
                || is_old_and_rejected(&self.meta(event.index)?)
            {
                return alone(event);
            }
        }
        // For each event, the positions in `supplied` of the states behind it.
        let mut behind = HashMap::new();
        for (position, supplied_at) in (0..).zip(&supplied) {
            behind.insert(supplied_at.id().to_owned(), RoaringBitmap::from([position]));
        }

        let (mut best, mut covered) = (oldest.clone(), RoaringBitmap::from([0]));
        let (rest, all) =
            (self.first_row_to_search(&supplied)?..self.status.log_end, Display::Hidden);
        let (store, room) = (&self.cache.store, self.cache.number);
        for row in store.log(room, rest, Direction::Forward, all, ROWS_TO_SEARCH)? {
            if covered.len() == supplied.len() as u64 {
                break;
            }
            let (event, meta) = (self.event(row.event)?, self.meta(row.event)?);
            if meta.supplied_state.is_some() || meta.under_full_state.is_none() {
                continue;
            }
            let reached = event.prev_events().iter().filter_map(|id| behind.get(id)).union();
            if let Some(first) = reached.min().filter(|_| is_old_and_rejected(&meta)) {
                return alone(&supplied[first as usize]);
            }
            if row.display != Display::Hidden && reached.len() > covered.len() {
                (best, covered) = (event.clone(), reached.clone());
            }
            behind.insert(event.id().to_owned(), reached);
        }
        let supplied = covered.iter().map(|position| supplied[position as usize].clone()).collect();
        Ok(Some(CommonDescendant { event: best, supplied }))
    }

    /// Whether a lie in the state that was supplied before `event` could show a message to the wrong
    /// users or servers, though it has lost by the time of a common descendant.
    pub fn decides_who_reads(&self, event: EventIndex) -> Result<bool> {
        let at_join = self.state_at_start_of(self.status.log_end.participation())?;
        decides_who_reads(self, &*self.event(event)?, self.meta(event)?.supplied_state, at_join)
    }

    /// Whether the state that was supplied before `event` has a moderator who is out of the present one. If that
    /// is a lie, it loses in the first merge, and yet a forged ban on the same branch would count and then win.
    pub fn has_a_departed_moderator(&self, event: EventIndex) -> Result<bool> {
        let Some(supplied) = self.meta(event)?.supplied_state else { return Ok(false) };
        for user in moderators_in(&self.cache, self, supplied)?.iter() {
            let is_in = |state: State| -> Result<_> {
                Ok(state
                    .get(self, Slot::member(user))?
                    .is_some_and(|it| it.membership == Some(Membership::Join)))
            };
            if is_in(supplied)? && !is_in(self.status.state.known())? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// No child of one of `events` has an earlier row.
    fn first_row_to_search(&self, events: &[Arc<Event>]) -> Result<LogIndex> {
        let join = LogIndex::start_of(self.status.log_end.participation());
        let mut start = self.status.log_end;
        for event in events {
            // A parent of the join has its row after the join's, and so may any that came under
            // partial state.
            let meta = self.meta(event.index)?;
            let row = meta.log_index.filter(|&row| row > join && meta.provisional.is_none());
            start = start.min(row.unwrap_or(join));
        }
        Ok(start)
    }

    fn oldest_first(&self, events: impl Iterator<Item = EventIndex>) -> Result<Vec<Arc<Event>>> {
        let mut events = events.map(|index| self.event(index)).collect::<Result<Vec<_>>>()?;
        events.sort_by_key(|event| event.depth());
        Ok(events)
    }
}

/// By the state before it, which derives from a peer's word alone.
fn is_old_and_rejected(meta: &EventMeta) -> bool {
    meta.below_join && meta.is_rejected() && !meta.fails_auth_events
}
