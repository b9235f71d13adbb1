//! Serves clients and peers on the same port, by the path of each request.

use axum::{Router, extract::Request};
use tower::ServiceExt;

const PEERS_PATHS: [&str; 3] =
    ["/_matrix/federation/", "/_matrix/key/", "/.well-known/matrix/server"];

pub(crate) fn one_port(client_api: Router, federation_api: Router) -> Router {
    Router::new().fallback(async move |request: Request| {
        let is_for_peers = PEERS_PATHS.iter().any(|path| request.uri().path().starts_with(path));
        if is_for_peers { federation_api } else { client_api }.oneshot(request).await
    })
}
