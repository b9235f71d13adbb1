//! Values on their way into and out of columns.

use ruma::{
    DeviceId, EventId, OwnedDeviceId, OwnedEventId, OwnedRoomAliasId, OwnedRoomId, OwnedServerName,
    OwnedTransactionId, OwnedUserId, RoomAliasId, RoomId, ServerName, TransactionId, UserId,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use sha2::{Digest, Sha256};

use crate::{Error, Result};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum Value {
    Null,
    Integer(i64),
    Text(String),
    Blob(Vec<u8>),
}

/// The parameters of a statement, from anything that converts to a [`Value`].
macro_rules! params {
    ($($param:expr),* $(,)?) => { vec![$($crate::Value::from($param)),*] };
}
pub(crate) use params;

pub(crate) trait Column: Sized {
    /// `None` if the column does not hold what the schema promises.
    fn read(value: Value) -> Option<Self>;
}

/// A tuple of columns.
pub(crate) trait Row: Sized {
    fn read(values: Vec<Value>) -> Result<Self>;
}

/// Text of any length in an indexed column. PostgreSQL limits the size of an index's entries, so
/// long text is replaced by its hash. A batch that several users share must use this for whatever
/// one of them chooses freely.
#[derive(Clone, Copy)]
pub(crate) struct Key<'a>(pub(crate) &'a str);

impl Key<'_> {
    /// The longest that the specification allows an identifier to be. An index has room for five.
    const MAX_BYTES: usize = 255;

    pub(crate) fn is_shortened(self) -> bool {
        self.0.len() > Self::MAX_BYTES
    }
}

impl From<Key<'_>> for Value {
    fn from(key: Key<'_>) -> Self {
        if !key.is_shortened() {
            return key.0.into();
        }
        // The padding makes it longer than any text that is kept whole, so it equals none.
        let hash = hex::encode(Sha256::digest(key.0));
        Self::Text(format!("{hash:.<0$}", Key::MAX_BYTES + 1))
    }
}

/// A record that SQL never looks inside, kept as one compact blob. Its layout is part of the
/// schema: changing a type that is packed needs a migration.
pub(crate) struct Packed<T>(pub(crate) T);

pub(crate) fn pack(record: &impl Serialize) -> Vec<u8> {
    let size = postcard::ser_flavors::Size::default();
    let size = postcard::serialize_with_flavor(record, size).expect("records are plain data");
    // Bytes are written one by one, and a slice takes those several times as fast as a vector.
    let mut bytes = vec![0; size];
    postcard::to_slice(record, &mut bytes).expect("it has been measured");
    bytes
}

pub(crate) fn unpack<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    unpack_first(bytes).map(|(record, _)| record)
}

/// The record with which `bytes` begin, and the rest of them.
pub(crate) fn unpack_first<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8])> {
    postcard::take_from_bytes(bytes)
        .map_err(|_| Error::Damaged(format!("a record is not a {}", std::any::type_name::<T>())))
}

impl<T: Serialize> From<Packed<T>> for Value {
    fn from(Packed(record): Packed<T>) -> Self {
        Self::Blob(pack(&record))
    }
}

impl<T: DeserializeOwned> Column for Packed<T> {
    fn read(value: Value) -> Option<Self> {
        postcard::from_bytes(&<Vec<u8> as Column>::read(value)?).ok().map(Self)
    }
}

impl<T: Into<Self>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}

impl<T: Column> Column for Option<T> {
    fn read(value: Value) -> Option<Self> {
        if value == Value::Null { Some(None) } else { T::read(value).map(Some) }
    }
}

/// Lets a type be a parameter and a column, given its conversions to and from a [`Value`]'s case.
macro_rules! column {
    ($type:ty as $case:ident: $write:expr, $read:expr) => {
        impl From<$type> for $crate::Value {
            fn from(value: $type) -> Self {
                let write: fn($type) -> _ = $write;
                Self::$case(write(value))
            }
        }

        impl $crate::value::Column for $type {
            fn read(value: $crate::Value) -> Option<Self> {
                let $crate::Value::$case(inner) = value else { return None };
                Some(inner).and_then($read)
            }
        }
    };
}
pub(crate) use column as column_type;

column!(i64 as Integer: |n| n, Some);
column!(u64 as Integer: |n| n.try_into().unwrap_or(i64::MAX), |n| n.try_into().ok());
column!(u32 as Integer: i64::from, |n| n.try_into().ok());
column!(bool as Integer: i64::from, |n| Some(n != 0));
column!(String as Text: |text| text, Some);
column!(Vec<u8> as Blob: |bytes| bytes, Some);

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.to_owned())
    }
}

impl From<&[u8]> for Value {
    fn from(bytes: &[u8]) -> Self {
        Self::Blob(bytes.to_vec())
    }
}

macro_rules! identifiers {
    ($($borrowed:ty, $owned:ty;)*) => {$(
        column!($owned as Text: |id| id.to_string(), |text| text.as_str().try_into().ok());

        impl From<&$borrowed> for Value {
            fn from(id: &$borrowed) -> Self {
                id.as_str().into()
            }
        }
    )*};
}

identifiers! {
    DeviceId, OwnedDeviceId;
    EventId, OwnedEventId;
    RoomAliasId, OwnedRoomAliasId;
    RoomId, OwnedRoomId;
    ServerName, OwnedServerName;
    TransactionId, OwnedTransactionId;
    UserId, OwnedUserId;
}

fn next<T: Column>(values: &mut impl Iterator<Item = Value>) -> Result<T> {
    let value = values.next().and_then(T::read);
    value.ok_or_else(|| Error::Damaged(format!("a column is not a {}", std::any::type_name::<T>())))
}

macro_rules! rows {
    () => {};
    ($first:ident $($rest:ident)*) => {
        impl<$first: Column, $($rest: Column),*> Row for ($first, $($rest,)*) {
            fn read(values: Vec<Value>) -> Result<Self> {
                let values = &mut values.into_iter();
                Ok((next::<$first>(values)?, $(next::<$rest>(values)?,)*))
            }
        }
        rows!($($rest)*);
    };
}

rows!(A B C D E F G H I J K);
