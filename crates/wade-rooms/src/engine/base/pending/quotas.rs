//! Whom a room's pending and rejected events are charged to, and when a server must wait.
//!
//! Each member has a quota, and all strangers share one small one, so nothing that outsiders send
//! can keep a member's events out (ruling 11). All rooms together have a total too. What has been
//! acknowledged is never dropped: the quotas only ever refuse what comes next.

use ruma::{OwnedServerName, ServerName};
use wade_graph::Pdu;
use wade_limits::{Claim, Quota, RateLimiter, RateLimits, Usage, members, strangers};
use wade_store::rooms::RoomNumber;

use crate::{Destinations, Error, Result, cache::ReadCache, engine::base::arrival::Arrival};

/// What each missing event adds to the weight of the event that cites it. It takes a search of its
/// own, and requests to other servers.
pub(crate) const MISSING_WEIGHT: usize = 2;

/// What a pushed change of state adds to its weight. Thousands can be staged behind one withheld parent, and
/// when that comes they take three times the memory that their size suggests, too late to be refused.
const STAGING_WEIGHT: usize = 2;
/// What it adds in all, once it waits for the heads to be fewer. Only a flood makes many such.
const CROWDING_WEIGHT: usize = 7;

/// An ordinary event counts once, and a large one for each kibibyte that it keeps in memory.
/// Its content is there twice: in its JSON, and by itself.
pub(crate) fn weight(event: &Pdu) -> usize {
    event.size().div_ceil(1024) + event.content().get().len() / 1024
}

/// What one pending event has been charged, and to which quota.
pub(crate) struct Charge {
    payer: OwnedServerName,
    account: Account,
    weight: usize,
}

impl Charge {
    pub(crate) fn payer(&self) -> &OwnedServerName {
        &self.payer
    }

    /// The payer, unless it is one of the strangers, who share a quota.
    pub(crate) fn member(&self) -> Option<OwnedServerName> {
        (self.account != Account::Strangers).then(|| self.payer.clone())
    }

    pub(crate) fn is_overdraft(&self) -> bool {
        self.account == Account::Overdraft
    }
}

/// A server, and whether the events are its own. Others can get an honest server to pass on rejected
/// events, and that must not stop its own.
type Bearer = (OwnedServerName, bool);

