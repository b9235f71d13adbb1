//! Sending a file to a client or to another server.

use axum::{body::Body, response::Response};
use bytes::{Bytes, BytesMut};
use futures_util::{Stream, StreamExt, stream};
use http::header;
use rand::distr::{Alphanumeric, SampleString};
use tokio::{
    fs::File,
    io::{self, AsyncReadExt},
};
use wade_http::{MatrixError, Reply, Result};

use crate::labels::Labels;

/// How much of a file is read at a time. A slow reader keeps about this much in our memory.
const CHUNK_BYTES: usize = 32 << 10;

/// Keeps a browser from running anything in the file (Client-Server API, "Content repository").
const CONTENT_SECURITY_POLICY: &str = "sandbox; default-src 'none'; script-src 'none'; \
    plugin-types application/pdf; style-src 'unsafe-inline'; media-src 'self'; object-src 'self';";

/// An open file, which is streamed as it is. It stays readable even if the cache evicts it.
pub struct MediaFile {
    pub(crate) file: File,
    pub(crate) size: u64,
    pub(crate) labels: Labels,
}

impl MediaFile {
    /// Offers it under another name than its sender chose.
    pub fn named(self, filename: &str) -> Self {
        Self { labels: Labels::new(self.labels.content_type.as_deref(), Some(filename)), ..self }
    }
}

impl Reply for MediaFile {
    fn render(self) -> Result<Response> {
        Response::builder()
            .header(header::CONTENT_TYPE, self.labels.content_type())
            .header(header::CONTENT_DISPOSITION, self.labels.content_disposition())
            .header(header::CONTENT_LENGTH, self.size)
            .header(header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
            .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
            .header("cross-origin-resource-policy", "cross-origin")
            .header(header::CACHE_CONTROL, "private, max-age=86400, immutable")
            .body(Body::from_stream(chunks(self.file)))
            .map_err(MatrixError::internal)
    }
}

/// A file after its metadata, as another server expects it (Server-Server API, "Content Repository").
pub struct Multipart(pub MediaFile);

impl Reply for Multipart {
    fn render(self) -> Result<Response> {
        let MediaFile { file, size, labels } = self.0;
        let boundary = Alphanumeric.sample_string(&mut rand::rng(), 32);
        let head = format!(
            "--{boundary}\r\nContent-Type: application/json\r\n\r\n{{}}\r\n\
             --{boundary}\r\nContent-Type: {}\r\nContent-Disposition: {}\r\n\r\n",
            labels.content_type(),
            labels.content_disposition(),
        );
        let tail = format!("\r\n--{boundary}--\r\n");
        let length = size + (head.len() + tail.len()) as u64;
        let [head, tail] = [head, tail].map(|text| stream::iter([Ok(Bytes::from(text))]));
        Response::builder()
            .header(header::CONTENT_TYPE, format!("multipart/mixed; boundary={boundary}"))
            .header(header::CONTENT_LENGTH, length)
            .body(Body::from_stream(head.chain(chunks(file)).chain(tail)))
            .map_err(MatrixError::internal)
    }
}

fn chunks(file: File) -> impl Stream<Item = io::Result<Bytes>> {
    stream::try_unfold(file, |mut file| async move {
        let mut chunk = BytesMut::with_capacity(CHUNK_BYTES);
        Ok((file.read_buf(&mut chunk).await? > 0).then(|| (chunk.freeze(), file)))
    })
}
