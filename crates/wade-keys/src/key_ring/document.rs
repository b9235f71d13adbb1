//! The signed document in which a server publishes its keys.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use ruma::{
    CanonicalJsonObject, MilliSecondsSinceUnixEpoch as Timestamp, OwnedServerName, UInt,
    serde::Base64,
};
use serde::{Deserialize, Serialize};
use serde_json::{
    Value, json,
    value::{RawValue, to_raw_value},
};
use wade_graph::{Identity, VerifyKey, verify_json};
use wade_net::Tolerant;
use wade_protocol::Extensions;

use super::key::{Key, Validity};

/// No key is believed for longer than this without being fetched again.
const MAX_VALIDITY: Duration = Duration::from_hours(7 * 24);

/// How much later than we another server may have been given the same document.
const MAX_LEAD: Duration = Duration::from_hours(24);

pub(super) const MAX_DOCUMENT_BYTES: usize = 32 * 1024;

/// How many keys are held for one server. An honest one has had a few.
pub(super) const MAX_KEYS: usize = 32;
const MAX_KEY_ID_BYTES: usize = 255;

/// A document that is signed by a key it lists. Whether that is truly the named server's key
/// depends on who handed it over.
#[derive(Clone, Debug)]
pub(super) struct Document {
    pub(super) server: OwnedServerName,
    pub(super) keys: Vec<Key>,
    pub(super) extensions: Extensions,
    pub(super) json: Arc<RawValue>,
}

#[derive(Deserialize, Serialize)]
struct Fields {
    server_name: OwnedServerName,
    valid_until_ts: Timestamp,
    verify_keys: BTreeMap<String, Listed>,
    /// Operators write these by hand.
    old_verify_keys: Option<BTreeMap<String, Tolerant<Listed>>>,
    /// A list of names, some of which a later version may have added.
    #[serde(rename = "org.riverbendcommons.extensions", skip_serializing_if = "Option::is_none")]
    extensions: Option<Value>,
}

#[derive(Deserialize, Serialize)]
struct Listed {
    key: Base64,
    #[serde(skip_serializing_if = "Option::is_none")]
    expired_ts: Option<Timestamp>,
}

impl Document {
    /// `None` if the document is malformed, too large or not properly self-signed.
    pub(super) fn check(json: &RawValue, now: Timestamp) -> Option<Self> {
        let text = Some(json.get()).filter(|text| text.len() <= MAX_DOCUMENT_BYTES)?;
        let fields: Fields = serde_json::from_str(text).ok()?;
        let horizon = horizon(now);
        let key = |id: String, listed: &Listed, validity| {
            let key = VerifyKey::from_bytes(listed.key.as_bytes())?;
            (id.starts_with("ed25519:") && id.len() <= MAX_KEY_ID_BYTES).then_some(Key {
                id,
                key,
                validity,
            })
        };

        let in_use = Validity::InUse { until: fields.valid_until_ts.min(horizon) };
        let mut keys: Vec<_> = fields
            .verify_keys
            .into_iter()
            .take(MAX_KEYS)
            .filter_map(|(id, k)| key(id, &k, in_use))
            .collect();
        let object = serde_json::from_str(text).ok()?;
        let signer = |id: &str| Some(keys.iter().find(|key| key.id == id)?.key);
        verify_json(&object, &fields.server_name, signer).ok()?;

        for (id, listed) in fields.old_verify_keys.into_iter().flatten().take(MAX_KEYS) {
            if let Tolerant(Some(listed)) = listed
                && let Some(at) = listed.expired_ts.filter(|_| keys.iter().all(|key| key.id != id))
            {
                keys.extend(key(id, &listed, Validity::Retired { at: at.min(horizon) }));
            }
        }
        let names = fields.extensions.iter().filter_map(Value::as_array).flatten();
        let extensions = names.filter_map(|name| Deserialize::deserialize(name).ok()).collect();
        Some(Self { server: fields.server_name, keys, extensions, json: json.to_owned().into() })
    }
}

/// The document for `identity`, which used the `retired` keys before.
pub(super) fn publish(
    identity: &Identity,
    retired: Vec<Key>,
    extensions: &Extensions,
    now: Timestamp,
) -> Box<RawValue> {
    let listed = |key: VerifyKey, expired_ts| Listed {
        key: Base64::new(key.as_bytes().to_vec()),
        expired_ts,
    };
    let old = retired.into_iter().map(|key| (key.id, listed(key.key, Some(key.validity.end()))));
    let fields = Fields {
        server_name: identity.server_name.clone(),
        // As long as anyone will believe, so that what we sent stays verifiable if we vanish.
        valid_until_ts: horizon(now),
        verify_keys: [(identity.key_id(), listed(identity.verify_key(), None))].into(),
        old_verify_keys: Some(old.map(|(id, listed)| (id, Tolerant(Some(listed)))).collect()),
        extensions: (!extensions.is_empty()).then(|| json!(extensions)),
    };
    let json = to_raw_value(&fields).expect("the fields are plain data");
    countersign(&json, identity).expect("the fields are canonical JSON")
}

/// Whether `copy` says what `original` says, and for hardly longer.
pub(super) fn repeats(copy: &RawValue, original: &RawValue) -> bool {
    let read = |json: &RawValue| {
        let mut object: serde_json::Map<_, _> = serde_json::from_str(json.get()).ok()?;
        object.remove("signatures");
        let until = Duration::from_millis(object.remove("valid_until_ts")?.as_u64()?);
        Some((object, until))
    };
    read(copy).zip(read(original)).is_some_and(|((copy, claimed), (original, until))| {
        copy == original && claimed <= until + MAX_LEAD
    })
}

/// `json` with our signature added.
pub(super) fn countersign(json: &RawValue, identity: &Identity) -> Option<Box<RawValue>> {
    let mut object: CanonicalJsonObject = serde_json::from_str(json.get()).ok()?;
    identity.sign_json(&mut object);
    to_raw_value(&object).ok()
}

fn horizon(now: Timestamp) -> Timestamp {
    Timestamp(now.0.saturating_add(UInt::new_saturating(MAX_VALIDITY.as_secs() * 1000)))
}
