//! Comparing heads with peers, and finding the events that no head leads to.

mod before_join;
pub(super) mod compare;
mod non_members;
mod tips;
