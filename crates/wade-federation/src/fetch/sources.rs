//! Whom to ask about a room, once the obvious server has not helped.

use ruma::{OwnedServerName, ServerName};
use wade_rooms::Status;

const MAX_FAVOURITES: usize = 4;

#[derive(Default)]
pub(crate) struct Sources {
    /// The resident and the join's `via` at first, and later whoever has been answering.
    favourites: Vec<OwnedServerName>,
    /// Every other server in the room. They take turns, so that dead ones are soon passed.
    members: Vec<OwnedServerName>,
    cursor: usize,
}

impl Sources {
    pub(crate) fn new(status: &Status, via: Vec<OwnedServerName>) -> Self {
        let mut sources = Self { cursor: rand::random::<u16>().into(), ..Self::default() };
        let resident = status.resync.iter().map(|resync| &resync.resident);
        resident.chain(&via).for_each(|server| sources.answered(server));
        sources.set_members(status.audience.servers().cloned().chain(via));
        sources
    }

    pub(super) fn set_members(&mut self, servers: impl IntoIterator<Item = OwnedServerName>) {
        self.members = servers.into_iter().collect();
        self.members.sort_unstable();
        self.members.dedup();
    }

    pub(crate) fn next(&mut self, tried: &[OwnedServerName]) -> Option<OwnedServerName> {
        self.find(|server| !tried.contains(server))
    }

    pub(super) fn find(
        &mut self,
        will_do: impl Fn(&OwnedServerName) -> bool,
    ) -> Option<OwnedServerName> {
        if let Some(favourite) = self.favourites.iter().find(|server| will_do(server)) {
            return Some(favourite.clone());
        }
        let count = self.members.len();
        let mut turns = (self.cursor..self.cursor + count).map(|turn| turn % count);
        let found = turns.find(|&turn| will_do(&self.members[turn]))?;
        self.cursor = found + 1;
        Some(self.members[found].clone())
    }

    pub(super) fn answered(&mut self, server: &ServerName) {
        if self.favourites.len() < MAX_FAVOURITES && self.favourites.iter().all(|s| s != server) {
            self.favourites.push(server.to_owned());
        }
    }
}
