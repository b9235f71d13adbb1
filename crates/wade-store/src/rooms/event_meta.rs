//! What a room has concluded about each event.

use serde::{Deserialize, Serialize};
use wade_graph::{EventIndex, FullState, PartialState, RoomState, State};

use super::{
    LogIndex, RoomNumber,
    grounds::{FullGround, Grounds, PartialGround, StateBefore, StoredGrounds},
};
use crate::{
    Batch, Result, Store,
    tables::Table,
    value::{pack, unpack, unpack_first},
};

/// The default, which takes no row, is an outlier that its own auth events allow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventMeta {
    /// Its own auth events do not allow it, or are rejected. No state can change that.
    pub fails_auth_events: bool,
    /// The state before it according to a peer, for an event whose parents we do not follow.
    pub supplied_state: Option<State>,
    /// It is shallower than our join, so it may have descendants that we do not have. It counts in
    /// the state through its descendants, and never as a head.
    pub below_join: bool,
    /// Its result under partial state. It is kept beside the final one, so that the room can
    /// go on using partial states until the last provisional event is settled.
    pub provisional: Option<Provisional>,
    /// Its result under full state.
    pub under_full_state: Option<AuthResult>,
    /// The row at which it was added to the graph.
    pub log_index: Option<LogIndex>,
    /// The row of a message that was shown before the state there was known.
    pub shown_early: Option<LogIndex>,
    /// It was added to the graph at that row, under partial state, and later taken out again.
    pub was_set_aside: bool,
    /// The first row whose result under full state relied on it as an auth event. A message has one
    /// if anything but its own rows names it by its number, and then it is never removed.
    pub first_cited: Option<LogIndex>,
    /// It is stored after the other fields, unless they [imply](Self::implied_grounds) it.
    #[serde(skip)]
    pub grounds: Grounds,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuthResult {
    pub verdict: Verdict,
    pub before: State,
    pub after: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Accepted,
    Rejected,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provisional {
    pub auth_result: AuthResult,
    /// The join whose partial state it rests on.
    pub join: EventIndex,
    pub provenance: Provenance,
}

/// What a provisional state rests on, from the firmer to the shakier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Provenance {
    /// Only the resident's word: its answer to our join, and what it has built on since.
    Join,
    /// Also a guess at the state before some event that does not descend from our join.
    Assumed,
}

/// A room records a state as full only when it is.
#[expect(clippy::disallowed_methods, reason = "the room has declared it")]
fn declared_full(state: State) -> FullState {
    FullState::declare(state)
}

impl EventMeta {
    /// The state that a peer has supplied for the point before the event.
    pub fn supplied(&self) -> Option<FullState> {
        self.supplied_state.map(declared_full)
    }

    /// The states before and after the event, once it has been authorized under full state.
    pub fn full_states(&self) -> Option<(FullState, FullState)> {
        self.under_full_state.map(|it| (declared_full(it.before), declared_full(it.after)))
    }

    /// Whether the row at `log_index` only shows the event, and so may come before its parents'.
    pub fn is_only_shown_at(&self, log_index: LogIndex) -> bool {
        self.shown_early == Some(log_index) && !self.was_set_aside
    }

    /// Every state that it names. The pattern lists every field, so that a new one is not forgotten:
    /// a state that is missing here would lose its nodes when older events expire.
    #[rustfmt::skip]
    pub fn states(&self) -> impl Iterator<Item = State> + use<> {
        let Self {
            supplied_state, provisional, under_full_state, fails_auth_events: _, below_join: _,
            log_index: _, shown_early: _, was_set_aside: _, first_cited: _, grounds,
        } = *self;
        let results = provisional.map(|it| it.auth_result).into_iter().chain(under_full_state);
        results.flat_map(|it| [it.before, it.after]).chain(supplied_state).chain(grounds.states())
    }

    /// Whether it is rejected under full state.
    pub fn is_rejected(&self) -> bool {
        self.fails_auth_events
            || self
                .under_full_state
                .is_some_and(|under_full_state| under_full_state.verdict == Verdict::Rejected)
    }

