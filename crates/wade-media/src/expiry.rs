//! Removing the files in the cache that nobody has wanted for a long time, or whose space is needed.

use wade_http::Result;

use crate::Media;

const FILES_AT_ONCE: u64 = 256;

impl Media {
    /// Frees `bytes` of the cache, or all of it, and in any case brings it within its capacity.
    pub async fn shrink_cache(&self, bytes: u64) -> wade_store::Result<()> {
        self.0.cache.shrink(bytes).await
    }

    /// Removes other servers' files and thumbnails that were last used before `time`, in milliseconds
    /// since 1970. They are fetched or made again if anybody wants them.
    pub async fn expire_unused_since(&self, time: u64) -> Result<()> {
        loop {
            let mut stale = self.0.store.read(|it| it.stalest_cached_media(FILES_AT_ONCE)).await?;
            stale.retain(|record| record.last_used < time);
            if stale.is_empty() {
                return Ok(());
            }
            self.0.cache.remove(&stale, wade_store::Batch::default()).await?;
        }
    }
}
