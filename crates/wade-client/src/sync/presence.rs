//! The presence that an answer carries.

use std::collections::BTreeSet;

use ruma::{
    OwnedUserId,
    events::presence::{PresenceEvent, PresenceEventContent},
    presence::PresenceState,
};
use wade_account_data::IgnoredUsers;
use wade_ephemeral::Presence;
use wade_graph::Membership;
use wade_poll::{Snapshot, UserRoom};
use wade_rooms::{Result, View};
use wade_store::change_index::Kind;

use super::{Ask, response::Events};
use crate::reading::{allows_sender, allows_type};

/// The users whose presence has changed, or who are new to the client.
pub(super) struct PresenceUpdate<'p> {
    presence: &'p Presence,
    users: BTreeSet<OwnedUserId>,
}

impl<'p> PresenceUpdate<'p> {
    /// `None` if presence is off, or the filter leaves it out.
    pub(super) fn new(presence: &'p Presence, snapshot: &Snapshot, ask: &Ask) -> Option<Self> {
        let (Snapshot { rooms, changed, .. }, filter) = (snapshot, &ask.filter.presence);
        if !presence.is_on()
            || !allows_type(filter.types.as_deref(), &filter.not_types, "m.presence")
        {
            return None;
        }
        let (user, mut users) = (&ask.session.user_id, BTreeSet::new());
        match ask.since {
            None => drop(users.insert(user.clone())),
            Some(since) => {
                if changed.rooms.values().chain([&changed.user]).any(|it| it.has(Kind::Presence)) {
                    let is_shared = |id: &_| rooms.by_id.get(id).is_some_and(UserRoom::is_admitted);
                    users.extend(presence.changed_users(user, since, is_shared));
                }
            }
        }
        Some(Self { presence, users })
    }

    /// For a room that is new to the client. The cost is that of the users who have any presence,
    /// and not that of the room's members.
    pub(super) fn add_members_of(&mut self, view: &View) -> Result<()> {
        for user in self.presence.known_users() {
            if !self.users.contains(&user)
                && view.status().state.known_membership(view, &user)? == Some(Membership::Join)
            {
                self.users.insert(user);
            }
        }
        Ok(())
    }

    pub(super) fn add(&mut self, users: impl IntoIterator<Item = OwnedUserId>) {
        self.users.extend(users);
    }

    pub(super) fn events(self, ask: &Ask, ignored: &IgnoredUsers) -> Events<PresenceEvent> {
        let filter = &ask.filter.presence;
        let users = self.users.iter().filter(|user| {
            allows_sender(filter.senders.as_deref(), &filter.not_senders, user)
                && !ignored.contains(user)
        });
        let events = users.filter_map(|user| self.presence.of(user)).map(|update| {
            let mut content = PresenceEventContent::new(update.presence);
            content.status_msg = update.status_msg;
            content.last_active_ago = Some(update.last_active_ago);
            content.currently_active = (content.presence == PresenceState::Online).then_some(true);
            PresenceEvent { sender: update.user_id, content }
        });
        Events { events: events.collect() }
    }
}
