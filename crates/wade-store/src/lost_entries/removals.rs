//! The purges, redactions and exits that the ledger has and the database has lost. It takes the rooms to redo them.

use std::{collections::BTreeMap, path::PathBuf};

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, UInt, UserId,
};
use wade_graph::Membership;

use super::{LostRedaction, redo::Latest};
use crate::{
    Batch, Result, Store, ledger_entry::Entry, media::MediaKey, rooms::RoomNumber, value::params,
};

#[derive(Default)]
pub struct LostRemovals {
    pub purged: Vec<(RoomNumber, OwnedRoomId)>,
    /// Those of them that were not to be erased until another server had our last message.
    pub awaiting_delivery: Vec<RoomNumber>,
    pub redacted: BTreeMap<OwnedRoomId, Vec<LostRedaction>>,
    /// It says that all are dealt with.
    pub done: Batch,
}

pub type LostExit = (OwnedUserId, MilliSecondsSinceUnixEpoch);

impl Store {
    /// Leaves out those that an earlier restore was meant to undo.
    pub fn lost_removals(&self, folders: &[PathBuf]) -> Result<LostRemovals> {
        let (mut lost, lines) = (LostRemovals::default(), self.lost_lines(folders)?);
        let latest = Latest::among(&lines);
        for line @ (number, entry) in &lines {
            if !entry.is_removal() || latest.outdates(number + 1, entry) {
                continue;
            }
            if let Entry::RoomPurged(id) | Entry::PurgeAwaitsDelivery(id) = entry {
                let rooms = self.rooms_unchanged_without(*number, id)?;
                if matches!(entry, Entry::PurgeAwaitsDelivery(_)) {
                    lost.awaiting_delivery.extend(&rooms);
                }
                lost.purged.extend(rooms.into_iter().map(|room| (room, id.clone())));
            } else if let Entry::Redacted(room, target, sender) = entry {
                let redaction = LostRedaction { target: target.clone(), sender: sender.clone() };
                lost.redacted.entry(room.clone()).or_default().push(redaction);
            }
            lost.done.keep_copy_of(line);
        }
        Ok(lost)
    }

    /// The files of the uploads that the database lists, though they have been deleted.
    pub fn lost_deletions(&self, folders: &[PathBuf]) -> Result<Vec<String>> {
        let mut files = Vec::new();
        for (_, entry) in self.lost_lines(folders)? {
            if let Entry::UploadDeleted(server, id) = entry {
                files.extend(self.media(&MediaKey::original(&server, &id))?.map(|it| it.file));
            }
        }
        Ok(files)
    }

    /// The users who are joined by the database, and whom the ledger has last seen go out.
    pub fn lost_exits(&self, folders: &[PathBuf]) -> Result<BTreeMap<OwnedRoomId, Vec<LostExit>>> {
        let (mut last, mut lost) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (number, entry) in self.lines_in(folders)? {
            if let Entry::Membership(user, room, join) = entry {
                last.insert((user, room), join.is_none().then_some(number));
            }
        }
        for ((user, room), exit) in last {
            if let Some(number) = exit
                && let Some(record) = self.membership(&user, &room)?
                && record.membership == Membership::Join
                && let join = Entry::Membership(user.clone(), room.clone(), record.event_id)
                && !matches!(self.copy_of(&join)?, Some((it, Entry::Membership(..))) if it > number)
                && !self.rooms_unchanged_without(number, &room)?.is_empty()
            {
                let time = MilliSecondsSinceUnixEpoch(UInt::new_saturating(number / 1000));
                lost.entry(room).or_default().push((user, time));
            }
        }
        Ok(lost)
    }

    /// The rooms with that ID that have had no event since a server first ran without the entry.
    fn rooms_unchanged_without(&self, number: u64, id: &RoomId) -> Result<Vec<RoomNumber>> {
        let (served, mut unchanged) = (self.last_served_position()?, Vec::new());
        let parted = self.end_of_runs_before(number / 1000).min(served);
        for room in self.values("SELECT room FROM rooms WHERE room_id = ?1", params![id])? {
            let log_end = |at| Result::Ok(self.mark(room, at)?.map(|(_, mark)| mark.log_end));
            let [then, now]: [Result<_>; 2] = [parted, served].map(log_end);
            // One without a mark has been imported since.
            let (then, now) = (then?, now?);
            unchanged.extend((now.is_some() && then == now).then_some(room));
        }
        Ok(unchanged)
    }
}

impl Batch {
    /// For a purge that the ledger has already. No room may have been loaded yet.
    pub fn purge_room_again(&mut self, number: RoomNumber, id: &RoomId) {
        self.purge_room(number, id);
        self.entries.pop();
        self.remove_memberships_from_graph(id);
        self.remove_aliases_of(id);
        self.unpublish_room(id);
    }

    /// Has a restore that redoes the room's purge deliver what its copy still owes. Call it after the purge.
    pub fn note_purge_as_awaiting_delivery(&mut self, room: &RoomId) {
        self.entries.push(Entry::PurgeAwaitsDelivery(room.to_owned()));
    }

    /// Keeps a later restore from purging the room again.
    pub fn note_purge_as_undone(&mut self, room: &RoomId) {
        self.entries.push(Entry::PurgeUndone(room.to_owned()));
    }

    /// Keeps a later restore from redacting the event again.
    pub fn note_redaction_as_undone(&mut self, target: OwnedEventId) {
        self.entries.push(Entry::RedactionUndone(target));
    }

    /// Keeps a restore from showing the event again.
    pub fn note_redaction(&mut self, room: &RoomId, target: OwnedEventId, sender: &UserId) {
        self.entries.push(Entry::Redacted(room.to_owned(), target, Some(sender.to_owned())));
    }
}
