//! Push notifications: the rules, the pushers, and the list of what has notified.

pub(crate) mod notifications;
pub(crate) mod pushers;
pub(crate) mod rules;
