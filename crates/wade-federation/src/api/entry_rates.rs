//! How often other servers may join, knock and invite. Any stranger may do these, under any number
//! of names, so they are counted by address.

use std::sync::Arc;

use ruma::{OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, ServerName};
use wade_http::MatrixError;
use wade_limits::{Address, Exceeded, RateLimiter, RateLimits, strangers};

/// Clones share their counts.
#[derive(Clone)]
pub(crate) struct EntryRates(Arc<Limiters>);

struct Limiters {
    joins: RateLimiter<Address>,
    joins_to_room: RateLimiter<OwnedRoomId>,
    invites: RateLimiter<Address>,
    invites_from_a_server: RateLimiter<(OwnedUserId, OwnedServerName)>,
    invites_to_a_user: RateLimiter<OwnedUserId>,
}

impl EntryRates {
    pub(crate) fn new(limits: RateLimits) -> Self {
        Self(Arc::new(Limiters {
            joins: RateLimiter::new(strangers::JOINS, limits),
            joins_to_room: RateLimiter::new(strangers::JOINS_TO_ROOM, limits),
            invites: RateLimiter::new(strangers::INVITES, limits),
            invites_from_a_server: RateLimiter::new(strangers::INVITES_FROM_A_SERVER, limits),
            invites_to_a_user: RateLimiter::new(strangers::INVITES_TO_A_USER, limits),
        }))
    }

    /// Runs a join or a knock if the rates allow it. Only one that succeeds counts against the
    /// room, or anybody could use up a private room's share.
    pub(super) async fn join<T, E: From<MatrixError>>(
        &self,
        address: Address,
        room: &RoomId,
        join: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let (Limiters { joins, joins_to_room, .. }, room) = (&*self.0, room.to_owned());
        let allowed = joins_to_room.check(&room, 1).and_then(|()| joins.admit(&address));
        allowed.map_err(MatrixError::from)?;
        join.await.inspect(|_| joins_to_room.charge(&room, 1))
    }

    pub(super) fn invite(&self, address: Address) -> Result<(), Exceeded> {
        self.0.invites.admit(&address)
    }

    /// Only strangers share a total, so that they cannot keep out the servers that our users talk to.
    pub(super) fn invite_of(
        &self,
        user: &OwnedUserId,
        from: &ServerName,
        is_stranger: bool,
    ) -> Result<(), Exceeded> {
        self.0.invites_from_a_server.admit(&(user.clone(), from.to_owned()))?;
        if is_stranger { self.0.invites_to_a_user.admit(user) } else { Ok(()) }
    }
}
