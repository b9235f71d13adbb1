//! Saving presence, so that it outlasts a restart.
//!
//! Devices are not saved, so a user of ours who does not sync again goes offline at the next check.

use std::{collections::BTreeSet, mem, time::Duration};

use ruma::{MilliSecondsSinceUnixEpoch, OwnedServerName, UserId};
use tokio::time::Instant;
use wade_edus::PRESENCE_LIFETIME;
use wade_http::Result;
use wade_store::{Batch, Store, seen_users::SeenUser};

use super::{Entry, Presence, Users};

/// Each change, with the servers that are to be told.
type News = Vec<(SeenUser, BTreeSet<OwnedServerName>)>;

impl Presence {
    /// Brings back those of the last run's users of whom this run has not heard.
    pub(super) async fn restore(&self) -> Result<()> {
        for seen in self.0.store.read(Store::seen_users).await? {
            self.bring_back(seen).await?;
        }
        Ok(())
    }

    /// For a request that may have come before [`Self::restore`] has reached its user.
    pub(super) async fn restore_user(&self, user: &UserId) -> Result<()> {
        if self.0.users.lock().by_id.contains_key(user) {
            return Ok(());
        }
        let user = user.to_owned();
        match self.0.store.read(move |store| store.seen_user(&user)).await? {
            Some(seen) => self.bring_back(seen).await,
            None => Ok(()),
        }
    }

    async fn bring_back(&self, seen: SeenUser) -> Result<()> {
        let SeenUser { user_id, last_active, state, status, exchanged } = seen;
        let (rooms, last_active) = (self.rooms_of(&user_id).await?, from_ms(last_active));
        let last_active = last_active.unwrap_or_else(Instant::now);
        let mut entry = Entry { rooms, last_active, status, ..Entry::offline() };
        if let Some(exchanged) = from_ms(exchanged).filter(|it| it.elapsed() <= PRESENCE_LIFETIME) {
            (entry.state, entry.exchanged) = (state, exchanged);
        }
        let mut users = self.0.users.lock();
        if !users.by_id.contains_key(&user_id) {
            users.by_id.insert(user_id.clone(), entry);
            self.touch(&mut users, &user_id);
        }
        Ok(())
    }

    /// Commits every change so far and then tells other servers, or leaves them for the next call.
    pub(super) async fn save(&self) -> Result<()> {
        let Self(shared) = self.clone();
        // In a task of its own, since the caller may be a request that is dropped.
        let saving = wade_tasks::spawn(async move {
            let _turn = shared.saving.lock().await;
            let ((batch, news), unsaved) = {
                let mut users = shared.users.lock();
                (users.changes(), mem::take(&mut users.unsaved))
            };
            if unsaved.is_empty() {
                return Ok(());
            }
            shared.sharing.commit_presence(batch, news).await.inspect_err(|_| {
                for (user, servers) in unsaved {
                    shared.users.lock().unsaved.entry(user).or_default().extend(servers);
                }
            })
        });
        wade_tasks::joined(saving).await
    }

    /// A full disk must fail no sync.
    pub(super) async fn save_if_possible(&self) {
        if let Err(error) = self.save().await {
            tracing::debug!(%error, "presence cannot be saved yet");
        }
    }
}

impl Users {
    fn changes(&self) -> (Batch, News) {
        let (mut batch, mut news) = (Batch::default(), News::new());
        for (user, servers) in &self.unsaved {
            let Some(entry) = self.by_id.get(user) else {
                batch.remove_seen_user(user);
                continue;
            };
            let seen = SeenUser {
                user_id: user.clone(),
                last_active: to_ms(entry.last_active),
                state: entry.state.clone(),
                status: entry.status.clone(),
                exchanged: to_ms(entry.exchanged),
            };
            news.extend((!servers.is_empty()).then(|| (seen.clone(), servers.clone())));
            batch.set_seen_user(seen);
        }
        (batch, news)
    }
}

fn to_ms(time: Instant) -> u64 {
    now_ms().saturating_sub(time.elapsed().as_millis() as u64)
}

fn from_ms(time: u64) -> Option<Instant> {
    Instant::now().checked_sub(Duration::from_millis(now_ms().saturating_sub(time)))
}

fn now_ms() -> u64 {
    MilliSecondsSinceUnixEpoch::now().get().into()
}
