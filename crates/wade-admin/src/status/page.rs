//! The page's files. They hold nothing of the server, so anyone may have them: the page logs in
//! as any client does, and then asks the admin API.

use axum::response::{IntoResponse, Response};
use http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use wade_http::{Anyone, Incoming, MatrixError, Reply, Result};

/// The page shows names that strangers have chosen, next to an admin's token.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";

pub(crate) struct File {
    content_type: &'static str,
    text: &'static str,
}

pub(crate) async fn file((): (), _: Anyone, request: Incoming) -> Result<File> {
    let (content_type, text) = match request.path_args().first().map(String::as_str) {
        None => ("text/html; charset=utf-8", include_str!("page/index.html")),
        Some("page.css") => ("text/css", include_str!("page/page.css")),
        Some("page.js") => ("text/javascript", include_str!("page/page.js")),
        Some(_) => return Err(MatrixError::not_found("No such file")),
    };
    Ok(File { content_type, text })
}

impl Reply for File {
    fn render(self) -> Result<Response> {
        let headers = [
            (CONTENT_TYPE, self.content_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        Ok((headers, self.text).into_response())
    }
}
