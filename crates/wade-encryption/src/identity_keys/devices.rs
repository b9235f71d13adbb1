//! Taking in the identity keys of our users' devices.

use ruma::{DeviceId, UserId, encryption::DeviceKeys, serde::Raw};
use wade_http::{MatrixError, Result};
use wade_store::Batch;

use super::IdentityKeys;
use crate::signed::Signed;

impl IdentityKeys {
    pub async fn upload_device_keys(
        &self,
        user: &UserId,
        device: &DeviceId,
        keys: &Raw<DeviceKeys>,
    ) -> Result<()> {
        let claimed = keys.deserialize().map_err(MatrixError::bad_json)?;
        if claimed.user_id != user || claimed.device_id != device {
            return Err(MatrixError::bad_json("Those are the keys of another device"));
        }
        let mut keys = Signed::parse(keys.json().get())?;
        let _lock = self.locks.lock(user).await;
        let earlier = self.of_local(user).await?.devices.remove(device);
        keys.inherit_signatures(user, earlier.as_ref());
        if earlier.map(|earlier| earlier.stored()).transpose()? == Some(keys.stored()?) {
            return Ok(());
        }
        let mut batch = Batch::default();
        batch.set_device_keys(user, device, keys.stored()?);
        batch.change_device_list(user, Some(device));
        self.device_lists.commit(batch).await
    }
}
