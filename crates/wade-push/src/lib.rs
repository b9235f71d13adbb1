//! Push rules, unread counts, and the pushers that call a push gateway.
//!
//! Nothing here runs when an event is stored. An event is evaluated for a user when that user's
//! sync or pusher next looks at the room, so members who are away cost nothing, and a withdrawn or
//! redacted event needs no undoing.

mod evaluation;
mod notifications;
mod pushers;
mod read_places;
mod rules;
mod timeline;
mod unread;

use wade_blocklist::Blocklist;
use wade_net::WebClient;
use wade_poll::Poller;
use wade_store::Store;

pub use self::{
    notifications::{Notification, Notifications, Recent, Recipient},
    pushers::Pushers,
    rules::{PushRules, PushRulesContent, require_cheap},
    unread::{Counts, UnreadCounts},
};

pub struct Push {
    pub notifications: Notifications,
    pub pushers: Pushers,
}

impl Push {
    /// Resumes each pusher where it was.
    pub fn start(store: Store, poller: Poller, web: WebClient, servers: Blocklist) -> Self {
        let notifications = Notifications::new(store.clone(), servers);
        Self { pushers: Pushers::start(store, poller, notifications.clone(), web), notifications }
    }
}
