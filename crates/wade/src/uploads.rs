//! Users' uploads, which are the one lasting thing that is not in the database.

use std::{fs, path::Path};

use anyhow::{Result, ensure};
use wade_media::{Settings, path_of};
use wade_store::media::UploadedFile;

use crate::data_dir::DataDir;

/// Fails unless the media folder is the one that goes with the database. `uploads` begins with the newest.
///
/// Another process's folder, or one that is not mounted, lacks most uploads, and an old copy lacks the
/// newest. Any other file that has gone does not keep the rest from being served.
pub(crate) fn check(media: &Settings, uploads: &[UploadedFile]) -> Result<()> {
    let uploads = Vec::from_iter(uploads.iter().filter(|(_, time)| *time > media.lost_until));
    let is_missing = |(file, _): &UploadedFile| !path_of(&media.folder, file).is_file();
    let Some(newest @ (_, time)) = uploads.first() else { return Ok(()) };
    ensure!(
        !is_missing(newest)
            && uploads.iter().filter(|it| is_missing(it)).count() * 2 <= uploads.len(),
        "the media folder {} lacks uploads that the database lists; make `media.dir` the folder that has them, \
         which all of a server's processes must share, or copy them there; \
         if they are lost for good, set `media.lost_until = {time}`",
        media.folder.display()
    );
    Ok(())
}

/// Copies from one media folder to another what that lacks. Gives how many uploads neither has.
/// New files and folders get the owner of `owner`.
pub(crate) fn copy(
    uploads: &[UploadedFile],
    from: &Path,
    to: &Path,
    owner: &DataDir,
) -> Result<usize> {
    let mut missing = 0;
    for (file, _) in uploads {
        let (original, copy) = (path_of(from, file), path_of(to, file));
        // A file never changes, and has its name only once it is whole.
        if copy.try_exists()? {
            continue;
        }
        if original.try_exists()? {
            owner.create_at(&copy, |draft| Ok(fs::copy(&original, draft).map(drop)?))?;
        } else {
            missing += 1;
        }
    }
    Ok(missing)
}
