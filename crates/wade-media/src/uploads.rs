//! Our own users' files, which are kept for good.

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use http::StatusCode;
use parking_lot::Mutex;
use ruma::{OwnedServerName, OwnedUserId, UserId, api::error::ErrorCode};
use tokio::{
    sync::watch,
    time::{self, Instant},
};
use wade_http::{MatrixError, Result, UnreadBody};
use wade_limits::media::{
    FILE_OVERHEAD, RESERVATION_LIFETIME, RESERVATIONS_PER_USER, TRANSFERS_PER_USER,
};
use wade_store::{
    Batch, Store,
    media::{MediaRecord, MediaUsage},
};
use wade_tasks::Turns;

use crate::{
    Settings,
    answer::MediaFile,
    folder::{Folder, Source},
    labels::Labels,
    not_found, now_ms,
    uri::MediaUri,
};

const MEASURE_AFTER_BYTES: usize = 1 << 20;

pub struct Uploads {
    server_name: OwnedServerName,
    store: Store,
    folder: Folder,
    quota_bytes: u64,
    total_quota_bytes: Option<u64>,
    transfers: Turns<OwnedUserId>,
    /// Held from the check of a user's quota or reservations until the commit.
    changes: Turns<OwnedUserId>,
    /// Likewise for the quota of all users together.
    change_of_total: Turns<()>,
    /// The uploads that are arriving, and whose they are.
    under_way: Mutex<Vec<(OwnedUserId, Weak<MediaUri>)>>,
    /// Wakes the downloads that are waiting for an upload.
    completed: watch::Sender<()>,
}

enum Status {
    Uploaded(MediaRecord),
    ReservedBy(OwnedUserId),
    Unknown,
}

/// Many uploads may be arriving at once, and need not say how large they are.
struct WhileThereIsSpace<'f> {
    body: UnreadBody,
    folder: &'f Folder,
    unchecked: usize,
}

impl Source for WhileThereIsSpace<'_> {
    async fn chunk(&mut self) -> Result<Option<Bytes>> {
        let chunk = self.body.chunk().await?;
        self.unchecked += chunk.as_ref().map_or(0, Bytes::len);
        if self.unchecked >= MEASURE_AFTER_BYTES {
            self.unchecked = 0;
            if self.folder.spare_bytes().await? == 0 {
                return Err(no_more_space());
            }
        }
        Ok(chunk)
    }
}

impl Uploads {
    pub(crate) fn new(
        server_name: OwnedServerName,
        store: Store,
        folder: Folder,
        settings: &Settings,
    ) -> Self {
        Self {
            server_name,
            store,
            folder,
            quota_bytes: settings.user_quota_bytes,
            total_quota_bytes: settings.total_quota_bytes,
            transfers: Turns::new(TRANSFERS_PER_USER),
            changes: Turns::new(1),
            change_of_total: Turns::new(1),
            under_way: Mutex::default(),
            completed: watch::Sender::new(()),
        }
    }

    /// Returns once the file and its record are on the disk. `check_user` is awaited after the
    /// transfer, which could otherwise outlast a logout or a suspension.
    pub async fn add(
        &self,
        user: &UserId,
        labels: Labels,
        body: UnreadBody,
        check_user: impl Future<Output = Result<()>>,
    ) -> Result<MediaUri> {
        let uri = MediaUri::random(self.server_name.clone());
        self.save(&uri, user, labels, body, check_user, || async { Ok(()) }).await?;
        Ok(uri)
    }

    /// Hands out a URI for [`Self::complete`], and says in milliseconds since 1970 when it expires.
    pub async fn reserve(&self, user: &UserId) -> Result<(MediaUri, u64)> {
        let _turn = self.changes.take(user.to_owned()).await;
        let (owner, now) = (user.to_owned(), now_ms());
        let open =
            self.store.read(move |store| store.media_reservation_expiries(&owner, now)).await?;
        if open.len() as u64 >= RESERVATIONS_PER_USER {
            return Err(MatrixError::limit_exceeded(Duration::from_millis(open[0] - now)));
        }
        let uri = MediaUri::random(self.server_name.clone());
        let (mut batch, expires) = (Batch::default(), now + RESERVATION_LIFETIME.as_secs() * 1000);
        batch.reserve_media(uri.media_id(), user, now, expires);
        self.store.commit(batch).await?;
        Ok((uri, expires))
    }

