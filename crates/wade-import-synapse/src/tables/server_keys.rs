//! Other servers' signing keys, some of which nobody serves any more, and our own earlier ones.

use ruma::{MilliSecondsSinceUnixEpoch as Timestamp, OwnedServerName, UInt};
use serde_json::value::RawValue;
use wade_graph::VerifyKey;
use wade_keys::ImportedKeys;
use wade_store::Batch;

use crate::{Error, Result, config::OldKey, source::Json, steps::Steps};

pub(super) fn copy(steps: Steps<'_>) -> Result<()> {
    own_keys(steps)?;
    let sql = "SELECT DISTINCT server_name FROM server_keys_json ORDER BY server_name";
    let documents = "SELECT key_json, from_server, ts_added_ms FROM server_keys_json
                     WHERE server_name = $1 ORDER BY ts_added_ms";
    steps.copy("other servers' keys", sql, |(server,): (OwnedServerName,), batch| {
        // Nobody's word counts for our own keys but the operator's.
        if server == steps.config.server_name {
            return Ok(());
        }
        let documents: Vec<(Json<Box<RawValue>>, String, u64)> =
            steps.source.all(documents, &[(&*server).into()])?;
        let (mut keys, mut has_any) = (ImportedKeys::of(&server), false);
        for (Json(json), source, time) in documents {
            has_any |= keys.add_document(&json, &source, Timestamp(UInt::new_saturating(time)));
        }
        has_any.then(|| keys.save(batch)).ok_or_else(|| Error::malformed("none is self-signed"))
    })
}

/// We sign with Synapse's first key, and retire any other that is in its file.
fn own_keys(Steps { config, store, .. }: Steps<'_>) -> Result<()> {
    let (mut keys, mut batch) = (ImportedKeys::of(&config.server_name), Batch::default());
    keys.adopt(&config.signing_keys[0].1, store)?;
    for (_, other) in &config.signing_keys[1..] {
        keys.add_retired(other.key_id(), other.verify_key(), Timestamp::now());
    }
    for (id, OldKey { key, expired_ts }) in &config.old_signing_keys {
        let key = VerifyKey::from_bytes(key.as_bytes());
        let key =
            key.ok_or_else(|| Error::Refused(format!("the old key {id} is no Ed25519 key")))?;
        keys.add_retired(id.clone(), key, *expired_ts);
    }
    keys.save(&mut batch);
    Ok(store.commit_blocking(batch).map(drop)?)
}
