//! A restart ends everybody's presence. Who had any is saved, so that running clients can be told.

use std::time::Duration;

use ruma::MilliSecondsSinceUnixEpoch;
use tokio::time::Instant;
use wade_http::Result;
use wade_store::{Batch, Store};

use super::{Entry, Presence};

impl Presence {
    /// Shows as offline those of the last run's users of whom this run has not heard.
    pub(super) async fn restore(&self) -> Result<()> {
        for (user, last_active) in self.0.store.read(Store::seen_users).await? {
            let rooms = self.rooms_of(&user).await?;
            let ago = Duration::from_millis(now_ms().saturating_sub(last_active));
            let last_active = Instant::now().checked_sub(ago).unwrap_or_else(Instant::now);
            let mut users = self.0.users.lock();
            if !users.by_id.contains_key(&user) {
                users.by_id.insert(user.clone(), Entry { rooms, last_active, ..Entry::offline() });
                self.touch(&mut users, &user);
            }
        }
        Ok(())
    }

    /// What cannot be saved, as on a full disk, is left for the next call, and fails no sync.
    pub(super) async fn save(&self) {
        let (mut batch, now) = (Batch::default(), now_ms());
        let unsaved = {
            let mut users = self.0.users.lock();
            for user in &users.unsaved {
                match users.by_id.get(user).map(|it| it.last_active.elapsed().as_millis()) {
                    Some(ago) => batch.set_seen_user(user, now.saturating_sub(ago as u64)),
                    None => batch.remove_seen_user(user),
                }
            }
            std::mem::take(&mut users.unsaved)
        };
        if !unsaved.is_empty() && self.0.store.commit(batch).await.is_err() {
            self.0.users.lock().unsaved.extend(unsaved);
        }
    }
}

fn now_ms() -> u64 {
    MilliSecondsSinceUnixEpoch::now().get().into()
}
