//! Limits on things that can be taken back, such as a connection or a half-read request.
//!
//! Nobody is refused in advance. When the budget overflows, the holder with the most loses its
//! largest lease, the oldest among equals. So one holder may use everything while nobody else wants
//! any, and yet no number of holders can keep out a newcomer who asks for less than they have.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::meter::{Exceeded, Meter, RETRY_SOON};

/// A total that is shared fairly, by revoking leases.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub name: &'static str,
    /// A holder with more than this loses a lease even while there is room.
    pub each: usize,
    pub total: usize,
}

impl Budget {
    /// A budget that one holder may have to itself. Honest callers can share an address.
    pub const fn shared(name: &'static str, total: usize) -> Self {
        Self { name, each: total, total }
    }
}

/// The leases on one [`Budget`], by holder. Clones share them.
#[derive(Clone)]
pub struct Leases<K>(Arc<Mutex<Ledger<K>>>);

/// A part of a budget, which is given back when this is dropped.
#[must_use = "the amount is given back when the lease is dropped"]
pub struct Lease<K: Clone + Ord> {
    ledger: Arc<Mutex<Ledger<K>>>,
    holder: K,
    rank: Rank,
}

/// An amount and a serial number, ordered so that the greatest is the first to be revoked.
type Rank = (usize, Reverse<u64>);

struct Ledger<K> {
    budget: Budget,
    meter: Meter,
    next_serial: u64,
    holdings: BTreeMap<K, Holding>,
    by_rank: BTreeMap<Rank, K>,
}

#[derive(Default)]
struct Holding {
    amount: usize,
    /// How many its leases are for together.
    heads: usize,
    leases: BTreeMap<Rank, (usize, CancellationToken)>,
}

impl<K: Clone + Ord> Leases<K> {
    pub fn new(budget: Budget) -> Self {
        Self(Arc::new(Mutex::new(Ledger {
            budget,
            meter: Meter::new(budget.name, budget.total),
            next_serial: 0,
            holdings: BTreeMap::new(),
            by_rank: BTreeMap::new(),
        })))
    }

    /// Charges `amount` to `holder`. If the lease is revoked, which may be at once, `revoked` is
    /// cancelled, and the holder must then give up whatever the lease paid for.
    pub fn take(&self, holder: K, amount: usize, revoked: &CancellationToken) -> Lease<K> {
        self.take_for(holder, 0, amount, revoked)
    }

    /// [`Self::take`] on behalf of so many `heads`. Such holders are compared by what they have for each.
    pub fn take_for(
        &self,
        holder: K,
        heads: usize,
        amount: usize,
        revoked: &CancellationToken,
    ) -> Lease<K> {
        let mut ledger = self.0.lock();
        let rank = (amount, Reverse(ledger.next_serial));
        ledger.next_serial += 1;
        ledger.insert(&holder, rank, heads, revoked.clone());
        while ledger.is_overdrawn() {
            ledger.revoke_one();
        }
        Lease { ledger: self.0.clone(), holder, rank }
    }

    /// Runs `work` on a lease, and drops it unfinished if the lease is revoked.
    pub async fn run<T>(
        &self,
        holder: K,
        amount: usize,
        work: impl Future<Output = T>,
    ) -> Result<T, Exceeded> {
        let revoked = CancellationToken::new();
        let _lease = self.take(holder, amount, &revoked);
        revoked.run_until_cancelled(work).await.ok_or_else(|| self.exceeded())
    }

    pub fn held_by(&self, holder: &K) -> usize {
        self.0.lock().holdings.get(holder).map_or(0, |holding| holding.amount)
    }

    pub fn used(&self) -> usize {
        self.0.lock().meter.used()
    }

    /// What to tell a holder whose lease was revoked.
    pub fn exceeded(&self) -> Exceeded {
        Exceeded { limit: self.0.lock().budget.name, retry_after: RETRY_SOON }
    }
}

impl<K: Clone + Ord> Drop for Lease<K> {
    fn drop(&mut self) {
        self.ledger.lock().remove(&self.holder, self.rank);
    }
}

