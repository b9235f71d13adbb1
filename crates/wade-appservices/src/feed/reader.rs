//! Finding what an application service has yet to be sent. Everything here blocks.
//!
//! The reader works in rounds. A round covers the commits between two stream positions: first
//! to-device messages, then each changed room in the order of their IDs, then the memberships from
//! outside a room's graph, since those that still stand are their users' latest. What is ephemeral
//! comes last, since a receipt may name one of those events. A long round takes many steps.

use std::{
    collections::{BTreeSet, HashSet},
    ops::{Bound, Range},
};

use ruma::{OwnedUserId, RoomId};
use wade_encryption::members_to_fetch;
use wade_graph::RoomState;
use wade_rooms::{LogIndex, Mark, Result, View};
use wade_store::{
    BridgedEvent, Store, StreamPosition,
    appservices::{AppserviceCursor, Place},
    change_index::{Cursor, Kind, Kinds},
};

use super::{
    Sources,
    changes::Changes,
    encryption,
    ephemeral::{self, Ephemeral},
    events::{self, OUTSIDE_PER_ROUND, Window},
    interest::Interest,
    transaction::Step,
};
use crate::Appservice;

pub(super) struct Reader {
    appservice: Appservice,
    sources: Sources,
    interest: Interest,
    ephemeral: Ephemeral,
    /// Where the last whole round ended.
    since: Cursor,
    /// Where a round goes on from, if one has begun and has not ended.
    place: Option<Place>,
    /// The changes of that round. They are looked for again after a restart.
    changes: Option<Changes>,
    /// When the service was not registered. A round lies within one of these, or outside all.
    absences: Vec<Range<StreamPosition>>,
    /// The events that the service took in a time that was lost with a disk.
    taken: HashSet<BridgedEvent>,
}

impl Reader {
    pub(super) fn new(
        appservice: Appservice,
        sources: Sources,
        cursor: AppserviceCursor,
        absences: Vec<Range<StreamPosition>>,
        taken: HashSet<BridgedEvent>,
    ) -> Self {
        Self {
            interest: Interest::new(appservice.clone()),
            ephemeral: Ephemeral::new(&sources),
            appservice,
            sources,
            since: Cursor { position: cursor.position, ..Cursor::default() },
            place: cursor.place,
            changes: None,
            absences,
            taken,
        }
    }

    /// What a restart needs in order to go on after the last step.
    pub(super) fn cursor(&self) -> AppserviceCursor {
        AppserviceCursor { position: self.since.position, place: self.place.clone() }
    }

    /// `None` in the middle of a round.
    pub(super) fn caught_up_to(&self) -> Option<Cursor> {
        self.place.is_none().then_some(self.since)
    }

    /// After an error the reader must not be used again.
    pub(super) fn step(&mut self, store: &Store) -> Result<Step> {
        let mut step = Step::default();
        let changes = match (self.changes.take(), &self.place) {
            (Some(changes), _) => changes,
            (None, Some(place)) => {
                let until = Cursor { position: place.until, ..self.since };
                Changes::find(store, &self.appservice, self.since, until)?
            }
            (None, None) => self.begin_round(store, &mut step)?,
        };
        if !self.was_absent(&changes) {
            self.place = self.add_events(store, &changes, &mut step)?;
        }
        match self.place {
            Some(_) => self.changes = Some(changes),
            None => self.end_round(store, &changes, &mut step)?,
        }
        Ok(step)
    }

    /// Of such a round it gets only what its devices need in order to go on encrypting.
    fn was_absent(&self, round: &Changes) -> bool {
        self.absences.iter().any(|absence| absence.contains(&round.since.position))
    }

    fn begin_round(&self, store: &Store, step: &mut Step) -> Result<Changes> {
        let (appservice, since, head) = (&self.appservice, self.since, store.changes().head());
        let mut changes = Changes::find(store, appservice, since, head)?;
        let mut edges = self.absences.iter().flat_map(|absence| [absence.start, absence.end]);
        if let Some(edge) = edges.find(|&edge| edge > since.position) {
            changes.until.position = changes.until.position.min(edge);
        }

        if changes.may_have_memberships() {
            let until = &mut changes.until.position;
            *until = store.end_of_outside_memberships(since.position, *until, OUTSIDE_PER_ROUND)?;
        }
        if appservice.registration.wants_ephemeral() {
            ephemeral::fit_receipts(store, &mut changes)?;
            encryption::add_messages(
                (store, appservice),
                &self.sources.servers,
                &mut changes,
                step,
            )?;
        }
        Ok(changes)
    }

