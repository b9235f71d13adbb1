//! The public room directory.

use std::sync::Arc;

use http::StatusCode;
use ruma::{
    RoomId,
    api::client::{
        directory::{
            get_public_rooms::v3 as list, get_public_rooms_filtered::v3 as search,
            get_room_visibility::v3 as get_visibility, set_room_visibility::v3 as set_visibility,
        },
        room::Visibility,
    },
    api::error::ErrorCode,
    events::TimelineEventType,
};
use wade_accounts::{Accounts, Role};
use wade_directory::{Directory, Page, Query};
use wade_graph::Draft;
use wade_http::{Anyone, Json, MatrixError, Result};
use wade_rooms::{Room, Rooms};

use crate::{Settings, lookups::Enquirer, session::Session};

pub(crate) async fn list(
    (directory, settings): (Directory, Arc<Settings>),
    enquirer: Enquirer,
    list::Request { server, limit, since, .. }: list::Request,
) -> Result<Json<Page>> {
    if enquirer.user_id().is_none() && !settings.has_public_directory {
        let why = "Log in to see the directory";
        return Err(MatrixError::new(StatusCode::UNAUTHORIZED, ErrorCode::MissingToken, why));
    }
    if enquirer.user_id().is_none()
        && server.as_ref().is_some_and(|server| *server != settings.server_name)
    {
        return Err(MatrixError::forbidden("Log in to see another server's directory"));
    }
    let query = Query { limit, since, ..Query::default() };
    Ok(Json(directory.published(server.as_deref(), query).await?))
}

pub(crate) async fn search(
    directory: Directory,
    _: Session,
    search::Request { server, limit, since, filter, room_network, .. }: search::Request,
) -> Result<Json<Page>> {
    let query = Query { limit, since, filter, network: room_network };
    Ok(Json(directory.published(server.as_deref(), query).await?))
}

pub(crate) async fn get_visibility(
    (directory, rooms): (Directory, Rooms),
    _: Anyone,
    request: get_visibility::Request,
) -> Result<get_visibility::Response> {
    let is_published = directory.is_published(find(&rooms, &request.room_id)?.id()).await?;
    let visibility = if is_published { Visibility::Public } else { Visibility::Private };
    Ok(get_visibility::Response::new(visibility))
}

/// As in Synapse, it is for those who may set the room's canonical alias, and for the server's admins.
pub(crate) async fn set_visibility(
    (directory, rooms, accounts): (Directory, Rooms, Accounts),
    session: Session,
    request: set_visibility::Request,
) -> Result<set_visibility::Response> {
    let room = find(&rooms, &request.room_id)?;
    let alias = Draft {
        sender: session.user_id.clone(),
        kind: TimelineEventType::RoomCanonicalAlias,
        state_key: Some(String::new()),
        content: [].into(),
    };
    if accounts.role(&session.user_id).await? != Role::Admin {
        room.build(alias).await?;
    }
    match request.visibility {
        Visibility::Public => directory.publish(room.id(), &session.user_id).await?,
        Visibility::Private => directory.unpublish(room.id()).await?,
        _ => return Err(MatrixError::invalid_param("`visibility` is `public` or `private`")),
    }
    Ok(set_visibility::Response::new())
}

fn find(rooms: &Rooms, id: &RoomId) -> Result<Room> {
    rooms.get(id).ok_or_else(|| MatrixError::not_found("No such room"))
}
