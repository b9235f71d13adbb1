//! Other servers: which of them we know, and asking many of them on behalf of one client.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures_util::future::join_all;
use ruma::{OwnedServerName, OwnedUserId, ServerName, UserId};
use serde::{Deserialize, Deserializer, de::DeserializeOwned};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};
use wade_limits::{Exceeded, RateLimiter, RateLimits, encryption as limits, sizes};
use wade_net::{FederationRequest, Limits, Transport};
use wade_rooms::Rooms;

pub(crate) type ByUser<T> = BTreeMap<OwnedUserId, T>;
/// The servers that did not answer, in the form that clients are told.
pub(crate) type Failures = BTreeMap<OwnedServerName, Value>;

/// Reads a map in a peer's answer. Servers that are written in Go send `null` for an empty one.
pub(crate) fn or_empty<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Option::deserialize(deserializer).map(Option::unwrap_or_default)
}

#[derive(Clone)]
pub(crate) struct Peers {
    server_name: OwnedServerName,
    rooms: Rooms,
    transport: Transport,
    strangers_contacted: Arc<RateLimiter<OwnedUserId>>,
}

impl Peers {
    pub(crate) fn new(server_name: OwnedServerName, rooms: Rooms, transport: Transport) -> Self {
        let strangers_contacted =
            RateLimiter::new(limits::STRANGERS_CONTACTED, RateLimits::Enforced).into();
        Self { server_name, rooms, transport, strangers_contacted }
    }

    pub(crate) fn is_local(&self, user: &UserId) -> bool {
        user.server_name() == self.server_name
    }

    /// Whether `server` shares no room with us.
    pub(crate) fn is_stranger(&self, server: &ServerName) -> bool {
        self.rooms.is_stranger(server)
    }

    /// Charges `user` for those servers of `others` that share no room with us, and gives the ones
    /// that are over the limit.
    pub(crate) fn charge_for_strangers<T>(
        &self,
        user: &UserId,
        others: &ByUser<T>,
    ) -> BTreeMap<OwnedServerName, Exceeded> {
        let mut strangers = BTreeSet::from_iter(others.keys().map(|other| other.server_name()));
        strangers.retain(|server| self.is_stranger(server));
        let user = user.to_owned();
        let refusal = |server: &ServerName| {
            Some((server.to_owned(), self.strangers_contacted.admit(&user).err()?))
        };
        strangers.into_iter().filter_map(refusal).collect()
    }

    /// Charges `user` for those of `servers` that share no room with us: for all of them, or for none.
    pub(crate) fn admit_strangers<'s>(
        &self,
        user: &UserId,
        servers: impl Iterator<Item = &'s ServerName>,
    ) -> Result<(), Exceeded> {
        let strangers = BTreeSet::from_iter(servers.filter(|it| self.is_stranger(it))).len();
        if strangers > 0 {
            self.strangers_contacted.check_up_to_a_share(&user.to_owned(), strangers)?;
            self.strangers_contacted.charge(&user.to_owned(), strangers);
        }
        Ok(())
    }

    /// Our own users, and the others.
    pub(crate) fn partition<T>(&self, users: ByUser<T>) -> (ByUser<T>, ByUser<T>) {
        users.into_iter().partition(|(user, _)| self.is_local(user))
    }

    /// Sends each server the request that `request` makes of its own users. The caller must take
    /// a server's word only for those.
    pub(crate) async fn ask<T, R: FederationRequest, A: DeserializeOwned>(
        &self,
        asker: &UserId,
        users: ByUser<T>,
        wait: Option<Duration>,
        request: fn(ByUser<T>) -> R,
    ) -> (Vec<(OwnedServerName, A)>, Failures) {
        let wait = wait.unwrap_or(limits::DEFAULT_WAIT).min(limits::LONGEST_WAIT);
        let failure = |status: u16| json!({ "status": status, "message": "No usable answer" });
        let refused = self.charge_for_strangers(asker, &users).into_keys();
        let mut failures = Failures::from_iter(refused.map(|server| (server, failure(429))));
        let mut by_server = BTreeMap::<_, ByUser<T>>::new();
        for (user, question) in
            users.into_iter().filter(|(user, _)| !failures.contains_key(user.server_name()))
        {
            by_server.entry(user.server_name().to_owned()).or_default().insert(user, question);
        }
        let mut asking = Vec::new();
        for (turn, (server, users)) in (0..).zip(by_server) {
            let (request, size) = (request(users), Limits::up_to(sizes::DEVICE_KEYS));
            asking.push(async move {
                if turn > 0 {
                    sleep(limits::ASKING_INTERVAL * turn).await;
                }
                let answer = timeout(wait, self.transport.send_raw(&server, request, size)).await;
                let answer = answer.unwrap_or(Err(wade_net::Error::TimedOut)).and_then(|answer| {
                    serde_json::from_slice(answer.body()).map_err(wade_net::Error::bad_answer)
                });
                (server, answer)
            });
        }
        let mut answers = Vec::new();
        for (server, outcome) in join_all(asking).await {
            match outcome {
                Ok(answer) => answers.push((server, answer)),
                Err(error) => {
                    tracing::debug!(%server, %error, "a server did not give its users' keys");
                    let status = error.refusal().map_or(503, |refusal| refusal.status.as_u16());
                    failures.insert(server, failure(status));
                }
            }
        }
        (answers, failures)
    }
}
