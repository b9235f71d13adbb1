//! Sending a file to a client or to another server.

use std::ops::RangeInclusive;

use axum::{body::Body, response::Response};
use bytes::{Bytes, BytesMut};
use futures_util::{Stream, StreamExt, stream};
use http::{HeaderMap, HeaderValue, StatusCode, header, response::Builder};
use http_range_header::parse_range_header;
use rand::distr::{Alphanumeric, SampleString};
use tokio::{
    fs::File,
    io::{self, AsyncRead, AsyncReadExt, AsyncSeekExt, SeekFrom},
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

    /// The part that a request with these `headers` asks for. As RFC 9110 allows, it is all of the file
    /// unless they name one range that can be served. We give out nothing that `If-Range` could match.
    pub async fn part(mut self, headers: &HeaderMap) -> Result<FilePart> {
        let range = |header: &HeaderValue| {
            let ranges =
                parse_range_header(header.to_str().ok()?).ok()?.validate(self.size).ok()?;
            let [range]: [_; 1] = ranges.try_into().ok()?;
            Some(range).filter(|range| *range.end() < self.size)
        };
        let range = headers
            .get(header::RANGE)
            .filter(|_| !headers.contains_key(header::IF_RANGE))
            .and_then(range);
        if let Some(range) = &range {
            self.file.seek(SeekFrom::Start(*range.start())).await.map_err(MatrixError::internal)?;
        }
        Ok(FilePart { whole: self, range })
    }

    fn head(&self, length: u64) -> Builder {
        Response::builder()
            .header(header::CONTENT_TYPE, self.labels.content_type())
            .header(header::CONTENT_DISPOSITION, self.labels.content_disposition())
            .header(header::CONTENT_LENGTH, length)
            .header(header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
            .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
            .header("cross-origin-resource-policy", "cross-origin")
            .header(header::CACHE_CONTROL, "private, max-age=86400, immutable")
    }
}

impl Reply for MediaFile {
    fn render(self) -> Result<Response> {
        self.head(self.size)
            .body(Body::from_stream(chunks(self.file)))
            .map_err(MatrixError::internal)
    }
}

/// A file or a range of it, so that a player can seek and a download can resume.
pub struct FilePart {
    whole: MediaFile,
    range: Option<RangeInclusive<u64>>,
}

impl Reply for FilePart {
    fn render(self) -> Result<Response> {
        let Self { whole, range } = self;
        let length = range.as_ref().map_or(whole.size, |range| range.end() - range.start() + 1);
        let mut head = whole.head(length).header(header::ACCEPT_RANGES, "bytes");
        if let Some((first, last)) = range.map(RangeInclusive::into_inner) {
            let range = format!("bytes {first}-{last}/{}", whole.size);
            head = head.status(StatusCode::PARTIAL_CONTENT).header(header::CONTENT_RANGE, range);
        }
        head.body(Body::from_stream(chunks(whole.file.take(length)))).map_err(MatrixError::internal)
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

fn chunks(file: impl AsyncRead + Unpin) -> impl Stream<Item = io::Result<Bytes>> {
    stream::try_unfold(file, |mut file| async move {
        let mut chunk = BytesMut::with_capacity(CHUNK_BYTES);
        Ok((file.read_buf(&mut chunk).await? > 0).then(|| (chunk.freeze(), file)))
    })
}
