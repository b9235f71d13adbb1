//! The shape of a room: who descends from whom, and the state before each event.
//!
//! There is no state resolution here. Instead, whoever changes a piece of state has always seen
//! its previous change, and nobody acts on a power that could be taken away meanwhile. Resolving
//! any branches of such a graph gives the newest version of each piece, so the state before an
//! event is a matter of looking up which versions are among its ancestors.

mod ancestry;
mod compose;
pub(crate) mod draft;
mod frontier;
mod queries;

use std::{collections::HashMap, iter::successors, ops::Index as IndexOp, time::Duration};

use ruma::{
    CanonicalJsonObject, OwnedRoomId, UserId,
    events::{StateEventType, TimelineEventType},
    room_version_rules::RoomVersionRules,
};

pub(crate) use self::{
    ancestry::{Ancestry, Position},
    frontier::{Frontier, Node, Parents},
};
use crate::{pdu::Id, server::Rank};

pub(crate) type StateKey = (StateEventType, String);

pub(crate) fn member_key(user: &UserId) -> StateKey {
    (StateEventType::RoomMember, user.to_string())
}

/// A kept event's number. Old messages are not kept, and have only a [`Position`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Index(pub(crate) usize);

impl Index {
    pub(crate) const CREATE: Self = Self(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Membership {
    Joined,
    Invited,
    Banned,
    /// Left or knocking.
    Outside,
}

impl Membership {
    pub(crate) fn in_event(
        kind: &TimelineEventType,
        content: &CanonicalJsonObject,
    ) -> Option<Self> {
        let value = content.get("membership").filter(|_| *kind == TimelineEventType::RoomMember)?;
        Some(match value.as_str()? {
            "join" => Self::Joined,
            "invite" => Self::Invited,
            "ban" => Self::Banned,
            _ => Self::Outside,
        })
    }
}

#[derive(Clone)]
pub(crate) struct Event {
    pub(crate) node: Node,
    pub(crate) origin_server_ts: u64,
    pub(crate) prev_events: Vec<Id>,
    pub(crate) auth_events: Vec<Index>,
    pub(crate) key: Option<StateKey>,
    pub(crate) membership: Option<Membership>,
}

#[derive(Clone)]
pub(crate) struct Graph {
    pub(crate) rules: RoomVersionRules,
    /// Unknown until the create event is made, in the versions that derive it from that.
    room_id: Option<OwnedRoomId>,
    pub(crate) frontier: Frontier,
    next_position: Position,
    /// Each event with the version of the same piece of state that came before it.
    events: Vec<(Event, Option<Index>)>,
    by_id: HashMap<Id, Index>,
    newest: HashMap<StateKey, Index>,
    last_sent: HashMap<Rank, Position>,
}

impl Graph {
    pub(crate) fn new(
        rules: RoomVersionRules,
        room_id: Option<OwnedRoomId>,
        frontier: Frontier,
    ) -> Self {
        Self {
            rules,
            room_id,
            frontier,
            next_position: Position::default(),
            events: Vec::new(),
            by_id: HashMap::new(),
            newest: HashMap::new(),
            last_sent: HashMap::new(),
        }
    }

    pub(crate) fn room_id(&self) -> &OwnedRoomId {
        self.room_id.as_ref().expect("the room has been created")
    }

    /// Gives an event its position and lets it spread from a server.
    pub(crate) fn place(
        &mut self,
        id: Id,
        depth: u64,
        ancestry: Ancestry,
        from: Rank,
        now: Duration,
    ) -> Node {
        let node = Node { id, position: self.next_position, depth, ancestry };
        self.next_position = node.position.next();
        self.frontier.spread(node.clone(), from, now);
        node
    }

    /// Remembers an event of the graph, as every state event must be.
    pub(crate) fn keep(&mut self, event: Event) -> Index {
        let index = Index(self.events.len());
        let replaced = event.key.clone().and_then(|key| self.newest.insert(key, index));
        self.by_id.insert(event.node.id, index);
        self.events.push((event, replaced));
        index
    }

    pub(crate) fn find(&self, id: Id) -> Option<Index> {
        self.by_id.get(&id).copied()
    }

    /// This event and all that were kept after it, parents first.
    pub(crate) fn since(&self, first: Index) -> impl DoubleEndedIterator<Item = Index> {
        (first.0..self.events.len()).map(Index)
    }

    /// The newest version of a piece of state, on whichever branch.
    pub(crate) fn newest(&self, key: &StateKey) -> Option<Index> {
        self.newest.get(key).copied()
    }

    /// The room's current state, in no order.
    pub(crate) fn current_state(&self) -> impl Iterator<Item = (&StateKey, Index)> {
        self.newest.iter().map(|(key, &index)| (key, index))
    }

    /// A piece of state as an event with this ancestry finds it.
    pub(crate) fn lookup(&self, key: &StateKey, ancestry: &Ancestry) -> Option<Index> {
        self.version_within(self.newest(key)?, ancestry)
    }

    /// The version of the same piece of state that this event replaced.
    pub(crate) fn replaced_by(&self, index: Index) -> Option<Index> {
        self.events[index.0].1
    }

    /// The latest among `newest` and the versions before it that is in `ancestry`.
    pub(crate) fn version_within(&self, newest: Index, ancestry: &Ancestry) -> Option<Index> {
        successors(Some(newest), |&index| self.replaced_by(index))
            .find(|&index| ancestry.contains(self[index].node.position))
    }
}

impl IndexOp<Index> for Graph {
    type Output = Event;

    fn index(&self, index: Index) -> &Event {
        &self.events[index.0].0
    }
}
