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

/// Other servers are not told a device's name, which often gives its owner's name and their hardware.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Names {
    Shown,
    Hidden,
}

impl UserKeys {
    /// The keys of one of our own users.
    pub(crate) fn load(store: &Store, user: &UserId, names: Names) -> Result<Self> {
        Ok(Self::load_each(store, &[user], names)?.remove(user).unwrap_or_default())
    }

    /// The same for each of `users`, in two round trips.
    pub(crate) fn load_each(
        store: &Store,
        users: &[&UserId],
        names: Names,
    ) -> Result<ByUser<Self>> {
        let mut all = ByUser::from_iter(users.iter().map(|&it| (it.to_owned(), Self::default())));
        for device in store.device_identities(users)? {
            let Some(json) = device.keys else { continue };
            let name = device.display_name.filter(|_| names == Names::Shown);
            let devices = &mut all.entry(device.user_id).or_default().devices;
            devices.insert(device.device_id, Signed::parse_named(&json, name)?);
        }
        for (user, stored) in store.cross_signing_keys_of(users)? {
            let keys = all.entry(user).or_default();
            keys.master = Signed::parse_if_any(stored.master.as_deref())?;
            keys.self_signing = Signed::parse_if_any(stored.self_signing.as_deref())?;
            keys.user_signing = Signed::parse_if_any(stored.user_signing.as_deref())?;
        }
        Ok(all)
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
    /// malformed or another user's. `None` for one whom it does not name.
    pub(crate) fn in_answer<T>(answer: Answer<T>) -> Result<ByUser<Option<Self>>> {
        let mut found = ByUser::from_iter(answer.asked.into_keys().map(|it| (it, None::<Self>)));
        each_field(answer.json.get(), |section, users| {
            each_field(users.get(), |user, json| {
                let Ok(user) = <&UserId>::try_from(user) else { return Ok(()) };
                let Some(keys) = found.get_mut(user) else { return Ok(()) };
                let keys = keys.get_or_insert_default();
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
