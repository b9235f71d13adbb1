//! Turning columns into Rust's types. What does not fit is [malformed](Error::malformed).

use std::any::type_name;

use ruma::{
    OwnedDeviceId, OwnedEventId, OwnedRoomAliasId, OwnedRoomId, OwnedServerName, OwnedUserId,
};
use serde::de::DeserializeOwned;
use wade_graph::escaping::escape;
use wade_store::Value;

use crate::{Error, Result};

pub(crate) trait Column: Sized {
    fn read(value: Value) -> Option<Self>;
}

/// A tuple of columns.
pub(crate) trait Row: Sized {
    fn read(values: Vec<Value>) -> Result<Self>;
}

/// A column of JSON text.
pub(crate) struct Json<T>(pub T);

impl<T: DeserializeOwned> Column for Json<T> {
    fn read(value: Value) -> Option<Self> {
        serde_json::from_str(&String::read(value)?).ok().map(Self)
    }
}

/// All text enters Wade here, so this is where it is [escaped](wade_graph::escaping).
impl Column for String {
    fn read(value: Value) -> Option<Self> {
        let text = match value {
            Value::Text(text) => text,
            Value::Blob(bytes) => Self::from_utf8(bytes).ok()?,
            Value::Null | Value::Integer(_) => return None,
        };
        Some(if escape(&text).len() == text.len() { text } else { escape(&text).into_owned() })
    }
}

impl Column for i64 {
    fn read(value: Value) -> Option<Self> {
        if let Value::Integer(number) = value { Some(number) } else { None }
    }
}

impl Column for u64 {
    fn read(value: Value) -> Option<Self> {
        i64::read(value)?.try_into().ok()
    }
}

/// NULL is false. Old versions of SQLite have stored a default of `FALSE` as text.
impl Column for bool {
    fn read(value: Value) -> Option<Self> {
        match value {
            Value::Null => Some(false),
            Value::Integer(number) => Some(number != 0),
            text => Some(String::read(text)?.eq_ignore_ascii_case("true")),
        }
    }
}

impl<T: Column> Column for Option<T> {
    fn read(value: Value) -> Option<Self> {
        if value == Value::Null { Some(None) } else { T::read(value).map(Some) }
    }
}

macro_rules! identifiers {
    ($($owned:ty),*) => {$(
        impl Column for $owned {
            #[allow(clippy::unnecessary_fallible_conversions, reason = "any text is a device ID")]
            fn read(value: Value) -> Option<Self> {
                String::read(value)?.try_into().ok()
            }
        }
    )*};
}

identifiers!(
    OwnedDeviceId,
    OwnedEventId,
    OwnedRoomAliasId,
    OwnedRoomId,
    OwnedServerName,
    OwnedUserId
);

/// For whoever reads the columns later.
impl Row for Vec<Value> {
    fn read(values: Vec<Value>) -> Result<Self> {
        Ok(values)
    }
}

/// The error never shows the value, which may be a secret.
fn next<T: Column>(values: &mut impl Iterator<Item = Value>) -> Result<T> {
    let value = values.next().and_then(T::read);
    value.ok_or_else(|| Error::malformed(format_args!("a column is no {}", type_name::<T>())))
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

rows!(A B C D E F G H I J K L);
