//! Account data, and tags, which Synapse keeps apart from it.

use std::collections::BTreeMap;

use ruma::{OwnedRoomId, OwnedUserId};
use serde_json::{
    Value, json,
    value::{RawValue, to_raw_value},
};

use crate::{Result, source::Json, steps::Steps};

pub(super) fn copy(steps: Steps<'_>) -> Result<()> {
    type Row = (OwnedUserId, Option<OwnedRoomId>, String, Json<Box<RawValue>>);
    let sql = "SELECT user_id, NULL, account_data_type, content FROM account_data
               WHERE account_data_type <> 'm.push_rules'
               UNION ALL SELECT user_id, room_id, account_data_type, content FROM room_account_data
               ORDER BY 1, 2, 3";
    steps.copy("items of account data", sql, |(user, room, kind, Json(content)): Row, batch| {
        batch.import_account_data(&user, room.as_deref(), &kind, &content);
        Ok(())
    })?;

    // A room whose last tag was removed is here too, since a client may not have heard of that.
    let sql = "SELECT user_id, room_id FROM room_tags_revisions
               UNION SELECT user_id, room_id FROM room_tags ORDER BY 1, 2";
    let tags = "SELECT tag, content FROM room_tags WHERE user_id = $1 AND room_id = $2";
    steps.copy("tagged rooms", sql, |(user, room): (OwnedUserId, OwnedRoomId), batch| {
        let tags: Vec<(String, Json<Value>)> =
            steps.source.all(tags, &[(&*user).into(), (&*room).into()])?;
        let tags = BTreeMap::from_iter(tags.into_iter().map(|(tag, Json(content))| (tag, content)));
        batch.import_account_data(
            &user,
            Some(&room),
            "m.tag",
            &to_raw_value(&json!({ "tags": tags }))?,
        );
        Ok(())
    })
}
