//! Doing again what the ledger has and the database lacks, unless a newer change has outdated it.

use std::{
    collections::{HashMap, HashSet},
    path::PathBuf,
};

use ruma::{DeviceId, MilliSecondsSinceUnixEpoch, OwnedUserId, UserId};
use serde_json::json;
use wade_graph::EventHash;

use super::acknowledgements::Predecessors;
use crate::{
    Batch, Result, Store, Value,
    devices::TokenHash,
    emails::folded,
    encryption::Received,
    ledger::{Line, file},
    ledger_entry::{Digest, Entry, session_of},
    media::MediaKey,
    registration_tokens::RegistrationToken,
    value::{Key, params},
};

/// The number of the latest entry on each subject.
pub(super) struct Latest(pub(super) HashMap<String, u64>);

impl Latest {
    /// `lines` are oldest first.
    pub(super) fn among(lines: &[Line]) -> Self {
        Self(lines.iter().filter_map(|(n, it)| Some((key_of(&it.subject()?), *n))).collect())
    }

    fn of(&self, subject: &str) -> u64 {
        self.0.get(&key_of(subject)).copied().unwrap_or(0)
    }

    pub(super) fn outdates(&self, number: u64, entry: &Entry) -> bool {
        entry.outdated_by().any(|it| self.of(&it) >= number)
    }
}

fn key_of(subject: &str) -> String {
    let Value::Text(key) = Key(subject).into() else { unreachable!("a key is text") };
    key
}

struct Redo<'a> {
    store: &'a Store,
    batch: &'a mut Batch,
    stored: Latest,
    runs: Predecessors,
    deleted_files: Vec<String>,
}

impl Store {
    /// With those that a command has recorded. The oldest is first.
    pub(super) fn lines_in(&self, folders: &[PathBuf]) -> Result<Vec<Line>> {
        let mut lines = self.lines_of_files_in(folders)?;
        lines.extend(self.recorded_lines()?);
        Ok(file::in_order(lines))
    }

    pub(super) fn lines_of_files_in(&self, folders: &[PathBuf]) -> Result<Vec<Line>> {
        file::read_all(folders.iter().filter(|it| it.is_dir()).map(|it| self.ledger_file(it)))
    }

    pub(super) fn latest_stored(&self) -> Result<Latest> {
        let sql = "SELECT subject, MAX(number) FROM ledger_entries GROUP BY subject";
        Ok(Latest(self.rows(sql, params![])?.into_iter().collect()))
    }

    /// What the ledgers in `folders` have and the database lacks, oldest first.
    pub(crate) fn lost_lines(&self, folders: &[PathBuf]) -> Result<Vec<Line>> {
        let (stored, mut lines) = (self.latest_stored()?, self.lines_in(folders)?);
        lines.retain(|(number, entry)| !stored.outdates(*number, entry));
        Ok(lines)
    }

    /// Adds to `batch` what the ledgers in `folders` have and the database lacks, except the
    /// [removals](Self::lost_removals), which come first. Nothing is done twice.
    /// Gives the files to remove from the media folder once that is committed.
    pub fn redo_lost_entries(&self, folders: &[PathBuf], batch: &mut Batch) -> Result<Vec<String>> {
        let (stored, mut lines) = (self.latest_stored()?, self.lost_lines(folders)?);
        lines.retain(|(_, entry)| !entry.is_removal());
        let last = HashMap::<_, _>::from_iter(lines.iter().map(|(n, it)| (it.subject(), *n)));

        let others = batch.entries.len();
        self.end_invites_spent_in(&lines, batch)?;
        let runs = self.predecessors_in(folders);
        let mut redo = Redo { store: self, batch, stored, runs, deleted_files: Vec::new() };
        for line @ (number, entry) in &lines {
            if let Entry::Deactivated(user) | Entry::Erased(user, true) = entry
                && last[&entry.subject()] == *number
            {
                // The account may be younger than the copy.
                let sql =
                    "INSERT INTO accounts (user_id, is_admin, is_deactivated) VALUES (?1, 0, 1)
                           ON CONFLICT DO NOTHING";
                redo.batch.push(sql, params![&**user]);
            }
            // Each logout of all devices may spare another.
            if entry.is_end()
                || matches!(entry, Entry::LoggedOutEverywhere(..) | Entry::Received(..))
                || last[&entry.subject()] == *number
            {
                match entry {
                    Entry::Deactivated(user)
                        if last[&entry.subject()] != *number
                            && redo.has_gone_on_without(*number)? =>
                    {
                        redo.end_rights_from_before(*number, user)?;
                    }
                    _ => redo.apply(line)?,
                }
                redo.batch.keep_copy_of(line);
            }
        }
        // With new numbers they would outdate what another ledger has of later changes.
        redo.batch.entries.truncate(others);
        Ok(redo.deleted_files)
    }

