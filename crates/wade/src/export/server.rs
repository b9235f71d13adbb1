//! A whole server's folder, and filling an empty server from one.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use ruma::{OwnedRoomAliasId, OwnedRoomId, OwnedServerName, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::task::block_in_place;
use wade_graph::Identity;
use wade_rooms::{Imported, RoomCopy, Rooms};
use wade_store::{Batch, Store};

use super::{account::Account, files, room};
use crate::{
    data_dir::{ADMIN_TOKEN_FILE, DataDir, IMPORTING_FILE, PEPPER_FILE, SIGNING_KEY_FILE},
    home::Home,
    import::{load_room, restore_history},
    import_synapse::index,
    settings::Settings,
    storage::Storage,
    text_file,
};

const MANIFEST: &str = "server.json";
/// The public keys that were known. Those of a dead server, and our own retired ones, cannot be had again.
const KEYS: &str = "server-keys.json";
const FORMAT: u32 = 1;
/// In [`IMPORTING_FILE`], where it shows which command has yet to finish.
const COMMAND: &str = "import";

type Keys = BTreeMap<OwnedServerName, Box<RawValue>>;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    format: u32,
    server_name: OwnedServerName,
    /// The first is in `users/1.json`, and so on. An ID can have characters that a file's name cannot.
    users: Vec<OwnedUserId>,
    /// The first is in `rooms/1.jsonl`.
    rooms: Vec<OwnedRoomId>,
    aliases: BTreeMap<OwnedRoomAliasId, Alias>,
    published_rooms: Vec<OwnedRoomId>,
    /// Each with the admin who has blocked it.
    blocked_rooms: BTreeMap<OwnedRoomId, OwnedUserId>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Alias {
    room_id: OwnedRoomId,
    creator: OwnedUserId,
}

fn users_file(folder: &Path, at: usize) -> PathBuf {
    folder.join(format!("users/{}.json", at + 1))
}

fn rooms_file(folder: &Path, at: usize) -> PathBuf {
    folder.join(format!("rooms/{}.jsonl", at + 1))
}

pub(super) fn export(
    home: &Home,
    rooms: &Rooms,
    media: &wade_media::Settings,
    folder: &Path,
) -> Result<()> {
    let Home { identity, store, storage } = home;
    let (mut rooms, mut users) = (rooms.all(), Vec::new());
    // A join that failed may have left one that has no events.
    rooms.retain(|room| room.status().log_end != wade_rooms::LogIndex::MIN);
    rooms.sort_by(|a, b| a.id().cmp(b.id()));
    for (at, room) in rooms.iter().enumerate() {
        room::export(room, &rooms_file(folder, at))?;
    }
    for (at, summary) in store.account_summaries(None)?.into_iter().enumerate() {
        let mut account = Account::read(store, summary)?;
        account.export_uploads(store, media, folder)?;
        files::write_json(&users_file(folder, at), &account)?;
        users.push(account.user_id);
    }
    for name in [SIGNING_KEY_FILE, PEPPER_FILE] {
        if let Some(secret) = storage.secret_if_any(name)? {
            files::create(&folder.join(name), |out| Ok(writeln!(out, "{secret}")?))?;
        }
    }
    let keys = store
        .server_keys()?
        .into_iter()
        .map(|(server, held)| Ok((server, RawValue::from_string(held)?)));
    files::write_json(&folder.join(KEYS), &keys.collect::<Result<Keys>>()?)?;
    let aliases = store.all_aliases()?.into_iter();
    let manifest = Manifest {
        format: FORMAT,
        server_name: identity.server_name.clone(),
        users,
        rooms: rooms.iter().map(|room| room.id().to_owned()).collect(),
        aliases: aliases
            .map(|(alias, room_id, creator)| (alias, Alias { room_id, creator }))
            .collect(),
        published_rooms: store.published_rooms()?,
        blocked_rooms: store.blocked_rooms()?.into_iter().collect(),
    };
    files::write_json(&folder.join(MANIFEST), &manifest)
}

