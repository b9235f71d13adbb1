//! Which of a room's servers speak Wade, and which are known not to.
//!
//! A server says so in its key document. A roster is a function of the room's audience and of the
//! documents that we hold, and both can be diffed, so keeping it fresh costs what has changed.

mod survey;

use std::{
    collections::HashMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::Arc,
};

use imbl::{OrdSet, ordmap::DiffItem};
use parking_lot::Mutex;
use ruma::{OwnedRoomId, OwnedServerName};
use tokio::sync::watch;
use wade_keys::{Announced, KeyRing};
use wade_protocol::{Extension, ExtensionMode};
use wade_rooms::{Destinations, OutboxIndex, Room, Status};

pub use self::survey::Survey;

pub type Servers = OrdSet<OwnedServerName>;

/// The other servers in a room, whatever its ACL says. Cloning it costs nothing, and
/// [`OrdSet::diff`] gives what has changed since an earlier one.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    pub(crate) wade: Servers,
    pub(crate) plain: Servers,
    /// We have not asked yet, or they have not answered.
    pub unknown: Servers,
    /// The unknown, while they are still to be asked and most of the known speak Wade.
    pub(crate) likely_wade: Servers,
    /// Whether every unknown server has had a chance to answer since we started.
    is_surveyed: bool,
    /// Whether the room has too many servers for each to push to all. Never without extensions.
    pub(crate) is_large: bool,
    /// Whether it has too many even without those that are known to speak Wade.
    pub(crate) has_many_plain: bool,
}

/// Clones share their rosters.
#[derive(Clone)]
pub struct Rosters {
    keys: KeyRing,
    announced: watch::Receiver<Announced>,
    largest_small: usize,
    rooms: Arc<Mutex<HashMap<OwnedRoomId, Kept>>>,
}

/// A roster, and what it was made from.
#[derive(Default)]
struct Kept {
    roster: Roster,
    destinations: Destinations,
    announced: Announced,
    /// The order in which its servers have appeared since we started.
    arrivals: HashMap<OwnedServerName, u64>,
    changes: u64,
}

impl Rosters {
    pub fn new(keys: KeyRing, extension_mode: ExtensionMode, relay_above: usize) -> Self {
        let largest_small =
            if extension_mode == ExtensionMode::Extended { relay_above } else { usize::MAX };
        Self { announced: keys.announced(), keys, largest_small, rooms: Arc::default() }
    }

    /// The roster as of now.
    pub fn of(&self, room: &Room) -> Roster {
        let mut rooms = self.rooms.lock();
        let (Status { destinations, via, .. }, announced) =
            (room.status(), self.announced.borrow().clone());
        let kept = rooms
            .entry(room.id().to_owned())
            .or_insert_with(|| Kept { announced: announced.clone(), ..Kept::default() });
        let heard = kept.announced.diff(&announced).map(|change| match change {
            DiffItem::Add(server, _)
            | DiffItem::Update { new: (server, _), .. }
            | DiffItem::Remove(server, _) => server,
        });
        let Roster { wade, plain, unknown, likely_wade, is_surveyed, is_large, has_many_plain } =
            &mut kept.roster;
        for server in destinations.changed_since(&kept.destinations).chain(heard) {
            let mut lists = [&mut *wade, &mut *plain, &mut *unknown];
            lists.iter_mut().for_each(|list| drop(list.remove(server)));
            if !destinations.contains(server) {
                kept.arrivals.remove(server);
            } else {
                kept.arrivals.entry(server.clone()).or_insert(kept.changes);
                let [wade, plain, unknown] = lists;
                let speaks_wade = announced.get(server).map(|all| all.contains(&Extension::Gossip));
                speaks_wade
                    .map_or(unknown, |yes| if yes { wade } else { plain })
                    .insert(server.clone());
            }
        }
        *is_large = wade.len() + plain.len() + unknown.len() > self.largest_small;
        *has_many_plain = plain.len() + unknown.len() > self.largest_small;
        // A server that has joined need not guess: its resident knows the room, and is its coordinator.
        let is_guessing = !*is_surveyed && via.is_empty() && plain.len() <= wade.len();
        *likely_wade = if is_guessing { unknown.clone() } else { Servers::new() };
        (kept.destinations, kept.announced) = (destinations, announced);
        kept.changes += 1;
        kept.roster.clone()
    }

    /// Up to `count` of the room's Wade servers: those that our user joined through, and then those
    /// that were there first. No number of names that join later can push one out.
    pub(crate) fn longest_known(&self, room: &Room, count: usize) -> Servers {
        let wade = self.of(room).wade;
        if count == 0 || count >= wade.len() {
            return if count == 0 { Servers::new() } else { wade };
        }
        self.by_standing(room).into_iter().take(count).collect()
    }

    /// The room's Wade servers, in the order of [`Self::longest_known`].
    pub(crate) fn by_standing(&self, room: &Room) -> Vec<OwnedServerName> {
        let (wade, status) = (self.of(room).wade, room.status());
        let (rooms, mut servers) = (self.rooms.lock(), Vec::from_iter(&wade));
        servers.sort_by_cached_key(|&server| {
            let first = status.destinations.owed(server, OutboxIndex(0)..OutboxIndex(u32::MAX));
            let arrival = rooms.get(room.id()).and_then(|kept| kept.arrivals.get(server));
            // Each server breaks ties in its own way, or all would choose the same names.
            let tie = BuildHasherDefault::<DefaultHasher>::new().hash_one((&status.us, server));
            (!status.via.contains(server), first.map(|it| it.start), arrival.copied(), tie)
        });
        servers.into_iter().cloned().collect()
    }

    fn mark_surveyed(&self, room: &Room) {
        if let Some(kept) = self.rooms.lock().get_mut(room.id()) {
            kept.roster.is_surveyed = true;
        }
    }
}
