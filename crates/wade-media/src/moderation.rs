//! Taking a file out of reach, or off the disk.

use wade_http::Result;
use wade_store::{Batch, Store};

use crate::{Media, MediaUri, now_ms};

impl Media {
    /// Whether `uri` is another server's, or has been uploaded or reserved here.
    pub async fn may_exist(&self, uri: &MediaUri) -> Result<bool> {
        let key = uri.original();
        // In this order, since an upload ends its reservation.
        let is_known = move |store: &Store| -> Result<bool> {
            Ok(store.media_reserver(&key.media_id, now_ms())?.is_some()
                || store.media(&key)?.is_some())
        };
        Ok(uri.server_name() != self.server_name() || self.0.store.read(is_known).await?)
    }

    pub async fn is_quarantined(&self, uri: &MediaUri) -> Result<bool> {
        let key = uri.original();
        Ok(self.0.store.read(move |store| store.is_quarantined(&key)).await?)
    }

    /// A file in quarantine and its thumbnails are kept, but neither served nor fetched.
    pub async fn set_quarantined(&self, uris: &[MediaUri], is_quarantined: bool) -> Result<()> {
        let mut batch = Batch::default();
        uris.iter().for_each(|uri| batch.set_quarantined(&uri.original(), is_quarantined));
        Ok(self.0.store.commit(batch).await.map(drop)?)
    }

    /// Deletes a file and its thumbnails, and says whether there were any. Another server's file is
    /// fetched again when it is next wanted, unless it is in quarantine.
    pub async fn delete(&self, uri: &MediaUri) -> Result<bool> {
        let key = uri.original();
        let records = self.0.store.read(move |store| store.media_variants(&key)).await?;
        let mut batch = Batch::default();
        if uri.server_name() == self.server_name() && !records.is_empty() {
            batch.note_deleted_upload(&uri.original());
        }
        self.0.cache.remove(&records, batch).await?;
        Ok(!records.is_empty())
    }
}
