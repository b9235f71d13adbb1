//! All the identity keys of one user.

use std::collections::BTreeMap;

use ruma::{OwnedDeviceId, UserId};
use wade_http::Result;
use wade_limits::encryption as limits;
use wade_store::{Store, encryption::CrossSigningKeys};

use crate::{
    json::each_field,
    peers::{Answer, ByUser},
    signed::Signed,
};

/// Roughly what a key takes in memory beside its text.
const KEY_OVERHEAD: usize = 128;

#[derive(Clone, Debug, Default)]
pub(crate) struct UserKeys {
    pub devices: BTreeMap<OwnedDeviceId, Signed>,
    pub master: Option<Signed>,
    pub self_signing: Option<Signed>,
    /// Only its owner is shown this one.
    pub user_signing: Option<Signed>,
}

impl UserKeys {
    /// The keys of one of our own users.
    pub(crate) fn load(store: &Store, user: &UserId) -> Result<Self> {
        let mut devices = BTreeMap::new();
        for device in store.device_identities(user)? {
            if let Some(mut keys) = Signed::parse_if_any(device.keys.as_deref())? {
                keys.set_display_name(device.display_name);
                devices.insert(device.device_id, keys);
            }
        }
        let keys = store.cross_signing_keys(user)?;
        Ok(Self {
            devices,
            master: Signed::parse_if_any(keys.master.as_deref())?,
            self_signing: Signed::parse_if_any(keys.self_signing.as_deref())?,
            user_signing: Signed::parse_if_any(keys.user_signing.as_deref())?,
        })
    }

    /// The same for another server. A device's name often tells its owner's name and their hardware.
    pub(crate) fn load_without_names(store: &Store, user: &UserId) -> Result<Self> {
        let mut keys = Self::load(store, user)?;
        keys.devices.values_mut().for_each(|device| device.set_display_name(None));
        Ok(keys)
    }

    /// Roughly the memory that the keys take.
    pub(crate) fn bytes(&self) -> usize {
        let keys = self.devices.values().chain(&self.master).chain(&self.self_signing);
        keys.map(|key| key.json().len() + KEY_OVERHEAD).sum()
    }

    pub(crate) fn stored_cross_signing_keys(&self) -> Result<CrossSigningKeys> {
        let stored = |key: &Option<Signed>| key.as_ref().map(Signed::stored).transpose();
        Ok(CrossSigningKeys {
            master: stored(&self.master)?,
            self_signing: stored(&self.self_signing)?,
            user_signing: stored(&self.user_signing)?,
        })
    }

    /// What a server's answer says of those whom it was asked about, without the keys that are
    /// malformed or another user's.
    pub(crate) fn in_answer<T>(answer: Answer<T>) -> Result<ByUser<Self>> {
        let mut found = ByUser::from_iter(answer.asked.into_keys().map(|it| (it, Self::default())));
        each_field(answer.json.get(), |section, users| {
            each_field(users.get(), |user, json| {
                let Ok(user) = <&UserId>::try_from(user) else { return Ok(()) };
                let Some(keys) = found.get_mut(user) else { return Ok(()) };
                match section {
                    "master_keys" => keys.master = Signed::parse_key_of(user, json.get()),
                    "self_signing_keys" => {
                        keys.self_signing = Signed::parse_key_of(user, json.get())
                    }
                    "device_keys" => each_field(json.get(), |id, key| {
                        if id.len() <= limits::DEVICE_ID_BYTES
                            && let Some(key) = Signed::parse_key_of(user, key.get())
                        {
                            keys.devices.insert(id.into(), key);
                        }
                        Ok(())
                    })?,
                    _ => {}
                }
                Ok(())
            })
        })?;
        Ok(found)
    }
}
