//! One device's view of one room.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, OnceLock},
};

use ruma::UserId;
use wade_account_data::IgnoredUsers;
use wade_graph::{Event, EventIndex, HistoryVisibility, Lookup, Membership, RoomState, Slot};
use wade_index::Reader;
use wade_rooms::{Absence, Error, LogEntry, LogIndex, Mark, Result, Shown, View};
use wade_store::{StreamPosition, rooms::Purge};

use super::{ClientEvent, Context, event::cited};
use crate::session::Session;

/// The scope of the transaction under which a delayed event is sent. Its ID is the `delay_id`.
pub(crate) const DELAYED_SCOPE: &str = wade_rooms::ClientTransaction::DELAYED_SCOPE;

#[derive(Clone)]
pub(crate) struct Viewer {
    pub view: View,
    pub session: Session,
    /// Where the user's member event is in a state.
    slot: Slot,
    joined_until: LogIndex,
    /// Where the log stood before that was read. A later row may follow a kick or a ban.
    known_until: LogIndex,
    ignored: IgnoredUsers,
    /// The room has been purged, so the user may not even see what was said while they were in it.
    is_shut_out: bool,
    /// Whether an erased user's messages are seen, without their content.
    sees_erased: bool,
    /// They are read when the first row of an earlier participation is met.
    absences: OnceLock<Vec<Absence>>,
    /// Whether what those withhold fails the request with "ask again", and is not passed over.
    awaits_absences: bool,
}

impl Viewer {
    pub(crate) fn new(view: &View, session: Session) -> Result<Self> {
        let joined_until = view.joined_until(&session.user_id)?;
        let ignored = IgnoredUsers::read(view.store(), &session.user_id, session.servers.clone())?;
        let known_until = view.status().log_end;
        let mut viewer = Self { joined_until, known_until, ..Self::joined(view, session, ignored) };
        viewer.awaits_absences = viewer.is_joined();
        viewer.is_shut_out = joined_until == LogIndex::MIN
            && view.store().purge_of(view.id())? == Some(Purge::AwaitingRestart)
            && viewer.reach()?.is_none();
        Ok(viewer)
    }

    /// For a user who is known to be joined.
    pub(crate) fn joined(view: &View, session: Session, ignored: IgnoredUsers) -> Self {
        let slot = Slot::member(&session.user_id);
        Self {
            slot,
            joined_until: LogIndex::MAX,
            known_until: LogIndex::MAX,
            view: view.clone(),
            session,
            ignored,
            is_shut_out: false,
            sees_erased: false,
            absences: OnceLock::new(),
            awaits_absences: false,
        }
    }

    pub(crate) fn is_joined(&self) -> bool {
        self.joined_until == LogIndex::MAX
    }

    pub(crate) fn ignoring_nobody(self) -> Self {
        Self { ignored: IgnoredUsers::default(), ..self }
    }

    /// For a sync, which one room must not fail.
    pub(crate) fn without_waiting(self) -> Self {
        Self { awaits_absences: false, ..self }
    }

    /// For finding what others have replied to, whose sender may be ignored or erased.
    pub(crate) fn for_parents(&self) -> Self {
        Self { sees_erased: true, ..self.clone().ignoring_nobody() }
    }

    /// How far the user may read: to the present, to where they left or are held, or not at all.
    pub(crate) fn reach(&self) -> Result<Option<Mark>> {
        // A sync may have shown what is on disk before the view's status had it.
        let now = self.view.mark_for(&self.session.user_id, StreamPosition(u64::MAX))?;
        let Some(now) = now else { return Ok(None) };
        let visibility = HistoryVisibility::in_state(&self.view, now.state)?;
        if self.is_joined()
            || visibility == HistoryVisibility::WorldReadable && !self.view.may_be_closed()?
        {
            return Ok(Some(now));
        }
        let record = self.view.membership(&self.session.user_id)?;
        Ok(record.filter(|record| !record.is_forgotten).and_then(|record| record.departure))
    }

    /// Whether history visibility would show the user an event that was sent at `mark`.
    pub(crate) fn may_see_state_at(&self, mark: Mark) -> Result<bool> {
        self.view.user_may_see_state_at(&self.session.user_id, self.joined_until, mark)
    }

