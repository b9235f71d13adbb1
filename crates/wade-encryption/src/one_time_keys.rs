//! One-time and fallback keys, with which one device opens a session to another.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use ruma::{
    DeviceId, OneTimeKeyAlgorithm, OwnedDeviceId, OwnedOneTimeKeyId, UserId,
    api::federation::keys::claim_keys::v1 as claim, encryption, serde::Raw,
};
use serde::Serialize;
use serde_json::Value;
use tokio::sync::Mutex;
use wade_http::{MatrixError, Result};
use wade_store::{Batch, Store, encryption::OneTimeKey};

use crate::{
    limits,
    peers::{ByUser, Failures, Peers},
};

/// The algorithm of the key that is wanted from each device.
pub type Claims = ByUser<BTreeMap<OwnedDeviceId, OneTimeKeyAlgorithm>>;
type KeysById = BTreeMap<OwnedOneTimeKeyId, Raw<encryption::OneTimeKey>>;

#[derive(Debug, Serialize)]
pub struct ClaimAnswer {
    one_time_keys: claim::OneTimeKeys,
    failures: Failures,
}

/// What a device needs to know in order to upload more keys in time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyStock {
    /// Unclaimed one-time keys, by algorithm.
    pub counts: BTreeMap<String, u32>,
    /// The algorithms that have a fallback key which nobody has been given.
    pub unused_fallback: Vec<String>,
}

#[derive(Clone)]
pub struct OneTimeKeys {
    store: Store,
    peers: Peers,
    /// Held from reading keys until the change to them is on disk, so that no key is given twice.
    changing: Arc<Mutex<()>>,
}

impl OneTimeKeys {
    pub(crate) fn new(store: Store, peers: Peers) -> Self {
        Self { store, peers, changing: Arc::default() }
    }

    /// This blocks.
    pub fn stock(&self, user: &UserId, device: &DeviceId) -> wade_store::Result<KeyStock> {
        let mut counts = self.store.one_time_key_counts(user, device)?;
        // Some clients take a missing count for "unchanged", and would never upload more.
        counts.entry(OneTimeKeyAlgorithm::SignedCurve25519.to_string()).or_insert(0);
        let fallback = self.store.fallback_key_use(user, device)?.into_iter();
        let unused = fallback.filter_map(|(algorithm, is_used)| (!is_used).then_some(algorithm));
        Ok(KeyStock { counts, unused_fallback: unused.collect() })
    }

    pub async fn upload(
        &self,
        user: &UserId,
        device: &DeviceId,
        one_time: &KeysById,
        fallback: &KeysById,
    ) -> Result<KeyStock> {
        let (one_time, fallback) = (records(one_time)?, records(fallback)?);
        let _changing = self.changing.lock().await;
        let ids = (user.to_owned(), device.to_owned());
        let (user, device) = ids.clone();
        let batch =
            self.store.read(move |store| additions(store, &user, &device, one_time, fallback));
        let batch = batch.await?;
        if !batch.is_empty() {
            self.store.commit(batch).await?;
        }
        let keys = self.clone();
        Ok(self.store.read(move |_| keys.stock(&ids.0, &ids.1)).await?)
    }

    /// Claims keys for one of our users, from any server.
    pub async fn claim(&self, claims: Claims, wait: Option<Duration>) -> Result<ClaimAnswer> {
        limits::check_users(claims.len())?;
        let (local, remote) = self.peers.partition(claims);
        let (local, (answers, failures)) = tokio::join!(
            self.claim_local(local),
            self.peers.ask(remote, wait, claim::Request::new)
        );
        let mut one_time_keys = local?;
        for (server, answer) in answers {
            let keys = answer.one_time_keys.into_iter();
            one_time_keys.extend(keys.filter(|(user, _)| user.server_name() == server));
        }
        Ok(ClaimAnswer { one_time_keys, failures })
    }

    /// Gives each device's oldest one-time key, or its fallback key if it has none left.
    pub async fn claim_local(&self, claims: Claims) -> Result<claim::OneTimeKeys> {
        limits::check_users(claims.len())?;
        let _changing = self.changing.lock().await;
        let (claimed, batch) = self.store.read(move |store| take(store, claims)).await?;
        if !batch.is_empty() {
            self.store.commit(batch).await?;
        }
        Ok(claimed)
    }
}

/// Keys as they are stored: in a form that is equal whenever their JSON means the same.
fn records(keys: &KeysById) -> Result<Vec<OneTimeKey>> {
    let record = |(id, key): (&OwnedOneTimeKeyId, &Raw<_>)| {
        limits::check_name("key ID", id.as_str())?;
        limits::check_size("A one-time key", key.json().get(), limits::ONE_TIME_KEY_BYTES)?;
        let json: Value = serde_json::from_str(key.json().get()).map_err(MatrixError::bad_json)?;
        let (algorithm, name) = (id.algorithm().to_string(), id.key_name().to_string());
        Ok(OneTimeKey { algorithm, name, json: json.to_string() })
    };
    keys.iter().map(record).collect()
}

fn additions(
    store: &Store,
    user: &UserId,
    device: &DeviceId,
    mut one_time: Vec<OneTimeKey>,
    fallback: Vec<OneTimeKey>,
) -> Result<Batch> {
    let held = store.one_time_keys(user, device)?;
    one_time.retain(|key| !held.contains(key));
    if held.len() + one_time.len() > limits::ONE_TIME_KEYS {
        return Err(MatrixError::invalid_param("The device has too many one-time keys"));
    }
    let mut batch = Batch::default();
    for key in one_time {
        if held.iter().any(|old| old.algorithm == key.algorithm && old.name == key.name) {
            // matrix-sdk-crypto recognizes this wording.
            let why = format!("One time key {}:{} already exists", key.algorithm, key.name);
            return Err(MatrixError::invalid_param(why));
        }
        batch.add_one_time_key(user, device, key);
    }
    let mut algorithms = store.fallback_key_use(user, device)?;
    for key in fallback {
        algorithms.insert(key.algorithm.clone(), false);
        batch.set_fallback_key(user, device, key);
    }
    if algorithms.len() > limits::FALLBACK_KEYS {
        return Err(MatrixError::invalid_param("The device has too many fallback keys"));
    }
    Ok(batch)
}

/// The keys to give, and the batch that must be on disk before they are given.
fn take(store: &Store, claims: Claims) -> Result<(claim::OneTimeKeys, Batch)> {
    let (mut claimed, mut batch) = (claim::OneTimeKeys::new(), Batch::default());
    for (user, wanted) in claims {
        // Going by the devices that exist bounds the work, however many the claim makes up.
        for device in store.device_identities(&user)?.into_iter().map(|device| device.device_id) {
            let Some(algorithm) = wanted.get(&device).map(OneTimeKeyAlgorithm::as_str) else {
                continue;
            };
            let key = if let Some(key) = store.oldest_one_time_key(&user, &device, algorithm)? {
                batch.remove_one_time_key(&user, &device, &key);
                key
            } else if let Some(key) = store.fallback_key(&user, &device, algorithm)? {
                batch.use_fallback_key(&user, &device, &key);
                key
            } else {
                continue;
            };
            let id = OwnedOneTimeKeyId::try_from(format!("{}:{}", key.algorithm, key.name));
            let json = Raw::from_json_string(key.json).map_err(MatrixError::internal)?;
            let key = [(id.map_err(MatrixError::internal)?, json)];
            claimed.entry(user.clone()).or_default().insert(device, key.into());
        }
    }
    Ok((claimed, batch))
}
