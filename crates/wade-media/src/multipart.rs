//! Reading the file out of a `multipart/mixed` answer (RFC 2046, section 5.1.1) as it arrives.

use bytes::{Buf, Bytes, BytesMut};
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use memchr::memmem;
use ruma::api::error::ErrorCode;
use wade_http::{MatrixError, Result};
use wade_limits::media::MULTIPART_HEAD;

use crate::folder::Source;

/// The most headers that the file's part may have.
const MAX_HEADERS: usize = 32;

/// The bytes of an answer's second part. The first holds metadata, of which none is defined yet.
pub(crate) struct SecondPart<S> {
    source: S,
    /// What ends a part: a line break, two hyphens and the boundary.
    delimiter: Vec<u8>,
    buffer: BytesMut,
    has_ended: bool,
}

impl<S: Source> SecondPart<S> {
    /// Reads up to the start of the part's bytes, and returns its headers too.
    pub(crate) async fn open(content_type: &str, source: S) -> Result<(Self, HeaderMap)> {
        let mut parameters = content_type.split(';').filter_map(|it| it.trim().split_once('='));
        let boundary = parameters.find(|(name, _)| name.eq_ignore_ascii_case("boundary"));
        let delimiter = format!("\r\n--{}", boundary.ok_or_else(malformed)?.1.trim_matches('"'));
        // The first delimiter may come without its line break.
        let buffer = BytesMut::from("\r\n");
        let mut part = Self { source, delimiter: delimiter.into(), buffer, has_ended: false };
        loop {
            if let Some(headers) = part.take_head()? {
                return Ok((part, headers));
            }
            if part.buffer.len() > MULTIPART_HEAD {
                return Err(malformed());
            }
            part.read_more().await?;
        }
    }

    /// `None` if the second part's headers have not all arrived yet.
    fn take_head(&mut self) -> Result<Option<HeaderMap>> {
        let second = memmem::find_iter(&self.buffer, &self.delimiter).nth(1);
        let line = second.map(|at| at + self.delimiter.len());
        let start = line.and_then(|at| Some(at + memchr::memchr(b'\n', &self.buffer[at..])? + 1));
        let Some(start) = start else { return Ok(None) };

        let mut space = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let parsed = httparse::parse_headers(&self.buffer[start..], &mut space);
        let httparse::Status::Complete((length, headers)) = parsed.map_err(|_| malformed())? else {
            return Ok(None);
        };
        let headers = HeaderMap::from_iter(headers.iter().filter_map(|header| {
            Some((
                HeaderName::try_from(header.name).ok()?,
                HeaderValue::try_from(header.value).ok()?,
            ))
        }));
        self.buffer.advance(start + length);
        Ok(Some(headers))
    }

    /// An answer that ends before its last delimiter has been cut off.
    async fn read_more(&mut self) -> Result<()> {
        let chunk = self.source.chunk().await?.ok_or_else(malformed)?;
        self.buffer.extend_from_slice(&chunk);
        Ok(())
    }
}

impl<S: Source> Source for SecondPart<S> {
    async fn chunk(&mut self) -> Result<Option<Bytes>> {
        while !self.has_ended {
            if let Some(end) = memmem::find(&self.buffer, &self.delimiter) {
                self.has_ended = true;
                return Ok(Some(self.buffer.split_to(end).freeze()));
            }
            // The last bytes may be the start of the delimiter.
            let certain = self.buffer.len().saturating_sub(self.delimiter.len());
            if certain > 0 {
                return Ok(Some(self.buffer.split_to(certain).freeze()));
            }
            self.read_more().await?;
        }
        // Seeing the answer's end lets its connection be used again.
        self.source.chunk().await.ok();
        Ok(None)
    }
}

fn malformed() -> MatrixError {
    let message = "The other server's multipart answer is malformed";
    MatrixError::new(StatusCode::BAD_GATEWAY, ErrorCode::Unknown, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn read(answer: &[u8], chunk_size: usize) -> Result<Vec<u8>> {
        let kind = "multipart/mixed; boundary=\"b\"";
        let (mut part, headers) = SecondPart::open(kind, answer.chunks(chunk_size)).await?;
        assert_eq!(headers["content-type"], "text/plain");
        let mut file = Vec::new();
        while let Some(chunk) = part.chunk().await? {
            file.extend(chunk);
        }
        Ok(file)
    }

    #[tokio::test]
    async fn the_file_is_the_same_however_it_is_chunked_and_a_cut_answer_is_refused() {
        let answer =
            b"--b\r\n\r\n{}\r\n--b \r\nContent-Type: text/plain\r\n\r\n--b\r\n-\r\n\r\n--b--";
        for size in 1..answer.len() {
            assert_eq!(read(answer, size).await.unwrap(), b"--b\r\n-\r\n");
        }
        for length in 0..answer.len() - 2 {
            assert!(read(&answer[..length], 7).await.is_err());
        }
    }
}
