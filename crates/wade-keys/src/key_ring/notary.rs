//! Publishing our own keys, and acting as a notary for other servers' (Server-Server API, "Querying
//! Keys Through Another Server").

use std::{collections::BTreeSet, time::Duration};

use futures_util::future::join_all;
use parking_lot::Mutex;
use ruma::{
    MilliSecondsSinceUnixEpoch as Timestamp, OwnedServerName,
    api::federation::discovery::ServerSigningKeys, serde::Raw,
};
use serde_json::value::RawValue;
use tokio::{
    task,
    time::{self, Instant},
};
use wade_limits::{Address, RateLimiter, RateLimits, strangers::NOTARY_FETCHES};

use super::{
    Asker, KeyRing,
    document::{countersign, publish},
    owners::IfAskedLately,
    queries::MAX_ANSWER_BYTES,
};

/// How long a slow owner may delay the keys that we do hold for the rest of the query.
const OWNER_TIMEOUT: Duration = Duration::from_secs(1);

/// Every server in a room comes for a newcomer's keys within a second, so one signature serves all.
const SIGNED_EVERY: Duration = Duration::from_secs(10);

/// Callers for our key are a crowd while they come more often than this, and for a moment after.
const CALLER_EVERY: Duration = Duration::from_millis(5);
const CROWD_BEGINS: Duration = Duration::from_millis(25);
const CROWD_LASTS: Duration = Duration::from_millis(150);
/// Anybody can call.
const LONGEST_WAY_GIVEN: Duration = Duration::from_secs(3);

/// What a query asks about one server.
pub struct KeyQuery {
    pub server: OwnedServerName,
    /// Each key ID that is asked for, or `None` for any, with the time it should be valid until.
    pub keys: Vec<(Option<String>, Timestamp)>,
}

pub(super) struct Notary {
    /// Our own document, with when it was signed.
    published: Mutex<Option<(Instant, Box<RawValue>)>>,
    /// When the callers so far would have been served, had they come no more often than a few do.
    called_until: Mutex<Instant>,
    fetches: RateLimiter<Address>,
}

impl Notary {
    pub(super) fn new() -> Self {
        let fetches = RateLimiter::new(NOTARY_FETCHES, RateLimits::Enforced);
        Self { published: Mutex::default(), called_until: Instant::now().into(), fetches }
    }
}

impl KeyRing {
    /// For work that has been due `since` then. Waits while a crowd calls for our key, as a large room does
    /// after our join: none of them hears our user before it has that.
    pub async fn give_way_to_callers(&self, since: Instant) {
        loop {
            let end = *self.0.as_notary.called_until.lock() - CROWD_BEGINS;
            let end = end.min(since + LONGEST_WAY_GIVEN);
            if end <= Instant::now() {
                return;
            }
            time::sleep_until(end).await;
        }
    }

    /// For a caller.
    pub fn own_document(&self) -> Box<RawValue> {
        let (now, mut until) = (Instant::now(), self.0.as_notary.called_until.lock());
        *until = (now.max(*until) + CALLER_EVERY).min(now + CROWD_LASTS);
        drop(until);
        let mut published = self.0.as_notary.published.lock();
        published.take_if(|(signed, _)| signed.elapsed() >= SIGNED_EVERY);
        published.get_or_insert_with(|| (Instant::now(), self.sign_own_document())).1.clone()
    }

    fn sign_own_document(&self) -> Box<RawValue> {
        let identity = &self.0.identity;
        let retired = self.0.ring.read(&identity.server_name, |held| {
            Some(held.owners_keys().filter(|key| key.validity.is_retired()).cloned().collect())
        });
        publish(identity, retired.unwrap_or_default(), &self.0.extensions, Timestamp::now())
    }

    /// The documents that we have from the owners themselves. A second-hand key must not gain by our
    /// signature. Anybody may ask, so we fetch only as many as the `caller`'s rate allows, and give
    /// only as many as fit in an answer.
    pub async fn notarize(
        &self,
        queries: Vec<KeyQuery>,
        caller: Address,
    ) -> Result<Vec<Raw<ServerSigningKeys>>, task::JoinError> {
        let stale = queries.iter().filter(|query| !self.has_first_hand(query));
        let stale = stale.take_while(|_| self.0.as_notary.fetches.admit(&caller).is_ok());
        let stale = BTreeSet::from_iter(stale.map(|query| query.server.clone()));
        let slow = self.ask_owners(stale, Asker::NotaryClients, IfAskedLately::BackOff).await;
        join_all(slow.iter().map(|request| request.ends_within(OWNER_TIMEOUT))).await;

        let keys = self.clone();
        let sign = move || {
            let mut room = MAX_ANSWER_BYTES - r#"{"server_keys":[]}"#.len();
            let mut fits = |json: &RawValue| {
                room.checked_sub(json.get().len() + 1).map(|left| room = left).is_some()
            };
            let documents = queries.iter().flat_map(|query| keys.signed_documents(&query.server));
            documents.take_while(|json| fits(json)).map(Raw::from_json).collect()
        };
        task::spawn_blocking(sign).await
    }

    fn has_first_hand(&self, query: &KeyQuery) -> bool {
        let complete = self.0.ring.read(&query.server, |held| {
            Some(query.keys.iter().all(|(id, until)| {
                held.owners_keys().any(|key| match id {
                    Some(id) if key.validity.is_retired() => key.id == *id,
                    Some(id) => key.id == *id && *until <= key.validity.end(),
                    None => *until <= key.validity.end(),
                })
            }))
        });
        complete.unwrap_or(false)
    }

    fn signed_documents(&self, server: &OwnedServerName) -> Vec<Box<RawValue>> {
        if *server == self.0.identity.server_name {
            return vec![self.own_document()];
        }
        let sign = |json: &RawValue| countersign(json, &self.0.identity);
        self.0.ring.read(server, |held| Some(held.documents(sign).to_vec())).unwrap_or_default()
    }
}