fn bearer(payer: &ServerName, event: &Pdu) -> Bearer {
    (payer.to_owned(), event.author() == Some(payer))
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Account {
    Member,
    /// A member's, for events that nobody was told we have.
    Fetched,
    Strangers,
    Overdraft,
}

pub(crate) struct Quotas {
    /// The servers in the room, as of the last time that we were given events.
    in_room: Destinations,
    members: Usage<OwnedServerName>,
    fetched: Usage<OwnedServerName>,
    strangers: Usage<()>,
    overdraft: Usage<OwnedServerName>,
    /// The sum of the four above, as this room's part of the total for all rooms.
    of_room: Claim<RoomNumber>,
    rejected_bytes: RateLimiter<Bearer>,
    refused_and_sought: RateLimiter<OwnedServerName>,
    fetched_from_members: RateLimiter<OwnedServerName>,
    fetched_from_strangers: RateLimiter<()>,
    pub(super) old_states: RateLimiter<()>,
}

impl Quotas {
    pub(crate) fn new(cache: &ReadCache, in_room: Destinations) -> Self {
        Self {
            in_room,
            members: Usage::in_memory(members::PENDING),
            fetched: Usage::new(members::FETCHED),
            strangers: Usage::new(strangers::PENDING),
            overdraft: Usage::new(members::PENDING_OVERDRAFT),
            of_room: cache.caches.pending.restore(cache.number, 0),
            rejected_bytes: RateLimiter::new(members::REJECTED_BYTES, RateLimits::Enforced),
            refused_and_sought: RateLimiter::new(members::REFUSED_AND_SOUGHT, RateLimits::Enforced),
            old_states: RateLimiter::new(members::OLD_STATES, RateLimits::Enforced),
            fetched_from_members: RateLimiter::new(members::FETCHED_BYTES, RateLimits::Enforced),
            fetched_from_strangers: RateLimiter::new(
                strangers::FETCHED_BYTES,
                RateLimits::Enforced,
            ),
        }
    }

    pub(crate) fn set_members(&mut self, in_room: &Destinations) {
        self.in_room = in_room.clone();
    }

    /// Refuses `event` if `payer` has given us too many rejected ones of its kind lately.
    pub(crate) fn check_rejected(&self, payer: &ServerName, event: &Pdu) -> Result<()> {
        self.rejected_bytes.check(&bearer(payer, event), 0).or(Err(Error::Busy))
    }

    pub(crate) fn has_room_for(&self, origin: &ServerName, weight: usize) -> bool {
        let (quota, own, all) = match self.in_room.contains(origin) {
            true => (self.members.quota(), self.members.of(origin), self.members.in_all()),
            false => (strangers::PENDING, self.strangers.in_all(), self.strangers.in_all()),
        };
        quota.allows(own + weight, all + weight) && self.of_room.check(weight).is_ok()
    }

    pub(super) fn has_charged_others_than(&self, payer: &ServerName) -> bool {
        self.members.in_all() > self.members.of(payer)
            || self.fetched.in_all() > self.fetched.of(payer)
    }

    pub(crate) fn check_pushed(&self, origin: &ServerName, weight: usize) -> Result<()> {
        match self.in_room.contains(origin) {
            true => self.members.check(origin, weight),
            false => self.strangers.check(&(), weight),
        }
        .and_then(|()| self.of_room.check(weight))
        .or(Err(Error::Busy))
    }

    pub(crate) fn check_overdraft(&self, origin: &ServerName, weight: usize) -> Result<()> {
        self.overdraft.check(origin, weight).or(Err(Error::Busy))
    }

    /// What a member gives us is not refused for want of memory: see [`crate::engine::base::agenda::shelf`].
    pub(crate) fn check_fetched(&self, origin: &ServerName, bytes: usize) -> Result<()> {
        let has_room = if self.in_room.contains(origin) {
            self.fetched_from_members.spend(&origin.to_owned(), bytes).is_ok()
        } else {
            self.strangers.in_all() + bytes / 1024 < strangers::PENDING.total
                && self.fetched_from_strangers.spend(&(), bytes).is_ok()
                && self.of_room.check(0).is_ok()
        };
        has_room.then_some(()).ok_or(Error::Busy)
    }

    /// The weight of the events in memory that may have been fetched.
    pub(crate) fn fetched(&self) -> usize {
        self.fetched.in_all() + self.strangers.in_all()
    }

    pub(crate) fn fetched_for(&self, member: &ServerName) -> usize {
        self.fetched.of(member)
    }

    /// How many quarters of the memory for members' fetched events are used up.
    pub(crate) fn fetched_quarters(&self) -> usize {
        self.fetched_quarters_if_grown_by(0)
    }

    fn fetched_quarters_if_grown_by(&self, growth: usize) -> usize {
        let (Quota { each, total, .. }, used) = (members::FETCHED, self.fetched.in_all());
        4 * used / if used < each / 2 || self.of_room.check(growth).is_ok() { total } else { each }
    }

    /// Counts one more refused event whose ancestors we seek, if `origin` has a right to that.
    pub(super) fn spend_on_refused(&self, origin: &ServerName) -> bool {
        self.in_room.contains(origin) && self.refused_and_sought.spend(&origin.into(), 1).is_ok()
    }

    /// Only well below the point at which events make way, or they would come and go for ever.
    pub(crate) fn has_room_to_resume(&self, payer: &ServerName) -> bool {
        let is_light = self.fetched.of(payer) < members::FETCHED.light;
        self.fetched_quarters_if_grown_by(members::FETCHED.total) < if is_light { 3 } else { 2 }
    }

    pub(crate) fn charge_rejected(&self, payer: &ServerName, event: &Pdu) {
        self.rejected_bytes.charge(&bearer(payer, event), event.size());
    }

    /// Who pays for an event that we asked `source` for: its author, or else whoever pays for the
    /// event that cites it, if either is a member. So passing on a flood costs an honest server nothing.
    pub(super) fn payer_for_fetched<'a>(
        &self,
        event: &'a Pdu,
        citer: Option<&'a Charge>,
        source: &'a ServerName,
    ) -> &'a ServerName {
        let causes = [event.author(), citer.map(|charge| &*charge.payer)];
        causes.into_iter().flatten().find(|it| self.in_room.contains(it)).unwrap_or(source)
    }

    /// A charge of nothing yet.
    pub(super) fn open(&self, payer: &ServerName, arrival: Arrival) -> Charge {
        let account = match (self.in_room.contains(payer), arrival) {
            (true, Arrival::Pushed) => Account::Member,
            (true, Arrival::Fetched) => Account::Fetched,
            (false, _) => Account::Strangers,
        };
        Charge { payer: payer.to_owned(), account, weight: 0 }
    }

    pub(super) fn add(&mut self, charge: &mut Charge, weight: usize) {
        charge.weight += weight;
        match charge.account {
            Account::Member => self.members.add(charge.payer.clone(), weight),
            Account::Fetched => self.fetched.add(charge.payer.clone(), weight),
            Account::Strangers => self.strangers.add((), weight),
            Account::Overdraft => self.overdraft.add(charge.payer.clone(), weight),
        }
        self.update_total();
    }

    /// For an `event` that has been pushed. Like the next, it may be called again.
    pub(super) fn charge_for_staging(&mut self, charge: &mut Charge, event: &Pdu) {
        self.surcharge_state(charge, event, STAGING_WEIGHT);
    }

    /// For an `event` that waits for the heads to be fewer.
    pub(super) fn charge_for_crowding(&mut self, charge: &mut Charge, event: &Pdu) {
        self.surcharge_state(charge, event, CROWDING_WEIGHT);
    }

    /// Nothing is added beyond the payer's quota, since that would use up the others' shares.
    fn surcharge_state(&mut self, charge: &mut Charge, event: &Pdu, extra: usize) {
        let (own, all) = (self.members.of(&charge.payer), self.members.in_all());
        let has_room = members::PENDING.allows(own, all);
        if charge.account == Account::Member && event.state_key().is_some() && has_room {
            self.add(charge, (weight(event) + extra).saturating_sub(charge.weight));
        }
    }

    /// Gives back all of `charge`, and says how much that was.
    pub(super) fn release(&mut self, charge: &mut Charge) -> usize {
        let weight = charge.weight;
        self.remove(charge, weight);
        weight
    }

    /// Gives back what `event` was charged for one missing event, which has come.
    pub(super) fn refund_search(&mut self, charge: &mut Charge, event: &Pdu) {
        self.remove(charge, charge.weight.saturating_sub(weight(event)).min(MISSING_WEIGHT));
    }

    fn remove(&mut self, charge: &mut Charge, weight: usize) {
        charge.weight -= weight;
        match charge.account {
            Account::Member => self.members.remove(&charge.payer, weight),
            Account::Fetched => self.fetched.remove(&charge.payer, weight),
            Account::Strangers => self.strangers.remove(&(), weight),
            Account::Overdraft => self.overdraft.remove(&charge.payer, weight),
        }
        self.update_total();
    }

    fn update_total(&mut self) {
        self.of_room.resize(self.members.in_all() + self.fetched() + self.overdraft.in_all());
    }

    /// For an event that is saved from now on, and so can no longer make way.
    pub(super) fn move_to_pushed(&mut self, charge: &mut Charge) {
        if charge.account == Account::Fetched {
            self.move_to(Account::Member, charge);
        }
    }

    pub(super) fn move_to_overdraft(&mut self, charge: &mut Charge) {
        self.move_to(Account::Overdraft, charge);
    }

    fn move_to(&mut self, account: Account, charge: &mut Charge) {
        let weight = self.release(charge);
        charge.account = account;
        self.add(charge, weight);
    }
}
