//! The users whom a user ignores (Client-Server API, "Ignoring Users"). Those of the servers that the
//! operator denies count among them, since other members of a room pass their events on.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use ruma::{OwnedUserId, UserId, events::GlobalAccountDataEventType};
use serde::{Deserialize, de::IgnoredAny};
use wade_graph::ServerAcl;
use wade_store::{Result, Store, accounts::NOTICES_LOCALPART};

use crate::{invites::blocks_invites, parse_or_default};

/// Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct IgnoredUsers {
    users: Arc<BTreeSet<String>>,
    blocks_invites: bool,
    sender_of_notices: Option<OwnedUserId>,
    servers: Arc<ServerAcl>,
}

/// The operator's lists do not change while the server runs.
impl PartialEq for IgnoredUsers {
    fn eq(&self, other: &Self) -> bool {
        self.users == other.users && self.blocks_invites == other.blocks_invites
    }
}

impl IgnoredUsers {
    /// This blocks. Nobody can ignore themselves, or their server's notices.
    pub fn read(store: &Store, user: &UserId, servers: Arc<ServerAcl>) -> Result<Self> {
        #[derive(Default, Deserialize)]
        struct Content {
            ignored_users: BTreeMap<String, IgnoredAny>,
        }
        let event_type = GlobalAccountDataEventType::IgnoredUserList.to_string();
        let content: Content =
            parse_or_default(store.account_data(user, None, &event_type)?.as_deref());
        let notices = UserId::parse_with_server_name(NOTICES_LOCALPART, user.server_name()).ok();
        let exempt = [Some(user), notices.as_deref()].map(|it| it.map(UserId::as_str));
        let others = content.ignored_users.into_keys().filter(|id| !exempt.contains(&Some(id)));
        Ok(Self {
            users: Arc::new(others.collect()),
            blocks_invites: blocks_invites(store, user)?,
            sender_of_notices: notices,
            servers,
        })
    }

    pub fn contains(&self, user: &UserId) -> bool {
        self.users.contains(user.as_str()) || !self.servers.allows(user.server_name())
    }

    pub fn hides_invites_from(&self, user: &UserId) -> bool {
        self.blocks_invites && self.sender_of_notices.as_deref() != Some(user)
            || self.contains(user)
    }

    /// Roughly the bytes of memory that it holds.
    pub fn weight(&self) -> usize {
        self.users.iter().map(|id| id.len() + size_of::<String>()).sum()
    }
}
