//! What a handler may answer with.

use axum::{body::Body, response::Response};
use http::{HeaderValue, StatusCode, header};
use ruma::api::{OutgoingResponse, OutgoingResponseExt};
use serde::Serialize;
use wade_graph::escaping::Rewriter;

use crate::{MatrixError, Result};

const JSON: &str = "application/json";

/// A way of compressing an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coding {
    Zstd,
    Gzip,
}

impl Coding {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Zstd => "zstd",
            Self::Gzip => "gzip",
        }
    }
}

/// A ruma response, a [`Json`] value or a [`JsonStream`](crate::JsonStream).
pub trait Reply: Sized {
    fn render(self) -> Result<Response>;

    /// For a caller that accepts a coding. Only answers that may be long are worth compressing.
    fn render_compressed(self, _: Coding) -> Result<Response> {
        self.render()
    }
}

impl<T: OutgoingResponse> Reply for T {
    fn render(self) -> Result<Response> {
        let response = self.try_into_http_response::<Vec<u8>>().map_err(MatrixError::internal)?;
        let is_json = response.headers().get(header::CONTENT_TYPE).is_some_and(|kind| kind == JSON);
        Ok(response.map(|body| if is_json { unescaped(body) } else { body }.into()))
    }
}

/// An answer that ruma has no type for, such as one with our own fields.
#[derive(Debug)]
pub struct Json<T>(pub T);

impl<T: Serialize> Reply for Json<T> {
    fn render(self) -> Result<Response> {
        let json = serde_json::to_vec(&self.0).map_err(MatrixError::internal)?;
        Ok(json_response(unescaped(json).into()))
    }
}

/// A successful answer whose status need not be 200.
#[derive(Debug)]
pub struct WithStatus<T>(pub StatusCode, pub T);

impl<T: Reply> Reply for WithStatus<T> {
    fn render(self) -> Result<Response> {
        let mut response = self.1.render()?;
        *response.status_mut() = self.0;
        Ok(response)
    }
}

/// JSON is [unescaped](wade_graph::escaping) as it leaves.
pub(crate) fn unescaped(json: Vec<u8>) -> Vec<u8> {
    Rewriter::unescaping().rewrite(json)
}

pub(crate) fn json_response(body: Body) -> Response {
    let mut response = Response::new(body);
    let json = HeaderValue::from_static(JSON);
    response.headers_mut().insert(header::CONTENT_TYPE, json);
    response
}
