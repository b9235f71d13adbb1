//! Which of a server's processes answers requests, and what the others say.
//!
//! Processes that share a PostgreSQL database compete for its lease. The holder is *active*. The
//! others *stand by*: they hold nothing in memory, and refuse every request with 503.

use std::{
    future,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use axum::{
    Router,
    extract::{Request, State},
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use http::{HeaderValue, header::ACCESS_CONTROL_ALLOW_ORIGIN};
use tokio::{task::spawn_blocking, time::sleep};
use tokio_util::sync::CancellationToken;
use wade_http::Connections;
use wade_http::MatrixError;
use wade_store::{
    Error, Sqlite, Store,
    postgres::{Address, Candidate, Lease, Postgres},
};

use crate::{
    data_dir::DataDir,
    health::{READINESS_PATH, with_health},
    listener::Listener,
    settings::Settings,
    standby_files, uploads,
};

/// How often a standby tries a database that is away.
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// How often a standby makes sure that it could serve the uploads. The operator should hear that it
/// cannot before it is needed.
const CHECK_UPLOADS_EVERY: Duration = Duration::from_secs(10);

/// Returns once this process has the right to write, and refuses requests until then.
pub(crate) async fn stand_by(
    mut folder: DataDir,
    address: &Address,
    settings: &Settings,
    listeners: [&Listener; 2],
) -> Result<(DataDir, Postgres)> {
    let (media, mode) = (&settings.media, settings.registration.mode);
    let mut candidate = Candidate::new(address);
    let refusing = CancellationToken::new();
    let _until_active = refusing.drop_guard_ref();
    let mut idle_listeners = Some(listeners);
    let (mut was_reachable, mut next_check, mut has_files) = (true, Instant::now(), false);
    loop {
        let outcome;
        (outcome, candidate) = spawn_blocking(move || {
            let lease = candidate.try_acquire();
            (lease.and_then(|lease| lease.map(Postgres::new).transpose()), candidate)
        })
        .await?;
        match outcome {
            Ok(Some(postgres)) => return Ok((folder, postgres)),
            Ok(None) => {
                was_reachable = true;
                if !has_files {
                    (has_files, folder, candidate) = spawn_blocking(move || {
                        (standby_files::make(&folder, &mut candidate, mode), folder, candidate)
                    })
                    .await?;
                }
                if Instant::now() >= next_check {
                    next_check = Instant::now() + CHECK_UPLOADS_EVERY;
                    if !folder.path().join(Sqlite::FILE).exists() {
                        folder.mark_as_on_postgres();
                    }
                    let media = media.clone();
                    candidate = spawn_blocking(move || check_uploads(candidate, &media)).await??;
                }
            }
            // A wrong password, say. A database that is away may only be failing over.
            Err(error @ Error::Failed(_)) => {
                return Err(error).with_context(|| format!("cannot use {address}"));
            }
            Err(error) => {
                if std::mem::take(&mut was_reachable) {
                    tracing::warn!("cannot use {address}: {error}");
                }
                sleep(RETRY_AFTER).await;
            }
        }
        if let Some(listeners) = idle_listeners.take() {
            tracing::info!("standing by until the active process is gone");
            for listener in listeners {
                let router = with_health(Router::new().fallback(async || refuse(Error::NotActive)));
                let budgets = Connections::new(Vec::new());
                let serving = listener.duplicate()?.serve(router, budgets, refusing.clone());
                wade_tasks::spawn_worker("refuse while standing by", serving);
            }
        }
    }
}

fn check_uploads(mut candidate: Candidate, media: &wade_media::Settings) -> Result<Candidate> {
    // A database that cannot be asked now is asked at the takeover.
    let mut check =
        || uploads::check(media, &candidate.some_uploads(media.lost_until).unwrap_or_default());
    // An admin may have deleted an upload between the question and the look at the folder.
    check().or_else(|_| check())?;
    Ok(candidate)
}

/// Lets `api` answer only while `lease` is valid.
pub(crate) fn guard(api: Router, lease: Option<Lease>) -> Router {
    match lease {
        Some(lease) => api.layer(middleware::from_fn_with_state(lease, answer_if_active)),
        None => api,
    }
}

/// Waits until the lease is gone for good, which without one is never. If the database has lost
/// commits, it also waits until the next active process is sure to know.
pub(crate) async fn lost(lease: Option<&Lease>, store: Option<&Store>) {
    match lease {
        Some(lease) => {
            lease.lost().await;
            while lease.report_lost_commits(store).await.is_err() {
                sleep(RETRY_AFTER).await;
            }
        }
        None => future::pending().await,
    }
}

async fn answer_if_active(State(lease): State<Lease>, request: Request, next: Next) -> Response {
    let answer = async {
        // A load balancer must hear of a lapse before a standby takes over, and not after.
        if request.uri().path() == READINESS_PATH {
            lease.confirm_at_once()?;
        }
        lease.confirm().await?;
        let response = next.run(request).await;
        // The process may have been paused meanwhile, and another may have taken over.
        lease.confirm().await.map(|()| response)
    };
    tokio::select! {
        biased;
        error = lease.lapsed() => refuse(error),
        response = answer => response.unwrap_or_else(refuse),
    }
}

/// The header lets a client in a browser see that it should try again.
fn refuse(error: Error) -> Response {
    let header = [(ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"))];
    (header, MatrixError::from(error)).into_response()
}
