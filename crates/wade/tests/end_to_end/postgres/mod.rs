//! What only a server on PostgreSQL does: standing by, taking over, and losing its database.

mod failover;
mod lost_commits;
mod migrating;
mod outages;
mod proxy;
mod traffic;
