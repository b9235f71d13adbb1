//! The content repository.

pub(crate) mod deprecated;
pub(crate) mod previews;

use ruma::{
    MilliSecondsSinceUnixEpoch, UInt,
    api::client::{
        authenticated_media::{
            get_content::v1 as download, get_content_as_filename::v1 as download_as,
            get_content_thumbnail::v1 as thumbnail, get_media_config::v1 as config,
        },
        media::{
            create_content::v3 as upload, create_content_async::v3 as upload_reserved,
            create_mxc_uri::v1 as reserve,
        },
    },
    serde::JsonObject,
};
use wade_accounts::{Accounts, Sessions};
use wade_http::{Incoming, Json, Result, UnreadBody};
use wade_media::{FilePart, Labels, Media, MediaFile, MediaUri, ThumbnailSize, Wanted};

use crate::session::Session;

pub(crate) async fn upload(
    (media, sessions, accounts): (Media, Sessions, Accounts),
    session: Session,
    request: upload::Request,
    body: UnreadBody,
) -> Result<upload::Response> {
    let labels = Labels::new(request.content_type.as_deref(), request.filename.as_deref());
    let check_user = session.confirm_good_standing(&sessions, &accounts);
    let uri = media.uploads().add(&session.user_id, labels, body, check_user).await?;
    Ok(upload::Response::new(uri.to_mxc()))
}

pub(crate) async fn reserve(
    media: Media,
    session: Session,
    _: reserve::Request,
) -> Result<reserve::Response> {
    let (uri, expires) = media.uploads().reserve(&session.user_id).await?;
    let mut response = reserve::Response::new(uri.to_mxc());
    response.unused_expires_at = Some(MilliSecondsSinceUnixEpoch(UInt::new_saturating(expires)));
    Ok(response)
}

pub(crate) async fn upload_reserved(
    (media, sessions, accounts): (Media, Sessions, Accounts),
    session: Session,
    request: upload_reserved::Request,
    body: UnreadBody,
) -> Result<Json<JsonObject>> {
    let labels = Labels::new(request.content_type.as_deref(), request.filename.as_deref());
    let check_user = session.confirm_good_standing(&sessions, &accounts);
    let uri = MediaUri::new(request.server_name, request.media_id)?;
    media.uploads().complete(&uri, &session.user_id, labels, body, check_user).await?;
    Ok(Json(JsonObject::new()))
}

pub(crate) async fn config(
    media: Media,
    _: Session,
    _: config::Request,
) -> Result<config::Response> {
    Ok(config::Response::new(UInt::new_saturating(media.settings().max_file_bytes)))
}

pub(crate) async fn download(
    media: Media,
    session: Session,
    request: download::Request,
    raw: Incoming,
) -> Result<FilePart> {
    let uri = MediaUri::new(request.server_name, request.media_id)?;
    let wanted = Wanted { uri, thumbnail: None, timeout: request.timeout_ms };
    media.get(wanted, Some(&session.user_id)).await?.part(raw.http().headers()).await
}

pub(crate) async fn download_as(
    media: Media,
    session: Session,
    request: download_as::Request,
    raw: Incoming,
) -> Result<FilePart> {
    let uri = MediaUri::new(request.server_name, request.media_id)?;
    let wanted = Wanted { uri, thumbnail: None, timeout: request.timeout_ms };
    let file = media.get(wanted, Some(&session.user_id)).await?;
    file.named(&request.filename).part(raw.http().headers()).await
}

pub(crate) async fn thumbnail(
    media: Media,
    session: Session,
    request: thumbnail::Request,
) -> Result<MediaFile> {
    let uri = MediaUri::new(request.server_name, request.media_id)?;
    let size = ThumbnailSize::at_least(request.width, request.height, request.method)?;
    let wanted = Wanted { uri, thumbnail: Some(size), timeout: request.timeout_ms };
    media.get(wanted, Some(&session.user_id)).await
}
