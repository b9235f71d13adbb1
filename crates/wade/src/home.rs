//! A server's own things, opened from its storage: who it is, and what it keeps.

use std::{fs, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use ruma::ServerName;
use wade_graph::Identity;
use wade_rooms::Rooms;
use wade_store::{Batch, Precaution, Store};

use crate::{
    damaged_log,
    data_dir::{IMPORTING_FILE, RESTORED_FILE, SIGNING_KEY_FILE, UNUSED_KEY_FILE},
    last_commit::LastCommit,
    ledger,
    removals::{Removals, name_closed_rooms},
    secrets::{key_version, new_signing_key},
    storage::Storage,
};

pub(crate) struct Home {
    pub identity: Arc<Identity>,
    pub store: Store,
    pub storage: Storage,
}

impl Home {
    pub(crate) async fn open(storage: Storage, server_name: &ServerName) -> Result<Self> {
        Self::open_with(storage, server_name, Storage::open_store).await
    }

    /// For a command that leaves the server stopped. The waits that follow a restore must not run out
    /// while no peer can call.
    pub(crate) async fn open_stopped(storage: Storage, server_name: &ServerName) -> Result<Self> {
        let home = Self::open(storage, server_name).await?;
        let Self { store, storage, .. } = &home;
        if store.follows_a_restore()? && !home.has_gone_back(&ledger::readable(&storage.folder))? {
            let mut batch = Batch::default();
            store.note_restore(&mut batch);
            store.commit(batch).await.with_context(|| storage.cannot_use())?;
        }
        Ok(home)
    }

    pub(crate) async fn open_with(
        storage: Storage,
        server_name: &ServerName,
        open_store: impl FnOnce(&Storage) -> wade_store::Result<Store>,
    ) -> Result<Self> {
        let path = storage.folder.path().join(SIGNING_KEY_FILE).display().to_string();
        let has_run = storage.has_run()?;
        let restored = storage.folder.path().join(RESTORED_FILE);
        let is_restored = restored.try_exists()?;
        ensure!(
            has_run || !is_restored,
            "the restore into {storage} is not complete; run `wade restore` again, or remove {} to \
             start without any data",
            restored.display()
        );
        damaged_log::check(&storage.folder)?;
        let new_key = new_signing_key();
        if !has_run {
            storage.folder.note_if_keyless(&new_key)?;
        } else if storage.shared_secret(SIGNING_KEY_FILE)?.is_some() {
            storage.folder.discard_unused_secrets()?;
        }
        let unused_key = storage.folder.path().join(UNUSED_KEY_FILE);
        let key = storage.secret(SIGNING_KEY_FILE, || {
            if has_run {
                tracing::warn!("{path} is missing, so a new key takes over");
            }
            new_key
        })?;
        let identity = Identity::parse(server_name, &key)
            .with_context(|| format!("{path} is not `ed25519 VERSION SEED`, with a base64 seed"))?;
        let store = open_store(&storage).with_context(|| storage.cannot_use())?;

        let import = store.import().with_context(|| storage.cannot_use())?;
        ensure!(
            import.is_none_or(|import| import.is_complete),
            "the import into {storage} is not complete; run `wade import-synapse` again"
        );
        // PostgreSQL may have failed over, with no operator at hand. See `open_rooms`.
        if storage.lease().is_none() && !is_restored {
            let has_gone_back = LastCommit::of(&storage).shows_new_loss(&store);
            ensure!(
                !has_gone_back.with_context(|| storage.cannot_use())?,
                "{storage} has lost commits; if its `-wal` file was left behind, put that back; \
                 otherwise {}",
                damaged_log::ADVICE
            );
        }
        // Every user ID and signature in the database carries the name.
        match store.owner().with_context(|| storage.cannot_use())? {
            Some(owner) => ensure!(
                owner == server_name,
                "{storage} belongs to {owner}, and `server_name` cannot be changed"
            ),
            None => {
                let importing = storage.folder.path().join(IMPORTING_FILE);
                ensure!(
                    !importing.try_exists()?,
                    "the import into {storage} is not complete; run `wade import-synapse` again, or \
                     remove {} to start without any data",
                    importing.display()
                );
                let mut batch = Batch::default();
                batch.set_owner(server_name);
                let unused = storage.folder.unused_key_version();
                if !unused.is_some_and(|it| it.is_empty() || it == key_version(&key)) {
                    tracing::warn!(
                        "{path} is older than the database, so rooms may have been lost"
                    );
                    store.note_restore(&mut batch);
                    batch.set_precaution(Precaution::CloseRegistration, true);
                }
                store.commit(batch).await?;
            }
        }
        if unused_key.try_exists()? {
            fs::remove_file(unused_key)?;
        }
        // Only now, so that a start with the wrong key or name leaves nothing in the database.
        storage.share_secret(SIGNING_KEY_FILE, &key)?;
        Ok(Self { identity: Arc::new(identity), store, storage })
    }

    /// Whether the data folder or one of the `ledgers` shows a loss that has yet to be dealt with.
    fn has_gone_back(&self, ledgers: &[PathBuf]) -> Result<bool> {
        let Self { store, storage, .. } = self;
        let notes = ledgers.iter().map(|folder| LastCommit::in_ledger(folder, store));
        for note in notes.chain([LastCommit::of(storage)]) {
            if note.shows_new_loss(store).with_context(|| storage.cannot_use())? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// If the database is known to be older than it was, this sees to it that no one-time key is handed
    /// out twice, that no session comes back, and that no room signs before it has caught up.
    pub(crate) async fn open_rooms(
        &self,
        media: &wade_media::Settings,
        removals: Removals,
    ) -> Result<Rooms> {
        let Self { identity, store, storage } = self;
        let restored = storage.folder.path().join(RESTORED_FILE);
        let is_restored = restored.try_exists()?;
        let ledgers = ledger::readable(&storage.folder);
        let has_gone_back = self.has_gone_back(&ledgers)?;
        if has_gone_back && !is_restored {
            tracing::error!("the database has lost commits, and is treated as a restored backup");
        }
        let is_new_loss = is_restored || has_gone_back || storage.has_lost_commits()?;
        // Another process may have dealt with the loss, without what only these ledgers have.
        let mut notes = ledgers.iter().filter_map(|it| LastCommit::in_ledger(it, store).read());
        // On PostgreSQL the copy comes from a dump, or the loss from a failover that nobody chose.
        let (removals, mut lost) = (removals.with_backup_if(storage.lease().is_some()), None);
        if is_new_loss || notes.any(|moment| !store.has_seen(moment)) {
            lost = Some(removals.purge_again(store, &ledgers).await?);
            self.redo_lost_entries(&ledgers, media).await?;
        }
        name_closed_rooms(store)?;
        // Only now, since they remember who is erased.
        let rooms = Rooms::open(store.clone(), identity.clone()).await;
        let rooms = rooms.with_context(|| storage.cannot_use())?;
        if let Some(lost) = lost {
            removals.redact_again(lost, store, &rooms).await?;
        }
        if is_new_loss {
            for room in rooms.all() {
                room.begin_catching_up().await?;
            }
            for (room, exits) in store.lost_exits(&ledgers)? {
                if let Some(room) = rooms.get(&room) {
                    room.record_lost_exits(exits).await?;
                }
            }
            // After the rooms, since the note says that the loss has been dealt with.
            let mut batch = Batch::default();
            store.count_delays_afresh(&ledgers, &mut batch)?;
            batch.distrust_restored_keys();
            store.note_restore(&mut batch);
            store.commit(batch).await.with_context(|| storage.cannot_use())?;
            // Last, so that a crash has it all done again.
            storage.forget_lost_commits()?;
            LastCommit::writable(storage).note(store);
            if is_restored {
                fs::remove_file(restored)?;
            }
        }
        Ok(rooms)
    }

    async fn redo_lost_entries(
        &self,
        ledgers: &[PathBuf],
        media: &wade_media::Settings,
    ) -> Result<()> {
        let mut batch = Batch::default();
        let deleted = self.store.redo_lost_entries(ledgers, &mut batch)?;
        self.store.commit(batch).await.with_context(|| self.storage.cannot_use())?;
        for file in deleted {
            // Unless a backup has brought it back, it is gone already.
            fs::remove_file(wade_media::path_of(&media.folder, &file)).ok();
        }
        Ok(())
    }
}
