//! Answers, which may run to hundreds of megabytes and so are streamed from the held events.

use std::{fmt::Display, io, iter};

use bytes::{Bytes, BytesMut};
use futures_util::{StreamExt, stream, stream::BoxStream};
use http::{Response, StatusCode, header};
use http_body_util::StreamBody;
use hyper::body::Frame;
use serde_json::{Value, json};

const CHUNK: usize = 64 * 1024;

pub(in crate::standins) type Body = StreamBody<BoxStream<'static, io::Result<Frame<Bytes>>>>;

/// A JSON object, in pieces that are not copied until they are sent.
pub(super) struct Reply {
    status: StatusCode,
    /// All of it but the closing brace.
    pieces: Vec<Bytes>,
}

/// A Matrix error.
pub(super) struct Refusal {
    status: StatusCode,
    pub(super) body: Value,
}

impl Refusal {
    pub(super) fn new(status: StatusCode, errcode: &str, why: impl Display) -> Self {
        Self { status, body: json!({ "errcode": errcode, "error": why.to_string() }) }
    }

    pub(super) fn bad_json(why: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "M_BAD_JSON", why)
    }

    pub(super) fn forbidden(why: impl Display) -> Self {
        Self::new(StatusCode::FORBIDDEN, "M_FORBIDDEN", why)
    }

    pub(super) fn not_found(why: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, "M_NOT_FOUND", why)
    }

    pub(super) fn unrecognized() -> Self {
        Self::new(StatusCode::NOT_FOUND, "M_UNRECOGNIZED", "stand-ins do not serve this")
    }
}

impl From<Refusal> for Reply {
    fn from(Refusal { status, body }: Refusal) -> Self {
        Self { status, ..body.into() }
    }
}

impl From<Value> for Reply {
    fn from(object: Value) -> Self {
        let mut text = object.to_string();
        text.pop();
        Self { status: StatusCode::OK, pieces: vec![text.into()] }
    }
}

impl Reply {
    /// Adds a field whose value is a list of ready-made JSON.
    pub(super) fn with_list(mut self, name: &str, items: Vec<Bytes>) -> Self {
        let comma = if self.pieces == ["{"] { "" } else { "," };
        self.pieces.push(format!(r#"{comma}"{name}":["#).into());
        for (nth, item) in items.into_iter().enumerate() {
            self.pieces.extend((nth > 0).then(|| Bytes::from_static(b",")));
            self.pieces.push(item);
        }
        self.pieces.push(Bytes::from_static(b"]"));
        self
    }

    pub(super) fn whole(self) -> Response<Body> {
        self.send(|length| length)
    }

    /// Promises the whole, and breaks off at the half.
    pub(super) fn cut_short(self) -> Response<Body> {
        self.send(|length| length / 2)
    }

    fn send(mut self, portion: fn(usize) -> usize) -> Response<Body> {
        self.pieces.push(Bytes::from_static(b"}"));
        let length: usize = self.pieces.iter().map(Bytes::len).sum();
        let mut left = portion(length);
        let is_cut = left < length;

        let mut pieces = self.pieces.into_iter();
        let chunks = iter::from_fn(move || {
            let mut chunk = BytesMut::with_capacity(left.min(CHUNK));
            while chunk.len() < left.min(CHUNK) {
                chunk.extend_from_slice(&pieces.next()?);
            }
            chunk.truncate(left);
            left -= chunk.len();
            (!chunk.is_empty()).then(|| Ok(Frame::data(chunk.freeze())))
        });
        let cut = stream::iter(is_cut.then_some(())).then(async |()| {
            // What has been written so far is flushed only when the body has nothing ready.
            tokio::task::yield_now().await;
            Err(io::ErrorKind::ConnectionAborted.into())
        });
        Response::builder()
            .status(self.status)
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::CONTENT_LENGTH, length)
            .body(StreamBody::new(stream::iter(chunks).chain(cut).boxed()))
            .expect("these headers are valid")
    }
}
