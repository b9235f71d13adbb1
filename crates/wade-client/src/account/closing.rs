//! Closing an account, and opening it again.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use ruma::{OwnedRoomId, OwnedUserId, UserId};
use tokio::{sync::Notify, time::timeout};
use wade_accounts::{Accounts, Logout, Sessions};
use wade_http::Result;
use wade_rooms::Rooms;
use wade_store::Store;
use wade_tasks::Backoff;

use crate::rooms::Memberships;

/// The longest pause is also how often we look while nothing fails: a join can end late.
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), LONGEST_PAUSE);
const LONGEST_PAUSE: Duration = Duration::from_mins(10);
/// How long a request waits for the leaves, which go on without it.
const PATIENCE: Duration = Duration::from_secs(20);
const LEAVES_AT_ONCE: usize = 16;

/// Cheap to clone.
#[derive(Clone)]
pub struct Closing {
    pub(crate) accounts: Accounts,
    pub(crate) memberships: Memberships,
    pub(crate) rooms: Rooms,
    pub(crate) sessions: Sessions,
    pub(crate) store: Store,
    /// Told when a request has not left all its rooms.
    pub(crate) unfinished: Arc<Notify>,
}

impl Closing {
    /// The sessions end before the rooms are left, so that the user cannot join them again. The closed
    /// account is itself the record of the leaves that are owed. It can be repeated.
    pub async fn close(&self, user: &UserId, erase: bool) -> Result<()> {
        if erase {
            self.rooms.set_erased(user, true).await?;
        }
        self.sessions.end_with(self.accounts.deactivation(user), user, Some(Logout::All)).await?;
        let (this, user) = (self.clone(), user.to_owned());
        let leaving = wade_tasks::spawn(async move {
            if this.leave_rooms_of(user).await.is_err() {
                this.unfinished.notify_one();
            }
        });
        timeout(PATIENCE, leaving).await.ok();
        Ok(())
    }

    /// Keeps making the leaves that an error or a restart has prevented.
    pub(crate) async fn finish_leaving(self) {
        let mut pause = Duration::ZERO;
        loop {
            let leaving = async {
                self.leave_all(self.store.read(Store::rooms_of_deactivated_users).await?).await
            };
            let has_failed = leaving
                .await
                .inspect_err(|error| {
                    tracing::warn!("a deactivated user's leave will be tried again: {error}");
                })
                .is_err();
            pause = if has_failed { BACKOFF.after(pause) } else { Duration::ZERO };
            timeout(if has_failed { pause } else { LONGEST_PAUSE }, self.unfinished.notified())
                .await
                .ok();
        }
    }

    pub async fn undo(&self, user: &UserId) -> Result<()> {
        self.rooms.set_erased(user, false).await?;
        self.accounts.reactivate(user).await
    }

    /// Those that have ended are included, since a knock can follow one.
    async fn leave_rooms_of(&self, user: OwnedUserId) -> Result<()> {
        let owner = user.clone();
        let records = self.store.read(move |store| store.memberships(&owner)).await?;
        self.leave_all(records.into_iter().map(|it| (user.clone(), it.room_id)).collect()).await
    }

    /// One room that cannot be left must not keep anybody in the others.
    async fn leave_all(&self, stays: Vec<(OwnedUserId, OwnedRoomId)>) -> Result<()> {
        let leaves = stream::iter(stays).map(|(user, room)| self.leave(user, room));
        leaves.buffer_unordered(LEAVES_AT_ONCE).collect::<Vec<_>>().await.into_iter().collect()
    }

    /// Unless the account has been opened again.
    async fn leave(&self, user: OwnedUserId, room: OwnedRoomId) -> Result<()> {
        let owner = user.clone();
        match self.store.read(move |store| store.account(&owner)).await? {
            Some(account) if account.is_deactivated => {
                self.memberships.leave(&room, &user, None).await
            }
            _ => Ok(()),
        }
    }
}