impl<K: Clone + Ord> Ledger<K> {
    fn insert(&mut self, holder: &K, rank: Rank, heads: usize, revoked: CancellationToken) {
        self.meter.add(rank.0);
        self.change(holder, |holding| {
            holding.amount += rank.0;
            holding.heads += heads;
            holding.leases.insert(rank, (heads, revoked));
        });
    }

    /// `None` if the lease has been revoked already.
    fn remove(&mut self, holder: &K, rank: Rank) -> Option<CancellationToken> {
        let revoked = self.change(holder, |holding| {
            let (heads, revoked) = holding.leases.remove(&rank)?;
            holding.amount -= rank.0;
            holding.heads -= heads;
            Some(revoked)
        })?;
        self.meter.remove(rank.0);
        Some(revoked)
    }

    fn is_overdrawn(&self) -> bool {
        let most = self.by_rank.keys().next_back().map_or(0, |&(amount, _)| amount);
        most > self.budget.each || self.meter.used() > self.budget.total
    }

    fn revoke_one(&mut self) {
        let holder = self.by_rank.values().next_back().expect("somebody holds the excess").clone();
        let largest = self.holdings[&holder].leases.keys().next_back().copied();
        if let Some(revoked) = largest.and_then(|rank| self.remove(&holder, rank)) {
            Exceeded::counted(self.budget.name, RETRY_SOON);
            revoked.cancel();
        }
    }

    /// Changes one holding, and keeps its place among the others up to date.
    fn change<T>(&mut self, holder: &K, change: impl FnOnce(&mut Holding) -> T) -> T {
        let mut holding = self.holdings.remove(holder).unwrap_or_default();
        if let Some(rank) = holding.rank() {
            self.by_rank.remove(&rank);
        }
        let outcome = change(&mut holding);
        if let Some(rank) = holding.rank() {
            self.by_rank.insert(rank, holder.clone());
            self.holdings.insert(holder.clone(), holding);
        }
        outcome
    }
}

impl Holding {
    /// All that is held for each head, and the serial number of the lease that would be revoked first.
    fn rank(&self) -> Option<Rank> {
        self.leases.keys().next_back().map(|&(_, serial)| (self.amount / self.heads.max(1), serial))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEN: Budget = Budget::shared("test", 10);

    /// Takes the leases in order, and gives the positions of those that were revoked.
    fn revoked(wanted: &[(char, usize)]) -> Vec<usize> {
        let leases = Leases::new(TEN);
        let tokens = Vec::from_iter(wanted.iter().map(|_| CancellationToken::new()));
        let taken = wanted.iter().zip(&tokens).map(|(&(who, n), token)| leases.take(who, n, token));
        drop(Vec::from_iter(taken));
        let ledger = leases.0.lock();
        assert_eq!((ledger.meter.used(), ledger.holdings.len(), ledger.by_rank.len()), (0, 0, 0));
        (0..wanted.len()).filter(|&n| tokens[n].is_cancelled()).collect()
    }

    #[test]
    fn one_holder_may_use_everything_until_another_comes() {
        assert_eq!(revoked(&[('a', 5), ('a', 5)]), [0; 0]);
        assert_eq!(revoked(&[('b', 4), ('a', 3), ('a', 3), ('c', 1)]), [1]);
    }

    #[test]
    fn whoever_asks_for_the_most_is_the_one_to_lose() {
        assert_eq!(revoked(&[('a', 3), ('b', 3), ('c', 5)]), [2]);
        assert_eq!(revoked(&[('a', 1), ('b', 11)]), [1]);
    }

    #[test]
    fn a_small_lease_survives_large_ones_from_the_same_address() {
        assert_eq!(revoked(&[('a', 1), ('a', 4), ('a', 4), ('a', 4), ('a', 4)]), [1, 2]);
    }

    #[test]
    fn among_equal_holders_the_oldest_makes_way() {
        assert_eq!(revoked(&[('z', 5), ('a', 5), ('m', 5)]), [0]);
    }
}
