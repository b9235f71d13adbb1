//! One signing key, and the time for which it is valid.

use ruma::{MilliSecondsSinceUnixEpoch as Timestamp, serde::Base64};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use wade_graph::VerifyKey;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Validity {
    /// A later document may extend it.
    InUse { until: Timestamp },
    /// Good for the events before then, and for no request.
    Retired { at: Timestamp },
}

impl Validity {
    pub(super) fn end(self) -> Timestamp {
        match self {
            Self::InUse { until } => until,
            Self::Retired { at } => at,
        }
    }

    pub(super) fn is_retired(self) -> bool {
        matches!(self, Self::Retired { .. })
    }

    /// What two documents of unknown order say together.
    pub(super) fn merged(self, other: Self) -> Self {
        std::cmp::max_by_key(self, other, |validity| (validity.is_retired(), validity.end()))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Key {
    pub(super) id: String,
    #[serde(serialize_with = "to_base64", deserialize_with = "from_base64")]
    pub(super) key: VerifyKey,
    pub(super) validity: Validity,
}

impl Key {
    /// Whether both are the same key under the same ID, whatever their validity.
    pub(super) fn is(&self, other: &Self) -> bool {
        self.id == other.id && self.key == other.key
    }
}

fn to_base64<S: Serializer>(key: &VerifyKey, serializer: S) -> Result<S::Ok, S::Error> {
    <Base64>::new(key.as_bytes().to_vec()).serialize(serializer)
}

fn from_base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<VerifyKey, D::Error> {
    let bytes = <Base64>::deserialize(deserializer)?;
    VerifyKey::from_bytes(bytes.as_bytes()).ok_or_else(|| D::Error::custom("not an Ed25519 key"))
}
