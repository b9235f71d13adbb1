//! Limits on things that cannot be taken back, such as an event that has been acknowledged.

use std::{borrow::Borrow, collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;

use crate::{
    memory,
    meter::{Exceeded, Meter, RETRY_SOON},
};

/// A share for each holder, and a total for all of them.
///
/// A few holders at their full share would use up the total and shut everyone else out. So half of
/// the total is reserved for holders that stay within `light`.
#[derive(Clone, Copy, Debug)]
pub struct Quota {
    pub name: &'static str,
    /// The most that one holder may have.
    pub each: usize,
    /// As much as an honest holder usually needs.
    pub light: usize,
    pub total: usize,
}

impl Quota {
    /// Whether one holder may have `own` while all of them together have `all`.
    pub fn allows(&self, own: usize, all: usize) -> bool {
        own <= self.each && all <= if own <= self.light { self.total } else { self.total / 2 }
    }

    /// The same with a smaller share for each holder, though never less than a light one needs.
    pub(crate) fn shrunk_to(self, percent: usize) -> Self {
        Self { each: self.light.max(self.each.min(self.total / 2) * percent / 100), ..self }
    }

    /// [`Self::allows`], with a refusal counted in the metrics.
    pub fn check(&self, own: usize, all: usize) -> Result<(), Exceeded> {
        if self.allows(own, all) { Ok(()) } else { Err(Exceeded::counted(self.name, RETRY_SOON)) }
    }
}

/// How much of a [`Quota`] each holder has, for an owner that does its own bookkeeping.
pub struct Usage<K> {
    quota: Quota,
    shrinks_with_memory: bool,
    meter: Meter,
    by_holder: BTreeMap<K, usize>,
}

impl<K: Ord> Usage<K> {
    pub fn new(quota: Quota) -> Self {
        let meter = Meter::new(quota.name, quota.total);
        Self { quota, shrinks_with_memory: false, meter, by_holder: BTreeMap::new() }
    }

    /// For a quota that shrinks as the process fills its budget of [`memory`].
    pub fn in_memory(quota: Quota) -> Self {
        Self { shrinks_with_memory: true, ..Self::new(quota) }
    }

    /// The quota as it is now.
    pub fn quota(&self) -> Quota {
        if self.shrinks_with_memory {
            self.quota.shrunk_to(memory::percent_left())
        } else {
            self.quota
        }
    }

    /// What `holder` has.
    pub fn of<Q: Ord + ?Sized>(&self, holder: &Q) -> usize
    where
        K: Borrow<Q>,
    {
        self.by_holder.get(holder).copied().unwrap_or(0)
    }

    /// What all holders have together.
    pub fn in_all(&self) -> usize {
        self.meter.used()
    }

    /// Whether `holder` may have `amount` more.
    pub fn check<Q: Ord + ?Sized>(&self, holder: &Q, amount: usize) -> Result<(), Exceeded>
    where
        K: Borrow<Q>,
    {
        self.quota().check(self.of(holder) + amount, self.in_all() + amount)
    }

    /// Charges without checking, since what was accepted before a restart must be counted too.
    pub fn add(&mut self, holder: K, amount: usize) {
        self.meter.add(amount);
        *self.by_holder.entry(holder).or_default() += amount;
    }

    /// Gives back what was added earlier.
    pub fn remove(&mut self, holder: &K, amount: usize) {
        let Some(own) = self.by_holder.get_mut(holder) else { return };
        self.meter.remove(amount);
        *own -= amount;
        if *own == 0 {
            self.by_holder.remove(holder);
        }
    }
}

/// A [`Usage`] that tasks share, and that is given back by dropping a [`Claim`].
#[derive(Clone)]
pub struct Claims<K>(Arc<Mutex<Usage<K>>>);

/// A part of a quota, which is given back when this is dropped.
#[must_use = "the amount is given back when the claim is dropped"]
pub struct Claim<K: Ord> {
    usage: Arc<Mutex<Usage<K>>>,
    holder: K,
    amount: usize,
}

impl<K: Clone + Ord> Claims<K> {
    pub fn new(quota: Quota) -> Self {
        Self(Arc::new(Usage::new(quota).into()))
    }

    /// See [`Usage::in_memory`].
    pub fn in_memory(quota: Quota) -> Self {
        Self(Arc::new(Usage::in_memory(quota).into()))
    }

    pub fn take(&self, holder: K, amount: usize) -> Result<Claim<K>, Exceeded> {
        let mut usage = self.0.lock();
        usage.check(&holder, amount)?;
        usage.add(holder.clone(), amount);
        Ok(Claim { usage: self.0.clone(), holder, amount })
    }

    /// Charges for something that was accepted before a restart, whatever the quota says.
    pub fn restore(&self, holder: K, amount: usize) -> Claim<K> {
        self.0.lock().add(holder.clone(), amount);
        Claim { usage: self.0.clone(), holder, amount }
    }
}

impl<K: Clone + Ord> Claim<K> {
    /// Whether its holder may have `amount` more.
    pub fn check(&self, amount: usize) -> Result<(), Exceeded> {
        self.usage.lock().check(&self.holder, amount)
    }

    /// Makes it `amount` without checking, as [`Usage::add`] does.
    pub fn resize(&mut self, amount: usize) {
        let mut usage = self.usage.lock();
        usage.add(self.holder.clone(), amount);
        usage.remove(&self.holder, std::mem::replace(&mut self.amount, amount));
    }
}

impl<K: Ord> Drop for Claim<K> {
    fn drop(&mut self) {
        self.usage.lock().remove(&self.holder, self.amount);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUOTA: Quota = Quota { name: "test", each: 10, light: 2, total: 40 };

    #[test]
    fn a_holder_has_its_share_and_gets_it_back() {
        let claims = Claims::new(QUOTA);
        let all = claims.take('a', 10).unwrap();
        assert!(claims.take('a', 1).is_err());
        assert!(claims.take('b', 10).is_ok());
        drop(all);
        assert!(claims.take('a', 10).is_ok());
    }

    #[test]
    fn greedy_holders_leave_half_to_the_light_ones_and_nobody_exceeds_the_total() {
        let claims = Claims::new(QUOTA);
        let greedy = Vec::from_iter((0..100).filter_map(|holder| claims.take(holder, 10).ok()));
        let light = Vec::from_iter((100..200).filter_map(|holder| claims.take(holder, 2).ok()));
        assert_eq!((greedy.len(), light.len()), (2, 10));
    }
}
