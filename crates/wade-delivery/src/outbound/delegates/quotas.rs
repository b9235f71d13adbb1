//! What other servers have had us carry lately, and how much more they may.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};
use wade_protocol::delegation::Report;

use crate::outbound::{
    load::LONGEST,
    order::{Order, Place},
};

/// 40 Mbit/s for everybody, which leaves most of a small server's uplink. One server gets half.
const BYTES_PER_SECOND: f64 = 5e6;
/// Unused time that may be made up for at once: enough for a clump of joins among few delegates.
const BURST: Duration = Duration::from_secs(8);

pub(super) const DISTRUST: Duration = Duration::from_mins(1);
/// How long a report waits to be asked for.
const KEPT: Duration = Duration::from_secs(10);

pub(super) struct Quotas {
    paid_until: Instant,
    accounts: HashMap<OwnedServerName, Account>,
    swept: Instant,
}

struct Account {
    paid_until: Instant,
    distrusted_until: Instant,
    /// By their tickets, with when each began.
    under_way: Vec<(Instant, OwnedRoomId, u32)>,
    reports: Vec<(Instant, OwnedRoomId, Report)>,
    /// Its delegations are queued in the order in which they came.
    order: Order,
}

impl Quotas {
    pub(super) fn new(now: Instant) -> Self {
        Self { paid_until: now, accounts: HashMap::new(), swept: now }
    }

    /// A turn for each of some delegations, given what they cost in bytes, or for none.
    pub(super) fn admit(
        &mut self,
        now: Instant,
        origin: &ServerName,
        costs: impl ExactSizeIterator<Item = usize>,
    ) -> Option<Vec<Place>> {
        self.sweep(now);
        let count = costs.len();
        let time = Duration::from_secs_f64(costs.sum::<usize>() as f64 / BYTES_PER_SECOND);
        let by_all = self.paid_until.max(now) + time;
        let account = self.account(now, origin);
        let by_it = account.paid_until.max(now) + 2 * time;
        if now < account.distrusted_until || by_all.max(by_it) > now + BURST {
            return None;
        }
        account.paid_until = by_it;
        let turns = (0..count).map(|_| account.order.take_place()).collect();
        self.paid_until = by_all;
        Some(turns)
    }

    pub(super) fn distrust(&mut self, now: Instant, origin: &ServerName) {
        self.account(now, origin).distrusted_until = now + DISTRUST;
    }

    pub(super) fn begin(&mut self, now: Instant, origin: &ServerName, room: &RoomId, ticket: u32) {
        self.account(now, origin).under_way.push((now, room.to_owned(), ticket));
    }

    pub(super) fn under_way(&self, origin: &ServerName, room: &RoomId) -> Vec<u32> {
        let all = self.accounts.get(origin).into_iter().flat_map(|it| &it.under_way);
        all.filter(|(_, id, _)| id == room).map(|(.., ticket)| *ticket).collect()
    }

    pub(super) fn file(
        &mut self,
        now: Instant,
        origin: &ServerName,
        room: &RoomId,
        report: Report,
    ) {
        let Account { under_way, reports, .. } = self.account(now, origin);
        under_way.retain(|(_, id, ticket)| id != room || *ticket != report.ticket);
        reports.push((now, room.to_owned(), report));
    }

    pub(super) fn collect(&mut self, origin: &ServerName, room: &RoomId) -> Vec<Report> {
        let Some(Account { reports, .. }) = self.accounts.get_mut(origin) else {
            return Vec::new();
        };
        reports.extract_if(.., |(_, id, _)| id == room).map(|(.., report)| report).collect()
    }

    fn account(&mut self, now: Instant, origin: &ServerName) -> &mut Account {
        let (under_way, reports, order) = Default::default();
        let new = Account { paid_until: now, distrusted_until: now, under_way, reports, order };
        self.accounts.entry(origin.to_owned()).or_insert(new)
    }

    fn sweep(&mut self, now: Instant) {
        if now < self.swept + KEPT {
            return;
        }
        self.swept = now;
        self.accounts.retain(
            |_, Account { paid_until, distrusted_until, under_way, reports, .. }| {
                under_way.retain(|(began, ..)| now < *began + 2 * LONGEST);
                reports.retain(|(filed, ..)| now < *filed + KEPT);
                now < *paid_until + KEPT
                    || now < *distrusted_until
                    || !reports.is_empty()
                    || !under_way.is_empty()
            },
        );
    }
}
