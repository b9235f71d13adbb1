//! All that a push rule can ask of an event's content.
//!
//! As a [`Value`], JSON can take a hundred times its length. This takes about ten times at most.

use std::{
    collections::{BTreeMap, HashSet},
    ops::Index,
};

use serde_json::{Value, value::RawValue};

pub(crate) enum Content {
    Scalar(Value),
    /// Each of its scalars once, in any order. No rule looks into an array's objects or arrays.
    Array(Box<[Value]>),
    /// Sorted by name.
    Object(Box<[(Box<str>, Self)]>),
}

impl Content {
    /// A field that is nested too deeply to be parsed is left out, and the others stay.
    pub(super) fn new(json: &RawValue) -> Self {
        let fields: BTreeMap<String, &RawValue> =
            serde_json::from_str(json.get()).unwrap_or_default();
        let parse = |(name, it): (_, &RawValue)| Some((name, serde_json::from_str(it.get()).ok()?));
        Self::of_fields(fields.into_iter().filter_map(parse))
    }

    fn of_value(value: Value) -> Self {
        match value {
            Value::Object(fields) => Self::of_fields(fields.into_iter()),
            Value::Array(items) => {
                let scalars = items.into_iter().filter(|it| !it.is_object() && !it.is_array());
                Self::Array(scalars.collect::<HashSet<_>>().into_iter().collect())
            }
            scalar => Self::Scalar(scalar),
        }
    }

    fn of_fields(fields: impl Iterator<Item = (String, Value)>) -> Self {
        let mut fields: Box<[(Box<str>, _)]> =
            fields.map(|(name, it)| (name.into(), Self::of_value(it))).collect();
        fields.sort_unstable_by(|one, other| one.0.cmp(&other.0));
        Self::Object(fields)
    }

    pub(super) fn get(&self, name: &str) -> Option<&Self> {
        let Self::Object(fields) = self else { return None };
        fields.binary_search_by(|(it, _)| (**it).cmp(name)).ok().map(|at| &fields[at].1)
    }

    pub(super) fn as_scalar(&self) -> Option<&Value> {
        let Self::Scalar(value) = self else { return None };
        Some(value)
    }

    pub(crate) fn as_str(&self) -> Option<&str> {
        self.as_scalar()?.as_str()
    }

    /// Empty unless it is an array.
    pub(super) fn items(&self) -> &[Value] {
        let Self::Array(items) = self else { return &[] };
        items
    }

    /// Roughly the bytes of memory that it holds.
    pub(super) fn weight(&self) -> usize {
        let of_scalar = |it: &Value| size_of::<Value>() + it.as_str().map_or(0, str::len);
        size_of::<Self>()
            + match self {
                Self::Scalar(value) => of_scalar(value),
                Self::Array(items) => items.iter().map(of_scalar).sum(),
                Self::Object(fields) => fields
                    .iter()
                    .map(|(name, it)| size_of::<Box<str>>() + name.len() + it.weight())
                    .sum(),
            }
    }
}

/// What is missing reads as `null`.
impl Index<&str> for Content {
    type Output = Self;

    fn index(&self, name: &str) -> &Self {
        static NULL: Content = Content::Scalar(Value::Null);
        self.get(name).unwrap_or(&NULL)
    }
}
