//! What has notified each user. All of it is worked out from the rooms' logs and the user's receipts
//! and rules, and what is kept in memory only saves doing so again.

mod backlog;
mod late;
mod recent;
mod room;
mod stay;

use std::{
    collections::HashMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::Mutex;
use quick_cache::{Weighter, sync::Cache};
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedRoomId, OwnedUserId, RoomId, UInt, UserId, push::Action,
};
use serde_json::value::RawValue;
use wade_account_data::IgnoredUsers;
use wade_blocklist::Blocklist;
use wade_rooms::{LogIndex, Mark, Result, View};
use wade_store::{
    Store, StreamPosition,
    change_index::{Cursor, Kind, Kinds},
};

pub use self::recent::Recent;
use self::{recent::RecentLists, room::RoomProgress};
use crate::{
    evaluation::{CompiledRules, ParsedEvent, RoomContext},
    rules::PushRulesContent,
    timeline::Timelines,
    unread::{ReadUpTo, UnreadCounts},
};

/// Enough for 10,000 users in ten rooms each. Others are worked out again when they return.
const USERS_BYTES: u64 = 256 << 20;

/// How many events that a user has not been through are evaluated in one room, whatever they are. Older
/// ones are its [`backlog`], so that a user who returns to a busy room need not wait for it all.
const MAX_EVENTS_PER_ROOM: u64 = 10_000;
/// How many rows of a new backlog are counted at once. The rest follows in smaller parts, between syncs.
const BACKLOG_AT_ONCE: u64 = 100_000;
const BACKLOG_IN_A_PART: u64 = 3000;
/// After an outage or in a flood, a phone is told of this many of a room's newest notifications and
/// this many of its newest highlights. More would only bury them.
pub(crate) const MAX_PER_ROOM: usize = 20;

/// Cheap to clone.
#[derive(Clone)]
pub struct Notifications(Arc<Shared>);

struct Shared {
    store: Store,
    servers: Blocklist,
    timelines: Timelines,
    recent: RecentLists,
    users: Cache<OwnedUserId, (usize, Arc<Mutex<UserProgress>>), ByBytes>,
}

/// An event in a room's log that has notified a user.
#[derive(Clone)]
pub struct Notification {
    pub log_index: LogIndex,
    pub time: MilliSecondsSinceUnixEpoch,
    pub actions: Arc<[Action]>,
    pub is_highlight: bool,
}

/// One user's notifications, for the length of one request. All of its methods block.
pub struct Recipient<'r> {
    timelines: &'r Timelines,
    recent: &'r RecentLists,
    user: &'r mut UserProgress,
}

#[derive(Default)]
struct UserProgress {
    /// How far the preferences and receipts are up to date. `None` before they are first read.
    read_at: Option<Cursor>,
    preferences: Option<Preferences>,
    receipts: HashMap<OwnedRoomId, ReadUpTo>,
    rooms: HashMap<OwnedRoomId, RoomProgress>,
    /// Roughly the bytes of memory that `preferences` and `rooms` hold.
    weight: usize,
}

struct Preferences {
    /// No others that this process has read have the same.
    serial: u64,
    user_id: OwnedUserId,
    stored_rules: Option<String>,
    rules: CompiledRules,
    ignored: IgnoredUsers,
    /// What came before this is judged by the rules of its own time too.
    set_at: StreamPosition,
}

/// What a user wanted for the events of a time that has ended.
pub(crate) struct EarlierPreferences {
    pub during: Range<StreamPosition>,
    preferences: Preferences,
}

impl Preferences {
    fn new(user_id: &UserId, rules: Option<&RawValue>, ignored: IgnoredUsers) -> Self {
        static SERIALS: AtomicU64 = AtomicU64::new(0);
        Self {
            serial: SERIALS.fetch_add(1, Ordering::Relaxed),
            user_id: user_id.to_owned(),
            stored_rules: rules.map(|json| json.get().to_owned()),
            rules: CompiledRules::new(&PushRulesContent::new(user_id, rules).global),
            ignored,
            set_at: StreamPosition::default(),
        }
    }

    /// Whether the state is full at `mark`, and the number of members may decide about an event since
    /// our join. In a huge room it does not, which spares its users a second evaluation.
    fn may_go_by_size(&self, view: &View, Mark { state, log_end, .. }: Mark) -> Result<bool> {
        let Some(state) = state.full() else { return Ok(false) };
        let rows = log_end.0.saturating_sub(LogIndex::start_of(log_end.participation()).0);
        let fewest = u64::from(state.member_counts(view)?.joined).saturating_sub(rows);
        Ok(self.rules.may_match_size_from(UInt::new_saturating(fewest)))
    }

