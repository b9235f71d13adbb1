//! Having our aliases and our directory follow a room that was upgraded on another server, or by hand.
//!
//! They move once the old room has its tombstone and one of our users is in the new room. Those can
//! come in either order and by any way, so this looks at every room at the start, and then at each that changes.
//! It also shows those rooms to [`Moving`], by which our users follow.

use std::{collections::BTreeMap, mem, time::Duration};

use tokio::time;
use wade_http::Result;
use wade_rooms::{Room, Rooms};
use wade_store::{
    Store,
    change_index::{Kind, Subject},
};

use super::{Aliases, Moving, aliases::Age, predecessor, successors::successor_of};

/// A busy room is looked at once in this time.
const PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct UpgradesElsewhere {
    pub store: Store,
    pub rooms: Rooms,
    pub aliases: Aliases,
    pub moving: Moving,
}

impl UpgradesElsewhere {
    pub(crate) async fn follow(self) {
        let changes = self.store.changes();
        let mut cursor = changes.head();
        let mut due = self.rooms.all();
        loop {
            let by_id = BTreeMap::from_iter(due.drain(..).map(|room| (room.id().to_owned(), room)));
            for room in by_id.into_values() {
                if let Err(error) = self.look_at(&room).await {
                    tracing::debug!(room = %room.id(), "cannot follow an upgrade yet: {error}");
                    due.push(room);
                }
            }
            if due.is_empty() {
                changes.head_after(cursor).await;
            }
            time::sleep(PAUSE).await;
            match changes.all_changed(mem::replace(&mut cursor, changes.head())) {
                None => due = self.rooms.all(),
                Some(changed) => {
                    due.extend(changed.into_iter().filter_map(|change| match change {
                        (Subject::Room(id), kinds) if kinds.has(Kind::Events) => {
                            self.rooms.get(&id)
                        }
                        _ => None,
                    }))
                }
            }
        }
    }

    async fn look_at(&self, room: &Room) -> Result<()> {
        self.moving.look_at(room).await?;
        if let Some(old) = room.read(predecessor).await?.and_then(|id| self.rooms.get(&id)) {
            self.move_on_from(&old).await?;
        }
        self.move_on_from(room).await
    }

    async fn move_on_from(&self, old: &Room) -> Result<()> {
        let Some(new) = self.successor_of(old).await? else { return Ok(()) };
        let followed = old.read(|view| view.store().followed_upgrade(view.id())).await?;
        if followed.as_deref() == Some(new.id()) {
            return Ok(());
        }
        // A later upgrade may have been followed first, and will not be again.
        let (mut chain, mut next) = (vec![old.id().to_owned()], Some(new));
        while let Some(room) = next.filter(|room| chain.iter().all(|id| id != room.id())) {
            chain.push(room.id().to_owned());
            next = self.successor_of(&room).await?;
        }
        self.aliases.move_along(&chain, Age::Old).await
    }

    async fn successor_of(&self, room: &Room) -> Result<Option<Room>> {
        // A provisional tombstone may be forged.
        match room.status().state.is_partial() {
            true => Ok(None),
            false => successor_of(&self.rooms, room).await,
        }
    }
}
