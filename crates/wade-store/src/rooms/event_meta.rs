//! What a room has concluded about each event.

use serde::{Deserialize, Serialize};
use wade_graph::{EventIndex, FullState, PartialState, RoomState, State};

use super::{LogIndex, RoomNumber};
use crate::{
    Batch, Result, Store,
    shelves::Shelf,
    value::{pack, unpack},
};

/// The default, which takes no row, is an outlier that its own auth events allow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Its own auth events do not allow it, or are rejected. No state can change that.
    pub unsound: bool,
    /// The state before it according to a peer, for an event whose parents we do not follow.
    pub told: Option<State>,
    /// It looks older than our join, so it may well have descendants that we do not hold. It
    /// counts through its descendants, never as a head.
    pub presumed_past: bool,
    /// The judgement under partial state. It is kept beside the final one, so that the room can
    /// go on using partial states until the last provisional event is settled.
    pub provisional: Option<Provisional>,
    /// The judgement under full state.
    pub settled: Option<Judgement>,
    pub place: Option<LogIndex>,
    /// The first row whose settled judgement relied on it as an auth event.
    pub first_cited: Option<LogIndex>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Judgement {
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
    pub judgement: Judgement,
    /// The join whose partial state it rests on.
    pub join: EventIndex,
    pub footing: Footing,
}

/// What a provisional state rests on, from the firmer to the shakier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Footing {
    /// Only the resident's word: its answer to our join, and what it has built on since.
    Join,
    /// Also a guess at the state before some event that does not descend from our join.
    Guess,
}

impl Standing {
    /// Whether it is rejected under full state.
    pub fn is_rejected(&self) -> bool {
        self.unsound || self.settled.is_some_and(|settled| settled.verdict == Verdict::Rejected)
    }

    /// The best that is known of the state before the event. `None` for an outlier.
    pub fn state_before(&self) -> Option<RoomState> {
        let full = self.settled.map(|settled| settled.before).or(self.told);
        let partial = self.provisional.map(|provisional| provisional.judgement.before);
        let full = full.map(|state| RoomState::Full(FullState(state)));
        full.or(partial.map(|state| RoomState::Partial(PartialState(state))))
    }
}

impl Store {
    pub fn standing(&self, room: RoomNumber, event: EventIndex) -> Result<Standing> {
        let standing = self.record(Shelf::Standings, room, event.0.into())?;
        standing.map_or(Ok(Standing::default()), |standing| unpack(&standing))
    }
}

impl Batch {
    pub fn set_standing(&mut self, room: RoomNumber, event: EventIndex, standing: &Standing) {
        self.changes.put(Shelf::Standings, room, event.0.into(), pack(standing));
    }
}
