//! Users' backups of their room keys.

use ruma::{OwnedRoomId, OwnedUserId};
use serde_json::{Map, Value, json};
use wade_encryption::rank_backed_up_key;
use wade_store::encryption::BackedUpKey;

use crate::{Error, Result, source::Json, steps::Steps};

pub(super) fn copy(steps: Steps<'_>) -> Result<()> {
    // A deleted backup is made and deleted again, so that its version is not given out twice.
    type Version = (OwnedUserId, u64, String, Json<Map<String, Value>>, bool);
    let sql = "SELECT user_id, version, algorithm, auth_data, deleted FROM e2e_room_keys_versions
               ORDER BY user_id, version";
    steps.copy("key backups", sql, |row: Version, batch| {
        let (user, version, algorithm, Json(auth_data), is_deleted) = row;
        let algorithm = json!({ "algorithm": algorithm, "auth_data": auth_data });
        batch.add_key_backup(&user, version, algorithm.to_string());
        if is_deleted {
            batch.remove_key_backup(&user, version);
        }
        Ok(())
    })?;

    type Key = (OwnedUserId, u64, OwnedRoomId, String, u64, u64, bool, Json<Value>);
    let sql = "SELECT user_id, version, room_id, session_id, first_message_index, forwarded_count,
                  is_verified, session_data
               FROM e2e_room_keys JOIN e2e_room_keys_versions USING (user_id, version)
               WHERE deleted = 0 ORDER BY user_id, version, room_id, session_id";
    steps.copy("keys in backups", sql, |row: Key, batch| {
        let (user, version, room_id, session_id, index, forwarded, is_verified, Json(data)) = row;
        let json = json!({
            "first_message_index": index,
            "forwarded_count": forwarded,
            "is_verified": is_verified,
            "session_data": data,
        });
        let key = rank_backed_up_key(BackedUpKey { room_id, session_id, json: json.to_string() });
        batch.back_up_keys(&user, version, vec![key.map_err(Error::malformed)?]);
        Ok(())
    })
}
