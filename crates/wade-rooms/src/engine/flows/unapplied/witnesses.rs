//! The [backlog](crate::backlog): what each witness has shown us, and the room lacks.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::{Duration, Instant},
};

use ruma::{OwnedServerName, ServerName};
use serde::{Deserialize, Serialize};
use wade_graph::{EventHash, Graph, Slot};
use wade_store::{Batch, StreamPosition};

use super::Tracker;
use crate::{
    KeySearch, NeededAs, Result,
    backlog::{Backlog, Since, is_closable},
    cache::{Moderators, ReadCache},
    engine::base::Part,
};

const FIELD: &str = "what witnesses have shown";

/// A backlog that has not moved for this long may never do so. It then only flags the state.
const STANDSTILL: Duration = Duration::from_mins(2);
/// It is forgotten once its witness has not named it for this long, which is two of the longest pauses between
/// comparisons. If the room is still taking events, it has the longer time.
const UNNAMED: Duration = Duration::from_mins(10);
const UNNAMED_WHILE_MOVING: Duration = Duration::from_hours(1);
/// A server's events mostly descend from its earlier ones, so the last few stand for all.
const MOST_PUSHED: usize = 64;
/// As many as are asked after a start.
const MOST_STAND_INS: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum ShownAs {
    /// All that the witness had. Once we have that, whatever it has named before is done with.
    Heads,
    Pushes,
    /// The heads of a mere member, which [stands in](StandIns) for the witnesses.
    MembersHeads,
}

/// After a start, the members' heads count until a witness has named its own. They may have all that the witnesses
/// did before those went out of reach. One may be lying, so they hold up changes once, and for [`STANDSTILL`] at most.
#[derive(Clone, Copy, Default, PartialEq)]
enum StandIns {
    Needed,
    Since(Instant),
    #[default]
    NotNeeded,
}

/// Some events that were shown, and that the room may still lack.
struct Showing {
    events: Vec<EventHash>,
    since: Since,
    /// When the witness last named one of them.
    named_at: Instant,
}

/// What one witness has shown in one way. `oldest` takes no more events, so that a wait for it has an end
/// however busy the room is.
struct Account {
    oldest: Showing,
    latest: Option<Showing>,
    moved_at: Instant,
}

#[derive(Default)]
pub(super) struct Shown {
    accounts: BTreeMap<(OwnedServerName, ShownAs), Account>,
    /// Each witness's heads that cannot be had, or be used.
    unusable: BTreeMap<OwnedServerName, BTreeSet<EventHash>>,
    /// The latest change to each closable setting that a witness has signed.
    settings: BTreeMap<Slot, EventHash>,
    stand_ins: StandIns,
    progress_at: Option<Instant>,
    backlog: Backlog,
    /// Only what is overdue is saved, so a room that keeps up writes nothing.
    is_saved: bool,
    has_changed: bool,
}

type Stored = Vec<((OwnedServerName, ShownAs), Vec<EventHash>)>;

impl Account {
    fn new(events: Vec<EventHash>, since: Since, now: Instant) -> Self {
        Self { oldest: Showing { events, since, named_at: now }, latest: None, moved_at: now }
    }

    /// The events to which more are added `now`.
    fn latest(&mut self, now: Instant) -> &mut Vec<EventHash> {
        let empty = Showing { events: Vec::new(), since: Since::Then(now), named_at: now };
        let latest = self.latest.get_or_insert(empty);
        latest.named_at = now;
        &mut latest.events
    }

    fn showings(&mut self) -> impl Iterator<Item = &mut Showing> {
        [&mut self.oldest].into_iter().chain(&mut self.latest)
    }

    fn stands_still_at(&self, progress_at: Option<Instant>) -> Instant {
        let moved_at = progress_at.map_or(self.moved_at, |it| it.max(self.moved_at));
        (moved_at + STANDSTILL).min(self.oldest.named_at + UNNAMED_WHILE_MOVING)
    }

    fn forgotten_at(&self, progress_at: Option<Instant>) -> Instant {
        self.stands_still_at(progress_at).max(self.oldest.named_at + UNNAMED)
    }
}

impl Shown {
    pub(super) fn load(cache: &ReadCache, now: Instant) -> Result<Self> {
        let stored: Stored = cache.store.room_field(cache.number, FIELD)?.unwrap_or_default();
        let is_saved = !stored.is_empty();
        let accounts = stored.into_iter().map(|(by, it)| (by, Account::new(it, Since::Long, now)));
        let awaited_since = is_saved.then_some(Since::Long);
        let backlog = Backlog { awaited_since, is_overdue: is_saved, ..Backlog::default() };
        let last = cache.store.mark(cache.number, StreamPosition(u64::MAX))?;
        let stand_ins = match last.is_some_and(|(_, mark)| !mark.state.is_partial()) {
            true => StandIns::Needed,
            false => StandIns::NotNeeded,
        };
        Ok(Self { accounts: accounts.collect(), stand_ins, backlog, is_saved, ..Self::default() })
    }

    pub(super) fn backlog(&self) -> &Backlog {
        &self.backlog
    }

