//! Making thumbnails (Client-Server API, "Thumbnails").

use std::{
    fmt,
    io::{self, BufReader, Cursor, Read, Seek},
    sync::Arc,
};

use bytes::Bytes;
use image::{
    DynamicImage, ImageDecoder, ImageError, ImageFormat, ImageReader, ImageResult, Limits,
    metadata::Orientation,
};
use ruma::{OwnedUserId, UInt, UserId, api::error::ErrorCode, media::Method};
use tokio::{sync::Semaphore, task};
use wade_http::{MatrixError, Result};
use wade_limits::media::{DECODED_IMAGE_BYTES, DECODERS, IMAGE_SIDE};
use wade_tasks::Turns;

use crate::{
    answer::MediaFile,
    folder::{Draft, Folder},
    labels::Labels,
};

/// The sides of the squares that are cropped, for avatars.
const SQUARES: [u32; 4] = [32, 96, 256, 640];

/// The boxes that an image is scaled to fit: the specification's, and one for dense screens.
const BOXES: [(u32, u32); 6] =
    [(32, 32), (96, 96), (320, 240), (640, 480), (800, 600), (1600, 1200)];

/// One of the few sizes that we make, so that callers cannot fill the cache with one image.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThumbnailSize {
    Cropped { side: u32 },
    Scaled { width: u32, height: u32 },
}

impl ThumbnailSize {
    /// The smallest that is as large as was asked for, or else the largest.
    pub fn at_least(width: UInt, height: UInt, method: Option<Method>) -> Result<Self> {
        let [width, height] = [width, height].map(|side| u32::try_from(side).unwrap_or(u32::MAX));
        if width == 0 || height == 0 {
            return Err(MatrixError::invalid_param("A thumbnail's sides must be positive"));
        }
        let square = SQUARES.into_iter().find(|&side| side >= width.max(height));
        let fitting = BOXES.into_iter().find(|it| it.0 >= width && it.1 >= height);
        let (width, height) = fitting.unwrap_or(BOXES[BOXES.len() - 1]);
        match (method.unwrap_or(Method::Scale), square) {
            (Method::Crop, Some(side)) => Ok(Self::Cropped { side }),
            (Method::Crop | Method::Scale, _) => Ok(Self::Scaled { width, height }),
            _ => Err(MatrixError::invalid_param("The method must be `crop` or `scale`")),
        }
    }

    /// The size that becomes this one when `orientation` is applied.
    fn before(self, orientation: Orientation) -> Self {
        use Orientation::{Rotate90, Rotate90FlipH, Rotate270, Rotate270FlipH};
        match (self, orientation) {
            (
                Self::Scaled { width, height },
                Rotate90 | Rotate270 | Rotate90FlipH | Rotate270FlipH,
            ) => Self::Scaled { width: height, height: width },
            _ => self,
        }
    }

    /// An image is never enlarged.
    fn apply(self, image: &DynamicImage) -> DynamicImage {
        let (full_width, full_height) = (image.width(), image.height());
        match self {
            Self::Scaled { width, height } => {
                image.thumbnail(width.min(full_width), height.min(full_height))
            }
            Self::Cropped { side } => {
                let short = full_width.min(full_height);
                let side = side.min(short);
                // Either step makes a copy, so the one that makes the smaller goes first.
                if full_width.max(full_height) > 8 * short {
                    let (x, y) = ((full_width - short) / 2, (full_height - short) / 2);
                    return image.crop_imm(x, y, short, short).thumbnail_exact(side, side);
                }
                let [width, height] = [full_width, full_height].map(|it| it * side / short);
                let small = image.thumbnail_exact(width, height);
                small.crop_imm((width - side) / 2, (height - side) / 2, side, side)
            }
        }
    }
}

/// Its name in the cache.
impl fmt::Display for ThumbnailSize {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Cropped { side } => write!(f, "crop-{side}"),
            Self::Scaled { width, height } => write!(f, "scale-{width}x{height}"),
        }
    }
}

pub(crate) struct Thumbnailer {
    folder: Folder,
    /// By user. All other callers share one queue.
    by_caller: Turns<Option<OwnedUserId>>,
    decoders: Arc<Semaphore>,
}

impl Thumbnailer {
    pub(crate) fn new(folder: Folder) -> Self {
        Self { folder, by_caller: Turns::new(1), decoders: Arc::new(Semaphore::new(DECODERS)) }
    }

    pub(crate) async fn make(
        &self,
        original: MediaFile,
        size: ThumbnailSize,
        user: Option<&UserId>,
    ) -> Result<Draft> {
        let turn = self.by_caller.take(user.map(ToOwned::to_owned)).await;
        let decoder = self.decoders.clone().acquire_owned().await.map_err(MatrixError::internal)?;
        let file = original.file.into_std().await;
        let shrinking = task::spawn_blocking(move || {
            // Held by the thread, which runs on even if the caller hangs up.
            let _turns = (turn, decoder);
            shrink(file, size)
        });
        let (bytes, format) = match shrinking.await {
            Ok(Ok(thumbnail)) => thumbnail,
            Ok(Err(ImageError::Limits(_))) => {
                return Err(MatrixError::too_large("The image is too large for a thumbnail"));
            }
            // A decoder that panics has met a malformed image too.
            Ok(Err(_)) | Err(_) => {
                return Err(MatrixError::bad_request(
                    ErrorCode::Unknown,
                    "That is not an image that we can read",
                ));
            }
        };
        let name = format!("thumbnail.{}", format.extensions_str()[0]);
        let labels = Labels::new(Some(format.to_mime_type()), Some(&name));
        self.folder.receive(&mut Some(Bytes::from(bytes)), labels).await
    }
}

