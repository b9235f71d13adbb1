//! Joining each new user to the rooms that the operator has chosen.

use std::{collections::BTreeSet, time::Duration};

use ruma::{OwnedRoomAliasId, OwnedUserId, UserId};
use tokio::{
    sync::broadcast::{Receiver, error::RecvError},
    time::sleep,
};
use wade_graph::Membership;
use wade_http::{MatrixError, Result};
use wade_store::{Batch, Store};
use wade_tasks::Backoff;

use super::{Aliases, Memberships};
use crate::lookups::Enquirer;

const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_hours(1));

#[derive(Clone)]
pub(crate) struct FirstRooms {
    pub chosen: Vec<OwnedRoomAliasId>,
    pub store: Store,
    pub aliases: Aliases,
    pub memberships: Memberships,
}

impl FirstRooms {
    /// A registration neither waits for its joins nor fails with them. They go on after a restart.
    pub(crate) async fn join_each(self, mut newcomers: Receiver<OwnedUserId>) {
        let mut begun = BTreeSet::new();
        loop {
            let Ok(users) = self.store.read(Store::new_users).await.map(BTreeSet::from_iter) else {
                sleep(BACKOFF.first).await;
                continue;
            };
            for user in users.difference(&begun) {
                drop(wade_tasks::spawn(self.clone().keep_joining(user.clone())));
            }
            begun = users;
            if newcomers.recv().await == Err(RecvError::Closed) {
                return;
            }
        }
    }

    async fn keep_joining(self, user: OwnedUserId) {
        let mut pause = Duration::ZERO;
        while self.join_all(&user).await.is_err() {
            pause = BACKOFF.after(pause);
            sleep(pause).await;
        }
    }

    /// Fails if a join may work later. A refusal is final.
    async fn join_all(&self, user: &UserId) -> Result<()> {
        let may_pass =
            |error: &MatrixError| error.status().is_server_error() || error.status() == 429;
        let mut failure = None;
        for alias in &self.chosen {
            if let Err(error) = self.join(user, alias.clone()).await {
                tracing::warn!(%user, %alias, "a new user could not join a room: {error}");
                failure = failure.or(Some(error).filter(may_pass));
            }
        }
        failure.map_or(Ok(()), Err)?;
        let mut batch = Batch::default();
        batch.remove_new_user(user);
        Ok(self.store.commit(batch).await.map(drop)?)
    }

    async fn join(&self, user: &UserId, alias: OwnedRoomAliasId) -> Result<()> {
        let (room, via) =
            self.aliases.locate(Enquirer::user(user), alias.into(), Vec::new()).await?;
        // Since an earlier try they may have left the room, or lost the right to join any.
        let (owner, id) = (user.to_owned(), room.clone());
        let is_wanted = self.store.read(move |store| -> Result<bool> {
            Ok(store.membership(&owner, &id)?.is_none_or(|it| it.membership != Membership::Leave)
                && store.is_suspended(&owner)? == Some(false))
        });
        if is_wanted.await? {
            self.memberships.join(&room, user, via, [].into()).await?;
        }
        Ok(())
    }
}