    pub(super) fn clear(&mut self) {
        self.accounts.clear();
        self.unusable.clear();
        self.settings.clear();
        self.stand_ins = StandIns::NotNeeded;
    }

    pub(super) fn note_progress(&mut self, at: Instant) {
        self.progress_at = self.progress_at.max(Some(at));
    }

    pub(super) fn set_heads(&mut self, by: &ServerName, heads: Vec<EventHash>, now: Instant) {
        if mem::take(&mut self.stand_ins) != StandIns::NotNeeded {
            self.accounts.retain(|(_, shown_as), _| *shown_as != ShownAs::MembersHeads);
            self.has_changed = true;
        }
        self.set_heads_as(ShownAs::Heads, by, heads, now);
    }

    fn set_heads_as(
        &mut self,
        shown_as: ShownAs,
        by: &ServerName,
        mut heads: Vec<EventHash>,
        now: Instant,
    ) {
        if let Some(unusable) = self.unusable.get_mut(by) {
            unusable.retain(|it| heads.contains(it));
            heads.retain(|it| !unusable.contains(it));
        }
        let key = (by.to_owned(), shown_as);
        match self.accounts.get_mut(&key) {
            Some(account) => {
                account.oldest.named_at = now;
                self.has_changed |= mem::replace(account.latest(now), heads.clone()) != heads;
            }
            None => _ = self.accounts.insert(key, Account::new(heads, Since::Then(now), now)),
        }
    }

    pub(super) fn give_up_heads(&mut self, by: &ServerName, heads: Vec<EventHash>) {
        let kinds = (by.to_owned(), ShownAs::Heads)..=(by.to_owned(), ShownAs::MembersHeads);
        let accounts = self.accounts.range_mut(kinds).filter(|(it, _)| it.1 != ShownAs::Pushes);
        for showing in accounts.flat_map(|(_, account)| account.showings()) {
            for head in showing.events.extract_if(.., |it| heads.contains(it)) {
                self.unusable.entry(by.to_owned()).or_default().insert(head);
            }
        }
    }

    pub(super) fn add_pushed(&mut self, by: &ServerName, event: EventHash, now: Instant) {
        let key = (by.to_owned(), ShownAs::Pushes);
        let Some(account) = self.accounts.get_mut(&key) else {
            self.accounts.insert(key, Account::new(vec![event], Since::Then(now), now));
            return;
        };
        if account.showings().all(|showing| !showing.events.contains(&event)) {
            let latest = account.latest(now);
            latest.drain(..(latest.len() + 1).saturating_sub(MOST_PUSHED));
            latest.push(event);
        }
    }

    pub(super) fn remove_pushed(&mut self, by: &ServerName, event: EventHash) {
        let account = self.accounts.get_mut(&(by.to_owned(), ShownAs::Pushes));
        account
            .into_iter()
            .flat_map(Account::showings)
            .for_each(|it| it.events.retain(|&it| it != event));
    }

    pub(super) fn add_setting(&mut self, change: Option<(Slot, EventHash)>) {
        self.settings.extend(change.filter(|(slot, _)| is_closable(*slot)));
    }

    pub(super) fn declare_overdue(&mut self) {
        self.accounts.values_mut().for_each(|account| account.oldest.since = Since::Long);
    }

    /// Whether the members' word still counts. The first call begins its time.
    fn heeds_stand_ins(&mut self, now: Instant) -> bool {
        if self.stand_ins == StandIns::Needed {
            self.stand_ins = StandIns::Since(now);
        }
        self.end_of_stand_ins().is_some_and(|it| now < it)
    }

    fn end_of_stand_ins(&self) -> Option<Instant> {
        if let StandIns::Since(then) = self.stand_ins { Some(then + STANDSTILL) } else { None }
    }

    /// When the backlog changes with nothing but time.
    pub(super) fn moments(&self) -> impl Iterator<Item = Instant> {
        self.accounts.values().flat_map(|it| {
            let ends = [it.stands_still_at(self.progress_at), it.forgotten_at(self.progress_at)];
            ends.into_iter().chain(it.oldest.since.late_at()).chain(self.end_of_stand_ins())
        })
    }
}

impl Part for Shown {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        let is_overdue = self.backlog.is_overdue;
        let was_saved = mem::replace(&mut self.is_saved, is_overdue);
        if is_overdue && (mem::take(&mut self.has_changed) || !was_saved) {
            let events =
                |it: &mut Account| it.showings().flat_map(|it| it.events.clone()).collect();
            let accounts = self.accounts.iter_mut().map(|(by, it)| (by.clone(), events(it)));
            batch.set_room_field(cache.number, FIELD, &Stored::from_iter(accounts));
        } else if was_saved && !is_overdue {
            batch.remove_room_field(cache.number, FIELD);
        }
    }
}

