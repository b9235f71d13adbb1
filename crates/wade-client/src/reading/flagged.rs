//! The end of a sync's token, which names the rooms whose last entry had an interim state.
//!
//! No commit need mark the end of that flag, so only the token can say whom to tell.

use std::{collections::BTreeSet, fmt, future};

use futures_util::{StreamExt, stream::FuturesUnordered};
use ruma::RoomId;
use wade_poll::{UserRoom, UserRooms};
use wade_rooms::Room;
use wade_store::rooms::RoomNumber;

/// It keeps tokens short. A further room loses its flag with whatever entry comes next.
const MAX_ROOMS: usize = 64;

#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Flagged(BTreeSet<RoomNumber>);

impl Flagged {
    /// The rest of a token, and this part of it.
    pub(crate) fn split_off(text: &str) -> (&str, Self) {
        let mut parts = text.split('I');
        let rest = parts.next().unwrap_or_default();
        let rooms = parts.take(MAX_ROOMS).filter_map(|it| it.parse().ok().map(RoomNumber));
        (rest, Self(rooms.collect()))
    }

    /// Those of the user's `rooms` that it names, and that they are in.
    fn among<'r>(&self, rooms: &'r UserRooms) -> Vec<&'r Room> {
        if self.0.is_empty() {
            return Vec::new();
        }
        let joined = rooms.by_id.values().filter_map(UserRoom::joined);
        joined.filter(|room| self.0.contains(&room.number())).collect()
    }

    pub(crate) fn until_one_ends(&self, rooms: &UserRooms) -> impl Future<Output = ()> + use<> {
        let has_ended = async |room: Room| drop(room.until(|status| !status.is_interim()).await);
        let mut ends =
            FuturesUnordered::from_iter(self.among(rooms).into_iter().cloned().map(has_ended));
        async move {
            if ends.next().await.is_none() {
                future::pending().await
            }
        }
    }

    /// Keeps those of the user's `rooms` that are still flagged, and gives those that are owed an entry.
    pub(crate) fn take_ended<'r>(&mut self, rooms: &'r UserRooms) -> Vec<&'r RoomId> {
        let is_interim = |room: &&Room| room.watch().borrow().is_interim();
        let (flagged, ended): (Vec<_>, Vec<_>) =
            self.among(rooms).into_iter().partition(is_interim);
        self.0 = flagged.into_iter().map(Room::number).collect();
        ended.into_iter().map(Room::id).collect()
    }

    /// Notes what an entry says.
    pub(crate) fn set(&mut self, room: RoomNumber, is_interim: bool) {
        if !is_interim {
            self.0.remove(&room);
        } else if self.0.len() < MAX_ROOMS {
            self.0.insert(room);
        }
    }
}

impl fmt::Display for Flagged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|room| write!(f, "I{}", room.0))
    }
}
