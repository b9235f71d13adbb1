//! Joining each new user to the rooms that the operator has chosen.

use ruma::{OwnedRoomAliasId, OwnedUserId, UserId};
use tokio::sync::broadcast::{Receiver, error::RecvError};
use wade_http::Result;

use super::{Aliases, Memberships};
use crate::lookups::Enquirer;

#[derive(Clone)]
pub(crate) struct FirstRooms {
    pub chosen: Vec<OwnedRoomAliasId>,
    pub aliases: Aliases,
    pub memberships: Memberships,
}

impl FirstRooms {
    /// A registration neither waits for its joins nor fails with them.
    pub(crate) async fn join_each(self, mut newcomers: Receiver<OwnedUserId>) {
        loop {
            match newcomers.recv().await {
                Ok(user) => drop(wade_tasks::spawn(self.clone().join_all(user))),
                Err(RecvError::Lagged(users)) => {
                    tracing::warn!(users, "some new users have joined no rooms")
                }
                Err(RecvError::Closed) => return,
            }
        }
    }

    async fn join_all(self, user: OwnedUserId) {
        for alias in &self.chosen {
            if let Err(error) = self.join(&user, alias.clone()).await {
                tracing::warn!(%user, %alias, "a new user could not join a room: {error}");
            }
        }
    }

    async fn join(&self, user: &UserId, alias: OwnedRoomAliasId) -> Result<()> {
        let (room, via) =
            self.aliases.locate(Enquirer::user(user), alias.into(), Vec::new()).await?;
        self.memberships.join(&room, user, via, [].into()).await
    }
}
