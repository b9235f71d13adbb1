//! Telling our users' presence to the servers with which a join has them share a room.

use std::{collections::HashMap, mem, time::Duration};

use ruma::{OwnedRoomId, OwnedServerName, UserId};
use tokio::time::sleep;
use wade_http::Result;
use wade_store::change_index::{Kind, Subject};
use wade_tasks::spawn;

use super::{Presence, Users};

/// A busy room is looked at once in this time.
const PAUSE: Duration = Duration::from_secs(1);
/// A server takes no presence from us until our answer to its join has reached it.
const GREET_AGAIN_AFTER: Duration = Duration::from_secs(15);

impl Presence {
    pub(super) async fn follow_joins(self) {
        let (changes, sharing) = (self.0.store.changes(), &self.0.sharing);
        let mut cursor = changes.head();
        let all_rooms = || sharing.all_rooms().into_iter().map(|room| room.id().to_owned());
        let mut told: HashMap<_, _> =
            all_rooms().map(|id| (id.clone(), sharing.servers_in([&*id]))).collect();
        let mut users = Vec::new();
        loop {
            changes.head_after(cursor).await;
            sleep(PAUSE).await;
            let mut rooms = Vec::new();
            let changed = changes.all_changed(mem::replace(&mut cursor, changes.head()));
            if changed.is_none() {
                (rooms, users) = (all_rooms().collect(), self.known_users());
            }
            for change in changed.into_iter().flatten() {
                match change {
                    (Subject::Room(id), kinds) if kinds.has(Kind::Events) => rooms.push(id),
                    (Subject::User(id), kinds) if kinds.has(Kind::Memberships) => users.push(id),
                    _ => {}
                }
            }
            for user in mem::take(&mut users) {
                if self.follow_user(&user).await.is_err() {
                    users.push(user);
                }
            }
            for room in rooms {
                let now = sharing.servers_in([&*room]);
                let before = told.insert(room.clone(), now.clone()).unwrap_or_default();
                let newcomers = Vec::from_iter(now.difference(&before).cloned());
                if !newcomers.is_empty() {
                    spawn(self.clone().greet(room, newcomers));
                }
            }
        }
    }

    async fn follow_user(&self, user: &UserId) -> Result<()> {
        let known = self.0.users.lock().by_id.get(user).map(|entry| entry.rooms.clone());
        match known.filter(|_| user.server_name() == self.0.us) {
            Some(known) if known != self.rooms_of(user).await? => {
                self.announce_own(user).await?;
                self.save_if_possible().await;
                Ok(())
            }
            _ => Ok(()),
        }
    }

    async fn greet(self, room: OwnedRoomId, newcomers: Vec<OwnedServerName>) {
        for pause in [Duration::ZERO, GREET_AGAIN_AFTER] {
            sleep(pause).await;
            let mut servers = self.0.sharing.servers_in([&*room]);
            servers.retain(|server| newcomers.contains(server));
            {
                let Users { by_id, unsaved, .. } = &mut *self.0.users.lock();
                for (user, entry) in by_id {
                    if user.server_name() == self.0.us && entry.rooms.contains(&room) {
                        unsaved.entry(user.clone()).or_default().extend(servers.clone());
                    }
                }
            }
            self.save_if_possible().await;
        }
    }
}
