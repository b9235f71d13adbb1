//! What other people may cost this server, and the types that keep count.
//!
//! Server names are free, so a limit by name alone limits nothing (ruling 11). Every cost is
//! therefore charged to a [`Payer`]: strangers are told apart only by [`Address`] and share small
//! totals, while members and users have a share each of a larger total.
//!
//! Every limit is named and explained in the modules [`strangers`], [`members`], [`users`],
//! [`encryption`], [`media`], [`reading`] and [`sizes`]. There are three kinds:
//!
//! | limit | kept by | for | when it is reached |
//! |---|---|---|---|
//! | [`Budget`] | [`Leases`] | what can be taken back, such as a connection | whoever holds most loses something |
//! | [`Quota`] | [`Usage`], [`Claims`] | what cannot, such as an acknowledged event | the next to ask is refused |
//! | [`Rate`] | [`RateLimiter`] | what is used up, such as guesses or disk | the next to ask is told how long to wait |
//!
//! The quotas of what waits in memory also shrink as the process fills its budget of [`memory`].
//!
//! Their use shows in the metrics `wade_limit_used`, `wade_limit_capacity`, `wade_limit_spent_total`
//! and `wade_limit_refusals_total`, labelled with the limit's name. This crate never knows what a
//! request or an event is.

mod budget;
mod density;
pub mod directory;
pub mod disk;
pub mod encryption;
pub mod media;
pub mod members;
pub mod memory;
mod meter;
mod payer;
mod quota;
mod rate;
pub mod reading;
pub mod sizes;
pub mod strangers;
pub mod users;

pub use self::{
    budget::{Budget, Lease, Leases},
    density::has_too_many_items,
    meter::Exceeded,
    payer::{Address, Payer},
    quota::{Claim, Claims, Quota, Usage},
    rate::{Rate, RateLimiter, RateLimits},
};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
