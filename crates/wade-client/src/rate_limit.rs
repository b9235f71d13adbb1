//! Limits on how often one caller may do one kind of thing. `wade_limits` explains each of them.

use ruma::{OwnedUserId, UserId};
use wade_limits::{Address, Exceeded, RateLimiter, RateLimits, strangers, users};

pub(crate) struct Limiters {
    pub registrations: RateLimiter<Address>,
    pub logins: RateLimiter<Address>,
    pub device_logins: RateLimiter<Address>,
    pub sign_ons: RateLimiter<Address>,
    pub password_checks: RateLimiter<OwnedUserId>,
    pub changes: RateLimiter<OwnedUserId>,
    first_logins: RateLimiter<(OwnedUserId, Address)>,
    logins_to_account: RateLimiter<(OwnedUserId, Attempt)>,
}

/// Whether an address has tried one account more often than its owner would.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Attempt {
    AmongTheFirst,
    Repeated,
}

impl Limiters {
    pub(crate) fn new(limits: RateLimits) -> Self {
        Self {
            registrations: RateLimiter::new(strangers::REGISTRATIONS, limits),
            logins: RateLimiter::new(strangers::LOGINS, limits),
            device_logins: RateLimiter::new(strangers::DEVICE_LOGINS, RateLimits::Enforced),
            sign_ons: RateLimiter::new(strangers::SIGN_ONS, limits),
            password_checks: RateLimiter::new(users::PASSWORD_CHECKS, limits),
            changes: RateLimiter::new(users::CHANGES, limits),
            first_logins: RateLimiter::new(strangers::FIRST_LOGINS, limits),
            logins_to_account: RateLimiter::new(strangers::LOGINS_TO_ACCOUNT, limits),
        }
    }

    /// Counts one attempt at the password of `user`.
    pub(crate) fn admit_login_to(&self, user: &UserId, from: Address) -> Result<(), Exceeded> {
        let attempt = match self.first_logins.admit(&(user.to_owned(), from)) {
            Ok(()) => Attempt::AmongTheFirst,
            Err(_) => Attempt::Repeated,
        };
        self.logins_to_account.admit(&(user.to_owned(), attempt))
    }
}
