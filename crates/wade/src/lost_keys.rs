//! Changes of the signing key that a restore or an empty disk has undone. The ledger lists the public half
//! of each key that the server has run with, in order.

use std::{
    collections::{BTreeMap, HashSet},
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result};
use ruma::{MilliSecondsSinceUnixEpoch as Timestamp, serde::Base64};
use wade_graph::VerifyKey;
use wade_keys::ImportedKeys;
use wade_store::Batch;

use crate::{
    data_dir::{LAST_COMMIT_FILE, RESTORED_FILE},
    home::Home,
    rotate_key::rotate,
};

const EXTENSION: &str = "keys";

struct Listed {
    id: String,
    key: VerifyKey,
    /// The keys before it had been retired by then.
    since: Timestamp,
}

/// Call it before anything is signed. If the key in use has been replaced before, it is replaced again,
/// and its lost successors are retired, so that the events which they signed still verify.
pub(crate) async fn follow_ledger(
    home: &mut Home,
    ledger: &Path,
    old_keys: &BTreeMap<String, Base64>,
) -> Result<()> {
    let file = ledger.join(format!("{}.{EXTENSION}", home.store.lineage()));
    inherit_ledgers(home, ledger, &file, old_keys)?;
    let (listed, old) = (read(&file)?, home.identity.clone());
    let known = ImportedKeys::stored(&old.server_name, &home.store)?;
    let is_old = |it: &Listed| it.id == old.key_id() && it.key == old.verify_key();
    // The key in use may be older than the ledger.
    let successor = listed.last().filter(|last| {
        !is_old(last)
            && (listed.iter().any(is_old) || known.has(&old.key_id()) && !known.has(&last.id))
    });
    if successor.is_some() {
        let old = old.key_id();
        tracing::warn!(
            "the key {old} was retired after this copy was made, so a new one takes over"
        );
        home.identity = Arc::new(rotate(home).await?);
    }

    let (id, key) = (home.identity.key_id(), home.identity.verify_key());
    let mut known = ImportedKeys::stored(&old.server_name, &home.store)?;
    let mut has_changed =
        successor.is_some_and(|it| known.backdate_retirement(&old.key_id(), it.since));
    for (nth, it) in listed.iter().enumerate().filter(|(_, it)| it.id != id) {
        if !known.has(&it.id) {
            known.add_retired(it.id.clone(), it.key, home.store.signed_until(&old.server_name)?);
            has_changed = true;
        }
        has_changed |=
            listed.get(nth + 1).is_some_and(|next| known.backdate_retirement(&it.id, next.since));
    }
    if has_changed {
        let mut batch = Batch::default();
        known.save(&mut batch);
        home.store.commit(batch).await.with_context(|| home.storage.cannot_use())?;
    }
    if listed.last().is_none_or(|last| last.id != id || last.key != key) {
        let known = ImportedKeys::stored(&old.server_name, &home.store)?;
        let since = known.end_of_others(&id, &home.store)?;
        // A takeover must not wait for a sync, nor a start for room on the disk. The next start tries again.
        if let Err(error) = append(&file, Listed { id, key, since }.line().as_bytes()) {
            tracing::warn!("{error:#}");
        }
    }
    Ok(())
}

/// A database that began empty takes over the ledger of each lost one that had one of its keys. So does a
/// backup that is restored in the place of such a database.
fn inherit_ledgers(
    home: &Home,
    ledger: &Path,
    ours: &Path,
    old_keys: &BTreeMap<String, Base64>,
) -> Result<()> {
    let Home { identity, store, storage } = home;
    let files = fs::read_dir(ledger).into_iter().flatten().flatten().map(|it| it.path());
    let mut others = Vec::from_iter(
        files.filter(|it| it != ours && it.extension().is_some_and(|it| it == EXTENSION)),
    );
    others.sort();
    for other in others {
        let (theirs, listed) = (read(&other)?, read(ours)?);
        let is_listed = |it: &Listed| listed.iter().any(|known| known.key == it.key);
        let is_in_use = |it: &Listed| it.key == identity.verify_key();
        let is_named = |it: &Listed| {
            old_keys.get(&it.id).is_some_and(|old| old.as_bytes() == it.key.as_bytes())
        };
        let lineage = other.file_stem().and_then(|it| it.to_str()?.parse().ok());
        let is_younger = lineage > Some(store.lineage());
        let is_ours = if is_younger {
            theirs.iter().any(|it| is_listed(it) || is_in_use(it) || is_named(it))
        } else {
            let has_kept_key = store.began_as_a_restore()?;
            // An earlier import was a trial, and nothing that happened in it counts.
            store.import()?.is_none()
                && theirs.iter().any(|it| has_kept_key && is_in_use(it) || is_named(it))
        };
        if !is_ours {
            continue;
        }
        let [from, to] = [&other, ours].map(|it| it.with_extension("entries"));
        let (entries, known) = (read_text(&from)?, read_text(&to)?);
        let known = HashSet::<_>::from_iter(known.lines().chain([""]));
        let news = entries.lines().filter(|line| !known.contains(line));
        let news = String::from_iter(news.flat_map(|line| ["\n", line]));
        if !news.is_empty() || !theirs.iter().all(is_listed) {
            storage.folder.create(RESTORED_FILE, |_| Ok(()))?;
            append(&to, news.as_bytes())?.sync_all()?;
        }
        let later = listed.iter().filter(|it| theirs.iter().all(|other| other.key != it.key));
        fs::write(ours, String::from_iter(theirs.iter().chain(later).map(Listed::line)))?;
        File::open(ours)?.sync_all()?;
        let [from, to] = [&other, ours].map(|it| it.with_extension(LAST_COMMIT_FILE));
        if !is_younger && from.try_exists()? && !to.try_exists()? {
            // It shows that the ledger has outlived the loss. That of a younger database may have begun after it.
            fs::copy(from, to)?;
        }
        // Last, so that a crash has it all done again.
        fs::remove_file(other)?;
    }
    Ok(())
}

fn read(file: &Path) -> Result<Vec<Listed>> {
    Ok(read_text(file)?.lines().filter_map(Listed::parse).collect())
}

/// A crash may have torn a line within a letter.
fn read_text(file: &Path) -> Result<String> {
    let bytes = match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        bytes => bytes.with_context(|| format!("cannot read {}", file.display()))?,
    };
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

fn append(file: &Path, text: &[u8]) -> Result<File> {
    let opened = File::options().append(true).create(true).mode(0o600).open(file);
    let written = opened.and_then(|mut it| it.write_all(text).map(|()| it));
    written.with_context(|| format!("cannot write {}", file.display()))
}

impl Listed {
    fn line(&self) -> String {
        format!(
            "\n{} {} {}",
            self.since.get(),
            self.id,
            <Base64>::new(self.key.as_bytes().to_vec())
        )
    }

    fn parse(line: &str) -> Option<Self> {
        let [since, id, public] = Vec::from_iter(line.split(' '))[..] else { return None };
        let key = VerifyKey::from_bytes(<Base64>::parse(public).ok()?.as_bytes())?;
        Some(Self { id: id.to_owned(), key, since: Timestamp(since.parse().ok()?) })
    }
}