    fn add_outside(&self, store: &Store, changes: &Changes, step: &mut Step) -> Result<()> {
        let (since, until) = (changes.since.position, changes.until.position);
        for (user, record) in store.outside_memberships(since, until)? {
            // In a room that we follow, the same event comes through the graph.
            let room = self.sources.rooms.get(&record.room_id);
            let id = record.event_id.as_ref();
            let id = id.map(|it| BridgedEvent::new(self.appservice.id(), it.as_str()));
            if self.appservice.has_user(&user)
                && id.is_none_or(|it| !self.taken.contains(&it))
                && room.is_none_or(|room| !room.status().is_live())
            {
                events::add_outside(record, &self.sources.servers, step);
            }
        }
        Ok(())
    }

    /// Returns where the next step goes on from, unless all the round's events have been added.
    fn add_events(
        &mut self,
        store: &Store,
        changes: &Changes,
        step: &mut Step,
    ) -> Result<Option<Place>> {
        let (since, until) = (changes.since.position, changes.until.position);
        let first = self.place.as_ref().map_or(Bound::Unbounded, |it| Bound::Included(&*it.room));
        let rooms = changes.rooms.range::<RoomId, _>((first, Bound::Unbounded));
        for (id, _) in rooms.filter(|(_, kinds)| kinds.has(Kind::Events)) {
            let place = |row| Some(Place { until, room: id.clone(), row });
            let from = self.place.as_ref().filter(|it| it.room == *id);
            let from = from.map_or(LogIndex::MIN, |it| it.row);
            let Some(room) = self.sources.rooms.get(id) else {
                // A new room is on disk a moment before it can be found.
                match store.has_log(id, until)? {
                    true => return Ok(place(from)),
                    false => continue,
                }
            };
            let window = Window::of(&self.appservice, &self.sources, room.view(), since..until);
            if let Some(window) = window?
                && let Some(row) = window.read(&mut self.interest, &self.taken, from, step)?
            {
                return Ok(place(row));
            }
        }
        Ok(None)
    }

    fn end_round(&mut self, store: &Store, changes: &Changes, step: &mut Step) -> Result<()> {
        self.since = changes.until;
        let was_registered = !self.was_absent(changes);
        if was_registered && changes.may_have_memberships() {
            self.add_outside(store, changes, step)?;
        }
        let registration = self.appservice.registration.clone();
        if !registration.wants_ephemeral() && !registration.receive_key_updates {
            return Ok(());
        }
        let rooms = self.interesting_rooms(changes)?;
        if was_registered && registration.wants_ephemeral() {
            self.ephemeral.add((store, &self.appservice), changes, &rooms, step)?;
        }
        if registration.receive_key_updates {
            let newcomers = self.newcomers(changes)?;
            encryption::add_key_updates(
                (store, &self.sources.one_time_keys),
                changes,
                &rooms,
                newcomers,
                step,
            )?;
        }
        Ok(())
    }

    /// The users whom the service has met in the round, by their entry into a room or by its own.
    /// It has not been told of changes to their devices while they were apart.
    fn newcomers(&mut self, changes: &Changes) -> Result<BTreeSet<OwnedUserId>> {
        let mut users = BTreeSet::new();
        for (id, _) in changes.rooms.iter().filter(|(_, kinds)| kinds.has(Kind::Events)) {
            let Some(view) = self.sources.rooms.get(id).map(|room| room.view()) else { continue };
            let (start, end) =
                (view.mark(changes.since.position)?, view.mark(changes.until.position)?);
            if start.map(|mark| mark.state) != end.map(|mark| mark.state) {
                let before = self.followed(&view, start)?;
                if let Some(after) = self.followed(&view, end)? {
                    users.extend(members_to_fetch(&view, before, after)?);
                }
            }
        }
        Ok(users)
    }

    /// The state at `mark`, if in it the service is interested in the room.
    fn followed(&mut self, view: &View, mark: Option<Mark>) -> Result<Option<RoomState>> {
        let Some(Mark { state, log_end, .. }) = mark else { return Ok(None) };
        let is_followed =
            self.interest.by_members(view, state, log_end)? || self.interest.by_name(view)?;
        Ok(is_followed.then_some(state))
    }

    /// The rooms that the service is interested in, of those with news other than events.
    fn interesting_rooms<'c>(&mut self, changes: &'c Changes) -> Result<Vec<(&'c RoomId, Kinds)>> {
        const NEWS: [Kind; 4] = [Kind::Typing, Kind::Receipts, Kind::Presence, Kind::DeviceLists];
        let mut rooms = Vec::new();
        for (id, &kinds) in &changes.rooms {
            if NEWS.into_iter().any(|kind| kinds.has(kind))
                && let Some(view) = self.sources.rooms.get(id).map(|room| room.view())
                && let status = view.status()
                && (self.interest.by_members(&view, status.state, status.log_end)?
                    || self.interest.by_name(&view)?)
            {
                rooms.push((&**id, kinds));
            }
        }
        Ok(rooms)
    }
}