    /// Uploads to a URI that the user has reserved.
    pub async fn complete(
        &self,
        uri: &MediaUri,
        user: &UserId,
        labels: Labels,
        body: UnreadBody,
        check_user: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        self.save(uri, user, labels, body, check_user, || self.check_reservation(uri, user))
            .await?;
        self.completed.send_replace(());
        Ok(())
    }

    /// All that `user` has uploaded, is uploading or has reserved.
    pub async fn begun_by(&self, user: &UserId) -> Result<BTreeSet<MediaUri>> {
        // The store is read second, so an upload that ends meanwhile is found there.
        let mut uris = BTreeSet::from_iter(
            self.under_way
                .lock()
                .iter()
                .filter(|it| it.0 == user)
                .filter_map(|it| it.1.upgrade())
                .map(Arc::unwrap_or_clone),
        );
        let user = user.to_owned();
        for id in self.store.read(move |store| store.media_ids_of(&user, now_ms())).await? {
            uris.insert(MediaUri::new(self.server_name.clone(), id)?);
        }
        Ok(uris)
    }

    /// The upload counts as under way until the result is dropped.
    fn note_under_way(&self, user: &UserId, uri: &MediaUri) -> Arc<MediaUri> {
        let (uri, mut all) = (Arc::new(uri.clone()), self.under_way.lock());
        all.retain(|(_, uri)| uri.strong_count() > 0);
        all.push((user.to_owned(), Arc::downgrade(&uri)));
        uri
    }

    /// Waits up to `timeout` for a file whose URI is only reserved.
    pub(crate) async fn get(&self, uri: &MediaUri, timeout: Duration) -> Result<MediaFile> {
        let (mut completed, deadline) = (self.completed.subscribe(), Instant::now() + timeout);
        loop {
            match self.status(uri).await? {
                Status::Uploaded(record) => {
                    return self.folder.open(&record).await?.ok_or_else(|| {
                        tracing::warn!("the media folder lacks the file for {}", uri.to_mxc());
                        not_found()
                    });
                }
                Status::Unknown => return Err(not_found()),
                Status::ReservedBy(_) => {
                    let waiting = time::timeout_at(deadline, completed.changed());
                    waiting.await.map_err(|_| not_yet_uploaded())?.ok();
                }
            }
        }
    }

    /// The checks are made before the transfer, to spare it, and again where no other can overtake.
    async fn save<F: Future<Output = Result<()>>>(
        &self,
        uri: &MediaUri,
        user: &UserId,
        labels: Labels,
        body: UnreadBody,
        check_user: impl Future<Output = Result<()>>,
        check_uri: impl Fn() -> F,
    ) -> Result<()> {
        let _under_way = self.note_under_way(user, uri);
        let _transfer = self.transfers.take(user.to_owned()).await;
        let declared = body.declared_length().unwrap_or(0);
        self.folder.check_size(declared)?;
        check_uri().await?;
        self.check_quota(user, declared, declared).await?;
        let mut body = WhileThereIsSpace { body, folder: &self.folder, unchecked: 0 };
        let draft = self.folder.receive(&mut body, labels).await?;

        let _turn = self.changes.take(user.to_owned()).await;
        let _turn_of_all = match self.total_quota_bytes {
            Some(_) => Some(self.change_of_total.take(()).await),
            None => None,
        };
        check_uri().await?;
        check_user.await?;
        self.check_quota(user, draft.size, 0).await?;
        let mut batch = Batch::default();
        batch.add_media(&self.folder.keep(draft, uri.original()).await?, Some(user));
        batch.remove_media_reservation(uri.media_id());
        // The file stays if this fails, since a commit that was cut off may have succeeded.
        self.store.commit(batch).await?;
        Ok(())
    }

