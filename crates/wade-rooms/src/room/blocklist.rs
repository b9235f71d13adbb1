//! Whom the operator keeps out of a room, whatever its own rules say.

use ruma::{ServerName, UserId};
use wade_graph::Membership;

use super::Room;
use crate::{Result, blocking::check_bans};

impl Room {
    /// Refuses a way in that a ban list closes. A list puts no member out, so one may join again: its
    /// server asks for such a template to learn our heads, and whether we count it in.
    pub async fn check_bans(&self, sender: &UserId, membership: Option<Membership>) -> Result<()> {
        let verdict = check_bans(&self.cache().caches, self.id(), sender, membership);
        if verdict.is_ok() || membership != Some(Membership::Join) {
            return verdict;
        }
        let user = sender.to_owned();
        if self.read(move |view| view.is_listed_as_joined(&user)).await? { Ok(()) } else { verdict }
    }

    /// Whether the operator does, whatever the room's own ACL says.
    pub fn federates_with(&self, server: &ServerName) -> bool {
        self.cache().caches.blocklist.get().is_none_or(|list| list.allows(server))
    }
}
