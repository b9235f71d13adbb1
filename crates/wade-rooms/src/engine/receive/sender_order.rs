//! Keeping each sender's events in order when some arrive without their parents.
//!
//! A peer's event can be overtaken only by way of a *leap*: one placed before its parents. So
//! nothing is noted until a room's first leap, and only an event that is shallower than a leap is
//! looked up. The notes go to disk in sorted batches, and until then the log itself keeps them safe.

use std::collections::BTreeMap;

use ruma::api::Direction;
use serde::{Deserialize, Serialize};
use wade_graph::{EventHash, Graph, Membership, Pdu};
use wade_store::rooms::{Display, LogIndex, Speaker, Utterance};

use super::Engine;
use crate::Result;

/// This many rows bound both the memory and what a restart reads again.
const FILE_EVERY: u64 = if cfg!(test) { 16 } else { 8192 };

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Leaps {
    latest: LogIndex,
    deepest: u64,
    /// The rows before this are accounted for on disk.
    filed_until: LogIndex,
}

/// Each sender's latest event among the rows that are not yet filed.
pub(super) type Speakers = BTreeMap<Speaker, Utterance>;

/// The last event signed for each of our users since the room was loaded.
pub(super) type Signed = BTreeMap<Speaker, EventHash>;

impl Engine {
    pub(super) fn note_signed(&mut self, event: &Pdu) {
        if event.sender().server_name() == self.identity.server_name {
            self.signed.insert(Speaker::of(event.sender()), event.hash());
        }
    }

    /// Whether it was lost with a disk, and its sender has spoken here since. It is then the older,
    /// whatever its depth (journal/126). A join may instead be new, and come by way of a resident.
    pub(super) fn is_lost_and_overtaken(&self, event: &Pdu) -> bool {
        event.sender().server_name() == self.identity.server_name
            && event.membership() != Some(Membership::Join)
            && self
                .signed
                .get(&Speaker::of(event.sender()))
                .is_some_and(|&last| last != event.hash())
    }

    /// `event` is about to be placed without its parents.
    pub(super) fn note_leap(&mut self, event: &Pdu) {
        let (latest, depth) = (self.progress.log_end, event.depth());
        *self.leaps = Some(match *self.leaps {
            Some(leaps) => Leaps { latest, deepest: leaps.deepest.max(depth), ..leaps },
            None => Leaps { latest, deepest: depth, filed_until: latest },
        });
    }

    /// Whether a later event of the same sender has been shown. Depth alone would not say: honest
    /// servers count on from their parents' depths, so one liar can pull everyone's down.
    pub(super) fn is_overtaken(&mut self, event: &Pdu) -> Result<bool> {
        let Some(leaps) = self.leaps.filter(|leaps| event.depth() < leaps.deepest) else {
            return Ok(false);
        };
        let speaker = Speaker::of(event.sender());
        let shown = match self.unfiled(leaps)?.get(&speaker) {
            Some(&shown) => Some(shown),
            None => self.archive().store.utterance(self.archive().number, speaker)?,
        };
        let Utterance { depth, time, .. } = utterance(event, self.progress.log_end);
        let Some(shown) = shown.filter(|shown| shown.depth > depth) else { return Ok(false) };
        if shown.time >= time {
            return Ok(true);
        }
        // Either a depth was false or its sender's clock was put back, and the graph may say which.
        Ok(self.trace(event, shown.place)?.is_some_and(|trace| {
            !trace.is_broken && trace.placed.iter().all(|&(place, _)| place != shown.place)
        }))
    }

    /// The row at `place` has put `event` into the sync timeline.
    pub(super) fn note_shown(&mut self, event: &Pdu, place: LogIndex) -> Result<()> {
        if let Some(leaps) = *self.leaps {
            self.unfiled(leaps)?.insert(Speaker::of(event.sender()), utterance(event, place));
        }
        Ok(())
    }

    /// Only for a commit, since nothing can read the batch before then. One event from beyond the
    /// leaps overtakes all that they left behind, so each sender costs one write for each gap.
    pub(super) fn file_speakers_if_due(&mut self) {
        let (room, end) = (self.archive().number, self.progress.log_end);
        let is_due = |leaps: &Leaps| end.0 - leaps.filed_until.0 >= FILE_EVERY;
        let (Some(leaps), Some(speakers)) = (self.leaps.filter(is_due), &mut self.speakers) else {
            return;
        };
        for (speaker, shown) in std::mem::take(speakers) {
            let past = (leaps.latest, leaps.deepest);
            self.ledger.batch.set_utterance_unless_past(room, speaker, shown, past);
        }
        *self.leaps = Some(Leaps { filed_until: end, ..leaps });
    }

    /// A client that was there for an earlier stay has been shown its events too. They are filed
    /// now, since a restart reads only one stay's rows, and kept in memory until then.
    pub(super) fn carry_speakers_into(&mut self, stay: u32) -> Result<()> {
        let Some(leaps) = *self.leaps else { return Ok(()) };
        let (room, start) = (self.archive().number, LogIndex::start_of(stay));
        for (speaker, shown) in self.unfiled(leaps)?.clone() {
            self.ledger.batch.set_utterance_unless_past(room, speaker, shown, (start, 0));
        }
        *self.leaps = Some(Leaps { filed_until: start, ..leaps });
        Ok(())
    }

    fn unfiled(&mut self, leaps: Leaps) -> Result<&mut Speakers> {
        let speakers = self.speakers.take().map_or_else(|| self.read_unfiled(leaps), Ok)?;
        Ok(self.speakers.insert(speakers))
    }

    fn read_unfiled(&self, leaps: Leaps) -> Result<Speakers> {
        let (archive, rest) = (self.archive(), leaps.filed_until..self.progress.log_end);
        let all = (rest.end.0 - rest.start.0) as usize;
        let rows =
            archive.store.log(archive.number, rest, Direction::Forward, Display::Live, all)?;
        let spoken = rows.into_iter().map(|row| {
            let event = self.ledger.event(row.event)?;
            Ok((Speaker::of(event.sender()), utterance(&event, row.place)))
        });
        spoken.collect()
    }
}

fn utterance(event: &Pdu, place: LogIndex) -> Utterance {
    Utterance { place, depth: event.depth(), time: event.origin_server_ts().0.into() }
}
