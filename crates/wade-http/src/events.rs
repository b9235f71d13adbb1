//! Answers that go on for as long as the caller listens.

use std::convert::Infallible;

use axum::{body::Body, response::Response};
use bytes::Bytes;
use futures_util::stream;
use http::{HeaderValue, header};
use tokio::sync::mpsc;
use wade_graph::escaping::Rewriter;

use crate::{Reply, Result};

/// Server-sent events, each chunk of which is to reach the caller at once.
pub struct EventStream(pub mpsc::Receiver<Bytes>);

impl Reply for EventStream {
    fn render(mut self) -> Result<Response> {
        let mut rewriter = Rewriter::unescaping();
        let chunks = stream::poll_fn(move |context| {
            let chunk = self.0.poll_recv(context);
            chunk.map(|chunk| chunk.map(|chunk| Ok::<_, Infallible>(rewriter.rewrite(chunk))))
        });
        let mut response = Response::new(Body::from_stream(chunks));
        let headers = response.headers_mut();
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("text/event-stream"));
        headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store, no-transform"));
        // Otherwise nginx waits for its buffer to fill.
        headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
        Ok(response)
    }
}
