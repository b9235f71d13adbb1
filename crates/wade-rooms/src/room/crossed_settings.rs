//! Mending a stricter setting that was signed behind a backlog, and has crossed a change in that (ruling 36).
//!
//! Resolution keeps only one of the two. So once the backlog is in, our user signs what both have closed.

use std::time::{Duration, Instant};

use tokio::time::sleep;
use wade_graph::Draft;
use wade_store::{Batch, rooms::LogIndex};
use wade_tasks::spawn;

use super::Room;
use crate::{Error, Result, Status, View, backlog::is_closable};

/// The first row in which such a setting may lie.
const FIELD: &str = "settings signed behind a backlog";
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);

impl Room {
    /// Call it before `draft` is signed, and keep what it gives until then.
    pub(super) async fn expect_crossing(&self, draft: &Draft) -> Result<Option<impl Send + use<>>> {
        if !draft.slot().is_some_and(is_closable) || !self.may_be_behind() {
            return Ok(None);
        }
        let signing = self.behind.signing_settings.clone().read_owned().await;
        if self.first_stale_row().await?.is_none() {
            let mut batch = Batch::default();
            batch.set_room_field(self.cache.number, FIELD, &self.status.borrow().log_end);
            self.cache.store.commit(batch).await?;
        }
        spawn(self.plain().merge_crossed_settings());
        Ok(Some(signing))
    }

    /// Returns once there is nothing to mend. Call it after each start too.
    pub async fn merge_crossed_settings(self) {
        while let Err(error) = self.try_to_merge_settings().await {
            tracing::warn!(room = %self.id(), "settings that have crossed are not merged yet: {error}");
            sleep(PAUSE_AFTER_FAILURE).await;
        }
    }

    async fn try_to_merge_settings(&self) -> Result<()> {
        if self.first_stale_row().await?.is_none() {
            return Ok(());
        }
        loop {
            self.caught_up().await;
            let came = Instant::now();
            let is_level = move |it: &Status| {
                it.is_steady && !it.backlog.is_overdue() && !it.backlog.holds_up(came)
            };
            self.until(is_level).await;
            let _alone = self.behind.signing_settings.write().await;
            let Some(first) = self.first_stale_row().await? else { return Ok(()) };
            let merge = move |view: &View| {
                let status = view.status();
                let merged = || view.merge_crossed_settings(first..status.log_end);
                is_level(status).then(merged).transpose()
            };
            let Some(merged) = self.read(merge).await? else { continue };
            for (current, draft) in merged {
                match self.without_waiting().replace(current, draft).await {
                    Ok(_)
                    | Err(Error::Unauthorized(_) | Error::Invalid(_) | Error::Malformed(_)) => {}
                    Err(error) => return Err(error),
                }
            }
            let mut batch = Batch::default();
            batch.remove_room_field(self.cache.number, FIELD);
            return Ok(self.cache.store.commit(batch).await.map(drop)?);
        }
    }

    async fn first_stale_row(&self) -> Result<Option<LogIndex>> {
        let room = self.cache.number;
        Ok(self.cache.store.read(move |store| store.room_field(room, FIELD)).await?)
    }

    /// The same room, without what this handle knows of its request.
    fn plain(&self) -> Self {
        Self { request: Default::default(), date: None, condition: None, ..self.clone() }
    }
}
