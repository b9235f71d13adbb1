//! The headers that let a web client on any origin call the client API.

use axum::{
    Router,
    extract::Request,
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use http::{HeaderValue, Method, StatusCode, header};

/// Answers preflight requests, and marks every response as readable from any origin.
pub fn allow_browsers(router: Router) -> Router {
    // Wrapped whole, so that a preflight is answered before any route can refuse its method.
    Router::new().fallback_service(router).layer(middleware::from_fn(cors))
}

async fn cors(request: Request, next: Next) -> Response {
    let mut response = match *request.method() {
        Method::OPTIONS => StatusCode::NO_CONTENT.into_response(),
        _ => next.run(request).await,
    };
    let headers = [
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, HEAD, POST, PUT, DELETE, OPTIONS"),
        (
            header::ACCESS_CONTROL_ALLOW_HEADERS,
            "X-Requested-With, Content-Type, Authorization, If-Match, If-None-Match",
        ),
        (
            header::ACCESS_CONTROL_EXPOSE_HEADERS,
            "Retry-After, ETag, org.riverbendcommons.interim_state",
        ),
    ];
    response.headers_mut().extend(headers.map(|(k, v)| (k, HeaderValue::from_static(v))));
    response
}
