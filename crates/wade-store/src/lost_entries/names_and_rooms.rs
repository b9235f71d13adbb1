//! The names and rooms that the ledger has and the database has lost.

use std::{collections::BTreeMap, fs};

use ruma::{
    EventId, OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, ServerName, UserId,
};
use wade_graph::Membership;

use crate::{
    Batch, Result, Store, StreamPosition,
    change_index::Kind,
    ledger::{Ledger, Line, Names, file},
    ledger_entry::{Digest, Entry},
    rooms::Outside,
    value::{Key, Packed, params},
};

/// Of the peers that have been noted for a room, the latest are asked.
const PEERS_ASKED: usize = 8;

/// The last that the ledger knows of a user in a room, while the database has them out of it.
pub struct LostJoin {
    pub user: OwnedUserId,
    pub room: OwnedRoomId,
    pub id: OwnedEventId,
    /// Empty if no other server is known to have been in the room.
    pub peers: Vec<OwnedServerName>,
}

pub enum LostName {
    /// It [goes back](Store::lost_link) to its owner by single sign-on.
    Linked,
    OwnerUnknown,
}

impl Ledger {
    /// Oldest first. The others are those of every other database that the folder knows.
    fn entries(&self, with_others: bool) -> Result<Vec<Line>> {
        let files = fs::read_dir(&self.folder).into_iter().flatten().flatten().map(|it| it.path());
        let files = files.filter(|it| {
            *it == self.file
                || with_others && it.extension().is_some_and(|it| it == file::EXTENSION)
        });
        file::read_all(files)
    }
}

impl Store {
    /// `None` unless the database has been restored, and a ledger is kept.
    fn names_in_ledger(&self) -> Result<Option<&Names>> {
        let Some(ledger) = self.committer.ledger.get() else { return Ok(None) };
        if ledger.names.get().is_none() && self.time_since_restore()?.is_some() {
            let mut names = Names::new();
            for (number, entry) in ledger.entries(self.began_as_a_restore()?)? {
                match entry {
                    Entry::Created(user) => {
                        let first = &mut names.entry(user).or_default().first_created;
                        *first = if *first == 0 { number } else { *first };
                    }
                    Entry::Linked(user, person) => {
                        names.entry(user).or_default().people.push(person)
                    }
                    _ => {}
                }
            }
            ledger.names.get_or_init(|| names);
        }
        Ok(ledger.names.get())
    }

    /// For a user who has no account: whether the ledger knows of one that was lost.
    pub fn lost_name(&self, user: &UserId) -> Result<Option<LostName>> {
        let people = self.names_in_ledger()?.and_then(|names| names.get(user));
        Ok(people
            .map(|it| if it.people.is_empty() { LostName::OwnerUnknown } else { LostName::Linked }))
    }

    /// For a user who has an account: whether it stands in for a lost one, and no person is known to own it.
    pub fn is_remade_for_unknown_owner(&self, user: &UserId) -> Result<bool> {
        let Some(name) = self.names_in_ledger()?.and_then(|it| it.get(user)) else {
            return Ok(false);
        };
        let sql = "SELECT 1 FROM ledger_entries WHERE subject = ?1 AND number > ?2";
        let subject = Entry::Created(user.into()).subject().unwrap_or_default();
        let is_newer =
            self.value::<i64>(sql, params![Key(&subject), name.first_created])?.is_some();
        Ok(name.people.is_empty()
            && name.first_created > 0
            && is_newer
            && self.providers_of(user)?.is_empty())
    }

    /// For a person who has no account by single sign-on: the one that they had in the lost time.
    pub fn lost_link(&self, provider: &str, subject: &str) -> Result<Option<OwnedUserId>> {
        let person = Digest::of_person(provider, subject);
        let mut names = self.names_in_ledger()?.into_iter().flatten();
        Ok(names.find(|(_, it)| it.people.contains(&person)).map(|(user, _)| user.clone()))
    }

    /// For a user who has an account: whether it was linked to some person in the lost time, and has not been since.
    pub fn has_lost_link(&self, user: &UserId) -> Result<bool> {
        let Some(name) = self.names_in_ledger()?.and_then(|it| it.get(user)) else {
            return Ok(false);
        };
        let links = self.external_ids_of(user)?;
        let kept = Vec::from_iter(links.iter().map(|(at, subject)| Digest::of_person(at, subject)));
        Ok(name.people.iter().any(|person| !kept.contains(person)))
    }

