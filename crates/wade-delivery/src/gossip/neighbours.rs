//! Who our neighbours are: gossip's logic, without a clock, a socket or a disk.
//!
//! We choose a few *hosts* at random, and nobody else has a say in that. Those who choose us are
//! our *guests*. Events flow both ways with either kind.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use ruma::{OwnedServerName, ServerName};
use wade_rooms::Lag;
use wade_tasks::Backoff;

pub(super) const OUTBOUND_NEIGHBOURS: usize = 3;

/// This bounds the uplink. By chance, one server in 260 is chosen by more.
pub(super) const MAX_INBOUND_NEIGHBOURS: usize = 8;

/// A guest may then be turned out for another, so that a few cannot keep all the places.
pub(super) const SHORTEST_STAY: Duration = Duration::from_secs(10);

/// In a room that is not silent, the oldest host is replaced this often. That joins up the two
/// sides of a healed partition, and ends a run of bad luck with hosts.
pub(super) const ROTATION: Duration = Duration::from_secs(15);

/// After this long without a stream to read, our events go to every server directly. That is
/// costly, so a server that is merely overloaded must not come to it.
pub(super) const STRANDING: Duration = Duration::from_secs(30);

/// A host that has failed us is not chosen again for this long, which doubles each time.
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(5));

/// Between failures and new choices, as a fraction of the time for which we have had no stream.
const OUTAGE_DIVISOR: u32 = 8;
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);

struct Neighbour {
    server: OwnedServerName,
    since: Instant,
    /// Whether its stream has begun.
    is_up: bool,
}

pub(super) struct Neighbours {
    /// The oldest first, as are the guests.
    hosts: Vec<Neighbour>,
    guests: Vec<Neighbour>,
    /// When each may be chosen again, and how long its last rest was.
    resting: HashMap<OwnedServerName, (Instant, Duration)>,
    next_choice: Instant,
    next_rotation: Instant,
    is_rotating: bool,
    alone_since: Option<Instant>,
}

impl Neighbours {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            hosts: Vec::new(),
            guests: Vec::new(),
            resting: HashMap::new(),
            next_choice: now,
            next_rotation: now + ROTATION,
            is_rotating: false,
            alone_since: Some(now),
        }
    }

    /// Hosts first.
    pub(super) fn all(&self) -> impl Iterator<Item = &OwnedServerName> {
        self.hosts.iter().chain(&self.guests).map(|neighbour| &neighbour.server)
    }

    pub(super) fn is_host(&self, server: &ServerName) -> bool {
        self.hosts.iter().any(|host| host.server == server)
    }

    pub(super) fn is_stranded(&self, now: Instant) -> bool {
        self.alone_since.is_some_and(|since| now >= since + STRANDING)
    }

    /// When to call [`Self::choose`], if we are short of hosts.
    pub(super) fn next_choice(&self) -> Option<Instant> {
        (self.hosts.len() < OUTBOUND_NEIGHBOURS + usize::from(self.is_rotating))
            .then_some(self.next_choice)
    }

    /// Takes the first of `candidates`, which are in random order, that will do as new hosts.
    pub(super) fn choose(
        &mut self,
        now: Instant,
        candidates: Vec<OwnedServerName>,
    ) -> Vec<OwnedServerName> {
        self.resting.retain(|_, (until, _)| now < *until + BACKOFF.longest);
        let is_free = |server: &OwnedServerName| {
            self.all().all(|neighbour| neighbour != server)
                && self.resting.get(server).is_none_or(|(until, _)| *until <= now)
        };
        let wanted =
            (OUTBOUND_NEIGHBOURS + usize::from(self.is_rotating)).saturating_sub(self.hosts.len());
        let chosen = Vec::from_iter(candidates.into_iter().filter(is_free).take(wanted));
        self.hosts.extend(chosen.iter().map(|server| Neighbour::new(server, now)));
        self.is_rotating &= chosen.len() == wanted;
        self.next_choice = now + self.pause(now, chosen.is_empty());
        chosen
    }

    /// Whether `server` may be our guest. Another may have had to leave for it.
    pub(super) fn admit(&mut self, now: Instant, server: &ServerName) -> bool {
        if self.all().any(|neighbour| neighbour == server) {
            return true;
        }
        if self.guests.len() == MAX_INBOUND_NEIGHBOURS {
            if now < self.guests[0].since + SHORTEST_STAY {
                return false;
            }
            self.guests.remove(0);
        }
        self.guests.push(Neighbour::new(server, now));
        self.count(now);
        true
    }

    /// The room has news.
    pub(super) fn stir(&mut self, now: Instant) {
        if now >= self.next_rotation {
            (self.is_rotating, self.next_rotation) = (true, now + ROTATION);
        }
    }

    /// A new host would have to search for all that we lack, so a rotation is put off.
    pub(super) fn stir_while_behind(&mut self, now: Instant) {
        if now >= self.next_rotation + Lag::LONGEST_WAIT {
            self.stir(now);
        }
    }

    /// The stream from `server` has begun. A new host then takes the place of the oldest.
    pub(super) fn began(&mut self, now: Instant, server: &ServerName) {
        self.set_up(server, true);
        if self.hosts.len() > OUTBOUND_NEIGHBOURS
            && self.hosts[OUTBOUND_NEIGHBOURS].server == server
        {
            self.hosts.remove(0);
            self.is_rotating = false;
        }
        self.count(now);
    }

    /// The stream from `server` has ended. A guest stays, since it may still be reading ours.
    pub(super) fn ended(&mut self, now: Instant, server: &ServerName) {
        if let Some(host) = self.hosts.extract_if(.., |host| host.server == server).last() {
            let last = self.resting.get(server).filter(|_| now < host.since + SHORTEST_STAY);
            let rest = last.map_or(BACKOFF.first, |(_, rest)| BACKOFF.after(*rest));
            self.resting.insert(host.server, (now + rest, rest));
            self.is_rotating = false;
        }
        self.set_up(server, false);
        self.count(now);
    }

    /// `server` has stopped reading our stream.
    pub(super) fn left(&mut self, now: Instant, server: &ServerName) {
        self.guests.retain(|guest| guest.server != server);
        self.count(now);
    }

    /// Parts with whoever is not to `stay`.
    pub(super) fn retain(&mut self, now: Instant, stay: impl Fn(&ServerName) -> bool) {
        self.hosts.retain(|host| stay(&host.server));
        self.guests.retain(|guest| stay(&guest.server));
        self.count(now);
    }

    fn set_up(&mut self, server: &ServerName, is_up: bool) {
        let all = self.hosts.iter_mut().chain(&mut self.guests);
        all.filter(|it| it.server == server).for_each(|it| it.is_up = is_up);
    }

    fn count(&mut self, now: Instant) {
        let is_alone = !self.hosts.iter().chain(&self.guests).any(|neighbour| neighbour.is_up);
        self.alone_since = is_alone.then(|| self.alone_since.unwrap_or(now));
    }

    fn pause(&self, now: Instant, found_nobody: bool) -> Duration {
        match self.alone_since {
            Some(since) => ((now - since) / OUTAGE_DIVISOR).clamp(SHORTEST_PAUSE, BACKOFF.longest),
            None if found_nobody => BACKOFF.first,
            None => SHORTEST_PAUSE,
        }
    }
}

impl Neighbour {
    fn new(server: &ServerName, since: Instant) -> Self {
        Self { server: server.to_owned(), since, is_up: false }
    }
}
