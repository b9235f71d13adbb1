//! What we hold from before an absence may have been redacted during it (ruling 26).
//!
//! Until the absence has been fetched, a user reads only as much of that as they could read before it,
//! and another server only what it was in the room for.

use std::ops::Range;

use ruma::{ServerName, UserId, api::Direction};
use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventIndex, Membership, Slot};
use wade_store::{
    Batch,
    rooms::{Display, LogIndex},
};

use super::Basis;
use crate::{Result, View};

/// How many of a user's member events are followed back to find their last stay before an absence.
const MAX_STEPS: usize = 256;

/// The time before a participation in which we were out of the room, and which is not all fetched.
#[derive(Clone, Debug)]
pub struct Absence {
    pub participation: u32,
    /// The earlier rows that are kept from one user meanwhile.
    pub withheld: Range<LogIndex>,
    /// The event of the last row before it. Events are numbered as they are stored.
    last_event: Option<EventIndex>,
}

impl Absence {
    /// Whether it keeps from its user an `event` that has no row, as one of an earlier state may not.
    /// They could read that before unless they were never in the room.
    pub fn withholds_unplaced(&self, event: EventIndex) -> bool {
        self.withheld.start == LogIndex::MIN && Some(event) <= self.last_event
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistorySince {
    Fetched,
    Awaited,
    /// Some of it has expired, or no server gives it.
    Lost,
}

/// The participation in which no server would give the rest of an absence.
#[derive(Serialize, Deserialize)]
enum GivenUp {
    V1(u32),
}

fn given_up_field(participation: u32) -> String {
    format!("absence given up {participation}")
}

impl View {
    /// The absences that keep anything from `user`, the latest first.
    pub fn absences_for(&self, user: &UserId) -> Result<Vec<Absence>> {
        let mut absences = Vec::new();
        for participation in (2..=self.status.log_end.participation()).rev() {
            if self.is_absence_awaited(participation, user)? {
                let end = LogIndex::floor_of(participation);
                let withheld = self.read_before(participation, user)?..end;
                if !withheld.is_empty() {
                    let rows = self.store().log(
                        self.number(),
                        LogIndex::MIN..end,
                        Direction::Backward,
                        Display::Hidden,
                        1,
                    )?;
                    let last_event = rows.first().map(|row| row.event);
                    absences.push(Absence { participation, withheld, last_event });
                }
            }
        }
        Ok(absences)
    }

    /// Peers refuse history to a server that has left, and that looks like a loss. So a loss opens
    /// nothing to a user who is out, and nothing after our next join.
    pub fn is_absence_awaited(&self, participation: u32, user: &UserId) -> Result<bool> {
        if self.gap(participation)?.is_none() {
            return Ok(false);
        }
        Ok(!self.has_given_up(participation)? || !self.is_listed_as_joined(user)?)
    }

    /// Whether we have the history since `event`, and so any redaction of it.
    pub fn history_since(&self, event: EventIndex) -> Result<HistorySince> {
        let (row, mut since) = (self.meta(event)?.log_index, HistorySince::Fetched);
        for participation in 1..=self.status.log_end.participation() {
            if row >= Some(LogIndex::floor_of(participation)) {
                continue;
            } else if self.gap(participation)?.is_some() && !self.has_given_up(participation)? {
                return Ok(HistorySince::Awaited);
            } else if self.gap(participation)?.is_some()
                || self.status.horizon.closes_gap(participation)
            {
                since = HistorySince::Lost;
            }
        }
        Ok(since)
    }

    /// Whether `message` may have been redacted in an absence that is still awaited, and `server` was not there for it.
    pub(in crate::view) fn is_behind_an_absence(
        &self,
        server: &ServerName,
        message: &Event,
        basis: &Basis,
    ) -> Result<bool> {
        let present = self.status.log_end.participation();
        if message.state_key().is_some()
            || basis.meta.log_index.is_none_or(|row| row.participation() >= present)
        {
            return Ok(false);
        }
        let then = basis.before.state().map(|it| it.known_on(self, server)).transpose()?;
        Ok(self.history_since(message.index)? == HistorySince::Awaited
            && then.is_none_or(|it| it.joined == 0))
    }

    fn has_given_up(&self, participation: u32) -> Result<bool> {
        let given_up = self.store().room_field(self.number(), &given_up_field(participation))?;
        Ok(given_up.is_some_and(|GivenUp::V1(then)| then == self.status.log_end.participation()))
    }

    /// Where the last stay of `user` ended that began before `participation`.
    fn read_before(&self, participation: u32, user: &UserId) -> Result<LogIndex> {
        let end = LogIndex::floor_of(participation);
        let departure = self.membership(user)?.and_then(|record| record.departure);
        let left = departure.map(|mark| mark.log_end).filter(|&left| left <= end);
        let first = self.store().log_row(self.number(), LogIndex::start_of(participation))?;
        let member = self.status.state.known().event(self, Slot::member(user))?;
        let (mut stayed_until, mut replaced_at) = (None, end);
        for member in member.map_or(Ok(Vec::new()), |it| self.member_line(it, MAX_STEPS))? {
            // Events are numbered as they are stored, and an old join need not have a row.
            if member.membership() == Some(Membership::Join)
                && first.is_some_and(|first| member.index < first.event)
            {
                stayed_until = Some(replaced_at);
                break;
            }
            replaced_at = self.meta(member.index)?.log_index.map_or(end, |row| row.min(end));
        }
        Ok(left.max(stayed_until).unwrap_or(LogIndex::MIN))
    }

    /// Records that no server gives the rest of the history before `participation`.
    pub fn give_up_history(&self, participation: u32) -> Result<()> {
        if !self.has_given_up(participation)? {
            let (now, mut batch) =
                (GivenUp::V1(self.status.log_end.participation()), Batch::default());
            batch.set_room_field(self.number(), &given_up_field(participation), &now);
            self.store().commit_blocking(batch)?;
        }
        Ok(())
    }
}
