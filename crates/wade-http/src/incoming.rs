//! A request that has arrived in full, and its parsing.

use std::{net::SocketAddr, time::Duration};

use axum::extract::{FromRequestParts, RawPathParams, Request};
use bytes::Bytes;
use http::{StatusCode, header};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use ruma::api::{
    IncomingRequest,
    error::{DeserializationError, ErrorCode},
};
use serde::de::{DeserializeOwned, IgnoredAny};
use wade_graph::escaping::{Rewriter, escape};

use crate::{Coding, MatrixError, Result};

/// How long a caller may take over sending a body.
const BODY_TIMEOUT: Duration = Duration::from_secs(120);

/// The other end of the connection, which a listener puts in each request's extensions.
#[derive(Clone, Copy, Debug)]
pub struct RemoteAddress(pub SocketAddr);

/// A request with its whole body and its decoded path arguments.
#[derive(Clone, Debug)]
pub struct Incoming {
    http: http::Request<Bytes>,
    path_args: Vec<String>,
}

impl Incoming {
    /// Path arguments that the matched route leaves out, up to `arity`, are empty.
    pub(crate) async fn read(request: Request, arity: usize, body_limit: usize) -> Result<Self> {
        let (mut parts, body) = request.into_parts();
        let params = RawPathParams::from_request_parts(&mut parts, &())
            .await
            .map_err(MatrixError::invalid_param)?;
        let mut path_args: Vec<_> =
            params.iter().map(|(_, value)| escape(value).into_owned()).collect();
        path_args.resize(arity, String::new());

        let too_large = || MatrixError::too_large(format!("The body is over {body_limit} bytes"));
        let declared = parts.headers.get(header::CONTENT_LENGTH);
        if declared.and_then(|n| n.to_str().ok()?.parse::<usize>().ok()) > Some(body_limit) {
            return Err(too_large());
        }
        match tokio::time::timeout(BODY_TIMEOUT, Limited::new(body, body_limit).collect()).await {
            Ok(Ok(body)) => {
                Ok(Self { http: http::Request::from_parts(parts, body.to_bytes()), path_args })
            }
            Ok(Err(error)) if error.is::<LengthLimitError>() => Err(too_large()),
            Ok(Err(error)) => Err(MatrixError::bad_request(ErrorCode::Unknown, error)),
            Err(_) => Err(MatrixError::new(
                StatusCode::REQUEST_TIMEOUT,
                ErrorCode::Unknown,
                "The body took too long to arrive",
            )),
        }
    }

    /// The request exactly as it was sent, which is what a signature covers.
    pub fn http(&self) -> &http::Request<Bytes> {
        &self.http
    }

    pub fn path_args(&self) -> &[String] {
        &self.path_args
    }

    pub fn remote_address(&self) -> Option<SocketAddr> {
        self.http.extensions().get::<RemoteAddress>().map(|address| address.0)
    }

    /// A coding that comes with a weight is taken for unwanted, which is always safe.
    pub(crate) fn best_coding(&self) -> Option<Coding> {
        let lists = self.http.headers().get_all(header::ACCEPT_ENCODING);
        [Coding::Zstd, Coding::Gzip].into_iter().find(|coding| {
            let mut names = lists.iter().flat_map(|list| list.as_bytes().split(|&b| b == b','));
            names.any(|name| name.trim_ascii().eq_ignore_ascii_case(coding.name().as_bytes()))
        })
    }

    /// Parses the path, query, headers and body as one of ruma's endpoints.
    pub fn parse<R: IncomingRequest>(&self) -> Result<R> {
        // serde does not look inside the strings of fields that it skips.
        let body = self.json_body();
        str::from_utf8(&body).map_err(MatrixError::not_json)?;
        let mut request = http::Request::new(&body[..]);
        *request.method_mut() = self.http.method().clone();
        *request.uri_mut() = self.http.uri().clone();
        *request.headers_mut() = self.http.headers().clone();
        let path_args: Vec<_> = self.path_args.iter().map(String::as_str).collect();
        R::try_from_http_request_inner(request, &path_args).map_err(|error| match error {
            DeserializationError::Json(error) => self.json_error(&error),
            DeserializationError::Query(error) if error.to_string().starts_with("missing") => {
                MatrixError::missing_param(error)
            }
            error => MatrixError::invalid_param(error),
        })
    }

    /// Parses the body alone.
    pub fn json<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_slice(&self.json_body()).map_err(|error| self.json_error(&error))
    }

    /// The body, [escaped](wade_graph::escaping). Clients in the wild send nothing at all when they
    /// have no parameters to give.
    fn json_body(&self) -> Bytes {
        match self.http.body() {
            body if body.is_empty() => Bytes::from_static(b"{}"),
            body => Rewriter::escaping().rewrite(body.clone()),
        }
    }

    /// The error's own category cannot tell the two apart: parsing stops at the first surprise,
    /// which may be a wrong type ahead of broken syntax.
    fn json_error(&self, error: &serde_json::Error) -> MatrixError {
        match str::from_utf8(&self.json_body()).map(serde_json::from_str::<IgnoredAny>) {
            Ok(Ok(_)) => MatrixError::bad_json(error),
            Ok(Err(syntax)) => MatrixError::not_json(syntax),
            Err(encoding) => MatrixError::not_json(encoding),
        }
    }
}
