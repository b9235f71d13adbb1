//! Our users' files, for other servers.

use ruma::{
    api::federation::authenticated_media::{
        get_content::v1 as download, get_content_thumbnail::v1 as thumbnail,
    },
    media::default_download_timeout,
};
use wade_http::{Anyone, Incoming, MatrixError, Result};
use wade_media::{Media, MediaFile, MediaUri, Multipart, ThumbnailSize, Wanted};

use super::peer::Peer;

/// Where servers from before Matrix 1.11 ask.
pub(crate) const OLD_DOWNLOAD: &str = "/_matrix/media/v3/download/{server_name}/{media_id}";

pub(crate) async fn download(
    media: Media,
    _: Peer,
    request: download::Request,
) -> Result<Multipart> {
    let uri = MediaUri::new(media.server_name().clone(), request.media_id)?;
    let wanted = Wanted { uri, thumbnail: None, timeout: request.timeout_ms };
    media.get(wanted, None).await.map(Multipart)
}

pub(crate) async fn thumbnail(
    media: Media,
    _: Peer,
    request: thumbnail::Request,
) -> Result<Multipart> {
    let uri = MediaUri::new(media.server_name().clone(), request.media_id)?;
    let size = ThumbnailSize::at_least(request.width, request.height, request.method)?;
    let wanted = Wanted { uri, thumbnail: Some(size), timeout: request.timeout_ms };
    media.get(wanted, None).await.map(Multipart)
}

pub(crate) async fn old_download(media: Media, _: Anyone, request: Incoming) -> Result<MediaFile> {
    let [server_name, media_id] = request.path_args() else {
        unreachable!("the path has two arguments")
    };
    let server_name = server_name.parse().map_err(MatrixError::invalid_param)?;
    let uri = MediaUri::new(server_name, media_id.clone())?;
    let wanted = Wanted { uri, thumbnail: None, timeout: default_download_timeout() };
    media.get_unauthenticated(wanted, None).await
}
