//! Taking in the signatures that our users put on their own keys and on each other's.
//!
//! A user's self-signing key signs their devices, their devices sign their master key, and their
//! user-signing key signs other users' master keys. Each signature is checked before it is kept.

use std::collections::BTreeMap;

use ruma::{DeviceId, UserId};
use serde_json::{Value, json, value::RawValue};
use wade_http::{MatrixError, Result};
use wade_limits::encryption as limits;
use wade_store::{Batch, encryption::UserSignature};

use super::{IdentityKeys, UserKeys};
use crate::{checks, peers::ByUser, signed::Signed};

/// Signed copies of keys, by device ID or, for a master key, by the public key.
pub type SignedObjects = ByUser<Copies>;
/// An error for each of those that was not taken.
pub type SignatureFailures = ByUser<BTreeMap<String, Value>>;
type Copies = BTreeMap<String, Box<RawValue>>;

enum Failure {
    UnknownKey,
    InvalidSignature,
}

impl IdentityKeys {
    pub async fn upload_signatures(
        &self,
        signer: &UserId,
        mut signed: SignedObjects,
    ) -> Result<SignatureFailures> {
        if signed.values().map(Copies::len).sum::<usize>() > limits::SIGNATURES_PER_REQUEST {
            return Err(MatrixError::too_large("That is too many signatures at once"));
        }
        let mut failures = SignatureFailures::new();
        if let Some(copies) = signed.remove(signer) {
            failures.insert(signer.to_owned(), self.sign_own_keys(signer, copies).await?);
        }
        for (user, copies) in signed {
            for (name, copy) in copies {
                if let Err(failure) = self.sign_user(signer, &user, &copy).await? {
                    failures.entry(user.clone()).or_default().insert(name, failure.into());
                }
            }
        }
        failures.retain(|_, failures| !failures.is_empty());
        Ok(failures)
    }

    async fn sign_own_keys(
        &self,
        user: &UserId,
        copies: Copies,
    ) -> Result<BTreeMap<String, Value>> {
        let _lock = self.locks.lock(user).await;
        let (before, mut failures) = (self.of_local(user).await?, BTreeMap::new());
        let mut keys = before.clone();
        for (name, copy) in copies {
            if let Err(failure) = sign_own_key(user, &mut keys, &name, &Signed::parse(copy.get())?)
            {
                failures.insert(name, failure.into());
            }
        }
        let mut batch = Batch::default();
        for (device, signed) in keys.devices.iter().filter(|(id, key)| before.devices[*id] != **key)
        {
            batch.set_device_keys(user, device, signed.stored()?);
            batch.change_device_list(user, Some(device));
        }
        if keys.master != before.master {
            batch.set_cross_signing_keys(user, keys.stored_cross_signing_keys()?);
            batch.change_device_list(user, None);
        }
        if !batch.is_empty() {
            self.device_lists.commit(batch).await?;
        }
        Ok(failures)
    }

    async fn sign_user(
        &self,
        signer: &UserId,
        user: &UserId,
        copy: &RawValue,
    ) -> Result<Result<(), Failure>> {
        let master = match self.peers.is_local(user) {
            true => self.of_local(user).await?.master,
            false => self
                .of_remote(signer, vec![user.to_owned()], None)
                .await?
                .0
                .remove(user)
                .and_then(|keys| keys.master),
        };
        let (copy, signing_key) =
            (Signed::parse(copy.get())?, self.of_local(signer).await?.user_signing);
        let master = master.filter(|master| master.is_same_key(&copy));
        let Some((_, master_key)) = master.as_ref().and_then(Signed::signing_key) else {
            return Ok(Err(Failure::UnknownKey));
        };
        let Some((key_id, signature)) = copy.signatures_by(signer, &signing_key).pop() else {
            return Ok(Err(Failure::InvalidSignature));
        };
        [user.as_str(), &master_key, &key_id]
            .into_iter()
            .try_for_each(|name| checks::name("key", name))?;
        let owner = signer.to_owned();
        if self.store.read(move |store| store.count_user_signatures(&owner)).await?
            >= limits::USER_SIGNATURES
        {
            return Err(MatrixError::forbidden("You have signed too many users"));
        }
        let mut batch = Batch::default();
        batch.set_user_signature(signer, user, UserSignature { master_key, key_id, signature });
        batch.report_device_list_to_user(signer, user);
        self.store.commit(batch).await?;
        Ok(Ok(()))
    }
}

/// Copies the right signatures from `copy` to the device key or master key that `name` names.
fn sign_own_key(
    user: &UserId,
    keys: &mut UserKeys,
    name: &str,
    copy: &Signed,
) -> Result<(), Failure> {
    let is_master =
        keys.master.as_ref().and_then(Signed::signing_key).is_some_and(|(_, key)| key == name);
    let (held, signers) = match is_master {
        true => (keys.master.as_mut(), Vec::from_iter(keys.devices.values())),
        false => {
            (keys.devices.get_mut(<&DeviceId>::from(name)), Vec::from_iter(&keys.self_signing))
        }
    };
    let held = held.ok_or(Failure::UnknownKey)?;
    let signatures = copy.signatures_by(user, signers.iter().copied());
    if signatures.is_empty() || !held.is_same_key(copy) {
        return Err(Failure::InvalidSignature);
    }
    if is_master {
        // Nobody can check those of a device that is gone, and they would fill the key.
        held.keep_signatures_of(user, &signers);
    }
    signatures
        .into_iter()
        .for_each(|(key_id, signature)| held.add_signature(user, &key_id, &signature));
    Ok(())
}

impl From<Failure> for Value {
    fn from(failure: Failure) -> Self {
        let (errcode, error) = match failure {
            Failure::UnknownKey => ("M_NOT_FOUND", "There is no such key"),
            Failure::InvalidSignature => {
                ("M_INVALID_SIGNATURE", "The signature is missing or wrong")
            }
        };
        json!({ "errcode": errcode, "error": error })
    }
}
