//! Answering other servers' questions about our users' identity keys.

use ruma::{OwnedDeviceId, OwnedUserId, ServerName, UserId};
use serde::Serialize;
use wade_http::{MatrixError, Result};
use wade_store::Store;

use super::{IdentityKeys, KeyQuery, KeysAnswer, Names, UserKeys};
use crate::{checks, device_lists::NO_SUCH_DEVICE, signed::Signed};

/// The answer to the Server-Server API's `/user/devices`.
#[derive(Debug, Serialize)]
pub struct UserDevices {
    user_id: OwnedUserId,
    stream_id: u64,
    devices: Vec<Device>,
    #[serde(skip_serializing_if = "Option::is_none")]
    master_key: Option<Signed>,
    #[serde(skip_serializing_if = "Option::is_none")]
    self_signing_key: Option<Signed>,
}

#[derive(Debug, Serialize)]
struct Device {
    device_id: OwnedDeviceId,
    #[serde(skip_serializing_if = "Option::is_none")]
    keys: Option<Signed>,
}

impl IdentityKeys {
    pub async fn query_for(&self, server: &ServerName, query: KeyQuery) -> Result<KeysAnswer> {
        let is_stranger = self.peers.is_stranger(server);
        checks::users(query.len(), checks::users_per_peer_request(is_stranger))?;
        let (local, _) = self.peers.partition(query);
        self.device_lists.add_reader(server, is_stranger, local.keys().cloned().collect()).await?;
        let answer = move |store: &Store| {
            let mut answer = KeysAnswer::default();
            let users = Vec::from_iter(local.keys().map(|user| &**user));
            for (user, keys) in UserKeys::load_each(store, &users, Names::Hidden)? {
                answer.add(user.clone(), keys, &local[&user]);
            }
            Ok(answer)
        };
        self.store.read(answer).await
    }

    pub async fn devices_for(&self, server: &ServerName, user: &UserId) -> Result<UserDevices> {
        if !self.peers.is_local(user) {
            return Err(MatrixError::invalid_param("That user is not on this server"));
        }
        let (user_id, is_stranger) = (user.to_owned(), self.peers.is_stranger(server));
        self.device_lists.add_reader(server, is_stranger, vec![user_id.clone()]).await?;
        let answer = move |store: &Store| {
            // The version is read first. If the keys are newer, their announcement follows anyway.
            let stream_id = store.device_list_version(&user_id)?.version;
            let mut keys = UserKeys::load(store, &user_id, Names::Hidden)?;
            let devices = store.devices(&user_id)?.into_iter().filter_map(|device| {
                let keys = keys.devices.remove(&device.device_id)?;
                Some(Device { device_id: device.device_id, keys: Some(keys) })
            });
            let mut devices = Vec::from_iter(devices);
            // Synapse tells its clients only of a list that has a device in it, so they would go on
            // encrypting for the last ones. It lists devices without keys itself, and shows none.
            if devices.is_empty() && stream_id > 0 && !is_stranger {
                let device_id = NO_SUCH_DEVICE.into();
                devices.push(Device { device_id, keys: None });
            }
            Ok(UserDevices {
                user_id,
                stream_id,
                devices,
                master_key: keys.master,
                self_signing_key: keys.self_signing,
            })
        };
        self.store.read(answer).await
    }
}