    /// For a file of `size`, of which so many bytes are yet `to_come`.
    async fn check_quota(&self, user: &UserId, size: u64, to_come: u64) -> Result<()> {
        let owner = user.to_owned();
        let used = self.store.read(move |store| store.uploaded_media_usage(&owner)).await?;
        let with_it = |used: MediaUsage| used.bytes + size + (used.files + 1) * FILE_OVERHEAD;
        let spare = self.folder.spare_bytes().await?;
        if with_it(used) > self.quota_bytes {
            return Err(MatrixError::forbidden("You have used up your space for uploads"));
        } else if to_come > spare {
            return Err(no_more_space());
        } else if with_it(used) > spare - to_come {
            // Each user leaves the others as much as they have themselves.
            tracing::warn!(%user, spare_bytes = spare, "an upload is refused, since the disk is filling");
            return Err(MatrixError::forbidden(
                "You have used up your share of this server's disk",
            ));
        } else if let Some(total) = self.total_quota_bytes
            && with_it(self.store.read(Store::usage_of_all_uploads).await?) > total
        {
            return Err(no_more_space());
        }
        Ok(())
    }

    async fn check_reservation(&self, uri: &MediaUri, user: &UserId) -> Result<()> {
        match self.status(uri).await? {
            Status::ReservedBy(owner) if owner == user => Ok(()),
            Status::ReservedBy(_) => Err(MatrixError::forbidden("Another user reserved that ID")),
            Status::Unknown => Err(not_found()),
            Status::Uploaded(_) => Err(MatrixError::new(
                StatusCode::CONFLICT,
                ErrorCode::CannotOverwriteMedia,
                "That media has been uploaded already",
            )),
        }
    }

    async fn status(&self, uri: &MediaUri) -> Result<Status> {
        if uri.server_name() != self.server_name {
            return Ok(Status::Unknown);
        }
        let key = uri.original();
        // One commit replaces the reservation with the record, so the record is read second.
        self.store
            .read(move |store| {
                let reserver = store.media_reserver(&key.media_id, now_ms())?;
                let uploaded = store.media(&key)?.map(Status::Uploaded);
                Ok(uploaded.or(reserver.map(Status::ReservedBy)).unwrap_or(Status::Unknown))
            })
            .await
    }
}

fn no_more_space() -> MatrixError {
    tracing::warn!("an upload is refused, since there is no more space for uploads");
    MatrixError::forbidden("This server has no more space for uploads")
}

pub(crate) fn not_yet_uploaded() -> MatrixError {
    let status = StatusCode::GATEWAY_TIMEOUT;
    MatrixError::new(status, ErrorCode::NotYetUploaded, "The media has not been uploaded yet")
}

#[cfg(test)]
mod tests {
    use ruma::{owned_server_name, user_id};

    use super::*;

    const MORE_THAN_ANY_DISK: u64 = 1 << 55;

    #[tokio::test]
    async fn whatever_the_quotas_say_a_user_has_no_more_uploads_than_the_disk_has_spare() {
        let (root, us) = (tempfile::tempdir().unwrap(), owned_server_name!("a.test"));
        let store = Store::open_in(root.path()).unwrap();
        let settings = Settings { user_quota_bytes: u64::MAX, ..Settings::default() };
        let folder = Folder::new(root.path().join("media"), u64::MAX);
        let uploads = Uploads::new(us.clone(), store.clone(), folder, &settings);
        let (ada, eve) = (user_id!("@ada:a.test"), user_id!("@eve:a.test"));
        let record = MediaRecord {
            key: MediaUri::random(us).original(),
            file: "huge".to_owned(),
            size: MORE_THAN_ANY_DISK,
            content_type: <_>::default(),
            filename: None,
            last_used: 0,
        };
        let mut batch = Batch::default();
        batch.add_media(&record, Some(eve));
        store.commit(batch).await.unwrap();

        let refusal = async |user, size| uploads.check_quota(user, size, size).await.unwrap_err();
        assert!(refusal(eve, 1).await.message().contains("your share"));
        assert!(refusal(ada, MORE_THAN_ANY_DISK).await.message().contains("no more space"));
        uploads.check_quota(ada, 1, 1).await.unwrap();
    }
}
