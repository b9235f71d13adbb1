//! Limits on how often one caller may do one kind of thing. `wade_limits` explains each of them.

use ruma::OwnedUserId;
use wade_limits::{Address, RateLimiter, RateLimits, strangers, users};

pub(crate) struct Limiters {
    pub registrations: RateLimiter<Address>,
    pub logins: RateLimiter<Address>,
    pub logins_to_account: RateLimiter<OwnedUserId>,
    pub changes: RateLimiter<OwnedUserId>,
}

impl Limiters {
    pub(crate) fn new(limits: RateLimits) -> Self {
        Self {
            registrations: RateLimiter::new(strangers::REGISTRATIONS, limits),
            logins: RateLimiter::new(strangers::LOGINS, limits),
            logins_to_account: RateLimiter::new(strangers::LOGINS_TO_ACCOUNT, limits),
            changes: RateLimiter::new(users::CHANGES, limits),
        }
    }
}
