//! The content repository: our users' uploads, a cache of other servers' files, thumbnails, and
//! previews of links.
//!
//! Bytes live in a folder, under random names, and the store has a row for each file. A file is on
//! the disk before its row is committed, and a row is removed before its file, so a row always has
//! its file. No file is ever held in memory, except for a thumbnail or a preview.
//!
//! This crate never knows which event or room refers to a file.

mod answer;
mod cache;
mod expiry;
mod folder;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod import;
mod labels;
mod moderation;
mod multipart;
mod previews;
mod remote;
mod thumbnail;
mod uploads;
mod uri;

use std::{path::PathBuf, sync::Arc, time::Duration};

use ruma::{MilliSecondsSinceUnixEpoch, OwnedServerName, UserId};
use wade_http::{MatrixError, Result};
use wade_limits::RateLimits;
use wade_net::Transport;
use wade_store::Store;

pub use self::{
    answer::{FilePart, MediaFile, Multipart},
    folder::path_of,
    import::copy_into,
    labels::Labels,
    previews::Previews,
    thumbnail::ThumbnailSize,
    uploads::Uploads,
    uri::MediaUri,
};
use self::{cache::Cache, folder::Folder, remote::Fetcher, thumbnail::Thumbnailer};

/// The operator's choices about media.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// All the processes of one server share it.
    pub folder: PathBuf,
    /// Uploads that were made until this time, in milliseconds since 1970, may be missing from the folder.
    pub lost_until: u64,
    /// Both for an upload and for another server's file.
    pub max_file_bytes: u64,
    pub user_quota_bytes: u64,
    /// For all our users' uploads together.
    pub total_quota_bytes: Option<u64>,
    /// For other servers' files and for all thumbnails.
    pub cache_bytes: u64,
    /// Whether the endpoints from before Matrix 1.11 serve files, to anyone.
    pub allow_unauthenticated: bool,
    pub rate_limits: RateLimits,
}

/// What a caller wants.
#[derive(Clone, Debug)]
pub struct Wanted {
    pub uri: MediaUri,
    /// `None` for the original.
    pub thumbnail: Option<ThumbnailSize>,
    /// How long to wait for a file that has been announced and not yet uploaded.
    pub timeout: Duration,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Media(Arc<Shared>);

struct Shared {
    server_name: OwnedServerName,
    settings: Settings,
    store: Store,
    folder: Folder,
    uploads: Uploads,
    cache: Cache,
    fetcher: Fetcher,
    thumbnailer: Thumbnailer,
}

impl Media {
    pub fn new(
        server_name: OwnedServerName,
        store: Store,
        transport: Transport,
        settings: Settings,
    ) -> Self {
        let folder = Folder::new(settings.folder.clone(), settings.max_file_bytes);
        Self(Arc::new(Shared {
            uploads: Uploads::new(server_name.clone(), store.clone(), folder.clone(), &settings),
            cache: Cache::new(store.clone(), folder.clone(), settings.cache_bytes),
            fetcher: Fetcher::new(transport, folder.clone(), settings.rate_limits),
            thumbnailer: Thumbnailer::new(folder.clone()),
            folder,
            server_name,
            settings,
            store,
        }))
    }

    pub fn server_name(&self) -> &OwnedServerName {
        &self.0.server_name
    }

    pub fn settings(&self) -> &Settings {
        &self.0.settings
    }

    pub fn uploads(&self) -> &Uploads {
        &self.0.uploads
    }

    /// A file or its thumbnail. Only one of our own users can ask for another server's.
    pub async fn get(&self, wanted: Wanted, user: Option<&UserId>) -> Result<MediaFile> {
        if user.is_none() && wanted.uri.server_name() != self.0.server_name {
            return Err(not_found());
        }
        if self.0.fetcher.is_denied(wanted.uri.server_name())
            || self.is_quarantined(&wanted.uri).await?
        {
            return Err(not_found());
        }
        let Some(size) = wanted.thumbnail else { return self.original(&wanted, user).await };
        let make = async {
            let original = self.original(&wanted, user).await?;
            self.0.thumbnailer.make(original, size, user).await
        };
        self.0.cache.get_or_add(wanted.uri.key(size.to_string()), make).await
    }

    /// For the deprecated endpoints. Once they are frozen they serve only what was uploaded before,
    /// and we never had them unfrozen (Client-Server API, "Content repository").
    pub async fn get_unauthenticated(
        &self,
        wanted: Wanted,
        user: Option<&UserId>,
    ) -> Result<MediaFile> {
        if !self.0.settings.allow_unauthenticated {
            return Err(MatrixError::not_found(
                "Media is only served by the authenticated endpoints",
            ));
        }
        self.get(wanted, user).await
    }

    async fn original(&self, wanted: &Wanted, user: Option<&UserId>) -> Result<MediaFile> {
        let Wanted { uri, timeout, .. } = wanted;
        let timeout = wade_limits::media::UPLOAD_WAIT.min(*timeout);
        match user {
            Some(user) if uri.server_name() != self.0.server_name => {
                let fetch = self.0.fetcher.fetch(uri, timeout, user);
                self.0.cache.get_or_add(uri.original(), fetch).await
            }
            _ => self.0.uploads.get(uri, timeout).await,
        }
    }
}

fn not_found() -> MatrixError {
    MatrixError::not_found("No such media")
}

fn now_ms() -> u64 {
    MilliSecondsSinceUnixEpoch::now().get().into()
}