    fn invite(&self, room: &RoomId, invite: &RawValue) -> Result<Option<Vec<Action>>> {
        let Self { rules, ignored, .. } = self;
        let event =
            ParsedEvent::new(invite).filter(|event| !ignored.hides_invites_from(&event.sender));
        let Some(event) = event else { return Ok(None) };
        let context = RoomContext { id: room, view: None, display_name: None };
        Ok(rules.in_room(room).notifying(&event, &context)?.map(|rule| rule.actions.to_vec()))
    }
}

impl EarlierPreferences {
    pub(crate) fn wanted_invite(&self, room: &RoomId, invite: &RawValue) -> Result<bool> {
        Ok(self.preferences.invite(room, invite)?.is_some())
    }
}

impl Notifications {
    pub(crate) fn new(store: Store, servers: Blocklist) -> Self {
        let users = Cache::with_weighter(1024, USERS_BYTES, ByBytes);
        Self(Arc::new(Shared {
            store,
            servers,
            timelines: Timelines::default(),
            recent: RecentLists::default(),
            users,
        }))
    }

    /// The list that is kept here anyway, which spares a sync the read. This blocks.
    pub fn ignored_by(&self, user_id: &UserId) -> wade_store::Result<IgnoredUsers> {
        self.of(user_id, |recipient| Ok(recipient.user.preferences().ignored.clone()))
    }

    /// Runs `work` on a user's notifications. This blocks, and the user's other requests wait for it.
    pub fn of<T, E: From<wade_store::Error>>(
        &self,
        user_id: &UserId,
        work: impl FnOnce(&mut Recipient) -> Result<T, E>,
    ) -> Result<T, E> {
        let Shared { store, servers, timelines, recent, users } = &*self.0;
        let (old_weight, shared) = users.get(user_id).unwrap_or_default();
        let mut user = shared.lock();
        user.refresh(store, user_id, servers)?;
        let answer = work(&mut Recipient { timelines, recent, user: &mut user });
        let weight = (user.weight + 256 * user.receipts.len()).next_multiple_of(1024);
        if weight != old_weight {
            users.insert(user_id.to_owned(), (weight, shared.clone()));
            timelines.make_room_for(users.len());
        }
        answer
    }
}

impl UserProgress {
    fn refresh(
        &mut self,
        store: &Store,
        user_id: &UserId,
        servers: &Blocklist,
    ) -> wade_store::Result<()> {
        let index = store.changes();
        let head = index.head();
        let changed = self.read_at.map_or(Kinds::ALL, |at| index.changed(&user_id.into(), at));
        let is_outdated = self.preferences.as_ref().is_some_and(|it| it.ignored.is_outdated());
        if changed.has(Kind::AccountData) || is_outdated {
            self.read_preferences(store, user_id, servers)?;
        }
        if changed.has(Kind::Receipts) {
            for receipt in store.receipts_of(user_id, self.read_at.unwrap_or_default().position)? {
                self.receipts.entry(receipt.room_id.clone()).or_default().add(receipt);
            }
        }
        self.read_at = Some(head);
        Ok(())
    }

    /// Most changes of account data are read markers, which leave everything as it is.
    fn read_preferences(
        &mut self,
        store: &Store,
        user_id: &UserId,
        servers: &Blocklist,
    ) -> wade_store::Result<()> {
        /// What the default rules take once they are compiled.
        const DEFAULT_RULES_BYTES: usize = 8192;
        let set_at = store.push_settings_set_at(user_id)?;
        let stored = PushRulesContent::stored(store, user_id)?;
        let stored_rules = stored.as_ref().map(|json| json.get().to_owned());
        let ignored = IgnoredUsers::read(store, user_id, servers.clone())?;
        let is_same = |old: &Preferences| {
            old.stored_rules == stored_rules && old.ignored == ignored && old.set_at == set_at
        };
        if !self.preferences.as_ref().is_some_and(is_same) {
            let own_bytes = stored_rules.as_ref().map_or(0, String::len);
            self.weight = DEFAULT_RULES_BYTES + 3 * own_bytes + ignored.weight();
            self.preferences = Some(Preferences {
                set_at,
                ..Preferences::new(user_id, stored.as_deref(), ignored)
            });
            self.rooms.clear();
        }
        Ok(())
    }

