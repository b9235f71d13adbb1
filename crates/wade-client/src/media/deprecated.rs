//! The endpoints from before Matrix 1.11, which serve files only if the operator allows it.

#![allow(deprecated, reason = "they are served for old clients")]

use ruma::{
    UInt, UserId,
    api::client::media::{
        get_content::v3 as download, get_content_as_filename::v3 as download_as,
        get_content_thumbnail::v3 as thumbnail, get_media_config::v3 as config,
    },
};
use wade_http::{Incoming, Result};
use wade_media::{FilePart, Media, MediaFile, MediaUri, ThumbnailSize, Wanted};

use crate::{lookups::Enquirer, session::Session};

pub(crate) async fn config(
    media: Media,
    _: Session,
    _: config::Request,
) -> Result<config::Response> {
    Ok(config::Response::new(UInt::new_saturating(media.settings().max_file_bytes)))
}

pub(crate) async fn download(
    media: Media,
    caller: Enquirer,
    request: download::Request,
    raw: Incoming,
) -> Result<FilePart> {
    let uri = MediaUri::new(request.server_name, request.media_id)?;
    let wanted = Wanted { uri, thumbnail: None, timeout: request.timeout_ms };
    media
        .get_unauthenticated(wanted, fetching_for(&caller, request.allow_remote))
        .await?
        .part(raw.http().headers())
        .await
}

pub(crate) async fn download_as(
    media: Media,
    caller: Enquirer,
    request: download_as::Request,
    raw: Incoming,
) -> Result<FilePart> {
    let uri = MediaUri::new(request.server_name, request.media_id)?;
    let wanted = Wanted { uri, thumbnail: None, timeout: request.timeout_ms };
    let file = media.get_unauthenticated(wanted, fetching_for(&caller, request.allow_remote));
    file.await?.named(&request.filename).part(raw.http().headers()).await
}

pub(crate) async fn thumbnail(
    media: Media,
    caller: Enquirer,
    request: thumbnail::Request,
) -> Result<MediaFile> {
    let uri = MediaUri::new(request.server_name, request.media_id)?;
    let size = ThumbnailSize::at_least(request.width, request.height, request.method)?;
    let wanted = Wanted { uri, thumbnail: Some(size), timeout: request.timeout_ms };
    media.get_unauthenticated(wanted, fetching_for(&caller, request.allow_remote)).await
}

/// The user on whose behalf another server may be asked. An anonymous caller gets only our own files.
fn fetching_for(caller: &Enquirer, allow_remote: bool) -> Option<&UserId> {
    caller.user_id().filter(|_| allow_remote).map(AsRef::as_ref)
}
