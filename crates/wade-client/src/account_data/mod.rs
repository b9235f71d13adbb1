//! Account data ("Client Config" in the specification), and the room tags that are kept in it.

pub(crate) mod tags;

use http::StatusCode;
use ruma::{
    api::{
        client::config::{
            get_global_account_data::v3 as get_global, get_room_account_data::v3 as get_in_room,
            set_global_account_data::v3 as set_global, set_room_account_data::v3 as set_in_room,
        },
        error::ErrorCode,
    },
    events::RoomAccountDataEventType,
};
use serde_json::{
    Map,
    value::{RawValue, to_raw_value},
};
use wade_account_data::{AccountData, Key};
use wade_http::{Json, MatrixError, Result};
use wade_push::PushRulesContent;

use crate::session::Session;

pub(crate) async fn get_global(
    account_data: AccountData,
    session: Session,
    request: get_global::Request,
) -> Result<Json<Box<RawValue>>> {
    session.require_own(&request.user_id)?;
    let stored = account_data.get(&Key::global(&request.user_id, &request.event_type)).await?;
    if request.event_type == PushRulesContent::TYPE {
        let rules = PushRulesContent::new(&request.user_id, stored.as_deref());
        return to_raw_value(&rules).map(Json).map_err(MatrixError::internal);
    }
    found(stored)
}

pub(crate) async fn get_in_room(
    account_data: AccountData,
    session: Session,
    request: get_in_room::Request,
) -> Result<Json<Box<RawValue>>> {
    session.require_own(&request.user_id)?;
    let key = Key::in_room(&request.user_id, &request.room_id, request.event_type);
    found(account_data.get(&key).await?)
}

pub(crate) async fn set_global(
    account_data: AccountData,
    session: Session,
    request: set_global::Request,
) -> Result<set_global::Response> {
    session.require_own(&request.user_id)?;
    let content = checked(&request.event_type.to_string(), request.data.into_json())?;
    account_data.set(&Key::global(&request.user_id, request.event_type), content).await?;
    Ok(set_global::Response::new())
}

pub(crate) async fn set_in_room(
    account_data: AccountData,
    session: Session,
    request: set_in_room::Request,
) -> Result<set_in_room::Response> {
    session.require_own(&request.user_id)?;
    let content = checked(&request.event_type.to_string(), request.data.into_json())?;
    let key = Key::in_room(&request.user_id, &request.room_id, request.event_type);
    account_data.set(&key, content).await?;
    Ok(set_in_room::Response::new())
}

fn found(content: Option<Box<RawValue>>) -> Result<Json<Box<RawValue>>> {
    content.map(Json).ok_or_else(|| MatrixError::not_found("No account data of that type"))
}

/// Content must be an object, and the types that the server controls have endpoints of their own
/// (Client Config, "Server Behaviour").
fn checked(event_type: &str, content: Box<RawValue>) -> Result<Box<RawValue>> {
    if event_type == RoomAccountDataEventType::FullyRead.to_string()
        || event_type == PushRulesContent::TYPE.to_string()
    {
        let why = format!("`{event_type}` cannot be set through this endpoint");
        return Err(MatrixError::new(StatusCode::METHOD_NOT_ALLOWED, ErrorCode::BadJson, why));
    }
    serde_json::from_str::<Map<_, _>>(content.get()).map_err(MatrixError::bad_json)?;
    Ok(content)
}
