//! All the identity keys of one user.

use std::collections::BTreeMap;

use ruma::{OwnedDeviceId, UserId};
use serde::Deserialize;
use serde_json::value::RawValue;
use wade_http::Result;
use wade_limits::encryption as limits;
use wade_store::{Store, encryption::CrossSigningKeys};

use crate::{
    peers::{ByUser, or_empty},
    signed::Signed,
};

/// Another server's answer to a query for keys.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct PeersKeys {
    #[serde(deserialize_with = "or_empty")]
    device_keys: ByUser<Option<BTreeMap<OwnedDeviceId, Box<RawValue>>>>,
    #[serde(deserialize_with = "or_empty")]
    master_keys: ByUser<Box<RawValue>>,
    #[serde(deserialize_with = "or_empty")]
    self_signing_keys: ByUser<Box<RawValue>>,
}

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

    /// The length of the keys as JSON.
    pub(crate) fn bytes(&self) -> usize {
        let keys = self.devices.values().chain(&self.master).chain(&self.self_signing);
        keys.map(|key| key.json().len()).sum()
    }

    pub(crate) fn stored_cross_signing_keys(&self) -> Result<CrossSigningKeys> {
        let stored = |key: &Option<Signed>| key.as_ref().map(Signed::stored).transpose();
        Ok(CrossSigningKeys {
            master: stored(&self.master)?,
            self_signing: stored(&self.self_signing)?,
            user_signing: stored(&self.user_signing)?,
        })
    }

    /// What a server's answer says of `user`, without keys that are malformed or another user's.
    pub(crate) fn in_answer(answer: &PeersKeys, user: &UserId) -> Self {
        fn usable(key: &RawValue, user: &UserId) -> Option<Signed> {
            let json = Some(key.get()).filter(|json| json.len() <= limits::IDENTITY_KEY_BYTES);
            Signed::parse(json?).ok().filter(|key| key.text("user_id") == Some(user.as_str()))
        }
        let devices = answer.device_keys.get(user).into_iter().flatten().flatten();
        Self {
            devices: devices
                .filter_map(|(id, key)| Some((id.clone(), usable(key, user)?)))
                .collect(),
            master: answer.master_keys.get(user).and_then(|key| usable(key, user)),
            self_signing: answer.self_signing_keys.get(user).and_then(|key| usable(key, user)),
            user_signing: None,
        }
    }
}
