//! Files that can be had again: those of other servers, and thumbnails.

use std::sync::Arc;

use tokio::sync::Mutex;
use wade_http::{MatrixError, Result};
use wade_limits::media::FILE_OVERHEAD;
use wade_store::{
    Batch, Store,
    media::{MediaKey, MediaRecord},
};
use wade_tasks::{Turns, spawn};

use crate::{
    answer::MediaFile,
    folder::{Draft, Folder},
    not_found, now_ms,
};

/// A use is recorded at most this often, so that a popular file does not cost a commit each time.
const USE_RECORDED_EVERY_MS: u64 = 3_600_000;

/// How many candidates for eviction are read at a time.
const EVICTION_PAGE: u64 = 64;

/// When it is full, the files that have been unused for longest make room.
#[derive(Clone)]
pub(crate) struct Cache {
    store: Store,
    folder: Folder,
    capacity: u64,
    /// One caller makes a missing file while the others wait for it.
    makers: Arc<Turns<MediaKey>>,
    /// The bytes in use, which is `None` until they have been counted. It is locked for every change.
    used: Arc<Mutex<Option<u64>>>,
}

impl Cache {
    pub(crate) fn new(store: Store, folder: Folder, capacity: u64) -> Self {
        Self { store, folder, capacity, makers: Arc::new(Turns::new(1)), used: Arc::default() }
    }

    pub(crate) fn can_hold(&self, size: u64) -> bool {
        size + FILE_OVERHEAD <= self.capacity
    }

    /// A file that is larger than the whole cache is given, and not kept.
    pub(crate) async fn get_or_add(
        &self,
        key: MediaKey,
        make: impl Future<Output = Result<Draft>>,
    ) -> Result<MediaFile> {
        let turn = self.makers.take(key.clone()).await;
        let wanted = key.clone();
        let known = self.store.read(move |store| store.media(&wanted)).await?;
        if let Some(record) = &known
            && let Some(file) = self.folder.open(record).await?
        {
            self.record_use(record).await;
            return Ok(file);
        }
        let (cache, draft) = (self.clone(), make.await?);
        if !self.can_hold(draft.size) {
            return draft.open().await;
        }
        // A task of its own, so that a caller who hangs up leaves no file without a row.
        let adding = spawn(async move {
            let _turn = turn;
            cache.add(key, draft).await
        });
        adding.await.map_err(MatrixError::internal)?
    }

    /// Removes files, whether or not they are in the cache, in one commit with `batch`.
    pub(crate) async fn remove(&self, records: &[MediaRecord], mut batch: Batch) -> Result<()> {
        let mut count = self.used.lock().await;
        *count = None;
        records.iter().for_each(|record| batch.remove_media(&record.key));
        self.store.commit(batch).await?;
        for record in records {
            self.folder.remove(record).await;
        }
        Ok(())
    }

    async fn record_use(&self, record: &MediaRecord) {
        let (mut batch, now) = (Batch::default(), now_ms());
        if now > record.last_used + USE_RECORDED_EVERY_MS {
            batch.set_media_last_used(&record.key, now);
            // The file can be served even if the disk is full.
            self.store.commit(batch).await.ok();
        }
    }

    async fn add(&self, key: MediaKey, draft: Draft) -> Result<MediaFile> {
        let mut count = self.used.lock().await;
        // If anything fails from here on, the bytes are counted afresh next time.
        let used = self.counted(count.take()).await?;
        let used = self.evict(used + draft.size + FILE_OVERHEAD, self.capacity).await?;
        let wanted = key.clone();
        let lost = self.store.read(move |store| store.media(&wanted)).await?;

        let (mut batch, record) = (Batch::default(), self.folder.keep(draft, key).await?);
        batch.remove_media(&record.key);
        batch.add_media(&record, None);
        self.store.commit(batch).await?;
        *count = Some(used.saturating_sub(lost.as_ref().map_or(0, cost)));
        self.folder.open(&record).await?.ok_or_else(not_found)
    }

    /// Frees `bytes`, or all that it has, and more if it is then still above its capacity.
    pub(crate) async fn shrink(&self, bytes: u64) -> wade_store::Result<()> {
        let mut count = self.used.lock().await;
        let used = self.counted(count.take()).await?;
        *count = Some(self.evict(used, self.capacity.min(used.saturating_sub(bytes))).await?);
        Ok(())
    }

    async fn counted(&self, known: Option<u64>) -> wade_store::Result<u64> {
        if let Some(used) = known {
            return Ok(used);
        }
        let usage = self.store.read(Store::cached_media_usage).await?;
        Ok(usage.bytes + usage.files * FILE_OVERHEAD)
    }

    /// Removes files until `used` is within `limit`, and returns what it has come down to.
    async fn evict(&self, mut used: u64, limit: u64) -> wade_store::Result<u64> {
        while used > limit {
            let stalest =
                self.store.read(|store| store.stalest_cached_media(EVICTION_PAGE)).await?;
            let (mut batch, mut evicted) = (Batch::default(), Vec::new());
            for record in stalest {
                if used > limit {
                    used = used.saturating_sub(cost(&record));
                    batch.remove_media(&record.key);
                    evicted.push(record);
                }
            }
            if evicted.is_empty() {
                break;
            }
            self.store.commit(batch).await?;
            for record in &evicted {
                self.folder.remove(record).await;
            }
        }
        Ok(used)
    }
}

fn cost(record: &MediaRecord) -> u64 {
    record.size + FILE_OVERHEAD
}
