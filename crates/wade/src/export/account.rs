//! One account's file, and the way from the store to it and back.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use ruma::{OwnedRoomId, OwnedUserId, serde::JsonObject};
use serde::{Deserialize, Serialize};
use serde_json::{Value, value::RawValue};
use wade_media::{Labels, MediaUri};
use wade_store::{
    Batch, Store, StreamPosition,
    accounts::{self, AccountSummary, ProfileChange},
    encryption::{BackedUpKey, CrossSigningKeys},
    media::MediaKey,
};

use super::files;

type ByType = BTreeMap<String, Box<RawValue>>;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Account {
    pub user_id: OwnedUserId,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub password_hash: Option<String>,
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
    pub uploads: Vec<Upload>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CrossSigning {
    master: Option<Box<RawValue>>,
    self_signing: Option<Box<RawValue>>,
    user_signing: Option<Box<RawValue>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyBackup {
    version: u64,
    /// `None` once it is deleted, after which its version is not given out again.
    algorithm: Option<Box<RawValue>>,
    /// By room and by session.
    keys: BTreeMap<OwnedRoomId, BTreeMap<String, Box<RawValue>>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Upload {
    media_id: String,
    content_type: Option<String>,
    filename: Option<String>,
    size: u64,
    uploaded_ts: u64,
    pub quarantined: bool,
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
            let (quarantined, media_id) = (store.is_quarantined(&it.key)?, it.key.media_id);
            let (content_type, filename, uploaded_ts) =
                (it.content_type, it.filename, it.last_used);
            uploads.push(Upload {
                media_id,
                content_type,
                filename,
                size: it.size,
                uploaded_ts,
                quarantined,
            });
        }
        let forgotten = store.memberships(user)?.into_iter().filter(|it| it.is_forgotten);
        Ok(Self {
            user_id: user.to_owned(),
            password_hash: store.account(user)?.and_then(|it| it.password_hash),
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

    pub(super) fn check_uploads(&self, folder: &Path) -> Result<()> {
        self.uploads.iter().try_for_each(|upload| {
            let (_, path) = self.locate(upload, folder)?;
            let size = path
                .metadata()
                .with_context(|| format!("there is no file {}", path.display()))?
                .len();
            ensure!(
                size == upload.size,
                "{} has {size} bytes, and should have {}",
                path.display(),
                upload.size
            );
            Ok(())
        })
    }

    /// Makes the account in one commit, after the rooms are there.
    pub(super) fn import(
        self,
        store: &Store,
        media: &wade_media::Settings,
        folder: &Path,
    ) -> Result<()> {
        let (user, mut batch) = (&*self.user_id, Batch::default());
        let password_hash = self.password_hash.clone();
        let account = accounts::Account {
            password_hash,
            is_admin: self.admin,
            is_deactivated: self.deactivated,
        };
        batch.add_account(user, account, "");
        batch.set_created(user, self.created_ts);
        batch.set_erased(user, self.erased);
        batch.set_locked(user, self.locked);
        batch.set_suspended(user, self.suspended);
        batch.set_exempt(user, self.exempt_from_rate_limits);
        let mut profile = self.profile.clone();
        let mut text =
            |name| profile.remove(name).as_ref().and_then(Value::as_str).map(str::to_owned);
        batch.change_profile(user, ProfileChange::Displayname(text("displayname")));
        batch.change_profile(user, ProfileChange::AvatarUrl(text("avatar_url").map(Into::into)));
        profile.iter().for_each(|(name, value)| batch.set_profile_field(user, name, value));
        self.emails.iter().for_each(|(address, &added)| batch.import_email(user, address, added));
        self.single_sign_on
            .iter()
            .for_each(|(provider, subject)| batch.link_external_id(user, provider, subject));
        let in_rooms = self.room_account_data.iter().map(|(room, all)| (Some(&**room), all));
        for (room, all) in in_rooms.chain([(None, &self.account_data)]) {
            all.iter()
                .for_each(|(kind, content)| batch.set_account_data(user, room, kind, content));
        }
        for record in
            store.memberships(user)?.iter().filter(|it| self.forgotten_rooms.contains(&it.room_id))
        {
            batch.forget_membership(user, &record.room_id, record.position);
        }
        let CrossSigning { master, self_signing, user_signing } = &self.cross_signing;
        let [master, self_signing, user_signing] =
            [master, self_signing, user_signing].map(|it| it.as_ref().map(ToString::to_string));
        if master.is_some() {
            batch.set_cross_signing_keys(
                user,
                CrossSigningKeys { master, self_signing, user_signing },
            );
        }
        self.key_backups.iter().try_for_each(|backup| backup.import(user, &mut batch))?;
        for upload in &self.uploads {
            let (uri, path) = self.locate(upload, folder)?;
            let labels = Labels::new(upload.content_type.as_deref(), upload.filename.as_deref());
            let record = wade_media::copy_into(
                &media.folder,
                File::open(path)?,
                &uri,
                labels,
                upload.uploaded_ts,
            )?;
            batch.add_media(&record, Some(user));
            if upload.quarantined {
                batch.set_quarantined(&record.key, true);
            }
        }
        Ok(store.commit_blocking(batch).map(drop)?)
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

    fn import(&self, user: &ruma::UserId, batch: &mut Batch) -> Result<()> {
        batch.add_key_backup(
            user,
            self.version,
            self.algorithm.as_ref().map_or("{}", |it| it.get()).to_owned(),
        );
        if self.algorithm.is_none() {
            batch.remove_key_backup(user, self.version);
        }
        for (room, sessions) in &self.keys {
            for (session, json) in sessions {
                let key = BackedUpKey {
                    room_id: room.clone(),
                    session_id: session.clone(),
                    json: json.to_string(),
                };
                batch.back_up_keys(
                    user,
                    self.version,
                    vec![wade_encryption::rank_backed_up_key(key)?],
                );
            }
        }
        Ok(())
    }
}

fn raw(json: Option<String>) -> serde_json::Result<Option<Box<RawValue>>> {
    json.map(RawValue::from_string).transpose()
}
