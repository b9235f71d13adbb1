//! Changes of the signing key that a restore has undone. The ledger lists the public half of each key
//! that the server has run with, in order.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result};
use ruma::serde::Base64;
use wade_graph::{Identity, VerifyKey};
use wade_keys::ImportedKeys;
use wade_store::Batch;

use crate::{home::Home, rotate_key::rotate};

/// Call it before anything is signed. If the key in use has been replaced before, it is replaced again,
/// and its lost successors are retired, so that the events which they signed still verify.
pub(crate) async fn follow_ledger(home: &mut Home, ledger: &Path) -> Result<()> {
    let file = ledger.join(format!("{}.keys", home.store.lineage()));
    let listed = match fs::read_to_string(&file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        text => text.with_context(|| format!("cannot read {}", file.display()))?,
    };
    let in_use = line_of(&home.identity);
    let mut known = ImportedKeys::stored(&home.identity.server_name, &home.store)?;
    let others = listed.lines().filter(|&it| it != in_use).filter_map(parse);
    let lost = Vec::from_iter(others.filter(|(id, _)| !known.has(id)));
    // The key in use may be older than the ledger.
    let last = listed.lines().last().and_then(parse);
    let has_lost_successor =
        known.has(&home.identity.key_id()) && last.is_some_and(|(id, _)| !known.has(&id));
    if !lost.is_empty() {
        for (id, key) in lost {
            known.add_retired(id, key, home.store.latest_date()?);
        }
        let mut batch = Batch::default();
        known.save(&mut batch);
        home.store.commit(batch).await.with_context(|| home.storage.cannot_use())?;
    }
    if listed.lines().last() == Some(&in_use) {
        return Ok(());
    }
    if has_lost_successor || listed.lines().any(|it| it == in_use) {
        let old = home.identity.key_id();
        tracing::warn!(
            "the key {old} was retired after this copy was made, so a new one takes over"
        );
        home.identity = Arc::new(rotate(home).await?);
    }
    // A takeover must not wait for a sync, nor a start for room on the disk. The next start tries again.
    let line = format!("\n{}", line_of(&home.identity));
    let opened = File::options().append(true).create(true).open(&file);
    if let Err(error) = opened.and_then(|mut it| it.write_all(line.as_bytes())) {
        tracing::warn!("cannot write {}: {error}", file.display());
    }
    Ok(())
}

fn line_of(identity: &Identity) -> String {
    format!("{} {}", identity.key_id(), <Base64>::new(identity.verify_key().as_bytes().to_vec()))
}

fn parse(line: &str) -> Option<(String, VerifyKey)> {
    let (id, public) = line.split_once(' ')?;
    Some((id.to_owned(), VerifyKey::from_bytes(<Base64>::parse(public).ok()?.as_bytes())?))
}
