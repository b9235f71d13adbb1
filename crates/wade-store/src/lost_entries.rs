//! Keeping the [ledger](crate::ledger), and asking it what the database has lost.

use std::{
    collections::{BTreeMap, HashSet},
    path::{Path, PathBuf},
    sync::OnceLock,
};

use parking_lot::Mutex;
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedServerName, RoomId, ServerName,
    UserId,
};

use crate::{
    Batch, Result, Store,
    ledger::{EXTENSION, Entry, Ledger, read, unreadable},
    value::params,
};

/// Of the peers that have been noted for a room, the latest are asked.
const PEERS_ASKED: usize = 8;

/// The last that the ledger knows of a user in a room, while the database lacks that room.
pub struct LostJoin {
    pub room: OwnedRoomId,
    pub id: OwnedEventId,
    pub peers: Vec<OwnedServerName>,
}

impl Entry {
    fn redo(self, batch: &mut Batch) {
        match self {
            Self::Created(_)
            | Self::DelayedEventRestarted(_)
            | Self::Membership(..)
            | Self::Peer(..) => {}
            Self::PasswordHash(user, hash, old) => batch.set_password_hash(&user, hash, old),
            Self::LoggedIn(user, device) => batch.end_tokens_of(&user, &device),
            Self::LoggedOut(user, device) => batch.remove_device(&user, &device),
            Self::Promoted(user) => batch.set_admin(&user, true),
            Self::Demoted(user) => batch.set_admin(&user, false),
            Self::Suspended(user, is_so) => batch.set_suspended(&user, is_so),
            Self::Locked(user, is_so) => batch.set_locked(&user, is_so),
            Self::Erased(user, is_so) => batch.set_erased(&user, is_so),
            Self::Deactivated(user) => batch.deactivate_account(&user),
            Self::Reactivated(user) => batch.reactivate_account(&user),
            Self::DelayedEventsDropped(user) => batch.drop_events_scheduled_by(&user),
            Self::DelayedEventNotSent(id, outcome, time) => batch.set_outcome(&id, outcome, time),
        }
    }
}

impl Store {
    /// What all copies of this database have in common, and no other database has.
    pub fn lineage(&self) -> u64 {
        self.runs[0].number
    }

    fn ledger_file(&self, folder: &Path) -> PathBuf {
        folder.join(format!("{}.{EXTENSION}", self.lineage()))
    }

    /// From now on, each commit's entries are written to the ledger in `folder` before it returns.
    pub fn keep_ledger_in(&self, folder: PathBuf) -> Result<()> {
        let (file, run) = (self.ledger_file(&folder), self.runs[self.runs.len() - 1].number);
        let ledger =
            Ledger { folder, file, run, names: OnceLock::new(), restarted: Mutex::default() };
        if !ledger.file.exists() {
            let users = self.values("SELECT user_id FROM accounts", params![])?.into_iter();
            let names = Vec::from_iter(users.map(|it| (self.position(), Entry::Created(it))));
            // A takeover must not wait for the disk.
            ledger.append_unsynced(&names);
        }
        self.committer.ledger.get_or_init(|| ledger);
        Ok(())
    }

    /// Adds to `batch` what the ledgers in `folders` have of the commits that are [lost](Self::has_newly_lost).
    pub fn redo_lost_entries(&self, folders: &[PathBuf], batch: &mut Batch) -> Result<()> {
        let mut entries = Vec::new();
        for file in folders.iter().filter(|it| it.is_dir()).map(|folder| self.ledger_file(folder)) {
            entries.extend(read(&file).map_err(|error| unreadable(&file, &error))?);
        }
        entries.sort_by_key(|(moment, _)| moment.run);
        let (mut hashes, mut restarted) = (BTreeMap::new(), HashSet::new());
        for (moment, entry) in entries {
            if let Entry::DelayedEventRestarted(id) = &entry {
                restarted.insert(id.clone());
            }
            if !self.has_newly_lost(moment)? {
                continue;
            }
            // A process with another ledger may have set a newer password, or given the name away.
            let may_be_outdated = self.has_run_without(moment);
            match &entry {
                Entry::Promoted(_) if may_be_outdated => continue,
                Entry::PasswordHash(user, new, old) if may_be_outdated => {
                    let stored = self.account(user)?.and_then(|it| it.password_hash);
                    let hash = hashes.entry(user.clone()).or_insert(stored);
                    if hash != old {
                        continue;
                    }
                    *hash = Some(new.clone());
                }
                Entry::Deactivated(user) => drop(hashes.insert(user.clone(), None)),
                _ => {}
            }
            entry.redo(batch);
        }
        self.count_delays_afresh(&restarted, batch)
    }

    /// Their last restarts may be lost, and none may be sent early.
    fn count_delays_afresh(&self, restarted: &HashSet<String>, batch: &mut Batch) -> Result<()> {
        let now = u64::from(MilliSecondsSinceUnixEpoch::now().get());
        let sql = "SELECT delay_id, delay FROM delayed_events WHERE outcome IS NULL";
        let scheduled: Vec<(String, u64)> = self.rows(sql, params![])?;
        for (id, delay) in scheduled.into_iter().filter(|(id, _)| restarted.contains(id)) {
            // `since` stays: the event may have been sent at any time after it.
            let sql = "UPDATE delayed_events SET due = ?2 WHERE delay_id = ?1 AND outcome IS NULL";
            batch.push(sql, params![id, now + delay]);
        }
        Ok(())
    }

    /// For a user who has no account: whether the ledger knows of one that was lost.
    pub fn has_lost_account(&self, user: &UserId) -> Result<bool> {
        let Some(ledger) = self.committer.ledger.get() else { return Ok(false) };
        if let Some(names) = ledger.names.get() {
            return Ok(names.contains(user));
        }
        let names = ledger.entries(self.began_as_a_restore()?)?.filter_map(|entry| match entry {
            Entry::Created(user) => Some(user),
            _ => None,
        });
        Ok(ledger.names.get_or_init(|| names.collect()).contains(user))
    }

    pub fn lost_joins(&self) -> Result<Vec<LostJoin>> {
        let Some(ledger) = self.committer.ledger.get() else { return Ok(Vec::new()) };
        if self.time_since_restore()?.is_none() {
            return Ok(Vec::new());
        }
        let (mut joins, mut peers) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for entry in ledger.entries(self.began_as_a_restore()?)? {
            match entry {
                Entry::Membership(user, room, join) => drop(joins.insert((user, room), join)),
                Entry::Peer(room, peer) => {
                    let peers = peers.entry(room).or_default();
                    peers.retain(|it| *it != peer);
                    peers.insert(0, peer);
                    peers.truncate(PEERS_ASKED);
                }
                _ => {}
            }
        }
        let mut lost = Vec::new();
        for ((user, room), join) in joins {
            if let Some((id, peers)) = join.zip(peers.get(&room).cloned())
                && self.membership(&user, &room)?.is_none_or(|it| it.outside.is_some())
            {
                lost.push(LostJoin { room, id, peers });
            }
        }
        Ok(lost)
    }

    pub fn keeps_a_ledger(&self) -> bool {
        self.committer.ledger.get().is_some()
    }
}

impl Batch {
    /// Notes a server that can be asked for the room, should the database lose it.
    pub fn note_peer(&mut self, room: &RoomId, peer: &ServerName) {
        self.entries.push(Entry::Peer(room.to_owned(), peer.to_owned()));
    }
}