    /// The last restarts of delayed events may be lost, and none may be sent early.
    pub fn count_delays_afresh(&self, folders: &[PathBuf], batch: &mut Batch) -> Result<()> {
        let restarted = self.lines_in(folders)?.into_iter().filter_map(|(_, entry)| match entry {
            Entry::DelayedEventRestarted(id) => Some(id),
            _ => None,
        });
        let restarted: HashSet<_> = restarted.collect();
        let now = u64::from(MilliSecondsSinceUnixEpoch::now().get());
        let sql = "SELECT delay_id, delay FROM delayed_events WHERE outcome IS NULL";
        let scheduled: Vec<(String, u64)> = self.rows(sql, params![])?;
        for (id, delay) in scheduled {
            if !restarted.contains(&id)
                && self.copy_of(&Entry::DelayedEventRestarted(id.clone()))?.is_none()
            {
                continue;
            }
            // `since` stays: the event may have been sent at any time after it.
            let sql = "UPDATE delayed_events SET due = ?2 WHERE delay_id = ?1 AND outcome IS NULL";
            batch.push(sql, params![id, now + delay]);
        }
        Ok(())
    }

    fn registration_token(&self, digest: &Digest) -> Result<Option<RegistrationToken>> {
        Ok(self.registration_tokens()?.into_iter().find(|it| Digest::of(&it.token) == *digest))
    }
}