    /// For a `batch` that adds an account: locks or suspends it, if one of that name was so when it was lost.
    pub fn restrict_like_lost_account(&self, user: &UserId, batch: &mut Batch) -> Result<()> {
        for entry in [Entry::Locked, Entry::Suspended] {
            match self.copy_of(&entry(user.into(), true))? {
                Some((_, Entry::Locked(_, true))) => batch.set_locked(user, true),
                Some((_, Entry::Suspended(_, true))) => batch.set_suspended(user, true),
                _ => {}
            }
        }
        Ok(())
    }

    pub fn lost_joins(&self) -> Result<Vec<LostJoin>> {
        let Some(ledger) = self.committer.ledger.get() else { return Ok(Vec::new()) };
        if self.time_since_restore()?.is_none() {
            return Ok(Vec::new());
        }
        let (mut joins, mut peers) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (_, entry) in ledger.entries(self.began_as_a_restore()?)? {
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
            if let Some(id) = join
                && self.membership(&user, &room)?.is_none_or(|it| it.membership != Membership::Join)
                && !self.has_seen_end_of(&user, &room, &id)?
            {
                let peers = peers.get(&room).cloned().unwrap_or_default();
                lost.push(LostJoin { user, room, id, peers });
            }
        }
        Ok(lost)
    }

    /// Whether the restored copy had both that join and its end. A ledger that was filled from a database
    /// has only the former.
    fn has_seen_end_of(&self, user: &UserId, room: &RoomId, join: &EventId) -> Result<bool> {
        let entry = Entry::Membership(user.into(), room.into(), Some(join.into()));
        if !matches!(self.copy_of(&entry)?, Some((_, Entry::Membership(.., Some(id)))) if id == join)
        {
            return Ok(false);
        }
        let sql = "SELECT position FROM ledger_entries WHERE subject = ?1";
        let joined: Option<StreamPosition> =
            self.value(sql, params![Key(&entry.subject().unwrap_or_default())])?;
        let ended = self.membership(user, room)?.map(|it| it.position);
        Ok(joined < self.position_of_last_restore()? && joined <= ended)
    }

    /// Has the clients of `user` hear that their lost join does not count. They get the membership of the
    /// restored copy again, or `exit` if that had none. The ledger is not told, since a newer backup may have the join.
    pub fn take_back_lost_join(
        &self,
        user: &UserId,
        room: &RoomId,
        (exit, outside): (&EventId, Outside),
    ) -> Result<()> {
        let (mut batch, restored) = (Batch::default(), self.position_of_last_restore()?);
        match self.membership(user, room)? {
            None if self.account(user)?.is_some() => batch.push_at_position(
                "INSERT INTO memberships VALUES (?1, ?2, ?3, ?4, ?5, NULL, ?6, NULL, NULL, NULL)
                 ON CONFLICT DO NOTHING",
                params![user, room, Packed(Membership::Leave), exit, outside],
            ),
            Some(it) if it.membership != Membership::Join && Some(it.position) < restored => {
                let sql = "UPDATE memberships SET position = ?4
                           WHERE user_id = ?1 AND room_id = ?2 AND position = ?3";
                batch.push_at_position(sql, params![user, room, it.position]);
            }
            _ => return Ok(()),
        }
        batch.touch(user, Kind::Memberships);
        self.commit_blocking(batch).map(drop)
    }

    /// The servers that have come into each room since the last copy to be restored was made, latest first.
    pub fn peers_since_restored_copy(&self) -> Result<BTreeMap<OwnedRoomId, Vec<OwnedServerName>>> {
        let mut peers = BTreeMap::<_, Vec<_>>::new();
        let Some(since) = self.position_of_last_restore()? else { return Ok(peers) };
        // An entry that is redone gets a new position.
        let sql = "SELECT line FROM ledger_entries WHERE position >= ?1 ORDER BY number DESC";
        let lines: Vec<String> = self.values(sql, params![since])?;
        for line in lines {
            if let Ok((_, Entry::Peer(room, peer))) = serde_json::from_str::<Line>(&line) {
                peers.entry(room).or_default().push(peer);
            }
        }
        peers.values_mut().for_each(|peers| peers.truncate(PEERS_ASKED));
        Ok(peers)
    }
}

impl Batch {
    /// Notes a server that can be asked for the room, should the database lose it.
    pub fn note_peer(&mut self, room: &RoomId, peer: &ServerName) {
        self.entries.push(Entry::Peer(room.to_owned(), peer.to_owned()));
    }
}
