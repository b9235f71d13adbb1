//! Which of a room's servers speak Wade, and which are known not to.
//!
//! A server says so in its key document. A roster is a function of the room's audience and of the
//! documents that we hold, and both can be diffed, so keeping it fresh costs what has changed.

mod survey;

use std::{collections::HashMap, sync::Arc};

use imbl::{OrdSet, ordmap::DiffItem};
use parking_lot::Mutex;
use ruma::{OwnedRoomId, OwnedServerName};
use tokio::sync::watch;
use wade_keys::{Announced, KeyRing};
use wade_protocol::{Extension, ExtensionMode};
use wade_rooms::{Destinations, Room, Status};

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
            if destinations.contains(server) {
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
        kept.roster.clone()
    }

    fn mark_surveyed(&self, room: &Room) {
        if let Some(kept) = self.rooms.lock().get_mut(room.id()) {
            kept.roster.is_surveyed = true;
        }
    }
}
