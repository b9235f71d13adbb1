//! Which keys are worth a table.

use std::sync::Arc;

use parking_lot::Mutex;

use super::{Multiples, VerifyKey};

/// After so many uses a key gets a table of this width. Each is built once the checks before it
/// have cost about as much more as it does, so no pattern of use can waste more than a fraction.
const STEPS: [(u32, usize); 3] = [(6, 4), (128, 6), (1024, 8)];

const MAX_KEYS: usize = 96;
const MAX_BYTES: usize = 4 << 20;

/// The keys that were used last, the latest at the end.
pub(super) struct BusyKeys(Mutex<Vec<Busy>>);

struct Busy {
    key: [u8; 32],
    uses: u32,
    table: Option<Arc<Multiples>>,
}

impl BusyKeys {
    pub(super) const fn new() -> Self {
        Self(Mutex::new(Vec::new()))
    }

    /// The table of the negated `key`, if it has earned one.
    pub(super) fn count_use(&self, key: &VerifyKey) -> Option<Arc<Multiples>> {
        let (uses, table) = self.with(key, |busy| {
            busy.uses = busy.uses.saturating_add(1);
            (busy.uses, busy.table.clone())
        });
        let Some(&(_, width)) = STEPS.iter().find(|&&(after, _)| after == uses) else {
            return table;
        };
        let table = Some(Arc::new(Multiples::of(key.negated, width)));
        self.with(key, |busy| busy.table.clone_from(&table));
        let mut keys = self.0.lock();
        while size_in_bytes(&keys) > MAX_BYTES {
            keys.remove(0);
        }
        table
    }

    fn with<T>(&self, key: &VerifyKey, action: impl FnOnce(&mut Busy) -> T) -> T {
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

fn size_in_bytes(keys: &[Busy]) -> usize {
    keys.iter().flat_map(|busy| &busy.table).map(|table| table.size_in_bytes()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ed25519::tests::Signer;

    #[test]
    fn any_number_of_busy_keys_fits_in_bounded_memory() {
        let busy = BusyKeys::new();
        for seed in 0..200 {
            let key = Signer::new(seed, 0).key();
            let tables = (0..seed).filter_map(|_| busy.count_use(&key)).count();
            assert_eq!(tables > 0, seed >= STEPS[0].0.into());
            let keys = busy.0.lock();
            assert!(keys.len() <= MAX_KEYS && size_in_bytes(&keys) <= MAX_BYTES);
        }
    }
}
