//! Closing an account, and opening it again.

use ruma::UserId;
use wade_accounts::{Accounts, Sessions};
use wade_http::Result;
use wade_rooms::Rooms;

use crate::rooms::Memberships;

/// Cheap to clone.
#[derive(Clone)]
pub struct Closing {
    pub(crate) accounts: Accounts,
    pub(crate) memberships: Memberships,
    pub(crate) rooms: Rooms,
    pub(crate) sessions: Sessions,
}

impl Closing {
    /// The sessions end last, so that the user can try again if the server stops halfway.
    pub(crate) async fn by_its_user(&self, user: &UserId, erase: bool) -> Result<()> {
        self.withdraw(user, erase).await?;
        self.deactivate(user).await
    }

    /// The sessions end first, so that the user cannot join the rooms again. It can be repeated.
    pub async fn by_an_admin(&self, user: &UserId, erase: bool) -> Result<()> {
        self.deactivate(user).await?;
        self.withdraw(user, erase).await
    }

    pub async fn undo(&self, user: &UserId) -> Result<()> {
        self.rooms.set_erased(user, false).await?;
        self.accounts.reactivate(user).await
    }

    async fn withdraw(&self, user: &UserId, erase: bool) -> Result<()> {
        if erase {
            self.rooms.set_erased(user, true).await?;
        }
        self.memberships.leave_all(user).await
    }

    async fn deactivate(&self, user: &UserId) -> Result<()> {
        self.sessions.end_with(self.accounts.deactivation(user), user, |_| true).await
    }
}
