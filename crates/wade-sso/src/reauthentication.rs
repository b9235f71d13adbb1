//! What a user who is logged in confirms by logging in at their provider again.

use ruma::OwnedUserId;
use serde::{Deserialize, Serialize};

/// What user-interactive authentication guards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub enum Action {
    AddEmail,
    ChangePassword,
    DeactivateAccount,
    DeleteDevices,
    ReplaceCrossSigningKeys,
}

/// A session of user-interactive authentication. Signed, it is its own ID, so nothing is stored for
/// it until the user has confirmed.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct AuthSession {
    pub user: OwnedUserId,
    pub action: Action,
    /// Random, so that a confirmation counts only for the device that asked for it.
    pub(crate) id: String,
    /// The ID of the provider at which the user is to log in.
    pub provider: String,
}
