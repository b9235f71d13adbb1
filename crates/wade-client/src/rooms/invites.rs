//! Whether one of our users may invite somebody now.

use std::sync::Arc;

use ruma::OwnedUserId;
use wade_account_data::check_takes_invites;
use wade_http::{MatrixError, Result};
use wade_limits::{RateLimiter, RateLimits, users};
use wade_store::Store;

use crate::session::Session;

/// Clones share their counts.
#[derive(Clone)]
pub(crate) struct Invites {
    store: Store,
    sent: Arc<RateLimiter<OwnedUserId>>,
}

impl Invites {
    pub(crate) fn new(store: Store, limits: RateLimits) -> Self {
        Self { store, sent: RateLimiter::new(users::INVITES, limits).into() }
    }

    /// Refuses an inviter who is over the rate, and invitees who block invites.
    pub(super) async fn admit(&self, inviter: &Session, invitees: Vec<OwnedUserId>) -> Result<()> {
        if invitees.is_empty() {
            return Ok(());
        }
        // A new room's first events are made together, and are not checked one by one.
        if inviter.servers.bans_user(&inviter.user_id) {
            return Err(MatrixError::forbidden("You are on a ban list that this server follows"));
        }
        if inviter.is_rate_limited() {
            self.sent.check_up_to_a_share(&inviter.user_id, invitees.len())?;
            self.sent.charge(&inviter.user_id, invitees.len());
        }
        self.store
            .read(move |store| invitees.iter().try_for_each(|it| check_takes_invites(store, it)))
            .await
    }
}
