//! The search for one event: what to ask next, and of whom.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use ruma::{EventId, OwnedServerName};
use wade_rooms::{MissingEvent, NeededAs};

use super::{MAX_PER_SERVER, STORING, Trail};
use crate::{
    fetch::Sources,
    peer_client::{Copies, Question},
};

/// In a busy room many events overtake a parent, which is then nearly always here by this time.
pub(crate) const OVERTAKING: Duration = Duration::from_millis(200);
/// A cold request at 80 ms a round trip, and a little over.
pub(crate) const HEDGE: Duration = Duration::from_millis(300);
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_secs(120);
/// Nothing waits for it, and it may well be gone for good.
const LONGEST_FOR_A_HOLE: Duration = Duration::from_hours(1);
/// How long servers must go on denying a parent before its child may do without it.
pub(crate) const STRANDING: Duration = Duration::from_secs(60);

/// How long the members have to themselves, before servers that have gone are asked too.
pub(crate) const MEMBERS_ONLY: Duration = Duration::from_secs(10);

/// The attempts that follow a failure at once, and that accept only a copy with its content.
const EAGER_ATTEMPTS: u32 = 3;
/// After this many servers it is the origin's turn again.
const ROUND: usize = 8;

/// With this many requests open to a server that relays others' events, their authors are asked.
/// A newcomer lacks the member event of nearly everyone who speaks.
pub(crate) const BUSY: usize = 6;

/// Most gaps are an event or two, and in a wide graph whatever else is sent is held already.
pub(crate) const FIRST_PAGE: usize = 10;
const LATER_PAGES: usize = 100;

pub(super) struct Search {
    pub(super) want: MissingEvent,
    pub(super) trail: Trail,
    pub(super) since: Instant,
    /// The most time that it gives a slow room to come to the event in its own queue.
    pub(super) for_the_room: Option<Range<Instant>>,
    pub(super) attempts: u32,
    pub(super) last_asked: Option<Instant>,
    pub(super) tried: Vec<OwnedServerName>,
    pub(super) outstanding: Vec<OwnedServerName>,
    pub(super) first_denied: Option<Instant>,
    /// Whether the state before its child has been asked for.
    pub(super) is_stranded: bool,
    /// The last answer had the event, and no copy can verify without a key of this server.
    pub(super) silent_signer: Option<OwnedServerName>,
    /// The servers that should have the event, and have yet to deny it.
    holders: Vec<OwnedServerName>,
    pub(super) is_denied_by_a_witness: bool,
    /// How many requests for the event alone have ended.
    asked_in_vain: usize,
    /// When it first had its turn. A room that is behind may have put that off for minutes.
    pub(super) first_turn: Option<Instant>,
    /// How often a server that has gone has been asked.
    pub(super) last_resorts: usize,
}

impl Search {
    /// `storing` is how long our own room has been taking over events.
    pub(super) fn new(now: Instant, want: MissingEvent, trail: Trail, storing: Duration) -> Self {
        let may_be_coming = want.needed_as == NeededAs::Parent && trail.steps == 0;
        let (tried, outstanding) = (Vec::new(), Vec::new());
        let mut search = Self {
            holders: vec![want.origin.clone(), want.author.clone()],
            is_denied_by_a_witness: false,
            asked_in_vain: 0,
            want,
            trail,
            since: now,
            for_the_room: None,
            attempts: 0,
            last_asked: None,
            tried,
            outstanding,
            first_denied: None,
            is_stranded: false,
            silent_signer: None,
            first_turn: None,
            last_resorts: 0,
        };
        // A parent may be queued behind its sender's previous transaction, and then have its own.
        if may_be_coming {
            search.since = search.wait_for_the_room(now + OVERTAKING, storing);
        }
        search
    }

    /// Says when to see whether the room is still as slow. It may have got through its queue by then.
    pub(super) fn wait_for_the_room(&mut self, from: Instant, storing: Duration) -> Instant {
        self.for_the_room = Some(from..from + 3 * storing);
        from + STORING.min(3 * storing)
    }

