//! Room tags, which are the content of a room's `m.tag` account data.

use ruma::{
    ID_MAX_BYTES, RoomId, UserId,
    api::client::tag::{create_tag::v3 as create, delete_tag::v3 as delete, get_tags::v3 as get},
    events::RoomAccountDataEventType,
};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use wade_account_data::{AccountData, Key};
use wade_http::{Incoming, Json, MatrixError, Result};

use crate::session::Session;

/// Clients may put fields of their own beside `order`, which ruma's type would drop.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Tags {
    tags: Map<String, Value>,
}

fn key(user: &UserId, room: &RoomId) -> Key {
    Key::in_room(user, room, RoomAccountDataEventType::Tag)
}

pub(crate) async fn get(
    account_data: AccountData,
    session: Session,
    request: get::Request,
) -> Result<Json<Tags>> {
    session.require_own(&request.user_id)?;
    account_data.get_as(&key(&session.user_id, &request.room_id)).await.map(Json)
}

pub(crate) async fn create(
    account_data: AccountData,
    session: Session,
    request: create::Request,
    incoming: Incoming,
) -> Result<create::Response> {
    let info: Map<_, _> = incoming.json()?;
    session.require_own(&request.user_id)?;
    if request.tag.len() > ID_MAX_BYTES {
        return Err(MatrixError::invalid_param("A tag's name may have at most 255 bytes"));
    }
    set(&account_data, (&session.user_id, &request.room_id), request.tag, info).await?;
    Ok(create::Response::new())
}

pub(crate) async fn set(
    account_data: &AccountData,
    (user, room): (&UserId, &RoomId),
    tag: String,
    info: Map<String, Value>,
) -> Result<()> {
    let insert = |tags: &mut Tags| {
        tags.tags.insert(tag, info.into());
        Ok(())
    };
    account_data.update(&key(user, room), insert).await
}

pub(crate) async fn delete(
    account_data: AccountData,
    session: Session,
    request: delete::Request,
) -> Result<delete::Response> {
    session.require_own(&request.user_id)?;
    let remove = |tags: &mut Tags| {
        tags.tags.remove(&request.tag);
        Ok(())
    };
    account_data.update(&key(&session.user_id, &request.room_id), remove).await?;
    Ok(delete::Response::new())
}