    /// The best that is known of the state after the event. `None` for an outlier.
    pub fn state_after(&self) -> Option<State> {
        self.under_full_state.or(self.provisional.map(|it| it.auth_result)).map(|it| it.after)
    }

    /// The best that is known of the state before the event. `None` for an outlier. It may be a guess,
    /// so who reads goes by [`Self::state_for_reading`].
    pub fn state_before(&self) -> Option<RoomState> {
        let full = self
            .under_full_state
            .map(|under_full_state| under_full_state.before)
            .or(self.supplied_state);
        let partial = self.provisional.map(|provisional| provisional.auth_result.before);
        let full = full.map(|state| RoomState::Full(declared_full(state)));
        full.or(partial.map(|state| RoomState::Partial(PartialState::new(state))))
    }

    pub fn state_for_reading(&self) -> StateBefore {
        let Grounds { told, partial, full, .. } = self.grounds;
        match (self.under_full_state.map(|it| (it.before, full)), told, self.provisional) {
            (Some((before, FullGround::Known)), None, _) => {
                StateBefore::Derived(declared_full(before))
            }
            (Some((before, FullGround::Known) | (_, FullGround::Edited { before, .. })), ..)
            | (_, Some(before), _) => StateBefore::Told(declared_full(before)),
            (None, None, Some(it)) if partial == PartialGround::FollowsJoin => {
                StateBefore::Provisional(PartialState::new(it.auth_result.before))
            }
            _ => StateBefore::Unknown,
        }
    }

    pub fn has_known_full_state(&self) -> bool {
        matches!(self.state_for_reading(), StateBefore::Derived(_) | StateBefore::Told(_))
    }

    /// The state after an event in the graph, if the one [before it](Self::state_for_reading) is known.
    pub fn state_after_for_reading(&self) -> Option<RoomState> {
        match self.under_full_state.map(|it| (it.after, self.grounds.full)) {
            Some(
                (after, FullGround::Known | FullGround::LacksAParent)
                | (_, FullGround::Edited { after, .. }),
            ) => Some(RoomState::Full(declared_full(after))),
            Some((_, FullGround::Unknown { .. })) => None,
            None => (self.provisional)
                .filter(|_| self.grounds.partial == PartialGround::FollowsJoin)
                .map(|it| RoomState::Partial(PartialState::new(it.auth_result.after))),
        }
    }

    /// The grounds of nearly every event, which therefore take no room.
    fn implied_grounds(&self) -> Grounds {
        let partial = match self.provisional.map(|it| it.provenance) {
            Some(Provenance::Join) => PartialGround::FollowsJoin,
            Some(Provenance::Assumed) | None => PartialGround::BesideJoin,
        };
        Grounds { told: self.supplied_state, partial, ..Grounds::default() }
    }

    fn pack(&self) -> Vec<u8> {
        match self.grounds == self.implied_grounds() {
            true => pack(self),
            false => pack(&(self, StoredGrounds::V1(self.grounds))),
        }
    }

    pub(super) fn unpack(record: &[u8]) -> Result<Self> {
        let (meta, rest) = unpack_first::<Self>(record)?;
        let grounds = match rest {
            [] => meta.implied_grounds(),
            _ => unpack(rest).map(|StoredGrounds::V1(grounds)| grounds)?,
        };
        Ok(Self { grounds, ..meta })
    }
}

impl Store {
    pub fn meta(&self, room: RoomNumber, event: EventIndex) -> Result<EventMeta> {
        let meta = self.record(Table::EventMeta, room, event.0.into())?;
        meta.map_or(Ok(EventMeta::default()), |meta| EventMeta::unpack(&meta))
    }
}

impl Batch {
    pub fn set_event_meta(&mut self, room: RoomNumber, event: EventIndex, meta: &EventMeta) {
        self.changes.put(Table::EventMeta, room, event.0.into(), meta.pack());
    }
}
