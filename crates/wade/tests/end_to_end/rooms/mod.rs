//! What a user can do with rooms, apart from syncing them.

mod aliases;
mod creating;
mod delayed;
mod history;
mod long_member_lists;
mod membership;
mod moving;
mod order;
mod races;
mod sending;
pub(crate) mod sticky;
mod upgrades;
