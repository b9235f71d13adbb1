//! Which Wade server carries to which plain peer.
//!
//! Peers fall into groups by their names, and each group ranks the delegates by a hash. Origins
//! that know the same delegates so choose alike, which keeps connections warm and transactions
//! full. Nothing goes wrong when they differ.
//!
//! Witnesses carry everything but the *overflow*: the joins and first messages of newcomers that come
//! faster than a few small servers can bring them to a huge room (journal/the-storm.md).

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    time::{Duration, Instant},
};

use ruma::{OwnedServerName, ServerName};
use wade_rooms::Destinations;
use wade_tasks::Backoff;

use super::reserves::Site;
use crate::roster::Servers;

/// The most delegates that one event is handed to.
pub(super) const GROUPS: usize = 64;

/// With more delegates than groups, senders are spread over this many of each group's best.
const MAX_LANES: usize = 8;

/// A peer takes one transaction at a time from each delegate, and holds it while it fetches a
/// stranger's key. So strangers that come this close together take detours, by other delegates.
const CLUMP: Duration = Duration::from_secs(1);
/// A stranger's first messages follow its join on the same way, and so cannot overtake it.
const DETOUR_LASTS: Duration = Duration::from_secs(10);

/// A witness keeps up with a clump of strangers while its share has no more peers than this.
pub(super) const LIGHT_SHARE: usize = 100;
/// A site's joins count towards overflow once in this time. So to keep that up takes hundreds of sites.
const SITE_COUNTS_EVERY: Duration = Duration::from_mins(10);
/// Residents have joins to answer, and carry no overflow while so many others can.
const ENOUGH_WITHOUT_RESIDENTS: usize = 8;

/// A server that has just entered has no full state to fill gaps from, and no warm connections.
pub(super) const PROBATION: Duration = Duration::from_mins(5);

/// How long a delegate that has failed is given no work.
pub(super) const BACKOFF: Backoff = Backoff::new(Duration::from_secs(10), Duration::from_hours(1));

/// The same for one that peers contradict. They may only have been slow, so this too begins short.
pub(super) const DISMISSAL: Backoff = Backoff::new(Duration::from_secs(30), BACKOFF.longest);

/// The other Wade servers that may read some events, and so may carry them.
#[derive(Clone, Default)]
pub(super) struct Candidates {
    pub(super) witnesses: Servers,
    /// These carry only overflow.
    pub(super) reserves: Servers,
}

/// Which of a group's delegates is meant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    /// With the hash of the events' server.
    Usual(u64),
    /// With a number, by which it goes round the places of the ranking that follow the first.
    Detour(usize),
    /// A detour among the reserves too, which spares us and one other resident. To spare more would
    /// let a member have every witness passed over, by joining through each. One of the two has the even
    /// places, and the other the odd ones.
    Overflow(usize, Option<OwnedServerName>),
}

#[derive(Default)]
pub(super) struct Assignment {
    destinations: Destinations,
    backoffs: HashMap<OwnedServerName, Suspension>,
    /// These are apart from the back-offs, which a report ends, and a liar goes on reporting.
    dismissals: HashMap<OwnedServerName, Suspension>,
    /// When each server entered the room, if that was lately.
    entered: HashMap<OwnedServerName, Instant>,
    /// Those that have joined through us, with when each came.
    strangers: HashMap<OwnedServerName, (Instant, Lane)>,
    /// When each of their sites first came.
    sites: HashMap<Site, Instant>,
    /// The last to have had us carry a stranger's events, and when.
    other_resident: Option<(OwnedServerName, Instant)>,
    last_detour: Option<usize>,
}

struct Suspension {
    until: Instant,
    /// How long the next would be.
    next: Duration,
}

impl Suspension {
    fn new(now: Instant, length: Duration, backoff: Backoff) -> Self {
        Self { until: now + length, next: backoff.after(length) }
    }
}

impl Assignment {
    /// Whoever is in the first audience that we see counts as having been there for long.
    pub(super) fn watch(&mut self, now: Instant, destinations: &Destinations) {
        self.entered.retain(|_, came| now < *came + DETOUR_LASTS);
        if self.destinations.servers().next().is_some() {
            for server in destinations.changed_since(&self.destinations) {
                if destinations.contains(server) && !self.destinations.contains(server) {
                    let rest = Suspension { until: now + PROBATION, next: BACKOFF.first };
                    self.backoffs.insert(server.clone(), rest);
                    self.entered.insert(server.clone(), now);
                } else if !destinations.contains(server) {
                    self.backoffs.remove(server);
                    self.dismissals.remove(server);
                }
            }
        }
        self.destinations = destinations.clone();
    }

    /// Whether `server` is about to enter the room, or has just done so.
    pub(super) fn is_newcomer(&self, now: Instant, server: &ServerName) -> bool {
        !self.destinations.contains(server)
            || self.entered.get(server).is_some_and(|came| now < *came + DETOUR_LASTS)
    }

    pub(super) fn may_serve(&self, now: Instant, delegate: &ServerName) -> bool {
        let is_over =
            |all: &HashMap<_, Suspension>| all.get(delegate).is_none_or(|it| it.until <= now);
        is_over(&self.backoffs) && is_over(&self.dismissals)
    }

    pub(super) fn served(&mut self, now: Instant, delegate: &ServerName) {
        if self.may_serve(now, delegate) {
            self.backoffs.remove(delegate);
        }
    }

