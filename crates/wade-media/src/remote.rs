//! Fetching another server's file (Server-Server API, "Content Repository").

use std::time::Duration;

use bytes::Bytes;
use http::{HeaderMap, StatusCode, header};
use ruma::{OwnedServerName, OwnedUserId, ServerName, UserId, api::error::ErrorCode};
use tokio::time;
use wade_http::{MatrixError, Result};
use wade_limits::{
    RateLimiter, RateLimits,
    media::{
        DOWNLOADS_PER_SERVER, FETCHED_BYTES, FILE_OVERHEAD, TRANSFER_STALL, TRANSFERS_PER_USER,
    },
};
use wade_net::{Download, Error, Refusal, Transport};
use wade_tasks::Turns;

use crate::{
    folder::{Draft, Folder, Source},
    labels::Labels,
    multipart::SecondPart,
    not_found,
    uploads::not_yet_uploaded,
    uri::MediaUri,
};

pub(crate) struct Fetcher {
    transport: Transport,
    folder: Folder,
    by_server: Turns<OwnedServerName>,
    by_user: Turns<OwnedUserId>,
    pub(crate) fetched_bytes: RateLimiter<OwnedUserId>,
}

/// An answer's body, which is charged to a user as it arrives.
struct Charged<'a> {
    download: Download,
    server: &'a ServerName,
    user: &'a OwnedUserId,
    limiter: &'a RateLimiter<OwnedUserId>,
}

impl Source for Charged<'_> {
    async fn chunk(&mut self) -> Result<Option<Bytes>> {
        let chunk = self.download.chunk().await.map_err(|error| failed(self.server, &error))?;
        self.limiter.charge(self.user, chunk.as_ref().map_or(0, Bytes::len));
        Ok(chunk)
    }
}

/// Where a file's bytes turn out to be.
enum Found<'a> {
    InPart(SecondPart<Charged<'a>>),
    Whole(Charged<'a>),
}

impl Fetcher {
    pub(crate) fn new(transport: Transport, folder: Folder, limits: RateLimits) -> Self {
        Self {
            transport,
            folder,
            by_server: Turns::new(DOWNLOADS_PER_SERVER),
            by_user: Turns::new(TRANSFERS_PER_USER),
            fetched_bytes: RateLimiter::new(FETCHED_BYTES, limits),
        }
    }

    pub(crate) fn is_denied(&self, server: &ServerName) -> bool {
        !self.transport.servers().allows(server)
    }

    /// The other server is asked to wait up to `timeout` for a file that is still being uploaded.
    pub(crate) async fn fetch(
        &self,
        uri: &MediaUri,
        timeout: Duration,
        user: &UserId,
    ) -> Result<Draft> {
        let (server, user) = (uri.server_name(), user.to_owned());
        // In this order, a queue for one silent server does not use up the user's turns.
        let _turns =
            (self.by_server.take(server.to_owned()).await, self.by_user.take(user.clone()).await);
        self.fetched_bytes.spend(&user, FILE_OVERHEAD as usize)?;

        let found = time::timeout(timeout + TRANSFER_STALL, self.find(uri, timeout, &user)).await;
        let (found, labels) = found.map_err(|_| failed(server, &Error::TimedOut))??;
        let draft = match found {
            Found::InPart(mut part) => self.folder.receive(&mut part, labels).await,
            Found::Whole(mut body) => self.folder.receive(&mut body, labels).await,
        };
        // A file that is too large or too slow is not the fault of our user's request.
        draft.map_err(|error| match error.status() {
            StatusCode::PAYLOAD_TOO_LARGE => {
                bad_gateway(ErrorCode::TooLarge, "The file is too large")
            }
            StatusCode::REQUEST_TIMEOUT => failed(server, &Error::TimedOut),
            _ => error,
        })
    }

    async fn find<'a>(
        &'a self,
        uri: &'a MediaUri,
        timeout: Duration,
        user: &'a OwnedUserId,
    ) -> Result<(Found<'a>, Labels)> {
        let (server, id, timeout_ms) = (uri.server_name(), uri.media_id(), timeout.as_millis());
        let charged = |download| Charged { download, server, user, limiter: &self.fetched_bytes };
        let whole = |answer: Result<Download, Error>| {
            let download = answer.map_err(|error| failed(server, &error))?;
            let labels = Labels::from_headers(download.headers());
            Ok((Found::Whole(charged(download)), labels))
        };

        let target = format!("/_matrix/federation/v1/media/download/{id}?timeout_ms={timeout_ms}");
        let download = match self.transport.download(server, &target).await {
            Ok(download) => download,
            Err(Error::Refused(refusal) | Error::Bare(refusal))
                if is_unknown_endpoint(&refusal) =>
            {
                let query = format!("allow_remote=false&timeout_ms={timeout_ms}");
                let target = format!("/_matrix/media/v3/download/{server}/{id}?{query}");
                return whole(self.transport.download_unsigned(server, &target).await);
            }
            Err(error) => return Err(failed(server, &error)),
        };
        let content_type =
            text(download.headers(), header::CONTENT_TYPE).unwrap_or_default().to_owned();
        let (part, headers) = SecondPart::open(&content_type, charged(download)).await?;
        match text(&headers, header::LOCATION) {
            Some(url) => whole(self.transport.download_url(url).await),
            None => Ok((Found::InPart(part), Labels::from_headers(&headers))),
        }
    }
}

fn text(headers: &HeaderMap, name: header::HeaderName) -> Option<&str> {
    headers.get(name)?.to_str().ok()
}

/// Servers from before Matrix 1.11, and the proxies in front of them, say this in several ways.
fn is_unknown_endpoint(refusal: &Refusal) -> bool {
    let is_bare = refusal.errcode.is_none() && matches!(refusal.status.as_u16(), 400 | 404 | 405);
    is_bare || refusal.is("M_UNRECOGNIZED")
}

fn failed(server: &ServerName, error: &Error) -> MatrixError {
    match error.refusal() {
        Some(refusal) if refusal.is("M_NOT_YET_UPLOADED") => not_yet_uploaded(),
        Some(refusal) if refusal.status == StatusCode::NOT_FOUND => not_found(),
        _ => bad_gateway(ErrorCode::Unknown, &error.for_caller(server)),
    }
}

fn bad_gateway(errcode: ErrorCode, message: &str) -> MatrixError {
    MatrixError::new(StatusCode::BAD_GATEWAY, errcode, message)
}
