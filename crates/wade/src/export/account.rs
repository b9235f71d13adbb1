//! One account's file.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use ruma::{OwnedRoomId, OwnedUserId, serde::JsonObject};
use serde::Serialize;
use serde_json::value::RawValue;
use wade_media::MediaUri;
use wade_store::{
    Store, StreamPosition, accounts::AccountSummary, encryption::CrossSigningKeys, media::MediaKey,
};

use super::files;

type ByType = BTreeMap<String, Box<RawValue>>;

#[derive(Serialize)]
pub(super) struct Account {
    user_id: OwnedUserId,
    created_ts: u64,
    admin: bool,
    deactivated: bool,
    erased: bool,
    locked: bool,
    suspended: bool,
    exempt_from_rate_limits: bool,
    profile: JsonObject,
    /// When each was added.
    emails: BTreeMap<String, u64>,
    /// Each provider's ID, and the subject there.
    single_sign_on: Vec<(String, String)>,
    account_data: ByType,
    room_account_data: BTreeMap<OwnedRoomId, ByType>,
    forgotten_rooms: Vec<OwnedRoomId>,
    cross_signing: CrossSigning,
    key_backups: Vec<KeyBackup>,
    uploads: Vec<Upload>,
}

#[derive(Serialize)]
struct CrossSigning {
    master: Option<Box<RawValue>>,
    self_signing: Option<Box<RawValue>>,
    user_signing: Option<Box<RawValue>>,
}

#[derive(Serialize)]
struct KeyBackup {
    version: u64,
    /// `None` once it is deleted.
    algorithm: Option<Box<RawValue>>,
    /// By room and by session.
    keys: BTreeMap<OwnedRoomId, BTreeMap<String, Box<RawValue>>>,
}

#[derive(Serialize)]
struct Upload {
    media_id: String,
    content_type: Option<String>,
    filename: Option<String>,
    size: u64,
    uploaded_ts: u64,
}

impl Account {
    pub(super) fn read(store: &Store, summary: AccountSummary) -> Result<Self> {
        let user = &*summary.user_id;
        let (mut account_data, mut room_account_data) =
            (ByType::new(), BTreeMap::<_, ByType>::new());
        for record in store.account_data_since(user, StreamPosition(0))? {
            let scope = match record.room_id {
                Some(room) => room_account_data.entry(room).or_default(),
                None => &mut account_data,
            };
            scope.insert(record.event_type, record.content);
        }
        let CrossSigningKeys { master, self_signing, user_signing } =
            store.cross_signing_keys(user)?;
        let [master, self_signing, user_signing] = [master, self_signing, user_signing].map(raw);
        let mut uploads = Vec::new();
        for it in store.uploads_of(user)? {
            if !store.is_quarantined(&it.key)? {
                uploads.push(Upload {
                    media_id: it.key.media_id,
                    content_type: it.content_type,
                    filename: it.filename,
                    size: it.size,
                    uploaded_ts: it.last_used,
                });
            }
        }
        let forgotten = store.memberships(user)?.into_iter().filter(|it| it.is_forgotten);
        Ok(Self {
            user_id: user.to_owned(),
            created_ts: summary.created,
            admin: summary.is_admin,
            deactivated: summary.is_deactivated,
            erased: summary.is_erased,
            locked: summary.is_locked,
            suspended: summary.is_suspended,
            exempt_from_rate_limits: summary.is_exempt,
            profile: store.whole_profile(user)?.unwrap_or_default(),
            emails: store.emails_of(user)?.into_iter().collect(),
            single_sign_on: store.external_ids_of(user)?,
            account_data,
            room_account_data,
            forgotten_rooms: forgotten.map(|it| it.room_id).collect(),
            cross_signing: CrossSigning {
                master: master?,
                self_signing: self_signing?,
                user_signing: user_signing?,
            },
            key_backups: KeyBackup::read_all(store, user)?,
            uploads,
        })
    }

    /// Copies the files into `folder`, and drops from the list those that the disk lacks.
    pub(super) fn export_uploads(
        &mut self,
        store: &Store,
        media: &wade_media::Settings,
        folder: &Path,
    ) -> Result<()> {
        for upload in std::mem::take(&mut self.uploads) {
            let (uri, path) = self.locate(&upload, folder)?;
            let (server_name, media_id) =
                (self.user_id.server_name().to_owned(), upload.media_id.clone());
            let key = MediaKey { server_name, media_id, variant: String::new() };
            let record = store.media(&key)?.context("an upload has no record")?;
            match File::open(wade_media::path_of(&media.folder, &record.file)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    println!(
                        "{} of {} is missing from {}",
                        uri.to_mxc(),
                        self.user_id,
                        media.folder.display()
                    );
                }
                original => {
                    let size = files::create(&path, |out| Ok(io::copy(&mut original?, out)?))?;
                    self.uploads.push(Upload { size, ..upload });
                }
            }
        }
        Ok(())
    }

    /// The ID is checked here, so it cannot lead out of the folder.
    fn locate(&self, upload: &Upload, folder: &Path) -> Result<(MediaUri, PathBuf)> {
        let uri = MediaUri::new(self.user_id.server_name().to_owned(), upload.media_id.clone());
        let uri = uri.ok().with_context(|| format!("{:?} is no file's ID", upload.media_id))?;
        Ok((uri, folder.join("media").join(&upload.media_id)))
    }
}

impl KeyBackup {
    fn read_all(store: &Store, user: &ruma::UserId) -> Result<Vec<Self>> {
        let mut backups = Vec::new();
        for backup in store.key_backups(user)? {
            let (version, mut keys) = (backup.version, BTreeMap::<_, BTreeMap<_, _>>::new());
            for room in store.backed_up_rooms(user, version)? {
                for key in store.backed_up_keys(user, version, &room, "", u32::MAX)? {
                    keys.entry(key.room_id)
                        .or_default()
                        .insert(key.session_id, RawValue::from_string(key.json)?);
                }
            }
            backups.push(Self { version, algorithm: raw(backup.algorithm)?, keys });
        }
        Ok(backups)
    }
}

fn raw(json: Option<String>) -> serde_json::Result<Option<Box<RawValue>>> {
    json.map(RawValue::from_string).transpose()
}