    fn preferences(&self) -> &Preferences {
        self.preferences.as_ref().expect("they are read before anything else")
    }
}

impl Recipient<'_> {
    /// For a room that the user is in, at `mark` or later.
    pub fn counts(&mut self, view: &View, mark: Mark) -> Result<UnreadCounts> {
        self.advance(&[(view, mark)])?;
        Ok(self.user.rooms[view.id()].unread.counts())
    }

    /// Whether an event from `start` up to `mark` has notified the user, or shown that they have read one that had.
    pub fn has_new_counts(&mut self, view: &View, start: LogIndex, mark: Mark) -> Result<bool> {
        self.advance(&[(view, mark)])?;
        Ok(self.user.rooms[view.id()].last_counted >= Some(start))
    }

    /// Whether expiry or an old backlog has changed the room's counts after `since`. It goes on counting.
    pub fn is_recounted(
        &mut self,
        view: &View,
        since: Cursor,
        now: StreamPosition,
    ) -> Result<bool> {
        let Some(room) = self.user.rooms.get(view.id()) else { return Ok(false) };
        let horizon = view.status().horizon.shown_from;
        if (room.is_counting() || room.unread.oldest().is_some_and(|row| row < horizon))
            && let Some(mark) = view.mark(now)?
        {
            self.advance(&[(view, mark)])?;
        }
        let told_until = view.store().changes().serial_of(since).unwrap_or(0);
        Ok(self.user.rooms[view.id()].recounted_at > Some(told_until))
    }

    /// What is unread from `start` up to `mark`, oldest first: the newest `limit` notifications,
    /// and the newest `limit` highlights. Only a row that `is_news` counts, and only if it would
    /// have notified under the `earlier` preferences of its time too.
    pub(crate) fn unread(
        &mut self,
        view: &View,
        start: LogIndex,
        mark: Mark,
        limit: usize,
        earlier: &[(Range<LogIndex>, &EarlierPreferences)],
        is_news: impl Fn(LogIndex) -> Result<bool>,
    ) -> Result<Vec<Notification>> {
        self.advance(&[(view, mark)])?;
        let (room, mut found) = (&self.user.rooms[view.id()], Vec::new());
        let under = |preferences: &Preferences, row: LogIndex| {
            room.list_row(self.timelines, preferences, view, row, mark)
        };
        let is_wanted = |row| match earlier.iter().find(|(rows, _)| rows.contains(&row)) {
            Some((_, then)) if under(&then.preferences, row)?.is_empty() => Ok(false),
            _ => is_news(row),
        };
        for row in room.unread.newest(view, start..mark.log_end, limit, is_wanted)? {
            found.extend(under(self.user.preferences(), row)?);
        }
        Ok(found)
    }

    /// Like [`Self::unread`], for the events up to `earlier` that did not notify there, and do at
    /// `mark` because the members can now be counted. Those from before the present preferences are
    /// left out: they may have been pushed already, or been muted.
    pub(crate) fn unread_by_size(
        &mut self,
        view: &View,
        earlier: Mark,
        mark: Mark,
        limit: usize,
    ) -> Result<Vec<Notification>> {
        if !earlier.state.is_partial() || !self.user.preferences().may_go_by_size(view, mark)? {
            return Ok(Vec::new());
        }
        self.advance(&[(view, mark)])?;
        let (room, mut found) = (&self.user.rooms[view.id()], Vec::new());
        let at =
            |mark, row| room.list_row(self.timelines, self.user.preferences(), view, row, mark);
        let set_at = view.store().push_settings_set_at(&self.user.preferences().user_id)?;
        let start = view.mark(set_at)?.map(|it| it.log_end).unwrap_or_default();
        let end = earlier.log_end;
        let rows = start.max(LogIndex::start_of(end.participation())).min(end)..end;
        for row in room.unread.newest(view, rows, limit, |row| Ok(at(earlier, row)?.is_empty()))? {
            found.extend(at(mark, row)?);
        }
        Ok(found)
    }

    /// Whether the notification at `row` has been read, in a room that is at `mark` or later.
    pub fn has_read(&mut self, view: &View, mark: Mark, row: LogIndex) -> Result<bool> {
        self.advance(&[(view, mark)])?;
        Ok(!self.user.rooms[view.id()].unread.contains(row))
    }

    /// The actions for an invite, if it notifies.
    pub fn invite(&self, room: &RoomId, invite: &RawValue) -> Result<Option<Vec<Action>>> {
        self.user.preferences().invite(room, invite)
    }

    /// The preferences that were replaced after `since`.
    pub(crate) fn earlier_preferences(
        &self,
        store: &Store,
        since: StreamPosition,
    ) -> Result<Vec<EarlierPreferences>> {
        let Preferences { user_id, ignored, .. } = self.user.preferences();
        let earlier = store.earlier_push_settings(user_id, since)?.into_iter().map(|it| {
            let ignored = ignored.with_list(user_id, it.ignored.as_deref());
            let preferences = Preferences::new(user_id, it.rules.as_deref(), ignored);
            EarlierPreferences { during: it.during, preferences }
        });
        Ok(earlier.collect())
    }

    /// Evaluates what the user has not been through in each room, up to its mark. The other methods
    /// do so for their one room. Doing it first for many lets their reads overlap.
    pub fn advance(&mut self, rooms: &[(&View, Mark)]) -> Result<()> {
        let Some(store) = rooms.first().map(|(view, _)| view.store()) else { return Ok(()) };
        let known = Vec::from_iter(rooms.iter().map(|(view, _)| self.user.rooms.remove(view.id())));
        self.user.weight -= known.iter().flatten().map(RoomProgress::weight).sum::<usize>();
        let (preferences, none) = (self.user.preferences(), ReadUpTo::default());
        let read = |view: &View| self.user.receipts.get(view.id()).unwrap_or(&none);

        let evaluated =
            store.map_in_parallel(rooms.iter().zip(known), |(&(view, mark), known)| {
                let after = |room: &RoomProgress| {
                    let start = room.evaluated_until.max(read(view).everywhere);
                    live_stretches(view, start..mark.log_end)
                };
                let mut room = RoomProgress::resume(known, view, preferences, mark)?;
                let mut stretches = after(&room)?;
                // A row that is passed over may have redacted or answered what is counted.
                let passes_over = |it: &Range<_>| first_evaluated(it.start, it.end) > it.start;
                if room.unread.len() > 0 && stretches.iter().any(passes_over) {
                    room = RoomProgress::resume(None, view, preferences, mark)?;
                    stretches = after(&room)?;
                }
                let mut budget = BACKLOG_IN_A_PART;
                for Range { start, end } in stretches {
                    let passed_over = start..first_evaluated(start, end);
                    budget = if passed_over.is_empty() { budget } else { BACKLOG_AT_ONCE };
                    let mark = Mark { log_end: end, ..mark };
                    room.evaluate(self.timelines, preferences, view, passed_over, mark)?;
                }
                let is_recounted =
                    room.settle(self.timelines, preferences, (view, mark), read(view), budget)?;
                // The user's syncs wake to tell of this, and to go on counting.
                if is_recounted || room.is_counting() {
                    let user = [(*preferences.user_id).into()];
                    let serial = store.changes().touch_in_memory(user, Kind::Counts);
                    room.recounted_at = is_recounted.then_some(serial).or(room.recounted_at);
                }
                Ok::<_, wade_rooms::Error>((view.id().to_owned(), room))
            })?;
        self.user.weight += evaluated.iter().map(|(_, room)| room.weight()).sum::<usize>();
        self.user.rooms.extend(evaluated);
        Ok(())
    }
}

/// The part of `rows` that came as news in each participation, oldest first. The last may be empty.
/// Rows are walked by number, and 2^40 unused numbers lie between two participations.
fn live_stretches(view: &View, rows: Range<LogIndex>) -> Result<Vec<Range<LogIndex>>> {
    let until = |end: LogIndex| rows.start.max(LogIndex::start_of(end.participation()))..end;
    let (latest, mut stretches) = (rows.end.participation(), Vec::new());
    if rows.start.participation() < latest {
        let all = view.stretches()?.into_iter().rev().map(|it| until(it.end));
        stretches.extend(all.filter(|it| !it.is_empty() && it.end.participation() < latest));
    }
    stretches.push(until(rows.end));
    Ok(stretches)
}

/// The row of `start..end` from which every event is evaluated.
fn first_evaluated(start: LogIndex, end: LogIndex) -> LogIndex {
    LogIndex(end.0 - end.0.saturating_sub(start.0).min(MAX_EVENTS_PER_ROOM))
}

#[derive(Clone)]
struct ByBytes;

impl<T> Weighter<OwnedUserId, (usize, T)> for ByBytes {
    fn weight(&self, _: &OwnedUserId, (weight, _): &(usize, T)) -> u64 {
        *weight as u64
    }
}
