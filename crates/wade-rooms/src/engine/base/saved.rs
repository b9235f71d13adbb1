//! What the engine's parts keep across a restart.

use std::{
    collections::BTreeMap,
    ops::{Deref, DerefMut},
};

use serde::{Serialize, de::DeserializeOwned};
use wade_store::Batch;

use crate::{Result, cache::ReadCache};

/// A part of the engine that has something to write in each commit.
pub(crate) trait Part {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch);
}

impl<K, V: Part> Part for BTreeMap<K, V> {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.values_mut().for_each(|part| part.save(cache, batch));
    }
}

/// Makes a [`Part`] of a struct: it saves the fields that are `parts`, and `then` calls a method.
///
/// No field can be forgotten. It does not compile unless each is named, and none of the `rest` is a part.
macro_rules! impl_part {
    ($record:ty {
        parts: [$($part:ident),+ $(,)?]
        $(, rest: [$($rest:ident),+ $(,)?])?
        $(, then: $then:ident)? $(,)?
    }) => {
        impl $crate::engine::base::Part for $record {
            fn save(&mut self, cache: &$crate::cache::ReadCache, batch: &mut wade_store::Batch) {
                $crate::engine::base::save_parts!(self, cache, batch, {
                    parts: [$($part),+],
                    rest: [$($($rest),+)?],
                });
                $(self.$then(cache, batch);)?
            }
        }
    };
}

/// The body of [`impl_part`], for a struct that holds the cache and the batch itself.
macro_rules! save_parts {
    ($record:expr, $cache:expr, $batch:expr, {
        parts: [$($part:ident),+ $(,)?],
        rest: [$($rest:ident),* $(,)?],
    }) => {{
        let Self { $($part,)+ $($rest,)* } = $record;
        $($crate::engine::base::NoPart::must_be_no_part(&*$rest);)*
        $($crate::engine::base::Part::save($part, $cache, $batch);)+
    }};
}

pub(crate) use {impl_part, save_parts};

/// A [`Part`] has this twice, so for a part a call is ambiguous, and "type annotations are needed".
pub(crate) trait NoPart<Which> {
    fn must_be_no_part(&self) {}
}

impl<T> NoPart<()> for T {}
impl<T: Part> NoPart<bool> for T {}

/// A value that is kept in one of the room's fields on disk. Borrowing it mutably is what gets it
/// saved, so no change can be forgotten.
pub(crate) struct Saved<T> {
    name: String,
    value: T,
    changed: bool,
}

impl<T: Default + Serialize + DeserializeOwned> Saved<T> {
    pub(crate) fn load(cache: &ReadCache, name: &str) -> Result<Self> {
        let value = cache.store.room_field(cache.number, name)?.unwrap_or_default();
        Ok(Self { name: name.to_owned(), value, changed: false })
    }

    /// For a field that an earlier build stored in a shorter layout, which `upgrade` converts.
    pub(crate) fn load_or_upgrade<Earlier: DeserializeOwned>(
        cache: &ReadCache,
        name: &str,
        upgrade: impl FnOnce(Earlier) -> T,
    ) -> Result<Self> {
        let value = cache.store.room_field_or_earlier(cache.number, name, upgrade)?;
        Ok(Self { name: name.to_owned(), value: value.unwrap_or_default(), changed: false })
    }
}

impl<T: Serialize> Part for Saved<T> {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        if std::mem::take(&mut self.changed) {
            batch.set_room_field(cache.number, &self.name, &self.value);
        }
    }
}

impl<T> Deref for Saved<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for Saved<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.changed = true;
        &mut self.value
    }
}
