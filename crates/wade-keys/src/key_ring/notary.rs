//! Publishing our own keys, and acting as a notary for other servers'.

use std::{collections::BTreeSet, time::Duration};

use futures_util::future::join_all;
use ruma::{
    MilliSecondsSinceUnixEpoch as Timestamp, OwnedServerName,
    api::federation::discovery::ServerSigningKeys, serde::Raw,
};
use serde_json::value::RawValue;
use tokio::{
    task,
    time::{self, Instant},
};

use super::{
    document::{countersign, publish},
    owners::Question,
};
use crate::KeyRing;

/// Anyone may query, so one query must not make us contact the whole federation.
const MAX_REFRESHED_PER_QUERY: usize = 256;

/// How long a slow owner may delay the keys that we do hold for the rest of the query.
const TIMEOUT: Duration = Duration::from_secs(1);

const SIGNED_EVERY: Duration = Duration::from_secs(10);

/// A server, and for each key ID asked for (or for any) the time it should be valid until.
type Wanted = (OwnedServerName, Vec<(Option<String>, Timestamp)>);

impl KeyRing {
    /// Every server in a room comes for a newcomer's within a second, so it is signed once for all.
    pub fn own_document(&self) -> Box<RawValue> {
        let mut published = self.0.published.lock();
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

    /// Only what we had from the owners themselves: a second-hand key does not gain by our signature.
    pub async fn notarize(
        &self,
        wanted: Vec<Wanted>,
    ) -> Result<Vec<Raw<ServerSigningKeys>>, task::JoinError> {
        let stale = wanted.iter().filter(|wanted| !self.has_first_hand(wanted));
        let stale: BTreeSet<_> =
            stale.take(MAX_REFRESHED_PER_QUERY).map(|(server, _)| server.clone()).collect();
        let timeout = |q: Question| time::timeout_at(q.asked + TIMEOUT, q.ended());
        join_all(self.ask_owners(stale).await.into_iter().map(timeout)).await;

        let keys = self.clone();
        let sign = move || {
            let documents = wanted.iter().flat_map(|(server, _)| keys.signed_documents(server));
            documents.map(Raw::from_json).collect()
        };
        task::spawn_blocking(sign).await
    }

    fn has_first_hand(&self, (server, ids): &Wanted) -> bool {
        let complete = self.0.ring.read(server, |held| {
            Some(ids.iter().all(|(id, until)| {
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
        let held = self.0.ring.read(server, |held| Some(Vec::from_iter(held.documents().cloned())));
        held.iter().flatten().filter_map(|json| countersign(json, &self.0.identity)).collect()
    }
}
