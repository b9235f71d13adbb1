//! A cache of a few values, any of which may be large.

use std::{hash::Hash, sync::Arc};

use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter, sync::Cache};

pub(crate) trait Weighed {
    /// Roughly the memory that it holds.
    fn bytes(&self) -> usize;
}

pub(crate) type ByteCache<K, V> = Cache<K, Arc<V>, ByBytes>;

#[derive(Clone)]
pub(crate) struct ByBytes;

impl<K, V: Weighed> Weighter<K, Arc<V>> for ByBytes {
    fn weight(&self, _: &K, value: &Arc<V>) -> u64 {
        const ENTRY: usize = 256;
        (ENTRY + value.bytes()) as u64
    }
}

/// It has one shard, since a value must fit into its shard.
pub(crate) fn of_size<K: Eq + Hash, V: Weighed>(bytes: u64) -> Arc<ByteCache<K, V>> {
    let options = OptionsBuilder::new()
        .shards(1)
        .estimated_items_capacity(256)
        .weight_capacity(bytes)
        .build();
    let options = options.expect("both capacities are given");
    Arc::new(Cache::with_options(options, ByBytes, DefaultHashBuilder::default(), <_>::default()))
}
