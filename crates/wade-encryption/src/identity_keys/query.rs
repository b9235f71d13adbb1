//! Answering our users' questions about identity keys.

use std::{collections::BTreeMap, time::Duration};

use ruma::{OwnedDeviceId, OwnedUserId, UserId, api::federation::keys::get_keys::v1 as query};
use serde::Serialize;
use wade_http::Result;
use wade_limits::encryption as limits;
use wade_store::Store;

use super::{IdentityKeys, Names, UserKeys};
use crate::{
    checks,
    peers::{ByUser, Failures},
    signed::Signed,
};

/// The devices that are wanted of each user. An empty list stands for all of them.
pub type KeyQuery = ByUser<Vec<OwnedDeviceId>>;

/// The answer to a query, for a client or a server.
#[derive(Debug, Default, Serialize)]
pub struct KeysAnswer {
    device_keys: ByUser<BTreeMap<OwnedDeviceId, Signed>>,
    master_keys: ByUser<Signed>,
    self_signing_keys: ByUser<Signed>,
    user_signing_keys: ByUser<Signed>,
    failures: Failures,
}

impl KeysAnswer {
    pub(super) fn add(&mut self, user: OwnedUserId, mut keys: UserKeys, wanted: &[OwnedDeviceId]) {
        keys.devices.retain(|device, _| wanted.is_empty() || wanted.contains(device));
        self.master_keys.extend(keys.master.map(|key| (user.clone(), key)));
        self.self_signing_keys.extend(keys.self_signing.map(|key| (user.clone(), key)));
        self.device_keys.insert(user, keys.devices);
    }
}

impl IdentityKeys {
    /// Answers one of our own users, asking other servers if need be.
    pub async fn query(
        &self,
        asker: &UserId,
        query: KeyQuery,
        wait: Option<Duration>,
    ) -> Result<KeysAnswer> {
        checks::users(query.len(), limits::USERS_PER_REQUEST)?;
        let (local, remote) = self.peers.partition(query);
        let (mut found, failures) =
            self.of_remote(asker, remote.keys().cloned().collect(), wait).await?;
        let asker = asker.to_owned();
        let answer = move |store: &Store| {
            let mut answer = KeysAnswer { failures, ..KeysAnswer::default() };
            let users = Vec::from_iter(local.keys().map(|user| &**user));
            found.extend(UserKeys::load_each(store, &users, Names::Shown)?);
            add_signatures_of(&asker, store, &mut found)?;
            for (user, wanted) in local.into_iter().chain(remote) {
                let Some(mut keys) = found.remove(&user) else { continue };
                if user == asker {
                    answer
                        .user_signing_keys
                        .extend(keys.user_signing.take().map(|key| (user.clone(), key)));
                }
                answer.add(user, keys, &wanted);
            }
            Ok(answer)
        };
        self.store.read(answer).await
    }

    /// The keys of other servers' users. Those whose servers fail are left out, unless we have a copy.
    pub(super) async fn of_remote(
        &self,
        asker: &UserId,
        users: Vec<OwnedUserId>,
        wait: Option<Duration>,
    ) -> Result<(ByUser<UserKeys>, Failures)> {
        let (mut found, mut missing) = self.device_lists.cached(asker, users).await?;
        let all_devices = missing.keys().map(|user| (user.clone(), Vec::new())).collect();
        let (answers, failures, _turn) =
            self.peers.ask(asker, all_devices, wait, query::Request::new).await;
        for answer in answers {
            for (user, keys) in self.store.read(move |_| UserKeys::in_answer(answer)).await? {
                if let Some((vacancy, keys)) = missing.remove(&user).flatten().zip(keys.as_ref()) {
                    vacancy.fill(keys.clone());
                }
                found.insert(user, keys.unwrap_or_default());
            }
        }
        missing.retain(|user, _| failures.contains_key(user.server_name()));
        if !missing.is_empty() {
            let users = missing.into_keys().collect();
            found.extend(self.device_lists.cached_before_renames(asker, users).await?);
        }
        Ok((found, failures))
    }
}

/// Adds `signer`'s signatures to the others' master keys, unless they were made on earlier ones.
fn add_signatures_of(signer: &UserId, store: &Store, found: &mut ByUser<UserKeys>) -> Result<()> {
    let others = found.iter().filter(|(user, keys)| **user != *signer && keys.master.is_some());
    for (user, signed) in store.user_signatures(signer, others.map(|(user, _)| &**user))? {
        if let Some(master) = found.get_mut(&user).and_then(|keys| keys.master.as_mut())
            && master.signing_key().is_some_and(|(_, key)| key == signed.master_key)
        {
            master.add_signature(signer, &signed.key_id, &signed.signature);
        }
    }
    Ok(())
}
