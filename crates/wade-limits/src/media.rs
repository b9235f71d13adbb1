//! What files may cost, beside the sizes that the operator chooses under `[media]`.

use std::time::Duration;

use crate::{KIB, MIB, Rate};

/// What a file counts against a quota beside its bytes: its row, and the rest of its last block.
pub const FILE_OVERHEAD: u64 = 4 * KIB as u64;

/// A file's name, and its content type.
pub const LABEL_BYTES: usize = 255;

/// What comes before the file in a multipart answer: its metadata and two sets of headers.
pub const MULTIPART_HEAD: usize = 32 * KIB;

/// A file may take any time while [`TRANSFER_STEP`] more of it arrives within each such period.
pub const TRANSFER_STALL: Duration = Duration::from_secs(60);

/// Counting any byte as progress would let a sender trickle for ever.
pub const TRANSFER_STEP: usize = 64 * KIB;

/// One user's uploads, and one user's downloads from other servers, that are being written to the
/// disk. The rest wait their turn.
pub const TRANSFERS_PER_USER: usize = 16;

/// Downloads from one server. It leaves most of our connections to that server for events, and
/// half of a user's transfers for other servers.
pub const DOWNLOADS_PER_SERVER: usize = 8;

/// Bytes that one user makes us fetch, so that one user cannot keep emptying the cache.
pub const FETCHED_BYTES: Rate =
    Rate::each("fetched_media_bytes", 2048 * MIB, Duration::from_hours(1));

/// URIs that one user has reserved and not yet uploaded to.
pub const RESERVATIONS_PER_USER: u64 = 32;

/// The specification's recommendation, which allows for a poor connection.
pub const RESERVATION_LIFETIME: Duration = Duration::from_hours(24);

/// The longest that a download waits for its upload.
pub const UPLOAD_WAIT: Duration = Duration::from_secs(60);

/// An image once it is decoded, with its decoder's buffers. It holds a progressive photograph of 25
/// megapixels in 4:2:2, which takes seven bytes a pixel.
pub const DECODED_IMAGE_BYTES: u64 = 168 * MIB as u64;

/// An image's width, and its height.
pub const IMAGE_SIDE: u32 = 32_768;

/// Images that are being decoded. A tiny file can take all of [`DECODED_IMAGE_BYTES`], so two at once
/// would be too much for a small server. Users take turns, and all other servers count as one.
pub const DECODERS: usize = 1;

/// Links that one user makes us visit. A preview that is in the cache costs nothing.
pub const PREVIEWS: Rate = Rate::each("link_previews", 120, Duration::from_mins(2));

/// Previews that are being made, each of which holds a page or an image in memory. The rest wait.
pub const PREVIEWS_AT_ONCE: usize = 16;

/// One user's share of [`PREVIEWS_AT_ONCE`].
pub const PREVIEWS_AT_ONCE_PER_USER: usize = 4;

/// For a page with its redirects, and as long again for its image.
pub const PREVIEW_TIMEOUT: Duration = Duration::from_secs(10);

/// Redirects that are followed to a page, or to its image.
pub const PREVIEW_REDIRECTS: usize = 5;

/// How much of a page is read. Large sites put hundreds of kilobytes of scripts before their tags.
pub const PREVIEW_PAGE_BYTES: u64 = MIB as u64;

/// A preview goes without an image that is larger.
pub const PREVIEW_IMAGE_BYTES: u64 = 4 * MIB as u64;

/// A link to preview, and each text in its preview.
pub const PREVIEW_TEXT_BYTES: usize = 2 * KIB;

/// Previews that are remembered.
pub const PREVIEWS_CACHED: usize = 2048;
