//! A key that is wanted.

use ruma::{MilliSecondsSinceUnixEpoch as Timestamp, OwnedServerName, ServerName};
use wade_graph::{Signatures, Unverified};

/// An event may claim any number of signatures, and an honest one has a few at most.
const MAX_KEY_IDS: usize = 16;

/// Any one of a server's keys, as valid at some moment.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct KeyNeed {
    pub(super) server: OwnedServerName,
    pub(super) key_ids: Vec<String>,
    /// `None` if any key that the server has ever had will do.
    pub(super) at: Option<Timestamp>,
    /// Second-hand keys under which a signature failed, and which therefore will not do.
    pub(super) doubted: Vec<[u8; 32]>,
}

impl KeyNeed {
    pub fn new<'a>(
        server: &ServerName,
        ids: impl IntoIterator<Item = &'a str>,
        at: Timestamp,
    ) -> Self {
        let key_ids = ids.into_iter().take(MAX_KEY_IDS).map(str::to_owned).collect();
        Self { server: server.to_owned(), key_ids, at: Some(at), doubted: Vec::new() }
    }

    pub(super) fn for_any_key_of(server: OwnedServerName) -> Self {
        Self { server, key_ids: Vec::new(), at: None, doubted: Vec::new() }
    }

    /// The keys that `event` must be checked with, held or not.
    pub fn of(event: &Unverified) -> impl Iterator<Item = Self> {
        let need = |by: &Signatures| Self::new(by.server(), by.key_ids(), event.origin_server_ts());
        event.required_signatures().iter().map(need)
    }

    pub fn server(&self) -> &ServerName {
        &self.server
    }

    pub(crate) fn doubt(&mut self, keys: Vec<[u8; 32]>) {
        self.doubted = keys;
    }

    pub(crate) fn is_for_a_better_key(&self) -> bool {
        !self.doubted.is_empty()
    }
}