    pub(super) fn failed(&mut self, now: Instant, delegate: &ServerName) {
        if self.may_serve(now, delegate) {
            let length = self.backoffs.get(delegate).map_or(BACKOFF.first, |it| it.next);
            self.backoffs.insert(delegate.to_owned(), Suspension::new(now, length, BACKOFF));
        }
    }

    /// Says for how long, unless it is dismissed already.
    pub(super) fn dismiss(&mut self, now: Instant, delegate: &ServerName) -> Option<Duration> {
        let length = match self.dismissals.get(delegate) {
            Some(last) if now < last.until => return None,
            Some(last) if now < last.until + DISMISSAL.longest => last.next,
            _ => DISMISSAL.first,
        };
        self.dismissals.insert(delegate.to_owned(), Suspension::new(now, length, DISMISSAL));
        Some(length)
    }

    /// Chooses a lane for a server whose key the peers are likely to lack. Each witness would have a
    /// `share` of so many peers.
    pub(super) fn make_way_for(
        &mut self,
        now: Instant,
        us: &ServerName,
        stranger: &ServerName,
        share: usize,
    ) {
        self.forget_strangers(now);
        if self.strangers.contains_key(stranger) {
            return;
        }
        let is_recent = |came: &Instant| now < *came + CLUMP;
        // Any member can claim to have a stranger, so only the joins that we took cause overflow.
        let overflows = share > LIGHT_SHARE && self.sites.values().any(is_recent);
        self.sites.entry(Site::of(stranger)).or_insert(now);
        let (resident, its_last) = self.other_resident.clone().unzip();
        let mut lane = Lane::Usual(0);
        if self.strangers.values().map(|(came, _)| came).chain(&its_last).any(is_recent) {
            // Each clump begins at the same place, where connections may still be open.
            let mut place = self.last_detour.map_or(hash(us) as usize % GROUPS, |last| last + 1);
            if let Some(other) = resident.as_ref().filter(|_| overflows) {
                place += (place + usize::from(**other < *us)) % 2;
            }
            self.last_detour = Some(place);
            lane = if overflows { Lane::Overflow(place, resident) } else { Lane::Detour(place) };
        }
        self.strangers.insert(stranger.to_owned(), (now, lane));
    }

    /// A stranger of another `resident` is on its way to the peers.
    pub(super) fn saw_a_stranger(&mut self, now: Instant, resident: &ServerName) {
        self.other_resident = Some((resident.to_owned(), now));
    }

    fn forget_strangers(&mut self, now: Instant) {
        self.strangers.retain(|_, (came, _)| now < *came + DETOUR_LASTS);
        self.last_detour.take_if(|_| self.strangers.is_empty());
        self.sites.retain(|_, came| now < *came + SITE_COUNTS_EVERY);
        self.other_resident.take_if(|(_, came)| now >= *came + DETOUR_LASTS);
    }

    pub(super) fn lane(&self, now: Instant, sender: &ServerName) -> Lane {
        match self.strangers.get(sender) {
            Some((came, lane)) if now < *came + DETOUR_LASTS => lane.clone(),
            _ => Lane::Usual(hash(sender)),
        }
    }

    /// For each delegate, the places in `peers` of those that fall to it. We are a delegate too.
    ///
    /// A resident that is spared has an empty share. Its own newcomers will build on these events, so it
    /// must not be the last to have them.
    pub(super) fn share<'a>(
        &self,
        now: Instant,
        us: &'a OwnedServerName,
        Candidates { witnesses, reserves }: &'a Candidates,
        lane: &Lane,
        peers: &[OwnedServerName],
    ) -> BTreeMap<&'a OwnedServerName, Vec<usize>> {
        let reserves = reserves.iter().filter(|_| matches!(lane, Lane::Overflow(..)));
        let others = witnesses.iter().chain(reserves).filter(|other| self.may_serve(now, other));
        let mut delegates = Vec::from_iter(others.chain([us]).map(|it| (hash(it), it)));
        let (mut chosen, mut shares) = ([None; GROUPS], BTreeMap::<_, Vec<_>>::new());
        if let Lane::Overflow(_, resident) = lane {
            let (spared, rest): (Vec<(u64, &OwnedServerName)>, _) =
                delegates.iter().partition(|&&(_, it)| it == us || resident.as_ref() == Some(it));
            if rest.len() >= ENOUGH_WITHOUT_RESIDENTS && !peers.is_empty() {
                shares.extend(spared.iter().filter(|it| it.1 != us).map(|it| (it.1, Vec::new())));
                delegates = rest;
            }
        }
        let count = delegates.len();
        let rank = match *lane {
            Lane::Usual(sender) => sender as usize % (count / GROUPS).clamp(1, MAX_LANES),
            Lane::Detour(place) => (1 + place % (count - 1).max(1)) % count,
            Lane::Overflow(place, None) => place % count,
            Lane::Overflow(place, Some(_)) => place % (count - count % 2).max(1),
        };
        for (place, peer) in peers.iter().enumerate() {
            let group = hash(peer) as usize % GROUPS;
            let delegate = chosen[group].get_or_insert_with(|| {
                let merit = |&(delegate, _): &(u64, _)| Reverse(mix(delegate ^ mix(group as u64)));
                delegates.select_nth_unstable_by_key(rank, merit).1.1
            });
            shares.entry(*delegate).or_default().push(place);
        }
        shares
    }
}

/// FNV-1a, which unlike the standard library's is the same in every build.
fn hash(name: &ServerName) -> u64 {
    let step = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3);
    mix(name.as_bytes().iter().fold(0xcbf2_9ce4_8422_2325, step))
}

/// The last steps of SplitMix64.
fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}
