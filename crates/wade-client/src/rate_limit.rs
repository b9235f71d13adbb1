//! Limits on how often one caller may do one kind of thing.

use std::{
    hash::Hash,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::OwnedUserId;
use wade_http::{Caller, Incoming, MatrixError, Result, Satisfies};

/// Callers remembered by each limiter. One who is forgotten starts afresh.
const CALLERS: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RateLimits {
    Enforced,
    Off,
}

pub(crate) struct Limiters {
    /// Registering, and anything else at which a stranger could guess a secret.
    pub registrations: Limiter<Address>,
    pub logins: Limiter<Address>,
    /// Stops guesses at one password from being spread over many addresses.
    pub logins_to_account: Limiter<OwnedUserId>,
    /// Every request by a user that changes something.
    pub changes: Limiter<OwnedUserId>,
}

impl Limiters {
    pub(crate) fn new(limits: RateLimits) -> Self {
        Self {
            registrations: Limiter::new(limits, 30, Duration::from_secs(5)),
            logins: Limiter::new(limits, 10, Duration::from_secs(5)),
            logins_to_account: Limiter::new(limits, 30, Duration::from_secs(2)),
            changes: Limiter::new(limits, 100, Duration::from_millis(100)),
        }
    }
}

/// Allows a burst of requests, and then one for each `interval`.
pub(crate) struct Limiter<K> {
    limits: RateLimits,
    burst: u32,
    interval: Duration,
    /// When each caller will have their whole burst back.
    rested_at: Mutex<Cache<K, Instant>>,
}

impl<K: Clone + Eq + Hash> Limiter<K> {
    fn new(limits: RateLimits, burst: u32, interval: Duration) -> Self {
        Self { limits, burst, interval, rested_at: Mutex::new(Cache::new(CALLERS)) }
    }

    pub(crate) fn admit(&self, caller: &K) -> Result<()> {
        match self.limits {
            RateLimits::Enforced => {
                self.admit_at(caller, Instant::now()).map_err(MatrixError::limit_exceeded)
            }
            RateLimits::Off => Ok(()),
        }
    }

    /// Fails with the time until the caller's next turn.
    fn admit_at(&self, caller: &K, now: Instant) -> Result<(), Duration> {
        let mut rested_at = self.rested_at.lock();
        let rested = rested_at.get(caller).map_or(now, |at| now.max(*at)) + self.interval;
        let wait = (rested - now).saturating_sub(self.interval * self.burst);
        if !wait.is_zero() {
            return Err(wait);
        }
        rested_at.insert(caller.clone(), rested);
        Ok(())
    }
}

/// A caller known only by where they connect from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Address(IpAddr);

impl Address {
    fn new(peer: IpAddr, forwarded_for: Option<&str>) -> Self {
        // Only a proxy on this machine is believed, and only about the hop that it saw itself.
        let forwarded = forwarded_for
            .filter(|_| peer.to_canonical().is_loopback())
            .and_then(|hops| hops.rsplit(',').next()?.trim().parse().ok());
        Self(match forwarded.unwrap_or(peer).to_canonical() {
            // One subscriber has a whole /64 to choose from.
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
            ip => ip,
        })
    }
}

impl<S: Sync> Caller<S> for Address {
    async fn authenticate(request: &Incoming, _: &S) -> Result<Self> {
        let peer = request.remote_address().map_or(Ipv4Addr::UNSPECIFIED.into(), |peer| peer.ip());
        let forwarded_for = request.http().headers().get_all("x-forwarded-for").iter().next_back();
        Ok(Self::new(peer, forwarded_for.and_then(|hops| hops.to_str().ok())))
    }
}

impl<Scheme> Satisfies<Scheme> for Address where wade_http::Anyone: Satisfies<Scheme> {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_allowed_and_then_one_request_for_each_interval() {
        let second = Duration::from_secs(1);
        let limiter = Limiter::new(RateLimits::Enforced, 2, second);
        let start = Instant::now();
        let answers = [0; 3].map(|_| limiter.admit_at(&"ada", start));
        assert_eq!(answers, [Ok(()), Ok(()), Err(second)]);
        assert_eq!(limiter.admit_at(&"bob", start), Ok(()));
        assert_eq!(limiter.admit_at(&"ada", start + second), Ok(()));
        assert_eq!(limiter.admit_at(&"ada", start + second), Err(second));
    }

    #[test]
    fn a_caller_cannot_choose_the_address_they_are_counted_under() {
        let address = |peer: &str, hops| Address::new(peer.parse().unwrap(), hops);
        assert_eq!(address("192.0.2.1", Some("192.0.2.9")), address("192.0.2.1", None));
        assert_eq!(address("::1", Some("192.0.2.9, 192.0.2.1")), address("192.0.2.1", None));
        assert_eq!(address("2001:db8::1", None), address("2001:db8::2", None));
    }
}
