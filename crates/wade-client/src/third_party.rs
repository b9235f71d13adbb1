//! Other networks, which application services answer for.

use std::collections::BTreeMap;

use ruma::api::client::thirdparty::{
    get_location_for_protocol::v3 as locations,
    get_location_for_room_alias::v3 as locations_by_alias, get_protocol::v3 as get_protocol,
    get_protocols::v3 as get_protocols, get_user_for_protocol::v3 as users,
    get_user_for_user_id::v3 as users_by_id,
};
use serde_json::Value;
use wade_appservices::{Appservices, Lookup};
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_limits::Payer;

use crate::session::Session;

pub(crate) async fn get_protocols(
    appservices: Appservices,
    session: Session,
    _: get_protocols::Request,
) -> Result<Json<BTreeMap<String, Value>>> {
    Ok(Json(appservices.protocols(Payer::User(session.user_id), None).await?))
}

pub(crate) async fn get_protocol(
    appservices: Appservices,
    session: Session,
    get_protocol::Request { protocol, .. }: get_protocol::Request,
) -> Result<Json<Value>> {
    let mut found = appservices.protocols(Payer::User(session.user_id), Some(&protocol)).await?;
    found.remove(&protocol).map(Json).ok_or_else(|| MatrixError::not_found("No such protocol"))
}

pub(crate) async fn users(
    appservices: Appservices,
    session: Session,
    request: users::Request,
    raw: Incoming,
) -> Result<Json<Vec<Value>>> {
    let (payer, protocol) = (Payer::User(session.user_id), Some(&*request.protocol));
    Ok(Json(appservices.look_up(payer, Lookup::User, protocol, &search_fields(&raw)?).await?))
}

pub(crate) async fn locations(
    appservices: Appservices,
    session: Session,
    request: locations::Request,
    raw: Incoming,
) -> Result<Json<Vec<Value>>> {
    let (payer, protocol) = (Payer::User(session.user_id), Some(&*request.protocol));
    Ok(Json(appservices.look_up(payer, Lookup::Location, protocol, &search_fields(&raw)?).await?))
}

pub(crate) async fn users_by_id(
    appservices: Appservices,
    session: Session,
    request: users_by_id::Request,
) -> Result<Json<Vec<Value>>> {
    let fields = [("userid".to_owned(), request.userid.into())];
    Ok(Json(appservices.look_up(Payer::User(session.user_id), Lookup::User, None, &fields).await?))
}

pub(crate) async fn locations_by_alias(
    appservices: Appservices,
    session: Session,
    request: locations_by_alias::Request,
) -> Result<Json<Vec<Value>>> {
    let (payer, fields) =
        (Payer::User(session.user_id), [("alias".to_owned(), request.alias.into())]);
    Ok(Json(appservices.look_up(payer, Lookup::Location, None, &fields).await?))
}

/// The query, without the user's access token, which no application service may learn.
fn search_fields(request: &Incoming) -> Result<Vec<(String, String)>> {
    let fields: Vec<(String, String)> = request.query()?;
    Ok(fields.into_iter().filter(|(name, _)| name != "access_token").collect())
}