/// The server gets its name in the last commit. Until then it does not start, and this can be run again.
pub(crate) async fn import(settings: &Settings, folder: &Path) -> Result<()> {
    let manifest = read_manifest(settings, folder).context("nothing was imported")?;
    let storage = Storage::open(DataDir::open(&settings.data_dir)?, settings.postgres.as_ref())?;
    let mark = storage.folder.path().join(IMPORTING_FILE);
    if !fs::read_to_string(mark).is_ok_and(|command| command == COMMAND) {
        ensure!(
            !storage.has_run()?,
            "a server has run on {storage}, and a whole export needs an empty one"
        );
        storage.folder.create(IMPORTING_FILE, |draft| Ok(fs::write(draft, COMMAND)?))?;
    }
    let again = "the import is not complete; mend that, and run it again";
    let key = check(&manifest, folder).context(again)?;
    let identity = Identity::parse(&settings.server_name, &key).map(Arc::new);
    let identity = identity.context("the export's signing key cannot be read").context(again)?;
    let store = storage.open_store().with_context(|| storage.cannot_use())?;
    let mut loaded = Vec::new();
    if store.owner()?.is_none() {
        storage.replace_secret(SIGNING_KEY_FILE, &key)?;
        // It may be the old server's, and the export does not say whether that has been spent.
        storage.folder.remove(ADMIN_TOKEN_FILE)?;
        if folder.join(PEPPER_FILE).try_exists()? {
            storage
                .replace_secret(PEPPER_FILE, text_file::read(folder.join(PEPPER_FILE))?.trim())?;
        }
        loaded = block_in_place(|| fill(&store, &identity, &manifest, settings, folder))
            .context(again)?;
    }
    storage.folder.remove(IMPORTING_FILE)?;
    let rooms = Rooms::open(store.clone(), identity).await?;
    for Imported { room_id, history, .. } in loaded {
        restore_history(&rooms.get(&room_id).context("an imported room is missing")?, history)
            .await?;
    }
    index(&store, &rooms).await.context("cannot index the rooms")?;
    let Manifest { server_name, users, rooms, .. } = manifest;
    println!("Imported {server_name}, with {} users and {} rooms", users.len(), rooms.len());
    Ok(())
}

fn read_manifest(settings: &Settings, folder: &Path) -> Result<Manifest> {
    let manifest: Manifest = files::read_json(&folder.join(MANIFEST))?;
    let Manifest { format, server_name, .. } = &manifest;
    ensure!(*format == FORMAT, "the export has format {format}, and this program reads {FORMAT}");
    ensure!(
        *server_name == settings.server_name,
        "the export is of {server_name}, and `server_name` is {}; a server's name cannot be changed",
        settings.server_name
    );
    Ok(manifest)
}

/// Finds the usual faults before the database is written to. Gives the signing key.
fn check(manifest: &Manifest, folder: &Path) -> Result<String> {
    let server_name = &manifest.server_name;
    for (at, user) in manifest.users.iter().enumerate() {
        let path = users_file(folder, at);
        let account: Account = files::read_json(&path)?;
        ensure!(
            account.user_id == *user && user.server_name() == server_name,
            "{} is not of {user} on {server_name}",
            path.display()
        );
        account.check_uploads(folder)?;
    }
    for path in (0..manifest.rooms.len()).map(|at| rooms_file(folder, at)) {
        ensure!(path.is_file(), "there is no file {}", path.display());
    }
    files::read_json::<Keys>(&folder.join(KEYS))?;
    let path = folder.join(SIGNING_KEY_FILE);
    let key = text_file::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(key.trim().to_owned())
}

/// Passes over the rooms and accounts that an earlier run has finished. This blocks.
fn fill(
    store: &Store,
    identity: &Arc<Identity>,
    manifest: &Manifest,
    settings: &Settings,
    folder: &Path,
) -> Result<Vec<Imported>> {
    RoomCopy::erase_unfinished(store)?;
    let (known, mut loaded) = (store.rooms()?, Vec::new());
    for (at, id) in manifest.rooms.iter().enumerate() {
        if known.iter().all(|room| room.id != *id) {
            let path = rooms_file(folder, at);
            let room = load_room(store, identity, &path)?;
            let found = &room.room_id;
            ensure!(found == id, "{} is of {found}, and not of {id}", path.display());
            loaded.push(room);
        }
    }
    for (at, user) in manifest.users.iter().enumerate() {
        if store.account(user)?.is_none() {
            let account: Account = files::read_json(&users_file(folder, at))?;
            account
                .import(store, &settings.media, folder)
                .with_context(|| format!("cannot import {user}"))?;
        }
    }
    let mut batch = Batch::default();
    for (alias, Alias { room_id, creator }) in &manifest.aliases {
        batch.add_alias(alias, room_id, creator);
    }
    let operator = UserId::parse_with_server_name("Operator", &identity.server_name)?;
    manifest.published_rooms.iter().for_each(|room| batch.publish_room(room, &operator));
    manifest.blocked_rooms.iter().for_each(|(room, admin)| batch.block_room(room, admin));
    for (server, held) in files::read_json::<Keys>(&folder.join(KEYS))? {
        batch.put_server_keys(&server, held.to_string());
    }
    batch.set_owner(&identity.server_name);
    store.commit_blocking(batch)?;
    Ok(loaded)
}
