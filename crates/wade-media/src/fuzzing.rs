//! This crate's parsers, for the fuzzer.

use std::{io::Cursor, slice::Chunks};

use bytes::Bytes;
use futures_util::FutureExt;
use http::HeaderValue;
use wade_http::Result;

use crate::{Labels, ThumbnailSize, folder::Source, multipart::SecondPart, thumbnail::shrink};

/// Reads `input` as another server's multipart answer, and as an image.
pub fn parse(input: &[u8]) {
    let [at_once, bit_by_bit] = [usize::MAX, 3].map(|size| file_in(input.chunks(size)));
    assert_eq!(at_once, bit_by_bit, "how an answer is cut into chunks must not matter");

    let size = match input.len() % 2 {
        0 => ThumbnailSize::Cropped { side: 32 },
        _ => ThumbnailSize::Scaled { width: 32, height: 32 },
    };
    shrink(Cursor::new(input), size).ok();
}

fn file_in(answer: Chunks<'_, u8>) -> Option<Vec<u8>> {
    let opening = SecondPart::open("multipart/mixed; boundary=b", answer);
    let (mut part, headers) = opening.now_or_never()?.ok()?;
    let labels = Labels::from_headers(&headers);
    for label in [labels.content_type(), &labels.content_disposition()] {
        assert!(HeaderValue::from_str(label).is_ok(), "{label:?} is unfit for a header");
    }
    let mut file = Vec::new();
    while let Some(chunk) = part.chunk().now_or_never()?.ok()? {
        file.extend(chunk);
    }
    Some(file)
}

impl Source for Chunks<'_, u8> {
    async fn chunk(&mut self) -> Result<Option<Bytes>> {
        Ok(self.next().map(Bytes::copy_from_slice))
    }
}
