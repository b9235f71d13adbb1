//! One-time and fallback keys, with which one device opens a session to another.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use ruma::{
    DeviceId, OneTimeKeyAlgorithm, OwnedDeviceId, OwnedOneTimeKeyId, OwnedUserId, ServerName,
    UserId, api::federation::keys::claim_keys::v1 as claim, encryption, serde::Raw,
};
use serde::Serialize;
use wade_http::{MatrixError, Result};
use wade_limits::{RateLimiter, RateLimits, encryption as limits};
use wade_store::{
    Batch, Store,
    change_index::Kind,
    encryption::{KeyByDevice, OneTimeKey, WantedKey},
};

use crate::{
    checks,
    json::{each_field, is_shallow_object},
    locks::UserLocks,
    memo::Memo,
    peers::{Answer, ByUser, Failures, Peers},
};

pub type Claims = ByUser<Wanted>;
/// The algorithm of the key that is wanted from each device.
type Wanted = BTreeMap<OwnedDeviceId, OneTimeKeyAlgorithm>;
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
    /// Held from reading a user's keys until the change is on disk, so that none is given twice.
    locks: UserLocks,
    stocks: Memo<KeyStock>,
    claims_by_strangers: Arc<RateLimiter<(OwnedUserId, OwnedDeviceId)>>,
}

impl OneTimeKeys {
    pub(crate) fn new(store: Store, peers: Peers) -> Self {
        let claims_by_strangers =
            RateLimiter::new(limits::CLAIMS_BY_STRANGERS, RateLimits::Enforced).into();
        let (locks, stocks) = (UserLocks::new(), Memo::new(Kind::OneTimeKeys));
        Self { store, peers, locks, stocks, claims_by_strangers }
    }

    /// This blocks.
    pub fn stock(&self, user: &UserId, device: &DeviceId) -> wade_store::Result<KeyStock> {
        self.stocks.get(&self.store, (user, device).into(), || self.read_stock(user, device))
    }

    fn read_stock(&self, user: &UserId, device: &DeviceId) -> wade_store::Result<KeyStock> {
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
        let _lock = self.locks.lock(user).await;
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
    pub async fn claim(
        &self,
        claimer: &UserId,
        claims: Claims,
        wait: Option<Duration>,
    ) -> Result<ClaimAnswer> {
        checks::users(claims.len(), limits::USERS_PER_REQUEST)?;
        let (local, remote) = self.peers.partition(claims);
        let (local, (answers, failures, _turn)) = tokio::join!(
            self.claim_local(local, false),
            self.peers.ask(claimer, remote, wait, claim::Request::new)
        );
        let mut one_time_keys = local?;
        for answer in answers {
            one_time_keys.extend(self.store.read(move |_| in_answer(&answer)).await?);
        }
        Ok(ClaimAnswer { one_time_keys, failures })
    }

    /// Claims our own users' keys for another server.
    pub async fn claim_for(
        &self,
        server: &ServerName,
        claims: Claims,
    ) -> Result<claim::OneTimeKeys> {
        let is_stranger = self.peers.is_stranger(server);
        checks::users(claims.len(), checks::users_per_peer_request(is_stranger))?;
        self.claim_local(self.peers.partition(claims).0, is_stranger).await
    }

    async fn claim_local(&self, claims: Claims, is_stranger: bool) -> Result<claim::OneTimeKeys> {
        let (mut claims, mut claimed) = (claims.into_iter(), claim::OneTimeKeys::new());
        while claims.len() > 0 {
            let part = Claims::from_iter(claims.by_ref().take(limits::CLAIMS_AT_ONCE));
            let _locks = self.locks.lock_each(&Vec::from_iter(part.keys().map(|it| &**it))).await;
            let this = self.clone();
            let (keys, batch) = self.store.read(move |_| this.take(&part, is_stranger)).await?;
            if !batch.is_empty() {
                self.store.commit(batch).await?;
            }
            for ((user, device), key) in keys {
                let id = OwnedOneTimeKeyId::try_from(format!("{}:{}", key.algorithm, key.name));
                let json = Raw::from_json_string(key.json).map_err(MatrixError::internal)?;
                let by_id = [(id.map_err(MatrixError::internal)?, json)].into();
                claimed.entry(user).or_default().insert(device, by_id);
            }
        }
        Ok(claimed)
    }

    /// Each device's oldest one-time key, or its fallback key if it has none to spare, and the
    /// batch that must be on disk before they are given.
    fn take(&self, claims: &Claims, is_stranger: bool) -> Result<(KeyByDevice, Batch)> {
        // Going by the devices that exist bounds the work, however many the claim makes up.
        let devices = self.store.device_ids(claims.keys().map(|user| &**user))?;
        let mut wanted = Vec::<WantedKey>::new();
        for (user, devices) in &devices {
            let named = devices.iter().filter_map(|device| claims[user].get_key_value(device));
            wanted
                .extend(named.map(|(device, algorithm)| (&**user, &**device, algorithm.as_str())));
        }
        let (mut keys, mut batch) = (self.store.oldest_one_time_keys(&wanted)?, Batch::default());
        keys.retain(|device, _| !is_stranger || self.claims_by_strangers.admit(device).is_ok());
        batch.claim_one_time_keys(&keys, limits::CLAIMED_KEYS);

        wanted.retain(|&(user, device, _)| !keys.contains_key(&(user.into(), device.into())));
        for ((user, device), (key, is_used)) in self.store.fallback_keys(&wanted)? {
            if !is_used {
                batch.use_fallback_key(&user, &device, &key);
            }
            keys.insert((user, device), key);
        }
        Ok((keys, batch))
    }
}

/// One key for each device that was asked about. One that is malformed is passed over alone.
fn in_answer(answer: &Answer<Wanted>) -> Result<claim::OneTimeKeys> {
    let mut found = claim::OneTimeKeys::new();
    each_field(answer.json.get(), |section, users| {
        each_field(users.get(), |user, devices| {
            let user = <&UserId>::try_from(user).ok().filter(|_| section == "one_time_keys");
            let Some((user, wanted)) = user.and_then(|it| answer.asked.get_key_value(it)) else {
                return Ok(());
            };
            each_field(devices.get(), |device, keys| {
                each_field(keys.get(), |id, key| {
                    if wanted.contains_key(<&DeviceId>::from(device))
                        && (key.get().starts_with('"') || is_shallow_object(key))
                        && let Ok(id) = OwnedOneTimeKeyId::try_from(id)
                    {
                        let keys = [(id, Raw::from_json(key.to_owned()))].into();
                        found.entry(user.clone()).or_default().insert(device.into(), keys);
                    }
                    Ok(())
                })
            })
        })
    })?;
    Ok(found)
}

/// Keys as they are stored: in a form that is equal whenever their JSON means the same.
fn records(keys: &KeysById) -> Result<Vec<OneTimeKey>> {
    let record = |(id, key): (&OwnedOneTimeKeyId, &Raw<_>)| {
        checks::name("key ID", id.as_str())?;
        checks::size("A one-time key", key.json().get(), limits::ONE_TIME_KEY_BYTES)?;
        let json = checks::shallow(key.json().get())?;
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
    // An upload whose answer was lost comes again, perhaps after some of its keys were claimed.
    let claimed = BTreeSet::from_iter(store.claimed_keys(user, device)?);
    one_time.retain(|key| !held.contains(key) && !claimed.contains(&key.digest()));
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
