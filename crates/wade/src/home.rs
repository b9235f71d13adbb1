//! A server's own things, opened from its storage: who it is, and what it keeps.

use std::{fs, sync::Arc};

use anyhow::{Context, Result, ensure};
use ruma::ServerName;
use wade_graph::Identity;
use wade_limits::encryption::CLAIMED_KEYS;
use wade_rooms::Rooms;
use wade_store::{Batch, Credentials, PendingRestore, Store};

use crate::{
    damaged_log,
    data_dir::{BY_RESTORED, IMPORTING_FILE, RESTORED_FILE, SIGNING_KEY_FILE, UNUSED_KEY_FILE},
    last_commit::LastCommit,
    ledger,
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
        let home = Self::open_to_restore(storage, server_name).await?;
        // The operator's choices may not have been recorded.
        let origin = fs::read_to_string(home.storage.folder.path().join(RESTORED_FILE));
        let origin = origin.unwrap_or_default();
        ensure!(
            origin.is_empty(),
            "the restore into {} is not complete; run `wade {}` again",
            home.storage,
            if origin == BY_RESTORED { "restored" } else { "restore" }
        );
        Ok(home)
    }

    pub(crate) async fn open_to_restore(
        storage: Storage,
        server_name: &ServerName,
    ) -> Result<Self> {
        Self::open_with(storage, server_name, Storage::open_store).await
    }

    /// For a command that leaves the server stopped. The waits that follow a restore must not run out
    /// while no peer can call.
    pub(crate) async fn open_stopped(storage: Storage, server_name: &ServerName) -> Result<Self> {
        let home = Self::open(storage, server_name).await?;
        let Self { store, storage, .. } = &home;
        if store.follows_a_restore()? && !home.has_gone_back()? {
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
                    let asked =
                        PendingRestore { credentials: Credentials::Keep, ..Default::default() };
                    store.set_pending_restore(Some(asked), &mut batch);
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

    /// Whether the data folder or a ledger shows a loss that has yet to be dealt with.
    fn has_gone_back(&self) -> Result<bool> {
        let Self { store, storage, .. } = self;
        let ledgers = ledger::readable(&storage.folder);
        let notes = ledgers.iter().map(|folder| LastCommit::in_ledger(folder, store));
        for note in notes.chain([LastCommit::of(storage)]) {
            if note.shows_new_loss(store).with_context(|| storage.cannot_use())? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the database is known to be older than it was, and its rooms have yet to hear of that.
    pub(crate) fn has_new_loss(&self) -> Result<bool> {
        let is_restored = self.storage.folder.path().join(RESTORED_FILE).try_exists()?;
        Ok(is_restored || self.has_gone_back()? || self.storage.has_lost_commits()?)
    }

    /// After a new loss, this sees to it that no one-time key is handed out twice, and that no room signs
    /// before it has caught up. To show or serve anything, go through [`crate::restoring::Redone`].
    pub(crate) async fn open_rooms(&self) -> Result<Rooms> {
        let Self { identity, store, storage } = self;
        let rooms = Rooms::open(store.clone(), identity.clone()).await;
        let rooms = rooms.with_context(|| storage.cannot_use())?;
        if !self.has_new_loss()? {
            return Ok(rooms);
        }
        let is_restored = storage.folder.path().join(RESTORED_FILE).try_exists()?;
        if !is_restored && self.has_gone_back()? {
            tracing::error!("the database has lost commits, and is treated as a restored backup");
        }
        for room in rooms.all() {
            room.begin_catching_up().await?;
        }
        let discarded = store.read(|store| store.discard_one_time_keys(CLAIMED_KEYS)).await;
        discarded.with_context(|| storage.cannot_use())?;
        // After the rooms, since the note says that the loss has been dealt with.
        let mut batch = Batch::default();
        batch.distrust_restored_keys();
        store.note_restore(&mut batch);
        store.commit(batch).await.with_context(|| storage.cannot_use())?;
        // Last, so that a crash has it all done again.
        storage.forget_lost_commits()?;
        LastCommit::writable(storage).note(store);
        storage.folder.remove(RESTORED_FILE)?;
        Ok(rooms)
    }
}
