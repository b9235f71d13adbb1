//! The public keys of our users and their devices, and the signatures on them.
//!
//! Other servers' users are not copied. Synapse only cached them, and they are fetched when needed.

use ruma::{CanonicalJsonObject, CanonicalJsonValue, OwnedDeviceId, OwnedUserId, UserId};
use wade_store::encryption::{CrossSigningKeys, OneTimeKey, UserSignature};

use crate::{
    Result,
    source::{Json, Source},
    steps::Steps,
};

pub(super) fn copy(steps: Steps<'_>) -> Result<()> {
    let sql = "SELECT user_id, device_id, key_json FROM e2e_device_keys_json
               ORDER BY user_id, device_id";
    type DeviceKeys = (OwnedUserId, OwnedDeviceId, Json<CanonicalJsonObject>);
    steps.copy("device keys", sql, |(user, device, Json(keys)): DeviceKeys, batch| {
        let keys = with_own_signatures(steps.source, &user, device.as_str(), keys)?;
        batch.set_device_keys(&user, &device, keys);
        Ok(())
    })?;
    one_time_keys(steps)?;
    cross_signing_keys(steps)?;
    user_signatures(steps)
}

fn one_time_keys(steps: Steps<'_>) -> Result<()> {
    type Row = (OwnedUserId, OwnedDeviceId, String, String, String, bool);
    let sql = "SELECT user_id, device_id, algorithm, key_id, key_json, FALSE
               FROM e2e_one_time_keys_json ORDER BY user_id, device_id, algorithm, key_id";
    steps.copy("one-time keys", sql, |(user, device, algorithm, name, json, _): Row, batch| {
        batch.add_one_time_key(&user, &device, OneTimeKey { algorithm, name, json });
        Ok(())
    })?;

    let sql = "SELECT user_id, device_id, algorithm, key_id, key_json, used
               FROM e2e_fallback_keys_json ORDER BY user_id, device_id, algorithm";
    steps.copy(
        "fallback keys",
        sql,
        |(user, device, algorithm, name, json, is_used): Row, batch| {
            let key = OneTimeKey { algorithm, name, json };
            batch.set_fallback_key(&user, &device, key.clone());
            if is_used {
                batch.use_fallback_key(&user, &device, &key);
            }
            Ok(())
        },
    )
}

fn cross_signing_keys(steps: Steps<'_>) -> Result<()> {
    let sql = "SELECT name FROM users u
               WHERE EXISTS (SELECT 1 FROM e2e_cross_signing_keys k WHERE k.user_id = u.name)
               ORDER BY name";
    steps.copy("cross-signing identities", sql, |(user,): (OwnedUserId,), batch| {
        let latest = |usage: &str| -> Result<Option<String>> {
            let Some(key) = latest_key(steps.source, &user, usage)? else { return Ok(None) };
            let name = public_key(&key).unwrap_or_default().to_owned();
            with_own_signatures(steps.source, &user, &name, key).map(Some)
        };
        let keys = CrossSigningKeys {
            master: latest("master")?,
            self_signing: latest("self_signing")?,
            user_signing: latest("user_signing")?,
        };
        batch.set_cross_signing_keys(&user, keys);
        Ok(())
    })
}

/// Synapse keeps signatures on and by keys that have been replaced, and only the latest is wanted.
fn user_signatures(steps: Steps<'_>) -> Result<()> {
    let sql = "SELECT DISTINCT user_id, target_user_id FROM e2e_cross_signing_signatures
               WHERE user_id <> target_user_id ORDER BY user_id, target_user_id";
    let signatures = "SELECT target_device_id, key_id, signature FROM e2e_cross_signing_signatures
                      WHERE user_id = $1 AND target_user_id = $2";
    steps.copy(
        "verifications of users",
        sql,
        |(signer, user): (OwnedUserId, OwnedUserId), batch| {
            let master = latest_key(steps.source, &user, "master")?;
            let signing = latest_key(steps.source, &signer, "user_signing")?;
            let [master, signing] =
                [&master, &signing].map(|key| key.as_ref().and_then(public_key));
            let all: Vec<(String, String, String)> =
                steps.source.all(signatures, &[(&*signer).into(), (&*user).into()])?;
            let latest = all.into_iter().max_by_key(|(signed, key_id, _)| {
                (key_id.strip_prefix("ed25519:") == signing, Some(&**signed) == master)
            });
            if let Some((master_key, key_id, signature)) = latest {
                batch.set_user_signature(
                    &signer,
                    &user,
                    UserSignature { master_key, key_id, signature },
                );
                batch.report_device_list_to_user(&signer, &user);
            }
            Ok(())
        },
    )
}

fn latest_key(source: &Source, user: &UserId, usage: &str) -> Result<Option<CanonicalJsonObject>> {
    let sql = "SELECT keydata FROM e2e_cross_signing_keys WHERE user_id = $1 AND keytype = $2
               ORDER BY stream_id DESC LIMIT 1";
    Ok(source.first(sql, &[user.into(), usage.into()])?.map(|(Json(key),)| key))
}

/// That of a cross-signing key, which is also its name.
fn public_key(key: &CanonicalJsonObject) -> Option<&str> {
    key.get("keys")?.as_object()?.values().next()?.as_str()
}

/// Synapse keeps the signatures that a user adds to their own keys in a table, and we in the key.
fn with_own_signatures(
    source: &Source,
    user: &UserId,
    name: &str,
    mut key: CanonicalJsonObject,
) -> Result<String> {
    let sql = "SELECT key_id, signature FROM e2e_cross_signing_signatures
               WHERE user_id = $1 AND target_user_id = $1 AND target_device_id = $2";
    for (key_id, signature) in source.all::<(String, String)>(sql, &[user.into(), name.into()])? {
        let own = object_in(&mut key, "signatures").and_then(|all| object_in(all, user.as_str()));
        own.map(|own| own.insert(key_id, signature.into()));
    }
    key.remove("unsigned");
    Ok(serde_json::to_string(&key)?)
}

fn object_in<'a>(
    object: &'a mut CanonicalJsonObject,
    field: &str,
) -> Option<&'a mut CanonicalJsonObject> {
    let empty = CanonicalJsonValue::Object(CanonicalJsonObject::new());
    object.entry(field.to_owned()).or_insert(empty).as_object_mut()
}
