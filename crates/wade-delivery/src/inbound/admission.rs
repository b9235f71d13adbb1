//! How much may be on its way into a room at once. Beyond that, senders are told to wait.
//!
//! The bounds are for each room and for each origin in it, so that a flood in one room, or from
//! one server, takes nothing from the others.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};
use tokio::sync::Notify;
use wade_limits::{
    Exceeded,
    members::{ALWAYS_WELCOME_BYTES, ARRIVING_IN_ROOM_BYTES, ARRIVING_TRANSACTIONS},
};

/// Clones share their counts.
#[derive(Clone, Default)]
pub(super) struct Admission(Arc<Mutex<HashMap<OwnedRoomId, Load>>>);

#[derive(Default)]
struct Load {
    bytes: usize,
    by_origin: HashMap<OwnedServerName, usize>,
    has_shrunk: Arc<Notify>,
}

/// Counts against its room and origin until it is dropped.
pub(super) struct Ticket<'a> {
    admission: &'a Admission,
    room: &'a RoomId,
    origin: &'a ServerName,
    bytes: usize,
}

impl Admission {
    pub(super) fn admit<'a>(
        &'a self,
        room: &'a RoomId,
        origin: &'a ServerName,
        bytes: usize,
    ) -> Option<Ticket<'a>> {
        let mut rooms = self.0.lock();
        let load = rooms.entry(room.to_owned()).or_default();
        let waiting = load.by_origin.get(origin).copied().unwrap_or(0);
        // A server's first may fill the room, but its further ones leave half to the others.
        let is_welcome = match waiting {
            0 => load.has_space_for_a_first(bytes),
            1..ARRIVING_TRANSACTIONS => load.bytes + bytes <= ARRIVING_IN_ROOM_BYTES / 2,
            _ => false,
        };
        if !is_welcome {
            Exceeded::counted("arriving_in_room", Duration::ZERO);
        }
        is_welcome.then(|| {
            load.bytes += bytes;
            load.by_origin.insert(origin.to_owned(), waiting + 1);
            Ticket { admission: self, room, origin, bytes }
        })
    }

    /// For a server that takes a refusal for an outage. It waits for others' transactions, and is refused only for its own.
    pub(super) async fn admit_in_turn<'a>(
        &'a self,
        room: &'a RoomId,
        origin: &'a ServerName,
        bytes: usize,
    ) -> Option<Ticket<'a>> {
        let is_alone = |load: &Load| !load.by_origin.contains_key(origin);
        if !self.0.lock().get(room).is_none_or(is_alone) {
            return self.admit(room, origin, bytes);
        }
        let mut ticket = self.admit(room, origin, 0)?;
        loop {
            let has_shrunk = {
                let mut rooms = self.0.lock();
                let load = rooms.get_mut(room)?;
                if load.has_space_for_a_first(bytes) {
                    (load.bytes, ticket.bytes) = (load.bytes + bytes, bytes);
                    return Some(ticket);
                }
                load.has_shrunk.clone().notified_owned()
            };
            has_shrunk.await;
        }
    }
}

impl Load {
    fn has_space_for_a_first(&self, bytes: usize) -> bool {
        self.bytes < ARRIVING_IN_ROOM_BYTES || bytes <= ALWAYS_WELCOME_BYTES
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let mut rooms = self.admission.0.lock();
        let Some(load) = rooms.get_mut(self.room) else { return };
        load.bytes -= self.bytes;
        if load.bytes < ARRIVING_IN_ROOM_BYTES {
            load.has_shrunk.notify_waiters();
        }
        match load.by_origin.get_mut(self.origin) {
            Some(waiting @ 2..) => *waiting -= 1,
            _ => drop(load.by_origin.remove(self.origin)),
        }
        if load.by_origin.is_empty() {
            rooms.remove(self.room);
        }
    }
}

#[cfg(test)]
mod tests {
    use ruma::{room_id, server_name};

    use super::*;

    const FULL_TRANSACTION: usize = 50 * 65_536;

    #[test]
    fn a_flood_from_one_server_leaves_room_for_the_others() {
        let (admission, room) = (Admission::default(), room_id!("!busy:hub"));
        for bytes in [100, 100_000, FULL_TRANSACTION] {
            let flood = (0..100).map(|_| admission.admit(room, server_name!("flood"), bytes));
            let flood = Vec::from_iter(flood.flatten());
            assert!((1..=ARRIVING_TRANSACTIONS).contains(&flood.len()));
            assert!(admission.admit(room, server_name!("other"), FULL_TRANSACTION).is_some());
        }
        assert!(admission.0.lock().is_empty());
    }

    #[test]
    fn a_flood_from_many_servers_is_bounded_and_stays_in_its_room() {
        let (admission, room) = (Admission::default(), room_id!("!busy:hub"));
        let names = Vec::from_iter((0..100).map(|n| ServerName::parse(format!("s{n}")).unwrap()));
        let flood = Vec::from_iter(names.iter().flat_map(|n| admission.admit(room, n, 1 << 20)));
        assert_eq!(flood.len(), ARRIVING_IN_ROOM_BYTES >> 20);

        assert!(admission.admit(room, server_name!("modest"), 1000).is_some());
        assert!(admission.admit(room_id!("!calm:hub"), &names[0], FULL_TRANSACTION).is_some());
    }

    #[tokio::test]
    async fn a_plain_member_waits_for_a_full_room_and_is_refused_only_for_its_own_flood() {
        let (admission, room) = (Admission::default(), room_id!("!busy:hub"));
        let full = admission.admit(room, server_name!("other"), ARRIVING_IN_ROOM_BYTES);
        let push = || admission.admit_in_turn(room, server_name!("plain"), FULL_TRANSACTION);
        let mut first = std::pin::pin!(push());
        assert!(futures_util::FutureExt::now_or_never(&mut first).is_none());
        assert!(push().await.is_none());

        drop(full);
        assert!(first.await.is_some());
        assert!(admission.0.lock().is_empty());
    }
}
