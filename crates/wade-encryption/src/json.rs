//! Reading JSON that others wrote without making a tree of it, which can take 200 times its size.

use std::fmt;

use serde::{
    Deserialize, Deserializer,
    de::{IgnoredAny, MapAccess, SeqAccess, Visitor},
};
use serde_json::value::RawValue;
pub(crate) use wade_http::each_field;
use wade_limits::encryption as limits;

/// Whether `json` is an object that those whom we pass it on to will be able to parse.
pub(crate) fn is_shallow_object(json: &RawValue) -> bool {
    json.get().starts_with('{')
        && serde_json::from_str(json.get()).is_ok_and(|Depth(depth)| depth <= limits::JSON_DEPTH)
}

pub(crate) fn has_field(json: &RawValue, wanted: &str) -> bool {
    let mut is_there = false;
    let look = |name: &str, _| {
        is_there |= name == wanted;
        Ok(())
    };
    each_field(json.get(), look).is_ok() && is_there
}

struct Depth(usize);

impl<'j> Deserialize<'j> for Depth {
    fn deserialize<D: Deserializer<'j>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_any(Self(0))
    }
}

macro_rules! leaves {
    ($($method:ident($($kind:ty)?)),*) => {
        $(fn $method<E>(self $(, _: $kind)?) -> Result<Self, E> { Ok(self) })*
    };
}

impl<'j> Visitor<'j> for Depth {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("JSON")
    }

    leaves!(
        visit_unit(),
        visit_bool(bool),
        visit_i64(i64),
        visit_u64(u64),
        visit_f64(f64),
        visit_str(&str)
    );

    fn visit_seq<S: SeqAccess<'j>>(mut self, mut items: S) -> Result<Self, S::Error> {
        while let Some(Self(depth)) = items.next_element()? {
            self.0 = self.0.max(depth);
        }
        Ok(Self(self.0 + 1))
    }

    fn visit_map<M: MapAccess<'j>>(mut self, mut fields: M) -> Result<Self, M::Error> {
        while let Some((IgnoredAny, Self(depth))) = fields.next_entry()? {
            self.0 = self.0.max(depth);
        }
        Ok(Self(self.0 + 1))
    }
}
