//! `wade rotate-key`, which gives a stopped server a new signing key, and restoring from before it.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use ruma::{ServerName, serde::Base64};
use wade_graph::Identity;
use wade_keys::ImportedKeys;
use wade_store::Batch;

use crate::{
    data_dir::{DataDir, SIGNING_KEY_FILE},
    home::Home,
    secrets::new_signing_key,
    settings::Settings,
    storage::Storage,
    text_file,
};

pub(crate) async fn rotate_key(settings: &Settings) -> Result<()> {
    let storage = Storage::open(DataDir::open(&settings.data_dir)?, settings.postgres.as_ref())?;
    ensure!(storage.has_run()?, "no server has run on {storage}, so it has no key to retire");
    let home = Home::open_stopped(storage, &settings.server_name).await?;
    let new = rotate(&home).await?;
    let (id, public) = (new.key_id(), <Base64>::new(new.verify_key().as_bytes().to_vec()));
    println!("Made a new signing key. The old one is retired at the next start.");
    println!("Make a new backup, since the earlier ones have the old key.");
    println!("Should you ever restore one of those, rotate the key again, and set:");
    println!(r#"    federation.old_keys = {{ "{id}" = "{public}" }}"#);
    Ok(())
}

/// The database gets the old key's public half first, so that all that it signed still verifies. It lists
/// that as retired only once the new key is in place.
pub(crate) async fn rotate(home: &Home) -> Result<Identity> {
    record_keys(home).await?;
    let key = new_signing_key();
    home.storage.replace_secret(SIGNING_KEY_FILE, &key)?;
    let new =
        Identity::parse(&home.identity.server_name, &key).context("the new key is malformed")?;
    let mut known = ImportedKeys::stored(&home.identity.server_name, &home.store)?;
    known.adopt(&new, &home.store)?;
    let mut batch = Batch::default();
    known.save(&mut batch);
    home.store.commit(batch).await.with_context(|| home.storage.cannot_use())?;
    Ok(new)
}

/// Call it before anything is signed. The key may have been retired because it was stolen.
pub(crate) fn refuse_retired_key(Home { identity, store, storage }: &Home) -> Result<()> {
    let known = ImportedKeys::stored(&identity.server_name, store);
    ensure!(
        !known.with_context(|| storage.cannot_use())?.has_retired(identity),
        "the key {} in {} has been retired; take the file from a later backup, or run `wade rotate-key`",
        identity.key_id(),
        storage.folder.path().join(SIGNING_KEY_FILE).display()
    );
    Ok(())
}

/// Sees to it that the database knows the key in use, and the data folder's if that is another. After an
/// import or a restore either may have signed events, though no server has run with it on this database.
async fn record_keys(Home { identity, store, storage }: &Home) -> Result<()> {
    let mut known = ImportedKeys::stored(&identity.server_name, store)?;
    let in_folder = key_in(storage.folder.path(), &identity.server_name);
    let unknown = in_folder.map(|(it, _)| it).filter(|it| !known.has(&it.key_id()));
    if unknown.is_none() && known.has(&identity.key_id()) {
        return Ok(());
    }
    known.adopt(identity, store)?;
    if let Some(other) = unknown {
        known.add_retired(
            other.key_id(),
            other.verify_key(),
            store.signed_until(&identity.server_name)?,
        );
    }
    let mut batch = Batch::default();
    known.save(&mut batch);
    store.commit(batch).await.map(drop).with_context(|| storage.cannot_use())
}

/// After a restore there may be two keys: the backup's, and one in the data folder. The newer signs
/// from now on, since the older may have been replaced because it was stolen. That is the folder's, unless the
/// database knows it. The other is retired, so that all that it signed still verifies.
pub(crate) async fn reconcile_keys(home: &Home, backup: Option<&Path>) -> Result<()> {
    let Home { identity: in_use, store, storage } = home;
    // On SQLite the data folder's key is in use, and on PostgreSQL the database's.
    let folder = backup.unwrap_or(storage.folder.path());
    let other = key_in(folder, &in_use.server_name);
    let Some((other, text)) = other.filter(|(it, _)| it.key_id() != in_use.key_id()) else {
        return record_keys(home).await;
    };
    let mut known = ImportedKeys::stored(&in_use.server_name, store)?;
    let (new, old) = match backup {
        Some(_) if known.has(&in_use.key_id()) && !known.has_retired(&other) => (&other, &**in_use),
        Some(_) => (&**in_use, &other),
        // It is a standby's copy of a key that was replaced before the backup.
        None if known.has(&other.key_id()) => return Ok(()),
        None => (&other, &**in_use),
    };
    if new.key_id() != in_use.key_id() {
        // The old key is known before it is replaced, and the new one only after. So a command that is
        // interrupted loses neither, and the next does not take the new one for a standby's copy.
        let (mut before, mut batch) =
            (ImportedKeys::stored(&old.server_name, store)?, Batch::default());
        before.adopt(old, store)?;
        before.save(&mut batch);
        store.commit(batch).await?;
        storage.replace_secret(SIGNING_KEY_FILE, text.trim())?;
    }
    let mut batch = Batch::default();
    known.adopt(new, store)?;
    known.add_retired(old.key_id(), old.verify_key(), store.signed_until(&old.server_name)?);
    known.save(&mut batch);
    store.commit(batch).await?;
    let (new, old) = (new.key_id(), old.key_id());
    if backup.is_some() && old == in_use.key_id() {
        println!("The backup's signing key {new} replaces the data folder's older {old}");
    } else {
        println!("The data folder's signing key {new} is kept, and the backup's {old} is retired");
    }
    Ok(())
}

fn key_in(folder: &Path, server_name: &ServerName) -> Option<(Identity, String)> {
    let text = text_file::read(folder.join(SIGNING_KEY_FILE)).ok()?;
    Some((Identity::parse(server_name, text.trim())?, text))
}
