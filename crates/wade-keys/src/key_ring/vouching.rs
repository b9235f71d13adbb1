//! The last resort for a dead server's keys: the word of the room's ordinary members.
//!
//! Members are asked only about a server that is presumed dead, and of which neither we, a notary
//! nor a witness knows any key. A key counts if every member that knows the server lists it. It
//! counts in that one room, and only until a better source says anything about that server. The
//! verifier decides [which events](crate::verify::vouched) it may be used for.

use std::{collections::BTreeSet, time::Duration};

use rand::seq::IteratorRandom;
use ruma::{
    MilliSecondsSinceUnixEpoch as Timestamp, OwnedRoomId, OwnedServerName, RoomId, ServerName,
};
use tokio::time::Instant;
use wade_graph::{Unverified, VerifyKey};
use wade_limits::{
    RateLimiter, RateLimits,
    members::{KEY_QUERIES_TO_MEMBERS, VOUCHED_KEYS},
};

use super::{
    Asker, KeyNeed, KeyRing, KeyUse, held::HeldKeys, queries::Wanted, search::Accounts,
    testimony::Vouched,
};
use crate::Witnesses;

/// How many members are asked beside the one that brought the event.
const OTHERS_ASKED: usize = 8;

/// Longer than any query is given.
const TIMEOUT: Duration = Duration::from_mins(1);

/// The server that has given us an event.
pub(crate) enum Bringer<'a> {
    Member(&'a OwnedServerName),
    Outsider(&'a OwnedServerName),
}

pub(super) struct Vouching {
    presume_dead_after: Duration,
    /// Both are by the member that brought the event. Names are free, so all outsiders are `None`.
    queries: RateLimiter<Option<OwnedServerName>>,
    kept: RateLimiter<Option<OwnedServerName>>,
}

impl Vouching {
    pub(super) fn new(presume_dead_after: Duration) -> Self {
        let [queries, kept] = [KEY_QUERIES_TO_MEMBERS, VOUCHED_KEYS]
            .map(|rate| RateLimiter::new(rate, RateLimits::Enforced));
        Self { presume_dead_after, queries, kept }
    }
}

impl KeyRing {
    /// Whether `room`'s members are all that is left to ask about `server`.
    pub(crate) fn is_for_members_to_know(&self, room: &RoomId, server: &ServerName) -> bool {
        self.0.owners.has_failed_for(server, self.0.vouching.presume_dead_after)
            && self.0.ring.read(server, |held| Some(held.is_unknown_in(room))) != Some(false)
    }

    /// Asks the member that brought an event, and others of our own choosing, for the keys of the
    /// `server` that signed it. The witnesses are asked once more, and any of them overrules the rest.
    pub(crate) async fn ask_members<'a>(
        &self,
        server: &ServerName,
        witnesses: &Witnesses,
        bringer: Bringer<'a>,
        members: impl Iterator<Item = &'a OwnedServerName>,
    ) {
        let (room, Vouching { queries, kept, .. }) = (&witnesses.room, &self.0.vouching);
        let (bringer, payer) = match bringer {
            Bringer::Member(server) => (server, Some(server.clone())),
            Bringer::Outsider(server) => (server, None),
        };
        if kept.check(&payer, 1).is_err() || queries.admit(&payer).is_err() {
            return;
        }
        let others = members.filter(|&it| it != bringer && it != server && !witnesses.includes(it));
        let mut asked = BTreeSet::from_iter(others.sample(&mut rand::rng(), OTHERS_ASKED));
        asked.extend(witnesses.all().chain([bringer]));

        let need = KeyNeed::for_any_key_of(server.to_owned());
        let mut answers = self.query(&[need], asked, Wanted::AllKeys);
        let (mut accounts, deadline) = (Accounts::default(), Instant::now() + TIMEOUT);
        while accounts.add_next(&mut answers, deadline).await.is_some() {}
        let accounts = accounts.0.into_values().flatten();
        let (of_witnesses, of_members): (Vec<_>, Vec<_>) =
            accounts.partition(|account| witnesses.includes(&account.witness));
        if !of_witnesses.is_empty() {
            return self.0.ring.hear(room, server, of_witnesses);
        }

        // That nobody knows the server is of use only for the events that a witness brings.
        let is_news = !of_members.is_empty()
            || witnesses.includes(bringer) && !self.have_members_been_heard(room, server);
        let is_unknown = self.0.ring.read(server, |held| Some(held.is_unknown_in(room)));
        if is_news && is_unknown != Some(false) && kept.admit(&payer).is_ok() {
            let vouched = Vouched::by(of_members);
            tracing::warn!(
                %room, %server, keys = vouched.count(),
                "no notary or witness knows this dead server, so those of its events that need power are left out until one in `federation.notaries` does"
            );
            self.0.ring.update(server, |held| held.take_members_word(room, vouched));
        }
    }

    fn have_members_been_heard(&self, room: &RoomId, server: &ServerName) -> bool {
        self.0.ring.read(server, |held| held.members_word(room).map(drop)).is_some()
    }

    /// Whether everybody has been asked about `server`, and no notary or witness knows it. For a new
    /// event it must also be unreachable just now.
    pub(crate) fn is_beyond_proof(
        &self,
        room: &RoomId,
        server: &ServerName,
        key_use: KeyUse,
    ) -> bool {
        self.have_members_been_heard(room, server)
            && match key_use {
                KeyUse::FirstHandOnly => false,
                KeyUse::NewEvents => self.0.owners.is_unreachable(server),
                KeyUse::OldEvents => true,
            }
    }

    /// Whether `room`'s members have been asked, and none of them knew any key of `server` either.
    pub(crate) fn is_unknown_to_all(&self, room: &RoomId, server: &ServerName) -> bool {
        self.0.ring.read(server, |held| Some(held.members_word(room)?.count())) == Some(None)
    }

    /// The key that `room`'s members vouch for, if it was valid `at` that time.
    pub(crate) fn vouched_key(
        &self,
        room: &RoomId,
        server: &ServerName,
        id: &str,
        at: Timestamp,
    ) -> Option<VerifyKey> {
        self.0.ring.read(server, |held| {
            let key = held.members_word(room)?.key(id)?;
            (at <= key.validity.end()).then_some(key.key)
        })
    }

    /// Whether `server`'s signature on `event` is by a key that its room's members once vouched for.
    pub fn is_signed_with_vouched_key(&self, event: &Unverified, server: &ServerName) -> bool {
        let key = |held: &HeldKeys, id: &str| Some(held.vouched.get(event.room_id())?.key(id)?.key);
        event.is_signed_by(server, |id| self.0.ring.read(server, |held| key(held, id)))
    }

    /// The rooms in which some server is [beyond proof](Self::is_beyond_proof).
    pub fn rooms_with_unproven_servers(&self) -> BTreeSet<OwnedRoomId> {
        let rooms = |_: &ServerName, held: &HeldKeys| {
            let rooms = held.vouched.keys().filter(|room| held.members_word(room).is_some());
            Vec::from_iter(rooms.cloned())
        };
        self.0.ring.gather(rooms).into_iter().collect()
    }

    /// Gives those servers, the notaries and the room's witnesses another chance to speak.
    pub async fn ask_about_unproven_servers(&self, witnesses: &Witnesses) {
        let needs = self.0.ring.gather(|server, held| {
            held.members_word(&witnesses.room).map(|_| KeyNeed::for_any_key_of(server.to_owned()))
        });
        self.search(needs, witnesses, KeyUse::OldEvents, Asker::Rooms).await;
    }
}
