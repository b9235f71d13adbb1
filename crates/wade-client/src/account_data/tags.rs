//! Room tags, which are the content of a room's `m.tag` account data.

use ruma::{
    ID_MAX_BYTES, RoomId,
    api::{
        Metadata,
        client::tag::{create_tag::v3 as create, delete_tag::v3 as delete, get_tags::v3 as get},
        path_builder::PathBuilder,
    },
    events::RoomAccountDataEventType,
};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use wade_account_data::{AccountData, Key};
use wade_http::{Incoming, Json, MatrixError, Result, Routes};

use crate::{services::Services, session::Session};

pub(super) fn routes(routes: Routes<Services>) -> Routes<Services> {
    let paths = create::Request::PATH_BUILDER.all_paths();
    paths.fold(routes.serve(get).serve(delete), |routes, path| {
        routes.serve_raw(create::Request::METHOD, path, create)
    })
}

/// Clients may put fields of their own beside `order`, which ruma's type would drop.
#[derive(Default, Serialize, Deserialize)]
struct Tags {
    tags: Map<String, Value>,
}

fn key(session: &Session, room: &RoomId) -> Key {
    Key::in_room(&session.user_id, room, RoomAccountDataEventType::Tag)
}

async fn get(
    account_data: AccountData,
    session: Session,
    request: get::Request,
) -> Result<Json<Tags>> {
    session.require_own(&request.user_id)?;
    account_data.get_as(&key(&session, &request.room_id)).await.map(Json)
}

async fn create(
    account_data: AccountData,
    session: Session,
    incoming: Incoming,
) -> Result<create::Response> {
    let (request, info): (create::Request, Map<_, _>) = (incoming.parse()?, incoming.json()?);
    session.require_own(&request.user_id)?;
    if request.tag.len() > ID_MAX_BYTES {
        return Err(MatrixError::invalid_param("A tag's name may have at most 255 bytes"));
    }
    let insert = |tags: &mut Tags| {
        tags.tags.insert(request.tag, info.into());
        Ok(())
    };
    account_data.update(&key(&session, &request.room_id), insert).await?;
    Ok(create::Response::new())
}

async fn delete(
    account_data: AccountData,
    session: Session,
    request: delete::Request,
) -> Result<delete::Response> {
    session.require_own(&request.user_id)?;
    let remove = |tags: &mut Tags| {
        tags.tags.remove(&request.tag);
        Ok(())
    };
    account_data.update(&key(&session, &request.room_id), remove).await?;
    Ok(delete::Response::new())
}
