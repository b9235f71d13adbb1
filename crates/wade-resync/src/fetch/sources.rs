//! Whom to ask about a room, once the obvious server has not helped.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use rand::seq::SliceRandom;
use ruma::{OwnedServerName, ServerName};
use wade_rooms::Status;

const MAX_FAVOURITES: usize = 4;

/// However long nothing has changed, a search could have gone round all servers this often at its present pace.
const ROUNDS_IN_A_LULL: u32 = 32;
const LONGEST_REST: Duration = Duration::from_hours(1);

pub struct Sources {
    /// The resident and the join's `via` at first, and later whoever has been answering.
    favourites: Vec<OwnedServerName>,
    /// Every server in the room. They take turns, so that dead ones are soon passed. A turn lasts
    /// until some search is done with that server, since each new one costs both sides a connection.
    members: Vec<OwnedServerName>,
    cursor: usize,
    via: Vec<OwnedServerName>,
    witnesses: Vec<OwnedServerName>,
    /// The witnesses whose last request failed. Members do not wait for them.
    failing: Vec<OwnedServerName>,
    /// Whether the witnesses are asked strictly by rank, an event's origin among them.
    pub(super) goes_by_rank: bool,
    /// Taken to be members, whatever the room's list says.
    presumed: Vec<OwnedServerName>,
    /// The servers that have gone, as last listed. They are asked for single events and nothing else.
    pub(super) former: Vec<OwnedServerName>,
    /// When an event last began to wait, or a member last did anything but deny what we asked for.
    pub(super) last_hope: Option<Instant>,
}

impl Sources {
    pub fn new(status: &Status) -> Self {
        // Newcomers must not all turn to the same server.
        let mut sources = Self::starting_at(rand::random(), status.via.to_vec());
        sources.list(status.destinations.servers());
        sources
    }

    pub(super) fn starting_at(cursor: u16, via: Vec<OwnedServerName>) -> Self {
        let (favourites, members, presumed) = (Vec::new(), Vec::new(), via.clone());
        let mut sources = Self {
            favourites,
            members,
            cursor: cursor.into(),
            via: via.clone(),
            witnesses: Vec::new(),
            failing: Vec::new(),
            goes_by_rank: false,
            presumed,
            former: Vec::new(),
            last_hope: None,
        };
        via.iter().for_each(|server| sources.answered(server));
        sources
    }

    /// Takes a new list of the servers in the room.
    pub(super) fn list<'a>(&mut self, servers: impl Iterator<Item = &'a OwnedServerName>) {
        self.members = servers.cloned().chain(self.presumed.clone()).collect();
        self.members.sort();
        self.members.dedup();
    }

    pub(super) fn include<'a>(&mut self, servers: impl Iterator<Item = &'a OwnedServerName>) {
        self.presumed.extend(servers.cloned());
        let members = std::mem::take(&mut self.members);
        self.list(members.iter());
    }

    pub(super) fn members(&self) -> &[OwnedServerName] {
        &self.members
    }

    /// Whether a search that last asked at `asked` should let its turn pass, since all have been denying it for
    /// hours. While a member is out of reach none does, so that it is asked soon after its return.
    pub(super) fn deserve_a_rest(&self, now: Instant, asked: Option<Instant>) -> bool {
        let servers = (self.members.len() + self.former.len()).max(1) as u32;
        self.last_hope.filter(|&hope| now > hope + LONGEST_REST).zip(asked).is_some_and(
            |(hope, asked)| {
                now < asked + LONGEST_REST.min((now - hope) / ROUNDS_IN_A_LULL / servers)
            },
        )
    }

    pub(super) fn is_via(&self, server: &OwnedServerName) -> bool {
        self.via.contains(server)
    }

    pub(super) fn set_witnesses<'a>(&mut self, servers: impl Iterator<Item = &'a OwnedServerName>) {
        self.witnesses = servers.cloned().collect();
    }

    /// For a resync, in which rank counts for nothing. The newcomers of a storm need the same states, and would all
    /// wait for one witness's uplink. The join's `via` stays first, and those that we have not `met` may be dead.
    pub(super) fn draw_witnesses_by_lot(&mut self, met: impl Fn(&ServerName) -> bool) {
        self.witnesses.sort_by_cached_key(|it| {
            let is_moderator = !self.via.contains(it);
            is_moderator.then(|| (!met(it), met(it).then(rand::random::<u32>)))
        });
    }

    pub(super) fn witnesses(&self) -> &[OwnedServerName] {
        &self.witnesses
    }

    pub(super) fn witnesses_in_reach(&self) -> impl Iterator<Item = &OwnedServerName> {
        self.witnesses.iter().filter(|witness| !self.failing.contains(witness))
    }

    /// Takes the witnesses that outrank `server` to be in reach again, unless they are `silent`.
    pub(super) fn forget_failures_above(
        &mut self,
        server: &ServerName,
        silent: &BTreeSet<OwnedServerName>,
    ) {
        let above = self.witnesses.iter().take_while(|witness| *witness != server);
        self.failing.retain(|it| silent.contains(it) || above.clone().all(|other| other != it));
    }

    pub(super) fn is_witness(&self, server: &OwnedServerName) -> bool {
        self.witnesses.contains(server)
    }

    /// All members but `server`: the join's `via` and the witnesses first, and the others by chance.
    pub(super) fn rivals_of(&self, server: &ServerName) -> Vec<OwnedServerName> {
        let mut rivals = Vec::from_iter(self.members.iter().filter(|it| *it != server).cloned());
        rivals.shuffle(&mut rand::rng());
        rivals.sort_by_cached_key(|it| (!self.is_via(it), !self.is_witness(it)));
        rivals
    }

    pub(super) fn favourites(&self) -> &[OwnedServerName] {
        &self.favourites
    }

    pub fn next(&mut self, tried: &[OwnedServerName]) -> Option<OwnedServerName> {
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
        self.cursor = found;
        Some(self.members[found].clone())
    }

    /// [`Self::find`] for a search that keeps its own `place` in the turns. Those that share one can
    /// fall into step, so that each always misses the same servers.
    pub(super) fn find_from(
        &mut self,
        place: &mut Option<usize>,
        will_do: impl Fn(&OwnedServerName) -> bool,
    ) -> Option<OwnedServerName> {
        let shared = self.cursor;
        self.cursor = place.unwrap_or(shared);
        let is_apart = self.cursor != shared;
        let found = self.find(will_do);
        *place = Some(self.cursor);
        if is_apart {
            self.cursor = shared;
        }
        found
    }

    pub(super) fn answered(&mut self, server: &ServerName) {
        self.failing.retain(|witness| witness != server);
        if self.favourites.len() < MAX_FAVOURITES && self.favourites.iter().all(|s| s != server) {
            self.favourites.push(server.to_owned());
        }
    }

    /// Makes `server` the first of the favourites.
    pub(super) fn prefer(&mut self, server: OwnedServerName) {
        self.favourites.retain(|favourite| *favourite != server);
        self.favourites.insert(0, server);
        self.favourites.truncate(MAX_FAVOURITES);
    }

    pub(super) fn failed(&mut self, server: &ServerName) {
        self.favourites.retain(|favourite| favourite != server);
        let witness = self.witnesses_in_reach().find(|witness| *witness == server).cloned();
        self.failing.extend(witness);
    }
}
