//! The files on the disk.
//!
//! A file is written under `incoming/`, synced, and then moved to `ab/abcdef…`. Its name is random,
//! so nothing that a caller chooses is ever part of a path, and processes that share the folder
//! never write to the same file.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, Once},
    time::Duration,
};

use bytes::Bytes;
use http::StatusCode;
use ruma::api::error::ErrorCode;
use tempfile::{NamedTempFile, TempPath};
use tokio::{
    fs::File,
    io::{AsyncWriteExt, BufWriter},
    task,
    time::{self, Instant},
};
use wade_http::{MatrixError, Result, UnreadBody};
use wade_limits::{
    disk::spare_for_uploads,
    media::{TRANSFER_STALL, TRANSFER_STEP},
};
use wade_store::media::{MediaKey, MediaRecord};

use crate::{answer::MediaFile, labels::Labels, now_ms};

/// An incoming file that has not been written to for this long was left by a crash.
const ABANDONED_AFTER: Duration = Duration::from_hours(1);

/// Where a file's bytes come from.
pub(crate) trait Source: Send {
    /// `None` at the file's end.
    fn chunk(&mut self) -> impl Future<Output = Result<Option<Bytes>>> + Send;
}

impl Source for UnreadBody {
    async fn chunk(&mut self) -> Result<Option<Bytes>> {
        Self::chunk(self).await
    }
}

impl Source for Option<Bytes> {
    async fn chunk(&mut self) -> Result<Option<Bytes>> {
        Ok(self.take())
    }
}

/// It is created when the first file is written.
#[derive(Clone)]
pub(crate) struct Folder {
    root: Arc<Path>,
    max_file_bytes: u64,
    sweep: Arc<Once>,
}

/// A file that has arrived in full. It is deleted when this is dropped, unless it has been kept.
pub(crate) struct Draft {
    path: TempPath,
    labels: Labels,
    pub(crate) size: u64,
}

impl Draft {
    /// Its space on the disk is freed when the file is closed.
    pub(crate) async fn open(self) -> Result<MediaFile> {
        let file = File::open(&self.path).await.map_err(disk_error)?;
        Ok(MediaFile { file, size: self.size, labels: self.labels })
    }
}

impl Folder {
    pub(crate) fn new(root: PathBuf, max_file_bytes: u64) -> Self {
        Self { root: root.into(), max_file_bytes, sweep: Arc::new(Once::new()) }
    }

    pub(crate) fn check_size(&self, size: u64) -> Result<()> {
        let limit = self.max_file_bytes;
        let too_large = || MatrixError::too_large(format!("The file is over {limit} bytes"));
        (size <= limit).then_some(()).ok_or_else(too_large)
    }

    /// How much more of its disk uploads may take. Some network file systems claim to have no size.
    pub(crate) async fn spare_bytes(&self) -> Result<u64> {
        self.blocking(|folder| {
            fs::create_dir_all(&folder.root)?;
            let disk = rustix::fs::statvfs(&*folder.root)?;
            let (free, size) = (disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize);
            Ok(if size == 0 { u64::MAX } else { spare_for_uploads(free, size) })
        })
        .await
    }

    /// Writes all of `source` to the disk, unless it is too large or comes too slowly.
    pub(crate) async fn receive(&self, source: &mut impl Source, labels: Labels) -> Result<Draft> {
        let (file, path) = self.blocking(Self::create_incoming).await?.into_parts();
        let mut file = BufWriter::with_capacity(TRANSFER_STEP, File::from_std(file));
        let (mut size, mut next_step, mut deadline) = (0, 0, Instant::now());
        loop {
            if size >= next_step {
                (next_step, deadline) =
                    (size + TRANSFER_STEP as u64, Instant::now() + TRANSFER_STALL);
            }
            let chunk = time::timeout_at(deadline, source.chunk()).await.map_err(too_slow)??;
            let Some(chunk) = chunk else { break };
            size += chunk.len() as u64;
            self.check_size(size)?;
            file.write_all(&chunk).await.map_err(disk_error)?;
        }
        file.flush().await.map_err(disk_error)?;
        file.get_ref().sync_all().await.map_err(disk_error)?;
        Ok(Draft { path, labels, size })
    }

    /// Moves a draft to its lasting place, where it survives a power cut, and describes it.
    pub(crate) async fn keep(&self, draft: Draft, key: MediaKey) -> Result<MediaRecord> {
        let Draft { path: incoming, labels: Labels { content_type, filename }, size } = draft;
        let file = format!("{:032x}", rand::random::<u128>());
        let path = self.path_of(&file);
        self.blocking(move |_| {
            let parent = path.parent().ok_or(io::ErrorKind::NotFound)?;
            fs::create_dir_all(parent)?;
            incoming.persist(&path)?;
            // The subfolder and the root may be new too.
            parent
                .ancestors()
                .take(3)
                .filter(|it| it.is_dir())
                .try_for_each(|it| fs::File::open(it)?.sync_all())
        })
        .await?;
        Ok(MediaRecord { key, file, size, content_type, filename, last_used: now_ms() })
    }

    /// `None` if the file has gone, as when the operator has deleted it.
    pub(crate) async fn open(&self, record: &MediaRecord) -> Result<Option<MediaFile>> {
        let MediaRecord { file, size, content_type, filename, .. } = record.clone();
        match File::open(self.path_of(&file)).await {
            Ok(file) => {
                Ok(Some(MediaFile { file, size, labels: Labels { content_type, filename } }))
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(disk_error(error)),
        }
    }

    pub(crate) async fn remove(&self, record: &MediaRecord) {
        if let Err(error) = tokio::fs::remove_file(self.path_of(&record.file)).await {
            tracing::debug!(file = record.file, %error, "cannot remove a media file");
        }
    }

    fn path_of(&self, file: &str) -> PathBuf {
        path_of(&self.root, file)
    }

    fn create_incoming(&self) -> io::Result<NamedTempFile> {
        let incoming = self.root.join("incoming");
        fs::create_dir_all(&incoming)?;
        self.sweep.call_once(|| remove_abandoned(&incoming));
        NamedTempFile::new_in(incoming)
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let folder = self.clone();
        let outcome = task::spawn_blocking(move || work(&folder)).await;
        outcome.map_err(MatrixError::internal)?.map_err(disk_error)
    }
}

/// Where the file of that name is, in the media folder `root`.
pub fn path_of(root: &Path, file: &str) -> PathBuf {
    root.join(file.get(..2).unwrap_or_default()).join(file)
}

fn remove_abandoned(incoming: &Path) {
    for entry in fs::read_dir(incoming).into_iter().flatten().flatten() {
        let idle =
            entry.metadata().and_then(|it| it.modified()).ok().and_then(|at| at.elapsed().ok());
        if idle > Some(ABANDONED_AFTER) {
            fs::remove_file(entry.path()).ok();
        }
    }
}

fn disk_error(error: io::Error) -> MatrixError {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => wade_store::Error::Full.into(),
        _ => MatrixError::internal(format_args!("cannot use the media folder: {error}")),
    }
}

fn too_slow(_: time::error::Elapsed) -> MatrixError {
    MatrixError::new(StatusCode::REQUEST_TIMEOUT, ErrorCode::Unknown, "The file arrived too slowly")
}
