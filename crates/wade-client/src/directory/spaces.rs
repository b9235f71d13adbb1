//! The rooms in a space.

use ruma::api::client::space::get_hierarchy::v1::Request;
use wade_directory::{Directory, Scope, SpacePage};
use wade_http::{Json, Result};
use wade_limits::directory::PAGE_ROOMS;

use crate::session::Session;

pub(crate) async fn hierarchy(
    directory: Directory,
    session: Session,
    request: Request,
) -> Result<Json<SpacePage>> {
    let scope = Scope {
        user: session.user_id,
        root: request.room_id,
        max_depth: request.max_depth.map_or(u64::MAX, u64::from),
        suggested_only: request.suggested_only,
    };
    let limit = request.limit.and_then(|limit| usize::try_from(limit).ok());
    let limit = limit.unwrap_or(PAGE_ROOMS).clamp(1, PAGE_ROOMS);
    Ok(Json(directory.walk(scope, request.from.as_deref(), limit).await?))
}
