//! Changes to users' lists of devices, and who has been told of them.

use std::collections::HashMap;

use ruma::{DeviceId, OwnedDeviceId, OwnedServerName, OwnedUserId, RoomId, ServerName, UserId};

use crate::{Batch, Result, Store, StreamPosition, change_index::Kind, value::params};

/// The latest change to a local user's device list.
#[derive(Clone, Debug, Default)]
pub struct DeviceListVersion {
    /// Zero if the list has never changed.
    pub version: u64,
    /// The device that changed last.
    pub device_id: Option<OwnedDeviceId>,
    /// The last version that changed a cross-signing key.
    pub signing_version: u64,
    pub position: StreamPosition,
}

/// What one server has of a local user's device list.
#[derive(Clone, Copy, Debug)]
pub struct Reader {
    pub version: u64,
    /// Otherwise it has only been told of changes, and has no copy of the list.
    pub has_asked: bool,
    /// It shared no room with us when it asked.
    pub is_stranger: bool,
}

impl Store {
    pub fn device_list_version(&self, user: &UserId) -> Result<DeviceListVersion> {
        let sql = "SELECT version, device_id, signing_version, position FROM device_lists
                   WHERE user_id = ?1";
        let (version, device_id, signing_version, position) =
            self.row(sql, params![user])?.unwrap_or_default();
        Ok(DeviceListVersion { version, device_id, signing_version, position })
    }

    pub fn unannounced_device_lists(&self) -> Result<Vec<OwnedUserId>> {
        self.values("SELECT user_id FROM device_lists WHERE announced < version", params![])
    }

    pub fn device_list_readers(&self, user: &UserId) -> Result<HashMap<OwnedServerName, Reader>> {
        let sql = "SELECT server_name, version, has_asked, is_stranger FROM device_list_readers
                   WHERE user_id = ?1";
        let reader = |(server, version, has_asked, is_stranger)| {
            (server, Reader { version, has_asked, is_stranger })
        };
        Ok(self.rows(sql, params![user])?.into_iter().map(reader).collect())
    }

    pub fn has_asked_for_device_list(&self, server: &ServerName, user: &UserId) -> Result<bool> {
        let sql =
            "SELECT has_asked FROM device_list_readers WHERE user_id = ?1 AND server_name = ?2";
        Ok(self.value(sql, params![user, server])?.unwrap_or(false))
    }

    /// The users whose device lists have changed since some server that has asked for them was told.
    pub fn users_with_stale_readers(&self) -> Result<Vec<OwnedUserId>> {
        let sql =
            "SELECT DISTINCT user_id FROM device_list_readers JOIN device_lists USING (user_id)
                   WHERE has_asked <> 0 AND device_list_readers.version < device_lists.version";
        self.values(sql, params![])
    }

    /// Those of [`Self::users_with_stale_readers`] for whom `server` is such a reader.
    pub fn users_stale_at(&self, server: &ServerName) -> Result<Vec<OwnedUserId>> {
        let sql = "SELECT user_id FROM device_list_readers JOIN device_lists USING (user_id)
                   WHERE server_name = ?1
                   AND has_asked <> 0 AND device_list_readers.version < device_lists.version";
        self.values(sql, params![server])
    }

    /// The users whose lists some server has fetched that is not among their readers.
    pub fn users_with_unrecorded_readers(&self) -> Result<Vec<OwnedUserId>> {
        self.values("SELECT user_id FROM lists_with_unrecorded_readers", params![])
    }

    pub fn has_unrecorded_readers(&self, user: &UserId) -> Result<bool> {
        let sql = "SELECT user_id FROM lists_with_unrecorded_readers WHERE user_id = ?1";
        Ok(self.value::<OwnedUserId>(sql, params![user])?.is_some())
    }

    /// The users whose changes were recorded for `scope`, a room or a local user, after `since`.
    pub fn device_list_changes(
        &self,
        scope: &str,
        since: StreamPosition,
    ) -> Result<Vec<OwnedUserId>> {
        let sql = "SELECT user_id FROM device_list_changes WHERE scope = ?1 AND position > ?2";
        self.values(sql, params![scope, since])
    }
}

impl Batch {
    /// Counts a change to one device of a local user, or with `None` to their cross-signing keys.
    pub fn change_device_list(&mut self, user: &UserId, device: Option<&DeviceId>) {
        self.push_at_position(
            "INSERT INTO device_lists VALUES (?1, 1, ?2, ?3, 0, ?4)
             ON CONFLICT (user_id) DO UPDATE SET
                version = device_lists.version + 1,
                device_id = COALESCE(excluded.device_id, device_lists.device_id),
                signing_version = CASE WHEN excluded.device_id IS NULL
                    THEN device_lists.version + 1 ELSE device_lists.signing_version END,
                position = excluded.position",
            params![user, device, device.is_none()],
        );
        self.report_device_list_to_user(user, user);
    }

    pub fn set_device_list_announced(&mut self, user: &UserId, version: u64) {
        self.push(
            "UPDATE device_lists SET announced = ?2 WHERE user_id = ?1",
            params![user, version],
        );
    }

    /// A server that has asked before stays one that has.
    pub fn set_device_list_reader(&mut self, user: &UserId, server: &ServerName, reader: Reader) {
        self.push(
            "INSERT INTO device_list_readers VALUES (?1, ?2, ?3, ?4, ?5)
             ON CONFLICT (user_id, server_name) DO UPDATE SET
                version = excluded.version, is_stranger = excluded.is_stranger,
                has_asked = device_list_readers.has_asked | excluded.has_asked",
            params![user, server, reader.version, reader.has_asked, reader.is_stranger],
        );
    }

    pub fn add_unrecorded_reader(&mut self, user: &UserId) {
        let sql = "INSERT INTO lists_with_unrecorded_readers VALUES (?1) ON CONFLICT DO NOTHING";
        self.push(sql, params![user]);
    }

    /// Has the syncs of `room`'s members say that `user`'s devices have changed.
    pub fn report_device_list_to_room(&mut self, room: &RoomId, user: &UserId) {
        self.touch(room, Kind::DeviceLists);
        self.report_device_list(room.as_str(), user);
    }

    /// Has the syncs of the local user `viewer` say that `user`'s devices have changed.
    pub fn report_device_list_to_user(&mut self, viewer: &UserId, user: &UserId) {
        self.touch(viewer, Kind::DeviceLists);
        self.report_device_list(viewer.as_str(), user);
    }

    fn report_device_list(&mut self, scope: &str, user: &UserId) {
        self.push_at_position(
            "INSERT INTO device_list_changes VALUES (?1, ?2, ?3)
             ON CONFLICT (scope, user_id) DO UPDATE SET position = excluded.position",
            params![scope, user],
        );
    }
}
