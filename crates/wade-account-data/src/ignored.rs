//! The users whom a user ignores (Client-Server API, "Ignoring Users"). Those of the servers that the
//! operator denies count among them, since other members of a room pass their events on.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use ruma::{OwnedUserId, UserId};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::value::RawValue;
use wade_blocklist::Blocklist;
use wade_store::{Batch, Result, Store, accounts::NOTICES_LOCALPART};

use crate::{
    invites::{self, blocks_invites, is_block},
    parse_or_default,
};

const LIST: &str = "m.ignored_user_list";

/// Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct IgnoredUsers {
    users: Arc<BTreeSet<String>>,
    blocks_invites: bool,
    sender_of_notices: Option<OwnedUserId>,
    servers: Blocklist,
    /// That of `servers` when this was read.
    revision: u64,
}

impl PartialEq for IgnoredUsers {
    fn eq(&self, other: &Self) -> bool {
        (&self.users, self.blocks_invites, self.revision)
            == (&other.users, other.blocks_invites, other.revision)
    }
}

impl IgnoredUsers {
    /// This blocks. Nobody can ignore themselves, or their server's notices.
    pub fn read(store: &Store, user: &UserId, servers: Blocklist) -> Result<Self> {
        let list = store.account_data(user, None, LIST)?;
        let users = listed(user, list.as_deref());
        Ok(Self {
            users,
            blocks_invites: blocks_invites(store, user)?,
            sender_of_notices: sender_of_notices(user),
            revision: servers.revision(),
            servers,
        })
    }

    /// Whether the operator has denied or allowed a server since this was read.
    pub fn is_outdated(&self) -> bool {
        self.revision != self.servers.revision()
    }

    /// As it would be with `list` for the content of the user's `m.ignored_user_list`.
    pub fn with_list(&self, user: &UserId, list: Option<&RawValue>) -> Self {
        Self { users: listed(user, list), ..self.clone() }
    }

    /// Has `batch`, which gives the user's global `event_type` this `content`, note the invites
    /// that were hidden until then. A sync may have passed over those. This blocks.
    pub(crate) fn uncover_invites(
        store: &Store,
        user: &UserId,
        (event_type, content): (&str, &RawValue),
        batch: &mut Batch,
    ) -> Result<()> {
        let (read_at, before) = (store.position(), Self::read(store, user, Blocklist::default())?);
        let after = match event_type {
            invites::SETTING => Self { blocks_invites: is_block(Some(content)), ..before.clone() },
            _ => before.with_list(user, Some(content)),
        };
        if before.blocks_invites && !after.blocks_invites || !before.users.is_subset(&after.users) {
            let mut invites = store.inviters(user)?;
            invites
                .retain(|(_, by)| before.hides_invites_from(by) && !after.hides_invites_from(by));
            batch.uncover_invites(user, invites.iter().map(|(room, _)| &**room), read_at);
        }
        Ok(())
    }

    /// Whether it is read from the global account data of this type.
    pub(crate) fn goes_by(event_type: &str) -> bool {
        [LIST, invites::SETTING].contains(&event_type)
    }

    pub fn contains(&self, user: &UserId) -> bool {
        // It is asked for each event and reader, so the server's name is sought only if there are rules.
        self.users.contains(user.as_str())
            || self.servers.revision() > 0 && !self.servers.allows(user.server_name())
    }

    pub fn hides_invites_from(&self, user: &UserId) -> bool {
        self.blocks_invites && self.sender_of_notices.as_deref() != Some(user)
            || self.contains(user)
            || self.servers.bans_user(user)
    }

    /// Roughly the bytes of memory that it holds.
    pub fn weight(&self) -> usize {
        self.users.iter().map(|id| id.len() + size_of::<String>()).sum()
    }
}

fn listed(user: &UserId, list: Option<&RawValue>) -> Arc<BTreeSet<String>> {
    #[derive(Default, Deserialize)]
    struct Content {
        ignored_users: BTreeMap<String, IgnoredAny>,
    }
    let Content { ignored_users } = parse_or_default(list);
    let notices = sender_of_notices(user);
    let exempt = [Some(user), notices.as_deref()].map(|it| it.map(UserId::as_str));
    Arc::new(ignored_users.into_keys().filter(|id| !exempt.contains(&Some(id))).collect())
}

fn sender_of_notices(user: &UserId) -> Option<OwnedUserId> {
    UserId::parse_with_server_name(NOTICES_LOCALPART, user.server_name()).ok()
}
