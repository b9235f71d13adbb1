//! Redoing the ledger, and then the precautions. Each step does nothing a second time, and the restore
//! is pending until the last, so a crash has the next start go on.

use std::{collections::BTreeMap, fs, path::PathBuf};

use anyhow::{Context, Result};
use ruma::{MilliSecondsSinceUnixEpoch, OwnedRoomId};
use wade_graph::{Graph, Membership, Prefix};
use wade_rooms::{Rooms, View};
use wade_store::{Batch, Credentials, LostExit, LostRemovals, PendingRestore, Store};

use super::plan::Plan;
use crate::{data_dir::RESTORED_FILE, home::Home, last_commit::LastCommit, ledger};

/// The database has all that the ledger and the operator ask for, but for what takes the rooms.
#[derive(Default)]
pub(crate) struct Redone {
    exits: BTreeMap<OwnedRoomId, Vec<LostExit>>,
    has_lost_anything: bool,
}

impl Redone {
    /// Call it at each start, before the ledger is kept, which would fill it from the database.
    pub(crate) async fn on(home: &Home, media: &wade_media::Settings) -> Result<Self> {
        let redone = Self::unless_current(home, media).await;
        let redone = redone.with_context(|| home.storage.cannot_use())?;
        warn_of_what_is_closed(&home.store)?;
        Ok(redone)
    }

    async fn unless_current(home: &Home, media: &wade_media::Settings) -> Result<Self> {
        let Home { store, storage, .. } = home;
        let has_inherited = storage.folder.path().join(RESTORED_FILE).try_exists()?;
        // No command has warned that passwords would go.
        let unasked = PendingRestore {
            credentials: Credentials::EndSessionsWithoutLedger,
            ..Default::default()
        };
        let asked = store.pending_restore()?.or(has_inherited.then_some(unasked));
        let ledgers = ledger::readable(&storage.folder);
        // Another process may have dealt with the loss, without what only these ledgers have.
        let mut notes = ledgers.iter().filter_map(|it| LastCommit::in_ledger(it, store).read());
        if asked.is_none()
            && notes.all(|it| store.has_seen(it))
            && !store.lacks_last_entry(&ledgers)?
            && !home.has_new_loss()?
        {
            return Ok(Self::default());
        }
        let plan = asked.map(|asked| Plan::of(home, asked)).transpose()?;
        let mut asked = asked.unwrap_or_default();
        // On PostgreSQL the copy comes from a dump, or the loss from a failover that nobody chose.
        asked.has_backup |= storage.lease().is_some();

        if asked.undoes_removals && !store.closed_rooms()?.is_empty() {
            // Those rooms have yet to hear of the loss.
            storage.folder.create(RESTORED_FILE, |_| Ok(()))?;
        }
        redo_removals(store, &ledgers, asked).await?;

        let mut batch = Batch::default();
        let deleted = store.redo_lost_entries(&ledgers, &mut batch)?;
        store.count_delays_afresh(&ledgers, &mut batch)?;
        store.commit(batch).await?;
        for file in deleted {
            // Unless a backup has brought it back, it is gone already.
            fs::remove_file(wade_media::path_of(&media.folder, &file)).ok();
        }
        let exits = store.lost_exits(&ledgers)?;

        if let Some(plan) = plan {
            store.commit(precautions(store, &plan)?).await?;
        }
        Ok(Self { exits, has_lost_anything: true })
    }

    /// Only now, since rooms remember who is erased.
    pub(crate) async fn open_rooms(self, home: &Home) -> Result<Rooms> {
        let rooms = home.open_rooms().await?;
        if self.has_lost_anything {
            for (id, owed) in home.store.owed_redactions()? {
                if let Some(room) = rooms.get(&id) {
                    room.erase_again(owed.into_iter().map(|it| it.target).collect()).await?;
                }
            }
        }
        for (id, exits) in self.exits {
            if let Some(room) = rooms.get(&id) {
                room.record_lost_exits(exits).await?;
            }
        }
        for (_, id) in home.store.listed_purged_rooms()? {
            if let Some(room) = rooms.get(&id).filter(|it| it.status().local_members > 0) {
                room.record_lost_exits(room.read(exits_of_all).await?).await?;
            }
        }
        Ok(rooms)
    }
}

/// A room that is purged again, and kept until it has delivered a message, is a copy from before our users left.
fn exits_of_all(view: &View) -> wade_rooms::Result<Vec<LostExit>> {
    let (status, mut exits) = (view.status(), Vec::new());
    for member in status.state.known().entries(view, Prefix::server(&status.us)) {
        let member = view.event(member?.event)?;
        if member.membership() == Some(Membership::Join) {
            exits.push((member.sender().to_owned(), MilliSecondsSinceUnixEpoch::now()));
        }
    }
    Ok(exits)
}

/// Without a backup this copy may be the only one, so its purged rooms are only closed.
async fn redo_removals(store: &Store, ledgers: &[PathBuf], asked: PendingRestore) -> Result<()> {
    let LostRemovals { purged, awaiting_delivery, redacted, done: mut batch } =
        store.lost_removals(ledgers)?;
    if asked.undoes_removals {
        let closed = store.closed_rooms()?;
        closed.iter().for_each(|(_, id)| batch.reopen_room(id));
        closed.iter().chain(&purged).for_each(|(_, id)| batch.note_purge_as_undone(id));
        redacted.into_values().flatten().for_each(|it| batch.note_redaction_as_undone(it.target));
        store.hold_entries_for_ledger(ledgers, &mut batch)?;
        return Ok(store.commit(batch).await.map(drop)?);
    }
    let mut purges = Batch::default();
    for (number, id) in &purged {
        if asked.has_backup {
            purges.purge_room_again(*number, id);
            if awaiting_delivery.contains(number) {
                purges.keep_purged_room_for(*number, store.last_place_in_outbox(*number)?);
            }
            tracing::warn!(
                "purged again: {id}; to undo that, restore once more with `--undo-removals`"
            );
        } else {
            purges.close_room(*number, id);
        }
    }
    store.commit(purges).await?;
    // First, since it drops what is owed in those rooms, and a user may have come back and redacted since.
    store.read(Store::unlist_purged_rooms).await?;
    for (room, redactions) in &redacted {
        redactions.iter().for_each(|it| batch.add_owed_redaction(room, it));
    }
    Ok(store.commit(batch).await.map(drop)?)
}

/// The same commit ends the restore.
fn precautions(store: &Store, plan: &Plan) -> Result<Batch> {
    let mut batch = Batch::default();
    if plan.ends_sessions() {
        tracing::warn!("everybody must log in again after the restore");
        store.end_all_sessions(&mut batch)?;
    }
    if plan.removes_passwords() {
        tracing::warn!(
            "everybody needs a new password, by email or from `wade users reset-password`"
        );
        batch.remove_all_passwords();
    }
    if plan.closes_registration() {
        batch.set_registration_closed(true);
    }
    store.hold_entries_for_ledger(&plan.ledgers, &mut batch)?;
    store.set_pending_restore(None, &mut batch);
    Ok(batch)
}

fn warn_of_what_is_closed(store: &Store) -> Result<()> {
    for (_, id) in store.closed_rooms()? {
        tracing::warn!(
            "{id} was purged after this copy was made, and is closed; erase it with `wade rooms purge`, \
             or stop the server and bring it back with `wade restored --undo-removals`"
        );
    }
    if store.is_registration_closed()? {
        tracing::warn!(
            "nobody can register, since accounts may have been lost and no ledger has their names; give \
             those to their owners with `wade users create`, and then run `wade users open-registration`, \
             which is all that a new server needs"
        );
    }
    Ok(())
}
