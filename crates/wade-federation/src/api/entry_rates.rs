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
    arrivals: RateLimiter<Address>,
    arrivals_in_room: RateLimiter<(Address, OwnedRoomId)>,
    joins: RateLimiter<Address>,
    joins_to_room: RateLimiter<OwnedRoomId>,
    invites: RateLimiter<Address>,
    invites_from_a_server: RateLimiter<(OwnedUserId, OwnedServerName)>,
    invites_to_a_user: RateLimiter<OwnedUserId>,
}

impl EntryRates {
    pub(crate) fn new(limits: RateLimits) -> Self {
        Self(Arc::new(Limiters {
            arrivals: RateLimiter::new(strangers::ARRIVALS, limits),
            arrivals_in_room: RateLimiter::new(strangers::ARRIVALS_IN_ROOM, limits),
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
        if self.admits_as_arrival(address, room) {
            return join.await;
        }
        let (Limiters { joins, joins_to_room, .. }, room) = (&*self.0, room.to_owned());
        let allowed = joins_to_room.check(&room, 1).and_then(|()| joins.admit(&address));
        allowed.map_err(MatrixError::from)?;
        join.await.inspect(|_| joins_to_room.charge(&room, 1))
    }

    fn admits_as_arrival(&self, address: Address, room: &RoomId) -> bool {
        let (Limiters { arrivals, arrivals_in_room, .. }, way) =
            (&*self.0, (address, room.to_owned()));
        arrivals_in_room.check(&way, 1).is_ok()
            && arrivals.admit(&address).is_ok()
            && arrivals_in_room.admit(&way).is_ok()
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

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr};

    use futures_util::FutureExt;

    use super::*;

    /// How many of the joins are taken, each from the `n`th address to the `n`th room.
    fn taken(rates: &EntryRates, joins: impl Iterator<Item = (u32, u32)>) -> usize {
        let is_taken = |&(address, room): &(u32, u32)| {
            let address = Address::from(IpAddr::V4(Ipv4Addr::from_bits(0x0b00_0000 + address)));
            let room = RoomId::parse(format!("!room{room}:hub")).unwrap();
            let join = rates.join(address, &room, async { Ok::<_, MatrixError>(()) });
            join.now_or_never().unwrap().is_ok()
        };
        joins.filter(is_taken).count()
    }

    #[test]
    fn one_server_enters_all_the_rooms_of_a_space_at_once() {
        let rates = EntryRates::new(RateLimits::Enforced);
        assert_eq!(taken(&rates, (0..200).map(|room| (1, room))), 200);
    }

    #[test]
    fn a_thousand_servers_follow_an_upgrade_even_during_a_flood_of_its_room() {
        let rates = EntryRates::new(RateLimits::Enforced);
        taken(&rates, (0..1000).map(|n| (n % 10, 1)));
        assert_eq!(taken(&rates, (10..1010).map(|address| (address, 1))), 1000);
    }

    #[test]
    fn an_address_arrives_in_a_room_once_and_in_a_limited_number_of_rooms() {
        let rates = EntryRates::new(RateLimits::Enforced);
        let address = Address::from(IpAddr::from([11, 0, 0, 1]));
        let arrives = |room: &usize| {
            rates.admits_as_arrival(address, &RoomId::parse(format!("!room{room}:hub")).unwrap())
        };
        assert_eq!([0; 300].into_iter().filter(arrives).count(), 1);
        // One more comes back every 14 s.
        assert!((1..1000).filter(arrives).count() < strangers::ARRIVALS.quota.each + 50);
    }
}