    /// When to look again, if that wait goes on now that the room takes `storing` over events.
    pub(super) fn goes_on_waiting(&mut self, now: Instant, storing: Duration) -> Option<Instant> {
        let wait = self.for_the_room.take()?;
        let until = Some(wait.end.min(wait.start + 3 * storing)).filter(|&until| now < until)?;
        self.for_the_room = Some(wait);
        Some(until.min(now + STORING))
    }

    pub(super) fn is_eager(&self) -> bool {
        self.attempts <= EAGER_ATTEMPTS && self.outstanding.is_empty()
    }

    pub(super) fn is_hopeless(&self, now: Instant) -> bool {
        self.first_denied.is_some_and(|first| now >= first + STRANDING)
    }

    /// A request for the event alone has ended, perhaps in a `denier`'s own answer that it has none.
    pub(super) fn count_request(&mut self, denier: Option<&OwnedServerName>) {
        self.holders.retain(|holder| Some(holder) != denier);
        self.asked_in_vain += 1;
    }

    /// Whether those who should have the event deny it, and a round of the room's `members` did no better.
    /// One that is silent may be restarting, and is awaited until the search is hopeless.
    ///
    /// But if the room `is_behind` a witness, that may have gone on already, and its denial is enough. Otherwise a
    /// member that answers only the witness could keep us a minute behind for good.
    pub(super) fn is_lost(&self, now: Instant, members: usize, is_behind: bool) -> bool {
        let is_denied = (self.holders.is_empty() || is_behind && self.is_denied_by_a_witness)
            && self.first_denied.is_some();
        self.want.needed_as != NeededAs::Hole
            && (is_denied && self.asked_in_vain >= members.min(ROUND) || self.is_hopeless(now))
    }

    /// Opens as Synapse does: one `/get_missing_events`, and then `/event` (ruling 10).
    pub(super) fn question(&self, wanted: &EventId) -> Question {
        let before = self.want.cited_by.clone();
        let goes_on = self.trail.steps >= self.trail.longest_walk;
        match (self.attempts, self.want.needed_as) {
            (0, NeededAs::Parent) if self.trail.steps == 0 => {
                Question::Gap { before, limit: FIRST_PAGE }
            }
            (0, NeededAs::Parent) if goes_on => Question::Gap { before, limit: LATER_PAGES },
            (0, NeededAs::Auth) if goes_on => Question::AuthChain(before),
            (..EAGER_ATTEMPTS, _) => Question::Event(wanted.to_owned(), Copies::Intact),
            // By now it seems that the event really has been redacted.
            _ => Question::Event(wanted.to_owned(), Copies::Any),
        }
    }

    pub(super) fn pause(&self, now: Instant) -> Duration {
        (now.saturating_duration_since(self.since) / 4).clamp(HEDGE, self.longest_pause())
    }

    pub(super) fn longest_pause(&self) -> Duration {
        if self.want.needed_as == NeededAs::Hole { LONGEST_FOR_A_HOLE } else { LONGEST_PAUSE }
    }

    pub(super) fn choose(
        &mut self,
        sources: &mut Sources,
        in_flight: impl Fn(&OwnedServerName) -> usize,
    ) -> Option<OwnedServerName> {
        let mut untried = |tried: &[OwnedServerName]| {
            let will_do = |s: &_| {
                in_flight(s) < MAX_PER_SERVER && !tried.contains(s) && !self.outstanding.contains(s)
            };
            let MissingEvent { origin, author, .. } = &self.want;
            let obvious =
                if in_flight(origin) < BUSY { [origin, author] } else { [author, origin] };
            let obvious = obvious.into_iter().find(|server| will_do(server)).cloned();
            obvious.or_else(|| sources.find(will_do))
        };
        let in_this_round = (self.tried.len() < ROUND).then(|| untried(&self.tried)).flatten();
        in_this_round.or_else(|| {
            self.tried.clear();
            untried(&[])
        })
    }
}
