//! What is recorded about each request.

use std::time::Duration;

use http::{Method, StatusCode};
use metrics::{counter, histogram};

/// Every answer from a route has this among its extensions.
#[derive(Clone, Debug)]
pub struct Served {
    pub method: Method,
    /// The route and not the URI, whose query may hold an access token.
    pub path: &'static str,
    pub status: StatusCode,
    /// Until the answer began. For a long poll that is mostly waiting.
    pub took: Duration,
}

impl Served {
    pub(crate) fn report(&self) {
        let Self { method, path, status, took } = self;
        tracing::debug!(status = status.as_u16(), ?took, "{method} {path}");
        let status = status.as_str().to_owned();
        counter!("wade_http_requests_total", "route" => *path, "status" => status).increment(1);
        histogram!("wade_http_request_seconds", "route" => *path).record(*took);
    }
}
