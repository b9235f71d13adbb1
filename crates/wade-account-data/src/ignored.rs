//! The users whom a user ignores (Client-Server API, "Ignoring Users").

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use ruma::{UserId, events::GlobalAccountDataEventType};
use serde::{Deserialize, de::IgnoredAny};
use wade_store::{Result, Store};

use crate::parse_or_default;

/// Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IgnoredUsers(Arc<BTreeSet<String>>);

impl IgnoredUsers {
    /// This blocks. Nobody can ignore themselves.
    pub fn read(store: &Store, user: &UserId) -> Result<Self> {
        #[derive(Default, Deserialize)]
        struct Content {
            ignored_users: BTreeMap<String, IgnoredAny>,
        }
        let event_type = GlobalAccountDataEventType::IgnoredUserList.to_string();
        let content: Content =
            parse_or_default(store.account_data(user, None, &event_type)?.as_deref());
        let others = content.ignored_users.into_keys().filter(|id| id != user.as_str());
        Ok(Self(Arc::new(others.collect())))
    }

    pub fn contains(&self, user: &UserId) -> bool {
        self.0.contains(user.as_str())
    }

    /// Roughly the bytes of memory that it holds.
    pub fn weight(&self) -> usize {
        self.0.iter().map(|id| id.len() + size_of::<String>()).sum()
    }
}
