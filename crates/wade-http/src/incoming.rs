//! A request that has arrived in full, and its parsing.

use std::{fmt::Display, net::IpAddr, str::FromStr};

use axum::extract::{FromRequestParts, Query, RawPathParams};
use bytes::Bytes;
use http::{Method, StatusCode, header, request::Parts};
use ruma::api::{
    IncomingRequest,
    auth_scheme::{AccessToken, AuthScheme},
    error::{DeserializationError, ErrorCode},
};
use serde::de::{DeserializeOwned, IgnoredAny};
use wade_graph::escaping::{Rewriter, escape};
use wade_limits::{Address, has_too_many_items};

use crate::{Coding, Fields, MatrixError, Result};

/// Simplified sliding sync (MSC4186): a long poll that is a `POST` only because it needs a body.
pub const SLIDING_SYNC_PATH: &str = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync";

/// Whether a request changes nothing, so that it may be dropped halfway and needs no rate limit.
pub fn is_read_only(method: &Method, path: &str) -> bool {
    method.is_safe() || path == SLIDING_SYNC_PATH
}

/// A request with its whole body and its decoded path arguments.
#[derive(Clone, Debug)]
pub struct Incoming {
    http: http::Request<Bytes>,
    path_args: Vec<String>,
    ip: IpAddr,
}

impl Incoming {
    /// Path arguments that the matched route leaves out, up to `arity`, are empty.
    pub(crate) async fn from_head(mut head: Parts, arity: usize, ip: IpAddr) -> Result<Self> {
        let params = RawPathParams::from_request_parts(&mut head, &())
            .await
            .map_err(MatrixError::invalid_param)?;
        let mut path_args: Vec<_> =
            params.iter().map(|(_, value)| escape(value).into_owned()).collect();
        path_args.resize(arity, String::new());
        Ok(Self { http: http::Request::from_parts(head, Bytes::new()), path_args, ip })
    }

    pub(crate) fn set_body(&mut self, body: Bytes) {
        *self.http.body_mut() = body;
    }

    /// The request exactly as it was sent, which is what a signature covers.
    pub fn http(&self) -> &http::Request<Bytes> {
        &self.http
    }

    pub fn path_args(&self) -> &[String] {
        &self.path_args
    }

    /// Where the caller is, behind any trusted proxies.
    pub fn ip(&self) -> IpAddr {
        self.ip
    }

    /// What the caller is counted under while it is a stranger.
    pub fn address(&self) -> Address {
        self.ip.into()
    }

    /// The access token that the request carries. Nothing here says whether it is valid.
    pub fn access_token(&self) -> Result<String> {
        AccessToken::extract_authentication(self.http()).map_err(|error| {
            MatrixError::new(StatusCode::UNAUTHORIZED, ErrorCode::MissingToken, error)
        })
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
        self.check_density()?;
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

    /// Adds a parameter to the query, unless it has one of that name.
    pub fn with_default_param(mut self, name: &str, value: &str) -> Result<Self> {
        let (path, query) = (self.http.uri().path(), self.http.uri().query().unwrap_or_default());
        if query.split('&').all(|pair| pair.split('=').next() != Some(name)) {
            let uri = format!("{path}?{name}={value}&{query}");
            *self.http.uri_mut() = uri.parse().map_err(MatrixError::invalid_param)?;
        }
        Ok(self)
    }

    /// Has `amend` change the fields of the body, if that is an object.
    pub(crate) fn amended(mut self, amend: fn(&mut Fields)) -> Result<Self> {
        self.check_density()?;
        let body = self.http.body();
        if let Ok(mut fields) = serde_json::from_slice(if body.is_empty() { b"{}" } else { body }) {
            amend(&mut fields);
            self.set_body(serde_json::to_vec(&fields).map_err(MatrixError::internal)?.into());
        }
        Ok(self)
    }

    /// Parses the query alone.
    pub fn query<T: DeserializeOwned>(&self) -> Result<T> {
        Ok(Query::try_from_uri(self.http.uri()).map_err(MatrixError::invalid_param)?.0)
    }

    /// Parses the body as a browser's form, which is written like a query.
    pub fn form<T: DeserializeOwned>(&self) -> Result<T> {
        let uri = [b"/?", &self.http.body()[..]].concat();
        let uri = uri.try_into().map_err(MatrixError::invalid_param)?;
        Ok(Query::try_from_uri(&uri).map_err(MatrixError::invalid_param)?.0)
    }

    /// Parses the path's argument at `position`, counting from 0.
    pub fn path_arg<T: FromStr<Err: Display>>(&self, position: usize) -> Result<T> {
        self.path_args[position].parse().map_err(MatrixError::invalid_param)
    }

    /// Parses the body alone.
    pub fn json<T: DeserializeOwned>(&self) -> Result<T> {
        self.check_density()?;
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

    fn check_density(&self) -> Result<()> {
        if has_too_many_items(self.http.body()) {
            return Err(MatrixError::too_large("The body's lists have too many items"));
        }
        Ok(())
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