impl Redo<'_> {
    /// Whether a server has run on this database without the entry. Its clock may have been behind.
    fn has_gone_on_without(&self, number: u64) -> Result<bool> {
        Ok(self.store.has_served_since(number / 1000)?
            || self.stored.0.values().any(|&it| it > number))
    }

    /// For a deactivation that was undone. The user's data stays, since some of it may be newer.
    fn end_rights_from_before(&mut self, number: u64, user: &UserId) -> Result<()> {
        let is_due = |entry| !self.stored.outdates(number, &entry);
        if is_due(Entry::PasswordHash(user.into(), None)) {
            remove_password(self.batch, user);
        }
        if is_due(Entry::Admin(user.into(), false)) {
            self.batch.set_admin(user, false);
        }
        for (address, _) in self.store.emails_of(user)? {
            if is_due(removal_of(user, &address)) {
                self.batch.remove_email(user, &address);
            }
        }
        self.apply(&(number, Entry::DelayedEventsDropped(user.into())))
    }

    fn apply(&mut self, (number, entry): &Line) -> Result<()> {
        let Self { store, batch, stored, runs, deleted_files } = self;
        match entry {
            Entry::Created(_)
            | Entry::Linked(..)
            | Entry::PasswordHash(_, None)
            | Entry::EmailAdded(..)
            | Entry::DelayedEventRestarted(_)
            | Entry::Membership(..)
            | Entry::Peer(..)
            | Entry::RoomPurged(_)
            | Entry::PurgeAwaitsDelivery(_)
            | Entry::PurgeUndone(_)
            | Entry::Redacted(..)
            | Entry::RedactionUndone(_) => {}
            Entry::AllSessionsEnded => {
                for (user, device) in store.all_devices()? {
                    if stored.of(&session_of(&user, &device)) < *number {
                        batch.revoke_session(&user, &device);
                    }
                }
                batch.remove_all_email_links();
            }
            Entry::AllPasswordsRemoved => {
                for user in
                    store.values::<OwnedUserId>("SELECT user_id FROM accounts", params![])?
                {
                    if !stored.outdates(*number, &Entry::PasswordHash(user.clone(), None)) {
                        remove_password(batch, &user);
                    }
                }
            }
            Entry::NewSlot(room, kind, key) => batch.add_lost_slot(room, kind, key),
            Entry::Outside(user, room, membership, event, json) => {
                if let Ok(outside) = serde_json::from_str(json) {
                    batch.set_outside_membership(user, room, *membership, event, outside);
                    batch.disregard_depth_of_early_invite(user, room);
                }
            }
            &Entry::Received(ref user, ref device, ref ends, unsent_from) => {
                if let Some(until) = store.last_shared_of(ends, runs) {
                    batch.remove_to_device(user, device, Received { unsent_from, ..until.into() });
                }
            }
            Entry::PasswordHash(user, Some(hash)) => batch.set_password_hash(user, hash.clone()),
            Entry::LoggedIn(user, device) | Entry::Refreshed(user, device) => {
                batch.end_tokens_of(user, device);
            }
            Entry::LoggedOut(user, device) => {
                if store.token_family(user, device)?.is_some() {
                    log_out(batch, user, device);
                }
            }
            Entry::SessionRevoked(user, device) => batch.revoke_session(user, device),
            Entry::LoggedOutEverywhere(user, spared) => {
                for id in store.devices(user)?.into_iter().map(|it| it.device_id) {
                    if spared.as_ref() != Some(&id) && stored.of(&session_of(user, &id)) < *number {
                        log_out(batch, user, &id);
                    }
                }
            }
            Entry::Admin(user, is_so) => batch.set_admin(user, *is_so),
            Entry::Suspended(user, is_so) => batch.set_suspended(user, *is_so),
            Entry::Locked(user, is_so) => batch.set_locked(user, *is_so),
            Entry::Erased(user, is_so) => batch.set_erased(user, *is_so),
            Entry::Deactivated(user) => batch.deactivate_account(user),
            Entry::Reactivated(user) => batch.reactivate_account(user),
            Entry::EmailRemoved(user, digest) => {
                for (address, _) in store.emails_of(user)? {
                    if Digest::of(&folded(&address)) == *digest {
                        batch.remove_email(user, &address);
                    }
                }
            }
            Entry::TokenLimited(digest, uses, expiry) => {
                if let Some(it) = store.registration_token(digest)? {
                    let sql = "UPDATE registration_tokens SET uses_allowed = ?2, expiry = ?3 WHERE token = ?1";
                    batch.push(sql, params![it.token, *uses, *expiry]);
                }
            }
            Entry::TokenUsed(digest, uses) => {
                if let Some(it) = store.registration_token(digest)? {
                    batch.set_uses_of_registration_token(&it.token, it.completed.max(*uses));
                }
            }
            Entry::TokenRemoved(digest) => {
                if let Some(it) = store.registration_token(digest)? {
                    batch.remove_registration_token(&it.token);
                }
            }
            Entry::AdminTokenSpent(hash) => {
                if !store.is_admin_token_spent(TokenHash(*hash))? {
                    batch.spend_admin_token(TokenHash(*hash));
                }
            }
            Entry::RegistrationClosed(is_so) => batch.set_registration_closed(*is_so),
            Entry::RoomBlocked(room, Some(admin)) => batch.block_room(room, admin),
            Entry::RoomBlocked(room, None) => batch.unblock_room(room),
            Entry::Quarantined(server, id, is_so) => {
                batch.set_quarantined(&MediaKey::original(server, id), *is_so);
            }
            Entry::UploadDeleted(server, id) => {
                for record in store.media_variants(&MediaKey::original(server, id))? {
                    batch.remove_media(&record.key);
                    deleted_files.push(record.file);
                }
            }
            Entry::DelayedEventsDropped(user) => {
                let sql = "DELETE FROM delayed_events WHERE user_id = ?1 AND outcome IS NULL AND since <= ?2";
                batch.push(sql, params![&**user, number / 1000]);
            }
            Entry::DelayedEventNotSent(id, outcome, time) => {
                finalise(batch, id, outcome, *time);
            }
            // Any other is found in its room, or else was lost and is needed again.
            Entry::DelayedEventSent(id, event, time) => {
                if EventHash::of(event).is_some_and(|it| store.is_redaction_owed(it)) {
                    let why = "The server was restored from a backup. This was sent and redacted";
                    let outcome = json!({ "error": { "errcode": "M_UNKNOWN", "error": why }, "finalised_ts": time });
                    finalise(batch, id, &outcome.to_string(), *time);
                    batch.empty_delayed_event(id);
                }
            }
        }
        Ok(())
    }
}

fn finalise(batch: &mut Batch, delay_id: &str, outcome: &str, time: u64) {
    let sql =
        "UPDATE delayed_events SET outcome = ?2, due = ?3 WHERE delay_id = ?1 AND outcome IS NULL";
    batch.push(sql, params![delay_id, outcome, time]);
}

fn remove_password(batch: &mut Batch, user: &UserId) {
    batch.push("UPDATE accounts SET password_hash = NULL WHERE user_id = ?1", params![user]);
}

fn removal_of(user: &UserId, address: &str) -> Entry {
    Entry::EmailRemoved(user.into(), Digest::of(&folded(address)))
}

fn log_out(batch: &mut Batch, user: &UserId, device: &DeviceId) {
    batch.remove_device(user, device);
    batch.change_device_list(user, Some(device));
}
