//! Which keys are worth a table.

use std::sync::Arc;

use parking_lot::Mutex;

use super::VerifyKey;

/// Multiples of one key.
pub(super) trait Table {
    type Shape: Copy;

    /// After so many uses a key gets a table of this shape. Each is built once the checks before it
    /// have cost about as much more as it does, so no pattern of use can waste more than a fraction.
    const STEPS: [(u32, Self::Shape); 3];

    fn size_in_bytes(&self) -> usize;
}

const MAX_KEYS: usize = 96;
const MAX_BYTES: usize = 4 << 20;

/// The keys that were used last, the latest at the end.
pub(super) struct BusyKeys<T>(Mutex<Vec<Busy<T>>>);

struct Busy<T> {
    key: [u8; 32],
    uses: u32,
    table: Option<Arc<T>>,
}

impl<T: Table> BusyKeys<T> {
    pub(super) const fn new() -> Self {
        Self(Mutex::new(Vec::new()))
    }

    /// The table of `key`, if it has earned one with so many more `uses`.
    pub(super) fn count_uses(
        &self,
        key: &VerifyKey,
        uses: usize,
        build: impl FnOnce(T::Shape) -> T,
    ) -> Option<Arc<T>> {
        let (before, now, table) = self.with(key, |busy| {
            let before = busy.uses;
            busy.uses = before.saturating_add(uses.try_into().unwrap_or(u32::MAX));
            (before, busy.uses, busy.table.clone())
        });
        let is_reached = |&(after, _): &(u32, _)| before < after && after <= now;
        let Some((_, shape)) = T::STEPS.into_iter().rfind(is_reached) else { return table };
        let table = Some(Arc::new(build(shape)));
        self.with(key, |busy| busy.table.clone_from(&table));
        let mut keys = self.0.lock();
        while size_in_bytes(&keys) > MAX_BYTES {
            keys.remove(0);
        }
        table
    }

    fn with<U>(&self, key: &VerifyKey, action: impl FnOnce(&mut Busy<T>) -> U) -> U {
        let mut keys = self.0.lock();
        let mut busy = match keys.iter().rposition(|busy| busy.key == key.bytes) {
            Some(position) => keys.remove(position),
            None => Busy { key: key.bytes, uses: 0, table: None },
        };
        let outcome = action(&mut busy);
        if keys.len() == MAX_KEYS {
            keys.remove(0);
        }
        keys.push(busy);
        outcome
    }
}

fn size_in_bytes(keys: &[Busy<impl Table>]) -> usize {
    keys.iter().flat_map(|busy| &busy.table).map(|table| table.size_in_bytes()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ed25519::{Multiples, tests::Signer};

    #[test]
    fn any_number_of_busy_keys_fits_in_bounded_memory() {
        let busy = BusyKeys::new();
        for seed in 0..200 {
            let key = Signer::new(seed, 0).key();
            let build = |width| Multiples::of(key.negated, width);
            let tables = (0..seed).filter_map(|_| busy.count_uses(&key, 1, build)).count();
            assert_eq!(tables > 0, seed >= Multiples::STEPS[0].0.into());
            let keys = busy.0.lock();
            assert!(keys.len() <= MAX_KEYS && size_in_bytes(&keys) <= MAX_BYTES);
        }
    }
}
