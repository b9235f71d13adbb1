//! Taking over another homeserver's files. It is for a stopped server.

use std::{
    fs::{self, File},
    io,
    path::Path,
};

use sha2::{Digest, Sha256};
use wade_store::media::MediaRecord;

use crate::{Labels, MediaUri, folder::path_of};

/// Copies a file into the media `folder`, where it survives a power cut, and describes it. This blocks.
///
/// The copy is named after its URI, so one that an interrupted import has left is overwritten.
pub fn copy_into(
    folder: &Path,
    mut original: File,
    uri: &MediaUri,
    Labels { content_type, filename }: Labels,
    last_used: u64,
) -> io::Result<MediaRecord> {
    let file = hex::encode(&Sha256::digest(uri.to_mxc().as_str())[..16]);
    let path = path_of(folder, &file);
    let parent = path.parent().ok_or(io::ErrorKind::NotFound)?;
    // The subfolder and the root may be new too.
    let folders_to_sync = if parent.is_dir() { 1 } else { 3 };
    fs::create_dir_all(parent)?;
    let mut copy = File::create(&path)?;
    let size = io::copy(&mut original, &mut copy)?;
    copy.sync_all()?;
    for folder in parent.ancestors().take(folders_to_sync).filter(|it| it.is_dir()) {
        File::open(folder)?.sync_all()?;
    }
    Ok(MediaRecord { key: uri.original(), file, size, content_type, filename, last_used })
}
