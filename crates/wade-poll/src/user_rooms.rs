//! The rooms that a user has to do with. They are read once, and kept until a membership changes.

use std::sync::Arc;

use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId};
use wade_graph::Membership;
use wade_rooms::{MembershipRecord, Outside, Result, Room, Rooms};
use wade_store::{
    Store, StreamPosition,
    change_index::{Cursor, Kind, Subject},
};

use crate::{
    invite_rate::InviteRate,
    subscriptions::{Subscription, Subscriptions},
};

pub struct UserRooms {
    pub by_id: RoomsById,
    /// Follows the user, and each room that can still have news for them.
    pub(crate) subscription: Subscription,
    /// The head of the index of changes just before the records were read.
    read_at: Cursor,
    /// The latest position of any record.
    newest: StreamPosition,
}

/// In the order of their IDs. A tree's first node would have space for eleven, which few users need.
pub struct RoomsById(Box<[UserRoom]>);

impl RoomsById {
    fn new(mut rooms: Vec<UserRoom>) -> Self {
        rooms.sort_unstable_by(|a, b| a.record.room_id.cmp(&b.record.room_id));
        Self(rooms.into())
    }

    pub fn get(&self, id: &RoomId) -> Option<&UserRoom> {
        self.0.binary_search_by(|room| (*room.record.room_id).cmp(id)).ok().map(|at| &self.0[at])
    }

    pub fn contains_key(&self, id: &RoomId) -> bool {
        self.get(id).is_some()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&OwnedRoomId, &UserRoom)> + Clone {
        self.keys().zip(self.values())
    }

    pub fn keys(&self) -> impl ExactSizeIterator<Item = &OwnedRoomId> + Clone {
        self.values().map(|room| &room.record.room_id)
    }

    pub fn values(&self) -> impl ExactSizeIterator<Item = &UserRoom> + Clone {
        self.0.iter()
    }
}

pub struct UserRoom {
    user: Arc<OwnedUserId>,
    pub record: MembershipRecord,
    pub source: Source,
    /// The room, if we hold it. The user may have been in it before a membership from outside.
    pub graph: Option<Room>,
    /// An invite that is over its server's rate, and that the user is told of later.
    pub is_excess_invite: bool,
}

/// Where a membership is known from.
pub enum Source {
    Graph(Room),
    Outside(Outside),
}

impl UserRooms {
    /// `None` if one of the rooms cannot be found yet. Going on without it would lose its start.
    pub(crate) fn read(
        store: &Store,
        rooms: &Rooms,
        subscriptions: &Subscriptions,
        invite_rate: &InviteRate,
        user: &UserId,
    ) -> Result<Option<Self>> {
        let read_at = store.changes().head();
        let (mut all, owner) = (Vec::new(), Arc::new(user.to_owned()));
        for mut record in store.memberships(user)? {
            let graph = rooms.get(&record.room_id);
            let is_excess_invite = invite_rate.holds_back(store, user, &record)?;
            let source = match (record.outside.take(), graph.clone()) {
                (Some(outside), _) => Source::Outside(outside),
                (None, Some(room)) => Source::Graph(room),
                (None, None) => return Ok(None),
            };
            all.push(UserRoom { user: owner.clone(), record, source, graph, is_excess_invite });
        }
        let by_id = RoomsById::new(all);
        let newest = by_id.values().map(|room| room.record.position).max().unwrap_or_default();
        let followed = by_id.iter().filter(|(_, room)| room.is_joined() || room.left_early());
        let subjects = followed.map(|(id, _)| Subject::Room(id.clone())).chain([user.into()]);
        let subscription = subscriptions.subscribe(subjects.collect());
        Ok(Some(Self { by_id, subscription, read_at, newest }))
    }

    /// The head of the index of changes, if the records are still exactly those of that moment.
    pub(crate) fn current_at(&self, store: &Store, user: &UserId) -> Option<Cursor> {
        let head = store.changes().head();
        let is_stale = store.changes().changed(&user.into(), self.read_at).has(Kind::Memberships);
        (!is_stale && self.newest <= head.position).then_some(head)
    }

    /// A moment at which the records were exact, however soon they changed again.
    pub(crate) fn exact_at(&self, store: &Store) -> Option<Cursor> {
        // Records keep no past. One that is ahead was read with every commit before its own.
        let position = self.newest.max(self.read_at.position);
        // It is ahead of the head only if its commit failed, and is on the disk all the same.
        (position <= store.changes().head().position).then_some(Cursor { position, ..self.read_at })
    }

    /// Roughly the bytes of memory that it holds, with its subscription.
    pub(crate) fn weight(&self) -> usize {
        const ROOM: usize = 600;
        let outside = self.by_id.values().map(|room| match &room.source {
            Source::Outside(Outside { pdu, stripped_state, .. }) => {
                let state = stripped_state.iter().map(|event| event.json().get().len());
                pdu.get().len() + state.sum::<usize>()
            }
            Source::Graph(_) => 0,
        });
        ROOM * (self.by_id.0.len() + 2) + outside.sum::<usize>()
    }
}

impl UserRoom {
    pub fn user(&self) -> &UserId {
        &self.user
    }

    /// Whether clients list the room as joined. That gives no right.
    pub fn is_joined(&self) -> bool {
        self.record.membership == Membership::Join
    }

    /// Whether the user is in the room, and may hear what goes on there now.
    pub fn is_admitted(&self) -> bool {
        self.joined().is_some()
    }

    /// The room, if the user [is admitted](Self::is_admitted).
    pub fn joined(&self) -> Option<&Room> {
        match &self.source {
            Source::Graph(room) if self.is_joined() && !room.is_held(&self.user) => Some(room),
            _ => None,
        }
    }

    /// Whoever left during partial state may have been shown what a correction takes back.
    pub fn left_early(&self) -> bool {
        matches!(self.record.membership, Membership::Leave | Membership::Ban)
            && self.record.departure.is_some_and(|mark| mark.state.is_partial())
            && !self.record.is_forgotten
    }
}
