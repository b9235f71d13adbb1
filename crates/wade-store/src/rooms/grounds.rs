//! What the state before an event rests on, and so whether it may decide who reads (ruling 16).

use serde::{Deserialize, Serialize};
use wade_graph::{EventIndex, FullState, PartialState, RoomState, State};

use super::LogIndex;

/// The state before an event, as far as it may decide who reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateBefore {
    /// It follows from the states after the event's parents.
    Derived(FullState),
    /// A witness's word as it was told, or what follows from that.
    Told(FullState),
    /// The event descends from our join, and lacks no later ancestor.
    Provisional(PartialState),
    /// There is none, or it rests on an estimate or on a mere member's word.
    Unknown,
}

impl StateBefore {
    pub fn known(self) -> Option<RoomState> {
        match self {
            Self::Derived(state) | Self::Told(state) => Some(RoomState::Full(state)),
            Self::Provisional(state) => Some(RoomState::Partial(state)),
            Self::Unknown => None,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grounds {
    /// The state before the event as a witness told it, or as it was worked out from ancestors that
    /// came after the event.
    pub told: Option<State>,
    /// What its result under partial state rests on, if it has one.
    pub partial: PartialGround,
    /// The same under full state.
    pub full: FullGround,
    /// The guesses before this row no longer make its state unknown. It is, or descends from, an event
    /// that follows all of them and whose state has been settled.
    pub settled_until: Option<LogIndex>,
    /// Its latest ancestor whose state is known, if its own is not. A pending event has one only once
    /// nobody has been able to tell its state, or if it lacks no ancestor.
    pub known_ancestor: Option<EventIndex>,
    /// While it was pending, we held every event between it and known states.
    pub lacks_no_ancestor: bool,
}

/// An event has the greatest of its parents'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PartialGround {
    /// It does not descend from our join, so its state is assumed.
    #[default]
    BesideJoin,
    FollowsJoin,
    /// An ancestor from after our join is missing.
    AfterGap,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FullGround {
    /// The states of its result are the room's.
    #[default]
    Known,
    /// Its result rests on a witness's word that we have edited. These follow from that word unedited.
    Edited { before: State, after: State },
    /// It rests on guesses, of which the latest came to count at this row.
    Unknown { since: LogIndex },
    /// Its result is the room's, and follows from those parents that have a state. Its descendants are read
    /// by that. But its own sender has built on more, so the event itself is not.
    LacksAParent,
}

impl Grounds {
    pub(super) fn states(self) -> impl Iterator<Item = State> {
        let Self {
            told,
            full,
            partial: _,
            settled_until: _,
            known_ancestor: _,
            lacks_no_ancestor: _,
        } = self;
        let unedited = match full {
            FullGround::Edited { before, after } => Some([before, after]),
            FullGround::Known | FullGround::Unknown { .. } | FullGround::LacksAParent => None,
        };
        unedited.into_iter().flatten().chain(told)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum StoredGrounds {
    V1(Grounds),
}