    /// Whether the sender of `event` has had it erased for those who, like the user, were not there.
    pub(crate) fn is_erased(&self, event: &Event) -> Result<bool> {
        Ok(self.view.is_erased(event)
            && self.membership_after(event, &mut None)? != Some(Membership::Join))
    }

    /// A member is told to ask again for what an [`Absence`] withholds, since it is not known to be gone.
    pub(crate) fn may_see(&self, entry: &LogEntry) -> Result<bool> {
        if !self.is_visible(entry)? {
            return Ok(false);
        }
        match self.absence_over(entry)? {
            Some(_) if self.awaits_absences => Err(Error::UnfetchedAbsence),
            absence => Ok(absence.is_none()),
        }
    }

    /// For an event that an answer only quotes, and can do without.
    fn may_quote(&self, entry: Option<LogEntry>) -> Result<bool> {
        let Some(entry) = entry else { return Ok(false) };
        Ok(self.is_visible(&entry)? && self.absence_over(&entry)?.is_none())
    }

    /// The participation before which an [`Absence`] keeps `entry` from the user, if any does.
    pub(crate) fn absence_over(&self, entry: &LogEntry) -> Result<Option<u32>> {
        let (row, event) = (entry.log_index, &entry.event);
        // An excerpt has the lowest place of the participation in which it was fetched, however long we have held it.
        let is_excerpt = row == LogIndex::floor_of(row.participation());
        if row.participation() >= self.view.status().log_end.participation() && !is_excerpt {
            return Ok(None);
        }
        self.absence_that(event, |it| {
            it.withheld.contains(&row) || is_excerpt && it.withholds_unplaced(event.index)
        })
    }

    fn absence_that(
        &self,
        event: &Event,
        withholds: impl Fn(&Absence) -> bool,
    ) -> Result<Option<u32>> {
        let (view, user) = (&self.view, &*self.session.user_id);
        if view.status().log_end.participation() == 1 || event.target() == Some(user) {
            return Ok(None);
        }
        let absences = match self.absences.get() {
            Some(known) => known,
            None => view.absences_for(user).map(|read| self.absences.get_or_init(|| read))?,
        };
        for absence in absences.iter().filter(|it| withholds(it)) {
            // A scroll keeps its viewer while it fetches.
            if view.is_absence_awaited(absence.participation, user)? {
                return Ok(Some(absence.participation));
            }
        }
        Ok(None)
    }

    /// Of an ignored or erased user's events only the state is shown ("Ignoring Users").
    fn is_visible(&self, entry: &LogEntry) -> Result<bool> {
        if self.is_shut_out
            || entry.event.state_key().is_none()
                && (self.ignored.contains(entry.event.sender())
                    || !self.sees_erased && self.is_erased(&entry.event)?)
        {
            return Ok(false);
        }
        let joined_until = match entry.log_index < self.known_until {
            true => self.joined_until,
            false => self.view.joined_until(&self.session.user_id)?,
        };
        self.view.user_may_see(&self.session.user_id, joined_until, entry)
    }

    /// The event with everything that `unsigned` can say of it.
    pub(crate) fn present(&self, event: Arc<Event>, context: Context) -> Result<ClientEvent> {
        Ok(self.present_each(vec![event], context)?.remove(0))
    }

    /// [`Self::present`] for an event that the user reads as state, and may not see in the history.
    /// It says what it replaced only to a user who may see one of the two there: whoever sees an
    /// event may also read the state before it.
    pub(crate) fn present_state(&self, event: Arc<Event>) -> Result<ClientEvent> {
        let may_see = |event: &Event| self.may_quote(self.view.log_entry(event.index)?);
        let mut presented = self.present(event.clone(), Context::Alone)?;
        if let Some(replaced) = &presented.replaced
            && !may_see(&event)?
            && !may_see(replaced)?
        {
            presented.replaced = None;
        }
        Ok(presented)
    }

