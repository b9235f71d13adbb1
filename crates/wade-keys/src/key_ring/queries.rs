//! Asking notaries and witnesses about others' keys, a few queries at a time.
//!
//! A room's servers all have the same witnesses, and turn to them when owners are slow, which is
//! when everybody is busy. A connection for each search would bring them down (journal/260).

use std::{
    collections::{BTreeSet, HashMap},
    sync::{Arc, Weak},
    time::Duration,
};

use http::StatusCode;
use parking_lot::Mutex;
use ruma::{
    MilliSecondsSinceUnixEpoch as Timestamp, OwnedServerName,
    api::federation::discovery::get_remote_server_keys_batch::v2::Request,
};
use tokio::{sync::Semaphore, task, time};
use wade_net::{Error, Limits, Transport};

use super::document::Document;

/// To one source.
pub(super) const AT_ONCE: usize = 2;

const LIMITS: Limits = Limits { timeout: Duration::from_secs(20), max_bytes: 4 << 20 };

/// A source did not answer in time, or said to come back. It may have what we asked for.
#[derive(Debug)]
pub(super) struct Busy;

/// Clones share their turns.
#[derive(Clone)]
pub(super) struct Queries {
    transport: Transport,
    turns: Arc<Mutex<HashMap<OwnedServerName, Weak<Semaphore>>>>,
}

impl Queries {
    pub(super) fn new(transport: Transport) -> Self {
        Self { transport, turns: Arc::default() }
    }

    /// As [`Self::put`], once it is its turn. To drop this withdraws a query that is still waiting.
    /// One that has been sent is heard out, since hanging up would cost the next a handshake.
    pub(super) async fn put_in_turn(
        self,
        source: OwnedServerName,
        query: Request,
    ) -> Result<Vec<Document>, Busy> {
        let turn = time::timeout(LIMITS.timeout, self.turns_at(&source).acquire_owned());
        let turn = turn.await.or(Err(Busy))?;
        let asking = tokio::spawn(async move {
            let _turn = turn;
            self.put(source, query).await
        });
        asking.await.unwrap_or(Err(Busy))
    }

    /// The documents that `source` has of the servers asked about. Its own signature on them is not
    /// checked, since that would only repeat what TLS has shown.
    pub(super) async fn put(
        self,
        source: OwnedServerName,
        query: Request,
    ) -> Result<Vec<Document>, Busy> {
        let asked: BTreeSet<_> = query.server_keys.keys().cloned().collect();
        let documents = match self.transport.send_within(&source, query, LIMITS).await {
            Ok(answer) => answer.server_keys,
            Err(error) if is_busy(&error) => {
                tracing::info!(%source, servers = asked.len(), %error, "a key query is unanswered");
                return Err(Busy);
            }
            Err(error) => {
                tracing::debug!(%source, %error, "no answer to a key query");
                return Ok(Vec::new());
            }
        };
        let check = move || {
            let now = Timestamp::now();
            let checked = documents.iter().filter_map(|it| Document::check(it.json(), now));
            checked.filter(|document| asked.contains(&document.server)).collect()
        };
        task::spawn_blocking(check).await.or(Err(Busy))
    }

    fn turns_at(&self, source: &OwnedServerName) -> Arc<Semaphore> {
        let mut all = self.turns.lock();
        all.get(source).and_then(Weak::upgrade).unwrap_or_else(|| {
            let turns = Arc::new(Semaphore::new(AT_ONCE));
            all.retain(|_, turns| turns.strong_count() > 0);
            all.insert(source.clone(), Arc::downgrade(&turns));
            turns
        })
    }
}

fn is_busy(error: &Error) -> bool {
    match error {
        Error::Refused(refusal) => [StatusCode::TOO_MANY_REQUESTS, StatusCode::SERVICE_UNAVAILABLE]
            .contains(&refusal.status),
        error => matches!(error, Error::TimedOut),
    }
}