/// The format is told from the bytes, and the size is checked before any pixel is decoded. Of an
/// animation only the first frame is read.
pub(crate) fn shrink(
    file: impl Read + Seek,
    size: ThumbnailSize,
) -> ImageResult<(Vec<u8>, ImageFormat)> {
    let mut limits = Limits::no_limits();
    limits.max_alloc = Some(DECODED_IMAGE_BYTES);
    (limits.max_image_width, limits.max_image_height) = (Some(IMAGE_SIDE), Some(IMAGE_SIDE));
    let mut file = BufReader::new(file);
    let coefficient_bytes = jpeg_coefficient_bytes(&mut file).unwrap_or(None);
    file.rewind()?;
    let frame_pixels = largest_webp_frame(&mut file)?;
    file.rewind()?;
    let mut reader = ImageReader::new(file).with_guessed_format()?;
    reader.limits(limits.clone());
    // Any other format may be transparent.
    let format = reader.format().filter(|it| *it == ImageFormat::Jpeg).unwrap_or(ImageFormat::Png);

    let beside_pixels =
        if reader.format() == Some(ImageFormat::Png) { Some(0) } else { coefficient_bytes };

    let mut decoder = reader.into_decoder()?;
    // A WebP frame is decoded before it is compared with the canvas, which may be far smaller.
    let pixel_bytes = decoder.total_bytes().max(3 * frame_pixels);
    // The other decoders keep the whole image in a form of their own as well, of up to twice its size.
    limits.reserve(pixel_bytes + beside_pixels.unwrap_or(2 * pixel_bytes))?;
    let orientation = decoder.orientation()?;
    let mut small = size.before(orientation).apply(&DynamicImage::from_decoder(decoder)?);
    small.apply_orientation(orientation);

    let mut encoded = Cursor::new(Vec::new());
    small.write_to(&mut encoded, format)?;
    Ok((encoded.into_inner(), format))
}

/// The pixels of the largest lossy frame in a WebP file, or zero for any other file. Any chunk that
/// looks like a frame counts, since the decoder does not always go by a chunk's name.
fn largest_webp_frame(file: &mut BufReader<impl Read + Seek>) -> io::Result<u64> {
    let mut position = 0;
    // The name of the chunk at `start`, where it ends, and its pixels.
    let mut chunk_at = |start: u64| -> io::Result<Option<([u8; 4], u64, u64)>> {
        file.seek_relative(start as i64 - position as i64)?;
        let mut head = Vec::new();
        position = start + file.by_ref().take(18).read_to_end(&mut head)? as u64;
        let Some((&name, rest)) = head.split_first_chunk() else { return Ok(None) };
        let Some((&size, data)) = rest.split_first_chunk() else { return Ok(None) };
        let side = |low, high| u64::from(u16::from_le_bytes([low, high]) & 0x3fff);
        let pixels = match *data {
            [_, _, _, 0x9d, 0x01, 0x2a, w0, w1, h0, h1] => side(w0, w1) * side(h0, h1),
            _ => 0,
        };
        let size = u64::from(u32::from_le_bytes(size)).next_multiple_of(2);
        Ok(Some((name, start + 8 + size, pixels)))
    };
    let (mut start, mut largest) = (12, 0);
    if chunk_at(0)?.is_none_or(|(name, ..)| name != *b"RIFF") {
        return Ok(0);
    }
    while let Some((name, end, pixels)) = chunk_at(start)? {
        largest = largest.max(pixels);
        // A frame of an animation has a header, perhaps a chunk of transparency, and the image.
        if name == *b"ANMF"
            && let Some((_, second, pixels)) = chunk_at(start + 24)?
        {
            largest = largest.max(pixels).max(chunk_at(second)?.map_or(0, |(.., pixels)| pixels));
        }
        start = end;
    }
    Ok(largest)
}

/// What a JPEG's decoder keeps beside the pixels, by the first frame header among its segments: nothing
/// for sequential coding, and two bytes a sample for progressive coding. `None` for any other file.
fn jpeg_coefficient_bytes(file: &mut BufReader<impl Read + Seek>) -> io::Result<Option<u64>> {
    let (mut start, mut head) = ([0; 2], [0; 4]);
    file.read_exact(&mut start)?;
    if start != [0xff, 0xd8] {
        return Ok(None);
    }
    loop {
        file.read_exact(&mut head)?;
        match head {
            [0xff, 0xc0 | 0xc1, ..] => return Ok(Some(0)),
            // The length is that for three components.
            [0xff, 0xc2, 0, 17] => {
                let mut frame = [0; 15];
                file.read_exact(&mut frame)?;
                let side = |at: usize| u64::from(u16::from_be_bytes([frame[at], frame[at + 1]]));
                // Each component has so many blocks of 64 samples, across and down, in each unit.
                let blocks = [7, 10, 13].map(|at| [frame[at] >> 4, frame[at] & 15].map(u64::from));
                let unit = |axis: usize| 8 * blocks.iter().fold(1, |most, it| it[axis].max(most));
                let units = side(3).div_ceil(unit(0)) * side(1).div_ceil(unit(1));
                return Ok(Some(2 * 64 * units * blocks.iter().map(|[x, y]| x * y).sum::<u64>()));
            }
            // Tables, metadata and comments.
            [0xff, 0xc4 | 0xdb | 0xdd | 0xe0..=0xef | 0xfe, high, low] => {
                file.seek_relative(i64::from(u16::from_be_bytes([high, low])) - 2)?;
            }
            _ => return Ok(None),
        }
    }
}
