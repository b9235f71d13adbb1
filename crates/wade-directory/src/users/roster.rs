//! What earlier searches have learnt of every room and account, so that the next looks at few of them.

use std::collections::HashMap;

use ruma::{OwnedRoomId, OwnedUserId};
use wade_graph::State;
use wade_rooms::Result;
use wade_store::{
    Store,
    change_index::{Cursor, Kind, Subject},
};

use super::{names, signature::Signature};

#[derive(Default)]
pub(super) struct Roster {
    /// `None` before the first search.
    read_at: Option<Cursor>,
    /// The rooms that we may be in. One that has changed since a search looked at it has `None`.
    pub rooms: HashMap<OwnedRoomId, Option<KnownRoom>>,
    pub accounts: HashMap<OwnedUserId, Account>,
}

#[derive(Clone, Copy)]
pub(super) struct KnownRoom {
    pub state: State,
    pub is_partial: bool,
    pub is_public: bool,
    /// That of its [`names::Names`], or a full one until they are read.
    pub signature: Signature,
}

pub(super) struct Account {
    /// A [`names::line`] with the name in its profile.
    pub line: String,
    pub signature: Signature,
    pub has_name: bool,
    pub is_in_use: bool,
}

impl Roster {
    /// Follows the index of changes, and says how far.
    pub(super) fn refresh(&mut self, store: &Store) -> Result<Cursor> {
        let head = store.changes().head();
        let accounts = match self.read_at.and_then(|since| store.changes().all_changed(since)) {
            Some(changed) => {
                let mut users = Vec::new();
                for (subject, kinds) in changed {
                    match subject {
                        Subject::Room(id) if kinds.has(Kind::Events) => {
                            _ = self.rooms.insert(id, None)
                        }
                        Subject::User(user) if kinds.has(Kind::Listing) => users.push(user),
                        _ => {}
                    }
                }
                store.listings(&users)?
            }
            None => {
                self.rooms.values_mut().for_each(|known| *known = None);
                self.rooms.extend(store.rooms()?.into_iter().map(|room| (room.id, None)));
                store.all_listings()?
            }
        };
        for (user, name, is_in_use) in accounts {
            let line = names::line_of(user.as_str(), name.as_deref().unwrap_or_default());
            let (signature, has_name) = (Signature::of([&*line]), name.is_some());
            self.accounts.insert(user, Account { line, signature, has_name, is_in_use });
        }
        self.read_at = Some(head);
        Ok(head)
    }
}