    /// [`Self::present`] for several events, whose transaction IDs are read together.
    pub(crate) fn present_each(
        &self,
        events: Vec<Arc<Event>>,
        context: Context,
    ) -> Result<Vec<ClientEvent>> {
        let own = events.iter().filter(|event| event.sender() == self.session.user_id);
        let transactions = self.view.transactions_of(own.map(|event| event.index))?;
        let transactions: HashMap<_, _> = transactions.collect();
        let mut last_lookup = None;
        let present = |event: Arc<Event>| {
            let made = transactions.get(&event.index);
            let membership = self.membership_after(&event, &mut last_lookup)?;
            let mut presented = ClientEvent::with_replaced(&self.view, event, context)?;
            presented.shown = self.screen(presented.shown)?;
            presented.replaced = presented.replaced.map(|it| self.as_replaced(it)).transpose()?;
            presented.membership = membership;
            presented.transaction_id =
                made.filter(|it| it.device == self.session.device_id).map(|it| it.id.clone());
            presented.delay_id =
                made.filter(|it| it.scope == DELAYED_SCOPE).map(|it| it.id.clone());
            Ok(presented)
        };
        events.into_iter().map(present).collect()
    }

    /// Takes out of an event that the user is shown those parts that they may not read.
    pub(super) fn screen(&self, mut shown: Shown) -> Result<Shown> {
        shown.event = self.unless_erased(shown.event)?;
        if let Some(redaction) = &mut shown.redacted_because
            && !self.may_quote(self.view.entry_of(redaction.index)?)?
        {
            *redaction = self.view.without_content(redaction);
        }
        Ok(shown)
    }

    /// What `prev_content` may tell of `event`.
    fn as_replaced(&self, event: Arc<Event>) -> Result<Arc<Event>> {
        match self.absence_that(&event, |it| it.withholds_unplaced(event.index))? {
            Some(_) => Ok(self.view.without_content(&event)),
            None => self.unless_erased(event),
        }
    }

    pub(super) fn unless_erased(&self, event: Arc<Event>) -> Result<Arc<Event>> {
        Ok(if self.is_erased(&event)? { self.view.without_content(&event) } else { event })
    }

    /// The sender's member event at the time, which even a partial state has: the event cites it.
    pub(crate) fn cited_member(&self, event: &Event) -> Result<Option<Arc<Event>>> {
        cited(&self.view, event, Slot::member(event.sender()))
    }

    /// A member event for each sender, as it was when they spoke.
    pub(crate) fn senders<'e>(
        &self,
        entries: impl IntoIterator<Item = &'e LogEntry>,
    ) -> Result<Vec<EventIndex>> {
        let (mut members, mut seen) = (Vec::new(), HashSet::new());
        for LogEntry { event, .. } in entries.into_iter().filter(|e| seen.insert(e.event.sender()))
        {
            match event.target() == Some(event.sender()) {
                true => members.push(event.index),
                false => members.extend(self.cited_member(event)?.map(|cited| cited.index)),
            }
        }
        Ok(members)
    }

    /// `None` if we do not know. Clients use it to explain why a message cannot be decrypted.
    /// Neighbouring events mostly have the same state, and so can use the `last_lookup`.
    fn membership_after(
        &self,
        event: &Event,
        last_lookup: &mut Option<(RoomState, Option<Membership>)>,
    ) -> Result<Option<Membership>> {
        if event.target() == Some(&self.session.user_id) {
            return Ok(event.membership());
        }
        let Some(before) = self.view.meta(event.index)?.state_before() else { return Ok(None) };
        if let Some((_, membership)) = last_lookup.filter(|(state, _)| *state == before) {
            return Ok(membership);
        }
        let membership = match before.lookup(&self.view, self.slot)? {
            Lookup::Found(entry) => entry.membership,
            Lookup::Absent => Some(Membership::Leave),
            Lookup::Unknown => None,
        };
        *last_lookup = Some((before, membership));
        Ok(membership)
    }
}

impl Reader for Viewer {
    fn view(&self) -> &View {
        &self.view
    }

    fn user(&self) -> &UserId {
        &self.session.user_id
    }

    fn ignores(&self, sender: &UserId) -> bool {
        self.ignored.contains(sender)
    }

    fn log_end(&self) -> Result<LogIndex> {
        if self.joined_until == LogIndex::MAX {
            return Ok(LogIndex::MAX);
        }
        Ok(self.reach()?.map_or(LogIndex::MIN, |mark| mark.log_end))
    }

    fn may_see(&self, entry: &LogEntry) -> Result<bool> {
        Self::may_see(self, entry)
    }
}
