//! The saved transactions of services that are no longer registered. They are kept in case one comes back,
//! and no attempt to send them takes out what has been redacted.

use std::time::Duration;

use wade_rooms::Result;
use wade_store::{Batch, Store};

use super::{BACKOFF, Sources, revision};

/// As often as a feed tries a service that is down, until there are none.
pub(crate) async fn revise_backlogs_of_the_absent(store: Store, sources: Sources) {
    let mut pause = Duration::ZERO;
    loop {
        let sources = sources.clone();
        match store.read(move |store| revise(store, &sources)).await {
            Ok(false) => return,
            Ok(true) => {}
            Err(error) => tracing::warn!("redacted text may stay in a bridge's backlog: {error}"),
        }
        pause = BACKOFF.after(pause);
        tokio::time::sleep(pause).await;
    }
}

/// Says whether there are any.
fn revise(store: &Store, sources: &Sources) -> Result<bool> {
    let (mut batch, mut has_any) = (Batch::default(), false);
    for (id, _) in store.appservices()?.iter().filter(|(_, absent_since)| absent_since.is_some()) {
        let progress = store.appservice_progress(id)?;
        for mut transaction in progress.unacknowledged.into_iter().chain(progress.put_aside) {
            has_any = true;
            if let Some(body) = revision::revised(None, sources, &transaction.body)? {
                transaction.body = body;
                batch.amend_appservice_transaction(id, &transaction);
            }
        }
    }
    if !batch.is_empty() {
        store.commit_blocking(batch)?;
        store.reclaim()?;
    }
    Ok(has_any)
}
