//! Telling whether some bytes are an image, without decoding it.

use std::io::Cursor;

use bytes::Bytes;
use image::{ImageReader, Limits};
use tokio::task;
use wade_limits::media::PREVIEW_IMAGE_BYTES;

/// An image in a format that we can make thumbnails of, and that holds no scripts as SVG can.
pub(super) struct Picture {
    pub bytes: Bytes,
    pub content_type: &'static str,
    pub width: u32,
    pub height: u32,
}

impl Picture {
    /// The format is told from the bytes. A decoder that panics has met something malformed.
    pub(super) async fn recognize(bytes: Bytes) -> Option<Self> {
        task::spawn_blocking(|| Self::read_header(bytes)).await.ok()?
    }

    fn read_header(bytes: Bytes) -> Option<Self> {
        let mut reader = ImageReader::new(Cursor::new(&bytes)).with_guessed_format().ok()?;
        let mut limits = Limits::no_limits();
        // A header can hold compressed metadata.
        limits.max_alloc = Some(PREVIEW_IMAGE_BYTES);
        reader.limits(limits);
        let content_type = reader.format()?.to_mime_type();
        let (width, height) = reader.into_dimensions().ok()?;
        Some(Self { bytes, content_type, width, height })
    }
}