impl Tracker<'_> {
    /// Whether `server` is in the room, and has a moderator or is one that our user has joined through (ruling 9).
    pub(super) fn is_witness(&mut self, server: &ServerName) -> Result<bool> {
        let is_in = self.is_member(server);
        if !is_in || self.base.join.via().iter().any(|it| it == server) {
            return Ok(is_in);
        }
        Ok(self.moderators()?.iter().any(|user| user.server_name() == server))
    }

    fn moderators(&self) -> Result<Moderators> {
        let state = self.base.join.confirmed_state().unwrap_or(self.present.current.state());
        self.base.moderators_in(state)
    }

    /// `member` is no witness, and has named its `heads`.
    pub(super) fn hear_stand_in(
        &mut self,
        member: &ServerName,
        heads: Vec<EventHash>,
    ) -> Result<()> {
        let (shown, now) = (&self.own.shown, self.own.now);
        let is_new = !shown.accounts.contains_key(&(member.to_owned(), ShownAs::MembersHeads));
        if shown.stand_ins == StandIns::NotNeeded
            || is_new && shown.accounts.len() >= MOST_STAND_INS
            || !self.is_member(member)
        {
            return Ok(());
        }
        // If all moderators are ours, no backlog has anything that a change could undo.
        if self.moderators()?.iter().any(|user| self.is_member(user.server_name()))
            && (self.own.shown.heeds_stand_ins(now) || !is_new)
        {
            self.own.shown.set_heads_as(ShownAs::MembersHeads, member, heads, now);
        }
        Ok(())
    }

    pub(super) fn is_member(&self, server: &ServerName) -> bool {
        self.audience.outbox.destinations().contains(server)
    }

    pub(super) fn review_shown(&mut self) -> Result<()> {
        let (now, progress_at) = (self.own.now, self.own.shown.progress_at);
        let mut backlog = Backlog::default();
        for (key, account) in mem::take(&mut self.own.shown.accounts) {
            let account = self.rest_of(account, key.1)?;
            let Some(account) = account else { continue };
            // That is how the moderators end a witness's lie.
            if !self.is_member(&key.0) {
                self.own.shown.has_changed = true;
                continue;
            }
            let counts = key.1 != ShownAs::MembersHeads || self.own.shown.heeds_stand_ins(now);
            if counts && now < account.stands_still_at(progress_at) {
                let since = account.oldest.since;
                backlog.awaited_since =
                    Some(backlog.awaited_since.map_or(since, |it| it.min(since)));
            }
            backlog.is_overdue |= account.oldest.since.is_late(now);
            self.own.shown.accounts.insert(key, account);
        }
        for (slot, event) in mem::take(&mut self.own.shown.settings) {
            if backlog.awaited_since.is_some() && self.is_awaited(event)? {
                self.own.shown.settings.insert(slot, event);
                backlog.changed_settings.push(slot);
            }
        }
        // A newcomer is flagged anyway, and much of what it lacks comes only with the state.
        self.own.shown.backlog =
            if self.base.join.is_partial() { Backlog::default() } else { backlog };
        Ok(())
    }

    /// `account` without what is done with, if anything is left.
    fn rest_of(&mut self, mut account: Account, shown_as: ShownAs) -> Result<Option<Account>> {
        let now = self.own.now;
        if let Some(latest) = &mut account.latest
            && self.is_done_with(latest)?
        {
            if shown_as != ShownAs::Pushes {
                return Ok(None);
            }
            account.latest = None;
        }
        let is_forgotten = account.forgotten_at(self.own.shown.progress_at) <= now;
        if !is_forgotten && !self.is_done_with(&mut account.oldest)? {
            return Ok(Some(account));
        }
        self.own.shown.has_changed = true;
        match account.latest {
            Some(Showing { events, since, .. }) if !is_forgotten => {
                Ok(Some(Account::new(events, since, now)))
            }
            // Nothing has moved, so later pushes have only what is left of their own time.
            Some(Showing { events, since, named_at }) if shown_as == ShownAs::Pushes => {
                self.rest_of(Account::new(events, since, named_at), shown_as)
            }
            _ => Ok(None),
        }
    }

    /// It stops at the first event that is still awaited.
    fn is_done_with(&mut self, showing: &mut Showing) -> Result<bool> {
        while let Some(&last) = showing.events.last() {
            if self.is_awaited(last)? {
                return Ok(false);
            }
            showing.events.pop();
        }
        Ok(true)
    }

    /// Whether `event` is not in the graph, and nothing says that it may never get there.
    fn is_awaited(&mut self, event: EventHash) -> Result<bool> {
        let (id, base) = (event.event_id(), &mut *self.base);
        if let Some((index, meta)) = base.buffer.find_meta_of(event)? {
            let stored = base.buffer.event(index)?;
            let is_in_graph = base.mode().auth_result(&meta).is_some() || meta.log_index.is_some();
            if is_in_graph || meta.fails_auth_events || base.is_boundary_event(&stored) {
                return Ok(false);
            }
        }
        let is_in_doubt = base.agenda.absent.is_cut_off(event)
            || base.is_lost(&id)
            || base.pending.key_search(&id) == Some(KeySearch::Failed)
            || base.pending.overdue.contains(&event)
            || base.buffer.passed_through.contains_key(&event);
        let is_unwanted = base
            .pending
            .get(&id)
            .is_some_and(|it| it.needed_as == NeededAs::Auth && base.is_boundary_event(&it.event));
        Ok(!is_in_doubt && !is_unwanted)
    }
}
