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

/// An image once it is decoded, with its decoder's buffers. It holds a photograph of 50 megapixels.
pub const DECODED_IMAGE_BYTES: u64 = 144 * MIB as u64;

/// An image's width, and its height.
pub const IMAGE_SIDE: u32 = 32_768;

/// Images that are being decoded. A tiny file can take all of [`DECODED_IMAGE_BYTES`], so two at once
/// would be too much for a small server. Users take turns, and all other servers count as one.
pub const DECODERS: usize = 1;
