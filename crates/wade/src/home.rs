//! A server's own things, opened from its storage: who it is, and what it keeps.

use std::{fs, sync::Arc};

use anyhow::{Context, Result, ensure};
use rand::distr::{Alphanumeric, SampleString};
use ruma::{
    ServerName,
    serde::{Base64, base64::Standard},
};
use wade_graph::Identity;
use wade_store::{Batch, Store};

use crate::{
    data_dir::{RESTORED_FILE, SIGNING_KEY_FILE},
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

    pub(crate) async fn open_with(
        storage: Storage,
        server_name: &ServerName,
        open_store: impl FnOnce(&Storage) -> wade_store::Result<Store>,
    ) -> Result<Self> {
        let path = storage.folder.path().join(SIGNING_KEY_FILE).display().to_string();
        let has_run = storage.has_run()?;
        let key = storage.secret(SIGNING_KEY_FILE, || {
            if has_run {
                tracing::warn!("{path} is missing, so a new key takes over");
            }
            new_signing_key()
        })?;
        let identity = parse_signing_key(server_name, &key)
            .with_context(|| format!("{path} is not `ed25519 VERSION SEED`, with a base64 seed"))?;
        let store = open_store(&storage).with_context(|| storage.cannot_use())?;

        // Every user ID and signature in the database carries the name.
        match store.owner().with_context(|| storage.cannot_use())? {
            Some(owner) => ensure!(
                owner == server_name,
                "{storage} belongs to {owner}, and `server_name` cannot be changed"
            ),
            None => {
                let mut batch = Batch::default();
                batch.set_owner(server_name);
                store.commit(batch).await?;
            }
        }
        let restored = storage.folder.path().join(RESTORED_FILE);
        if restored.try_exists()? {
            let mut batch = Batch::default();
            batch.distrust_restored_keys();
            store.commit(batch).await.with_context(|| storage.cannot_use())?;
            fs::remove_file(restored)?;
        }
        // Only now, so that a start with the wrong key or name leaves nothing in the database.
        storage.share_secret(SIGNING_KEY_FILE, &key)?;
        Ok(Self { identity: Arc::new(identity), store, storage })
    }
}

/// In Synapse's format, so that a server can move to Wade and keep its key. The version is random
/// because peers remember keys by it, even those of an earlier server with the same name.
fn new_signing_key() -> String {
    let version = Alphanumeric.sample_string(&mut rand::rng(), 8);
    let seed = Base64::<Standard, _>::new(rand::random::<[u8; 32]>());
    format!("ed25519 {version} {seed}")
}

fn parse_signing_key(server_name: &ServerName, file: &str) -> Option<Identity> {
    let words: Vec<_> = file.lines().next()?.split_whitespace().collect();
    let ["ed25519", version, seed] = words[..] else { return None };
    let seed = Base64::<Standard>::parse(seed).ok()?.into_inner().try_into().ok()?;
    Some(Identity::from_seed(server_name.to_owned(), version.to_owned(), &seed))
}
