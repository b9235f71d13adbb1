//! What a file's sender says that it is. None of it can be trusted.

use http::{HeaderMap, header};
use ruma::http_headers::{ContentDisposition, ContentDispositionType};
use wade_limits::media::LABEL_BYTES;

/// The types that no browser runs as a script (Client-Server API, "Serving inline content").
const INLINE_TYPES: &[&str] = &[
    "application/json",
    "application/ld+json",
    "audio/aac",
    "audio/flac",
    "audio/mp4",
    "audio/mpeg",
    "audio/ogg",
    "audio/wav",
    "audio/wave",
    "audio/webm",
    "audio/x-flac",
    "audio/x-pn-wav",
    "audio/x-wav",
    "image/apng",
    "image/avif",
    "image/gif",
    "image/jpeg",
    "image/png",
    "image/webp",
    "text/css",
    "text/csv",
    "text/plain",
    "video/mp4",
    "video/ogg",
    "video/quicktime",
    "video/webm",
];

/// A content type and a file name, each short and safe in a header.
#[derive(Clone, Debug, Default)]
pub struct Labels {
    pub(crate) content_type: Option<String>,
    pub(crate) filename: Option<String>,
}

impl Labels {
    /// A content type that is unfit for a header is left out. A file name loses its folders and its
    /// control characters, and if it is too long, its start.
    pub fn new(content_type: Option<&str>, filename: Option<&str>) -> Self {
        // Browsers take the last of several types that are separated by commas.
        let is_fit = |kind: &&str| {
            (1..=LABEL_BYTES).contains(&kind.len())
                && kind.bytes().all(|byte| matches!(byte, b' '..=b'~') && byte != b',')
        };
        let filename = filename.and_then(|path| path.rsplit(['/', '\\']).next()).map(|name| {
            let name = name.replace(char::is_control, "");
            name[name.ceil_char_boundary(name.len().saturating_sub(LABEL_BYTES))..].to_owned()
        });
        Self {
            content_type: content_type.map(without_lists).filter(is_fit).map(str::to_owned),
            filename: filename.filter(|name| !name.trim_matches('.').is_empty()),
        }
    }

    pub(crate) fn from_headers(headers: &HeaderMap) -> Self {
        let disposition = headers.get(header::CONTENT_DISPOSITION);
        let disposition =
            disposition.and_then(|it| ContentDisposition::try_from(it.as_bytes()).ok());
        let content_type = headers.get(header::CONTENT_TYPE).and_then(|it| it.to_str().ok());
        Self::new(content_type, disposition.and_then(|it| it.filename).as_deref())
    }

    pub(crate) fn content_type(&self) -> &str {
        self.content_type.as_deref().unwrap_or("application/octet-stream")
    }

    pub(crate) fn content_disposition(&self) -> String {
        let essence = self.content_type().split(';').next().unwrap_or_default().trim();
        let kind = match INLINE_TYPES.iter().any(|safe| safe.eq_ignore_ascii_case(essence)) {
            true => ContentDispositionType::Inline,
            false => ContentDispositionType::Attachment,
        };
        ContentDisposition::new(kind).with_filename(self.filename.clone()).to_string()
    }
}

/// A type such as `video/webm; codecs="vp8,opus"` loses only its parameters. Browsers' recorders leave
/// out the quotes, and without a slash no second type can follow.
fn without_lists(kind: &str) -> &str {
    let Some((essence, parameters)) = kind.split_once(';') else { return kind };
    let has_any = parameters.contains(',') && !parameters.contains('/')
        || kind.split('"').skip(1).step_by(2).any(|quoted| quoted.contains(','));
    if has_any { essence } else { kind }
}
