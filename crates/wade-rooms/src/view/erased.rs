//! The events of our users who had their accounts erased (Client-Server API, `/account/deactivate`).

use std::sync::Arc;

use ruma::UserId;
use wade_graph::Event;

use crate::View;

impl View {
    /// Whether the content of `event` is only for those who were in the room when it was sent. Other
    /// state than a profile belongs to the room.
    pub fn is_erased(&self, event: &Event) -> bool {
        self.is_erased_user(event.sender())
            && event.state_key().is_none_or(|_| event.target() == Some(event.sender()))
    }

    pub fn is_erased_user(&self, user: &UserId) -> bool {
        self.cache.caches.erased_users.read().contains(user)
    }

    pub fn without_content(&self, event: &Event) -> Arc<Event> {
        self.cache.redacted_copy(event)
    }
}
